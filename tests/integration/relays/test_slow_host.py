"""Bulk writes while one daemon's only link to the map service is slow."""

import base64
import contextlib
import itertools
import os

from harness.agents import Host
from harness.cluster import MEMBER_PORT_COUNT
from harness.floods import make_batch
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.slow_link import SlowLink
from harness.subscribers import create_daemon


@mark_known_issue("K50", "no single host slows bulk writes down")
def test_daemon_behind_a_slow_link_stays_fresh_during_bulk_writes(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    port = cluster.ports.allocate_ports(MEMBER_PORT_COUNT)
    link = SlowLink(port + member.subscriber_port - member.port, member.subscriber_port)
    with contextlib.closing(link), Host(cluster, "host0") as host:
        host.agent.stop()
        # The library also uses the members' addresses in the map.
        assert member.send_request("POST", "/v1/members/1", {"address": f"127.0.0.1:{port}"}).status == 200
        create_daemon(cluster, 0, public_key=host.public_key)
        config_file = cluster.directory / "slow-client.toml"
        config_file.write_text(cluster.client_config_file.read_text().replace(member.address, f"127.0.0.1:{port}"))
        daemon = host.start_reader(daemon_id=0, config_file=config_file)
        daemon.wait_for_status(is_stale=False)
        daemon.call_method("boot_daemon")
        daemon.wait_for_status(is_up=True, is_stale=False)
        # The link carries one batch in about half a second.
        link.bytes_per_second = 10_000
        client_indexes = itertools.count()

        def is_stale_after_batch():
            keys = [base64.b64encode(os.urandom(32)).decode() for _ in range(100)]
            grant = {"type": "client.grant", "pools": {}}
            grants = [grant | {"name": f"vm{next(client_indexes)}", "public_keys": [key]} for key in keys]
            cluster.apply_command(make_batch(grants))
            return daemon.call_method("get_status")["is_stale"]

        is_stale = is_reached_within(is_stale_after_batch, 20)
        check_promise(not is_stale, f"the daemon turned stale: {daemon.call_method('get_status')}")
