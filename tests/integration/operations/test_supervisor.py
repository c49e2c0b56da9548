import contextlib
import os
import shutil
import signal
import socket
import time

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.power_loss import mount_loop_disk, requires_root
from harness.stability import expect_stable_cluster


def test_each_role_restarts_alone(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    roles = ["replica", "canary", "gateway", "relay", "controller"]
    for role in roles:
        other_process_ids = {other: member.find_process_ids(other) for other in roles if other != role}
        (process_id,) = member.find_process_ids(role)
        os.kill(process_id, signal.SIGKILL)

        wait_until(lambda: member.find_process_ids(role) not in ([], [process_id]), f"a new {role} process")
        wait_until(lambda: member.get_status().get("restart_counts", {}).get(role) == 1, f"the count of {role}")
        command = {"type": "pool.create", "name": role, "pg_count": 8, "size": 3}
        wait_until(lambda: member.send_command(command, request_id=role).status == 200, "an applied command")
        assert {other: member.find_process_ids(other) for other in other_process_ids} == other_process_ids


def test_roles_end_when_the_supervisor_is_killed(create_cluster):
    member = create_cluster(member_count=1).members[0]
    assert member.find_process_ids("worker", parent_role="replica")
    member.process.kill()
    wait_until(lambda: not member.find_process_ids(), "exit of every role")


def test_the_directory_of_a_stopped_member_can_be_copied(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    cluster.members[0].terminate()
    copy_directory = shutil.copytree(cluster.directory / "member-1", tmp_path / "copy")
    assert (copy_directory / "data").is_dir()


def test_relay_process_count_follows_the_cpu_affinity(create_cluster):
    cluster = create_cluster(member_count=1, start=False, settings={"relay": {}})
    cluster.members[0].start(command_prefix=["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))])
    cluster.wait_for_leader()
    assert len(cluster.members[0].find_process_ids("relay")) == 1


def test_hung_roles_are_restarted_and_a_hung_canary_is_reported(create_cluster):
    cluster = create_cluster(member_count=3, settings={"relay": {"process_count": 1}})
    observer = cluster.wait_for_leader()
    stale_member, hung_member = (member for member in cluster.members if member is not observer)
    roles = ["replica", "canary", "gateway", "relay", "controller"]
    ctl = Clustermapctl(cluster)
    ctl.run_command("member wait")
    for member, role in [(stale_member, "canary"), *((hung_member, role) for role in roles)]:
        os.kill(member.find_process_ids(role)[0], signal.SIGSTOP)
    command = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3}
    wait_until(lambda: observer.send_command(command, request_id="pool").status == 200, "an applied command")

    def list_stale_member_ids():
        return [item["member_id"] for item in observer.get_status()["health"] if item["code"] == "relay_stale"]

    def list_restarted_roles(member):
        return {role for role, count in member.get_status()["restart_counts"].items() if count}

    assert wait_until(list_stale_member_ids, "the warning relay_stale") == [stale_member.id]
    ctl.run_command("member wait --wait-timeout 120")
    assert list(map(list_restarted_roles, [observer, stale_member, hung_member])) == [set(), {"canary"}, set(roles)]


@requires_root
def test_role_restarts_while_the_disk_stalls(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False, settings={"relay": {"process_count": 1}})
    (member,) = cluster.members
    with mount_loop_disk(member.directory, tmp_path / "disk.img") as disk:
        cluster.start()
        disk.stall_writes()
        for _ in range(2):
            process_id = member.find_process_ids("relay")[0]
            os.kill(process_id, signal.SIGKILL)
            wait_until(lambda: set(member.find_process_ids("relay")) - {process_id}, "the relay's restart")
        disk.resume_writes()
        wait_until(lambda: member.get_status()["restart_counts"]["relay"] == 2, "the restart count")
        member.kill()


@requires_root
@pytest.mark.parametrize("directory_name", ["", "run"])
def test_health_reports_a_full_file_system_outside_the_data_directory(create_cluster, tmp_path, directory_name):
    cluster = create_cluster(member_count=1, start=False)
    (member,) = cluster.members
    directory = member.directory / directory_name
    (tmp_path / "data").mkdir()
    shutil.rmtree(member.data_directory, ignore_errors=True)
    member.data_directory.symlink_to(tmp_path / "data")

    def list_messages():
        return [item["message"] for item in member.get_status()["health"] if f" {directory} " in item["message"]]

    with mount_loop_disk(directory, tmp_path / "disk.img"):
        cluster.start()
        assert not list_messages()
        with (directory / "padding").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - (512 << 10))
        (message,) = wait_until(list_messages, "the warning disk_low")
        assert message == f"member 1: the disk of {directory} has 0 MiB free"
        (directory / "padding").unlink()
        wait_until(lambda: not list_messages(), "the end of the warning")
        member.kill()


def kill_old_processes(process_ids, start_times, uptime_s):
    """Kills those that have run for `uptime_s` since the call that added them to `start_times`."""
    for process_id in process_ids:
        if start_times.setdefault(process_id, time.monotonic()) + uptime_s <= time.monotonic():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)


def test_health_reports_roles_in_a_crash_loop(create_cluster):
    cluster = create_cluster(member_count=3, settings={"relay": {"process_count": 1}})
    leader = cluster.wait_for_leader()
    member = next(member for member in cluster.members if member is not leader)
    relay = cluster.add_relay("edge", "--upstream", f"127.0.0.1:{leader.subscriber_port}")
    relay.start()
    unreported_roles = {
        "relay edge": (relay, "relay"),
        f"a relay process of member {member.id}": (member, "relay"),
        f"the gateway of member {member.id}": (member, "gateway"),
        "the leader's controller": (leader, "controller"),
    }
    start_times = {}

    def kill_unreported_roles():
        messages = [warning["message"] for warning in leader.get_status()["health"]]
        for subject, (node, role) in list(unreported_roles.items()):
            kill_old_processes(set(node.find_process_ids(role)) - {node.process.pid}, start_times, 1.6)
            if any(message.startswith(subject) for message in messages):
                del unreported_roles[subject]
        return not unreported_roles

    wait_until(kill_unreported_roles, "a warning for each role", 90)


def test_member_wait_fails_while_a_relay_process_restarts(create_cluster):
    cluster = create_cluster(member_count=1, settings={"relay": {"process_count": 1}})
    with Clustermapctl(cluster).start_process("member wait --wait-timeout 7") as process:

        def kill_relay_and_poll():
            kill_old_processes(cluster.members[0].find_process_ids("relay"), {}, 0)
            return process.poll() is not None

        wait_until(kill_relay_and_poll, "the exit of `member wait`")
    assert process.returncode != 0


def test_slow_start_extends_the_timeout_of_the_service_manager(create_cluster, tmp_path, monkeypatch):
    (member,) = create_cluster(member_count=1, start=False).members
    # Each role blocks while it opens this file, as the replica does while it opens a large store.
    blocking_file = member.directory / "run" / "quarantine"
    blocking_file.parent.mkdir()
    os.mkfifo(blocking_file)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(tmp_path / "notify"))
        manager.settimeout(60)
        monkeypatch.setenv("NOTIFY_SOCKET", str(tmp_path / "notify"))
        member.start()
        assert [manager.recv(100) for _ in range(2)] == [b"EXTEND_TIMEOUT_USEC=90000000"] * 2
        with blocking_file.open("r+b", buffering=0):
            blocking_file.unlink()
        wait_until(lambda: manager.recv(100) == b"READY=1", "the end of the start")


def test_sighup_ends_no_process_of_a_member_or_an_agent(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host") as host, expect_stable_cluster(cluster):
        reader = host.attach_client("vm")
        cluster.members[0].send_signal(signal.SIGHUP)
        host.agent.send_signal(signal.SIGHUP)
        reader.wait_for_epoch(host.grant_client("later"))
        assert host.agent.process.poll() is None


@requires_root
def test_warning_that_names_a_path_which_is_not_utf_8_keeps_the_member_in_service(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    (member,) = cluster.members
    link = member.directory.with_name(os.fsdecode(b"m\xe9mbre"))
    link.symlink_to(member.directory)
    member.config_file = link / member.config_file.name
    # The disk is small enough for the warning disk_low.
    with mount_loop_disk(member.data_directory, tmp_path / "disk.img"), contextlib.ExitStack() as stack:
        stack.callback(cluster.kill_nodes)
        cluster.start()
        wait_until(lambda: "m?mbre/data" in str(member.get_status().get("health")), "the warning")
        cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "later"})
