"""Tenants of the example store, whose processes ignore every restriction, and the history of their requests."""

import contextlib
import itertools
import math
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from clustermap.subscriber import load_private_key
from harness import wait_until
from harness.agents import create_key_file
from object_store.access_history import Permission, Request, find_violations
from object_store.connection import Connection
from object_store.store import POOL_NAME, Client

# `volume` is handed over between the clients a and b, and `disk` between the instances of the client m.
EXCLUSIVE_NAMESPACES = ("volume", "disk")
OBJECT_NAMES = ["volume/0", "volume/1", "disk/0", "disk/1", "home-a/0", "home-b/0", "image/0", "outside"]
FIXED_ATTACHMENTS = [("a", "home-a", "rw"), ("b", "home-b", "rw"), ("a", "image", "r"), ("b", "image", "r")]


@dataclass(frozen=True)
class Process:
    """`label` identifies it in the history, also if it claims the `instance_id` of another."""

    label: str
    client_name: str
    instance_id: str
    private_key: bytes


class Session:
    """The connections of all processes to one daemon. They stay open, so that each outlasts later restrictions."""

    def __init__(self, tenants, daemon):
        self._tenants = tenants
        self._daemon = daemon
        self._connections = {}

    def close(self):
        while self._connections:
            self._connections.popitem()[1].close()

    def send_request(self, process, is_write, name, epoch=0):
        """Makes one attempt, records it, and returns its outcome."""
        store = self._tenants.store
        start_time = time.monotonic()
        # A write that a later number overtakes is acknowledged without effect, and is concurrent with that one.
        number = next(store.value_numbers)
        fields = {"type": "put", "value": f"v{number}", "request_number": number + 1} if is_write else {"type": "get"}
        result = self._exchange_messages(process, fields | {"name": name, "epoch": epoch, "pool_id": store.pool_id})
        outcome = "unknown" if result is None else "denied" if "denied" in result else "ok"
        value = fields["value"] if is_write else (result or {}).get("value")
        request = Request(process.label, is_write, name, value, start_time, time.monotonic(), outcome)
        self._tenants.requests.append(request)
        return outcome

    def _exchange_messages(self, process, fields):
        try:
            if process not in self._connections:
                connection = self._connections[process] = Connection(self._daemon.port, timeout_s=2)
                identity = f"client/{process.client_name}", process.instance_id, process.private_key
                connection.send_hello(self._daemon.make_proof(connection, *identity))
            if response := self._connections[process].send_request(**fields):
                return response.get("result")
        except OSError:
            pass
        if process in self._connections:
            self._connections.pop(process).close()
        return None


