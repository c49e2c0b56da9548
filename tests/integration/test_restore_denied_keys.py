"""A restore and the deny list of certificate keys."""

import shutil

from harness import wait_until
from test_restore import list_items, run_backup_command, save_backup, write_cache
from test_restore_histories import copy_member, erase_machine, restore_member
from test_revocation import deny_key

KEY_HASHES = [digit * 64 for digit in "abc"]


def deny_key_hash(member, key_hash):
    assert member.send_request("POST", "/v1/revocations", {"key_sha256": key_hash}).status == 200


def test_earlier_files_revive_no_denial_that_the_source_has_lifted(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    lifted_hash, repeated_hash, kept_hash = KEY_HASHES
    for key_hash in KEY_HASHES:
        deny_key_hash(member, key_hash)
    write_cache(cluster, tmp_path / "cache")
    earlier_directory = copy_member(member, tmp_path / "earlier")
    cluster.start()
    for key_hash in (lifted_hash, repeated_hash):
        assert member.send_request("DELETE", f"/v1/revocations/{key_hash}").status == 200
    backup_file = save_backup(cluster, tmp_path / "backup")
    deny_key_hash(member, repeated_hash)
    member.kill()
    member.data_directory.rename(tmp_path / "lost-data")
    restore_member(cluster, "--file", backup_file, "--member-dir", earlier_directory, "--cache", tmp_path / "cache")
    cluster.start()
    assert [item["subject"] for item in list_items(cluster, "revocations")] == [repeated_hash, kept_hash]


def test_repeated_restore_revives_no_denial_that_the_source_has_lifted(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    deny_key_hash(member, KEY_HASHES[0])
    earlier_directory = copy_member(member, tmp_path / "earlier")
    cluster.start()
    assert member.send_request("DELETE", f"/v1/revocations/{KEY_HASHES[0]}").status == 200
    backup_file = save_backup(cluster, tmp_path / "backup")
    erase_machine(member)
    shutil.copytree(earlier_directory, member.directory, dirs_exist_ok=True)
    for _ in range(2):
        restore_member(cluster, "--file", backup_file)
    cluster.start()
    assert list_items(cluster, "revocations") == []


def test_restore_stops_if_the_key_of_its_member_is_denied(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    wait_until(lambda: deny_key(other_members[0], member.directory / "identity.pem").status == 200, "the denial")
    cluster.kill_nodes()
    erase_machine(member)
    options = ["--file", backup_file, "--member-dir", *(other.directory for other in other_members)]
    assert "certificate issue" in run_backup_command(member, "restore", *options, exit_code=1).stderr
    assert not (member.data_directory / "store").exists()

    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "member-1")
    run_backup_command(member, "restore", *options)
    for other in other_members:
        erase_machine(other)
    cluster.start()
    cluster.apply_command({"type": "flag.unset", "flag": "pause", "scope": "cluster"})
    assert len(list_items(cluster, "revocations")) == 1
