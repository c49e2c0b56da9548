"""A restore decides to which history each surviving file belongs, and which of them is the newest."""

import json
import os
import shutil
import time

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.tokens import create_token, hash_token
from integration.restore.test_restore import list_items, run_backup_command, save_backup, write_cache

FENCE = {"type": "blocklist.add", "client": "other", "instance_id": "1"}


@pytest.fixture
def grant_client(tmp_path):
    def apply_grant(cluster, name):
        """Returns the client's new key."""
        key = create_key_file(tmp_path / f"key-{time.time_ns()}.pem")
        cluster.apply_command({"type": "client.grant", "name": name, "public_keys": [key], "pools": {}})
        return key

    return apply_grant


def erase_machine(member):
    member.kill()
    for directory in (member.data_directory, member.directory / "survivors"):
        shutil.rmtree(directory, ignore_errors=True)
    for file in member.directory.glob("*.bin"):
        file.unlink()


def copy_member(member, directory):
    """Leaves `member` stopped."""
    member.terminate()
    return shutil.copytree(member.directory, directory, ignore=shutil.ignore_patterns("run"))


def restore_member(cluster, *arguments):
    """Restores on the first member, keeps its previous store, and leaves the cluster stopped."""
    for member in cluster.members:
        member.terminate()
    return run_backup_command(cluster.members[0], "restore", *arguments)


def replace_member(cluster, other, removed):
    """`other` and `removed` are the running members. Returns the new one."""
    added = cluster.create_member()
    added.start()
    cluster.wait_for_leader([other, removed])
    assert other.send_request("POST", "/v1/members", {"id": added.id, "address": added.address}).status == 200
    wait_until(lambda: other.send_request("DELETE", f"/v1/members/{removed.id}").status == 200, "the removal")
    removed.kill()
    cluster.members.remove(removed)
    cluster.wait_for_leader([other, added])
    return added


def list_names(cluster, collection):
    return [item["name"] for item in list_items(cluster, collection)]


def test_cluster_that_was_started_on_the_replacements_revokes_nothing(create_cluster, tmp_path, grant_client):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    key = grant_client(cluster, "vm")
    cluster.apply_command({"type": "agent.add", "host": "host1", "public_key": key})
    cluster.apply_command({"type": "daemon.create", "id": 1, "host": "h", "rack": "r", "weight": 1, "public_key": key})
    token = create_token(cluster, "automation", "reader")
    backup_file = save_backup(cluster, tmp_path / "backup")
    erase_machine(member)

    cluster.start()
    for index in range(6):
        cluster.apply_command(FENCE | {"instance_id": str(index)})
    write_cache(cluster, tmp_path / "cache")
    create_token(cluster, "marker", "reader")
    wait_until(lambda: b"marker" in (member.directory / "tokens.bin").read_bytes(), "the recorded tokens")
    member.terminate()
    process = run_backup_command(member, "restore", "--file", backup_file, "--cache", tmp_path / "cache", exit_code=1)
    assert "another bootstrap" in process.stderr

    # The second restore finds that cluster's store among the archived ones.
    for _ in range(2):
        assert "another bootstrap" in restore_member(cluster, "--file", backup_file).stderr
        cluster.start()
        assert list_names(cluster, "clients") == ["vm"]
        assert [item["public_key"] for name in ("agents", "daemons") for item in list_items(cluster, name)] == [key] * 2
        assert member.get("/v1/pools", token=token).status == 200
        assert len(list_items(cluster, "blocklist")) == 6


@pytest.mark.parametrize("source", ["backup", "first_restore"])
def test_repeated_restore_takes_the_directory_that_the_first_missed(create_cluster, tmp_path, grant_client, source):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    for name in ("rekeyed", "revoked"):
        grant_client(cluster, name)
    create_token(cluster, "automation", "admin")
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "token.rotate", "name": "automation", "token_sha256": hash_token("second")})
    for name in ("rekeyed", "revoked"):
        grant_client(cluster, name)
    cluster.apply_command(FENCE | {"ttl_seconds": 600})
    cluster.apply_command(FENCE | {"instance_id": "lifted"})
    lagging_directory = copy_member(member, tmp_path / "lagging")

    cluster.start()
    cluster.apply_command({"type": "token.revoke", "name": "automation"})
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    last_key = grant_client(cluster, "rekeyed")
    cluster.apply_command(FENCE)
    cluster.apply_command(FENCE | {"type": "blocklist.remove", "instance_id": "lifted"})
    missed_directory = copy_member(member, tmp_path / "missed")
    erase_machine(member)

    restore_member(cluster, "--file", backup_file, "--member-dir", lagging_directory)
    arguments = ["--file", backup_file] if source == "backup" else ["--from-survivor"]
    restore_member(cluster, *arguments, "--member-dir", lagging_directory, missed_directory)
    cluster.start()
    assert list_names(cluster, "tokens") == ["admin"]
    assert [(item["name"], item["public_keys"]) for item in list_items(cluster, "clients")] == [("rekeyed", [last_key])]
    expiry_times = {item["instance_id"]: item["expires_at_ms"] for item in list_items(cluster, "blocklist")}
    assert not expiry_times["1"]
    # A restore never lifts a fence of its source.
    assert ("lifted" in expiry_times) == (source == "first_restore")


