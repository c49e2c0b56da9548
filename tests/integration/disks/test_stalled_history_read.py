"""One read of history stalls on the leader's disk."""

import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.floods import make_batch
from harness.replica_connection import ReplicaConnection, create_daemons, make_daemon_command, read_replica_status
from harness.upgrades import transfer_leadership


def restart_with_stalled_reads(member, tmp_path):
    member.terminate()
    library = BINARY_DIRECTORY.parent / "test-bin/libstalled_read.so"
    variables = [f"LD_PRELOAD={library}", f"STALLED_READ_DIRECTORY={tmp_path}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    member.start(command_prefix=["env", *variables])
    member.cluster.wait_for_leader()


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
    response = member.send_command(make_daemon_command(1), request_id="batch-0")
    assert response.json["error"]["code"] == "request_id_reused"


@pytest.mark.parametrize("read_history", [read_audit_trail, save_backup, send_snapshot, retry_command])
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
    restart_with_stalled_reads(leader, tmp_path)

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
    assert new_ballot == ballot


def test_trimming_reads_no_table_file_on_the_event_loop(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_epochs": 120, "retained_results": 120}})
    (member,) = cluster.members
    create_daemons(cluster, range(100))
    restart_with_stalled_reads(member, tmp_path)
    (tmp_path / "armed").touch()

    def is_trimmed():
        if (tmp_path / "stalled").exists():
            return True
        member.send_command({"type": "attribute.set", "scope": "cluster", "key": "k", "value": os.urandom(4).hex()})
        status = read_replica_status(member)
        return status.metrics["store_retained_epochs"] < status.epoch - 100

    wait_until(is_trimmed, "the trimming of the epochs before the restart")
    assert (tmp_path / "armed").exists()


def test_relay_catch_up_reads_no_table_file_on_the_event_loop(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    first_status = read_replica_status(member)
    epoch = create_daemons(cluster, range(20))["epoch"]
    restart_with_stalled_reads(member, tmp_path)
    # The member's own relays would read the epochs into the cache.
    for process_id in wait_until(lambda: member.find_process_ids("relay"), "the relays"):
        os.kill(process_id, signal.SIGSTOP)
    (replica_id,) = member.find_process_ids("replica")
    os.kill(replica_id, signal.SIGKILL)
    wait_until(lambda: member.log_file.read_text().count("replica_started") == 3, "the restart of the replica")
    wait_until(lambda: read_replica_status(member).quorum, "a quorum")
    (tmp_path / "armed").touch()
    with ReplicaConnection(member, "RELAY") as connection:
        connection.send_request(subscribe={"sections": 7, "epoch": first_status.epoch, "hash": first_status.hash})
        while connection.receive_event("update").delta.epoch < epoch:
            pass
    assert (tmp_path / "armed").exists()


def test_stalled_members_file_does_not_block_the_event_loop(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    members_file = member.directory / "members.bin"
    wait_until(members_file.exists, "the recorded members")
    create_daemons(cluster, [0])
    # Each write first reads the file, and opening a FIFO blocks.
    members_file.unlink()
    os.mkfifo(members_file)
    added = cluster.create_member()
    assert member.send_request("POST", "/v1/members", {"id": added.id, "address": added.address}).status == 200
    descriptor = wait_until(lambda: os.open(members_file, os.O_WRONLY | os.O_NONBLOCK), "a reader of members.bin")
    try:
        assert member.send_command(make_daemon_command(1)).status == 200
    finally:
        os.close(descriptor)
