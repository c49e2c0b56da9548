"""A control plane that migrates and evacuates VMs of the example store, whose old instances keep sending requests."""

import contextlib
import functools
import hashlib
import itertools
import math
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from clustermap import Client, RequestError
from clustermap.subscriber import Credentials, MapState, Sections, Subscriber, SubscriptionError
from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.tokens import hash_token
from object_store.access_history import Permission
from object_store.evacuation_history import Allocation, History, MapObservation
from object_store.store import POOL_NAME
from object_store.tenants import Process, Session

# Each VM has an exclusive namespace with its name. The first belongs to the tenant that watches.
VM_NAMES = ["blue-vm", "red-vm"]
TENANT_PREFIX = "blue-"
# The site of each host, and a rack of that site.
HOSTS = {"compute-east": ("east", "rack0"), "compute-west": ("west", "rack1")}
VM_SECTIONS = Sections.TOPOLOGY | Sections.POOLS
EXIT_CODES_OF_FAULTS = (5, 6, 8, 10)


def get_other_host(host):
    return next(name for name in HOSTS if name != host)


class ControlPlane(contextlib.ExitStack):
    """Leaving the `with` block completes `history`."""

    def __init__(self, store):
        super().__init__()
        self.store = store
        self.history = History(VM_NAMES, TENANT_PREFIX)
        self.requests = self.history.requests  # For Session.
        self._cluster = store.cluster
        self._numbers = itertools.count()
        self._processes = []
        self._placements = {}  # The process and the host of each VM's writer.
        self._hosts = {}
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(64)
        self._futures = []

    def start(self):
        self.store.client.process.kill()
        self.store.apply_command("client.revoke", name="vm")
        for name, (_, rack) in HOSTS.items():
            host = self._hosts[name] = self.enter_context(Host(self._cluster, name))
            self.store.apply_command("agent.add", host=name, public_key=host.agent.public_key, rack=rack)
        self._sessions = [self.enter_context(contextlib.closing(Session(self, d))) for d in self.store.daemons]
        self.callback(self._stop_threads)
        scope = {"role": "reader", "client_prefix": TENANT_PREFIX, "scoped_reads": True}
        epoch = self.store.apply_command("token.create", name="tenant", token_sha256=hash_token("tenant"), **scope)
        self._start_thread(self._watch_as_tenant, epoch + 1)
        self._grant_client("observer")
        self._subscribe(Process("observer", "observer", "observer", self.store.private_key), None)
        for name, host in zip(VM_NAMES, HOSTS):
            self._grant_client(name, sections=["topology", "pools"])
            self._start_writer(name, host)
        self._start_thread(self._allocate_snapshot_ids)
        for daemon in self.store.daemons:
            self._start_thread(self._send_requests, daemon)
        for host in self._hosts.values():
            wait_until(lambda: "is_filtered=true" in host.agent.log_file.read_text(), "a filtered map")
        return self

    def migrate_vm(self, name):
        """The target may read, and writes once the source is no longer assigned."""
        source, source_host = self._placements[name]
        host = get_other_host(source_host)
        target = self._create_process(name, "r")
        instance_ids = [source.instance_id, target.instance_id]
        self.store.apply_command("client.assign", name=name, instance_ids=instance_ids, host=host)
        self._subscribe(target, host)
        self.history.permissions.append(Permission(target.label, name, "rw", time.monotonic()))
        self._fence_processes(f"client assign {name} {target.instance_id}", [source])
        self._placements[name] = target, host
        assert self._write_to_primary(target) == "ok"

    def evacuate_host(self, name, kind):
        """Fences the silent host of the VM `name`, or its site, and starts its VMs on the other host."""
        host = self._placements[name][1]
        processes = [process for process, process_host in self._placements.values() if process_host == host]
        self._hosts[host].agent.send_signal(signal.SIGSTOP)
        self._fence_processes(f"{kind} fence {host if kind == 'host' else HOSTS[host][0]}", processes)
        self._hosts[host].agent.send_signal(signal.SIGCONT)
        for process in processes:
            self._start_writer(process.client_name, get_other_host(host))

    def change_tenant_records(self):
        """Each tenant gets a client with a fence, and loses its previous one."""
        for prefix in ("blue-", "red-"):
            self._cluster.resolve_command({"type": "client.revoke", "name": f"{prefix}job"})
            self._grant_client(f"{prefix}job")
            self.store.apply_command("blocklist.add", client=f"{prefix}job", instance_id=str(next(self._numbers)))

    def wait_for_denials(self):
        wait_until(lambda: self.history.fence_epochs.keys() <= self.history.denied_instances, "the denials")

    def _grant_client(self, name, **fields):
        self.store.apply_command("client.grant", name=name, public_keys=[self.store.public_key], pools={}, **fields)

    def _create_process(self, name, access):
        label = f"{name}-{next(self._numbers)}"
        self.history.permissions.append(Permission(label, name, access, time.monotonic()))
        self._processes.append(Process(label, name, label, self.store.private_key))
        return self._processes[-1]

    def _start_writer(self, name, host):
        process = self._create_process(name, "rw")
        self.store.apply_command("client.assign", name=name, instance_ids=[process.instance_id], host=host)
        attachment = {"pool": POOL_NAME, "namespace": name, "client": name, "access": "rw", "exclusive": True}
        self.store.apply_command("namespace.attach", **attachment)
        self._placements[name] = process, host
        self._subscribe(process, host)
        assert self._write_to_primary(process) == "ok"

    def _fence_processes(self, arguments, processes):
        """Repeats the command with its request id until its wait succeeds."""
        request_id = f"fence-{next(self._numbers)}"

        def try_wait():
            tool = Clustermapctl(self._cluster).start_process(f"{arguments} --wait --request-id {request_id}")
            _, stderr = tool.communicate()
            assert tool.returncode in (0, *EXIT_CODES_OF_FAULTS), stderr
            return tool.returncode == 0

        wait_until(try_wait, f"the success of {arguments}", 180)
        end_time = time.monotonic()
        epoch = self.store.get_json(f"/v1/commands/{request_id}")["epoch"]
        for process in processes:
            self.history.fence_epochs[process.label] = epoch
            for permission in self.history.permissions:
                if permission.process == process.label and permission.end_time == math.inf:
                    permission.end_time = end_time
            self._write_to_primary(process)

    def _write_to_primary(self, process):
        name = f"{process.client_name}/0"

        def try_write():
            placement = self.store.get_placement(name)
            if placement["primary"] is None:
                return None
            outcome = self._sessions[placement["primary"]].send_request(process, True, name, placement["epoch"])
            return outcome != "unknown" and outcome

        return wait_until(try_write, f"a decision for {process.label}")

    def _start_thread(self, function, *arguments):
        self._futures.append(self._executor.submit(function, *arguments))

    def _stop_threads(self):
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _send_requests(self, daemon):
        """The newest processes write to this daemon, whatever the map says about it or about them."""
        with contextlib.closing(Session(self, daemon)) as session:
            while not self._stop_event.wait(0.05):
                process = random.choice(self._processes[-5:])
                session.send_request(process, random.random() < 0.7, f"{process.client_name}/{random.randrange(2)}")

    def _allocate_snapshot_ids(self):
        """Each request is sent twice."""
        for number in itertools.count():
            if self._stop_event.wait(0.2):
                return
            request_id, start_time = f"snapshot-{number // 2}", time.monotonic()
            command = {"type": "snapshot.allocate", "pool": POOL_NAME}
            (snapshot_id,) = self._cluster.apply_command(command, request_id=request_id)["snapshot_ids"]
            self.history.allocations.append(Allocation(request_id, snapshot_id, start_time, time.monotonic()))

    def _subscribe(self, process, host):
        """Without a `host`, it takes the whole map from a relay."""
        credentials = Credentials(process.private_key, process.client_name, instance_id=process.instance_id)
        socket_path = self._hosts[host].agent.socket_path if host else self._cluster.directory / "absent.sock"
        open_subscriber = functools.partial(Subscriber, self._cluster.client_config_file, credentials)
        with mock.patch.dict(os.environ, CLUSTERMAP_AGENT_SOCKET=str(socket_path)):
            subscriber = open_subscriber(VM_SECTIONS) if host else open_subscriber()
        observations = self.history.filtered_maps.setdefault(process.label, []) if host else self.history.whole_maps
        self._start_thread(self._record_maps, subscriber, process.label, observations)
        wait_until(lambda: observations, f"the first map of {process.label}")

    def _record_maps(self, subscriber, label, observations):
        """Applies each update to a map of its own, because `subscriber.state` already has all queued updates."""
        state = MapState(subscriber.state.sections)
        with subscriber:
            while not self._stop_event.is_set():
                try:
                    if (update := subscriber.receive_update(0.2)) is None:
                        continue
                except SubscriptionError as error:
                    assert error.code == "blocklisted", error
                    self.history.denied_instances.add(label)
                    return
                state.apply_update(update)
                records = sorted(entry for entry in state.records.items() if entry[0][:1] in b"tp")
                digest = hashlib.sha256(repr(records).encode()).hexdigest()
                observations.append(MapObservation(update.epoch, digest))

    def _watch_as_tenant(self, since):
        """After the stop, it reads the watch up to the epoch of the lists."""

        def read_changes(client, since):
            with contextlib.suppress(RequestError):
                page = client.read_json("/v1/epochs", {"since": since, "kind": "client,namespace,blocklist"})
                changes = [change for epoch in page["items"] for change in epoch["changes"]]
                self.history.watched_changes += [(change["kind"], change["name"], change["item"]) for change in changes]
                return int(page["next_cursor"])
            return since

        with Client(self._cluster.client_config_file, token="tenant", linearizable=True, timeout_s=60) as client:
            while not self._stop_event.wait(0.2):
                since = read_changes(client, since)
            items = self.history.listed_items
            for item in client.list_clients()["items"]:
                items["client", item["name"]] = item
            for item in client.list_namespaces()["items"]:
                items["namespace", f"{item['pool']} {item['namespace']}"] = item
            page = client.list_blocklist()
            for item in page["items"]:
                items["blocklist", f"{item['client']} {item['instance_id']}"] = item
            while since <= page["epoch"]:
                since = read_changes(client, since)
