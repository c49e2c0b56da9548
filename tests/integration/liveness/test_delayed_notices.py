"""A daemon's notice does not count after it has waited in a paused process or in the network."""

import contextlib
import os
import signal
import time

import pytest

from harness import wait_until
from harness.agents import Host
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.signed_hello import SignedConnection
from harness.subscribers import boot_daemon, connect_daemon, create_daemon, expect_event, send_hello
from harness.upgrades import transfer_leadership

MAX_NOTICE_AGE_S = 3


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


@pytest.fixture
def follower(cluster):
    leader = cluster.wait_for_leader()
    return next(member for member in cluster.members if member is not leader)


@contextlib.contextmanager
def delay_notices(process_ids):
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        time.sleep(0.2)  # SIGSTOP is asynchronous.
        yield
        time.sleep(MAX_NOTICE_AGE_S + 1)
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def create_pool(cluster):
    """A relay of release 0.5 needs placement version 1."""
    command = {"type": "pool.create", "name": "a", "pg_count": 1, "size": 1, "placement_version": 1, "force": True}
    return cluster.apply_command(command)["epoch"]


def count_clean_pgs(cluster, send_report, used_bytes, has_clean_pg=False):
    """Repeats a report until the leader shows its `used_bytes`, and so has processed the earlier ones."""

    def find_usage():
        send_report(used_bytes, has_clean_pg)
        usage = cluster.wait_for_leader().get("/v1/usage").json
        return [daemon["used_bytes"] for daemon in usage.get("daemons", [])] == [used_bytes] and usage

    return wait_until(find_usage, f"a report with used_bytes {used_bytes}")["pools"][0]["clean_pg_count"]


def make_report_sender(member, connection):
    boot_daemon(member, connection, 0)
    epoch = create_pool(member.cluster)

    def send_report(used_bytes, has_pg, origin_time_ns=None, state="CLEAN"):
        pgs = [{"pool_id": 1, "state": state, "complete_daemon_ids": [0]}] if has_pg else []
        report = {"epoch": epoch, "used_bytes": used_bytes, "capacity_bytes": 100, "pgs": pgs}
        connection.send_request(notice={"status_report": report, "origin_time_ns": origin_time_ns or read_clock()})

    return send_report


def read_clock():
    """That of another machine, in nanoseconds."""
    return time.monotonic_ns() + 10**15


def connect_daemon_with_clock(member, daemon_id, **fields):
    credentials = create_daemon(member.cluster, daemon_id, **fields)
    hello_fields = {"has_clock_nonces": True, "nonce": read_clock()}
    connection = send_hello(member.cluster, member.subscriber_port, credentials, **hello_fields)
    expect_event(connection, "heartbeat")
    return contextlib.closing(connection)


def get_expired_origin_time():
    return read_clock() - 100 * 10**9


@pytest.mark.parametrize("has_old_relay", [False, pytest.param(True, marks=requires_release)])
def test_report_that_waited_in_a_paused_agent_is_ignored(cluster, open_client, public_key, has_old_relay):
    create_daemon(cluster, 0, public_key=public_key)
    if has_old_relay:
        cluster.add_relay("old").start(PREVIOUS_PROGRAM)

    def list_session_relays():
        return [item.get("relay") for item in cluster.members[0].get("/v1/sessions").json["items"]]

    with Host(cluster, "host0") as host:
        driver = open_client(daemon_id=0, client_name="", agent_socket=host.agent.socket_path)
        driver.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
        epoch = driver.call_method("wait_for_epoch", epoch=create_pool(cluster))["epoch"]

        def send_report(used_bytes, has_clean_pg):
            if not has_clean_pg:
                wait_until(lambda: driver.call_method("uses_agent"), "the attachment")
            pgs = [[1, 0, 2, [0], 100]] if has_clean_pg else []
            driver.call_method("report_status", epoch=epoch, used_bytes=used_bytes, capacity_bytes=100, pgs=pgs)

        if has_old_relay:
            wait_until(lambda: list_session_relays() == ["old"], "the agent's move to the standalone relay")
        assert count_clean_pgs(cluster, send_report, 1) == 0
        with delay_notices([host.agent.process.pid]):
            send_report(2, True)
        assert count_clean_pgs(cluster, send_report, 3) == 0
        assert count_clean_pgs(cluster, send_report, 4, True) == 1


@pytest.mark.parametrize("role", ["relay", "replica"])
def test_report_without_clock_readings_that_waited_in_a_paused_member_is_ignored(cluster, follower, role):
    with contextlib.closing(connect_daemon(follower, 0)) as connection:
        send_report = make_report_sender(follower, connection)
        assert count_clean_pgs(cluster, send_report, 1) == 0
        with delay_notices(follower.find_process_ids(role)):
            send_report(2, True)
        assert count_clean_pgs(cluster, send_report, 3) == 0
        assert count_clean_pgs(cluster, send_report, 4, True) == 1


