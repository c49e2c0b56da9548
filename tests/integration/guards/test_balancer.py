"""Drains that plan overrides, and the balancer with status reports, by hand and on the leader."""

import collections
import contextlib

import pytest

from clustermapctl.steps import split_step
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.modeled_disks import ModeledDisks
from harness.runbooks import run_runbook

LEADER_STEP_PERCENT = 10
PIN_COUNT = 16


class UnevenDisks(ModeledDisks):
    """The largest PGs have seven times the bytes of the smallest."""

    def get_pg_bytes(self, pg):
        return super().get_pg_bytes(pg) * (1, 2, 6, 7)[pg % 4] // 4

    def sum_bytes(self):
        byte_counts = collections.Counter()
        for pg, daemon_ids in enumerate(self.list_placements()):
            byte_counts.update(dict.fromkeys(daemon_ids, self.get_pg_bytes(pg)))
        return byte_counts

    def wait_until_reported(self):
        expected_bytes = +self.sum_bytes()

        def is_reported():
            usage = self.member.get("/v1/usage").json
            projected_bytes = {daemon["id"]: daemon["projected_bytes"] for daemon in usage.get("daemons", [])}
            is_clean = usage.get("pools") and usage["pools"][0]["clean_pg_count"] == self.PG_COUNT
            return is_clean and all(abs(projected_bytes.get(id, 0) - count) < 9 for id, count in expected_bytes.items())

        wait_until(is_reported, "the reports of the current sizes")

    def is_balanced(self):
        """Each host has one copy of every PG, so a daemon's share is a third of them."""
        share_bytes = self.copy_bytes * self.PG_COUNT / 3
        placements = self.list_placements()
        primary_counts = collections.Counter(daemon_ids[0] for daemon_ids in placements)
        copy_counts = collections.Counter(daemon_id for daemon_ids in placements for daemon_id in daemon_ids)
        return all(
            abs(byte_count - share_bytes) <= 1.001 * self.copy_bytes
            and abs(3 * primary_counts[daemon_id] - copy_counts[daemon_id]) <= 3
            for daemon_id, byte_count in self.sum_bytes().items()
        )


@pytest.fixture
def disks(create_cluster):
    settings = {"balance_interval_seconds": 1, "balance_step_percent": LEADER_STEP_PERCENT}
    cluster = create_cluster(member_count=1, settings={"controller": settings})
    with contextlib.closing(UnevenDisks(cluster)) as uneven_disks:
        yield uneven_disks


def find_waiting_reason(disks):
    warnings = disks.member.get_status()["health"]
    return next((warning["message"] for warning in warnings if warning["code"] == "balancer_waiting"), "")


def count_moved_copies(previous_placements, placements):
    return sum(len(set(ids) - set(previous_ids)) for previous_ids, ids in zip(previous_placements, placements))


@pytest.mark.parametrize("options", ["--placement-version 1", "--placement-version 2", "--copies-per-site 2"])
def test_drain_after_balancing_moves_only_its_copies_and_the_removal_moves_nothing(create_cluster, options):
    ctl, pg_count = Clustermapctl(create_cluster(member_count=1)), 128
    rows = [f"{index},host{index // 4},rack{index // 8},site{index // 8},{4 + index % 3}" for index in range(24)]
    ctl.run_command("import -", input_text="\n".join(["id,host,rack,site,weight", *rows]))
    ctl.run_command("daemon mark-in 0-23")
    ctl.run_command(f"pool create cold --pg-count {pg_count} --erasure 4+2 {options}")

    def list_shards():
        placements = [ctl.cluster.members[0].get(f"/v1/placement?pool=cold&pg={pg}").json for pg in range(pg_count)]
        return {(item["pg"], *shard) for item in placements for shard in enumerate(item["daemons"])}

    ctl.run_command("balance run --step 100 --yes")
    assert any(0 in item["daemons"] for item in ctl.get_json("override list")["items"])
    balanced_shards = list_shards()
    assert ctl.get_json("daemon drain 0 --step 2 --yes")["step_count"] > 1
    drained_shards = list_shards()
    assert balanced_shards - drained_shards == {shard for shard in balanced_shards if shard[2] == 0}
    ctl.run_command("daemon mark-out 0")
    ctl.run_command("daemon remove 0 --yes")
    assert list_shards() == drained_shards


def test_large_step_keeps_its_order_and_its_weights_in_one_batch():
    weights = [{"type": "daemon.reweight", "id": daemon_id} for daemon_id in range(400)]
    overrides = [{"type": "override.set", "pg": pg} for pg in range(900)]
    assert split_step(overrides[:600] + weights) == [overrides[:600] + weights]
    batches = split_step(overrides[:800] + weights + overrides[800:])
    assert sum(batches, []) == overrides[:800] + weights + overrides[800:]
    assert weights in batches and all(len(batch) <= 250 for batch in batches if batch != weights)


