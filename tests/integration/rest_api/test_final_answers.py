"""Whether an answer holds for every attempt with its request id."""

import contextlib
import json

import pytest

from clustermap import Client, RefusedError, RejectedError, UnknownOutcomeError
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.scripted_gateway import serve_responses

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
            assert cluster.members[0].get(f"/v1/commands/{refusal.value.request_id}").status == 404
        with pytest.raises(RejectedError) as rejection:
            client.submit_command({"type": "client.revoke", "name": "absent"}, "rejected")
        assert rejection.value.is_final


@contextlib.contextmanager
def connect_through_proxy(cluster, forward_command, passes_headers=True, timeout_s=60):
    """Yields a client behind a proxy that terminates TLS and passes commands to `forward_command(request_id, body)`."""

    def respond(request_id, body):
        if body:
            response = forward_command(request_id, body)
        else:
            response = cluster.members[0].send_request("POST", f"/v1/commands/{request_id}/cancel")
        return response.status, response.json, {
            name: value for name, value in response.headers.items() if passes_headers and name.startswith("Clustermap-")
        }

    with serve_responses(cluster, respond) as address:
        with Client(cluster.client_config_file, members=[address], timeout_s=timeout_s) as client:
            yield client


@pytest.mark.parametrize("passes_headers", [True, False])
def test_python_client_finds_the_result_of_an_attempt_that_a_proxy_has_made(cluster, passes_headers):
    [member] = cluster.members

    def repeat_command(request_id, body):
        assert member.send_command(body, request_id=request_id).status == 200
        return member.send_command(body, request_id=request_id, token="revoked-meanwhile")

    with connect_through_proxy(cluster, repeat_command, passes_headers) as client:
        assert client.submit_command(COMMAND)["status"] == "applied"
        # The caller may use its own id again, so the client does not cancel it.
        with pytest.raises(UnknownOutcomeError, match="unauthorized: a proxy") as failure:
            client.submit_command(COMMAND, f"proxied-{passes_headers}")
        assert not failure.value.is_final


def test_python_client_cancels_a_command_that_is_refused_behind_a_proxy(cluster):
    [member] = cluster.members

    def forward_command(request_id, body):
        return member.send_command(body, request_id=request_id)

    with connect_through_proxy(cluster, forward_command) as client:
        with pytest.raises(RefusedError) as refusal:
            client.submit_command(MALFORMED_COMMAND)
    assert refusal.value.is_final and refusal.value.field == "address"
    assert member.get(f"/v1/commands/{refusal.value.request_id}").json["error"]["code"] == "cancelled"


def test_outage_behind_a_proxy_has_an_unknown_outcome(create_cluster):
    """The proxy's first attempt is applied, and it passes on the refusal of a member without quorum."""
    cluster = create_cluster(member_count=3)
    isolated_member, *other_members = cluster.members

    def forward_command(request_id, body):
        return isolated_member.send_command(body, request_id=request_id)

    isolated_member.kill()
    with connect_through_proxy(cluster, forward_command, timeout_s=1) as client:
        request_id = client.reserve_request_id()
        wait_until(lambda: other_members[0].send_command(COMMAND, request_id=request_id).status == 200, "an attempt")
        cluster.kill_nodes(other_members)
        isolated_member.start()
        wait_until(lambda: isolated_member.get("/v1/flags").status == 200, "the stale map")
        with pytest.raises(UnknownOutcomeError) as failure:
            client.submit_command(COMMAND, request_id)
    assert not failure.value.is_final


def test_clustermapctl_says_that_a_refusal_is_not_final(cluster):
    clustermapctl = Clustermapctl(cluster)
    assert clustermapctl.get_json("blocklist add --address none", 3)["final"]
    assert not clustermapctl.get_json("blocklist add --address none --request-id stored", 3)["final"]