@pytest.mark.parametrize("changes_leader", [False, True])
def test_report_that_the_network_delayed_is_ignored(cluster, follower, changes_leader):
    with connect_daemon_with_clock(follower, 0) as connection:
        send_report = make_report_sender(follower, connection)
        # The relay underestimates an age by the delay of the fastest reading, so this one is ahead of the clock.
        connection.send_request(confirmation_request={"nonce": read_clock() + 10**9})
        assert count_clean_pgs(cluster, send_report, 1) == 0
        origin_time_ns = read_clock()
        if changes_leader:
            transfer_leadership(follower)
            assert count_clean_pgs(cluster, send_report, 2) == 0
        else:
            origin_time_ns -= (MAX_NOTICE_AGE_S + 1) * 10**9
        send_report(2, True, origin_time_ns)
        assert count_clean_pgs(cluster, send_report, 3) == 0
        assert count_clean_pgs(cluster, send_report, 4, True) == 1


def test_delayed_report_invalidates_only_the_report_that_it_contradicts(cluster, follower):
    with connect_daemon_with_clock(follower, 0) as connection:
        send_report = make_report_sender(follower, connection)
        assert count_clean_pgs(cluster, send_report, 1, True) == 1
        send_report(2, True, get_expired_origin_time())
        assert count_clean_pgs(cluster, send_report, 3) == 1
        send_report(4, True, get_expired_origin_time(), "INACTIVE")
        assert count_clean_pgs(cluster, send_report, 5) == 0


def test_delayed_withdrawal_ends_a_failure_report(cluster, follower):
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_daemon_with_clock(follower, n, rack=f"rack{n}")) for n in range(5)]
        for daemon_id, connection in enumerate(connections):
            boot_daemon(follower, connection, daemon_id)
        cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
        report = {"target_id": 0, "target_up_from_epoch": follower.get("/v1/daemons/0").json["item"]["up_from_epoch"]}

        def is_mark_down_due(*notices):
            for connection in connections[1:]:
                for notice in notices:
                    connection.send_request(notice={"origin_time_ns": read_clock()} | notice)
            time.sleep(0.2)  # Stays below the relay's rate limit for notices.
            return any("have failed" in warning["message"] for warning in follower.get("/v1/health").json["warnings"])

        notice = {"failure_report": report}
        wait_until(lambda: is_mark_down_due(notice), "the failure of daemon 0")
        # The report precedes each withdrawal, so that it cannot expire instead.
        withdrawal = {"failure_report": report | {"withdrawn": True}, "origin_time_ns": get_expired_origin_time()}
        wait_until(lambda: not is_mark_down_due(notice, withdrawal), "the withdrawal of the reports", timeout_s=30)


def test_report_behind_a_lasting_latency_is_ignored_but_not_after_a_stopped_clock(cluster, follower):
    latency_s = MAX_NOTICE_AGE_S + 0.2

    def read_earlier_clock():
        return read_clock() - int(latency_s * 10**9)

    credentials = create_daemon(cluster, 0)
    with contextlib.closing(send_hello(cluster, follower.subscriber_port, credentials)) as connection:
        expect_event(connection, "heartbeat")
        boot_daemon(follower, connection, 0)
    with contextlib.closing(SignedConnection(cluster, follower.subscriber_port)) as connection:
        nonce = read_clock()
        time.sleep(latency_s)
        connection.send_hello(credentials, has_clock_nonces=True, nonce=nonce)
        expect_event(connection, "heartbeat")
        send_report = make_report_sender(follower, connection)
        connection.send_request(confirmation_request={"nonce": read_earlier_clock()})
        send_report(1, True, read_earlier_clock())
        assert count_clean_pgs(cluster, send_report, 2) == 0

        def send_report_after_round_trip(used_bytes, has_clean_pg):
            relay_clock_ns = connection.wait_for_event("confirmation").clock_ns
            request = {"nonce": read_earlier_clock(), "min_relay_clock_ns": relay_clock_ns}
            connection.send_request(confirmation_request=request)
            send_report(used_bytes, has_clean_pg, read_earlier_clock())

        assert count_clean_pgs(cluster, send_report_after_round_trip, 3, True) == 1


def test_report_that_waited_in_a_replica_across_a_controller_restart_is_ignored(cluster, follower):
    with contextlib.closing(connect_daemon(follower, 0)) as connection:
        send_report = make_report_sender(follower, connection)
        # A relay or a replica discards the report if a timeout precedes it, so one attempt may not show the bug.
        for used_bytes in (1, 4):
            if cluster.wait_for_leader() is follower:
                transfer_leadership(next(member for member in cluster.members if member is not follower))
            assert count_clean_pgs(cluster, send_report, used_bytes) == 0
            leader = cluster.wait_for_leader()
            with delay_notices(follower.find_process_ids("replica")):
                send_report(used_bytes + 1, True)
                for process_id in leader.find_process_ids("controller"):
                    os.kill(process_id, signal.SIGKILL)
            assert count_clean_pgs(cluster, send_report, used_bytes + 2) == 0
