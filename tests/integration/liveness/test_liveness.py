"""Daemons' notices through relays and the controller, on a running cluster."""

import signal
import time

import pytest

from harness import wait_until
from harness.subscribers import create_daemon, expect_event, send_hello


class Fleet:
    """Five booted daemons on five hosts of one rack, connected to a follower."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.leader = cluster.wait_for_leader()
        self.member = next(member for member in cluster.members if member is not self.leader)
        port = self.member.subscriber_port
        self.connections = [send_hello(cluster, port, create_daemon(cluster, daemon_id)) for daemon_id in range(5)]
        for connection in self.connections:
            expect_event(connection, "heartbeat")
        self.repeat_notice(range(5), {"boot": {"addresses": ["192.0.2.1:6800"]}}, expected_down_ids=[])

    def get_daemons(self):
        return self.member.get("/v1/daemons").json["items"]

    def make_report(self, target_id):
        up_from_epoch = self.get_daemons()[target_id]["up_from_epoch"]
        return {"failure_report": {"target_id": target_id, "target_up_from_epoch": up_from_epoch}}

    def repeat_notice(self, sender_ids, notice, expected_down_ids):
        def send_and_check():
            for sender_id in sender_ids:
                self.connections[sender_id].send_request(notice=notice)
            time.sleep(0.2)
            return [daemon["id"] for daemon in self.get_daemons() if not daemon["up"]] == expected_down_ids

        wait_until(send_and_check, f"daemons {expected_down_ids} down")


@pytest.fixture
def fleet(create_cluster):
    return Fleet(create_cluster(member_count=3, settings={"controller": {"down_out_seconds": 1}}))


def test_up_from_epoch_is_the_epoch_that_marks_the_daemon_up(fleet):
    for daemon in fleet.get_daemons():
        assert daemon["in"] and daemon["addresses"] == ["192.0.2.1:6800"]
        changes = fleet.member.get(f"/v1/epochs/{daemon['up_from_epoch']}").json["changes"]
        assert daemon in [change["item"] for change in changes]


def test_resent_reports_survive_a_leader_change(fleet):
    report = fleet.make_report(0)
    fleet.connections[1].send_request(notice=report)
    fleet.leader.kill()
    fleet.repeat_notice([1, 2], report, expected_down_ids=[0])


def test_stopped_daemon_is_marked_out_and_its_boot_marks_it_in(fleet):
    fleet.repeat_notice([0], {"shutdown": True}, expected_down_ids=[0])
    wait_until(lambda: not fleet.get_daemons()[0]["in"], "daemon 0 out")
    boot = {"addresses": ["192.0.2.1:6801"], "previous_up_from_epoch": fleet.get_daemons()[0]["up_from_epoch"]}
    fleet.repeat_notice([0], {"boot": boot}, expected_down_ids=[])
    assert fleet.get_daemons()[0]["in"]


def test_outage_of_the_service_advances_no_timer(create_cluster):
    settings = {"controller": {"beacon_timeout_seconds": 25, "down_out_seconds": 20}}
    fleet = Fleet(create_cluster(member_count=3, settings=settings))
    fleet.repeat_notice([0], {"shutdown": True}, expected_down_ids=[0])
    for member in fleet.cluster.members:
        member.send_signal(signal.SIGSTOP)
    time.sleep(27)
    for member in fleet.cluster.members:
        member.send_signal(signal.SIGCONT)
    fleet.cluster.wait_for_leader()
    time.sleep(3)
    assert [(daemon["up"], daemon["in"]) for daemon in fleet.get_daemons()] == [(False, True)] + [(True, True)] * 4

    # Both timers do expire once the service has run for long enough. Daemon 4 stays silent.
    fleet.repeat_notice([1, 2, 3], {"beacon": True}, expected_down_ids=[0, 4])
    wait_until(lambda: not fleet.get_daemons()[0]["in"], "daemon 0 out")


def test_blocklist_entry_expires(create_cluster):
    cluster = create_cluster(member_count=3)
    cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})
    cluster.apply_command({"type": "blocklist.add", "address": "198.51.100.0/24", "ttl_seconds": 1})
    cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "1", "ttl_seconds": 1})

    def list_addresses():
        return [entry.get("address") for entry in cluster.members[0].get("/v1/blocklist").json["items"]]

    wait_until(lambda: list_addresses() == ["192.0.2.1"], "expiry of both entries")
