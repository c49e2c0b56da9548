"""A restore reuses no epoch, version, pool id or generation number."""

import time

import pytest

from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.floods import make_batch
from harness.known_issues import check_promise, mark_known_issue
from harness.restores import erase_member, finish_restore, restore_cluster, run_restore, save_backup
from integration.restore.support import SHIFT_LIBRARY, create_pool, get_time_ms, write_cache

DAY_MS = 86_400_000
POOL_ID_ORIGIN_MS = 1_767_225_600_000
MS_PER_POOL_ID = 250


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


def assert_later_pool(pool, earlier_pool):
    assert pool["id"] > earlier_pool["id"] and pool["version"] > earlier_pool["version"]


@pytest.mark.parametrize("keeps_side_files", [False, True])
def test_repeated_restores_follow_the_clock(cluster, tmp_path, keeps_side_files):
    save_backup(cluster, tmp_path / "a")
    last_pool = create_pool(cluster, "first")
    for step, name in enumerate("abba"):
        last_epoch, _ = cluster.wait_for_convergence()
        erase_member(cluster.members[0], keeps_side_files)
        start_ms = get_time_ms()
        epoch = restore_cluster(cluster, "--file", tmp_path / name)["epoch"]
        assert max(last_epoch, start_ms) < epoch <= get_time_ms()
        pool = create_pool(cluster, f"pool{step}")
        assert_later_pool(pool, last_pool)
        last_pool = pool
        # Without any file, only the clock separates the pool ids of two generations: four ids per second.
        time.sleep(0.5)
        if step == 0:
            save_backup(cluster, tmp_path / "b")


def test_source_that_is_ahead_of_the_clock_gives_other_pool_ids_each_time(cluster, tmp_path):
    for name in ("first", "second"):
        restore_cluster(cluster, "--file", save_backup(cluster, tmp_path / name))
    source = ["--file", save_backup(cluster, tmp_path / "ahead")]
    pool_ids = []
    for _ in range(2):
        pool_ids.append(create_pool(cluster, "volumes")["id"])
        time.sleep(0.5)
        erase_member(cluster.members[0])
        restore_cluster(cluster, *source)
    assert pool_ids[0] < pool_ids[1] < create_pool(cluster, "volumes")["id"]


@pytest.mark.parametrize("evidence", ["side_file", "backup", "cache"])
def test_any_file_of_a_generation_with_a_later_clock_raises_every_counter(cluster, tmp_path, evidence):
    source = ["--file", save_backup(cluster, tmp_path / "backup"), "--source", tmp_path / "backup"]
    min_epoch = get_time_ms() + DAY_MS
    first = restore_cluster(cluster, *source, "--min-epoch", min_epoch)
    assert min_epoch < first["epoch"] < min_epoch + 10
    save_backup(cluster, tmp_path / "later")
    write_cache(cluster, tmp_path / "cache")
    last_pool = create_pool(cluster, "lost")
    last_epoch, _ = cluster.wait_for_convergence()

    erase_member(cluster.members[0], keeps_side_files=evidence == "side_file")
    inputs = {"side_file": [], "backup": ["--file", tmp_path / "later"], "cache": ["--cache", tmp_path / "cache"]}
    second = restore_cluster(cluster, *source, *inputs[evidence])
    assert second["epoch"] > last_epoch and second["generation"]["number"] > first["generation"]["number"]
    assert_later_pool(create_pool(cluster, "new"), last_pool)


def test_subscriber_exposes_a_lost_generation_with_a_later_clock(cluster, tmp_path):
    tool = Clustermapctl(cluster)
    with Host(cluster, "host1") as host:
        daemon = host.boot_daemon(1)
        source = ["--file", save_backup(cluster, tmp_path / "backup")]
        restore_cluster(cluster, *source, "--min-epoch", get_time_ms() + DAY_MS)
        last_pool = create_pool(cluster, "lost")
        last_epoch, _ = cluster.wait_for_convergence()
        daemon.wait_for_epoch(last_epoch)

        erase_member(cluster.members[0])
        assert restore_cluster(cluster, *source, finishes=False)["epoch"] < last_epoch
        message = tool.start_process("restore finish").communicate()[1]
        minimums = message[message.index("--min-epoch"):].split("`")[0].split()
        assert restore_cluster(cluster, *minimums, kept_members=cluster.members, finishes=False)["epoch"] > last_epoch
        finish_restore(cluster)
        assert_later_pool(create_pool(cluster, "new"), last_pool)
        daemon.wait_for_epoch(cluster.wait_for_convergence()[0])


@pytest.mark.parametrize("input_name", ["backup", "store"])
def test_clock_that_is_behind_an_input_stops_the_restore(cluster, tmp_path, monkeypatch, input_name):
    (member,) = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    member.kill()
    inputs = []
    if input_name == "backup":
        erase_member(member)
        inputs = ["--file", backup_file]
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(SHIFT_LIBRARY))
        patch.setenv("CLOCK_SHIFT_SECONDS", "-7200")
        assert "s behind" in run_restore(member, *inputs, exit_code=1).stderr
        assert not list(member.data_directory.glob("before-restore*"))
        run_restore(member, *inputs, "--min-epoch", 1000)


@mark_known_issue("T5", "a margin puts a generation's pool ids 4.6 hours ahead of the clock")
def test_restore_that_sees_no_file_of_a_generation_repeats_none_of_its_pool_ids(cluster, tmp_path, monkeypatch):
    backup_file = save_backup(cluster, tmp_path / "backup")
    # The second restore sees the counters of the first, and continues a margin above them.
    for _ in range(2):
        restore_cluster(cluster, "--file", backup_file)
    first_id = create_pool(cluster, "first")["id"]
    pool = {"type": "pool.create", "pg_count": 1, "size": 3}
    cluster.apply_command(make_batch([pool | {"name": f"pool{index}"} for index in range(900)]))
    last_id = create_pool(cluster, "last")["id"]
    erase_member(cluster.members[0])

    # The last restore follows with a correct clock, once that reaches first_id, and at least an hour later.
    delay_s = max(3600, (POOL_ID_ORIGIN_MS + first_id * MS_PER_POOL_ID - get_time_ms()) // 1000 + 1)
    monkeypatch.setenv("LD_PRELOAD", str(SHIFT_LIBRARY))
    monkeypatch.setenv("CLOCK_SHIFT_SECONDS", str(delay_s))
    restore_cluster(cluster, "--file", backup_file)
    pool_id = create_pool(cluster, "new")["id"]
    check_promise(not first_id <= pool_id <= last_id, f"pool id {pool_id} repeats after {delay_s} s")
