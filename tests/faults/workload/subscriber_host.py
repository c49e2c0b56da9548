"""A machine with a daemon and a VM client on libclustermap, with or without an agent."""

import contextlib
import itertools
import json
import os
import secrets
import signal
import subprocess

from faults.checker.records import FENCED_ADDRESSES, MARKER_DAEMON_ID
from faults.recorder import UNIX_TIME_OFFSET_S, get_time
from harness import BINARY_DIRECTORY, wait_until
from harness.agents import create_key_file

FIRST_DAEMON_ID = 800_300
TAIL_BYTES = 64 << 10


class Process:
    """Records how it ends."""

    def __init__(self, host, name):
        self.host = host
        self.name = name
        self.process = None

    def send_signal(self, signal_number):
        if self.process:
            self.process.send_signal(signal_number)

    def stop(self, signal_number=signal.SIGKILL):
        if self.process:
            self.send_signal(signal_number)
            status = self.process.wait(60)
            self.host.context.record_event("process_exit", name=self.name, signal=signal_number, status=status)
            self.process = None

    def _start_process(self, command, **options):
        with (self.host.output_directory / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen([*self.host.command_prefix, *command], stderr=log, **options)


class Agent(Process):
    def __init__(self, host):
        super().__init__(host, f"{host.name}-agent")
        self.state_directory = host.directory / "agent"
        self.program = "clustermapd"

    def start(self):
        host = self.host
        self._start_process([
            *(BINARY_DIRECTORY / self.program, "agent", "--config", host.context.config_file, "--host", host.name),
            *("--key", host.directory / "agent.pem", "--state-dir", self.state_directory, "--socket", host.socket_path),
        ])


class Reader(Process):
    """Each start is a new instance with the same cache."""

    def __init__(self, host, name, **identity):
        super().__init__(host, name)
        self.identity = identity
        self.instance_id = None
        self._history_file = None

    def start(self, instance_id=None):
        host = self.host
        self.instance_id = instance_id or secrets.token_hex(8)
        self._history_file = host.output_directory / f"{self.name}-{secrets.token_hex(4)}.jsonl"
        options = self.identity | {
            "name": self.name,
            "instance_id": self.instance_id,
            "config_file": host.context.config_file,
            "key_file": host.directory / "subscriber.pem",
            "cache_directory": host.directory / self.name,
            "unix_time_offset_s": UNIX_TIME_OFFSET_S,
            "marker_daemon_id": MARKER_DAEMON_ID,
            "peer_name": host.name,
            "addresses": FENCED_ADDRESSES,
        }
        command = [BINARY_DIRECTORY / "recording-subscriber", json.dumps(options, default=str)]
        environment = os.environ | {"CLUSTERMAP_AGENT_SOCKET": str(host.socket_path)}
        with self._history_file.open("xb") as history:
            self._start_process(command, stdout=history, env=environment)

    def wait_for_sample(self, minimum_epoch=0, **fields):
        """Waits for a new sample with `fields`."""
        start_time = get_time()

        def has_sample():
            with self._history_file.open("rb") as history:
                offset = history.seek(max(0, self._history_file.stat().st_size - TAIL_BYTES))
                lines = history.read().split(b"\n")[bool(offset):-1]
            if not lines:
                return False
            sample = json.loads(lines[-1])
            is_new = sample["start_time"] > start_time and sample["epoch"] >= minimum_epoch
            return is_new and fields.items() <= sample.items()

        wait_until(has_sample, f"a sample of {self.name} with {fields}")


class SubscriberHost(contextlib.ExitStack):
    """`directory` keeps the keys and the caches. Leaving the `with` block kills the processes."""

    def __init__(self, context, index, has_agent, directory, output_directory, command_prefix=()):
        super().__init__()
        self.context = context
        self.name = f"host-{index}"
        self.directory = directory
        self.output_directory = output_directory
        self.command_prefix = command_prefix
        self.socket_path = directory / "agent.sock"
        self.agent = Agent(self) if has_agent else None
        self.client = Reader(self, f"{self.name}-client", client_name=self.name)
        self.daemon = Reader(self, f"{self.name}-daemon", daemon_id=FIRST_DAEMON_ID + index)
        self.readers = [self.client, self.daemon]
        self.processes = [self.agent] * has_agent + self.readers
        self._extra_indexes = itertools.count()
        self._public_key_file = directory / "subscriber.pub"
        for process in self.processes:
            self.callback(process.stop)

    def add_to_map(self):
        self.directory.mkdir(parents=True)
        public_key = create_key_file(self.directory / "subscriber.pem")
        self._public_key_file.write_text(public_key)
        daemon = {"id": self.daemon.identity["daemon_id"], "host": self.name, "rack": self.name, "weight": 1}
        self.context.apply_command({"type": "daemon.create", "public_key": public_key} | daemon)
        if self.agent:
            public_key = create_key_file(self.directory / "agent.pem")
            self.context.apply_command({"type": "agent.add", "host": self.name, "public_key": public_key})
        self._grant_client(self.name)
        self.context.record_event("running_daemons", daemon_ids=[daemon["id"]])

    def start_processes(self):
        """Starts those that are stopped, and resumes those that are paused."""
        for process in self.processes:
            process.send_signal(signal.SIGCONT)
            if process.process is None:
                process.start()

    def restart_ended_processes(self):
        for process in self.processes:
            if process.process.poll() is not None:
                process.stop()
                process.start()

    def wait_until_fresh(self, minimum_epoch=0):
        """With an agent, also waits until the readers are attached to it."""
        for reader in self.readers:
            reader.wait_for_sample(minimum_epoch, stale=False, uses_agent=bool(self.agent))

    def create_client(self):
        """Returns a further client, with a grant of its own. It is not started."""
        name = f"{self.name}-extra-{next(self._extra_indexes)}"
        self._grant_client(name)
        reader = Reader(self, name, client_name=name)
        self.callback(reader.stop)
        return reader

    def record_final_state(self):
        epoch = self.context.read_current("/v1/status")["epoch"]
        # The checker reports a reader that stays behind.
        with contextlib.suppress(AssertionError):
            self.wait_until_fresh(epoch)
        names = [reader.name for reader in self.readers]
        self.context.record_event("host_end", epoch=epoch, names=names, has_agent=bool(self.agent))
        self.close()

    def _grant_client(self, name):
        public_keys = [self._public_key_file.read_text()]
        self.context.apply_command({"type": "client.grant", "name": name, "public_keys": public_keys, "pools": {}})
