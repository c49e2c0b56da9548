"""The relays of a rack: who uses them, and what their certificates permit."""

import contextlib
import hashlib
import itertools
import os
import re
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from harness import wait_until
from harness.agents import Agent, Host
from harness.epochs import advance_epoch
from harness.relay_connection import FrameStream
from harness.reporting_fleet import ALL_FEATURES
from harness.scripted_replica import get_message_type
from harness.signed_hello import add_agent, hash_name, send_relay_hello
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello

BEACON_REQUEST_TIMEOUT_S = 3
MAX_RACK_SESSIONS = 1 << 17
BOOT_NOTICE = {"boot": {"addresses": ["198.51.100.1:6800"], "features": ALL_FEATURES}}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


def start_relay(cluster, name, **fields):
    relay = cluster.add_relay(name, **fields)
    relay.start()
    wait_until(lambda: "map_received" in relay.log_file.read_text(), f"the map of relay {name}")
    return relay


def list_feeding_addresses(node):
    return re.findall(r"feed_started .*?relay=(\S+)", node.log_file.read_text())


def wait_for_feed(node, *relays):
    addresses = {relay.address for relay in relays}
    wait_until(lambda: addresses.intersection(list_feeding_addresses(node)[-1:]), f"a feed from {addresses}", 120)


def get_daemon(cluster, daemon_id):
    return cluster.members[0].get(f"/v1/daemons/{daemon_id}").json["item"]


def connect_as_relay(stack, relay, daemons, port=None, **hello_fields):
    """Uses the certificate of `relay`, and reports `daemons` with their ids as the session ids."""
    cluster = relay.cluster
    name = relay.directory.name.removeprefix("relay-")
    port = port or cluster.members[0].subscriber_port
    connection = send_relay_hello(cluster, port, name, relay.directory / "identity.pem", **hello_fields)
    stack.callback(connection.close)
    connection.wait_for_event("snapshot_chunk")
    attached = [
        {"id": daemon.daemon_id, "daemon_id": daemon.daemon_id, "public_key": daemon.get_public_key()}
        | {"instance_id": daemon.instance_id}
        for daemon in daemons
    ]
    connection.send_request(report={"attached": attached})
    return connection


def send_notices(connection, notices):
    connection.send_request(report={"notices": [{"id": id, "notice": notice} for id, notice in notices]})


def boot_daemons(cluster, connection, *daemon_ids):
    def send_and_check():
        send_notices(connection, [(daemon_id, BOOT_NOTICE) for daemon_id in daemon_ids])
        return all(get_daemon(cluster, daemon_id)["up"] for daemon_id in daemon_ids)

    wait_until(send_and_check, f"the boot of daemons {daemon_ids}")


def test_agent_uses_its_rack_then_a_relay_without_a_rack_then_a_member(cluster, stack):
    core = start_relay(cluster, "core")
    own_relays = [start_relay(cluster, name, rack="rack0") for name in ("a0", "b0")]
    other = start_relay(cluster, "a1", rack="rack1")
    create_daemon(cluster, 0, host="storage")
    host = stack.enter_context(Host(cluster, "storage"))
    reader = host.boot_daemon(1)
    wait_for_feed(host.agent, *own_relays)

    hypervisor = stack.enter_context(Agent(cluster, "hypervisor"))
    add_command = {"type": "agent.add", "host": "hypervisor", "public_key": hypervisor.public_key, "rack": "rack1"}
    cluster.apply_command(add_command)
    hypervisor.start()
    wait_for_feed(hypervisor, other)
    assert other.address not in list_feeding_addresses(host.agent)

    cluster.apply_command({"type": "host.move", "host": "storage", "rack": "rack1", "force": True})
    wait_for_feed(host.agent, other)
    other.kill()
    wait_for_feed(host.agent, core)
    core.kill()
    epoch = advance_epoch(cluster)
    reader.wait_for_epoch(epoch)
    assert cluster.members[0].get(f"/v1/barrier?epoch={epoch}&timeout_ms=30000").json["reached"]
    other.start()
    wait_for_feed(host.agent, other)


