"""The library and the agent at the limits of descriptors, threads, file sizes and disk space."""

import os
import resource
import signal
import subprocess

import pytest

from harness import wait_until
from harness.agents import Host
from harness.epochs import advance_epoch
from harness.known_issues import is_reached_within
from harness.library import ClientError
from harness.power_loss import requires_root


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def open_options(cluster, open_client, key_file):
    return {"config_file": cluster.client_config_file, "key_file": key_file, "client_name": "vm", "agent_socket": ""}


@pytest.fixture
def full_disk(tmp_path):
    """A file system whose only inode is its root."""
    mount_point = tmp_path / "disk"
    mount_point.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "nr_inodes=1", "none", mount_point], check=True)
    yield mount_point
    subprocess.run(["umount", "--lazy", mount_point], check=True)


def set_descriptor_limit(process, limit):
    resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (limit, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))


def wait_for_error(driver, text):
    wait_until(lambda: text in driver.call_method("get_status")["error_message"], f"an error with {text!r}", 20)


def test_deny_list_applies_without_a_free_descriptor(cluster, open_client):
    deny_list = cluster.ca_file.parent / "denied_keys.txt"
    driver = open_client(agent_socket="")
    driver.call_method("wait_until_fresh")
    # Descriptors 3 and 4 stay open for the client's lifetime, so none is free even after a link has closed.
    set_descriptor_limit(driver, 5)
    deny_list.write_text(cluster.members[0].get_status()["members"][0]["key_sha256"] + "\n")
    wait_until(lambda: not driver.call_method("get_status")["is_connected"], "the end of the connection", 20)
    set_descriptor_limit(driver, 1024)
    wait_for_error(driver, "on the local deny list")


@pytest.mark.parametrize(("limit", "stays_connected"), [(5, True), (3, False)], ids=["readable", "unreadable"])
def test_other_key_on_the_deny_list_disconnects_only_while_it_is_unreadable(
    cluster, open_client, limit, stays_connected
):
    driver = open_client(agent_socket="")
    driver.call_method("wait_until_fresh")
    set_descriptor_limit(driver, limit)
    (cluster.ca_file.parent / "denied_keys.txt").write_text("a" * 64 + "\n")
    timeout_s = 4 if stays_connected else 20
    assert is_reached_within(lambda: not driver.call_method("get_status")["is_connected"], timeout_s) != stays_connected
    set_descriptor_limit(driver, 1024)
    driver.call_method("wait_for_epoch", epoch=advance_epoch(cluster))


def test_constructor_reports_a_lack_of_descriptors_as_io_error(start_program, open_options):
    for limit in range(4, 32):
        driver = start_program("client-driver", wrapper_command=["prlimit", f"--nofile={limit}"])
        try:
            driver.call_method("open_client", **open_options)
        except ClientError as error:
            assert str(error).startswith("io_error"), limit
        else:
            assert limit > 4
            return
    pytest.fail("no limit was sufficient")


def test_constructor_reports_a_lack_of_threads_as_io_error(start_program, open_options):
    # A thread's stack has the size of RLIMIT_STACK, and counts as data.
    driver = start_program("client-driver", wrapper_command=["prlimit", f"--stack={1 << 30}", f"--data={1 << 29}"])
    with pytest.raises(ClientError, match="^io_error"):
        driver.call_method("open_client", **open_options)


def test_failed_save_of_a_key_can_be_repeated(start_program, key_file):
    with pytest.raises(ClientError, match="^io_error"):
        start_program("client-driver", wrapper_command=["prlimit", "--fsize=0"]).call_method(
            "generate_key", key_file=key_file
        )
    start_program("client-driver").call_method("generate_key", key_file=key_file)


@requires_root
def test_client_starts_on_a_full_cache_disk(cluster, start_program, open_options, full_disk):
    driver = start_program("client-driver")
    driver.call_method("open_client", **open_options, cache_directory=full_disk)
    epoch = driver.call_method("wait_for_epoch", epoch=advance_epoch(cluster))["epoch"]
    assert driver.call_method("get_status")["cache_error"]

    subprocess.run(["mount", "-o", "remount,nr_inodes=64", full_disk], check=True)
    wait_until((full_disk / cluster.cluster_id / "snapshot").exists, "the cache's snapshot")
    driver.expect_clean_exit()
    cluster.kill_nodes()
    driver = start_program("client-driver")
    driver.call_method("open_client", **open_options, cache_directory=full_disk)
    assert driver.call_method("get_map")["epoch"] >= epoch


@requires_root
def test_agent_starts_on_a_full_cache_disk(cluster, full_disk):
    with Host(cluster, "host0") as host:
        host.agent.stop()
        host.agent.state_directory = full_disk / "agent"
        host.agent.start()
        reader = host.attach_client("vm")
        reader.wait_for_epoch(advance_epoch(cluster))
        assert reader.call_method("get_status")["uses_agent"]

        subprocess.run(["mount", "-o", "remount,nr_inodes=64", full_disk], check=True)
        wait_until((full_disk / "agent" / cluster.cluster_id / "snapshot").exists, "the cache's snapshot")


@requires_root
def test_paused_subscribers_do_not_detach_a_running_one(cluster):
    with Host(cluster, "host0") as host:
        # The kernel counts descriptors in flight for each user, and exempts root.
        user_id = 1_000_000 + os.getpid()
        prefix = ["prlimit", "--nofile=128", "setpriv", f"--reuid={user_id}"]
        prefix += ["--inh-caps=+dac_override,+fowner", "--ambient-caps=+dac_override,+fowner"]
        command = host.agent.make_command()
        host.agent.stop()
        host.agent.make_command = lambda program: [*prefix, *command]
        host.agent.start()
        host.grant_client("vm")
        host.attach_client("revoked")
        for reader in [host.start_reader(client_name="vm").wait_until_attached() for _ in range(56)]:
            reader.process.send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, reader.process.pid, os.WSTOPPED)
        running_reader = host.attach_client("vm")  # The last to get a generation.
        cluster.apply_command({"type": "client.revoke", "name": "revoked"})  # Starts a generation.
        running_reader.wait_for_epoch(advance_epoch(cluster))
        assert not is_reached_within(lambda: not running_reader.call_method("get_status")["uses_agent"], 5)
