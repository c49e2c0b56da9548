"""Agents and their subscribers as processes."""

import base64
import contextlib
import json
import os
import signal
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from harness.cluster import BINARY_DIRECTORY, Cluster
from harness.subscribers import create_daemon
from harness.waiting import wait_until


def create_key_file(key_file: Path) -> str:
    """Returns the public key in base64."""
    key = Ed25519PrivateKey.generate()
    key_file.write_bytes(
        key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    )
    public_key = key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
    return base64.b64encode(public_key).decode()


class Agent:
    """The agent of `host`. It is neither started nor added to the map. Leaving the `with` block kills it."""

    def __init__(self, cluster: Cluster, host: str) -> None:
        self.cluster = cluster
        self.host = host
        self.directory = cluster.directory / f"agent-{host}"
        self.directory.mkdir()
        self.key_file = self.directory / "key.pem"
        self.public_key = create_key_file(self.key_file)
        self.state_directory = self.directory / "state"
        self.cache_directory = self.state_directory / cluster.cluster_id
        self.socket_path = self.directory / "agent.sock"
        self.log_file = cluster.directory / f"agent-{host}.log"
        self.process: subprocess.Popen[bytes] | None = None

    def __enter__(self) -> "Agent":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.stop(signal.SIGKILL)

    def add_to_map(self) -> None:
        self.cluster.apply_command({"type": "agent.add", "host": self.host, "public_key": self.public_key})

    def make_command(self, program: str = "clustermapd") -> list[str | Path]:
        return [
            *(BINARY_DIRECTORY / program, "agent", "--config", self.cluster.client_config_file, "--host", self.host),
            *("--key", self.key_file, "--state-dir", self.state_directory, "--socket", self.socket_path),
        ]

    def make_environment(self) -> dict[str, str]:
        """For a subscriber's process."""
        return os.environ | {"CLUSTERMAP_AGENT_SOCKET": str(self.socket_path)}

    def start(self, program: str = "clustermapd") -> None:
        """Returns once the agent listens."""
        assert self.process is None, f"the agent of {self.host} is already running"
        with self.log_file.open("ab") as log:
            offset = log.tell()
            self.process = subprocess.Popen(self.make_command(program), stdout=log, stderr=log)
        wait_until(lambda: b"agent_started" in self.log_file.read_bytes()[offset:], f"the agent of {self.host}")

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None
        self.process.send_signal(signal_number)

    def stop(self, signal_number: int = signal.SIGTERM) -> int | None:
        """Returns the exit status, or None if the agent was not running."""
        if self.process is None:
            return None
        self.send_signal(signal_number)
        exit_status = self.process.wait(60)
        self.process = None
        return exit_status


class Reader:
    """A subscriber process on the C interface; see tests/agent_reader. Leaving the `with` block kills it."""

    def __init__(
        self,
        agent: Agent,
        socket_path: Path | None = None,
        command_prefix: Iterable[str] = (),
        program: str = "agent-reader",
        **options: Any,
    ) -> None:
        environment = agent.make_environment() | ({"CLUSTERMAP_AGENT_SOCKET": str(socket_path)} if socket_path else {})
        command = [*command_prefix, str(BINARY_DIRECTORY / program)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment)
        self._exchange_message({"config_file": agent.cluster.client_config_file} | options)

    def __enter__(self) -> "Reader":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.process.kill()
        self.process.communicate()

    def call_method(self, method: str, **arguments: Any) -> Any:
        return self._exchange_message({"method": method} | arguments)

    def get_epoch(self) -> int:
        return int(self.call_method("get_epoch"))

    def wait_for_epoch(self, epoch: int) -> None:
        wait_until(lambda: self.get_epoch() >= epoch, f"epoch {epoch}")

    def wait_for_status(self, **expected: Any) -> Any:
        statuses = []

        def has_expected_status() -> bool:
            statuses.append(self.call_method("get_status"))
            return bool(expected.items() <= statuses[-1].items())

        try:
            wait_until(has_expected_status, f"a status with {expected}")
        except AssertionError as error:
            raise AssertionError(f"{error}; the last was {statuses[-1]}") from None
        return statuses[-1]

    def wait_until_attached(self) -> "Reader":
        self.wait_for_status(uses_agent=True, is_stale=False)
        return self

    def _exchange_message(self, request: Any) -> Any:
        assert self.process.stdin is not None and self.process.stdout is not None
        assert self.process.poll() is None, f"the reader ended with status {self.process.returncode}"
        self.process.stdin.write(json.dumps(request, default=str).encode() + b"\n")
        self.process.stdin.flush()
        line = self.process.stdout.readline()
        assert line, f"the reader ended with status {self.process.wait()}"
        response = json.loads(line)
        assert "error" not in response, response["error"]
        return response["result"]


class Host(contextlib.ExitStack):
    """A running agent, and the subscribers that are started on its host."""

    def __init__(self, cluster: Cluster, name: str, agent_program: str = "clustermapd") -> None:
        super().__init__()
        self.cluster = cluster
        self.agent = self.enter_context(Agent(cluster, name))
        self.key_file = self.agent.directory / "subscriber.pem"
        self.public_key = create_key_file(self.key_file)
        self.agent.add_to_map()
        self.agent.start(agent_program)

    def grant_client(self, name: str, **fields: Any) -> int:
        """Returns the epoch of the grant."""
        command = {"type": "client.grant", "name": name, "public_keys": [self.public_key], "pools": {}} | fields
        return int(self.cluster.apply_command(command)["epoch"])

    def start_reader(self, **options: Any) -> Reader:
        return self.enter_context(Reader(self.agent, key_file=self.key_file, **options))

    def attach_client(self, name: str, **options: Any) -> Reader:
        self.grant_client(name)
        return self.start_reader(client_name=name, **options).wait_until_attached()

    def boot_daemon(self, daemon_id: int, **fields: Any) -> Reader:
        create_daemon(self.cluster, daemon_id, host=self.agent.host, public_key=self.public_key, **fields)
        reader = self.start_reader(daemon_id=daemon_id).wait_until_attached()
        reader.call_method("boot_daemon")
        reader.wait_for_status(is_up=True)
        return reader
