"""The subscriber protocol of one relay process, frame by frame."""

import contextlib
import dataclasses
import io
import os
import select
import socket
import ssl
import struct
import subprocess
from pathlib import Path

import pytest
import zstandard

from harness.map_state import MapState, Sections
from harness.relay_connection import Credentials, get_public_key, is_stale, parse_message
from clustermap.subscriber import Subscriber, SubscriptionError
from harness import REPOSITORY_DIRECTORY, wait_until
from harness.scripted_replica import ScriptedReplica, get_message_type, make_agent_record, make_identity_record
from harness.signed_hello import SignedConnection
from harness.subscribers import expect_event

CLIENT = Credentials(os.urandom(32), client_name="vm")


@pytest.fixture
def create_replica(create_cluster):
    with contextlib.ExitStack() as stack:

        def start_replica(**settings):
            replica = ScriptedReplica(create_cluster(start=False, settings={"relay": settings}))
            replica.publish_epoch(make_identity_record(CLIENT) | {b"t/x": b"1", b"p/x": b"2"})
            replica.start_relay()
            stack.callback(replica.stop_relay)
            return replica

        yield start_replica


@pytest.fixture
def replica(create_replica):
    return create_replica()


class Feed:
    """An admitted connection with its verified map."""

    def __init__(self, replica, credentials=CLIENT, state=None, **options):
        self.replica = replica
        self.state = state or MapState()
        cursor = {"sections": int(self.state.sections), "epoch": self.state.epoch, "hash": self.state.hash}
        self.connection = replica.send_hello(credentials, **cursor, **options)
        self.first_heartbeat = expect_event(self.connection, "heartbeat")

    def catch_up(self):
        """Returns the number of snapshots on the way to the replica's epoch."""
        chunks, snapshot_count = [], 0
        while self.state.epoch < self.replica.epoch:
            event = self.connection.receive_event()
            assert not event.HasField("disconnect"), event
            if event.HasField("delta"):
                self.state.apply_delta(event.delta)
            elif event.HasField("snapshot_chunk"):
                assert event.snapshot_chunk.chunk_index == len(chunks)
                chunks.append(event.snapshot_chunk)
                if event.snapshot_chunk.is_last:
                    self.state.apply_snapshot(chunks)
                    chunks, snapshot_count = [], snapshot_count + 1
        assert self.state.hash == self.replica.hash
        return snapshot_count


def open_current_session(*arguments, **options):
    session = Feed(*arguments, **options)
    session.catch_up()
    return session


def publish_random_epochs(replica, epoch_count, value_bytes=8):
    for _ in range(epoch_count):
        replica.publish_epoch({b"p/random": os.urandom(value_bytes)})


def expect_disconnect(connection, code):
    disconnect = expect_event(connection, "disconnect")
    assert disconnect.code == code, disconnect
    with pytest.raises(ConnectionError):
        connection.receive_event()
    return disconnect


def connect_without_hello(replica):
    return contextlib.closing(SignedConnection(replica.cluster, replica.member.subscriber_port))


def get_resident_bytes(process):
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def test_python_schema_is_current(tmp_path):
    subprocess.run([REPOSITORY_DIRECTORY / "scripts/generate-python-protocol", tmp_path / "schema"], check=True)
    committed_file = REPOSITORY_DIRECTORY / "tests/harness/subscriber.binpb"
    assert committed_file.read_bytes() == (tmp_path / "schema").read_bytes(), "run scripts/generate-python-protocol"


def test_every_set_of_sections_verifies_and_gets_only_its_records(replica):
    sessions = [open_current_session(replica, state=MapState(Sections(mask))) for mask in range(1, 8)]
    for writes in ({b"t/x": None}, {b"p/y": b""}, {b"a/z": b"3", b"t/z": b"4"}):
        replica.publish_epoch(writes)
    for session in sessions:
        assert session.catch_up() == 0
        prefixes = [prefix for bit, prefix in enumerate(b"tpa") if session.state.sections >> bit & 1]
        assert session.state.records == {key: value for key, value in replica.records.items() if key[0] in prefixes}


def test_large_deltas_and_one_shared_snapshot_reach_many_subscribers(replica):
    live_session = open_current_session(replica)
    replica.publish_epoch({b"p/%d" % index: os.urandom(1000) for index in range(2000)})
    assert live_session.catch_up() == 0
    replica.stop_relay()
    replica.start_relay()
    sessions = [Feed(replica) for _ in range(40)]
    # The last one is served although the others, which started first, do not read.
    assert [session.catch_up() for session in reversed(sessions)] == [1] * 40
    assert replica.get_metric("snapshots_encoded_total") == 1


