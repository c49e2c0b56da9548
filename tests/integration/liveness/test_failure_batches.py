"""The epochs of a burst of failure reports."""

import contextlib
import time

from harness import wait_until
from harness.reporting_fleet import ReportingFleet
from harness.upgrades import transfer_leadership
from harness.witnesses import make_failure_report, wait_for_witnesses

BURST_DURATION_S = 4.8


def report_until_down(fleet, target, witness_set):
    def send_reports():
        for reporter_id in range(8, 12):
            fleet.send_notice(reporter_id, **make_failure_report(target, witness_set))
        time.sleep(0.1)  # A relay limits the rate of notices.

    wait_until(lambda: send_reports() or target["id"] in fleet.list_down_ids(), f"the mark-down of {target['id']}")


def test_new_leader_continues_the_batches_of_a_burst(create_cluster):
    """A fourth batch before the end of the burst would leave later reports for a fifth."""
    with contextlib.closing(ReportingFleet(create_cluster(member_count=3))) as fleet:
        targets = fleet.list_daemons()
        witness_set = wait_for_witnesses(fleet.leader, 9)
        start_time = time.monotonic()
        for target in targets[:3]:
            report_until_down(fleet, target, witness_set)
        transfer_leadership(fleet.followers[0])
        report_until_down(fleet, targets[3], witness_set)
        assert time.monotonic() - start_time >= BURST_DURATION_S
