"""A program of release 0.4 or earlier is refused by name. The tests send what such a program sends."""

import contextlib

from harness import wait_until
from harness.replica_connection import ReplicaConnection
from harness.scripted_replica import get_message_type
from harness.signed_hello import SignedConnection, add_agent, send_relay_hello


def test_member_that_declares_no_capability_is_disconnected(create_cluster):
    member, _, stopped_member = create_cluster(member_count=3).members
    stopped_member.terminate()
    status = {"offered_module": "0" * 64, "state": "follower", "epoch": 1}
    with ReplicaConnection(member, "REPLICA", stopped_member.directory / "identity.pem") as connection:
        connection.stream.send_frame(get_message_type("PeerMessage")(status=status).SerializeToString())
        expected_line = "peer_disconnected peer_id=3 reason=it runs release 0.4 or earlier"
        wait_until(lambda: expected_line in member.log_file.read_text(), "the refusal")
    assert member.get_status()["members"][2]["offered_module"] != status["offered_module"]
    stopped_member.start()
    member.cluster.wait_for_leader()
    wait_until(lambda: member.get_status()["members"][2]["reachable"], "the member with this release")


def test_agent_and_relay_of_release_0_4_are_refused(create_cluster):
    cluster = create_cluster(member_count=1)
    port = cluster.members[0].subscriber_port
    identity_file = cluster.add_relay("edge").directory / "identity.pem"
    agent = SignedConnection(cluster, port)
    agent.send_request(signed_hello=agent.sign_hello(add_agent(cluster, "host0"), agent_host="host0", release="0.4.0"))
    for connection in (agent, send_relay_hello(cluster, port, "edge", identity_file, release="0.4.0")):
        with contextlib.closing(connection):
            disconnect = connection.receive_event().disconnect
        assert disconnect.code == "unsupported_version" and "release 0.4.0 is not supported" in disconnect.message
