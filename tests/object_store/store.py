"""A running object store, and clients that record their operations."""

import contextlib
import itertools
import json
import math
import os
import random
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clustermap.subscriber import load_private_key
from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Agent, create_key_file
from harness.identity_proofs import make_proof
from harness.library import LineProcess
from harness.map_route import MapRoute
from object_store.connection import Connection
from object_store.linearizability import Operation, find_violations
from object_store.network import DataNetwork

POOL_NAME = "objects"
SETTINGS = {"controller": {"flap_delay_seconds": 0}}
DAEMONS_PER_RACK = 2
RACK_SIZES = [DAEMONS_PER_RACK] * 4


class Daemon:
    """It has a host of its own."""

    def __init__(self, store, daemon_id, has_agent, rack_index=None):
        self.id = daemon_id
        self.store = store
        cluster = store.cluster
        self.port = cluster.ports.allocate_ports(2)
        self.log_file = cluster.directory / f"daemon-{daemon_id}.log"
        self.directory = cluster.directory / f"daemon-{daemon_id}"
        self.process = None
        self.key_file = None  # Replaces that of the store.
        store.network.add_proxy(daemon_id, self.port + 1, self.port)
        rack_index = daemon_id // DAEMONS_PER_RACK if rack_index is None else rack_index
        location = {"host": f"host{daemon_id}", "rack": f"rack{rack_index}"}
        store.apply_command("daemon.create", id=daemon_id, weight=1, public_key=store.public_key, **location)
        self.agent = store.enter_context(Agent(cluster, location["host"])) if has_agent else None
        self.config_file = cluster.client_config_file
        if self.agent:
            self.map_route = MapRoute(self.agent)
            self.config_file = self.map_route.config_file
            self.agent.add_to_map()
            self.agent.start()
        store.callback(self.kill)

    def start(self):
        command = [self.store.program_directory / "object-store-daemon", self.config_file]
        command += [self.key_file or self.store.key_file, self.directory, str(self.id), f"127.0.0.1:{self.port}"]
        if self.store.uses_tls():  # The proxy needs that.
            command.append(f"127.0.0.1:{self.port + 1}")
        with self.log_file.open("ab") as log:
            environment = self.agent.make_environment() if self.agent else os.environ
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def kill(self):
        if self.process is not None:
            self.process.kill()
            self.process.wait()
            self.process = None

    def replace_disk(self):
        """The daemon must not be running. It gets a new key and an empty directory, and the old ones stay."""
        self.directory = self.directory.with_name(f"{self.directory.name}-next")
        self.key_file = self.directory.with_suffix(".pem")
        self.store.apply_command("daemon.replace", id=self.id, public_key=create_key_file(self.key_file), force=True)

    def make_proof(self, connection, prover="client/vm", instance_id="outdated", private_key=None):
        arguments = self.store.cluster.cluster_id, connection.channel_binding, f"daemon/{self.id}", prover, instance_id
        return make_proof(private_key or self.store.private_key, *arguments)

    def send_request(self, prover="client/vm", instance_id="outdated", private_key=None, **fields):
        """Asks this daemon, as a client with an outdated map would. Returns the response, or {} after a timeout."""
        request = {"epoch": 0, "pool_id": self.store.pool_id} | fields
        try:
            if not self.store.uses_tls():
                return self._send_plain_request(request | {"instance_id": instance_id})
            with Connection(self.port, timeout_s=2) as connection:
                response = connection.send_hello(self.make_proof(connection, prover, instance_id, private_key))
                if "result" not in response:
                    return response
                return connection.send_request(**request)
        except OSError:
            return {}

    def _send_plain_request(self, request):
        credentials = {"client_name": "vm", "public_key": self.store.public_key}
        with socket.create_connection(("127.0.0.1", self.port), timeout=2) as connection:
            connection.sendall(json.dumps(request | credentials).encode() + b"\n")
            return json.loads(connection.makefile().readline() or "{}")

    def write_object(self, name, instance_id):
        number = next(self.store.value_numbers)
        start_time = time.monotonic()
        fields = {"name": name, "value": f"v{number}", "request_number": number + 1, "instance_id": instance_id}
        response = self.send_request(type="put", **fields)
        end_time = time.monotonic() if response == {"result": {}} else math.inf
        self.store.operations.append(Operation(True, name, fields["value"], start_time, end_time))
        return response

    def read_object(self, name, connection=None):
        """With a `connection` whose hello has succeeded, raises OSError after a timeout."""
        start_time = time.monotonic()
        send_request = connection.send_request if connection else self.send_request
        response = send_request(type="get", name=name, epoch=0, pool_id=self.store.pool_id)
        if "result" in response:
            assert "denied" not in response["result"]
            value = response["result"].get("value")
            self.store.operations.append(Operation(False, name, value, start_time, time.monotonic()))
        return response


