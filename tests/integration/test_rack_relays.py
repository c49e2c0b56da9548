"""The relays of a rack: who uses them, and what their certificates permit."""

import contextlib
import os
import re
import signal
import socket
import ssl

import pytest

from harness import wait_until
from harness.agents import Agent, Host
from harness.epochs import advance_epoch
from harness.relay_connection import FrameStream
from harness.scripted_replica import get_message_type
from harness.signed_hello import send_relay_hello
from harness.subscribers import create_daemon

BOOT_NOTICE = {"boot": {"addresses": ["198.51.100.1:6800"]}}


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


def connect_as_relay(stack, relay, daemons, port=None):
    """Uses the certificate of `relay`, and reports `daemons` with their ids as the session ids."""
    cluster = relay.cluster
    name = relay.directory.name.removeprefix("relay-")
    port = port or cluster.members[0].subscriber_port
    connection = send_relay_hello(cluster, port, name, relay.directory / "identity.pem")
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