@pytest.mark.parametrize("sections", [Sections.ALL, Sections.POOLS])
def test_compressed_deltas_hold_every_epoch_in_fewer_bytes(replica, sections):
    state = open_current_session(replica, state=MapState(sections)).state
    for value_bytes in [1000] * 200 + [1 << 20] + [1000] * 5:
        replica.publish_epoch({b"p/x": bytes(value_bytes), b"t/x": os.urandom(8)})
    open_current_session(replica)
    connection = Feed(replica, state=state, accepts_compression=True).connection
    batch_sizes = []
    while state.epoch < replica.epoch:
        batch = expect_event(connection, "compressed_deltas")
        batch_sizes.append(len(batch))
        frames = io.BytesIO(zstandard.decompress(batch))
        while header := frames.read(4):
            state.apply_delta(parse_message("RelayEvent", frames.read(*struct.unpack("<I", header))).delta)
    assert len(batch_sizes) == 9 and sum(batch_sizes) < 20_000


@pytest.mark.parametrize("restarts_relay", [False, True])
def test_resuming_needs_no_snapshot(replica, restarts_relay):
    publish_random_epochs(replica, 5)
    state = open_current_session(replica).state
    publish_random_epochs(replica, 10)
    del replica.deltas[1], replica.deltas[2]
    if restarts_relay:
        replica.stop_relay()
        replica.start_relay()
    assert Feed(replica, state=state).catch_up() == 0


def test_interrupted_history_load_is_repeated(replica):
    state = open_current_session(replica).state
    replica.stop_relay()
    publish_random_epochs(replica, 10)
    replica.history_error_count = 3
    replica.start_relay()
    assert Feed(replica, state=state).catch_up() == 0


def test_resuming_before_the_history_gets_a_snapshot(create_replica):
    replica = create_replica(history_kib=4)
    state = open_current_session(replica).state
    publish_random_epochs(replica, 10, value_bytes=1000)
    open_current_session(replica)
    assert Feed(replica, state=state).catch_up() == 1


@pytest.mark.parametrize("is_same_history", [True, False])
def test_subscriber_ahead_of_the_relay_waits_and_its_hash_is_checked(replica, is_same_history):
    other_replica = ScriptedReplica(replica.cluster)
    other_replica.publish_epoch(replica.records)
    for value in (b"1", b"2"):
        other_replica.publish_epoch({b"p/y": value})
    connection = replica.send_hello(CLIENT, epoch=3, hash=other_replica.hash)
    assert expect_event(connection, "heartbeat").epoch == 1
    for value in (b"1", b"2" if is_same_history else b"fork", b"3"):
        replica.publish_epoch({b"p/y": value})
    if is_same_history:
        assert expect_event(connection, "delta").epoch == 4
    else:
        expect_disconnect(connection, "hash_mismatch")


def test_gap_in_the_feed_is_filled_and_access_is_checked_again(replica):
    revoked_session = open_current_session(replica, replica.add_identity(client_name="revoked"))
    session = open_current_session(replica)
    replica.publish_epoch({b"a/client/revoked": None}, as_snapshot=True)
    expect_disconnect(revoked_session.connection, "revoked")
    assert session.catch_up() == 0


def test_stale_relay_says_so_and_serves_its_epoch(replica):
    session = open_current_session(replica)
    replica.has_quorum = False
    wait_until(lambda: expect_event(session.connection, "heartbeat").cannot_confirm, "a stale heartbeat")
    new_session = open_current_session(replica)
    assert new_session.connection.greeting.stale and new_session.first_heartbeat.cannot_confirm
    assert is_stale(new_session.connection.request_confirmation())
    expect_disconnect(replica.send_hello(Credentials(os.urandom(32), client_name="new")), "unavailable")
    replica.has_quorum = True
    wait_until(lambda: not expect_event(session.connection, "heartbeat").cannot_confirm, "a fresh heartbeat")
    wait_until(lambda: not is_stale(new_session.connection.request_confirmation()), "a confirmation")


def test_idle_connection_gets_heartbeats(replica):
    assert expect_event(open_current_session(replica).connection, "heartbeat").epoch == replica.epoch


