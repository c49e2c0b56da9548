"""The epochs of a burst of failure reports."""

import contextlib
import time

from harness import wait_until
from harness.reporting_fleet import ReportingFleet
from harness.upgrades import transfer_leadership

BURST_DURATION_S = 4.8


def report_until_down(fleet, target):
    def send_reports():
        report = {"target_id": target["id"], "target_up_from_epoch": target["up_from_epoch"]}
        for reporter_id in range(8, 12):
            fleet.send_notice(reporter_id, failure_report=report)
        time.sleep(0.1)  # A relay limits the rate of notices.

    wait_until(lambda: send_reports() or target["id"] in fleet.list_down_ids(), f"the mark-down of {target['id']}")


def test_new_leader_continues_the_batches_of_a_burst(create_cluster):
    """A fourth batch before the end of the burst would leave later reports for a fifth."""
    with contextlib.closing(ReportingFleet(create_cluster(member_count=3))) as fleet:
        targets = fleet.list_daemons()
        start_time = time.monotonic()
        for target in targets[:3]:
            report_until_down(fleet, target)
        transfer_leadership(fleet.followers[0])
        report_until_down(fleet, targets[3])
        assert time.monotonic() - start_time >= BURST_DURATION_S
