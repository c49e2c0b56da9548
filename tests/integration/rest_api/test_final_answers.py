"""Whether an answer holds for every attempt with its request id."""

import json

import pytest

from clustermap import Client, RefusedError, RejectedError
from harness import wait_until
from harness.clustermapctl import Clustermapctl

COMMAND = {"type": "blocklist.add", "address": "192.0.2.1"}
MALFORMED_COMMAND = {"type": "blocklist.add", "address": "none"}


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=1) as shared_cluster:
        yield shared_cluster


def get_outcome(response):
    return response.json["status"], response.json["final"]


def test_refusal_of_a_repeated_request_is_not_final(create_cluster):
    """The caller of an HTTP client that repeats a request sees only the second answer."""
    cluster = create_cluster(member_count=3)
    isolated_member, *other_members = cluster.members
    isolated_member.kill()
    wait_until(lambda: other_members[0].send_command(COMMAND, request_id="repeated").status == 200, "the first attempt")
    cluster.kill_nodes(other_members)
    isolated_member.start()
    wait_until(lambda: isolated_member.get("/v1/flags").status == 200, "the stale map")

    assert get_outcome(isolated_member.send_command(COMMAND, request_id="repeated")) == ("refused", False)
    assert get_outcome(isolated_member.send_request("POST", "/v1/commands/repeated/cancel")) == ("refused", False)
    cluster.start()
    assert get_outcome(isolated_member.send_request("POST", "/v1/commands/repeated/cancel")) == ("applied", True)


def test_results_and_refusals_of_generated_ids_are_final(cluster):
    [member] = cluster.members
    assert get_outcome(member.send_command(COMMAND, request_id="applied")) == ("applied", True)
    assert get_outcome(member.get("/v1/commands/applied")) == ("applied", True)
    assert get_outcome(member.send_command(MALFORMED_COMMAND)) == ("refused", True)
    assert get_outcome(member.send_command(MALFORMED_COMMAND, request_id="malformed")) == ("refused", False)
    assert get_outcome(member.send_request("POST", "/v1/commands/malformed/cancel")) == ("rejected", True)
    # The caller may have serialized the same command differently.
    assert get_outcome(member.send_command(json.dumps(COMMAND, indent=1).encode(), request_id="applied")) == (
        "refused", False
    )


def test_python_client_knows_whether_it_has_made_every_attempt(cluster):
    with Client(cluster.client_config_file, token=cluster.admin_token) as client:
        for request_id, is_final in [(None, True), ("stored", False)]:
            with pytest.raises(RefusedError) as refusal:
                client.submit_command(MALFORMED_COMMAND, request_id)
            assert refusal.value.is_final == is_final
        with pytest.raises(RejectedError) as rejection:
            client.submit_command({"type": "client.revoke", "name": "absent"}, "rejected")
        assert rejection.value.is_final


def test_clustermapctl_says_that_a_refusal_is_not_final(cluster):
    clustermapctl = Clustermapctl(cluster)
    assert clustermapctl.get_json("blocklist add --address none", 3)["final"]
    assert not clustermapctl.get_json("blocklist add --address none --request-id stored", 3)["final"]
