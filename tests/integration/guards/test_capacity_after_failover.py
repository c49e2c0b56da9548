"""The plan of a drain waits for the status reports that a new leader lacks."""

import contextlib
import json

from harness import wait_until
from harness.modeled_disks import ModeledDisks
from harness.open_requests import start_request
from harness.upgrades import transfer_leadership


class SilenceableDisks(ModeledDisks):
    is_silent = False

    def _send_reports(self, epoch, placements):
        if not self.is_silent:
            super()._send_reports(epoch, placements)


def test_plan_uses_the_reports_that_follow_its_request(create_cluster):
    cluster = create_cluster(member_count=3)
    with contextlib.closing(SilenceableDisks(cluster)) as disks:

        def find_overflow():
            """Returns None if this machine was too slow to send the reports while the leader waited for them."""
            disks.is_silent = True
            leader = next(member for member in cluster.members if member is not cluster.wait_for_leader())
            transfer_leadership(leader)
            target = "/v1/reweight?daemons=0&weight=0&consistency=linearizable"
            with contextlib.closing(start_request(leader, target, cluster.admin_token)) as connection:
                had_no_report = leader.get("/v1/usage?consistency=linearizable").json.get("daemons") == []
                disks.is_silent = False
                plan = json.loads(connection.getresponse().read())
            return plan.get("overflow") if had_no_report else None

        overflow = wait_until(find_overflow, "a plan that has waited for the reports", timeout_s=120)
        assert overflow["id"] in (1, 2) and overflow["used_percent"] > overflow["limit_percent"] == 90
