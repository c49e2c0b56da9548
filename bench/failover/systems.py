"""Five-member clusters on loopback, with fsync and default timeouts, behind one interface."""

import abc
import contextlib
import http.client
import json
import os
import signal
import socket
import struct
import subprocess
from pathlib import Path
from typing import Any

from harness import BINARY_DIRECTORY, Cluster, wait_until
from harness.ports import PortRange
from reference.peers import get_etcd_command, is_etcd_leader

MEMBER_INDEXES = range(5)
REQUEST_TIMEOUT_S = 2


class System(abc.ABC):
    """Every process and port is released when `cleanup` closes."""

    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        self.directory = directory
        self.cleanup = cleanup
        self.port_range = cleanup.enter_context(contextlib.closing(PortRange()))
        self.ports = [self.port_range.allocate_ports(3) for _ in MEMBER_INDEXES]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}

    @abc.abstractmethod
    def prepare_member(self, index: int) -> list[str]:
        """Returns the command that runs the member."""

    @abc.abstractmethod
    def is_leader(self, index: int) -> bool:
        """Raises OSError if the member does not answer."""

    @abc.abstractmethod
    def send_write(self, index: int) -> bool:
        """Uses a new connection. Returns whether the write was committed, or raises OSError."""

    def start_process(self, command: list[str]) -> subprocess.Popen[bytes]:
        with (self.directory / "output.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)
        self.cleanup.callback(kill_process_group, process)
        return process

    def start_member(self, index: int) -> None:
        self.processes[index] = self.start_process(self.prepare_member(index))

    def wait_for_leader(self) -> int:
        wait_until(lambda: all(map(self.send_write, MEMBER_INDEXES)), "a write through every member")
        return next(filter(self.is_leader, MEMBER_INDEXES))


def kill_process_group(process: subprocess.Popen[bytes]) -> None:
    if process.returncode is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()


class Clustermap(System):
    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        super().__init__(directory, cleanup)
        self.members = cleanup.enter_context(Cluster(directory / "cluster")).members

    def prepare_member(self, index: int) -> list[str]:
        return [str(BINARY_DIRECTORY / "clustermapd"), "run", "--config", str(self.members[index].config_file)]

    def is_leader(self, index: int) -> bool:
        return bool(self.members[index].get_status()["leader_id"] == self.members[index].id)

    def send_write(self, index: int) -> bool:
        command = {"type": "blocklist.add", "address": "10.{}.{}.{}".format(*os.urandom(3))}
        return self.members[index].send_command(command, timeout_s=REQUEST_TIMEOUT_S).status == 200


class InstrumentedClustermap(Clustermap):
    """Has a TCP proxy on every link between members, and a switchable delay in every member's fsync."""

    def __init__(self, directory: Path, cleanup: contextlib.ExitStack) -> None:
        super().__init__(directory, cleanup)
        self.proxies: dict[tuple[int, int], subprocess.Popen[bytes]] = {}

    def prepare_member(self, index: int) -> list[str]:
        config_file = self.members[index].config_file
        for peer_index in set(MEMBER_INDEXES) - {index}:
            address, port = self.members[peer_index].address, self.port_range.allocate_ports()
            listener = f"TCP-LISTEN:{port},bind=127.0.0.1,fork,nodelay,reuseaddr"
            self.proxies[index, peer_index] = self.start_process(["socat", listener, f"TCP:{address},nodelay"])
            config_file.write_text(config_file.read_text().replace(address, f"127.0.0.1:{port}"))
        library = BINARY_DIRECTORY.parent / "bench-bin/libslow_fsync.so"
        variables = [f"LD_PRELOAD={library}", f"SLOW_FSYNC_FILE={self.get_slow_fsync_file(index)}"]
        return ["env", *variables, *super().prepare_member(index)]

    def get_slow_fsync_file(self, index: int) -> Path:
        return self.members[index].directory / "slow_fsync"

    def cut_link(self, first_index: int, second_index: int) -> None:
        """Closes no connection."""
        for link in (first_index, second_index), (second_index, first_index):
            os.killpg(self.proxies[link].pid, signal.SIGSTOP)


class Etcd(System):
    def prepare_member(self, index: int) -> list[str]:
        return get_etcd_command(self.directory, self.ports[index], self.ports)

    def send_request(self, index: int, target: str, body: dict[str, str]) -> Any:
        connection = http.client.HTTPConnection("127.0.0.1", self.ports[index], timeout=REQUEST_TIMEOUT_S)
        with contextlib.closing(connection):
            connection.request("POST", target, json.dumps(body))
            return json.load(connection.getresponse())

    def is_leader(self, index: int) -> bool:
        return is_etcd_leader(self.ports[index])

    def send_write(self, index: int) -> bool:
        return "header" in self.send_request(index, "/v3/kv/put", {"key": "AAAA", "value": "AAAA"})


class ZooKeeper(System):
    def prepare_member(self, index: int) -> list[str]:
        data_directory = self.directory / str(index)
        data_directory.mkdir(exist_ok=True)
        (data_directory / "myid").write_text(str(index + 1))
        settings = ["tickTime=2000", "initLimit=10", "syncLimit=5"]  # As in Debian's zoo.cfg.
        settings += ["admin.enableServer=false", "maxClientCnxns=0", f"dataDir={data_directory}"]
        settings += [f"clientPort={self.ports[index]}", "clientPortAddress=127.0.0.1"]
        settings += [f"server.{number}=127.0.0.1:{port + 1}:{port + 2}" for number, port in enumerate(self.ports, 1)]
        config_file = data_directory / "zoo.cfg"
        config_file.write_text("\n".join(settings))
        class_path = "/usr/share/java/zookeeper.jar:/usr/share/java/slf4j-nop.jar"
        return ["java", "-cp", class_path, "org.apache.zookeeper.server.quorum.QuorumPeerMain", str(config_file)]

    def send_request(self, index: int, request: bytes, reply_size: int = -1) -> bytes:
        with socket.create_connection(("127.0.0.1", self.ports[index]), REQUEST_TIMEOUT_S) as connection:
            connection.sendall(request)
            with connection.makefile("rb") as stream:
                return stream.read(reply_size)

    def is_leader(self, index: int) -> bool:
        return b"Mode: leader" in self.send_request(index, b"srvr")

    def send_write(self, index: int) -> bool:
        """Creates a session, which is a committed transaction."""
        # Size, protocol version, last zxid, session timeout in ms, session id, password size, password.
        request = struct.pack(">iiqiqi16s", 44, 0, 0, 4000, 0, 16, b"")
        session_id = self.send_request(index, request, 20)[12:]
        return any(session_id)
