"""Until the finalization, a revocation is acknowledged only once a majority has it where release 0.5 restores from."""

import subprocess

import pytest

from harness import wait_until
from harness.releases import OLD_PROGRAM, requires_release
from harness.restores import erase_member
from harness.tokens import create_token
from harness.upgrades import replace_program, switch_module

REVOCATION = {"type": "token.revoke", "name": "leaked"}

pytestmark = requires_release


def create_mixed_cluster(create_cluster, old_count):
    """Returns a cluster of three members, of which the first `old_count` run release 0.5, and a token's secret."""
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    for member in cluster.members[old_count:]:
        replace_program(member, "clustermapd")
    secret = create_token(cluster, "leaked", "admin")
    files = [member.directory / "tokens.bin" for member in cluster.members]
    wait_until(lambda: all(b"leaked" in file.read_bytes() for file in files), "the recorded token")
    return cluster, secret


def block_token_files(members):
    """Returns the paths of the files. A directory at each makes every write of it fail."""
    files = [member.directory / "tokens.bin" for member in members]
    for file in files:
        file.unlink()
        file.mkdir()
    return files


@pytest.mark.parametrize("old_count", [0, 1, 2])
@pytest.mark.parametrize("answering_index", [0, 2])
def test_member_that_fails_to_write_the_file_does_not_count(create_cluster, old_count, answering_index):
    cluster, _ = create_mixed_cluster(create_cluster, old_count)
    answering_member = cluster.members[answering_index]
    files = block_token_files(member for member in cluster.members if member is not answering_member)
    assert answering_member.send_command(REVOCATION, request_id="revocation").status == 504
    files[-1].rmdir()
    wait_until(lambda: answering_member.send_command(REVOCATION, request_id="revocation").status == 200, "the answer")
    assert b"leaked" not in files[-1].read_bytes()


def test_retry_without_quorum_acknowledges_no_unrecorded_revocation(create_cluster):
    cluster, secret = create_mixed_cluster(create_cluster, old_count=1)
    *failing_members, member = cluster.members
    block_token_files(failing_members)
    response = member.send_command(REVOCATION, request_id="revocation")
    assert response.status == 504 and "members 1, 2 have not confirmed" in response.json["error"]["message"]
    assert member.get("/v1/status", token=secret).status == 401
    fence = {"type": "blocklist.add", "address": "192.0.2.1"}
    assert member.send_command(fence, request_id="fence").status == 200
    cluster.kill_nodes(failing_members)
    wait_until(lambda: member.get("/v1/flags").json["stale"], "the loss of quorum")
    assert member.send_command(fence, request_id="fence").status == 200
    assert member.send_command(REVOCATION, request_id="revocation").status == 504


def test_previous_release_restores_a_revocation_from_the_file_of_this_one(create_cluster, tmp_path):
    cluster, secret = create_mixed_cluster(create_cluster, old_count=1)
    old_member, *new_members = cluster.members
    cluster.run_program("backup", "save", "--config", old_member.config_file, tmp_path / "backup")
    erase_member(old_member)
    cluster.apply_command(REVOCATION)
    for member in new_members:
        erase_member(member, keeps_side_files=True)
        member.program = OLD_PROGRAM
    inputs = ["--file", tmp_path / "backup", "--member-dir", new_members[0].directory]
    subprocess.run([OLD_PROGRAM, "backup", "restore", "--config", old_member.config_file, *inputs], check=True)
    assert cluster.start().get("/v1/pools", token=secret).status == 401


def test_member_acknowledges_its_own_removal_and_the_finalization_deletes_the_file(create_cluster):
    cluster, _ = create_mixed_cluster(create_cluster, old_count=1)
    removed_member = cluster.members.pop(0)
    try:
        assert removed_member.send_request("DELETE", f"/v1/members/{removed_member.id}").status == 200
    finally:
        removed_member.kill()
    assert all(b"member-1" in (member.directory / "revocations.bin").read_bytes() for member in cluster.members)
    switch_module(cluster.wait_for_leader())
    files = [member.directory / "tokens.bin" for member in cluster.members]
    wait_until(lambda: not any(file.exists() for file in files), "the deletion of tokens.bin")
