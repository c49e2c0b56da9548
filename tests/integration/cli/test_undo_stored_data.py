"""`undo` deletes no pool that may hold data, and returns a retired disk to its daemon."""

import contextlib

import pytest

from clustermap import RejectedError
from clustermapctl import undo, writes
from clustermapctl.command_line import parse_command_line
from harness.clustermapctl import Clustermapctl
from harness.reporting_fleet import ReportingFleet, make_command

POOL_COMMAND = {"type": "pool.create", "name": "b", "pg_count": 1, "size": 3}
# The service sets these itself.
VARIABLE_FIELDS = dict.fromkeys(["version", "up", "down_since_ms", "down_reason"])


@pytest.fixture
def fleet(create_cluster):
    with contextlib.closing(ReportingFleet(create_cluster(member_count=1))) as fleet:
        yield fleet


def apply_in_own_epoch(cluster, command):
    """Returns the log index."""
    cluster.members[0].get("/v1/flags?consistency=linearizable")  # Seals the epoch of the earlier commands.
    return cluster.apply_command(command)["log_index"]


def test_pool_is_kept_once_a_daemon_has_booted(fleet):
    ctl, log_index = Clustermapctl(fleet.cluster), apply_in_own_epoch(fleet.cluster, POOL_COMMAND)
    for option in ("", "--dry-run", "--force"):
        assert "pool delete b" in ctl.run_command(f"undo {log_index} --yes {option}", 4).stderr
    ctl.run_command("pool show b")


def test_pool_is_kept_while_only_retired_disks_may_hold_it(fleet):
    ctl, log_index = Clustermapctl(fleet.cluster), apply_in_own_epoch(fleet.cluster, POOL_COMMAND)
    removals = [make_command("remove", daemon["id"]) for daemon in ctl.get_json("daemon list")["items"]]
    fleet.cluster.apply_command({"type": "batch", "commands": removals, "force": True})
    assert "deletes no pool" in ctl.run_command(f"undo {log_index} --yes", 4).stderr


def test_pool_is_kept_if_the_first_daemon_boots_after_the_last_check(create_cluster, monkeypatch):
    cluster = create_cluster(member_count=1)
    cluster.apply_command({"type": "pool.create", "name": "first", "pg_count": 1, "size": 3})
    log_index = apply_in_own_epoch(cluster, POOL_COMMAND)
    submit_and_wait = writes.submit_and_wait

    def submit_after_the_boots(*arguments):
        with contextlib.closing(ReportingFleet(cluster)):
            return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_the_boots)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(cluster.client_config_file))
    with pytest.raises(RejectedError, match="deletes no pool"):
        undo.undo_command(parse_command_line(f"undo {log_index} --yes".split()))
    Clustermapctl(cluster).run_command("pool show b")


@pytest.mark.parametrize("verbs", [["replace"], ["remove"], ["mark_out", "remove"]])
def test_retired_disk_returns_with_the_records_of_its_daemon(fleet, verbs):
    ctl = Clustermapctl(fleet.cluster)
    expected = [fleet.list_daemons()[0] | VARIABLE_FIELDS, [0, 1, 2]]
    batch = {"type": "batch", "commands": [make_command(verb, 0) for verb in verbs], "force": True}
    ctl.run_command(f"undo {apply_in_own_epoch(fleet.cluster, batch)} --yes")
    [override] = ctl.get_json("override list")["items"]
    assert [fleet.list_daemons()[0] | VARIABLE_FIELDS, override["daemons"]] == expected
    assert ctl.get_json("tombstone list")["items"] == []


def test_released_disk_does_not_return(fleet):
    ctl = Clustermapctl(fleet.cluster)
    log_index = apply_in_own_epoch(fleet.cluster, make_command("remove", 5, force=True))
    release_index = apply_in_own_epoch(fleet.cluster, make_command("release_disk", 5, force=True))
    assert "the later command" in ctl.run_command(f"undo {log_index} --yes", 4).stderr
    assert "may be erased" in ctl.run_command(f"undo {release_index} --yes", 2).stderr