def test_unknown_key_is_checked_again_after_a_read_barrier(replica):
    credentials = Credentials(os.urandom(32), client_name="new")
    replica.on_read_barrier = lambda: replica.publish_epoch(make_identity_record(credentials))
    assert b"a/client/new" in open_current_session(replica, credentials).state.records


def test_invalid_hellos_are_refused_with_their_cause(replica):
    replica.add_identity(client_name="other")
    replica.add_identity(daemon_id=0)
    for fields, code in [
        ({"protocol_version": 1}, "unsupported_version"),
        ({"cluster_id": "other"}, "wrong_cluster"),
        ({"public_key": b"short"}, "unauthenticated"),
        ({"client_name": "other"}, "unauthenticated"),
        ({"client_name": "absent\n\0é"}, "unauthenticated"),
        ({"client_name": None, "daemon_id": 0}, "unauthenticated"),
        ({"client_name": None}, "malformed"),
        ({"instance_id": ""}, "malformed"),
        ({"instance_id": "cannot be/fenced"}, "malformed"),
        ({"sections": 15}, "forbidden"),
    ]:
        assert expect_disconnect(replica.send_hello(CLIENT, **fields), code).message


@pytest.mark.parametrize("data", [struct.pack("<I", 1 << 30), b"\2\0\0\0\xff\xff", b"\0\0\0\0", b"\2\0\0\0\x20\1"])
def test_invalid_first_frame_is_refused(replica, data):
    with connect_without_hello(replica) as connection:
        connection.socket.sendall(data)
        expect_disconnect(connection, "malformed")


def test_silent_connections_time_out_and_cannot_exclude_subscribers(create_replica):
    replica = create_replica(max_handshakes=1, handshake_timeout_ms=2000)
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(connect_without_hello(replica)).socket]
        sockets[0].sendall(b"\x10\0")
        address = ("127.0.0.1", replica.member.subscriber_port)
        sockets += [stack.enter_context(socket.create_connection(address, 60)) for _ in range(40)]
        open_current_session(replica)
        assert [silent_socket.recv(1) for silent_socket in sockets] == [b""] * 41


def test_daemon_handshake_passes_waiting_clients(create_replica):
    replica = create_replica(max_handshakes=1, handshake_timeout_ms=600_000)
    with contextlib.ExitStack() as stack:

        def send_client_hello(alpn_name):
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.set_alpn_protocols([alpn_name])
            output = ssl.MemoryBIO()
            with contextlib.suppress(ssl.SSLWantReadError):
                context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1").do_handshake()
            plain_socket = stack.enter_context(socket.create_connection(("127.0.0.1", replica.member.subscriber_port)))
            plain_socket.sendall(output.read())
            return plain_socket

        admitted_connection = open_current_session(replica).connection
        with connect_without_hello(replica):
            sockets = [send_client_hello(name) for name in ["client"] * 5 + ["clustermap-daemon", "client"]]
            # Sockets are served in turn, so the relay has queued all of them after a few round trips.
            for _ in range(3):
                admitted_connection.send_request(get_past_epoch=1)
                expect_event(admitted_connection, "past_epoch")
        assert select.select(sockets, [], [], 60)[0] == [sockets[5]]


def test_version_1_hello_is_refused_whatever_the_configuration(create_replica):
    hello = get_message_type("SubscriberHello")(protocol_version=1, client_name="vm")
    with connect_without_hello(create_replica(min_protocol_version=1)) as connection:
        connection.send_request(version_1_hello=hello.SerializeToString())
        assert "libclustermap 0.5" in expect_disconnect(connection, "unsupported_version").message


def test_subscriber_limit(create_replica):
    replica = create_replica(max_subscribers=1)
    session = open_current_session(replica)
    assert "max_subscribers" in expect_disconnect(replica.send_hello(CLIENT), "overloaded").message
    session.connection.close()
    wait_until(lambda: replica.get_metric("subscribers") == 0, "the end of the session")
    open_current_session(replica)


