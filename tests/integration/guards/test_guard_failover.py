"""A controller that has just started to lead counts only the daemons that it has heard from."""

import contextlib
import os
import signal

import pytest

from harness import wait_until
from harness.reporting_fleet import ReportingFleet, get_outcome, make_command
from harness.upgrades import transfer_leadership


def wait_for_verdict(member, command):
    """Repeats `command` while the controller gives no answer."""

    def try_command():
        response = member.send_command(command, timeout_s=120)
        return get_outcome(response) if response.status in (200, 422) else None

    return wait_until(try_command, "the verdict of the guard")


@pytest.mark.parametrize("failover", ["leader transfer", "controller restart"])
def test_daemons_that_failed_before_a_failover_are_no_copies(create_cluster, failover):
    with contextlib.closing(ReportingFleet(create_cluster(member_count=3))) as fleet:
        if failover == "controller restart":
            fleet.start_recorded_reports()
        fleet.silent_ids = {1, 2}
        preview = "/v1/commands?dry_run=true"
        erasure = make_command("replace", 0)
        wait_until(lambda: "silent" in str(fleet.leader.send_request("POST", preview, erasure).json), "a missed beacon")
        if failover == "controller restart":
            os.kill(fleet.leader.find_process_ids("controller")[0], signal.SIGKILL)
        else:
            transfer_leadership(fleet.followers[0])
        assert wait_for_verdict(fleet.leader, erasure) == "unsafe_change"
        fleet.silent_ids = set()
        wait_until(lambda: get_outcome(fleet.leader.send_command(erasure)) == "applied", "the safe erasure")
