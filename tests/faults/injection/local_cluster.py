"""Member processes with their hosts and disks."""

import shutil
import signal
import subprocess
import tomllib

from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, Member, Node

OLD_PROGRAM = "clustermapd-faults"
NEW_PROGRAM = "clustermapd-next"
MEMBER_COUNT = 5
SLOW_FSYNC_LIBRARY = BINARY_DIRECTORY.parent / "bench-bin/libslow_fsync.so"
SHIFTED_CLOCK_LIBRARY = REPOSITORY_DIRECTORY / "build/release/test-bin/libshifted_clock.so"
RELAY_NAME = "standalone"
# That of the last subscriber host. Its relays share the machines of the first two.
RELAY_RACK = "host-3"
TMPFS_BYTES = 8 << 30


class LocalMember(Member):
    """With namespaces, a member with an even id is on a tmpfs of its own, which a fault can fill."""

    def __init__(self, cluster, member_id, address):
        super().__init__(cluster, member_id, int(address.rpartition(":")[2]))
        self.address = address
        self.slow_fsync_file = cluster.directory / f"slow-fsync-{member_id}"
        self.clock_shift_s = 0
        self.disk = None  # A LoopDisk in the scenario with power losses.
        self.has_tmpfs = cluster.has_namespaces and member_id % 2 == 0
        if self.has_tmpfs:
            files = {file: file.read_bytes() for file in self.directory.iterdir()}
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={TMPFS_BYTES}", "tmpfs", self.directory], check=True)
            for file, contents in files.items():
                file.write_bytes(contents)

    def start(self, program=None):
        libraries = f"{SLOW_FSYNC_LIBRARY} {SHIFTED_CLOCK_LIBRARY}" if self.clock_shift_s else SLOW_FSYNC_LIBRARY
        environment = ["env", f"LD_PRELOAD={libraries}", f"SLOW_FSYNC_FILE={self.slow_fsync_file}"]
        environment.append(f"CLOCK_SHIFT_SECONDS={self.clock_shift_s}")
        super().start(program, self.cluster.network.get_command_prefix(self.address) + environment)

    def resize_tmpfs(self, size_bytes):
        options = f"remount,size={size_bytes}"
        subprocess.run(["mount", "--options-mode=ignore", "-o", options, self.directory], check=True)


class LocalRelay(Node):
    def __init__(self, cluster, name, address):
        super().__init__(cluster, f"relay-{name}", int(address.rpartition(":")[2]))
        self.name = name
        self.address = address

    def start(self, program=None):
        super().start(program, self.cluster.network.get_command_prefix(self.address))


class LocalCluster:
    """Leaving the `with` block kills the nodes and deletes the members' directories. Their logs remain."""

    # With this short log, a member that misses more than a few seconds needs a snapshot.
    settings = {"relay": {"process_count": 2}, "replica": {"retained_log_bytes": 256 << 10}}

    def __init__(self, directory, network, has_namespaces):
        self.directory = directory
        self.network = network
        self.has_namespaces = has_namespaces
        self.program = OLD_PROGRAM
        addresses = network.member_addresses[:MEMBER_COUNT]
        self._run_program("init", "--members", ",".join(addresses))
        self.cluster_id = tomllib.loads((directory / "client.toml").read_text())["cluster_id"]
        self.members = [LocalMember(self, member_id, address) for member_id, address in enumerate(addresses, 1)]
        self.relay = self._create_relay(RELAY_NAME, network.relay_address)
        self.rack_relays = list(map(self._create_relay, ("rack-a", "rack-b"), network.subscriber_addresses))

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self.kill_members([self.relay, *self.rack_relays])
        for member in list(self.members):
            self.delete_member(member)

    def start_members(self, members):
        for member in members:
            if member.process is None:
                member.start()

    def kill_members(self, members):
        for member in members:
            member.send_signal(signal.SIGKILL)
        for member in members:
            member.kill()

    def drop_packets(self, member_pairs):
        self.network.drop_packets([(source.address, destination.address) for source, destination in member_pairs])

    def create_member(self):
        member_id = self.members[-1].id + 1
        (address,) = set(self.network.member_addresses) - {member.address for member in self.members}
        self._run_program("join", "--id", str(member_id), "--address", address)
        self.members.append(LocalMember(self, member_id, address))
        return self.members[-1]

    def delete_member(self, member):
        member.kill()
        member.delete_memory_files()
        self.members.remove(member)
        if member.has_tmpfs:
            subprocess.run(["umount", "--lazy", member.directory], check=True)
        shutil.rmtree(member.directory)

    def _create_relay(self, name, address):
        self._run_program("init-relay", "--name", name, "--address", address)
        return LocalRelay(self, name, address)

    def _run_program(self, *arguments):
        command = [BINARY_DIRECTORY / self.program, *arguments, "--dir", self.directory]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
