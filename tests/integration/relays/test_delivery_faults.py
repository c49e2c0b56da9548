"""Subscribers beside a hung or cut-off agent, a removed member, and a relay without quorum."""

import os
import signal

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.epochs import advance_epoch

WITHOUT_TOPOLOGY = 6


def wait_for_error_message(reader, text):
    wait_until(lambda: text in reader.call_method("get_status")["error_message"], f"the error {text!r}")


def test_daemon_leaves_a_hung_agent_before_a_client_does(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        client, daemon = host.attach_client("vm"), host.boot_daemon(1)
        host.agent.send_signal(signal.SIGSTOP)
        daemon.wait_for_status(uses_agent=False)
        assert client.call_method("get_status")["uses_agent"]
        daemon.wait_for_epoch(advance_epoch(cluster))
        host.agent.send_signal(signal.SIGCONT)
        daemon.wait_until_attached()


@pytest.mark.parametrize("uses_agent", [True, False], ids=["attached", "direct"])
def test_subscriber_without_topology_refuses_a_removed_member(create_cluster, tmp_path, uses_agent):
    cluster = create_cluster(member_count=4)
    with Host(cluster, "host0") as host:
        host.grant_client("vm")
        cluster.wait_for_convergence()
        leader = cluster.wait_for_leader()
        removed = next(member for member in cluster.members if member is not leader)
        others = [member for member in cluster.members if member is not removed]
        # Its relay keeps serving, because it never learns of the removal.
        os.kill(removed.find_process_ids("replica")[0], signal.SIGSTOP)
        cluster.members[:] = [*others, removed]
        options = {"client_name": "vm", "sections": WITHOUT_TOPOLOGY, "cache_directory": tmp_path / "cache"}
        absent_socket = host.agent.directory / "absent"
        reader = host.start_reader(socket_path=None if uses_agent else absent_socket, **options)
        reader.wait_for_status(uses_agent=uses_agent, is_stale=False)
        Clustermapctl(cluster).run_command(f"member remove {removed.id} --yes --force")
        reader.wait_for_epoch(advance_epoch(cluster))
        wait_until(lambda: list(options["cache_directory"].glob("*/revocations")), "the cached revocations")
        host.agent.stop()
        cluster.kill_nodes(others)
        wait_for_error_message(reader, f"member-{removed.id} was removed")

        reader.process.kill()
        reader.process.wait()
        wait_for_error_message(
            host.start_reader(socket_path=absent_socket, **options), f"member-{removed.id} was removed"
        )


def test_past_map_request_outlasts_an_outage_without_disconnecting_the_agent(create_cluster):
    cluster = create_cluster(member_count=1)
    relay = cluster.add_relay("core")
    relay.start()
    wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
    for _ in range(10):
        advance_epoch(cluster)
    with Host(cluster, "host0") as host:
        reader = host.attach_client("vm")
        wait_until(lambda: f"relay={relay.address}" in host.agent.log_file.read_text(), "a feed from the relay", 120)
        cluster.members[0].kill()
        assert reader.call_method("fetch_past_map", epoch=5) is None
        wait_until(lambda: "cannot read epoch" in relay.log_file.read_text(), "the failure of the read")
        cluster.members[0].start()
        assert wait_until(lambda: reader.call_method("fetch_past_map", epoch=5), "the past map") == 5
        assert "cannot read epoch" not in host.agent.log_file.read_text()
