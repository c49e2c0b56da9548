"""Past maps, past intervals and a daemon's PGs, on a cluster that has trimmed its history."""

import itertools

import pytest

from clustermap.pg_history import DaemonPgs, fetch_past_intervals
from clustermap.subscriber import Credentials, Sections, Subscriber, SubscriptionError, load_private_key
from harness import wait_until
from harness.agents import Host
from harness.epochs import advance_epoch
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.library import ClientError
from harness.subscribers import create_daemon, grant_client


def get_oldest_epoch(member):
    return next(epoch for epoch in itertools.count(1) if member.get(f"/v1/epochs/{epoch}").status == 200)


def toggle_fence(cluster, index):
    command_type = "blocklist.remove" if index % 2 else "blocklist.add"
    return cluster.apply_command({"type": command_type, "address": "192.0.2.1"})["epoch"]


class History:
    """One member whose first epochs are trimmed, and the placements of the pool in each later epoch."""

    def __init__(self, cluster, host):
        self.cluster = cluster
        self.host = host
        self.member = cluster.members[0]
        host.grant_client("vm")
        for daemon_id in range(5):
            create_daemon(cluster, daemon_id)
            cluster.apply_command({"type": "daemon.mark_in", "id": daemon_id})
        indexes = itertools.count()
        wait_until(lambda: toggle_fence(cluster, next(indexes)) and get_oldest_epoch(self.member) > 10, "trimming")
        self.member.terminate()
        self.member.write_settings({"relay": {"process_count": 1}})
        cluster.start()
        commands = [{"type": "pool.create", "name": "volumes", "pg_count": 4, "size": 2}]
        for daemon_id in range(5):
            commands += [{"type": "daemon.mark_out", "id": daemon_id, "force": True}]
            commands += [{"type": "blocklist.add", "address": f"192.0.2.{10 + daemon_id}"}]
            commands += [{"type": "daemon.mark_in", "id": daemon_id}]
        self.placements = {}
        for command in commands:
            epoch = cluster.apply_command(command)["epoch"]
            self.placements[epoch] = [self.member.get(f"/v1/placement?pool=volumes&pg={pg}").json for pg in range(4)]
        self.pool_id = self.member.get("/v1/pools/volumes").json["item"]["id"]
        self.last_epoch = epoch

    def list_intervals(self, pg):
        """Returns the first epoch and the daemons of each."""
        daemons = {epoch: placements[pg]["daemons"] for epoch, placements in self.placements.items()}
        return [(epoch, ids) for epoch, ids in daemons.items() if ids != daemons.get(epoch - 1)]


@pytest.fixture(scope="module")
def history(open_cluster):
    settings = {"replica": {"retained_epochs": 5}}
    with open_cluster(member_count=1, settings=settings) as cluster, Host(cluster, "host") as host:
        yield History(cluster, host)


@pytest.mark.parametrize("access", [True, False])
@pytest.mark.parametrize("uses_agent", [False, True])
def test_new_client_fetches_retained_maps_and_intervals(history, start_program, uses_agent, access):
    driver = start_program("client-driver")
    options = {"config_file": history.cluster.client_config_file, "key_file": history.host.key_file, "access": access}
    agent_socket = history.host.agent.socket_path if uses_agent else ""
    driver.call_method("open_client", client_name="vm", agent_socket=agent_socket, has_on_epoch=False, **options)
    wait_until(lambda: driver.call_method("uses_agent") == uses_agent, "the attachment")
    oldest_epoch = get_oldest_epoch(history.member)
    for epoch in (oldest_epoch, oldest_epoch + 1, history.last_epoch - 1):
        expected_hash = history.member.get(f"/v1/epochs/{epoch}").json["hash"]
        assert driver.call_method("fetch_past_map", epoch=epoch) == {"epoch": epoch, "hash": expected_hash}
    with pytest.raises(ClientError, match=f"not_found: .* its oldest is {oldest_epoch}"):
        driver.call_method("fetch_past_map", epoch=oldest_epoch - 1)
    for pg in range(4):
        arguments = {"pool_id": history.pool_id, "pg": pg, "first_epoch": oldest_epoch, "epoch": history.last_epoch}
        intervals = driver.call_method("fetch_past_intervals", **arguments)
        assert [(interval["first_epoch"], interval["daemons"]) for interval in intervals] == history.list_intervals(pg)
        assert intervals[-1]["last_epoch"] == history.last_epoch


