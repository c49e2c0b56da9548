"""What each step of a drain, a fill and the balancer moves, with uneven disks and mixed pools."""

import collections
import contextlib
import threading

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.subscribers import create_daemon, expect_event, send_hello

POOL_SIZES = {"bulk": (128, 3), "fast": (64, 2), "cold": (32, 5)}


@pytest.fixture
def ctl(create_cluster):
    """Each of six hosts has disks of 4, 8 and 16 TiB, and one small SSD."""
    tool = Clustermapctl(create_cluster(member_count=1))
    disks = [(4, "hdd"), (8, "hdd"), (16, "hdd"), (1, "ssd")]
    rows = [f"{index},host{index // 4},rack0,{','.join(map(str, disks[index % 4]))}" for index in range(24)]
    tool.run_command("import -", input_text="\n".join(["id,host,rack,weight,device_class", *rows]))
    tool.run_command("daemon mark-in 0-23")
    tool.run_command("pool create bulk --pg-count 128 --size 3")
    tool.run_command("pool create fast --pg-count 64 --size 2 --device-class ssd")
    tool.run_command("pool create cold --pg-count 32 --erasure 3+2 --device-class hdd")
    return tool


def list_copies(ctl):
    """Returns each copy as its pool, PG, daemon and, in the erasure pool, shard."""
    member = ctl.cluster.members[0]
    return {
        (pool, pg, daemon_id, index if pool == "cold" else None)
        for pool, (pg_count, _) in POOL_SIZES.items()
        for pg in range(pg_count)
        for index, daemon_id in enumerate(member.get(f"/v1/placement?pool={pool}&pg={pg}").json["daemons"])
    }


@pytest.mark.parametrize(
    "command, percent", [("daemon drain --host host0", 10), ("daemon fill 3 7 --weight 4", 10), ("balance run", 2)]
)
def test_no_step_moves_more_than_its_share_of_any_pool(ctl, command, percent):
    copies, step_count = list_copies(ctl), 0
    while ctl.get_json(f"{command} --step {percent} --steps 1 --yes")["step_count"]:
        previous_copies, copies, step_count = copies, list_copies(ctl), step_count + 1
        for pool, count in collections.Counter(copy[0] for copy in copies - previous_copies).items():
            assert count <= percent / 100 * POOL_SIZES[pool][0] * POOL_SIZES[pool][1], (step_count, pool)
    assert step_count > 1


def override_pgs_with_daemon_0(ctl, pg_stride=1):
    commands = [
        {"type": "override.set", "pool": pool, "pg": pg, "daemons": [0, 4, 8, 12, 16][:POOL_SIZES[pool][1]]}
        for pool in ("bulk", "cold")
        for pg in range(0, POOL_SIZES[pool][0], pg_stride)
    ]
    ctl.cluster.apply_command({"type": "batch", "commands": commands})


def test_drain_releases_overridden_pgs_in_steps(ctl):
    override_pgs_with_daemon_0(ctl)
    test_no_step_moves_more_than_its_share_of_any_pool(ctl, "daemon drain 0", 10)
    assert not any(copy[2] == 0 for copy in list_copies(ctl))


def test_fill_returns_overridden_pgs_only_within_the_step_limit(ctl):
    override_pgs_with_daemon_0(ctl, pg_stride=4)
    # The overrides still name the daemon, so any weight above 0 would return all their PGs.
    ctl.run_command("daemon reweight 0 0")
    test_no_step_moves_more_than_its_share_of_any_pool(ctl, "daemon fill 0 --weight 16", 5)


def test_drained_daemons_count_for_the_next_drain(ctl):
    assert ctl.get_json("daemon drain --host host0 --step 1 --yes")["step_count"] > 10
    assert "75%" in ctl.run_command("daemon drain 6 10 --yes", 4).stderr