def test_paused_relay_of_a_rack_delays_neither_epochs_nor_barriers(cluster, stack):
    relays = [start_relay(cluster, name, rack="rack0") for name in ("a", "b")]
    create_daemon(cluster, 0, host="storage")
    host = stack.enter_context(Host(cluster, "storage"))
    reader = host.boot_daemon(1)
    for relay in relays:
        relay.send_signal(signal.SIGSTOP)
        epoch = advance_epoch(cluster)
        reader.wait_for_epoch(epoch)
        assert cluster.members[0].get(f"/v1/barrier?epoch={epoch}&timeout_ms=30000").json["reached"]
        relay.send_signal(signal.SIGCONT)
        wait_for_feed(host.agent, *relays)


def test_only_a_relay_without_a_rack_has_several_processes(cluster):
    relays = [cluster.add_relay("core"), cluster.add_relay("a", rack="rack0")]
    for relay in reversed(relays):
        relay.write_settings({})
        relay.start()
        wait_until(lambda: "rack_assigned" in relay.log_file.read_text(), "the relay's record")
    expected_count = min(max(len(os.sched_getaffinity(0)) * 3 // 4, 1), 16)
    wait_until(lambda: len(relays[0].find_process_ids("role relay")) == expected_count, "the core relay's processes")
    assert len(relays[1].find_process_ids("role relay")) == 1


def test_relay_that_was_never_added_is_refused(cluster):
    relay = cluster.create_relay("edge")
    port = cluster.members[0].subscriber_port
    with contextlib.closing(send_relay_hello(cluster, port, "edge", relay.directory / "identity.pem")) as connection:
        refusal = connection.receive_event().disconnect
    assert refusal.code == "unauthenticated" and "relay.add" in refusal.message
    relay.start()
    wait_until(lambda: "relay.add" in relay.log_file.read_text(), "the cause in the relay's log")
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": relay.address})
    wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")


@pytest.mark.parametrize("has_core_relay", [False, True])
def test_certificate_of_a_rack_relay_speaks_only_for_its_rack(cluster, stack, has_core_relay):
    member = cluster.members[0]
    racks = {1: "rack0", 2: "rack0", 3: "rack0", 4: "rack1", 5: "rack1", 6: "rack2", 7: "rack2"}
    daemons = {id: create_daemon(cluster, id, rack=rack) for id, rack in racks.items()}
    relays = [cluster.add_relay(f"a{index}", rack=f"rack{index}") for index in range(3)]
    port = start_relay(cluster, "core").port if has_core_relay else None
    first = connect_as_relay(stack, relays[0], daemons.values(), port)
    second = connect_as_relay(stack, relays[1], [daemons[4]], port)
    third = connect_as_relay(stack, relays[2], [daemons[6], daemons[7]], port)

    send_notices(first, [(5, BOOT_NOTICE)])
    boot_daemons(cluster, first, 1, 2, 3)
    boot_daemons(cluster, second, 4)
    boot_daemons(cluster, third, 6, 7)
    assert not get_daemon(cluster, 5)["up"]

    epoch = advance_epoch(cluster)

    def list_pending_daemons():
        first.send_request(report={"held_epochs": [{"id": id, "epoch": epoch} for id in daemons]})
        return member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=200").json["pending_daemons"]

    wait_until(lambda: not {1, 2, 3} & set(list_pending_daemons()), "the confirmations of the relay's own rack")
    assert list_pending_daemons() == [4, 6, 7]

    def make_report(target_id):
        epoch = get_daemon(cluster, target_id)["up_from_epoch"]
        return {"failure_report": {"target_id": target_id, "target_up_from_epoch": epoch}}

    def is_down_after_reports(target_id, *sources):
        send_notices(second, [(4, {"beacon": True})])
        for connection, reporter_ids in sources:
            send_notices(connection, [(id, make_report(target_id)) for id in reporter_ids])
        return not get_daemon(cluster, target_id)["up"]

    # The reports against daemon 4 are the older ones, so they would take effect first.
    send_notices(first, [(4, {"shutdown": True})])
    wait_until(
        lambda: is_down_after_reports(4, (first, [1, 2, 6, 7])) or is_down_after_reports(3, (first, [1, 2])),
        "the failure of a daemon of the relay's own rack",
    )
    assert get_daemon(cluster, 4)["up"]
    wait_until(lambda: is_down_after_reports(4, (first, [1]), (third, [6])), "a failure that two racks report")


@pytest.mark.parametrize("uses_agent", [False, True])
def test_reports_of_one_other_rack_count_only_while_the_target_ignores_beacon_requests(cluster, stack, uses_agent):
    relay = cluster.add_relay("a0", rack="rack0")
    connection = connect_as_relay(stack, relay, [create_daemon(cluster, daemon_id) for daemon_id in (1, 2)])
    boot_daemons(cluster, connection, 1, 2)
    start_relay(cluster, "core")
    start_relay(cluster, "a1", rack="rack1")
    create_daemon(cluster, 0, host="storage", rack="rack1")
    host = stack.enter_context(Host(cluster, "storage"))
    target = host.boot_daemon(3, rack="rack1")
    if not uses_agent:
        host.agent.stop()
        target.wait_for_status(uses_agent=False, is_stale=False)
    report = {"target_id": 3, "target_up_from_epoch": get_daemon(cluster, 3)["up_from_epoch"]}

    def is_down_after_reports():
        send_notices(connection, [(daemon_id, {"failure_report": report}) for daemon_id in (1, 2)])
        return not get_daemon(cluster, 3)["up"]

    # At most one periodic beacon falls into this time.
    end_time = time.monotonic() + 2.5 * BEACON_REQUEST_TIMEOUT_S
    while time.monotonic() < end_time:
        assert not is_down_after_reports()
        time.sleep(0.1)
    target.process.send_signal(signal.SIGSTOP)
    wait_until(is_down_after_reports, "the failure of the paused daemon")


@pytest.mark.parametrize("has_core_relay", [False, True])
def test_rack_relay_describes_only_its_rack_to_operators(cluster, stack, has_core_relay):
    member = cluster.members[0]
    relay = cluster.add_relay("a0", rack="rack0")
    cluster.add_relay("a1", rack="rack1")
    add_agent(cluster, "own", rack="rack0")
    add_agent(cluster, "other", rack="rack0")
    create_daemon(cluster, 0, host="other", rack="rack1")
    connection = connect_as_relay(stack, relay, [], start_relay(cluster, "core").port if has_core_relay else None)
    hosts = ["own", "other"]
    slowest = [("agent", "own"), ("agent", "other"), ("daemon", "0"), ("relay", "a1")]
    status = {
        "relays": [{"name_hash": hash_name(name), "certificate_day_count": 100} for name in ("a0", "a1")],
        "delivery": {"slowest": [{"kind": kind, "name": name, "lag_ms": 10**6} for kind, name in slowest]},
    }
    metrics = {"agent_cache_write_errors": 1, "relay_diverged_subscribers": -5, "forged": 1}
    report = {"fleet_status": status, "agent_hashes": list(map(hash_name, hosts)), "ends_agent_list": True}
    counts = itertools.count(10**9, 10**9)

    def list_warnings():
        status["delivery"]["bucket_counts"] = [0] * 60 + [next(counts)]
        connection.send_request(report=report | {"metrics": metrics})
        return {warning["message"] for warning in member.get("/v1/health").json["warnings"]}

    expected = {"relay a1 is not connected or is silent", "1 of 2 agents are not connected, silent or stale: other"}
    wait_until(lambda: expected <= list_warnings(), "the warnings about the other rack")
    assert [cluster.sum_metric(name) for name in metrics] == [1, 0, 0]
    propagation = member.get("/v1/propagation").json
    assert propagation["p99_ms"] == 0
    assert [entry["name"] for entry in propagation["slowest"] if entry["lag_ms"] == 10**6] == ["own"]

    def list_current_agents():
        with ThreadPoolExecutor(1) as executor:
            response = executor.submit(member.get, "/v1/agents")
            agents = [{"host": host, "state": "current"} for host in hosts]
            query_id = connection.wait_for_event("agent_query").query_id
            connection.send_request(report={"agent_statuses": {"query_id": query_id, "agents": agents}})
            return [item["host"] for item in response.result().json["items"] if item["state"] == "current"]

    assert wait_until(list_current_agents, "the relay's answer") == ["own"]


@pytest.mark.parametrize("has_core_relay", [False, True])
def test_rack_relay_blocks_a_feature_only_for_its_own_subscribers(cluster, stack, has_core_relay):
    member = cluster.members[0]
    relay = cluster.add_relay("a0", rack="rack0")
    add_agent(cluster, "own", rack="rack0")
    add_agent(cluster, "other", rack="rack1")
    port = start_relay(cluster, "core").port if has_core_relay else None
    connection = connect_as_relay(stack, relay, [create_daemon(cluster, 0, rack="rack1")], port, features=7)

    def attach_client(session_id, host, features):
        session = {"id": session_id, "client_name": f"vm{session_id}", "instance_id": "1", "agent_host": host}
        connection.send_request(report={"attached": [session | {"features": features}]})

    for name in ("vm1", "vm2", "vm3"):
        grant_client(cluster, name)
    attach_client(4, "own", features=0)  # The map has no such client.
    attach_client(1, "other", features=0)
    attach_client(2, "", features=0)
    attach_client(3, "own", features=1)
    wait_until(lambda: member.get("/v1/sessions?client=vm3").json["items"], "the session of the relay's own rack")
    assert len(member.get("/v1/sessions").json["items"]) == 2
    cluster.apply_command({"type": "feature.require", "feature": "acting_sets"})
    refusal = cluster.resolve_command({"type": "feature.require", "feature": "client_assignment"})
    assert b"behind relay a0" in refusal.body and b"vm3" in refusal.body
    cluster.apply_command({"type": "client.revoke", "name": "vm3"})
    command = {"type": "feature.require", "feature": "client_assignment"}
    wait_until(lambda: cluster.resolve_command(command).status == 200, "the feature after the revocation")


def test_rack_relay_refuses_a_daemon_whose_boot_its_upstream_would_drop(cluster):
    daemon = create_daemon(cluster, 0, rack="rack0")
    relay = start_relay(cluster, "a0", rack="rack0")
    with contextlib.closing(send_hello(cluster, relay.port, daemon, features=3)) as connection:
        disconnect = connection.receive_event().disconnect
    assert disconnect.code == "unavailable" and "lacks a feature" in disconnect.message


def test_daemon_that_declares_its_features_only_in_its_hello_boots_through_a_rack_relay(cluster):
    daemon = create_daemon(cluster, 0, rack="rack0")
    relay = start_relay(cluster, "a0", rack="rack0")
    with contextlib.closing(send_hello(cluster, relay.port, daemon, features=ALL_FEATURES)) as connection:
        expect_event(connection, "heartbeat")

        def is_up_after_notice():
            connection.send_request(notice={"boot": {"addresses": ["198.51.100.1:6800"]}})
            return cluster.members[0].get("/v1/daemons/0").json["item"]["up"]

        wait_until(is_up_after_notice, "the boot")
        cluster.apply_command({"type": "feature.require", "feature": "acting_sets"})


def test_session_limit_of_a_rack_relay_covers_all_of_its_connections(cluster, stack):
    relay = cluster.add_relay("a0", rack="rack0")
    first, second = (connect_as_relay(stack, relay, []) for _ in range(2))
    for first_id in range(0, MAX_RACK_SESSIONS, 2048):
        sessions = [{"id": id, "client_name": "vm", "instance_id": "1"} for id in range(first_id, first_id + 2048)]
        first.send_request(report={"attached": sessions})
    first.request_confirmation()
    second.send_request(report={"attached": sessions[:1]})
    assert second.wait_for_event("disconnect").code == "overloaded"


def test_oversized_fields_of_a_rack_relay_do_not_disconnect_its_upstream(cluster, stack):
    relay = cluster.add_relay("a0", rack="rack0")
    daemon = create_daemon(cluster, 1)
    core = start_relay(cluster, "core")
    for index in range(3):
        connection = connect_as_relay(stack, relay, [daemon], core.port)
        metrics = {f"agent_{index}_{number}".ljust(128, "x"): 1 for number in range(250)}
        connection.send_request(report={"metrics": metrics | {"agent_stale": 1}})
        status = {"name_hash": hash_name("a0"), "release": "9" * 65_500}
        connection.send_request(report={"fleet_status": {"relays": [status]}})
    send_notices(connection, [(1, {"boot": {"addresses": ["x" * 65_500], "features": ALL_FEATURES}})])
    wait_until(lambda: cluster.sum_metric("agent_stale") == 3, "the metrics of all connections")
    wait_until(lambda: cluster.sum_metric("relay_notices_refused_total") == 1, "the refusal of the notice")
    assert "code=malformed" not in core.log_file.read_text()


def test_library_accepts_only_a_members_signature_on_the_credential_of_its_agent(cluster, stack):
    start_relay(cluster, "core")
    relay = start_relay(cluster, "a0", rack="rack0")
    other_relay = cluster.add_relay("a1", rack="rack1")
    create_daemon(cluster, 0, host="storage")
    host = stack.enter_context(Host(cluster, "storage"))
    host.attach_client("vm")
    wait_for_feed(host.agent, relay)
    wait_until((host.agent.cache_directory / "admission").exists, "the stored credential")
    cluster.kill_nodes([*cluster.members, *cluster.relays])

    def start_reader_with_issuer(node):
        """Signs the agent's stored credential again, with the identity of `node`."""
        host.agent.stop()
        admission_file = host.agent.cache_directory / "admission"
        admission = get_message_type("RelayEvent")().agent_admission
        admission.ParseFromString(admission_file.read_bytes()[32:])
        credential = get_message_type("AgentCredential").FromString(admission.agent_credential)
        identity = (node.directory / "identity.pem").read_bytes()
        credential.certificate = x509.load_pem_x509_certificate(identity).public_bytes(serialization.Encoding.DER)
        private_key = serialization.load_pem_private_key(identity, None)
        message = b"clustermap agent credential v1" + credential.claims
        credential.signature = private_key.sign(message, ec.ECDSA(hashes.SHA256()))
        admission.agent_credential = credential.SerializeToString()
        payload = admission.SerializeToString()
        checksum = hashlib.sha256(f"storage {host.agent.public_key}".encode() + payload).digest()
        admission_file.write_bytes(checksum + payload)
        host.agent.start()
        return host.start_reader(client_name="vm")

    start_reader_with_issuer(cluster.members[0]).wait_for_status(uses_agent=True)
    reader = start_reader_with_issuer(other_relay)
    wait_until(lambda: reader.get_epoch() > 0 or reader.call_method("get_status")["error_count"] > 3, "the attempts")
    assert reader.get_epoch() == 0


def test_agent_refuses_the_certificate_of_another_racks_relay(cluster, stack):
    """The server is this test, at the address of a relay that the agent may use."""
    own, other = cluster.add_relay("a0", rack="rack0"), cluster.add_relay("a1", rack="rack1")
    never_added = cluster.create_relay("unknown")
    create_daemon(cluster, 0, host="storage")
    stack.enter_context(Host(cluster, "storage")).attach_client("vm")
    cluster.kill_nodes()

    def receives_hello(port, relay):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(relay.directory / "identity.pem")
        with socket.create_server(("127.0.0.1", port)) as listener, contextlib.suppress(ConnectionError, ssl.SSLError):
            listener.settimeout(60)
            with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                stream = FrameStream(connection)
                stream.send_frame(get_message_type("RelayEvent")(greeting={"protocol_version": 2}).SerializeToString())
                return b"storage" in stream.receive_frame(60)
        return False

    assert not receives_hello(own.port, other)
    assert not receives_hello(own.port, never_added)
    assert not receives_hello(cluster.members[0].subscriber_port, own)
    wait_until(lambda: receives_hello(own.port, own), "a hello to the agent's own relay")