@pytest.mark.parametrize(
    ("writes", "code"),
    [
        ({b"a/client/vm1": None}, "revoked"),
        ({b"a/client/vm1": b"not a FlatBuffer"}, "revoked"),
        (make_identity_record(Credentials(bytes(32), client_name="vm1")), "revoked"),
        ({b"a/block/instance/vm1/boot1": b""}, "blocklisted"),
        ({b"a/block/ip/127.0.1.255": b""}, "blocklisted"),
        ({b"a/block/ip/127.0.1.0/24": b"", b"a/block/ip/malformed": b"", b"a/block/ip/::/0": b""}, "blocklisted"),
    ],
)
def test_loss_of_access_disconnects_only_its_subject_in_that_epoch(replica, writes, code):
    target = replica.add_identity(client_name="vm1", instance_id="boot1")
    other = replica.add_identity(client_name="vm10", instance_id="boot1")
    other_sessions = [open_current_session(replica, other, source_host=host) for host in ("127.0.0.255", "127.0.2.0")]
    target_sessions = [open_current_session(replica, target, source_host="127.0.1.255") for _ in range(2)]
    epoch = replica.publish_epoch(writes)
    for session in target_sessions:
        assert expect_disconnect(session.connection, code).epoch == epoch
    refusal_code = "unauthenticated" if code == "revoked" else code
    expect_disconnect(replica.send_hello(target, source_host="127.0.1.255"), refusal_code)
    publish_random_epochs(replica, 1)
    assert [session.catch_up() for session in other_sessions] == [0, 0]


@pytest.mark.parametrize("is_admitted_while_stale", [False, True])
def test_stale_relay_denies_nobody_for_a_fence_that_it_replays(replica, is_admitted_while_stale):
    session = open_current_session(replica)
    replica.has_quorum = False
    wait_until(lambda: expect_event(session.connection, "heartbeat").cannot_confirm, "a stale relay")
    if is_admitted_while_stale:
        session = open_current_session(replica)
    for value in (b"", None):
        replica.publish_epoch({b"a/block/ip/127.0.0.1": value})
    expect_disconnect(session.connection, "unavailable")
    replica.has_quorum = True
    open_current_session(replica, state=session.state)


def test_other_instance_and_rewritten_grant_keep_their_connection(replica):
    session = open_current_session(replica, dataclasses.replace(CLIENT, instance_id="boot10"))
    replica.publish_epoch({b"a/block/instance/vm/boot1": b""} | make_identity_record(CLIENT))
    assert session.catch_up() == 0


def test_notices_carry_the_authenticated_identity_and_are_rate_limited(replica):
    daemon = replica.add_identity(daemon_id=7)
    connection = open_current_session(replica, daemon).connection
    request = get_message_type("SubscriberRequest")(notice={"failure_report": {"target_id": 1}}).SerializeToString()
    connection.socket.sendall((struct.pack("<I", len(request)) + request) * 15_000)
    connection.send_request(notice={"beacon": True})
    entries = []
    while not entries or not entries[-1].notice.beacon:
        message = replica.routed_messages.get(timeout=60)
        entries += get_message_type("DaemonNoticeBatch").FromString(message.payload).entries
    identities = {(entry.daemon_id, entry.instance_id, entry.public_key) for entry in entries}
    assert identities == {(7, daemon.instance_id, daemon.get_public_key())}
    assert 1000 < len(entries) < 15_000
    assert replica.get_metric("notices_dropped_total") == 15_001 - len(entries)


def test_client_may_not_send_notices(replica):
    connection = open_current_session(replica).connection
    connection.send_request(notice={"failure_report": {"target_id": 1}})
    expect_disconnect(connection, "forbidden")
    assert replica.get_metric("notices_forwarded_total") == 0


def test_barrier_lists_a_daemon_only_after_it_confirms_the_epoch(replica):
    session = open_current_session(replica, replica.add_identity(daemon_id=0))
    assert not replica.query_relay(barrier_epoch=replica.epoch).sessions
    expect_event(session.connection, "report_held_epoch")
    session.connection.send_request(held_epoch=replica.epoch + 5)
    sessions = wait_until(lambda: replica.query_relay(barrier_epoch=replica.epoch).sessions, "the confirmation")
    assert [(entry.daemon_id, entry.epoch) for entry in sessions] == [(0, replica.epoch)]
    assert not replica.query_relay(barrier_epoch=replica.epoch + 1).sessions


