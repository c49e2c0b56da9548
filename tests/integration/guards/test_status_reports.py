"""Daemons' status reports give safe-to-stop, the guard of destructive commands, full flags and PG health."""

import concurrent.futures
import os
import signal
import time

import pytest

from harness import wait_until
from harness.agents import Agent
from harness.clustermapctl import Clustermapctl
from harness.library import ClientError
from harness.reporting_fleet import PUBLIC_KEY
from harness.subscribers import create_daemon
from harness.upgrades import get_warning_codes, transfer_leadership

INACTIVE, DEGRADED, CLEAN = range(3)
DAEMON_IDS = [0, 1, 2]
CAPACITY_BYTES = 1000


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


class Storage:
    """Three daemons on the library, each of which holds every PG of one pool. Daemon 0 uses an agent."""

    def __init__(self, cluster, open_client, public_key):
        self.cluster = cluster
        self.member = cluster.members[0]
        self.drivers = {}
        for daemon_id in DAEMON_IDS:
            create_daemon(cluster, daemon_id, public_key=public_key)
            self.drivers[daemon_id] = open_client(client_name="", daemon_id=daemon_id)
            self.drivers[daemon_id].call_method("boot_daemon", addresses=["192.0.2.1:6800"])
            self.drivers[daemon_id].call_method("set_automatic_boot", is_enabled=False)
        self.used_bytes = dict.fromkeys(DAEMON_IDS, 100)
        self.pg_bytes = 10
        self.exceptions = {}  # The state and the complete ids of the PGs that are not clean.

    def create_pool(self, pg_count):
        self.cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": pg_count, "size": 3})
        self.pg_count = pg_count

    def send_reports(self):
        """Each daemon reports every PG, so only the service's choice of the primary's report makes the counts right."""
        answer = self.member.get("/v1/pools/volumes").json
        statuses = [self.exceptions.get(pg, (CLEAN, DAEMON_IDS)) for pg in range(self.pg_count)]
        pgs = [[answer["item"]["id"], pg, *status, self.pg_bytes] for pg, status in enumerate(statuses)]
        for daemon_id, driver in self.drivers.items():
            epoch = driver.call_method("wait_for_epoch", epoch=answer["epoch"])["epoch"]
            usage = {"used_bytes": self.used_bytes[daemon_id], "capacity_bytes": CAPACITY_BYTES}
            driver.call_method("report_status", epoch=epoch, pgs=pgs, **usage)

    def report_until(self, get_value, description):
        return wait_until(lambda: self.send_reports() or get_value(), description)

    def report_until_counts(self, **counts):
        def has_counts():
            pools = self.member.get("/v1/usage").json.get("pools", [])
            return [pool for pool in pools if all(pool[f"{name}_pg_count"] == counts[name] for name in counts)]

        self.report_until(has_counts, f"the PG counts {counts}")

    def start_guards(self):
        """The guard starts with a daemon's first report, which the map records with its full flag."""
        self.used_bytes = dict.fromkeys(DAEMON_IDS, CAPACITY_BYTES)
        self.report_until(lambda: all(self.is_full(f"daemons/{daemon_id}") for daemon_id in DAEMON_IDS), "full flags")
        for member in self.cluster.members:
            member.get("/v1/flags?consistency=linearizable")
        self.report_until_counts(clean=self.pg_count)

    def check_safety(self, query):
        return self.member.get(f"/v1/safe-to-stop?{query}").json

    def is_full(self, path):
        return self.member.get(f"/v1/{path}").json["item"].get("full", False)


@pytest.fixture
def storage(cluster, open_client, public_key, monkeypatch):
    with Agent(cluster, "host0") as agent:
        agent.add_to_map()
        agent.start()
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(agent.socket_path))
        storage = Storage(cluster, open_client, public_key)
        wait_until(lambda: storage.drivers[0].call_method("uses_agent"), "the attachment")
        yield storage


