"""Retries after parts of the history have been trimmed."""

import pytest

from harness import wait_until


def set_attribute(cluster, value, **options):
    return cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": "k", "value": value}, **options)


def check_retry_after_trimming(cluster, is_trimmed):
    first_index = set_attribute(cluster, "old", request_id="first")["log_index"]

    def has_trimmed_first_command():
        set_attribute(cluster, "new")
        items = cluster.members[0].get("/v1/commands?order=asc&limit=1000").json["items"]
        return is_trimmed(next((item for item in items if item["log_index"] == first_index), None))

    wait_until(has_trimmed_first_command, "the trimming of the first command")
    if set_attribute(cluster, "old", request_id="first")["log_index"] != first_index:
        pytest.fail("the retry was applied again")


def test_request_id_outlives_its_body(create_cluster):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_command_bytes": 1}})
    check_retry_after_trimming(cluster, lambda item: not item.get("body"))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a bounded store cannot recognize every old id")
def test_request_id_outlives_its_result(create_cluster):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 3}})
    check_retry_after_trimming(cluster, lambda item: item is None)
