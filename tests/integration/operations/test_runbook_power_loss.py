"""Runs each runbook that writes a member's files, with a power loss of all machines after each of its steps."""

import contextlib
import os
import shutil
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness.ports import PortRange
from harness.power_loss import mount_loop_disk, requires_root
from harness.processes import list_group_processes
from harness.waiting import wait_until
from integration.operations.test_runbooks import Site, read_blocks

pytestmark = requires_root
CONFIG_FILE = "/var/lib/clustermap/member/config.toml"


class UnreliableSite(Site):
    """The member's directory of each host is a disk that loses its unsynced writes. Members 1 to 3 are installed."""

    def __init__(self, directory, port, stack):
        super().__init__(directory, port)
        self.stack = stack
        self.disks = {}
        self.fenced_addresses = []
        for member_id in (1, 2, 3):
            self.add_machine(self.hosts[member_id])

    def add_machine(self, host):
        self.run_script(
            f"scp clustermapd/clustermap-server_1.deb {host}:server.deb", f"ssh {host} apt-get install ./server.deb"
        )
        directory = self.get_state_directory(host) / "member"
        self.disks[host] = self.stack.enter_context(mount_loop_disk(directory, self.directory / f"{host}.img"))

    def signal_units(self, signal_number):
        group_ids = [int(file.read_text()) for file in self.directory.glob("hosts/*/pid")]
        for group_id in group_ids:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group_id, signal_number)
        return group_ids

    def kill_units(self):
        for group_id in self.signal_units(signal.SIGKILL):
            wait_until(lambda: all(process.has_exited for process in list_group_processes(group_id)), "the exit")
        for file in self.directory.glob("hosts/*/pid"):
            file.unlink()
        cluster_id = tomllib.loads((self.cluster_directory / "client.toml").read_text())["cluster_id"]
        for file in Path("/dev/shm").glob(f"clustermap-{cluster_id}-*"):
            file.unlink()

    def read_installed_files(self):
        patterns = ("*.toml", "*.pem", "*.txt", "destination.id")
        return {file: file.read_bytes() for name in patterns for file in self.directory.glob(f"hosts/*/member/{name}")}

    def cut_power(self):
        files = self.read_installed_files()
        self.signal_units(signal.SIGSTOP)
        for disk in self.disks.values():
            disk.discard_unsynced_writes()
        self.kill_units()
        for disk in self.disks.values():
            disk.remount_image()
        assert self.read_installed_files() == files
        self.run_script(*(f"ssh {host} reboot_host" for host in self.disks))

    def wait_for_answer(self, arguments):
        def try_run_clustermapctl():
            with contextlib.suppress(subprocess.CalledProcessError):
                return self.run_clustermapctl(f"--timeout 5s {arguments}")
            return None

        return wait_until(try_run_clustermapctl, f"the answer to {arguments}", timeout_s=90)

    def add_fence(self):
        address = f"192.0.2.{len(self.fenced_addresses) + 1}"
        self.wait_for_answer(f"blocklist add {address}")
        self.fenced_addresses.append(address)

    def check_fences(self):
        items = self.wait_for_answer("blocklist list --consistency linearizable")["items"]
        assert {item["address"] for item in items} == set(self.fenced_addresses)

    def run_steps(self, runbook_name, indexes=None, indexes_without_quorum=(), **variables):
        """After each step, has a fence acknowledged if there is a quorum, and cuts the power."""
        for index in indexes or range(len(read_blocks(runbook_name)) - 1):
            self.run_runbook(runbook_name, slice(index, index + 1), **variables)
            if index not in indexes_without_quorum:
                self.add_fence()
            self.cut_power()
            if index not in indexes_without_quorum:
                self.check_fences()

    def install_members(self):
        self.run_runbook("install", slice(0, 3), hosts=self.format_hosts(1, 2, 3))
        self.add_fence()
        # The restart moves the write-ahead log to table files.
        self.cut_power()
        self.check_fences()


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(PortRange()) as ports, contextlib.ExitStack() as stack:
        site = UnreliableSite(tmp_path, ports.allocate_ports(3), stack)
        yield site
        site.kill_units()
    for log_file in sorted(tmp_path.glob("hosts/*/log")):
        print(f"--- {log_file}", *log_file.read_text().splitlines()[-20:], sep="\n")
    shutil.rmtree(tmp_path, ignore_errors=True)


