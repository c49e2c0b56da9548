"""The library and its application's process: exit, fork(), standard output, and files that change."""

import contextlib
import os
import shutil
import signal
import subprocess

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host
from harness.library import ClientError
from harness.subscribers import create_daemon


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def config_file(cluster, tmp_path):
    """The client's own copy, beside its own ca.pem."""
    for name in ("ca.pem", "admin.token"):
        shutil.copy(cluster.directory / name, tmp_path)
    text = cluster.client_config_file.read_text().replace(str(cluster.directory), str(tmp_path))
    (tmp_path / "client.toml").write_text(text)
    return tmp_path / "client.toml"


def test_client_in_a_global_variable_is_destroyed_at_exit(cluster, open_client, key_file):
    for _ in range(10):
        subprocess.run([BINARY_DIRECTORY / "global-client", cluster.client_config_file, key_file], check=True)


@pytest.mark.parametrize("program", ["exit-handler-client", "forking-client"])
def test_library_is_safe_during_exit_and_fork(cluster, open_client, key_file, program):
    with Host(cluster, "host0") as host:
        host.attach_client("other")
        for agent_socket in ("", host.agent.socket_path):
            command = [BINARY_DIRECTORY / program, cluster.client_config_file, key_file, agent_socket]
            assert subprocess.run(command, timeout=90).returncode == 0, f"agent_socket={agent_socket}"


@pytest.mark.parametrize("mode", ["clustermap", "openssl", "application"])
def test_fork_during_the_exit_of_a_thread_leaves_the_library_no_held_lock(cluster, open_client, key_file, mode):
    command = [BINARY_DIRECTORY / "exiting-thread-client", cluster.client_config_file, key_file, mode]
    assert subprocess.run(command, timeout=90).returncode == 0


def test_trial_runs_no_fork_handler(cluster, open_client, key_file, tmp_path):
    command = [BINARY_DIRECTORY / "fork-handler-client", cluster.client_config_file, key_file, tmp_path]
    assert subprocess.run(command, timeout=90).returncode == 0


def test_forked_child_keeps_neither_the_cache_lock_nor_the_session(cluster, open_client, tmp_path):
    with Host(cluster, "host0") as host:
        options = {"cache_directory": tmp_path / "cache", "agent_socket": host.agent.socket_path}
        parent = open_client(**options)
        parent.call_method("wait_until_fresh")

        def has_session():
            sessions = cluster.members[0].get("/v1/sessions").json["items"]
            return parent.instance_id in [session["instance_id"] for session in sessions]

        wait_until(has_session, "the session")
        host.callback(os.kill, parent.call_method("fork_idle_child"), signal.SIGKILL)
        parent.kill_and_wait()
        open_client(**options).call_method("wait_until_fresh")
        wait_until(lambda: not has_session(), "the end of the session")


def test_second_fork_keeps_the_descriptors_that_the_child_has_opened(open_client, tmp_path):
    assert open_client(cache_directory=tmp_path / "cache").call_method("fork_twice")


@pytest.mark.parametrize("restarts_agent", [True, False], ids=["attached", "direct"])
def test_running_client_keeps_its_deny_list_if_the_file_turns_malformed(
    cluster, open_client, config_file, restarts_agent
):
    """A line of the library on standard output would also break the driver's answers."""
    with Host(cluster, "host0") as host:
        options = {"config_file": config_file, "agent_socket": host.agent.socket_path}
        driver = open_client(**options)
        driver.call_method("wait_until_fresh")
        (config_file.parent / "denied_keys.txt").write_text("a" * 63 + "\n")
        host.agent.stop()
        if restarts_agent:
            host.agent.start()
        driver.call_method("wait_for_epoch", epoch=host.grant_client("other"), timeout_ms=30_000)
        wait_until(lambda: driver.call_method("uses_agent") == restarts_agent, "the source")
        with pytest.raises(ClientError, match="invalid_argument: .*denied_keys.txt: line 1"):
            open_client(**options)


def test_library_writes_nothing_to_standard_output(cluster, open_client, config_file):
    driver = open_client(config_file=config_file)
    driver.call_method("wait_until_fresh")
    with (config_file.parent / "ca.pem").open("a") as file:
        file.write("\n")
    key_sha256 = subprocess.check_output(
        "openssl x509 -pubkey -noout | openssl pkey -pubin -outform DER | sha256sum | cut -c 1-64",
        shell=True,
        input=(cluster.members[0].config_file.parent / "identity.pem").read_bytes(),
    )
    # The denial shows that the library has reloaded its files.
    (config_file.parent / "denied_keys.txt").write_bytes(key_sha256)
    while driver.call_method("get_status")["is_connected"]:
        with contextlib.suppress(ClientError):
            driver.call_method("wait_for_epoch", epoch=1 << 40, timeout_ms=100)
    driver.stdin.close()
    assert driver.stdout.read() == ""


def test_process_that_missed_its_own_boot_does_not_take_the_id_back(cluster):
    def get_instance_id():
        return cluster.members[0].get("/v1/daemons/1").json["item"].get("instance_id")

    with Host(cluster, "host0") as host:
        create_daemon(cluster, 1, host="host0", public_key=host.public_key)
        first, second = (host.start_reader(daemon_id=1, instance_id=name) for name in ("first", "second"))
        for reader in (first, second):
            reader.wait_until_attached()
        # The notice waits in the agent's socket, so the process is paused before its boot.
        host.agent.send_signal(signal.SIGSTOP)
        first.call_method("boot_daemon")
        first.call_method("get_status")
        first.process.send_signal(signal.SIGSTOP)
        host.agent.send_signal(signal.SIGCONT)
        wait_until(lambda: get_instance_id() == "first", "the first boot")
        second.call_method("boot_daemon")
        second.wait_for_status(is_up=True)
        first.process.send_signal(signal.SIGCONT)
        wait_until(lambda: get_instance_id() == "first" or first.call_method("get_status")["is_replaced"], "a result")
        assert get_instance_id() == "second"


def test_boot_on_a_stale_map_that_lacks_two_earlier_boots_completes(cluster):
    with Host(cluster, "host0") as host:
        host.boot_daemon(1).process.kill()
        host.agent.stop()
        for _ in range(2):
            with host.start_reader(daemon_id=1, socket_path=host.agent.directory / "absent") as reader:
                reader.call_method("boot_daemon")
                reader.wait_for_status(is_up=True)
        cluster.kill_nodes()
        host.agent.start()
        reader = host.start_reader(daemon_id=1)
        reader.wait_for_status(uses_agent=True)
        reader.call_method("boot_daemon")
        cluster.start()
        wait_until(lambda: any(reader.call_method("get_status")[key] for key in ("is_up", "is_replaced")), "a result")
        assert reader.call_method("get_status")["is_up"]
