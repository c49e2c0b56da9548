"""Members and relays as process groups on loopback."""

import contextlib
import os
import re
import signal
import ssl
import subprocess
import tomllib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.ports import PortRange
from harness.processes import list_group_processes
from harness.rest import Response, send_request
from harness.waiting import wait_until

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(os.environ.get("CLUSTERMAP_BINARY_DIRECTORY", REPOSITORY_DIRECTORY / "build/release/bin"))
MEMBER_PORT_COUNT = 3
LIBRARY_FILE = os.environ.setdefault(
    "CLUSTERMAP_LIBRARY", str(REPOSITORY_DIRECTORY / "build/release/src/client/libclustermap.so")
)

Settings = dict[str, dict[str, int]]


class Node:
    """A member or a relay."""

    subcommand = "relay"

    def __init__(self, cluster: "Cluster", name: str, port: int) -> None:
        self.cluster = cluster
        self.port = port
        self.address = f"127.0.0.1:{port}"
        self.program = cluster.program
        self.directory = cluster.directory / name
        self.config_file = self.directory / "config.toml"
        self.log_file = cluster.directory / f"{name}.log"
        self.process: subprocess.Popen[bytes] | None = None
        self._initial_config = self.config_file.read_text()
        self.write_settings(cluster.settings)

    def write_settings(self, settings: Settings) -> None:
        """Replaces the role settings, such as {"relay": {"process_count": 1}}, for the next start."""
        lines = [f"{role}.{name} = {value}\n" for role, table in settings.items() for name, value in table.items()]
        self.config_file.write_text("".join(lines) + self._initial_config)

    def start(self, program: str | None = None, command_prefix: Iterable[str] = ()) -> None:
        """Starts `program`, a file name in BINARY_DIRECTORY, which later starts use too."""
        assert self.process is None, f"{self.directory.name} is already running"
        self.program = program or self.program
        command = [*command_prefix, str(BINARY_DIRECTORY / self.program), self.subcommand]
        with self.log_file.open("ab") as log:
            self.process = subprocess.Popen(
                [*command, "--config", self.config_file], stdout=log, stderr=log, start_new_session=True
            )

    def send_signal(self, signal_number: int) -> None:
        """Signals every process of the node."""
        if self.process is not None:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.process.pid, signal_number)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        self._wait_for_exit()

    def terminate(self) -> None:
        """Stops the node cleanly, with SIGTERM to its supervisor."""
        if self.process is not None:
            self.process.terminate()
        self._wait_for_exit()

    def find_process_ids(self, role: str | None = None, parent_role: str | None = None) -> list[int]:
        """Lists live processes of the node, such as the "worker" processes whose parent is the "replica"."""
        if self.process is None:
            return []
        processes = [process for process in list_group_processes(self.process.pid) if not process.is_zombie]
        if parent_role is not None:
            parent_ids = self.find_process_ids(parent_role)
            processes = [process for process in processes if process.parent_id in parent_ids]
        return [process.id for process in processes if role is None or f" {role} --" in process.command_line]

    def _wait_for_exit(self) -> None:
        if self.process is not None:
            group_id = self.process.pid
            wait_until(
                lambda: all(process.has_exited for process in list_group_processes(group_id)),
                f"exit of {self.directory.name}",
            )
            self.process.wait()
            self.process = None


class Member(Node):
    subcommand = "run"

    def __init__(self, cluster: "Cluster", member_id: int, port: int) -> None:
        super().__init__(cluster, f"member-{member_id}", port)
        self.id = member_id
        self.https_port = port + 1
        self.subscriber_port = port + 2
        self.data_directory = self.directory / "data"
        self._original_permit = self._identify_permit()

    def start(self, program: str | None = None, command_prefix: Iterable[str] = ()) -> None:
        """A first start on a copy of the directory that `init` wrote is permitted, as in install.md."""
        original_permit, self._original_permit = self._original_permit, None
        if original_permit and self._identify_permit() not in (None, original_permit):
            command = [str(BINARY_DIRECTORY / self.program), "member", "permit", "--config", str(self.config_file)]
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        super().start(program, command_prefix)

    def _identify_permit(self) -> tuple[int, int] | None:
        file = self.directory / "start.permit"
        return (file.stat().st_dev, file.stat().st_ino) if file.exists() else None

    def send_request(
        self,
        method: str,
        target: str,
        body: Any = None,
        *,
        token: str | None = None,
        request_id: str | None = None,
        headers: dict[str, str] | None = None,
        timeout_s: float = 60,
    ) -> Response:
        """Uses the admin token if `token` is None, and no token if it is empty."""
        headers = dict(headers or {})
        if token != "":
            headers["Authorization"] = f"Bearer {token or self.cluster.admin_token}"
        if request_id is not None:
            headers["Idempotency-Key"] = request_id
        return send_request(self.cluster.tls_context, self.https_port, method, target, body, headers, timeout_s)

    def get(self, target: str, **options: Any) -> Response:
        return self.send_request("GET", target, **options)

    def read_epochs(self, since: int, query: str, last_epoch: int | None = None, **options: Any) -> list[Any]:
        """Returns the items up to `last_epoch`, by default the newest. A slow disk can end a page early."""
        items: list[Any] = []
        while last_epoch is None or since <= last_epoch:
            limit = 1000 if last_epoch is None else min(1000, last_epoch + 1 - since)
            response = self.get(f"/v1/epochs?since={since}&limit={limit}&{query}", **options)
            assert response.status == 200, response.json
            items += response.json["items"]
            since, last_epoch = int(response.json["next_cursor"]), min(response.json["epoch"], last_epoch or 2**64)
        return items

    def send_command(self, command: Any, **options: Any) -> Response:
        return self.send_request("POST", "/v1/commands", command, **options)

    def get_status(self) -> Any:
        return self.get("/v1/status", timeout_s=5).json

    def delete_memory_files(self) -> None:
        """Deletes the copies of the sync position, as a reboot does."""
        for file in Path("/dev/shm").glob(f"clustermap-{self.cluster.cluster_id}-{self.id}-*"):
            file.unlink(missing_ok=True)


