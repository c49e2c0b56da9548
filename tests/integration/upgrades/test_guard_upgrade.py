"""Guarded commands need no `force` while a cluster has members of the previous release."""

import contextlib

from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.reporting_fleet import ReportingFleet, get_outcome, make_command
from harness.upgrades import replace_program, transfer_leadership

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
