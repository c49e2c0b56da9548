"""The successor of a killed library, with or without the copy of its high-water mark."""

import subprocess

import pytest

from harness.epochs import advance_epoch
from harness.library import list_mark_copies
from harness.power_loss import mount_loop_disk, requires_root
from harness.releases import OLD_DRIVER, requires_release

pytestmark = requires_root

CONTAINER = ["unshare", "--ipc"]
parametrize_wrapper = pytest.mark.parametrize("wrapper_command", [[], CONTAINER], ids=["host", "container"])
parametrize_successor = pytest.mark.parametrize(
    "successor_program", ["client-driver", pytest.param(OLD_DRIVER, marks=requires_release)], ids=["current", "release"]
)


@pytest.fixture
def cluster(create_cluster, public_key):
    cluster = create_cluster(member_count=1)
    cluster.apply_command({"type": "client.grant", "name": "vm", "pools": {}, "public_keys": [public_key]})
    return cluster


@pytest.fixture
def disk(tmp_path):
    with mount_loop_disk(tmp_path / "cache", tmp_path / "image") as disk:
        yield disk


@pytest.fixture
def open_driver(cluster, start_program, key_file, disk):
    def open_client(program="client-driver", wrapper_command=()):
        driver = start_program(program, wrapper_command=wrapper_command)
        identity = {"config_file": cluster.client_config_file, "key_file": key_file, "client_name": "vm"}
        driver.call_method("open_client", **identity, agent_socket="", cache_directory=disk.mount_point)
        return driver

    return open_client


@pytest.fixture
def driver(open_driver, wrapper_command):
    """Has started from a durable cache."""
    first_driver = open_driver()
    first_driver.call_method("wait_until_fresh")
    first_driver.expect_clean_exit()
    return open_driver(wrapper_command=wrapper_command)


@pytest.fixture
def read_successor_epoch(cluster, open_driver, tmp_path):
    def read_epoch(program="client-driver", keeps_copy=False):
        cluster.kill_nodes()
        (mark_copy,) = list_mark_copies(tmp_path)
        if not keeps_copy:
            mark_copy.unlink()
        return open_driver(program).call_method("get_map")["epoch"]

    return read_epoch


def deliver_epochs(cluster, driver):
    """Returns the last of three new epochs that `driver` has seen."""
    return [driver.call_method("wait_for_epoch", epoch=advance_epoch(cluster))["epoch"] for _ in range(3)][-1]


@parametrize_wrapper
@parametrize_successor
def test_successor_has_the_last_epoch_without_quorum(cluster, disk, driver, read_successor_epoch, successor_program):
    epoch = deliver_epochs(cluster, driver)
    driver.kill_and_wait()
    assert read_successor_epoch(successor_program, keeps_copy=True) >= epoch


@parametrize_wrapper
def test_successor_without_the_copy_waits_for_a_confirmed_map(cluster, driver, open_driver, tmp_path):
    epoch = deliver_epochs(cluster, driver)
    driver.kill_and_wait()
    cluster.kill_nodes()
    (mark_copy,) = list_mark_copies(tmp_path)
    mark_copy.unlink()
    successor = open_driver()
    assert successor.call_method("get_map")["epoch"] == 0
    cluster.start()
    successor.call_method("wait_for_epoch", epoch=epoch)


@parametrize_wrapper
@parametrize_successor
def test_successor_has_no_map_after_a_kill_in_a_stall(cluster, disk, driver, read_successor_epoch, successor_program):
    disk.stall_writes()
    deliver_epochs(cluster, driver)
    driver.kill()
    disk.resume_writes()
    driver.wait()
    assert read_successor_epoch(successor_program) == 0


@parametrize_wrapper
def test_epoch_does_not_decrease_after_a_loss_of_unsynced_writes(cluster, disk, driver, read_successor_epoch):
    epoch = deliver_epochs(cluster, driver)
    driver.kill_and_wait()
    disk.discard_unsynced_writes()
    disk.remount_image()
    assert read_successor_epoch() in (0, epoch)


@parametrize_wrapper
def test_epoch_does_not_decrease_after_a_failure_of_all_writes(cluster, disk, driver, read_successor_epoch):
    subprocess.run(["sync", "--file-system", disk.mount_point], check=True)
    disk.discard_unsynced_writes()
    epoch = deliver_epochs(cluster, driver)
    driver.kill_and_wait()
    disk.remount_image()
    assert read_successor_epoch() in (0, epoch)