class Tenants:
    """No tenant has a grant on the pool, and each has its own key."""

    def __init__(self, store):
        self.store = store
        self.requests = []
        self.permissions = []
        self.processes = {}  # Those that send requests, by role.
        self._instance_numbers = itertools.count()
        self._sessions = [store.enter_context(contextlib.closing(Session(self, daemon))) for daemon in store.daemons]
        self._private_keys = {}
        self._programs = {}
        for name in ("a", "b", "m"):
            public_key, self._private_keys[name] = self._create_key(name)
            store.apply_command("client.grant", name=name, public_keys=[public_key], pools={})
        for name in ("a", "b"):
            store.cluster.apply_command(self._make_assignment(self._start_process(name)))
            key_file = store.cluster.directory / f"tenant-{name}.pem"
            self._programs[name] = Client(store, name=f"{name}/program", key_file=key_file)
        self.volume_writer = "a"
        commands = [{"type": "client.assign", "name": "m", "instance_ids": []}]
        commands += [self.make_attachment(*arguments) for arguments in FIXED_ATTACHMENTS]
        commands += [self.make_attachment("a", "volume", "rw"), self.make_attachment("m", "disk", "rw")]
        self._change_permissions(commands, [*FIXED_ATTACHMENTS, ("a", "volume", "rw")])
        self.migrate_disk()

    def make_attachment(self, client_name, namespace, access):
        fields = {"pool": POOL_NAME, "namespace": namespace, "client": client_name, "access": access}
        return {"type": "namespace.attach", "exclusive": namespace in EXCLUSIVE_NAMESPACES} | fields

    def make_handover(self, source, target):
        detachment = {"type": "namespace.detach", "pool": POOL_NAME, "namespace": "volume", "client": source}
        return [detachment, self.make_attachment(target, "volume", "rw")]

    def hand_over_volume(self):
        source, target = ("a", "b") if self.volume_writer == "a" else ("b", "a")
        self._change_permissions(
            self.make_handover(source, target), [(target, "volume", "rw")], lambda entry: entry.namespace == "volume"
        )
        self.volume_writer = target

    def migrate_disk(self):
        """Fences the instance of m. It continues under its own id, and claims its successor's with both its keys."""
        instance_id = f"m{next(self._instance_numbers)}"
        public_key, private_key = self._create_key(instance_id)
        if previous := self.processes.get("m"):
            self.processes["fenced m"] = previous
            for role, key in [("previous key", previous.private_key), ("client key", self._private_keys["m"])]:
                self.processes[role] = Process(f"{role} as {instance_id}", "m", instance_id, key)
        self.processes["m"] = Process(instance_id, "m", instance_id, private_key)
        command = {"type": "client.assign", "name": "m", "instance_ids": [instance_id]}
        command["instance_keys"] = {instance_id: public_key}
        self._change_permissions([command], [("m", "disk", "rw")], lambda entry: entry.namespace == "disk")

    def fence_instance(self, client_name):
        """Its replacement has the client's permissions."""
        fenced = self.processes["fenced"] = self.processes[client_name]
        held = [entry for entry in self.permissions if entry.process == fenced.label and entry.end_time == math.inf]
        command = {"type": "blocklist.add", "client": client_name, "instance_id": fenced.instance_id}
        self._change_permissions([command], [], lambda entry: entry.process == fenced.label)
        replacement = self._start_process(client_name)
        # The writer's successor is the first instance that was already assigned.
        commands = [self._make_assignment(fenced, replacement), self._make_assignment(replacement)]
        self._change_permissions(commands, [(client_name, entry.namespace, entry.access) for entry in held])

    def request_from_primary(self, process, is_write, name):
        """Repeats the request until the primary of the newest map decides it, and returns whether it was permitted."""

        def try_request():
            placement = self.store.get_placement(name)
            if placement["primary"] is None:
                return None
            outcome = self._sessions[placement["primary"]].send_request(process, is_write, name, placement["epoch"])
            return outcome != "unknown" and outcome

        return wait_until(try_request, f"a decision for {process.label} on {name}") == "ok"

    def check_current_access(self):
        """Each process writes and reads every namespace, and is served exactly where it has a permission."""
        names = [name for name in OBJECT_NAMES if not name.endswith("/1")]
        for process, name, is_write in itertools.product(list(self.processes.values()), names, (True, False)):
            now = time.monotonic()
            request = Request(process.label, is_write, name, None, now, now)
            is_permitted = any(permission.covers_request(request) for permission in self.permissions)
            assert self.request_from_primary(process, is_write, name) == is_permitted, request
        for client_name, program in self._programs.items():
            self._write_through_program(client_name, program)

    def list_violations(self):
        return find_violations(self.requests, self.permissions, EXCLUSIVE_NAMESPACES)

    @contextlib.contextmanager
    def run_workload(self):
        """For each daemon, whatever the map says about it, one thread sends the requests of random processes."""
        stop_event = threading.Event()

        def send_requests(daemon):
            with contextlib.closing(Session(self, daemon)) as session:
                while not stop_event.wait(0.02):
                    process = random.choice(list(self.processes.values()))
                    # Half of the requests are for the namespace that the process has, has had or claims.
                    namespace = random.choice(["disk" if process.client_name == "m" else "volume", ""])
                    name = random.choice([name for name in OBJECT_NAMES if name.startswith(namespace)])
                    session.send_request(process, random.random() < 0.7, name)

        with ThreadPoolExecutor(len(self.store.daemons)) as executor:
            futures = [executor.submit(send_requests, daemon) for daemon in self.store.daemons]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()

    def _create_key(self, name):
        key_file = self.store.cluster.directory / f"tenant-{name}.pem"
        return create_key_file(key_file), load_private_key(key_file)

    def _start_process(self, client_name):
        instance_id = f"{client_name}{next(self._instance_numbers)}"
        process = Process(instance_id, client_name, instance_id, self._private_keys[client_name])
        self.processes[client_name] = process
        return process

    def _make_assignment(self, *processes):
        """object-store-client is a further instance, which may not write to an exclusive namespace."""
        instance_ids = [*(process.instance_id for process in processes), "program"]
        return {"type": "client.assign", "name": processes[0].client_name, "instance_ids": instance_ids}

    def _change_permissions(self, commands, additions, is_withdrawn=lambda permission: False):
        """One batch and one barrier. `additions` has a client's name, a namespace and an access for each permission."""
        withdrawn = [entry for entry in self.permissions if entry.end_time == math.inf and is_withdrawn(entry)]
        start_time = time.monotonic()
        for client_name, namespace, access in additions:
            labels = [self.processes[client_name].label]
            labels += [] if namespace in EXCLUSIVE_NAMESPACES else [f"program of {client_name}"]
            self.permissions += [Permission(label, namespace, access, start_time) for label in labels]
        epoch = self.store.apply_command("batch", commands=commands)
        assert self.store.get_json(f"/v1/barrier?epoch={epoch}&pool={POOL_NAME}&timeout_ms=50000")["reached"]
        end_time = time.monotonic()
        for entry in withdrawn:
            entry.end_time = end_time

    def _write_through_program(self, client_name, program):
        """object-store-client retries, so an attempt may have taken effect although the last was denied."""
        for name in ("volume/0", "home-a/0", "home-b/0"):
            value, start_time = f"v{next(self.store.value_numbers)}", time.monotonic()
            answer = program.process.exchange_line(f"put {name} {value}")
            outcome = "ok" if answer == "ok" else "unknown"
            label = f"program of {client_name}"
            self.requests.append(Request(label, True, name, value, start_time, time.monotonic(), outcome))
            assert answer == ("ok" if name == f"home-{client_name}/0" else "denied")
