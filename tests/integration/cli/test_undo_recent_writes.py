"""`undo` of `pool.create` does not rely on a status report that precedes a write."""

import contextlib

import pytest

from clustermap import RejectedError
from clustermapctl import undo, writes
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.reporting_fleet import PUBLIC_KEY, ReportingFleet

POOL_COMMAND = {"type": "pool.create", "name": "b", "pg_count": 1, "size": 3}
GRANT_COMMAND = {"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {"b": "rw"}}


@pytest.fixture
def fleet(create_cluster):
    with contextlib.closing(ReportingFleet(create_cluster(member_count=1))) as fleet:
        yield fleet


def create_empty_pool(fleet, command=POOL_COMMAND):
    """Returns the log index of the creation, once pool b is reported empty."""
    fleet.leader.get("/v1/flags?consistency=linearizable")  # Seals the epoch of the earlier commands.
    log_index = fleet.cluster.apply_command(command)["log_index"]
    daemon_ids = fleet.leader.get("/v1/placement?pool=b&pg=0&consistency=linearizable").json["daemons"]
    fleet.pgs = [*fleet.pgs, {"pool_id": 2, "state": "CLEAN", "complete_daemon_ids": daemon_ids}]
    fleet.start_reports()
    wait_until(lambda: fleet.leader.get("/v1/usage").json["pools"][1]["clean_pg_count"], "the report of pool b")
    return log_index


def start_undo_after_a_grant(fleet):
    """Returns the process after its first check of the reports."""
    log_index = create_empty_pool(fleet)
    fleet.cluster.apply_command(GRANT_COMMAND)
    fleet.cluster.apply_command({"type": "client.revoke", "name": "vm"})
    process = Clustermapctl(fleet.cluster).start_process(f"undo {log_index} --yes")
    process.stderr.readline()
    return process


def has_pool(fleet):
    return fleet.leader.get("/v1/pools/b?consistency=linearizable").status == 200


def check_reported_data_is_kept(fleet, process):
    fleet.pgs = [fleet.pgs[0], fleet.pgs[1] | {"byte_count": 100}]
    stderr = process.communicate()[1]
    assert has_pool(fleet)
    assert process.returncode == 4 and "holds 100 bytes" in stderr


def test_pool_is_kept_if_its_next_report_shows_data(fleet):
    check_reported_data_is_kept(fleet, start_undo_after_a_grant(fleet))


def test_pool_that_stays_empty_is_deleted_after_the_wait(fleet):
    process = start_undo_after_a_grant(fleet)
    stderr = process.communicate()[1]
    assert process.returncode == 0, stderr
    assert not has_pool(fleet)


def test_pool_with_a_grant_is_kept_without_a_wait(fleet):
    log_index = create_empty_pool(fleet)
    fleet.cluster.apply_command(GRANT_COMMAND)
    stderr = Clustermapctl(fleet.cluster).run_command(f"undo {log_index} --yes", 4).stderr
    assert "grants for pool b" in stderr and "waiting" not in stderr


def test_pool_that_was_never_granted_is_kept_if_its_next_report_shows_data(fleet):
    """A daemon writes without a grant."""
    process = Clustermapctl(fleet.cluster).start_process(f"undo {create_empty_pool(fleet)} --yes")
    process.stderr.readline()
    check_reported_data_is_kept(fleet, process)


def test_pool_is_kept_if_its_own_batch_has_granted_it(fleet):
    log_index = create_empty_pool(fleet, {"type": "batch", "commands": [POOL_COMMAND, GRANT_COMMAND]})
    assert "grants for pool b" in Clustermapctl(fleet.cluster).run_command(f"undo {log_index} --yes", 4).stderr
    assert has_pool(fleet)


def test_dry_run_and_forced_undo_do_not_wait(fleet):
    log_index = create_empty_pool(fleet)
    for option in ("--dry-run", "--force"):
        assert "waiting" not in Clustermapctl(fleet.cluster).run_command(f"undo {log_index} --yes {option}").stderr
    assert not has_pool(fleet)


@mark_known_issue("nothing stops a writer that needs no grant")
def test_pool_is_kept_if_it_is_written_after_the_wait(fleet, monkeypatch):
    log_index = create_empty_pool(fleet)
    submit_and_wait = writes.submit_and_wait

    def submit_after_a_write(*arguments):
        fleet.pgs = [fleet.pgs[0], fleet.pgs[1] | {"byte_count": 100}]
        return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_a_write)
    monkeypatch.setattr(undo, "_REPORT_LIFETIME_S", 1)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(fleet.cluster.client_config_file))
    with contextlib.suppress(RejectedError):
        undo.undo_command(parse_command_line(f"undo {log_index} --yes".split()))
    check_promise(has_pool(fleet), "`undo` deleted a pool with data")