class Client:
    def __init__(self, store, min_epoch=None, name="vm", key_file=None):
        """`name` is CLIENT_NAME or CLIENT_NAME/INSTANCE_ID."""
        self.store = store
        command = [store.program_directory / "object-store-client", store.cluster.client_config_file]
        command += [key_file or store.key_file, name, POOL_NAME] + ([str(min_epoch)] if min_epoch else [])
        self.process = LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        store.enter_context(self.process)
        store.callback(self.process.kill)
        self.instance_id = self.process.stdout.readline().strip()
        assert self.instance_id

    def try_write_object(self, name):
        """Writes a new value, and returns the answer and that value."""
        value = f"v{next(self.store.value_numbers)}"
        start_time = time.monotonic()
        answer = self.process.exchange_line(f"put {name} {value}")
        end_time = time.monotonic() if answer == "ok" else math.inf
        self.store.operations.append(Operation(True, name, value, start_time, end_time))
        return answer, value

    def write_object(self, name):
        answer, value = self.try_write_object(name)
        assert answer == "ok"
        return value

    def read_object(self, name):
        start_time = time.monotonic()
        answer, _, value = self.process.exchange_line(f"get {name}").partition(" ")
        assert answer in ("ok", "absent")
        self.store.operations.append(Operation(False, name, value or None, start_time, time.monotonic()))
        return value or None


