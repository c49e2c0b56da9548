"""A restore and the deny list of certificate keys."""

import json
import shutil
import uuid

from harness import wait_until
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from integration.restore.test_restore import list_items, restore_cluster, run_backup_command, save_backup, write_cache
from integration.restore.test_restore_histories import copy_member, erase_machine, restore_member
from integration.security.test_revocation import deny_key

KEY_HASHES = [digit * 64 for digit in "abc"]


def deny_key_hash(member, key_hash):
    assert member.send_request("POST", "/v1/revocations", {"key_sha256": key_hash}).status == 200


def list_subjects(cluster):
    return [item["subject"] for item in list_items(cluster, "revocations")]


def wait_for_recorded_denials(cluster, key_hashes):
    """Waits until both files of every member are current, with the denials of exactly `key_hashes`."""
    token_name = f"marker-{uuid.uuid4().hex}"
    create_token(cluster, token_name, "reader")

    def has_current_files(member):
        files = [member.directory / name for name in ("revocations.bin", "tokens.bin")]
        denials, tokens = (file.read_bytes() if file.exists() else b"" for file in files)
        return token_name.encode() in tokens and [item for item in KEY_HASHES if item.encode() in denials] == key_hashes

    wait_until(lambda: all(map(has_current_files, cluster.members)), "the recorded denials")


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


def test_repeated_restore_keeps_the_revocations_of_a_missed_directory(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    lifted_hash, later_lifted_hash, kept_hash = KEY_HASHES
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": "127.0.0.1:1"})
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "relay.remove", "name": "edge"})
    for key_hash in KEY_HASHES:
        deny_key_hash(member, key_hash)
    assert member.send_request("DELETE", f"/v1/revocations/{lifted_hash}").status == 200
    wait_for_recorded_denials(cluster, [later_lifted_hash, kept_hash])
    erase_machine(member)
    restore_cluster(cluster, "--file", backup_file)
    wait_for_recorded_denials(cluster, [])

    options = ["--member-dir", *(other.directory for other in other_members)]
    restore_cluster(cluster, "--file", backup_file, *options)
    assert list_subjects(cluster) == [later_lifted_hash, kept_hash, "relay-edge"]
    assert list_items(cluster, "relays") == []

    wait_for_recorded_denials(cluster, [later_lifted_hash, kept_hash])
    assert member.send_request("DELETE", f"/v1/revocations/{later_lifted_hash}").status == 200
    wait_for_recorded_denials(cluster, [kept_hash])
    restore_cluster(cluster, "--file", save_backup(cluster, tmp_path / "second-backup"), *options)
    assert list_subjects(cluster) == [kept_hash, "relay-edge"]


def restore_without_a_removal(cluster, backup_file, keeps_store):
    """Removes member 3 after `backup_file`, and restores without the directory of member 2, which shows that."""
    first, second, third = cluster.members
    wait_until(lambda: first.send_request("DELETE", f"/v1/members/{third.id}").status == 200, "the removal")
    token_file = second.directory / "tokens.bin"
    wait_until(lambda: f"member-{third.id}".encode() in token_file.read_bytes(), "the recorded removal")
    cluster.kill_nodes()
    erase_machine(first)
    erase_machine(third)
    if not keeps_store:
        shutil.rmtree(second.data_directory)
    restore_cluster(cluster, "--file", backup_file)
    wait_for_recorded_denials(cluster, [])
    revocation_file = second.directory / "revocations.bin"
    wait_until(lambda: b"member-" not in revocation_file.read_bytes(), "the revocations of the restored history")


@mark_known_issue("a restore takes no member's removal from tokens.bin")
def test_repeated_restore_keeps_a_removal_that_only_a_token_file_shows(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    backup_file = save_backup(cluster, tmp_path / "backup")
    restore_without_a_removal(cluster, backup_file, keeps_store=False)
    process = restore_cluster(cluster, "--file", backup_file, "--member-dir", cluster.members[1].directory)
    check_promise(len(json.loads(process.stdout)["members"]) == 2, "the removed member is a member again")


def test_removal_in_an_abandoned_history_removes_no_current_voter(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    _, second, third = cluster.members
    restore_without_a_removal(cluster, save_backup(cluster, tmp_path / "backup"), keeps_store=True)
    backup_file = save_backup(cluster, tmp_path / "second-backup")
    process = restore_cluster(cluster, "--file", backup_file, "--member-dir", second.directory, third.directory)
    assert len(json.loads(process.stdout)["members"]) == 3
    assert list_subjects(cluster) == []


def test_second_restore_revives_no_denial_whose_lifting_the_member_has_missed(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    deny_key_hash(member, KEY_HASHES[0])
    earlier_directory = copy_member(member, tmp_path / "earlier")
    cluster.start()
    assert member.send_request("DELETE", f"/v1/revocations/{KEY_HASHES[0]}").status == 200
    backup_file = save_backup(cluster, tmp_path / "backup")
    erase_machine(member)
    shutil.copytree(earlier_directory, member.directory, dirs_exist_ok=True)
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    deny_key_hash(member, KEY_HASHES[1])
    restore_cluster(cluster, "--file", backup_file)
    assert list_subjects(cluster) == [KEY_HASHES[1]]


@mark_known_issue("a member that missed both the restored denial and its lifting keeps it in tokens.bin")
def test_restore_revives_no_denial_that_a_restored_history_has_lifted(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    deny_key_hash(member, KEY_HASHES[0])
    wait_for_recorded_denials(cluster, KEY_HASHES[:1])
    earlier_tokens = (member.directory / "tokens.bin").read_bytes()
    restore_cluster(cluster, "--file", backup_file)
    assert member.send_request("DELETE", f"/v1/revocations/{KEY_HASHES[0]}").status == 200
    member.terminate()
    # This is the file of a member that has been down since before the restore.
    (member.directory / "tokens.bin").write_bytes(earlier_tokens)
    cluster.start()
    wait_for_recorded_denials(cluster, [])
    restore_cluster(cluster, "--file", save_backup(cluster, tmp_path / "second-backup"))
    check_promise(list_subjects(cluster) == [], "the key is denied again")


def test_discarded_restore_leaves_no_denial(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    deny_key_hash(member, KEY_HASHES[0])
    older_file = save_backup(cluster, tmp_path / "older")
    assert member.send_request("DELETE", f"/v1/revocations/{KEY_HASHES[0]}").status == 200
    newer_file = save_backup(cluster, tmp_path / "newer")
    erase_machine(member)
    restore_member(cluster, "--file", older_file)
    shutil.rmtree(member.data_directory)
    restore_member(cluster, "--file", newer_file)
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
