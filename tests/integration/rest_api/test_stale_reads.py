"""An answer that something is absent says whether the member is stale."""

from harness import wait_until
from harness.clustermapctl import Clustermapctl

ABSENT_TARGETS = ["/v1/epochs/1000", "/v1/faults/1000", "/v1/reweight?daemons=7&weight=0"]


def test_missing_epochs_faults_and_history_report_staleness(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_epochs": 5}})
    member, ctl = cluster.members[0], Clustermapctl(cluster)

    def is_trimmed():
        value = member.get("/v1/attributes").json["epoch"]
        cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": "a", "value": value})
        return member.get("/v1/epochs/1").status == 410

    def list_answers():
        responses = [member.get(target) for target in [*ABSENT_TARGETS, "/v1/epochs/1", "/v1/epochs?since=1"]]
        return [(response.status, response.json.get("stale")) for response in responses]

    wait_until(is_trimmed, "trimming")
    wait_until(lambda: list_answers() == [(404, False)] * 3 + [(410, False)] * 2, "current answers")
    for other in cluster.members[1:]:
        other.terminate()
    wait_until(lambda: member.get("/v1/pools").json["stale"], "the loss of quorum")
    assert list_answers() == [(404, True)] * 3 + [(410, True)] * 2
    assert "stale" in ctl.run_command("epoch show 1000", 7).stderr
    assert "stale" in ctl.run_command("history attribute cluster a --limit 1").stderr
    assert "stale" in ctl.run_command("history client absent", 7).stderr