class ReportingDisks:
    """Nine disks on three hosts, which are 65% full, and report `state` for every PG until the context ends."""

    PG_COUNT = 96
    CAPACITY_BYTES = 96_000

    def __init__(self, cluster):
        self.member, self.state, self.is_done = cluster.members[0], "CLEAN", threading.Event()
        self.connections = []
        for daemon_id in range(9):
            credentials = create_daemon(cluster, daemon_id)
            location = {"host": f"server{daemon_id // 3}", "rack": "rack0"}
            cluster.apply_command({"type": "daemon.update", "id": daemon_id, "force": True} | location)
            self.connections.append(send_hello(cluster, self.member.subscriber_port, credentials))
            expect_event(self.connections[-1], "heartbeat")
        wait_until(self.boot_daemons, "the boots")
        cluster.apply_command({"type": "pool.create", "name": "a", "pg_count": self.PG_COUNT, "size": 3})
        self.pool_id = self.member.get("/v1/pools/a").json["item"]["id"]

    def boot_daemons(self):
        records = self.member.get("/v1/daemons").json["items"]
        for record, connection in zip(records, self.connections):
            boot = {"addresses": ["192.0.2.1:6800"], "previous_up_from_epoch": record["up_from_epoch"]}
            connection.send_request(notice={"beacon": True} if record["up"] else {"boot": boot})
        return all(record["up"] for record in records)

    def send_reports(self):
        copy_bytes = int(0.65 * self.CAPACITY_BYTES * 3 / self.PG_COUNT)
        placements = [self.member.get(f"/v1/placement?pool=a&pg={pg}").json for pg in range(self.PG_COUNT)]
        for daemon_id, connection in enumerate(self.connections):
            pgs = [
                {"pool_id": self.pool_id, "pg": item["pg"], "state": self.state, "byte_count": copy_bytes}
                | {"complete_daemon_ids": item["daemons"]}
                for item in placements
                if item["primary"] == daemon_id
            ]
            used_bytes = copy_bytes * sum(daemon_id in item["daemons"] for item in placements)
            report = {"epoch": placements[0]["epoch"], "pgs": pgs, "used_bytes": used_bytes}
            connection.send_request(notice={"status_report": report | {"capacity_bytes": self.CAPACITY_BYTES}})

    def report_state(self, state):
        self.state = state
        field = f"{state.lower()}_pg_count"
        wait_until(lambda: self.member.get("/v1/usage").json["pools"][0][field] == self.PG_COUNT, state)

    @contextlib.contextmanager
    def run_reporter(self):
        def send_periodically():
            while not self.is_done.wait(0.2):
                self.send_reports()

        thread = threading.Thread(target=send_periodically)
        thread.start()
        try:
            self.report_state("CLEAN")
            yield self
        finally:
            self.is_done.set()
            thread.join()


@pytest.fixture(scope="module")
def reporting_cluster(open_cluster):
    with open_cluster(member_count=1) as cluster, ReportingDisks(cluster).run_reporter() as disks:
        yield Clustermapctl(cluster), disks


def list_weights(ctl):
    return [item["weight"] for item in ctl.get_json("daemon list")["items"]]


def test_drain_that_would_fill_another_disk_is_refused(reporting_cluster):
    ctl, _ = reporting_cluster
    for option in ("--dry-run", "--yes"):
        assert "% full" in ctl.run_command(f"daemon drain 0 {option}", 4).stderr
    assert list_weights(ctl) == [1] * 9


def test_undo_keeps_a_pool_that_reports_data(reporting_cluster):
    ctl, _ = reporting_cluster
    log_index = ctl.get_json("history pool a")["items"][-1]["log_index"]
    for options in ("--yes", "--yes --force"):
        assert "pool delete a" in ctl.run_command(f"undo {log_index} {options}", 4).stderr
    assert "a" in [item["name"] for item in ctl.get_json("pool list")["items"]]


def test_repeated_drain_moves_nothing_until_every_pg_is_clean(reporting_cluster):
    ctl, disks = reporting_cluster
    arguments = "daemon drain 0 --step 4 --yes --force"
    ctl.run_command(f"{arguments} --steps 1")
    weights = list_weights(ctl)
    assert 0 < weights[0] < 1
    disks.report_state("DEGRADED")
    for _ in range(2):
        assert "PGs not clean" in ctl.run_command(f"{arguments} --wait-timeout 1s", 5).stderr
        assert list_weights(ctl) == weights
    disks.report_state("CLEAN")
    assert "every PG is clean" in ctl.run_command(arguments).stdout
    assert list_weights(ctl) == [0] + [1] * 8
