"""A rollback has forked a generation, and the branch without a fence has the higher epoch."""

import contextlib
import shutil
import signal
from types import SimpleNamespace

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.load import CommandSender
from harness.releases import PREVIOUS_RELEASE_DIRECTORY, requires_release
from harness.replica_connection import wait_for_warning
from harness.restores import erase_member, restore_cluster, run_restore, save_backup
from harness.subscribers import grant_client, send_hello
from integration.restore.support import (
    FENCE_COMMAND, boot_direct_daemon, copy_directory, list_items, start_direct_daemon, wait_for_restore, write_cache,
)

EXIT_REFUSED = 3
FENCE_REQUEST_ID = "first-branch-fence"
# PositionTable::kMaxAnswersPerGeneration.
MAX_ANSWER_COUNT = 8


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
        Clustermapctl(cluster).run_command(f"{FENCE_COMMAND} --wait-timeout 60 --request-id {FENCE_REQUEST_ID}")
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


def delete_map_of_daemon(fork):
    fork.daemon.process.kill()
    fork.daemon.process.wait()
    for file in (fork.cluster.directory / "cache-0" / fork.cluster.cluster_id).iterdir():
        if file.name.startswith(("snapshot", "deltas-")):
            file.unlink()


def test_high_water_mark_on_the_shorter_branch_is_a_conflict(fork):
    cluster = fork.cluster
    delete_map_of_daemon(fork)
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


def encode_generation(status):
    return "{number} {id}".format_map(status["generation"]).encode()


def try_send_position(member, credentials, status):
    """Answers with the epoch of `status`. False if the member's relay is not restoring yet."""
    position = {"generation": encode_generation(status), "epoch": status["epoch"]}
    position["hash"] = bytes.fromhex(status["hash"])
    report = {"restoring_generation": encode_generation(member.get_status())}
    connection = send_hello(member.cluster, member.subscriber_port, credentials, position=position)
    with contextlib.closing(connection):
        connection.send_request(positions=report | {"answers": [{"position": position}]})
        connection.send_request(positions=report)
        return "is restoring" in str(connection.receive_event())


def wait_for_daemon_answer(cluster):
    """Returns the first /v1/restore that includes it."""

    def try_read_restore():
        status = cluster.members[0].get("/v1/restore").json
        return status.get("missing_daemon_count") == 0 and status

    return wait_until(try_read_restore, "the answer of the daemon")


def test_answers_of_the_longer_branch_displace_no_conflict(fork):
    """Each client answers with an epoch of its own, as those with filtered maps do."""
    cluster = fork.cluster
    (member,) = cluster.members
    answers = []
    for index in range(MAX_ANSWER_COUNT):
        credentials = grant_client(cluster, f"vm{index}")
        list_items(cluster, "clients")
        answers.append((credentials, member.get_status()))
    restore_cluster(cluster, kept_members=cluster.members, finishes=False)
    wait_for_restore(cluster, "restoring")
    for credentials, status in answers:
        wait_until(lambda: try_send_position(member, credentials, status), "the answer of a client")
    fork.daemon.process.send_signal(signal.SIGCONT)
    assert [conflict["subscriber"] for conflict in wait_for_daemon_answer(cluster)["conflicts"]] == ["daemon 0"]


@requires_release
@mark_known_issue("T32", "a mark of release 0.6 has no hash, and its lower epoch counts as an ancestor")
def test_mark_of_the_previous_release_on_the_shorter_branch_keeps_the_restore_incomplete(fork):
    cluster = fork.cluster
    delete_map_of_daemon(fork)
    restore_cluster(cluster, kept_members=cluster.members, finishes=False)
    fork.host.start_reader(
        daemon_id=0,
        program=str(PREVIOUS_RELEASE_DIRECTORY / "bin/agent-reader"),
        socket_path=cluster.directory / "absent.sock",
        cache_directory=cluster.directory / "cache-0",
    )
    status = wait_for_daemon_answer(cluster)
    assert list_items(cluster, "blocklist") == []
    check_promise(not status["complete"], "it is complete without the fence")


@mark_known_issue("T33", "a backup that precedes a cache's snapshot counts as its ancestor")
def test_restore_from_a_cache_keeps_no_result_of_another_branch(fork, tmp_path):
    cluster = fork.cluster
    write_cache(cluster, tmp_path / "second-cache")
    arguments = ["--file", fork.first_inputs["--file"], "--cache", tmp_path / "second-cache"]
    restore_cluster(cluster, *arguments)
    Clustermapctl(cluster).run_command(f"{FENCE_COMMAND.removesuffix(' --wait')} --request-id {FENCE_REQUEST_ID}")
    check_promise(list_items(cluster, "blocklist") != [], "the retry is answered with `applied`, without the fence")


@mark_known_issue("S6", "the ancestry has the hashes of only the source's last 2,048 epochs")
def test_daemon_far_behind_on_the_shorter_branch_keeps_the_restore_incomplete(fork):
    cluster = fork.cluster
    with CommandSender(cluster, 0, cluster.admin_token) as sender:
        for index in range(2100):
            sender.resolve_command({"type": "attribute.set", "scope": "cluster", "key": "count", "value": str(index)})
    restore_cluster(cluster, kept_members=cluster.members, finishes=False)
    fork.daemon.process.send_signal(signal.SIGCONT)
    process = Clustermapctl(cluster).start_process("restore finish --wait-timeout 120")
    error = process.communicate()[1]
    assert process.returncode in (0, EXIT_REFUSED) and list_items(cluster, "blocklist") == [], error
    check_promise(process.returncode == EXIT_REFUSED, "the restore is complete without the confirmed fence")
