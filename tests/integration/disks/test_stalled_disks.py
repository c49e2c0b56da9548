"""A member whose disk takes no write follows the log, but counts neither as current nor toward a quorum."""

import hashlib

import pytest

from harness import wait_until
from harness.power_loss import mount_loop_disk, requires_root
from harness.replica_connection import ReplicaConnection, make_local_command, read_replica_status, wait_for_warning

pytestmark = requires_root


def create_token(cluster, name):
    token_sha256 = hashlib.sha256(name.encode()).hexdigest()
    command = {"type": "token.create", "name": name, "role": "admin", "token_sha256": token_sha256}
    return cluster.apply_command(command)["log_index"]


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3, start=False)


@pytest.fixture
def disk(cluster, tmp_path):
    """Starts the cluster with member 1 as its leader, and returns the disk of member 3."""
    with mount_loop_disk(cluster.members[2].data_directory, tmp_path / "disk.img") as disk:
        cluster.start()

        def transfer_leadership():
            cluster.members[0].send_request("POST", "/v1/leader/transfer", {"member_id": 1})
            return cluster.wait_for_leader().id == 1

        wait_until(transfer_leadership, "member 1 to lead")
        yield disk


def test_revoked_token_reads_no_later_command(cluster, disk):
    member = cluster.members[2]
    creation_index = create_token(cluster, "leaked")
    wait_until(lambda: member.get("/v1/commands?consistency=linearizable", token="leaked").status == 200, "the token")
    disk.stall_writes()
    cluster.apply_command({"type": "token.revoke", "name": "leaked"})
    later_index = create_token(cluster, "later")
    wait_until(
        lambda: read_replica_status(member).metrics["replica_installed_command_index"] >= later_index,
        "the later command on the stalled member",
    )
    for order in ("asc", "desc"):
        page = member.get(f"/v1/commands?order={order}", token="leaked").json
        assert creation_index <= max(item["log_index"] for item in page["items"]) < later_index
        assert page["next_cursor"] is None
    disk.resume_writes()
    wait_until(lambda: member.get(f"/v1/commands?since={later_index}").json["items"], "the later command in the list")


def test_key_denial_does_not_rely_on_a_stalled_voter(cluster, disk):
    leader = cluster.members[0]
    key_sha256 = wait_until(lambda: read_replica_status(leader).members[1].key_sha256, "the key of member 2")
    disk.stall_writes()
    create_token(cluster, "unsynced")
    wait_until(lambda: not read_replica_status(cluster.members[2]).quorum, "the end of the stalled member's quorum")

    def deny_key():
        answer = leader.send_request("POST", "/v1/revocations", {"key_sha256": key_sha256}).json
        assert answer["status"] == "refused"
        return answer["error"]["code"]

    wait_until(lambda: deny_key() == "would_lose_quorum", "the final refusal")


def test_health_names_the_stalled_disk_that_a_majority_needs(cluster, disk):
    leader, stopped_member, stalled_member = cluster.members
    create_token(cluster, "synced")
    wait_until(lambda: stalled_member.get("/v1/commands?consistency=linearizable").status == 200, "a synced seal")
    stopped_member.kill()
    disk.stall_writes()
    with ReplicaConnection(leader, "ADMIN") as connection:
        command = make_local_command(b'{"type": "flag.set", "flag": "noout"}')
        connection.send_request(tag=1, submit={"commands": [command]})
        wait_until(
            lambda: read_replica_status(stalled_member).metrics["replica_unresolved_commands"] > 0,
            "the command on the stalled member",
        )
    wait_for_warning(stalled_member, "slow_disk")
