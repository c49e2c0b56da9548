"""Subscribers with a cache, whose high-water mark is deferred to an agent."""

import contextlib

import pytest

from harness import wait_until
from harness.agents import Host, Reader
from harness.epochs import advance_epoch
from harness.known_issues import is_reached_within
from harness.load import BackgroundLoad
from harness.reporting_fleet import pause_process
from harness.slow_link import SlowLink
from harness.subscribers import create_daemon


@pytest.mark.parametrize("is_agent_connected", [True, False], ids=["paused_replica", "killed_member"])
def test_successor_accepts_a_stale_map_only_from_the_same_agent(create_cluster, tmp_path, is_agent_connected):
    """The successor cannot tell whether another agent lags behind what its predecessor has seen."""
    cluster = create_cluster(member_count=1)
    with Host(cluster, "source") as source, Host(cluster, "target") as target, contextlib.ExitStack() as outage:
        target.key_file = source.key_file
        options = {"client_name": "vm", "cache_directory": tmp_path / "cache"}
        source.grant_client("vm")
        predecessor = source.start_reader(**options).wait_until_attached()
        observer = target.start_reader(client_name="vm").wait_until_attached()
        seen_epoch = advance_epoch(cluster)
        for reader in (predecessor, observer):
            reader.wait_for_epoch(seen_epoch)
        if is_agent_connected:
            outage.enter_context(pause_process(cluster.members[0], "replica"))
        else:
            cluster.kill_nodes()
        for reader in (predecessor, observer):
            reader.wait_for_status(is_stale=True, uses_agent=True)
        predecessor.process.kill()
        predecessor.process.wait()

        with Reader(target.agent, key_file=source.key_file, **options) as successor:
            assert not is_reached_within(lambda: successor.get_epoch() > 0, 5)
        source.start_reader(**options).wait_for_epoch(seen_epoch)


def test_daemon_returns_under_load_to_an_agent_that_lags_behind_its_direct_connection(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    with contextlib.ExitStack() as stack:
        for name in ("rack0-a", "rack0-b"):
            relay = cluster.create_relay(name)
            link = stack.enter_context(contextlib.closing(SlowLink(cluster.ports.allocate_ports(), relay.port)))
            link.delay_s = 0.1
            address = f"127.0.0.1:{link.port}"
            cluster.apply_command({"type": "relay.add", "name": name, "rack": "rack0", "address": address})
            relay.start()
            wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
        host = stack.enter_context(Host(cluster, "storage"))
        create_daemon(cluster, 0, host="storage", public_key=host.public_key)
        daemon = host.start_reader(daemon_id=0, cache_directory=tmp_path / "cache").wait_until_attached()
        with BackgroundLoad(cluster, rate=200):
            host.agent.stop()
            daemon.wait_for_status(uses_agent=False, is_stale=False)
            host.agent.start()
            daemon.wait_until_attached()
