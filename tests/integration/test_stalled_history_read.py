"""One read of history stalls on the leader's disk."""

import contextlib
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.floods import make_batch
from harness.known_issues import check_promise, mark_known_issue
from harness.replica_connection import make_daemon_command, read_replica_status
from harness.upgrades import transfer_leadership


def read_audit_trail(member):
    assert member.get("/v1/commands?limit=100").status == 200


def save_backup(member):
    member.cluster.run_program("backup", "save", "--config", member.config_file, member.cluster.directory / "backup")


def send_snapshot(member):
    receiver = member.cluster.members[2]
    receiver.kill()
    shutil.rmtree(receiver.data_directory)
    receiver.start()
    wait_until(lambda: "snapshot_installed" in receiver.log_file.read_text(), "the snapshot")


def retry_command(member):
    with contextlib.suppress(OSError):
        member.send_command(make_daemon_command(1), request_id="batch-0")


@pytest.mark.parametrize(
    "read_history",
    [
        read_audit_trail,
        save_backup,
        send_snapshot,
        pytest.param(retry_command, marks=mark_known_issue("a request id is looked up on the event loop")),
    ],
)
def test_stalled_history_read_causes_no_election(create_cluster, tmp_path, read_history):
    settings = {"election_timeout_ms": 4000, "retained_log_bytes": 2000}
    cluster = create_cluster(member_count=3, settings={"replica": settings})
    leader, follower, _ = cluster.members
    for batch_index in range(10):
        fence = {"type": "blocklist.add", "client": f"vm{batch_index}"}
        batch = make_batch([fence | {"instance_id": f"{index:0128}"} for index in range(200)])
        cluster.apply_command(batch, request_id=f"batch-{batch_index}")
    cluster.wait_for_convergence()
    # The restart moves the history from memory to a table file. Nothing has read the audit trail since.
    leader.terminate()
    library = BINARY_DIRECTORY.parent / "test-bin/libstalled_read.so"
    variables = [f"LD_PRELOAD={library}", f"STALLED_READ_DIRECTORY={tmp_path}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    leader.start(command_prefix=["env", *variables])
    cluster.wait_for_leader()

    def transfer_and_get_ballot():
        transfer_leadership(leader)
        status = read_replica_status(follower)
        return status.leader_id == leader.id and status.ballot

    ballot = wait_until(transfer_and_get_ballot, f"a ballot of member {leader.id}")
    (tmp_path / "armed").touch()
    with ThreadPoolExecutor(1) as executor:
        try:
            read = executor.submit(read_history, leader)
            wait_until(lambda: (tmp_path / "stalled").exists() or read.done(), "the stall or the end of the read")
            command = make_daemon_command(0)
            wait_until(lambda: follower.send_command(command, request_id="write").status == 200, "a write")
            new_ballot = read_replica_status(follower).ballot
        finally:
            for name in ("armed", "stalled"):
                (tmp_path / name).unlink(missing_ok=True)
    read.result()
    check_promise(new_ballot == ballot, f"the ballot changed from {ballot} to {new_ballot}")
