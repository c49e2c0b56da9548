"""Member processes with their hosts and disks."""

import shutil
import signal
import subprocess

from harness import BINARY_DIRECTORY, Member

OLD_PROGRAM = "clustermapd-faults"
NEW_PROGRAM = "clustermapd-next"
MEMBER_COUNT = 5
SLOW_FSYNC_LIBRARY = BINARY_DIRECTORY.parent / "bench-bin/libslow_fsync.so"
TMPFS_BYTES = 8 << 30


class LocalMember(Member):
    """With namespaces, a member with an even id is on a tmpfs of its own, which a fault can fill."""

    def __init__(self, cluster, member_id, address):
        super().__init__(cluster, member_id, int(address.rpartition(":")[2]))
        self.address = address
        self.slow_fsync_file = cluster.directory / f"slow-fsync-{member_id}"
        self.has_tmpfs = cluster.has_namespaces and member_id % 2 == 0
        if self.has_tmpfs:
            files = {file: file.read_bytes() for file in self.directory.iterdir()}
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={TMPFS_BYTES}", "tmpfs", self.directory], check=True)
            for file, contents in files.items():
                file.write_bytes(contents)

    def start(self, program=None):
        environment = ["env", f"LD_PRELOAD={SLOW_FSYNC_LIBRARY}", f"SLOW_FSYNC_FILE={self.slow_fsync_file}"]
        super().start(program, self.cluster.network.get_command_prefix(self.address) + environment)

    def resize_tmpfs(self, size_bytes):
        options = f"remount,size={size_bytes}"
        subprocess.run(["mount", "--options-mode=ignore", "-o", options, self.directory], check=True)


class LocalCluster:
    """Leaving the `with` block kills the members and deletes their directories. Their logs remain."""

    # With this short log, a member that misses more than a few seconds needs a snapshot.
    settings = {"relay": {"process_count": 2}, "replica": {"retained_log_bytes": 256 << 10}}

    def __init__(self, directory, network, has_namespaces):
        self.directory = directory
        self.network = network
        self.has_namespaces = has_namespaces
        self.program = OLD_PROGRAM
        addresses = network.addresses[:MEMBER_COUNT]
        self._run_program("init", "--members", ",".join(addresses))
        self.members = [LocalMember(self, member_id, address) for member_id, address in enumerate(addresses, 1)]

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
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
        (address,) = set(self.network.addresses) - {member.address for member in self.members}
        self._run_program("join", "--id", str(member_id), "--address", address)
        self.members.append(LocalMember(self, member_id, address))
        return self.members[-1]

    def delete_member(self, member):
        member.kill()
        self.members.remove(member)
        if member.has_tmpfs:
            subprocess.run(["umount", "--lazy", member.directory], check=True)
        shutil.rmtree(member.directory)

    def _run_program(self, *arguments):
        command = [BINARY_DIRECTORY / self.program, *arguments, "--dir", self.directory]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