def test_drain_fits_where_the_weight_alone_would_fill_a_disk(disks):
    ctl = Clustermapctl(disks.cluster)
    assert "would be" in ctl.run_command("daemon drain 0 --yes", 4).stderr
    assert [daemon["weight"] for daemon in disks.list_daemons()] == [1] * 9
    # The other two disks of the host are then 88.5% full on average.
    disks.copy_bytes = 59_000
    disks.wait_until_reported()
    assert "exceed move_limit_percent" in ctl.run_command("daemon reweight 0 0 --dry-run", 4).stderr
    assert "every PG is clean" in ctl.run_command("daemon drain 0 --yes").stdout
    byte_counts = disks.sum_bytes()
    assert byte_counts[0] == 0 and max(byte_counts[1], byte_counts[2]) <= 0.9 * disks.CAPACITY_BYTES

    placements = disks.list_placements()
    ctl.run_command("daemon mark-out 0")
    disks.stop_daemon(0)
    wait_until(lambda: not disks.list_daemons()[0]["up"], "the shutdown")
    disks.wait_until_reported()
    ctl.run_command("daemon remove 0 --yes")
    assert disks.list_placements() == placements


def test_runbook_evens_out_bytes_and_primaries(disks):
    ctl = Clustermapctl(disks.cluster)
    disks.wait_until_reported()
    assert not disks.is_balanced()
    (advice,) = ctl.get_json("pool advise a")["pools"]
    assert (advice["pg_count"], advice["recommended_pg_count"], advice["data_percent"]) == (96, 256, 100)
    placements = disks.list_placements()
    assert ctl.get_json("balance run --by primaries --pool a --step 100 --yes")["primary_change_count"] > 0
    assert count_moved_copies(placements, disks.list_placements()) == 0
    assert "a PG's bytes" in run_runbook(ctl, "balance", step_percent=20).stdout
    assert disks.is_balanced()
    assert [item["flag"] for item in ctl.get_json("flag list")["items"]] == ["autobalance"]
    for target in ("balance?by=size", "balance?pool=", "pg-advice?data_percent=5", "pg-advice?copies_per_daemon=0"):
        assert disks.member.get(f"/v1/{target}").status == 400
    assert [disks.member.get(f"/v1/{route}?pool=b").status for route in ("balance", "pg-advice")] == [404, 404]


def test_leader_releases_pins_and_balances_in_steps_and_says_why_it_waits(disks):
    cluster, ctl = disks.cluster, Clustermapctl(disks.cluster)
    commands = [{"type": "pool.update", "name": "a", "placement_version": 2, "pinned_pg_count": 0}]
    pin = {"type": "override.set", "pool": "a", "pinned": True}
    commands += [pin | {"pg": pg, "daemons": [(pg + index) % 9 for index in range(3)]} for pg in range(PIN_COUNT)]
    cluster.apply_command({"type": "batch", "commands": commands, "force": True})
    disks.wait_until_reported()
    pinned_placements = disks.list_placements()
    assert "scope cluster" in ctl.run_command("flag set autobalance --scope host:server0", 4).stderr
    ctl.run_command("flag set pause")
    ctl.run_command("flag set autobalance")
    wait_until(lambda: "the flag pause is set" in find_waiting_reason(disks), "the warning about pause")
    ctl.run_command("flag set nobackfill --scope host:server1")
    ctl.run_command("flag unset pause")
    wait_until(lambda: "nobackfill is set on host:server1" in find_waiting_reason(disks), "the other flag's warning")
    assert disks.list_placements() == pinned_placements

    def count_pins():
        return sum("pinned" in item for item in disks.member.get("/v1/overrides").json["items"])

    disks.is_recovering = False
    ctl.run_command("flag unset nobackfill --scope host:server1")
    wait_until(lambda: count_pins() < PIN_COUNT and "not clean" in find_waiting_reason(disks), "the first step")
    assert count_pins() > 0
    moved_count = count_moved_copies(pinned_placements, disks.list_placements())
    assert 0 < moved_count <= LEADER_STEP_PERCENT / 100 * 3 * disks.PG_COUNT
    disks.is_recovering = True
    wait_until(lambda: count_pins() == 0, "the release of every pin", timeout_s=300)
    wait_until(disks.is_balanced, "even bytes and primaries", timeout_s=300)
    wait_until(lambda: not find_waiting_reason(disks), "the end of the warning")
    assert not any("autobalance" in warning["message"] for warning in disks.member.get_status()["health"])
