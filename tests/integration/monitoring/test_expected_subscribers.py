"""Propagation and its metrics count what the map expects, and name the cause of each gap."""

import signal
import time

import pytest

from harness import wait_until
from harness.agents import Host
from harness.reporting_fleet import pause_process
from harness.subscribers import boot_daemon, connect_daemon


def get_propagation(member):
    return member.get("/v1/propagation").json


def get_counts(propagation):
    return propagation["current_count"], propagation["subscriber_count"]


def list_failures(propagation):
    return [(item["kind"], item["name"]) for item in propagation["slowest"] if item.get("state") != "current"]


def wait_until_all_current(member, count):
    def is_all_current():
        propagation = get_propagation(member)
        return get_counts(propagation) == (count, count) and not list_failures(propagation)

    wait_until(is_all_current, f"{count} current subscribers")


@pytest.mark.parametrize("has_rack_relay", [False, True])
def test_agent_stays_in_the_count_and_its_subscribers_count_once(create_cluster, has_rack_relay):
    cluster = create_cluster(member_count=1)
    [member] = cluster.members
    with Host(cluster, "host0") as host:
        if has_rack_relay:
            cluster.add_relay("top", rack="north").start()
            agent = {"host": "host0", "public_key": host.agent.public_key, "rack": "north"}
            cluster.apply_command({"type": "agent.add"} | agent)
            wait_until(lambda: member.get("/v1/agents").json["items"][0]["relay"] == "top", "the rack's relay")
        readers = [host.attach_client("vm0"), host.attach_client("vm1"), host.boot_daemon(0, rack="north")]
        wait_until_all_current(member, 3)

        host.agent.send_signal(signal.SIGSTOP)
        for reader in readers:
            reader.wait_for_status(uses_agent=False, is_stale=False)
        wait_until(lambda: get_counts(get_propagation(member)) == (3, 4), "the moved subscribers and the agent")
        assert cluster.sum_metric("relay_attached_subscribers") == 0

        # A relay closes the connection of a paused agent only after minutes.
        host.agent.stop(signal.SIGKILL)
        wait_until(lambda: member.get("/v1/agents").json["items"][0]["state"] == "disconnected", "the disconnect")
        propagation = get_propagation(member)
        assert get_counts(propagation) == (3, 4) and list_failures(propagation) == [("agent", "host0")]
        assert not propagation["all_current"] and propagation["unavailable_agent_count"] == 1
        assert cluster.sum_metric(r'unavailable_subscribers\{kind="agent"}') == 1
        assert (cluster.sum_metric("current_subscribers"), cluster.sum_metric("subscribers")) == (3, 4)

        cluster.apply_command({"type": "agent.remove", "host": "host0"})
        assert get_propagation(member)["all_current"]


def test_up_daemon_and_relay_are_expected_without_a_connection(create_cluster):
    cluster = create_cluster(member_count=1)
    [member] = cluster.members
    cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
    cluster.add_relay("stopped")
    connection = connect_daemon(member, 7)
    boot_daemon(member, connection, 7)
    connection.close()
    expected_failures = [("relay", "stopped"), ("daemon", "7")]
    wait_until(lambda: list_failures(get_propagation(member)) == expected_failures, "the relay and the daemon")
    assert get_counts(get_propagation(member)) == (0, 2)


def test_relay_that_is_stale_without_a_lag_is_named(create_cluster):
    cluster = create_cluster(member_count=1, settings={"relay": {"process_count": 1}})
    [member] = cluster.members
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        wait_until_all_current(member, 1)
        with pause_process(member, "canary"):
            cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
            wait_until(lambda: get_counts(get_propagation(member)) == (0, 1), "the stale subscriber")
            assert list_failures(get_propagation(member))[0] == ("relay", "member-1")


def test_member_with_a_hung_replica_names_only_itself(create_cluster):
    cluster = create_cluster(member_count=3)
    leader = cluster.wait_for_leader()
    member = next(member for member in cluster.members if member is not leader)
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        wait_until_all_current(member, 1)

        def expect_no_other_name(duration_s):
            deadline = time.monotonic() + duration_s
            while time.monotonic() < deadline:
                propagation = get_propagation(member)
                assert {name for _, name in list_failures(propagation)} <= {f"member-{member.id}"}
                assert propagation["subscriber_count"] >= 1
                time.sleep(0.1)
            return propagation

        with pause_process(member, "replica"):
            propagation = expect_no_other_name(6)
            assert not propagation["all_current"] and list_failures(propagation) == [("member", f"member-{member.id}")]
        expect_no_other_name(1)
        wait_until_all_current(member, 1)
