"""A real relay process fed by a replica that the test controls, which can publish records that no command writes."""

import contextlib
import functools
import os
import queue
import socket
import subprocess
import threading

import flatbuffers
import zstandard
from google.protobuf import descriptor_pb2, message_factory

from harness.map_state import hash_epoch, hash_record
from harness.relay_connection import Credentials, FrameStream
from harness.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from harness.subscribers import send_hello
from harness.waiting import wait_until


@functools.cache
def get_message_type(name):
    command = ["protoc", "--include_imports", "-o/dev/stdout"]
    command += [f"protocol/{stem}.proto" for stem in ("agent", "peer", "relay_control")]
    schema = subprocess.check_output(command, cwd=REPOSITORY_DIRECTORY / "src")
    files = descriptor_pb2.FileDescriptorSet.FromString(schema).file
    return message_factory.GetMessages(files)[f"clustermap.pb.{name}"]


def encode_table(fields):
    """`fields` maps the index of each field to a string or to bytes."""
    builder = flatbuffers.Builder(128)
    offsets = {
        index: builder.CreateString(value) if isinstance(value, str) else builder.CreateByteVector(value)
        for index, value in fields.items()
    }
    builder.StartObject(max(fields) + 1)
    for field_index, offset in offsets.items():
        builder.PrependUOffsetTRelativeSlot(field_index, offset, 0)
    builder.Finish(builder.EndObject())
    return bytes(builder.Output())


def make_agent_record(host, public_key):
    return {f"t/agent/{host}".encode(): encode_table({1: host, 2: public_key})}


def make_identity_record(credentials):
    """Returns {key: value} of the Client or Daemon table of records.fbs that lists the key of `credentials`."""
    public_key = credentials.get_public_key()
    if credentials.client_name:
        key, fields = f"a/client/{credentials.client_name}", {1: credentials.client_name, 2: public_key}
    else:
        key, fields = f"t/daemon/{credentials.daemon_id:010}", {2: "location", 3: "location", 6: public_key}
    return {key.encode(): encode_table(fields)}


def encode_writes(writes):
    return [{"key": key, "value": value} for key, value in sorted(writes.items())]


class ScriptedReplica:
    def __init__(self, cluster):
        self.cluster = cluster
        self.member = cluster.members[0]
        self.records = {}
        self.epoch = 0
        self.hash = b""
        self.deltas = {}
        self.has_quorum = True
        self.history_error_count = 0  # This many of the next reads of epochs fail.
        self.routed_messages = queue.Queue()
        self.on_read_barrier = lambda: None
        self.relay_process = None
        self._digests = dict.fromkeys(b"tpa", 0)
        self._stream = None
        self._lock = threading.RLock()
        self._cleanup = contextlib.ExitStack()

    def start_relay(self):
        socket_path = self.member.directory / "run/replica.sock"
        socket_path.parent.mkdir(exist_ok=True)
        socket_path.unlink(missing_ok=True)
        with socket.create_server(str(socket_path), family=socket.AF_UNIX) as listener:
            command = [BINARY_DIRECTORY / "clustermapd", "role", "relay", "--config", self.member.config_file]
            with self.member.log_file.open("ab") as log:
                self.relay_process = subprocess.Popen(command, stdout=log, stderr=log)
            listener.settimeout(60)
            connection = self._cleanup.enter_context(listener.accept()[0])
        thread = threading.Thread(target=self._serve_relay, args=[connection])
        thread.start()
        self._cleanup.callback(thread.join)
        wait_until(lambda: self._stream, "the relay's subscription")

    def stop_relay(self):
        """Fails if the relay has crashed."""
        self.relay_process.terminate()
        exit_status = self.relay_process.wait()
        self._cleanup.close()
        self._stream = None
        assert exit_status == 0

    def send_hello(self, credentials, **options):
        connection = send_hello(self.cluster, self.member.subscriber_port, credentials, **options)
        self._cleanup.callback(connection.close)
        return connection

    def add_identity(self, **identity):
        credentials = Credentials(os.urandom(32), **identity)
        self.publish_epoch(make_identity_record(credentials))
        return credentials

    def publish_epoch(self, writes, as_snapshot=False):
        """A value of None deletes its record. Returns the number of the epoch."""
        with self._lock:
            for key, value in writes.items():
                self._digests[key[0]] += hash_record(key, value) - hash_record(key, self.records.get(key))
            self.records = {key: value for key, value in (self.records | writes).items() if value is not None}
            self.epoch += 1
            parent_hash, self.hash = self.hash, hash_epoch(self.epoch, list(self._digests.values()))
            header = {"epoch": self.epoch, "hash": self.hash, "parent_hash": parent_hash}
            self.deltas[self.epoch] = header | {"writes": encode_writes(writes)}
            if as_snapshot:
                self._send_snapshot()
            else:
                self.send_event(update={"delta": self.deltas[self.epoch]})
            return self.epoch

    def send_event(self, **fields):
        with self._lock:
            if self._stream:
                self._stream.send_frame(get_message_type("ReplicaEvent")(**fields).SerializeToString())

    def query_relay(self, **fields):
        self.send_event(routed_message={"payload": get_message_type("RelayQuery")(**fields).SerializeToString()})
        while True:
            message = get_message_type("GatewayMessage").FromString(self.routed_messages.get(timeout=60).payload)
            if message.HasField("relay_answer"):
                return message.relay_answer

    def get_metric(self, name):
        return self.query_relay(metrics=True).metrics[f"relay_{name}"]

    def _send_snapshot(self):
        records = get_message_type("WriteSet")(writes=encode_writes(self.records)).SerializeToString()
        chunk = {"epoch": self.epoch, "hash": self.hash, "compressed_records": zstandard.compress(records)}
        self.send_event(snapshot_chunk=chunk | {"is_last": True})

    def _serve_relay(self, connection):
        requests = FrameStream(connection)
        # The duplicate has a timeout of its own.
        with contextlib.suppress(ConnectionError), connection.dup() as output_socket:
            output_socket.settimeout(60)
            for _ in ("hello", "subscribe"):
                requests.receive_frame(60)
            with self._lock:
                self._stream = FrameStream(output_socket)
                self.send_event(status={"member_id": 1, "quorum": self.has_quorum})
                self._send_snapshot()
            while True:
                try:
                    self._handle_request(get_message_type("ReplicaRequest").FromString(requests.receive_frame(0.05)))
                except TimeoutError:
                    self.send_event(status={"member_id": 1, "quorum": self.has_quorum})

    def _handle_request(self, request):
        if request.HasField("routed_message"):
            if request.routed_message.role:  # The role 0 is the leader itself, which gets the daemons' delays.
                self.routed_messages.put(request.routed_message)
        elif request.HasField("get_epochs") and self.history_error_count > 0:
            self.history_error_count -= 1
            self.send_event(tag=request.tag, error={"code": b"recovering"})
        elif request.HasField("get_epochs"):
            # Short replies make the relay ask repeatedly.
            first_epoch, limit = request.get_epochs.first_epoch, min(request.get_epochs.limit, 3)
            with self._lock:
                epochs = range(first_epoch, self.epoch + 1)[:limit] if first_epoch in self.deltas else []
                deltas = [self.deltas[epoch] for epoch in epochs]
                self.send_event(tag=request.tag, epochs={"deltas": deltas, "oldest_epoch": min(self.deltas, default=0)})
        elif self.has_quorum:
            self.on_read_barrier()
            self.send_event(tag=request.tag, read_barrier_passed=True)
        else:
            self.send_event(tag=request.tag, error={"code": b"no_quorum"})
