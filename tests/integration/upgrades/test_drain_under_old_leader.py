"""Until the finalization no guard judges capacity, so a drain relies on its plan."""

import contextlib

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.modeled_disks import ModeledDisks
from harness.releases import OLD_PROGRAM, requires_release
from harness.upgrades import replace_program, transfer_leadership

pytestmark = requires_release


class UnguardedDisks(ModeledDisks):
    POOL_FIELDS = {}

    def _is_guarded(self):
        usage = self.member.get("/v1/usage").json
        return len(usage.get("daemons", [])) == 9 and usage["pools"][0]["clean_pg_count"] == self.PG_COUNT


def test_plan_counts_the_reports_of_an_old_leader(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member = cluster.members[0]
    replace_program(member, "clustermapd")
    transfer_leadership(cluster.members[1])
    with contextlib.closing(UnguardedDisks(cluster)):
        overflow = wait_until(lambda: member.get("/v1/reweight?daemons=0&weight=0").json.get("overflow"), "a plan")
        assert overflow["used_percent"] == 102
        command = f"daemon drain 0 --yes --member 127.0.0.1:{member.port}"
        assert "102% full" in Clustermapctl(cluster).run_command(command, 4).stderr


@mark_known_issue("K71", "the tool relies on the `overflow` of a plan, which release 0.5 lacks")
def test_drain_through_an_old_member_checks_the_capacity(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=1)
    with contextlib.closing(UnguardedDisks(cluster)):
        process = Clustermapctl(cluster).start_process("daemon drain 0 --dry-run")
        output = "".join(process.communicate())
        assert process.returncode in (0, 4), output
        check_promise("102% full" in output, f"the drain is not refused for its capacity: {output}")
