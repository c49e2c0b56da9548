"""The limits on what an enroller's agent and a rack's relay can do."""

import base64
import contextlib
import hashlib
import os
import struct
import time

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.known_issues import is_reached_within
from harness.relay_connection import Credentials, get_public_key
from harness.reporting_fleet import ALL_FEATURES
from harness.scripted_replica import get_message_type
from harness.signed_hello import SignedConnection, send_relay_hello
from harness.subscribers import boot_daemon, create_daemon, encode_public_key, grant_client, send_hello
from harness.tokens import create_token

REQUESTS_PER_SECOND = 10_000
REQUEST_BURST = 20_000
AGENT_KEY = bytes(range(32))
AGENT_PUBLIC_KEY = base64.b64encode(get_public_key(AGENT_KEY)).decode()


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


def connect_as_relay(relay, name, **hello_fields):
    port = relay.cluster.members[0].subscriber_port
    connection = send_relay_hello(relay.cluster, port, name, relay.directory / "identity.pem", **hello_fields)
    connection.wait_for_event("snapshot_chunk")
    return contextlib.closing(connection)


def enroll_agent(cluster, host, public_key):
    token = create_token(cluster, "enroller", "enroller")
    cluster.apply_command({"type": "agent.add", "host": host, "public_key": public_key}, token=token)


def connect_as_agent(cluster, relay=None, **hello_fields):
    connection = SignedConnection(cluster, relay.port if relay else cluster.members[0].subscriber_port)
    connection.send_request(signed_hello=connection.sign_hello(AGENT_KEY, agent_host="storage", **hello_fields))
    return contextlib.closing(connection)


def make_session(daemon):
    """Every field is in the map, which an enroller can read."""
    return {"id": 1, "daemon_id": 0, "public_key": daemon.get_public_key(), "instance_id": daemon.instance_id}


def make_proof(signing_key, instance_id, agent_key=AGENT_KEY):
    subscriber = get_message_type("SubscriberHello")(daemon_id=0, instance_id=instance_id).SerializeToString()
    hello = bytes([0x0A, len(subscriber)]) + subscriber  # Field 1 of AttachmentRequest.Hello.
    challenge = hashlib.sha256(b"clustermap agent challenge v1" + get_public_key(agent_key) + b"nonce").digest()
    message = b"clustermap attachment v1" + challenge + b"socket\n" + hello
    signature = Ed25519PrivateKey.from_private_bytes(signing_key).sign(message)
    return {"nonce": b"nonce", "socket_id": b"socket", "signed_hello": {"hello": hello, "signature": signature}}


def encode_empty_reports(count):
    payload = get_message_type("SubscriberRequest")(report={}).SerializeToString()
    return (struct.pack("<I", len(payload)) + payload) * count


def is_daemon_up(cluster):
    return cluster.members[0].get("/v1/daemons/0").json["item"]["up"]


@pytest.mark.parametrize("is_enrolled_before_boot", [True, False])
def test_agent_of_an_enroller_shuts_down_a_daemon_only_with_its_proof(cluster, is_enrolled_before_boot):
    (member,) = cluster.members
    daemon = create_daemon(cluster, 0, host="storage")
    shutdown_report = {"notices": [{"id": 1, "notice": {"shutdown": True}}]}
    if is_enrolled_before_boot:
        enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)
    with contextlib.closing(send_hello(cluster, member.subscriber_port, daemon)) as daemon_connection:
        daemon_connection.wait_for_event("heartbeat")
        boot_daemon(member, daemon_connection, 0)
    if not is_enrolled_before_boot:
        enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)

    invalid_proofs = [
        None,
        make_proof(AGENT_KEY, daemon.instance_id),
        make_proof(daemon.private_key, "other-instance"),
        make_proof(daemon.private_key, daemon.instance_id, agent_key=os.urandom(32)),
    ]
    for proof in invalid_proofs:
        with connect_as_agent(cluster, sends_session_proofs=True) as agent:
            agent.wait_for_event("heartbeat")
            agent.send_request(report={"attached": [make_session(daemon) | {"proof": proof}]} | shutdown_report)
            while not (event := agent.receive_event()).HasField("disconnect"):
                assert is_daemon_up(cluster)
            assert event.disconnect.code == "forbidden"
    assert is_daemon_up(cluster)

    with connect_as_agent(cluster, sends_session_proofs=True) as agent:
        agent.wait_for_event("heartbeat")
        session = make_session(daemon) | {"proof": make_proof(daemon.private_key, daemon.instance_id)}
        agent.send_request(report={"attached": [session]} | shutdown_report)
        wait_until(lambda: member.get("/v1/daemons/0").json["item"].get("down_reason") == "shutdown", "the shutdown")