def test_changes_after_a_restore_supersede_the_store_that_it_read(create_cluster, tmp_path, grant_client):
    cluster = create_cluster(member_count=1)
    grant_client(cluster, "vm")
    backup_file = save_backup(cluster, tmp_path / "backup")
    grant_client(cluster, "vm")
    cluster.apply_command(FENCE)
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    last_key = grant_client(cluster, "vm")
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})

    for arguments in (["--from-survivor"], ["--file", backup_file]):
        restore_member(cluster, *arguments)
        cluster.start()
        assert [item["public_keys"] for item in list_items(cluster, "clients")] == [[last_key]]
        assert list_items(cluster, "blocklist") == []


def test_client_that_two_histories_changed_keeps_no_withdrawn_key(create_cluster, tmp_path, grant_client):
    cluster = create_cluster(member_count=1)
    grant_client(cluster, "vm")
    backup_file = save_backup(cluster, tmp_path / "backup")
    grant_client(cluster, "vm")
    missed_directory = copy_member(cluster.members[0], tmp_path / "missed")
    erase_machine(cluster.members[0])
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    cluster.apply_command({"type": "client.assign", "name": "vm", "instance_ids": ["a"]})

    process = restore_member(cluster, "--file", backup_file, "--member-dir", missed_directory)
    assert "grant again (1): vm" in process.stderr
    cluster.start()
    assert list_items(cluster, "clients") == []


@pytest.mark.parametrize("cache_history", ["original", "restored"])
def test_second_restore_with_a_cache_keeps_later_revocations(create_cluster, tmp_path, grant_client, cache_history):
    cluster = create_cluster(member_count=1)
    grant_client(cluster, "migrated")
    arguments = ["--file", save_backup(cluster, tmp_path / "backup")]
    if cache_history == "restored":
        restore_member(cluster, *arguments)
        cluster.start()
    grant_client(cluster, "revoked")
    cluster.apply_command({"type": "client.assign", "name": "migrated", "instance_ids": ["old"]})
    write_cache(cluster, tmp_path / "cached")
    arguments += ["--cache", tmp_path / "cached"]
    if cache_history == "original":
        erase_machine(cluster.members[0])
        restore_member(cluster, *arguments)
        cluster.start()
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    cluster.apply_command({"type": "client.assign", "name": "migrated", "instance_ids": ["new"]})

    restore_member(cluster, *arguments)
    cluster.start()
    assert list_names(cluster, "clients") == ["cached", "migrated"]
    assert list_items(cluster, "clients")[1]["instance_ids"] == ["new"]


def test_restore_with_the_cache_of_another_branch_revokes_nothing_in_the_next(create_cluster, tmp_path, grant_client):
    cluster = create_cluster(member_count=1)
    grant_client(cluster, "revoked")
    older_file = save_backup(cluster, tmp_path / "older")
    grant_client(cluster, "vm")
    newer_file = save_backup(cluster, tmp_path / "newer")
    restore_member(cluster, "--file", older_file)
    cluster.start()
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    write_cache(cluster, tmp_path / "cache")

    restore_member(cluster, "--file", newer_file, "--cache", tmp_path / "cache", "--prefer-cache")
    restore_member(cluster, "--file", newer_file)
    cluster.start()
    assert list_names(cluster, "clients") == ["vm"]


def test_client_from_a_cache_stays_protected_from_other_orchestrators(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    owner_token, other_token = (create_token(cluster, name, "orchestrator") for name in ("owner", "other"))
    backup_file = save_backup(cluster, tmp_path / "backup")
    grant = {"type": "client.grant", "name": "vm", "public_keys": [create_key_file(tmp_path / "key.pem")], "pools": {}}
    cluster.apply_command(grant, token=owner_token)
    cluster.apply_command({"type": "client.assign", "name": "vm", "instance_ids": ["new"]}, token=owner_token)
    write_cache(cluster, tmp_path / "cache")
    erase_machine(cluster.members[0])

    restore_member(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    cluster.start()
    unassignment = {"type": "client.unassign", "name": "vm"}
    assert cluster.resolve_command(unassignment, token=other_token).status == 403
    cluster.apply_command(unassignment, token=owner_token)


def test_acknowledged_command_at_the_end_of_a_survivor_log_is_kept(create_cluster, tmp_path, grant_client):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    grant_client(cluster, "vm")
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "batch", "commands": [{"type": "client.revoke", "name": "vm"}, FENCE]})
    cluster.wait_for_convergence()
    member.kill()
    # The entry with the result is the first to have the fence's key. A crash may lose the later write that applies it.
    log_file = max((member.data_directory / "store").glob("*.log"))
    contents = log_file.read_bytes()
    result_offset = contents.index(b"a/block/", contents.index(b'"other"'))
    os.truncate(log_file, contents.index(b"a/block/", result_offset + 1))

    restore_member(cluster, "--file", backup_file)
    cluster.start()
    assert (len(list_items(cluster, "clients")), len(list_items(cluster, "blocklist"))) == (0, 1)


