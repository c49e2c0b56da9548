"""A client whose only address is that of a TCP load balancer."""

import contextlib
import re

import clustermap
from harness import wait_until
from harness.known_issues import check_promise, mark_known_issue
from harness.slow_link import SlowLink


class LoadBalancer(SlowLink):
    def route_new_connections(self, member):
        """Open connections stay, as HAProxy keeps them by default when a server fails its health check."""
        self._target_port = member.https_port


def isolate_member(member, others):
    def get_key_sha256():
        return next(item for item in others[0].get_status()["members"] if item["id"] == member.id)["key_sha256"]

    key_sha256 = wait_until(get_key_sha256, "the member's key")
    for other in others:
        (other.directory / "denied_keys.txt").write_text(key_sha256 + "\n")
    wait_until(lambda: member.get_status()["stale"] and not member.get_status()["quorum"], "the loss of quorum")
    member.cluster.wait_for_leader(others)


def try_fence(client):
    """Returns the code of the error, if any."""
    try:
        client.submit_command({"type": "host.fence", "host": "host0"})
    except clustermap.RequestError as error:
        return error.code
    return None


@mark_known_issue("S45", "nothing closes a connection after a 503 or a stale answer")
def test_client_leaves_a_member_without_quorum(create_cluster):
    cluster = create_cluster(member_count=3)
    member, *others = cluster.members
    # A member's HTTPS port follows the port of its address.
    port = cluster.ports.allocate_ports(2)
    config_file, members = cluster.directory / "balanced.toml", f'members = ["127.0.0.1:{port}"]'
    config_file.write_text(re.sub(r"members = \[[^]]*\]", members, cluster.client_config_file.read_text()))
    isolate_member(member, others)
    with contextlib.closing(LoadBalancer(port + 1, member.https_port)) as balancer:
        # On a busy machine, a slow answer may make a client connect again.
        for _ in range(5):
            with clustermap.Client(config_file) as client:
                balancer.route_new_connections(member)
                assert client.list_pools()["stale"]
                balancer.route_new_connections(others[0])
                client.timeout_s = 5
                error_code = try_fence(client)
            with clustermap.Client(config_file) as new_client:
                wait_until(lambda: try_fence(new_client) is None, "the write of a new client")
            check_promise(error_code != "no_quorum", "only a new client can write")