class Store(contextlib.ExitStack):
    """One pool with three copies in different racks."""

    def __init__(self, cluster, program_directory=BINARY_DIRECTORY):
        super().__init__()
        self.cluster = cluster
        self.program_directory = program_directory
        self.key_file = cluster.directory / "store.pem"
        self.public_key = create_key_file(self.key_file)
        self.private_key = load_private_key(self.key_file)
        self.operations = []
        self.value_numbers = itertools.count()

    def start(
        self, pg_count, object_count=1, flags=(), has_only_agents=False, rack_sizes=RACK_SIZES, sites=None, **fields
    ):
        """By default every other daemon has an agent. `sites` has the site of each rack, and each gets one copy.

        `fields` are further ones of pool.create.
        """
        self.network = self.enter_context(DataNetwork(self.cluster))
        for feature in ("acting_sets", "gradual_splits"):
            self.apply_command("feature.require", feature=feature)
        for flag in flags:
            self.apply_command("flag.set", flag=flag, scope="cluster")
        racks = enumerate(rack for rack, size in enumerate(rack_sizes) for _ in range(size))
        self.daemons = [Daemon(self, index, has_only_agents or index % 2 == 0, rack) for index, rack in racks]
        for rack_index, site in enumerate(sites or ()):
            self.apply_command("rack.move", rack=f"rack{rack_index}", site=site)
        self.start_daemons()
        fields["failure_domain"] = "site" if sites else "rack"
        self.apply_command("pool.create", name=POOL_NAME, pg_count=pg_count, size=3, **fields)
        self.pool_id = self.get_json(f"/v1/pools/{POOL_NAME}")["item"]["id"]
        self.apply_command("client.grant", name="vm", public_keys=[self.public_key], pools={POOL_NAME: "rw"})
        self.client = Client(self)
        self.names = [f"object{index}" for index in range(object_count)]
        for name in self.names:
            self.client.write_object(name)
        return self

    def uses_tls(self):
        """False for the programs of release 0.5."""
        return self.program_directory == BINARY_DIRECTORY

    def apply_command(self, command_type, **fields):
        """Returns the epoch."""
        return self.cluster.apply_command({"type": command_type} | fields)["epoch"]

    def get_json(self, target):
        def try_read():
            response = self.cluster.get_running_members()[0].get(target)
            return response.status == 200 and not response.json.get("stale") and response.json

        return wait_until(try_read, target)

    def get_placement(self, name):
        return self.get_json(f"/v1/placement?pool={POOL_NAME}&object={name}")

    def get_primary(self, name):
        return wait_until(lambda: dict(enumerate(self.daemons)).get(self.get_placement(name)["primary"]), "a primary")

    def list_down_ids(self):
        return {daemon["id"] for daemon in self.get_json("/v1/daemons")["items"] if not daemon["up"]}

    def start_daemons(self, daemons=None):
        """Starts those that are not running, and waits until they are up."""
        daemons = daemons or self.daemons
        for daemon in daemons:
            if daemon.process is None:
                daemon.start()
        wait_until(lambda: self.list_down_ids().isdisjoint(daemon.id for daemon in daemons), "the boots")

    def list_results(self, **fields):
        """Sends a request to every daemon, and returns the results of those that serve it."""
        responses = [daemon.send_request(**fields) for daemon in self.daemons]
        return [response["result"] for response in responses if "result" in response]

    def wait_for_blocked_pg(self, reason):
        """Fails if a daemon serves the first object before one has logged `reason`."""

        def is_blocked():
            assert self.list_results(type="get", name=self.names[0]) == []
            return any(daemon.log_file.exists() and reason in daemon.log_file.read_text() for daemon in self.daemons)

        wait_until(is_blocked, f"a PG that waits because {reason}")

    def wait_until_clean(self):
        """As the primaries report it for the newest map."""

        def is_clean():
            pool = self.get_json(f"/v1/pools/{POOL_NAME}")["item"]
            [usage] = self.get_json("/v1/usage")["pools"]
            placements = [self.get_json(f"/v1/placement?pool={POOL_NAME}&pg={pg}") for pg in range(pool["pg_count"])]
            is_placed = all(placement["acting"] == placement["daemons"] for placement in placements)
            return is_placed and usage["clean_pg_count"] == pool["pg_count"] and "placement_pg_count" not in pool

        wait_until(is_clean, "clean PGs")

    @contextlib.contextmanager
    def cut_off_daemon(self, daemon):
        """Isolates it from its peers and marks it down. If it has an agent, it learns that only after up to 3 s."""
        self.network.isolate_daemons({daemon.id})
        flag = {"flag": "noup", "scope": f"host:host{daemon.id}"}
        self.apply_command("flag.set", **flag)
        agent = daemon.agent
        if agent:
            agent.send_signal(signal.SIGSTOP)
        self.apply_command("daemon.mark_down", id=daemon.id, force=True)
        yield
        if agent:
            agent.send_signal(signal.SIGCONT)
        self.network.reset_rules()
        self.apply_command("flag.unset", **flag)

    def check_history(self):
        assert find_violations(self.operations) == []

    @contextlib.contextmanager
    def run_workload(self, names, client_count=3):
        """Clients read and write `names`, and one reader for each daemon asks that daemon whatever the map says."""
        stop_event = threading.Event()

        def run_client(client):
            while not stop_event.wait(0.02):
                random.choice([client.read_object, client.write_object])(random.choice(names))

        def run_outdated_reader(daemon):
            """A handshake for each read would take the GIL from the proxies, so that the daemons' calls time out."""
            while not stop_event.wait(0.05):
                with contextlib.suppress(OSError), Connection(daemon.port, timeout_s=2) as connection:
                    is_open = "result" in connection.send_hello(daemon.make_proof(connection))
                    while is_open and not stop_event.wait(0.05):
                        is_open = daemon.read_object(random.choice(names), connection) != {}

        clients = [Client(self) for _ in range(client_count)]
        with ThreadPoolExecutor(client_count + len(self.daemons)) as executor:
            futures = [executor.submit(run_client, client) for client in clients]
            futures += [executor.submit(run_outdated_reader, daemon) for daemon in self.daemons]
            try:
                yield
            finally:
                stop_event.set()
        for future in futures:
            future.result()
        for client in clients:
            client.process.expect_clean_exit()