def test_installation(site):
    site.run_steps("install", [1, 2, 3], indexes_without_quorum=[1], hosts=site.format_hosts(1, 2, 3))


def test_move_of_all_members(site):
    site.install_members()
    source_hosts = site.format_hosts(1, 2, 3)
    site.hosts = {member_id: site.hosts[member_id + 3] for member_id in (1, 2, 3)}
    for host in site.hosts.values():
        site.add_machine(host)
    variables = {"hosts": site.format_hosts(1, 2, 3), "source_hosts": source_hosts, "relay_hosts": "()"}
    site.run_steps("move-member", [1, 2, 3], indexes_without_quorum=[1], moved_ids="(1 2 3)", **variables)


def test_adoption_of_plain_copies(site):
    site.install_members()
    hosts = list(site.disks)
    site.run_script(*(f"ssh {host} systemctl stop clustermap-member" for host in hosts))
    for host in hosts:
        copy_store = "mv member/data/store old-store && cp -a old-store member/data/store"
        site.run_script(f"ssh {host} '{copy_store} && clustermapd member adopt --config {CONFIG_FILE}'")
    site.cut_power()
    site.check_fences()


def test_replacement_of_a_member(site):
    site.install_members()
    site.add_machine(site.hosts[6])
    variables = {"hosts": site.format_hosts(1, 3, 6), "relay_hosts": "()"}
    site.run_steps("replace-member", old_host=site.hosts[2], new_host=site.hosts[6], **variables)


def test_replacement_of_a_disk(site):
    site.install_members()
    site.run_clustermapctl("member wait")
    site.run_steps("replace-disk", [2], host=site.hosts[3])
    site.erase_disk(3).mkdir()
    site.run_steps("replace-disk", [3], host=site.hosts[3])


@pytest.mark.parametrize("runbook_name", ["rotate-ca", "revoke-certificate"])
def test_replacement_of_certificates(site, runbook_name):
    site.install_members()
    site.run_steps(runbook_name, host=site.hosts[1], hosts=site.format_hosts(1, 2, 3), relay_hosts="()")


def test_renewal_of_a_certificate(site):
    site.install_members()
    site.run_steps("renew-certificate", host=site.hosts[1], port=site.port + 2)


def test_restore(site):
    site.install_members()
    site.run_clustermapctl("member wait")
    site.run_script(*(f"ssh {site.hosts[index]} systemctl disable --now clustermap-member" for index in (2, 3)))
    assignments, _, restore, _ = read_blocks("backup-and-restore")
    # No daemon is up that could confirm the restored map.
    restore = restore.replace("restore finish", "restore finish --accept-loss --wait-timeout 1s")
    for command in restore.replace("\\\n", "").splitlines():
        site.run_script(assignments, f"host={site.hosts[1]} members=1 options=(--pending-entries apply)", command)
        if "systemctl" not in command:
            site.cut_power()
    site.check_fences()


def test_running_member_syncs_a_file_that_tar_has_replaced(site):
    site.install_members()
    directory = site.get_state_directory(site.hosts[1]) / "member"
    site.run_script(f"tar -cC cluster/member-1 config.toml | tar -xC {directory}")
    # An extent with delayed allocation has not reached the disk.
    list_extents = ["filefrag", "-v", directory / "config.toml"]
    wait_until(lambda: b"delalloc" not in subprocess.check_output(list_extents), "the sync", timeout_s=20)
