"""`undo` of `pool.create` does not rely on a status report that precedes a client's writes."""

import contextlib

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.reporting_fleet import PUBLIC_KEY, ReportingFleet

POOL_COMMAND = {"type": "pool.create", "name": "b", "pg_count": 1, "size": 3}
GRANT_COMMAND = {"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {"b": "rw"}}


@pytest.fixture
def fleet(create_cluster):
    with contextlib.closing(ReportingFleet(create_cluster(member_count=1))) as fleet:
        yield fleet


def create_empty_pool(fleet):
    """Returns the log index of the creation, once pool b is reported empty."""
    fleet.leader.get("/v1/flags?consistency=linearizable")  # Seals the epoch of the earlier commands.
    log_index = fleet.cluster.apply_command(POOL_COMMAND)["log_index"]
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


def test_pool_is_kept_if_its_next_report_shows_data(fleet):
    process = start_undo_after_a_grant(fleet)
    fleet.pgs = [fleet.pgs[0], fleet.pgs[1] | {"byte_count": 100}]
    stderr = process.communicate()[1]
    assert has_pool(fleet)
    assert process.returncode == 4 and "holds 100 bytes" in stderr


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


def test_pool_that_was_never_granted_is_deleted_without_a_wait(fleet):
    log_index = create_empty_pool(fleet)
    fleet.cluster.apply_command(GRANT_COMMAND | {"pools": {"a": "rw"}})
    assert Clustermapctl(fleet.cluster).run_command(f"undo {log_index} --yes").stderr == ""
    assert not has_pool(fleet)
