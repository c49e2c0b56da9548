"""Known issues in what an enroller's agent and a rack's relay can do."""

import base64
import contextlib
import os
import struct
import time

import pytest

from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.relay_connection import get_public_key
from harness.scripted_replica import get_message_type
from harness.signed_hello import SignedConnection, send_relay_hello
from harness.subscribers import boot_daemon, create_daemon, send_hello
from harness.tokens import create_token

REQUESTS_PER_SECOND = 10_000
REQUEST_BURST = 20_000


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


def connect_as_relay(relay, name, **hello_fields):
    port = relay.cluster.members[0].subscriber_port
    connection = send_relay_hello(relay.cluster, port, name, relay.directory / "identity.pem", **hello_fields)
    connection.wait_for_event("snapshot_chunk")
    return contextlib.closing(connection)


@mark_known_issue("an enroller can add the agent of a host before its first boot, and sessions carry no signature")
def test_agent_of_an_enroller_cannot_shut_down_a_daemon_that_connects_directly(cluster):
    (member,) = cluster.members
    daemon = create_daemon(cluster, 0, host="storage")
    agent_key = os.urandom(32)
    public_key = base64.b64encode(get_public_key(agent_key)).decode()
    token = create_token(cluster, "enroller", "enroller")
    cluster.apply_command({"type": "agent.add", "host": "storage", "public_key": public_key}, token=token)

    with (
        contextlib.closing(send_hello(cluster, member.subscriber_port, daemon)) as daemon_connection,
        contextlib.closing(SignedConnection(cluster, member.subscriber_port)) as agent,
    ):
        daemon_connection.wait_for_event("heartbeat")
        boot_daemon(member, daemon_connection, 0)
        agent.send_request(signed_hello=agent.sign_hello(agent_key, agent_host="storage"))
        agent.wait_for_event("heartbeat")
        # Every field of the session is in the map, which the enroller can read.
        session = {"id": 1, "daemon_id": 0, "public_key": daemon.get_public_key(), "instance_id": daemon.instance_id}
        agent.send_request(report={"attached": [session]})

        def is_down_after_notice():
            daemon_connection.send_request(notice={"beacon": True})
            agent.send_request(report={"notices": [{"id": 1, "notice": {"shutdown": True}}]})
            return not member.get("/v1/daemons/0").json["item"]["up"]

        check_promise(not is_reached_within(is_down_after_notice, 20), "the agent's notice marked daemon 0 down")


@mark_known_issue("the features that a rack's relay declares count even if no subscriber uses that relay")
def test_rack_relay_without_subscribers_cannot_block_a_required_feature(cluster):
    relay = cluster.add_relay("a0", rack="rack0")
    with connect_as_relay(relay, "a0", features=0) as connection:
        connection.request_confirmation()
        response = cluster.resolve_command({"type": "feature.require", "feature": "acting_sets"})
    assert response.status == 200 or response.json["error"]["code"] == "unsafe_change"
    check_promise(response.status == 200, f"feature.require was refused: {response.body}")


@mark_known_issue("each connection has its own request rate limit")
def test_request_rate_limit_of_a_rack_relay_covers_all_of_its_connections(cluster):
    relay = cluster.add_relay("a0", rack="rack0")
    payload = get_message_type("SubscriberRequest")(report={}).SerializeToString()
    batch_size = REQUEST_BURST - 100
    frames = (struct.pack("<I", len(payload)) + payload) * batch_size
    start_time = time.monotonic()
    accepted_count = 0

    def exceeds_limit():
        nonlocal accepted_count
        # A relay that enforces the limit closes the connection.
        with contextlib.suppress(OSError, AssertionError), connect_as_relay(relay, "a0") as connection:
            connection.socket.sendall(frames)
            connection.request_confirmation()
            accepted_count += batch_size
        return accepted_count > REQUEST_BURST + REQUESTS_PER_SECOND * (time.monotonic() - start_time)

    is_exceeded = is_reached_within(exceeds_limit, 20)
    assert accepted_count > 0
    check_promise(not is_exceeded, f"{accepted_count} requests were accepted in {time.monotonic() - start_time:.1f} s")
