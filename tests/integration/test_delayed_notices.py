"""A daemon's notice does not count after it has waited in a paused process or in the network."""

import contextlib
import os
import signal
import time

import pytest

from harness import wait_until
from harness.agents import Host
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
    return cluster.apply_command({"type": "pool.create", "name": "a", "pg_count": 1, "size": 1, "force": True})["epoch"]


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

    def send_report(used_bytes, has_clean_pg, origin_time_ns=None):
        pgs = [{"pool_id": 1, "state": "CLEAN", "complete_daemon_ids": [0]}] if has_clean_pg else []
        report = {"epoch": epoch, "used_bytes": used_bytes, "capacity_bytes": 100, "pgs": pgs}
        connection.send_request(notice={"status_report": report, "origin_time_ns": origin_time_ns or read_clock()})

    return send_report


def read_clock():
    """That of another machine, in nanoseconds."""
    return time.monotonic_ns() + 10**15


def test_report_that_waited_in_a_paused_agent_is_ignored(cluster, open_client, public_key):
    create_daemon(cluster, 0, public_key=public_key)
    with Host(cluster, "host0") as host:
        driver = open_client(daemon_id=0, client_name="", agent_socket=host.agent.socket_path)
        driver.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
        epoch = driver.call_method("wait_for_epoch", epoch=create_pool(cluster))["epoch"]

        def send_report(used_bytes, has_clean_pg):
            if not has_clean_pg:
                wait_until(lambda: driver.call_method("uses_agent"), "the attachment")
            pgs = [[1, 0, 2, [0], 100]] if has_clean_pg else []
            driver.call_method("report_status", epoch=epoch, used_bytes=used_bytes, capacity_bytes=100, pgs=pgs)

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
    credentials = create_daemon(cluster, 0)
    hello_fields = {"has_clock_nonces": True, "nonce": read_clock()}
    with contextlib.closing(send_hello(cluster, follower.subscriber_port, credentials, **hello_fields)) as connection:
        expect_event(connection, "heartbeat")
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
