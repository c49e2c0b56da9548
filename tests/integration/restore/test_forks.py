"""A rollback has forked a generation, and the branch without a fence has the higher epoch."""

import shutil
import signal
from types import SimpleNamespace

import pytest

from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import wait_for_warning
from harness.restores import erase_member, restore_cluster, run_restore, save_backup
from integration.restore.support import (
    FENCE_COMMAND, boot_direct_daemon, copy_directory, list_items, start_direct_daemon, wait_for_restore, write_cache,
)

EXIT_REFUSED = 3


@pytest.fixture
def fork(create_cluster, tmp_path):
    """The paused daemon, and the inputs `first_inputs`, have the first branch. The running member has the second."""
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    with Host(cluster, "host-1") as host:
        host.agent.stop()
        daemon = boot_direct_daemon(host, 0)
        cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
        member.terminate()
        copy_directory(member, tmp_path / "snapshot")
        cluster.start()
        Clustermapctl(cluster).run_command(f"{FENCE_COMMAND} --wait-timeout 60")
        first_inputs = {"--cache": tmp_path / "cache", "--file": tmp_path / "first", "--member-dir": tmp_path / "store"}
        write_cache(cluster, first_inputs["--cache"])
        save_backup(cluster, first_inputs["--file"])
        first_epoch, _ = cluster.wait_for_convergence()
        daemon.process.send_signal(signal.SIGSTOP)
        member.terminate()
        copy_directory(member, first_inputs["--member-dir"])

        erase_member(member)
        shutil.copytree(tmp_path / "snapshot", member.directory, dirs_exist_ok=True)
        cluster.run_program("member", "adopt", "--config", member.config_file)
        cluster.start()
        epoch = 0
        while epoch < first_epoch + 5:
            command = {"type": "attribute.set", "scope": "cluster", "key": "epoch", "value": str(epoch)}
            epoch = cluster.apply_command(command)["epoch"]
        yield SimpleNamespace(cluster=cluster, host=host, daemon=daemon, first_inputs=first_inputs)
        daemon.process.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("second_input", ["store", "backup"])
def test_operator_selects_among_the_branches_of_the_inputs(fork, tmp_path, second_input):
    cluster = fork.cluster
    (member,) = cluster.members
    arguments = ["--file", save_backup(cluster, tmp_path / "second")] if second_input == "backup" else []
    erase_member(member) if second_input == "backup" else member.terminate()
    for option, path in fork.first_inputs.items():
        message = run_restore(member, *arguments, option, path, exit_code=1).stderr
        assert "different branches" in message and str(path) in message

    source = fork.first_inputs["--file"]
    arguments += ["--file", source, "--source", source, "--ignore-newer-inputs"]
    assert "discarded" in restore_cluster(cluster, *arguments, kept_members=[member], finishes=False)["warnings"]
    assert len(list_items(cluster, "blocklist")) == 1


@pytest.mark.parametrize("source", ["store", "cache"])
def test_daemon_on_the_shorter_branch_keeps_the_restore_incomplete(fork, tmp_path, source):
    """The new cache has no earlier epochs, so nothing shows whether it descends from the daemon's."""
    cluster = fork.cluster
    arguments = []
    if source == "cache":
        arguments = ["--file", save_backup(cluster, tmp_path / "second"), "--cache", tmp_path / "second-cache"]
        write_cache(cluster, tmp_path / "second-cache")
    restore_cluster(cluster, *arguments, kept_members=cluster.members if source == "store" else (), finishes=False)
    fork.daemon.process.send_signal(signal.SIGCONT)
    if source == "store":
        assert wait_for_restore(cluster, "conflicts")["conflicts"][0]["subscriber"] == "daemon 0"
    message = Clustermapctl(cluster).run_command("restore finish --wait-timeout 60", EXIT_REFUSED).stderr
    assert ("does not descend from" if source == "store" else "lacks the hash of epoch") in message


def test_high_water_mark_on_the_shorter_branch_is_a_conflict(fork):
    cluster = fork.cluster
    fork.daemon.process.kill()
    fork.daemon.process.wait()
    for file in (cluster.directory / "cache-0" / cluster.cluster_id).iterdir():
        if file.name.startswith(("snapshot", "deltas-")):
            file.unlink()
    restore_cluster(cluster, kept_members=cluster.members, finishes=False)
    start_direct_daemon(fork.host, 0)
    assert wait_for_restore(cluster, "conflicts")["conflicts"][0]["subscriber"] == "daemon 0"


def test_recorded_claim_shows_the_other_branch_without_an_answer(fork):
    cluster = fork.cluster
    (member,) = cluster.members
    fork.daemon.process.send_signal(signal.SIGCONT)
    wait_for_warning(member, "data_lost")
    fork.daemon.process.kill()
    member.terminate()
    summary = restore_cluster(cluster, kept_members=[member], finishes=False)
    assert "daemon:0 holds epoch" in summary["warnings"]
    assert "changes are discarded" in member.get("/v1/restore").json["summary"]