@pytest.mark.parametrize("cause", ["lagging_member", "late_daemon_record", "relay_snapshot", "leading_mirror"])
def test_barrier_counts_the_single_confirmation_of_an_agent(replica, cause):
    agent_key, daemon = os.urandom(32), Credentials(os.urandom(32), daemon_id=0)
    daemon_record = make_identity_record(daemon)
    late_writes = daemon_record if cause == "late_daemon_record" else {b"p/y": b""}
    replica.publish_epoch(make_agent_record("location", get_public_key(agent_key)))
    replica.publish_epoch({} if late_writes is daemon_record else daemon_record)
    other_replica = ScriptedReplica(replica.cluster)
    for delta in replica.deltas.values():
        other_replica.publish_epoch({write["key"]: write["value"] for write in delta["writes"]})
    if cause == "lagging_member":
        other_replica.publish_epoch(late_writes)
    epoch = other_replica.epoch
    with connect_without_hello(replica) as agent:
        hello = agent.sign_hello(agent_key, agent_host="location", epoch=epoch, hash=other_replica.hash)
        agent.send_request(signed_hello=hello)
        agent.wait_for_event("heartbeat")
        if cause == "leading_mirror":
            epoch += 1
        attached = {"id": 1, "daemon_id": 0, "instance_id": "boot1", "public_key": daemon.get_public_key()}
        agent.send_request(report={"attached": [attached], "held_epochs": [{"id": 1, "epoch": epoch}]})
        agent.request_confirmation()
        assert bool(replica.query_relay(barrier_epoch=epoch).sessions) == (cause == "relay_snapshot")
        replica.publish_epoch(late_writes, as_snapshot=cause == "relay_snapshot")
        wait_until(lambda: replica.query_relay(barrier_epoch=epoch).sessions, "the confirmation", 20)


def test_past_epochs(replica):
    publish_random_epochs(replica, 3)
    connection = open_current_session(replica).connection
    del replica.deltas[1]
    for epoch in (3, 1, 99):
        connection.send_request(get_past_epoch=epoch)
    answers = [expect_event(connection, "past_epoch") for _ in range(3)]
    assert [(answer.epoch, answer.HasField("delta")) for answer in answers] == [(3, True), (1, False), (99, False)]
    assert answers[0].delta.hash == replica.deltas[3]["hash"]
    connection.socket.sendall(b"\2\0\0\0\x20\3" * 65)
    expect_disconnect(connection, "overloaded")


def test_stalled_readers_cost_bounded_memory_and_then_catch_up(create_replica, monkeypatch):
    monkeypatch.setenv("ASAN_OPTIONS", "quarantine_size_mb=1")
    replica = create_replica(history_kib=1024, stall_timeout_ms=600_000)
    live_session, *stalled_sessions = [open_current_session(replica) for _ in range(51)]
    initial_bytes = get_resident_bytes(replica.relay_process)
    for _ in range(400):
        publish_random_epochs(replica, 1, value_bytes=250_000)
        assert live_session.catch_up() == 0
    assert get_resident_bytes(replica.relay_process) - initial_bytes < 30 << 20
    assert stalled_sessions[0].catch_up() == 1


def test_stalled_reader_is_closed_after_the_timeout(create_replica):
    replica = create_replica(stall_timeout_ms=1000)
    open_current_session(replica)
    publish_random_epochs(replica, 10, value_bytes=1 << 20)
    wait_until(lambda: replica.get_metric("subscribers") == 0, "the end of the stalled session")


def test_python_subscriber_resumes_reports_staleness_and_raises_on_revocation(replica):
    with Subscriber(replica.cluster.client_config_file, CLIENT) as subscriber:
        assert [update.is_snapshot for update in subscriber.wait_for_epoch(1)] == [True]
        assert not subscriber.is_stale()
        replica.stop_relay()
        assert subscriber.receive_update(0.1) is None and subscriber.is_stale()
        replica.publish_epoch({b"p/x": None})
        replica.start_relay()
        assert [update.writes for update in subscriber.wait_for_epoch(2)] == [{b"p/x": None}]
        assert subscriber.state.records == replica.records
        replica.publish_epoch({b"a/client/vm": None})
        with pytest.raises(SubscriptionError, match="revoked"):
            subscriber.wait_for_epoch(3)


def test_python_map_rejects_altered_contents(replica):
    session = open_current_session(replica)
    replica.publish_epoch({b"p/x": b"sent"})
    delta = expect_event(session.connection, "delta")
    delta.writes[0].value = b"altered"
    with pytest.raises(SubscriptionError, match="do not match its hash"):
        session.state.apply_delta(delta)
    assert (session.state.epoch, session.state.records[b"p/x"]) == (1, b"2")
