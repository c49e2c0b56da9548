"""A program of a release that is no longer supported is refused by name."""

import contextlib

from harness import wait_until
from harness.releases import OLD_PROGRAM, requires_release
from harness.replica_connection import ReplicaConnection
from harness.scripted_replica import get_message_type
from harness.signed_hello import SignedConnection, add_agent, send_relay_hello
from harness.upgrades import check_equal_results, replace_program, transfer_leadership


def test_member_that_declares_no_capability_is_disconnected(create_cluster):
    member, _, stopped_member = create_cluster(member_count=3).members
    stopped_member.terminate()
    status = {"offered_module": "0" * 64, "state": "follower", "epoch": 1}
    with ReplicaConnection(member, "REPLICA", stopped_member.directory / "identity.pem") as connection:
        connection.stream.send_frame(get_message_type("PeerMessage")(status=status).SerializeToString())
        expected_line = "peer_disconnected peer_id=3 reason=it runs release 0.5 or earlier"
        wait_until(lambda: expected_line in member.log_file.read_text(), "the refusal")
    assert member.get_status()["members"][2]["offered_module"] != status["offered_module"]
    stopped_member.start()
    member.cluster.wait_for_leader()
    wait_until(lambda: member.get_status()["members"][2]["reachable"], "the member with this release")


def test_agent_of_release_0_4_and_relay_of_release_0_5_are_refused(create_cluster):
    cluster = create_cluster(member_count=1)
    port = cluster.members[0].subscriber_port
    identity_file = cluster.add_relay("edge").directory / "identity.pem"
    agent = SignedConnection(cluster, port)
    agent.send_request(signed_hello=agent.sign_hello(add_agent(cluster, "host0"), agent_host="host0", release="0.4.0"))
    relay = send_relay_hello(cluster, port, "edge", identity_file, release="0.5.0")
    for connection, expected_text in ((agent, "an agent of release 0.4.0"), (relay, "a relay of release 0.5.0")):
        with contextlib.closing(connection):
            disconnect = connection.receive_event().disconnect
        assert disconnect.code == "unsupported_version" and f"{expected_text} is not supported" in disconnect.message


@requires_release
def test_member_of_release_0_5_is_refused_and_the_upgraded_one_can_return_to_it(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member = cluster.members[0]
    member.terminate()
    member.start("clustermapd")
    wait_until(lambda: "it runs release 0.5 or earlier" in member.log_file.read_text(), "the refusal")
    replace_program(member, OLD_PROGRAM)
    transfer_leadership(member)
    cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})
    check_equal_results(cluster)