@pytest.mark.parametrize("uses_agent", [False, True])
def test_python_subscriber(history, monkeypatch, uses_agent):
    if uses_agent:
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(history.host.agent.socket_path))
    credentials = Credentials(load_private_key(history.host.key_file), client_name="vm")
    with Subscriber(history.cluster.client_config_file, credentials, Sections.ALL) as subscriber:
        first_epoch = min(history.placements)
        past_maps = [subscriber.fetch_past_map(epoch) for epoch in (first_epoch - 1, first_epoch)]
        new_keys = past_maps[1].records.keys() - past_maps[0].records.keys()
        assert sorted(key[:7] for key in new_keys) == [b"p/pool/", b"t/featu"]
        assert past_maps[1].hash.hex() == history.member.get(f"/v1/epochs/{first_epoch}").json["hash"]
        with pytest.raises(SubscriptionError, match="not_found"):
            subscriber.fetch_past_map(1)

        pgs = [(history.pool_id, pg) for pg in range(4)]
        for pg, intervals in enumerate(fetch_past_intervals(subscriber, pgs, first_epoch, history.last_epoch)):
            assert [(interval.first_epoch, interval.daemons) for interval in intervals] == history.list_intervals(pg)
            assert all(item.acting == [None, None] and not item.may_have_served_writes for item in intervals)
        with pytest.raises(SubscriptionError, match="invalid_argument.*no pg 4"):
            fetch_past_intervals(subscriber, [(history.pool_id, 4)], first_epoch, history.last_epoch)

        placements = history.placements[max(history.placements)]
        daemon_pgs = DaemonPgs(daemon_id := placements[0]["daemons"][0])
        expected_pgs = [pg for pg in pgs if daemon_id in placements[pg[1]]["daemons"]]
        assert daemon_pgs.update_map(subscriber) == (expected_pgs, [], [])
        assert daemon_pgs.update_map(subscriber) == ([], [], []) and daemon_pgs.pgs == set(expected_pgs)


def trim_epoch_on_two_members(cluster):
    """Returns a client's credentials, and an epoch that only the third member retains."""
    trimming_members = cluster.members[:2]
    for member in trimming_members:
        member.terminate()
        member.write_settings({"replica": {"retained_epochs": 50}, "relay": {"process_count": 1}})
        cluster.start()
    credentials = grant_client(cluster, "vm")
    epoch = advance_epoch(cluster)

    def advance_and_check_trimming():
        advance_epoch(cluster)
        return all(member.get(f"/v1/epochs/{epoch}").status == 410 for member in trimming_members)

    wait_until(advance_and_check_trimming, "trimming")
    return credentials, epoch


@mark_known_issue("S38", "a relay asks only the members that it reaches")
def test_epoch_that_only_a_stopped_member_retains_is_not_denied(create_cluster):
    cluster = create_cluster(member_count=3)
    credentials, epoch = trim_epoch_on_two_members(cluster)
    cluster.members[2].kill()
    cluster.wait_for_leader()
    with Subscriber(cluster.client_config_file, credentials) as subscriber:
        subscriber.wait_for_epoch(epoch)

        def is_denied():
            with pytest.raises(SubscriptionError) as raised:
                subscriber.fetch_past_map(epoch)
            return raised.value.code == "not_found"

        check_promise(not is_reached_within(is_denied, 30), "the answer is not_found, which nobody retries")


def test_each_relay_serves_an_epoch_that_only_one_member_retains(create_cluster):
    cluster = create_cluster(member_count=3)
    credentials, epoch = trim_epoch_on_two_members(cluster)
    expected_hash = cluster.members[2].get(f"/v1/epochs/{epoch}").json["hash"]
    for member in cluster.members:
        addresses = [("127.0.0.1", member.subscriber_port)]
        with Subscriber(cluster.client_config_file, credentials, addresses=addresses) as subscriber:
            assert subscriber.fetch_past_map(epoch).hash.hex() == expected_hash
