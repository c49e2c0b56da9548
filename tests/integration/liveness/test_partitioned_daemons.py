"""Daemons that reach the service but not each other, and daemons that fall silent."""

import time

from harness import wait_until
from harness.subscribers import create_daemon, expect_event, send_hello


class Daemons:
    """Booted daemons that repeat their notices as the library does."""

    def __init__(self, cluster, locations):
        self.member = cluster.wait_for_leader()
        self.connections = {}
        for daemon_id, (rack, host) in enumerate(locations):
            credentials = create_daemon(cluster, daemon_id, rack=rack, host=host)
            self.connections[daemon_id] = send_hello(cluster, self.member.subscriber_port, credentials)
            expect_event(self.connections[daemon_id], "heartbeat")
        self.cut_links = []
        wait_until(lambda: not self.send_notices(), "the boots")

    def get_records(self):
        return self.member.get("/v1/daemons").json["items"]

    def send_notices(self):
        """Returns the ids of the daemons that were down."""
        records = self.get_records()
        for reporter_id, target_id in self.cut_links:
            report = {"target_id": target_id, "target_up_from_epoch": records[target_id]["up_from_epoch"]}
            self.connections[reporter_id].send_request(notice={"failure_report": report})
        for daemon_id, connection in self.connections.items():
            boot = {"addresses": ["192.0.2.1:6800"], "previous_up_from_epoch": records[daemon_id]["up_from_epoch"]}
            connection.send_request(notice={"beacon": True} if records[daemon_id]["up"] else {"boot": boot})
        time.sleep(0.3)
        return [record["id"] for record in records if not record["up"]]

    def list_warning_codes(self):
        return [warning["code"] for warning in self.member.get("/v1/health").json["warnings"]]


def test_only_the_isolated_rack_goes_down_and_it_stays_down_until_the_repair(create_cluster):
    daemons = Daemons(create_cluster(member_count=3), [(f"rack{n // 6}", f"host{n // 2}") for n in range(18)])
    boot_epochs = [record["up_from_epoch"] for record in daemons.get_records()]
    daemons.cut_links = [(a, b) for a in range(18) for b in range(18) if (a < 6) != (b < 6)]
    wait_until(lambda: daemons.send_notices() == list(range(6)), "only rack0 down")
    end_time = time.monotonic() + 12
    while time.monotonic() < end_time:
        assert daemons.send_notices() == list(range(6))
    assert [record["up_from_epoch"] for record in daemons.get_records()] == boot_epochs
    assert "daemons_isolated" in daemons.list_warning_codes()

    daemons.cut_links = []
    wait_until(lambda: not daemons.send_notices(), "the return of rack0")
    assert [record["up_from_epoch"] for record in daemons.get_records()[6:]] == boot_epochs[6:]


def test_healthy_rack_of_two_stays_up_although_its_reports_are_late(create_cluster):
    daemons = Daemons(create_cluster(member_count=1), [(f"rack{n // 3}", f"host{n}") for n in range(6)])
    links = [(a, b) for a in range(6) for b in range(6) if a != b and max(a, b) >= 3]
    daemons.cut_links = [(a, b) for a, b in links if a >= 3 and b < 3]
    wait_until(lambda: daemons.send_notices() or "mark_down_blocked" in daemons.list_warning_codes(), "the warning")
    assert daemons.send_notices() == []
    daemons.cut_links = links
    wait_until(lambda: len(daemons.send_notices()) >= 3, "one rack down")
    assert daemons.send_notices() == [3, 4, 5]


def test_dead_host_of_two_goes_down_by_the_reports_of_the_other(create_cluster):
    daemons = Daemons(create_cluster(member_count=3), [("rack0", f"host{n // 2}") for n in range(4)])
    del daemons.connections[2], daemons.connections[3]
    daemons.cut_links = [(0, 2), (1, 3)]
    wait_until(lambda: daemons.send_notices() == [2, 3], "host1 down")


def test_half_of_the_hosts_go_down_although_they_send_beacons(create_cluster):
    daemons = Daemons(create_cluster(member_count=1), [("rack0", f"host{n}") for n in range(4)])
    down_ids = set()
    daemons.cut_links = [(0, 2), (0, 3), (1, 2), (1, 3)]
    wait_until(lambda: down_ids.update(daemons.send_notices()) or down_ids == {2, 3}, "host2 and host3 down")


def test_guard_for_mass_silence_warns(create_cluster):
    cluster = create_cluster(member_count=3, settings={"controller": {"beacon_timeout_seconds": 25}})
    daemons = Daemons(cluster, [("rack0", f"host{n // 2}") for n in range(4)])
    del daemons.connections[2], daemons.connections[3]
    wait_until(lambda: not daemons.send_notices() and "daemons_silent" in daemons.list_warning_codes(), "the warning")
