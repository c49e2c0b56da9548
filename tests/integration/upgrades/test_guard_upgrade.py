"""Guarded commands need no `force` while a cluster has members of the previous release."""

import contextlib

from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.reporting_fleet import ReportingFleet, get_outcome, make_command
from harness.upgrades import replace_program, switch_module, transfer_leadership

pytestmark = requires_release


def test_gateways_and_controllers_of_either_release_guard_commands(create_cluster):
    with contextlib.closing(ReportingFleet(create_cluster(PREVIOUS_PROGRAM, member_count=3))) as fleet:
        fleet.start_recorded_reports()
        old_member, new_member = fleet.leader, fleet.followers[0]
        replace_program(new_member, "clustermapd")
        unused_ids = iter(range(3, 12))
        for leader in (old_member, new_member):
            transfer_leadership(leader)
            for member in (old_member, new_member):
                batch = {"type": "batch", "commands": [make_command("mark_down", daemon_id) for daemon_id in (0, 1)]}
                assert get_outcome(member.send_command(batch)) == "unsafe_change"
                assert get_outcome(member.send_command(make_command("replace", next(unused_ids)))) == "applied"


def test_finalization_protects_the_disks_that_the_previous_release_has_imported(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=1)
    ctl, (member,) = Clustermapctl(cluster), cluster.members
    for daemon_id in range(4):
        cluster.apply_command(make_command("create", daemon_id, host=f"host{daemon_id}", rack="rack", weight=1))
        cluster.apply_command(make_command("mark_in", daemon_id))
    cluster.apply_command({"type": "pool.create", "name": "a", "pg_count": 1, "size": 3, "placement_version": 2})
    cluster.apply_command({"type": "override.set", "pool": "a", "pg": 0, "daemons": [0, 1, 2], "pinned": True})
    replace_program(member, "clustermapd")
    switch_module(member)
    assert [item["id"] for item in ctl.get_json("daemon list")["items"] if item.get("imported")] == [0, 1, 2]
    ctl.run_command("safe-to-stop --erase 0,1,2", 9)
    switch_module(member, rollback=True)
    switch_module(member)
    ctl.run_command("daemon remove 0 3 --force --yes")
    assert [item["id"] for item in ctl.get_json("tombstone list")["items"]] == [0]


@mark_known_issue("T22", "the previous release does not record which disk a declaration has named")
def test_finalization_ends_the_declaration_for_a_disk_that_the_previous_release_has_returned(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=1)
    (member,) = cluster.members
    with contextlib.closing(ReportingFleet(cluster)):
        for verb in ("replace", "mark_lost", "restore_disk"):
            cluster.apply_command(make_command(verb, 0, force=True))
    replace_program(member, "clustermapd")
    switch_module(member)
    item = Clustermapctl(cluster).get_json("daemon show 0")["item"]
    check_promise(not item.get("lost_epoch"), "the returned disk is lost")
