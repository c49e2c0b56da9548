"""The library and the agent when memory or the cache's disk fails, or a start is interrupted."""

import contextlib
import functools
import hashlib
import re
import resource
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.agents import Host
from harness.epochs import advance_epoch
from harness.library import list_mark_copies
from harness.power_loss import mount_loop_disk, requires_root

requires_initial_ipc_namespace = pytest.mark.skipif(
    Path("/proc/self/ns/ipc").stat().st_ino != 0xEFFFFFFF, reason="a container trusts its last synced mark"
)


@pytest.fixture
def host(create_cluster):
    with Host(create_cluster(member_count=1), "host0") as host:
        host.grant_client("vm")
        yield host


@pytest.fixture
def open_driver(host, start_program):
    def open_client(wrapper_command=(), **options):
        driver = start_program("client-driver", wrapper_command=wrapper_command)
        identity = {"config_file": host.cluster.client_config_file, "key_file": host.key_file, "client_name": "vm"}
        driver.call_method("open_client", **identity, **options)
        return driver

    return open_client


@contextlib.contextmanager
def freeze_file_system(mount_point):
    subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", mount_point], check=True)


def test_library_without_memory_for_a_direct_connection_recovers(host):
    readers = [host.attach_client("vm") for _ in range(4)]
    for index, reader in enumerate(readers):
        size_kib = int(re.findall(r"VmData:\s+(\d+)", Path(f"/proc/{reader.process.pid}/status").read_text())[0])
        resource.prlimit(reader.process.pid, resource.RLIMIT_DATA, ((size_kib + 4 * index) << 10, -1))
    host.agent.stop()
    for reader in readers:
        # The first failures are those of the agent's socket, and a direct connection follows within 2 s.
        wait_until(lambda: reader.call_method("get_status")["error_count"] > 10 or is_direct(reader), "attempts")
        resource.prlimit(reader.process.pid, resource.RLIMIT_DATA, (-1, -1))
        reader.wait_for_status(uses_agent=False, is_stale=False)
        reader.wait_for_epoch(advance_epoch(host.cluster))


def is_direct(reader):
    status = reader.call_method("get_status")
    return status["is_connected"] and not status["uses_agent"]


def test_mark_of_an_interrupted_start_is_reported_without_a_helper(host, open_driver, tmp_path, monkeypatch):
    options = {"agent_socket": "", "cache_directory": tmp_path / "cache"}
    driver = open_driver(**options)
    epoch = driver.call_method("wait_for_epoch", epoch=advance_epoch(host.cluster))["epoch"]
    driver.expect_clean_exit()
    host.cluster.kill_nodes()
    mark = options["cache_directory"] / host.cluster.cluster_id / "indexing"

    monkeypatch.setenv("CLUSTERMAP_TRIAL_PROGRAM", "")
    mark.mkdir()
    driver = open_driver(**options)
    assert str(mark) in driver.call_method("get_status")["cache_error"]
    driver.expect_clean_exit()
    shutil.rmtree(mark)
    assert open_driver(**options).call_method("get_map")["epoch"] >= epoch


def test_cache_is_used_after_a_kill_during_its_first_start(host, open_driver, tmp_path):
    options = {"agent_socket": "", "cache_directory": tmp_path / "cache"}
    driver = open_driver(**options)
    epoch = driver.call_method("wait_for_epoch", epoch=advance_epoch(host.cluster))["epoch"]
    driver.expect_clean_exit()
    host.cluster.kill_nodes()
    (options["cache_directory"] / host.cluster.cluster_id / "indexing").mkdir()  # As the killed process leaves it.
    assert open_driver(**options).call_method("get_map")["epoch"] >= epoch


@contextlib.contextmanager
def stall_cache(host, open_driver, tmp_path):
    """Yields a direct client whose cache blocks writes, and an epoch that was acknowledged meanwhile."""
    with mount_loop_disk(tmp_path / "disk", tmp_path / "disk.img") as disk:
        driver = open_driver(agent_socket="", cache_directory=disk.mount_point)
        try:
            driver.call_method("wait_until_fresh")
            with freeze_file_system(disk.mount_point):
                yield driver, advance_epoch(host.cluster)
        finally:
            driver.kill_and_wait()


@requires_root
def test_status_names_a_stalled_cache(host, open_driver, tmp_path):
    with stall_cache(host, open_driver, tmp_path) as (driver, _):
        wait_until(lambda: "is blocked" in driver.call_method("get_status")["cache_error"], "the cache's error")


@requires_root
@pytest.mark.parametrize("wrapper_command", [[], ["unshare", "--ipc"]], ids=["host", "container"])
def test_epochs_arrive_while_the_cache_is_stalled(host, open_driver, tmp_path, wrapper_command):
    with stall_cache(host, functools.partial(open_driver, wrapper_command), tmp_path) as (driver, epoch):
        wait_until(lambda: driver.call_method("get_map")["epoch"] >= epoch, "the epoch", 5)


@requires_root
@pytest.mark.parametrize("keeps_shared_memory", [True, False])
@requires_initial_ipc_namespace
def test_epoch_does_not_decrease_after_a_crash_during_a_stall(host, open_driver, tmp_path, keeps_shared_memory):
    with mount_loop_disk(tmp_path / "disk", tmp_path / "disk.img") as disk, contextlib.ExitStack() as stack:
        directory = disk.mount_point / "cache"

        def start_driver():
            driver = open_driver(agent_socket="", cache_directory=directory)
            stack.callback(driver.kill_and_wait)
            return driver

        driver = start_driver()
        driver.call_method("wait_until_fresh")
        wait_until((directory / host.cluster.cluster_id / "snapshot").exists, "the cache's snapshot")
        with freeze_file_system(disk.mount_point):
            for _ in range(3):
                epoch = driver.call_method("wait_for_epoch", epoch=advance_epoch(host.cluster))["epoch"]
            shutil.copytree(directory, tmp_path / "frozen")
            driver.kill()
        driver.wait()
        # Undoes the writes that were blocked.
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / "frozen", directory)
        (mark_copy,) = list_mark_copies(tmp_path)
        if not keeps_shared_memory:
            mark_copy.unlink()
        host.cluster.kill_nodes()
        driver = start_driver()
        assert driver.call_method("get_map")["epoch"] == 0
        host.cluster.start()
        driver.call_method("wait_for_epoch", epoch=epoch)
        driver.expect_clean_exit()
        assert not list_mark_copies(tmp_path)


@requires_root
def test_cache_catches_up_after_a_stall(host, open_driver, tmp_path):
    with mount_loop_disk(tmp_path / "disk", tmp_path / "disk.img") as disk:
        with open_driver(agent_socket="", cache_directory=disk.mount_point) as driver:
            driver.call_method("wait_until_fresh")
            with freeze_file_system(disk.mount_point):
                for _ in range(3):
                    epoch = driver.call_method("wait_for_epoch", epoch=advance_epoch(host.cluster))["epoch"]
            wait_until(lambda: not driver.call_method("get_status")["cache_error"], "the end of the cache's error")
        host.cluster.kill_nodes()
        with open_driver(agent_socket="", cache_directory=disk.mount_point) as driver:
            assert driver.call_method("get_map")["epoch"] >= epoch


def test_killed_agent_leaves_no_copy_of_its_mark(host):
    host.attach_client("vm")
    mark_path = (host.agent.cache_directory / "high-water-mark").resolve(strict=True)
    host.agent.send_signal(signal.SIGKILL)
    host.agent.process.wait()
    assert not Path(f"/dev/shm/clustermap-mark-{hashlib.sha256(bytes(mark_path)).hexdigest()[:32]}").exists()
