"""Retries after parts of the history have been trimmed."""

import shutil

import pytest

from harness import wait_until
from harness.replica_connection import list_warning_codes
from harness.restores import restore_cluster, save_backup
from harness.upgrades import transfer_leadership

SHORT_RETENTION = {"replica": {"retained_results": 3, "retained_log_bytes": 0}}
REJECTED_COMMAND = {"type": "attribute.set", "scope": "pool:absent", "key": "k", "value": "v"}


def make_attribute_command(value):
    return {"type": "attribute.set", "scope": "cluster", "key": "k", "value": value}


def set_attribute(cluster, value, **options):
    return cluster.apply_command(make_attribute_command(value), **options)


def wait_for_trimming(cluster, members, log_index, is_trimmed=lambda item: item is None):
    def has_trimmed_command():
        set_attribute(cluster, "new")
        pages = [member.get("/v1/commands?order=asc&limit=1000").json["items"] for member in members]
        return all(is_trimmed(next((item for item in page if item["log_index"] == log_index), None)) for page in pages)

    wait_until(has_trimmed_command, f"the trimming of command {log_index}")


def test_request_id_outlives_its_body(create_cluster):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_command_bytes": 1}})
    answer = set_attribute(cluster, "old", request_id="first")
    wait_for_trimming(cluster, cluster.members, answer["log_index"], lambda item: not item.get("body"))
    assert set_attribute(cluster, "old", request_id="first") == answer


def test_request_id_outlives_its_result(create_cluster):
    cluster = create_cluster(member_count=1, settings=SHORT_RETENTION)
    [member] = cluster.members
    rejection = member.send_command(REJECTED_COMMAND, request_id="rejected").json
    answer = set_attribute(cluster, "old", request_id="first")
    wait_for_trimming(cluster, [member], answer["log_index"])

    assert set_attribute(cluster, "old", request_id="first") == answer
    assert member.get("/v1/commands/first").json == answer
    assert member.send_request("POST", "/v1/commands/first/cancel").json == answer
    reuse = member.send_command(make_attribute_command("other"), request_id="first")
    assert reuse.json["error"]["code"] == "request_id_reused"
    retry = member.send_command(REJECTED_COMMAND, request_id="rejected")
    assert (retry.status, retry.json["log_index"]) == (409, rejection["log_index"])
    assert retry.json["error"]["code"] == rejection["error"]["code"]


@pytest.mark.parametrize("loses_disk", [False, True])
def test_member_that_missed_a_trimmed_result_answers_its_retry(create_cluster, loses_disk):
    cluster = create_cluster(member_count=3, settings=SHORT_RETENTION)
    member, *peers = cluster.members
    cluster.wait_for_convergence()
    member.terminate()
    if loses_disk:
        shutil.rmtree(member.data_directory)
    answer = set_attribute(cluster, "old", request_id="first")
    wait_for_trimming(cluster, peers, answer["log_index"])
    member.start()
    cluster.wait_for_convergence()
    wait_until(lambda: "history_incomplete" not in list_warning_codes(member), "the download of the history")
    transfer_leadership(member)
    assert set_attribute(cluster, "old", request_id="first") == answer
    assert member.get("/v1/commands/first").json == answer


def test_restore_keeps_trimmed_request_ids(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, settings=SHORT_RETENTION)
    [member] = cluster.members
    answer = set_attribute(cluster, "old", request_id="first")
    wait_for_trimming(cluster, [member], answer["log_index"])
    restore_cluster(cluster, "--file", save_backup(cluster, tmp_path / "backup"))
    assert set_attribute(cluster, "old", request_id="first") == answer
