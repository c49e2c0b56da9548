"""Five-member clusters in which each member has a network namespace of its own, behind one interface."""

import abc
import asyncio
import base64
import contextlib
import os
import ssl
import subprocess
from pathlib import Path
from typing import Any

from failover.gray.load import HttpPool
from failover.systems import MEMBER_INDEXES, kill_process_group
from harness import BINARY_DIRECTORY, wait_until
from reference.peers import get_etcd_member_command

PORT = 7100
KEY_COUNT = 2000
SETUP_WRITE_NUMBER = 1 << 60  # Above those of the load.


def run_shell(*commands: str) -> None:
    subprocess.run(" && ".join(commands), shell=True, check=True)


def get_host(index: int) -> str:
    return f"10.99.0.{index + 1}"


def create_network() -> None:
    """Connects the namespace `member-INDEX` to the bridge `switch`, through the bridge's port `port-INDEX`."""
    os.makedirs("/run/netns", exist_ok=True)
    run_shell("mount -t tmpfs tmpfs /run/netns", "mount -t tmpfs tmpfs /dev/shm", "ip link set lo up")
    run_shell("ip link add name switch up type bridge", "ip address add 10.99.0.254/24 dev switch")
    for index in MEMBER_INDEXES:
        name = f"member-{index}"
        run_shell(
            f"ip netns add {name}",
            f"ip link add name port-{index} up master switch type veth peer name eth0 netns {name}",
            f"ip -n {name} address add {get_host(index)}/24 dev eth0",
            f"ip -n {name} link set eth0 up",
            f"ip -n {name} link set lo up",
        )


class System(abc.ABC):
    """Every process ends when `cleanup` closes. A member keeps its data in `get_member_directory(index)`."""

    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory = directory
        self.cleanup = cleanup
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    @abc.abstractmethod
    def get_command(self, index: int) -> list[str]:
        pass

    @abc.abstractmethod
    def create_pool(self, index: int) -> HttpPool:
        pass

    @abc.abstractmethod
    async def read_term(self, pool: HttpPool) -> int | None:
        """Returns the number of the member's election if it leads."""

    @abc.abstractmethod
    async def send_write(self, pool: HttpPool, number: int) -> bool:
        """Returns whether the write is committed."""

    def get_member_directory(self, index: int) -> Path:
        return self.directory / f"member-{index + 1}"

    def start_process(self, command: list[str], name: str) -> subprocess.Popen[bytes]:
        with (self.directory / f"{name}.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self.cleanup.callback(kill_process_group, process)
        return process

    def start_member(self, index: int) -> None:
        # The roles of a killed member may still hold its ports.
        list_command = ["ip", "netns", "pids", f"member-{index}"]
        wait_until(lambda: not subprocess.check_output(list_command), f"the exit of member {index + 1}")
        command = ["nsenter", f"--net=/run/netns/member-{index}", *self.get_command(index)]
        self.processes[index] = self.start_process(command, f"member-{index + 1}")

    def wait_for_members(self) -> None:
        async def can_write(index: int) -> bool:
            with contextlib.closing(self.create_pool(index)) as pool:
                return await self.send_write(pool, SETUP_WRITE_NUMBER + index)

        wait_until(lambda: all(asyncio.run(can_write(index)) for index in MEMBER_INDEXES), "a write on every member")

    def wait_for_leader(self) -> tuple[int, int]:
        """Returns the leader's index and its term."""

        async def find_leader() -> tuple[int, int] | None:
            for index in MEMBER_INDEXES:
                with contextlib.closing(self.create_pool(index)) as pool:
                    if (term := await self.read_term(pool)) is not None:
                        return index, term
            return None

        return wait_until(lambda: asyncio.run(find_leader()), "a leader")


class Clustermap(System):
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        super().__init__(directory, cleanup)
        self.program = str(BINARY_DIRECTORY / "clustermapd")
        addresses = ",".join(f"{get_host(index)}:{PORT}" for index in MEMBER_INDEXES)
        command = [self.program, "init", "--dir", str(directory), "--members", addresses]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def get_command(self, index: int) -> list[str]:
        return [self.program, "run", "--config", str(self.get_member_directory(index) / "config.toml")]

    def create_pool(self, index: int) -> HttpPool:
        token = (self.directory / "admin.token").read_text().strip()
        context = ssl.create_default_context(cafile=self.directory / "ca.pem")
        return HttpPool(get_host(index), PORT + 1, context, f"Authorization: Bearer {token}\r\n")

    async def read_term(self, pool: HttpPool) -> int | None:
        status: Any = await pool.send_request("GET", "/v1/status")
        is_leader = status and status["quorum"] and status["leader_id"] == status["member_id"]
        return status["ballot"] >> 16 if is_leader else None

    async def send_write(self, pool: HttpPool, number: int) -> bool:
        key = base64.b64encode(number.to_bytes(32)).decode()
        command = {"type": "client.grant", "name": f"vm-{number % KEY_COUNT}", "public_keys": [key], "pools": {}}
        return await pool.send_request("POST", "/v1/commands", command, f"Idempotency-Key: {number}\r\n") is not None


class Etcd(System):
    def get_command(self, index: int) -> list[str]:
        endpoints = [(get_host(other), PORT) for other in MEMBER_INDEXES]
        return [*get_etcd_member_command(self.get_member_directory(index), endpoints[index], endpoints), "--pre-vote"]

    def create_pool(self, index: int) -> HttpPool:
        return HttpPool(get_host(index), PORT, None, "")

    async def read_term(self, pool: HttpPool) -> int | None:
        status: Any = await pool.send_request("POST", "/v3/maintenance/status", {})
        return int(status["raftTerm"]) if status and status.get("leader") == status["header"]["member_id"] else None

    async def send_write(self, pool: HttpPool, number: int) -> bool:
        key, value = f"vm-{number % KEY_COUNT}".encode(), os.urandom(100)
        body = {"key": base64.b64encode(key).decode(), "value": base64.b64encode(value).decode()}
        return await pool.send_request("POST", "/v3/kv/put", body) is not None