def test_stop_is_safe_only_while_min_size_complete_copies_remain(storage):
    storage.create_pool(8)
    answer = storage.check_safety("daemons=0")
    assert not answer["is_safe"] and "no current status report" in answer["reasons"][0]
    storage.report_until_counts(clean=8)
    for query, is_safe in (("daemons=0", True), ("host=host1", True), ("daemons=0,%201", False), ("rack=rack0", False)):
        assert storage.check_safety(query)["is_safe"] == is_safe, query

    storage.exceptions[5] = (DEGRADED, [0, 1])
    storage.report_until_counts(clean=7, degraded=1)
    ctl = Clustermapctl(storage.cluster)
    assert ctl.run_command("safe-to-stop 2").stdout == "safe\n"
    assert ctl.run_command("safe-to-stop --host host1", 9).stdout.startswith("not safe\nPG 5 of pool volumes: fewer")
    assert "10%" in ctl.run_command("usage").stdout

    statuses = {"": 400, "daemons=0&host=host0": 400, "daemons=x": 400, "daemons=9": 404, "rack=r": 404}
    for query, status in statuses.items():
        assert storage.member.get(f"/v1/safe-to-stop?{query}").status == status, query


def test_new_leader_answers_not_safe_until_the_next_reports(storage):
    storage.create_pool(8)
    storage.report_until_counts(clean=8)
    leader = storage.cluster.wait_for_leader()
    for driver in storage.drivers.values():
        driver.kill_and_wait()
    transfer_leadership(next(member for member in storage.cluster.members if member is not leader))
    # A report that was still on its way can reach the new leader, and then expires.
    wait_until(lambda: storage.check_safety("daemons=0").get("is_safe") is False, "the answer no")


def test_only_copy_of_a_blocked_pg_is_not_erased_without_force(storage):
    storage.create_pool(8)
    # The guard starts with a daemon's first report, which the map records with its full flag.
    storage.used_bytes[2] = CAPACITY_BYTES
    storage.report_until(lambda: storage.is_full("daemons/2"), "the full flag")
    storage.exceptions[3] = (INACTIVE, [])
    storage.drivers.pop(2).call_method("shut_down_daemon")
    storage.cluster.apply_command({"type": "daemon.mark_out", "id": 2, "force": True})
    storage.report_until_counts(inactive=1, unreported=0)
    storage.report_until(lambda: "pgs_inactive" in get_warning_codes(storage.member), "the warning")
    assert storage.member.get("/v1/health").json["severity"] == "critical"

    replacement = {"type": "daemon.replace", "id": 2, "public_key": PUBLIC_KEY}
    for command in (replacement, {"type": "batch", "commands": [{"type": "daemon.remove", "id": 2}]}):
        storage.send_reports()
        answer = storage.member.send_command(command).json
        assert (answer["status"], answer["error"]["code"]) == ("refused", "unsafe_change")
        assert "PG 3 of pool volumes: not active" in answer["error"]["message"]
    assert not storage.check_safety("daemons=2&erase")["is_safe"] and storage.check_safety("daemons=2")["is_safe"]
    forced = storage.member.send_request("POST", "/v1/commands?dry_run=true", replacement | {"force": True})
    assert forced.status == 200

    storage.exceptions.clear()
    storage.report_until_counts(inactive=0, unreported=0)
    assert storage.member.send_command({"type": "daemon.mark_down", "id": 1}).json["error"]["code"] == "unsafe_change"
    storage.cluster.apply_command(replacement)
    storage.drivers.pop(1).call_method("shut_down_daemon")
    storage.report_until(lambda: "pgs_below_min_size" in get_warning_codes(storage.member), "the warning")


def test_pgs_stay_below_min_size_when_their_failed_daemons_are_marked_out(storage):
    storage.create_pool(8)
    for daemon_id in (1, 2):
        storage.drivers.pop(daemon_id).call_method("shut_down_daemon")
    storage.report_until_counts(below_min_size=8)
    for daemon_id in (1, 2):
        storage.cluster.apply_command({"type": "daemon.mark_out", "id": daemon_id, "force": True})

    def list_placements():
        items = storage.member.get("/v1/pgs?state=below_min_size").json.get("items", [])
        return [set(item["daemons"]) - {None} for item in items]

    storage.report_until(lambda: list_placements() == [{0}] * 8, "the PGs without the daemons that are out")
    storage.report_until(lambda: "pgs_below_min_size" in get_warning_codes(storage.member), "the warning")