@pytest.mark.parametrize("has_standalone_relay", [False, True])
def test_proof_is_verified_when_the_map_gains_the_daemon(cluster, has_standalone_relay):
    daemon = Credentials(os.urandom(32), daemon_id=0)
    enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)
    relay = cluster.add_relay("edge") if has_standalone_relay else None
    if relay:
        relay.start()
        wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
    sessions = [
        make_session(daemon) | {"proof": make_proof(daemon.private_key, daemon.instance_id)},
        make_session(daemon) | {"id": 2, "instance_id": "forged", "proof": make_proof(AGENT_KEY, "forged")},
    ]
    with connect_as_agent(cluster, relay, sends_session_proofs=True) as agent:
        agent.wait_for_event("heartbeat")
        agent.send_request(report={"attached": sessions})
        agent.request_confirmation()
        create_daemon(cluster, 0, host="storage", public_key=encode_public_key(daemon))
        items = wait_until(lambda: cluster.members[0].get("/v1/sessions").json["items"], "the proved session")
    assert [item["instance_id"] for item in items] == [daemon.instance_id]


def test_daemon_boots_through_the_agent_of_an_enroller(cluster):
    with Host(cluster, "storage") as host:
        host.agent.stop()
        cluster.apply_command({"type": "agent.remove", "host": "storage"})
        enroll_agent(cluster, "storage", host.agent.public_key)
        host.agent.start()
        host.boot_daemon(0).wait_until_attached()
        assert "storage" in [item.get("agent") for item in cluster.members[0].get("/v1/sessions").json["items"]]


def test_enrolled_agent_without_proofs_is_refused_only_on_a_host_with_daemons(cluster):
    enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)
    with connect_as_agent(cluster) as agent:
        agent.wait_for_event("heartbeat")
    create_daemon(cluster, 0, host="storage")
    with connect_as_agent(cluster) as agent:
        assert agent.receive_event().disconnect.code == "unsupported_version"


@pytest.mark.parametrize("is_removal", [True, False], ids=["removal", "key_replacement"])
def test_undo_restores_an_enrolled_agent_with_its_need_for_proofs(cluster, is_removal):
    daemon = create_daemon(cluster, 0, host="storage")
    enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)
    cluster.members[0].get("/v1/agents?consistency=linearizable")  # Waits for the seal.
    command = {"type": "agent.remove"} if is_removal else {"type": "agent.add", "public_key": encode_public_key(daemon)}
    log_index = cluster.apply_command(command | {"host": "storage"})["log_index"]
    Clustermapctl(cluster).run_command(f"undo {log_index} --yes")
    with connect_as_agent(cluster) as agent:
        assert agent.receive_event().disconnect.code == "unsupported_version"


@pytest.mark.parametrize("is_relay", [True, False], ids=["rack_relay", "enrolled_agent"])
def test_restricted_node_blocks_a_required_feature_only_without_force(cluster, is_relay):
    """Its hello, its sessions and its daemon's first boot notice all declare no feature."""
    daemon = create_daemon(cluster, 0, host="storage", rack="rack0")
    enroll_agent(cluster, "storage", AGENT_PUBLIC_KEY)
    grant_client(cluster, "vm")
    relay = cluster.add_relay("a0", rack="rack0")
    sessions = [
        make_session(daemon) | {"proof": make_proof(daemon.private_key, daemon.instance_id)},
        {"id": 2, "client_name": "vm", "instance_id": "1", "agent_host": "storage"},
    ]
    with connect_as_relay(relay, "a0") if is_relay else connect_as_agent(cluster, sends_session_proofs=True) as node:
        if not is_relay:
            node.wait_for_event("heartbeat")
        forged_boot = {"addresses": ["192.0.2.1:6800"]}
        node.send_request(report={"attached": sessions, "notices": [{"id": 1, "notice": {"boot": forged_boot}}]})
        assert not is_reached_within(lambda: is_daemon_up(cluster), 1)
        boot = forged_boot | {"features": ALL_FEATURES}

        def is_up_after_notice():
            node.send_request(report={"notices": [{"id": 1, "notice": {"boot": boot}}]})
            return is_daemon_up(cluster)

        wait_until(is_up_after_notice, "the boot")
        command = {"type": "feature.require", "feature": "acting_sets"}
        assert b"lacks the feature" in cluster.resolve_command(command).body
        cluster.apply_command(command | {"force": True})


def test_request_rate_limit_of_a_rack_relay_covers_all_of_its_connections(cluster):
    relay = cluster.add_relay("a0", rack="rack0")
    batch_size = REQUEST_BURST - 100
    frames = encode_empty_reports(batch_size)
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
    assert not is_exceeded, f"{accepted_count} requests were accepted in {time.monotonic() - start_time:.1f} s"


def test_connections_of_a_rack_relay_that_together_exceed_the_limit_are_delayed_and_stay_open(cluster):
    relay = cluster.add_relay("a0", rack="rack0")
    # At least two of them reach the same relay process.
    connection_count = len(cluster.members[0].find_process_ids("relay")) + 1
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(connect_as_relay(relay, "a0")) for _ in range(connection_count)]
        for connection in connections:
            connection.socket.sendall(encode_empty_reports(REQUEST_BURST - 100))
        for connection in connections:
            assert connection.request_confirmation().nonce != 0