def test_damaged_store_is_salvaged_and_an_unreadable_one_stops_the_restore(create_cluster, tmp_path, grant_client):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    grant_client(cluster, "vm")
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    cluster.apply_command(FENCE)
    cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": "marker", "value": "damaged-value"})
    cluster.wait_for_convergence()
    member.kill()
    directory = shutil.copytree(member.directory, tmp_path / "survivor", ignore=shutil.ignore_patterns("run"))
    erase_machine(member)
    store = directory / "data/store"
    arguments = ["--file", backup_file, "--member-dir", directory]

    manifest = next(store.glob("MANIFEST-*"))
    for file, damaged_contents in [(manifest, b"x" * 100), (directory / "counters.bin", b"x" * 56)]:
        contents = file.read_bytes()
        file.write_bytes(damaged_contents)
        error = run_backup_command(member, "restore", *arguments, exit_code=1).stderr
        assert str(store if file == manifest else file) in error
        assert not list(member.directory.glob("*.bin")) and not list(member.data_directory.iterdir())
        file.write_bytes(contents)

    log_file = max(store.glob("*.log"))
    damaged_log = log_file.read_bytes().replace(b"damaged-value", b"DAMAGED-VALUE", 1)
    log_file.write_bytes(damaged_log)
    assert f"{store} is damaged" in run_backup_command(member, "restore", *arguments, exit_code=1).stderr
    assert not list(member.directory.glob("*.bin")) and not list(member.data_directory.iterdir())
    assert f"{store} is damaged" in restore_member(cluster, *arguments, "--accept-damaged-store").stderr
    assert log_file.read_bytes() == damaged_log
    cluster.start()
    assert (len(list_items(cluster, "clients")), len(list_items(cluster, "blocklist"))) == (0, 1)


def test_directory_of_no_member_of_this_cluster_is_refused(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    backup_file = save_backup(cluster, tmp_path / "backup")
    copy_member(member, tmp_path / "parent/member")
    (tmp_path / "empty").mkdir()
    for directory, message in [
        (tmp_path / "parent", "has none of"),
        (tmp_path / "empty", "has none of"),
        (member.data_directory, "has none of"),
        (create_cluster(member_count=1, start=False).members[0].directory, "belongs to cluster"),
    ]:
        arguments = ["--file", backup_file, "--member-dir", directory]
        error = run_backup_command(member, "restore", *arguments, exit_code=1).stderr
        assert str(directory) in error and message in error
    assert not list(member.data_directory.glob("before-restore*"))


def test_files_of_another_cluster_remove_no_client_token_or_relay(create_cluster, tmp_path, grant_client):
    cluster, other = (create_cluster(member_count=1) for _ in range(2))
    relay = {"type": "relay.add", "name": "edge", "address": "127.0.0.1:1"}
    cluster.apply_command(relay)
    grant_client(cluster, "vm")
    backup_file = save_backup(cluster, tmp_path / "backup")
    for _ in range(3):
        other.apply_command(relay)
        other.apply_command({"type": "relay.remove", "name": "edge"})
    create_token(other, "marker", "reader")
    wait_until(lambda: b"marker" in (other.members[0].directory / "tokens.bin").read_bytes(), "the recorded files")
    directory = copy_member(other.members[0], tmp_path / "other")
    (directory / "config.toml").unlink()

    assert "another bootstrap" in restore_member(cluster, "--file", backup_file, "--member-dir", directory).stderr
    cluster.start()
    assert (list_names(cluster, "clients"), list_names(cluster, "relays")) == (["vm"], ["edge"])
    assert list_items(cluster, "revocations") == []


def test_member_that_missed_a_replacement_restores_the_current_members(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    host, other, removed = cluster.members
    old_backup = save_backup(cluster, tmp_path / "old")
    wait_until((host.directory / "members.bin").exists, "the recorded members")
    host.kill()
    shutil.rmtree(host.data_directory)
    added = replace_member(cluster, other, removed)
    run_backup_command(other, "save", tmp_path / "new")
    cluster.kill_nodes()

    shutil.move(host.directory, tmp_path / "host")
    for arguments in (["--file", old_backup, "--member-dir", other.directory], ["--file", tmp_path / "new"]):
        shutil.rmtree(host.directory, ignore_errors=True)
        shutil.copytree(tmp_path / "host", host.directory, ignore=shutil.ignore_patterns("run"))
        assert list(json.loads(run_backup_command(host, "restore", *arguments).stdout)["members"]) == ["1", "2", "4"]
    for member in (other, added):
        shutil.rmtree(member.data_directory)
    cluster.start()
    assert [item["subject"] for item in list_items(cluster, "revocations")] == ["member-3"]

    cluster.kill_nodes()
    erase_machine(host)
    for member, message in [(host, "lists member 3, which was removed"), (removed, "restore on another member")]:
        assert message in run_backup_command(member, "restore", "--file", tmp_path / "new", exit_code=1).stderr