def test_member_that_lags_behind_the_first_report_does_not_skip_the_guard(storage, public_key):
    storage.create_pool(8)
    storage.exceptions[3] = (DEGRADED, [2])
    storage.cluster.wait_for_convergence()
    leader = storage.cluster.wait_for_leader()
    lagging_member = next(member for member in storage.cluster.members[1:] if member is not leader)
    (replica_pid,) = lagging_member.find_process_ids("replica")
    storage.used_bytes[2] = CAPACITY_BYTES
    os.kill(replica_pid, signal.SIGSTOP)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        try:
            storage.report_until(lambda: storage.is_full("daemons/2"), "the full flag")
            replacement = {"type": "daemon.replace", "id": 2, "public_key": PUBLIC_KEY}
            response = executor.submit(lagging_member.send_command, replacement)
            # Lets the dry run see the old records. A slower one only makes the test less sensitive.
            time.sleep(0.2)
        finally:
            os.kill(replica_pid, signal.SIGCONT)
    assert response.result().json["status"] == "refused"
    assert storage.member.get("/v1/daemons/2").json["item"]["up"]


def test_full_flags_follow_the_usage_and_the_quota(storage):
    storage.create_pool(8)
    storage.used_bytes |= {0: 950, 1: 900}
    expected_codes = {"daemons_full", "daemons_nearly_full"}
    storage.report_until(lambda: expected_codes <= get_warning_codes(storage.member), "warnings")
    assert [storage.is_full(f"daemons/{daemon_id}") for daemon_id in DAEMON_IDS] == [True, False, False]
    storage.used_bytes |= {0: 940, 1: 960}
    storage.report_until(lambda: storage.is_full("daemons/1"), "the second flag")
    assert storage.is_full("daemons/0")
    storage.used_bytes[0] = 920
    storage.report_until(lambda: not storage.is_full("daemons/0"), "the end of the first flag")

    storage.cluster.apply_command({"type": "pool.update", "name": "volumes", "quota_bytes": 80})
    storage.report_until(lambda: storage.is_full("pools/volumes"), "the pool's flag")
    storage.cluster.apply_command({"type": "pool.update", "name": "volumes", "quota_bytes": 81})
    assert not storage.is_full("pools/volumes")
    storage.pg_bytes = 11
    storage.report_until(lambda: storage.is_full("pools/volumes"), "the pool's flag")
    storage.pg_bytes = 5
    storage.report_until(lambda: not storage.is_full("pools/volumes"), "the end of the pool's flag")


def test_largest_report_arrives_and_an_invalid_one_is_an_error(storage):
    storage.create_pool(16384)
    storage.report_until_counts(clean=16384)
    report = {"used_bytes": 0, "capacity_bytes": 0, "epoch": 1, "pgs": []}
    for fields, name in (({"epoch": 1 << 60}, "report.epoch"), ({"pgs": [[1, 0, CLEAN, [], 0]] * 16385}, "report.pgs")):
        with pytest.raises(ClientError, match=f"invalid_argument.*{name}"):
            storage.drivers[0].call_method("report_status", **report | fields)


@pytest.mark.parametrize("command_type", ["daemon.replace", "daemon.mark_down"])
def test_concurrent_commands_take_only_one_of_three_copies(storage, command_type):
    storage.create_pool(8)
    storage.start_guards()
    fields = {"public_key": PUBLIC_KEY} if command_type == "daemon.replace" else {}

    def send_command(daemon_id):
        storage.cluster.members[daemon_id].send_command({"type": command_type, "id": daemon_id} | fields)

    def send_commands():
        with concurrent.futures.ThreadPoolExecutor(len(DAEMON_IDS)) as executor:
            list(executor.map(send_command, DAEMON_IDS))
        return storage.member.get("/v1/daemons?up=false").json.get("items")

    assert len(storage.report_until(send_commands, "a daemon that is down")) == 1
