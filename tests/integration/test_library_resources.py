"""The library and the agent when memory or the cache's disk fails, or a start is interrupted."""

import contextlib
import re
import resource
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.agents import Host
from harness.epochs import advance_epoch
from harness.power_loss import mount_loop_disk, requires_root


@pytest.fixture
def host(create_cluster):
    with Host(create_cluster(member_count=1), "host0") as host:
        host.grant_client("vm")
        yield host


@pytest.fixture
def open_driver(host, start_program):
    def open_client(**options):
        driver = start_program("client-driver")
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


def test_mark_of_an_interrupted_start_is_reported_or_ignored(host, open_driver, tmp_path):
    options = {"agent_socket": "", "cache_directory": tmp_path / "cache"}
    driver = open_driver(**options)
    epoch = driver.call_method("wait_for_epoch", epoch=advance_epoch(host.cluster))["epoch"]
    driver.expect_clean_exit()
    host.cluster.kill_nodes()
    mark = options["cache_directory"] / host.cluster.cluster_id / "indexing"

    mark.mkdir()
    driver = open_driver(**options)
    assert str(mark) in driver.call_method("get_status")["cache_error"]
    driver.expect_clean_exit()
    mark.rmdir()
    open_driver(**options).expect_clean_exit()
    # This code has now indexed the epoch, so no exit at a later start can be due to it.
    mark.mkdir()
    assert open_driver(**options).call_method("get_map")["epoch"] >= epoch


@pytest.mark.xfail(strict=True, reason="SIGKILL while a library first indexes its cached map looks like a crash on it")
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
@pytest.mark.xfail(strict=True, reason="an epoch is released only after the high-water mark has been written")
def test_epochs_arrive_while_the_cache_is_stalled(host, open_driver, tmp_path):
    with stall_cache(host, open_driver, tmp_path) as (driver, epoch):
        wait_until(lambda: driver.call_method("get_map")["epoch"] >= epoch, "the epoch", 5)