class Cluster:
    """Creates a cluster in `directory`. Leaving the `with` block kills every node."""

    def __init__(
        self, directory: Path, program: str = "clustermapd", member_count: int = 5, settings: Settings | None = None
    ) -> None:
        self.directory = directory
        self.program = program
        self.settings = settings or {}
        self.ports = PortRange()
        ports = [self.ports.allocate_ports(MEMBER_PORT_COUNT) for _ in range(member_count)]
        self.run_program("init", "--dir", directory, "--members", ",".join(f"127.0.0.1:{port}" for port in ports))
        self.client_config_file = directory / "client.toml"
        self.ca_file = directory / "ca.pem"
        self.cluster_id: str = tomllib.loads(self.client_config_file.read_text())["cluster_id"]
        self.admin_token = (directory / "admin.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.ca_file)
        self.members = [Member(self, index + 1, port) for index, port in enumerate(ports)]
        self.relays: list[Node] = []

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.kill_nodes([*self.members, *self.relays])
        for member in self.members:
            member.delete_memory_files()
        self.ports.close()

    def run_program(self, *arguments: str | Path) -> str:
        """Runs a clustermapd subcommand that must succeed, and returns its output."""
        return subprocess.check_output([BINARY_DIRECTORY / self.program, *arguments], text=True)

    def start(self) -> Member:
        """Starts every stopped member and returns the leader."""
        for member in self.members:
            if member.process is None:
                member.start()
        return self.wait_for_leader()

    def kill_nodes(self, nodes: Iterable[Node] | None = None) -> None:
        """Kills `nodes`, by default all members, at the same moment."""
        targets = list(self.members if nodes is None else nodes)
        for node in targets:
            node.send_signal(signal.SIGKILL)
        for node in targets:
            node.kill()

    def create_member(self) -> Member:
        """Runs `clustermapd join`. The member is neither started nor added to the Paxos configuration."""
        member_id = max(member.id for member in self.members) + 1
        port = self.ports.allocate_ports(MEMBER_PORT_COUNT)
        self.run_program("join", "--dir", self.directory, "--id", str(member_id), "--address", f"127.0.0.1:{port}")
        self.members.append(Member(self, member_id, port))
        return self.members[-1]

    def create_relay(self, name: str, *options: str) -> Node:
        """Runs `clustermapd init-relay`. The relay is neither started nor added to the map."""
        port = self.ports.allocate_ports()
        address = f"127.0.0.1:{port}"
        self.run_program("init-relay", "--dir", self.directory, "--name", name, "--address", address, *options)
        self.relays.append(Node(self, f"relay-{name}", port))
        return self.relays[-1]

    def add_relay(self, name: str, *options: str, **fields: str) -> Node:
        """As create_relay, and sends relay.add with `fields`."""
        relay = self.create_relay(name, *options)
        self.apply_command({"type": "relay.add", "name": name, "address": relay.address} | fields)
        return relay

    def get_running_members(self) -> list[Member]:
        return [member for member in self.members if member.process is not None]

    def sum_metric(self, name: str, members: Iterable[Member] | None = None) -> float:
        """Over `members`, by default the running ones. `name` lacks the prefix `clustermap_`."""
        bodies = [member.get("/metrics").body.decode() for member in members or self.get_running_members()]
        return sum(map(float, re.findall(rf"^clustermap_{name} (\S+)", "\n".join(bodies), re.MULTILINE)))

    def wait_for_leader(self, members: Iterable[Member] | None = None, timeout_s: float = 60) -> Member:
        """Waits until `members`, by default the running ones, are current and name one of themselves as the leader."""
        candidates = list(members or self.get_running_members())

        def find_leader() -> Member | None:
            statuses = [member.get_status() for member in candidates]
            if any(not status.get("quorum") or status["stale"] for status in statuses):
                return None
            leader_ids = {status["leader_id"] for status in statuses}
            return next((member for member in candidates if leader_ids == {member.id}), None)

        return wait_until(find_leader, "one leader with quorum", timeout_s)

    def wait_for_convergence(self, members: Iterable[Member] | None = None) -> tuple[int, str]:
        """Waits until `members`, by default the running ones, have the same epoch and hash, and returns both."""
        candidates = list(members or self.get_running_members())

        def find_common_epoch() -> tuple[int, str] | None:
            statuses = [member.get_status() for member in candidates]
            epochs = [(status.get("epoch"), status.get("hash")) for status in statuses]
            return epochs[0] if len(set(epochs)) == 1 and epochs[0][0] else None

        return wait_until(find_common_epoch, "the same epoch and hash on every member")

    def resolve_command(self, command: Any, request_id: str | None = None, **options: Any) -> Response:
        """Sends `command` to the running members, with one request id, until one gives a status other than 5xx."""
        request_id = request_id or os.urandom(8).hex()

        def send_to_members() -> Response | None:
            for member in self.get_running_members():
                with contextlib.suppress(OSError):
                    if (response := member.send_command(command, request_id=request_id, **options)).status < 500:
                        return response
            return None

        return wait_until(send_to_members, f"the outcome of request {request_id}")

    def apply_command(self, command: Any, **options: Any) -> Any:
        """As resolve_command. Asserts that the command is applied and returns the answer."""
        response = self.resolve_command(command, **options)
        assert response.status == 200, response.body
        return response.json
