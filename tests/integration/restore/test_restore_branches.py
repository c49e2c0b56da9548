"""A restore keeps a withdrawal of access although another history has changed the same record."""

import shutil

import pytest

from harness.agents import create_key_file
from harness.clustermapctl import Clustermapctl
from harness.subscribers import fill_cache
from harness.tokens import create_token, hash_token
from integration.restore.test_restore import list_items, run_backup_command, save_backup, write_cache
from integration.restore.test_restore_histories import FENCE, copy_member, erase_machine, list_names, restore_member


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def keys(tmp_path):
    return [create_key_file(tmp_path / f"key-{index}.pem") for index in range(3)]


def grant_key(cluster, name, key):
    return cluster.apply_command({"type": "client.grant", "name": name, "public_keys": [key], "pools": {}})


def assign_client(cluster, name, instance_id):
    cluster.apply_command({"type": "client.assign", "name": name, "instance_ids": [instance_id]})


def create_daemon(cluster, daemon_id, key):
    location = {"host": "h", "rack": "r", "weight": 1}
    cluster.apply_command({"type": "daemon.create", "id": daemon_id, "public_key": key} | location)


def replace_daemon(cluster, daemon_id, key):
    cluster.apply_command({"type": "daemon.replace", "id": daemon_id, "public_key": key, "force": True})


def reweight_daemon(cluster, daemon_id):
    cluster.apply_command({"type": "daemon.reweight", "id": daemon_id, "weight": 2, "force": True})


def list_daemon_keys(cluster):
    return [item.get("public_key") or None for item in list_items(cluster, "daemons")]


@pytest.mark.parametrize("source_history", ["restored", "original"])
def test_withdrawal_in_another_branch_applies_to_a_record_that_the_source_changed(
    cluster, tmp_path, keys, source_history
):
    member = cluster.members[0]
    for name in ("rekeyed", "revoked", "untouched"):
        grant_key(cluster, name, keys[0])
    for daemon_id in (1, 2):
        create_daemon(cluster, daemon_id, keys[0])
    create_token(cluster, "automation", "admin")
    backup_file = save_backup(cluster, tmp_path / "backup")

    def withdraw_access():
        cluster.apply_command({"type": "token.revoke", "name": "automation"})
        cluster.apply_command({"type": "client.revoke", "name": "revoked"})
        grant_key(cluster, "rekeyed", keys[1])
        replace_daemon(cluster, 1, keys[1])
        reweight_daemon(cluster, 2)
        copy_member(member, tmp_path / "missed")

    def change_records():
        cluster.apply_command({"type": "token.rotate", "name": "automation", "token_sha256": hash_token("second")})
        grant_key(cluster, "created", keys[0])
        for name in ("rekeyed", "revoked", "untouched"):
            assign_client(cluster, name, "a")
        reweight_daemon(cluster, 1)
        replace_daemon(cluster, 2, keys[2])
        save_backup(cluster, tmp_path / "newer")

    is_source_restored = source_history == "restored"
    (withdraw_access if is_source_restored else change_records)()
    erase_machine(member)
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    (change_records if is_source_restored else withdraw_access)()

    source = ["--from-survivor"] if is_source_restored else ["--file", tmp_path / "newer"]
    assert "grant again (1): rekeyed" in restore_member(cluster, *source, "--member-dir", tmp_path / "missed").stderr
    cluster.start()
    assert list_names(cluster, "tokens") == ["admin"]
    assert list_names(cluster, "clients") == ["created", "untouched"]
    assert list_daemon_keys(cluster) == [None, keys[2]]

    # The restored cluster knows those withdrawals, so what it grants afterwards is final.
    create_token(cluster, "automation", "reader")
    for name in ("rekeyed", "revoked"):
        grant_key(cluster, name, keys[2])
    replace_daemon(cluster, 1, keys[2])
    restore_member(cluster, "--from-survivor", "--member-dir", tmp_path / "missed")
    cluster.start()
    assert list_names(cluster, "tokens") == ["admin", "automation"]
    assert list_names(cluster, "clients") == ["created", "rekeyed", "revoked", "untouched"]
    assert list_daemon_keys(cluster) == [keys[2]] * 2


def test_cache_of_the_first_history_does_not_revert_the_second(cluster, tmp_path, keys):
    for name in ("both", "first", "second"):
        grant_key(cluster, name, keys[0])
    create_daemon(cluster, 1, keys[0])
    backup_file = save_backup(cluster, tmp_path / "backup")
    for name in ("both", "first"):
        assign_client(cluster, name, "old")
    replace_daemon(cluster, 1, keys[1])
    write_cache(cluster, tmp_path / "cache")
    erase_machine(cluster.members[0])
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    for name in ("both", "second"):
        grant_key(cluster, name, keys[1])
    reweight_daemon(cluster, 1)

    process = restore_member(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    assert "grant again (1): both" in process.stderr
    cluster.start()
    cache, first, second = list_items(cluster, "clients")
    assert (cache["name"], first["instance_ids"], second["public_keys"]) == ("cache", ["old"], [keys[1]])
    assert list_daemon_keys(cluster) == [keys[1]]


def test_store_that_is_older_than_the_cache_adds_no_lifted_fence(cluster, tmp_path):
    backup_file = save_backup(cluster, tmp_path / "backup")

    def lift_fence(key):
        grant_key(cluster, "cache", key)
        cluster.apply_command(FENCE)
        copy_member(cluster.members[0], tmp_path / "lagging")
        cluster.start()
        return cluster.apply_command(FENCE | {"type": "blocklist.remove"})["epoch"]

    fill_cache(cluster.client_config_file, tmp_path / "cache", lift_fence)
    erase_machine(cluster.members[0])
    restore_member(cluster, "--file", backup_file, "--cache", tmp_path / "cache", "--member-dir", tmp_path / "lagging")
    cluster.start()
    assert list_items(cluster, "blocklist") == []


@pytest.mark.parametrize("fault, counter_name", [("zeroed", "counters.bin"), ("missing", "epoch.bin")])
def test_store_whose_log_reads_as_empty_is_reported_as_damaged(cluster, tmp_path, fault, counter_name):
    member = cluster.members[0]
    backup_file = save_backup(cluster, tmp_path / "backup")
    member.terminate()
    cluster.start()
    cluster.apply_command(FENCE)
    directory = copy_member(member, tmp_path / "survivor")
    erase_machine(member)
    arguments = ["--file", backup_file, "--member-dir", directory]
    assert "damaged" not in restore_member(cluster, *arguments).stderr.replace(str(tmp_path), "")

    intact_directory = shutil.copytree(directory, tmp_path / "intact")
    for name in {"counters.bin", "epoch.bin"} - {counter_name}:
        (directory / name).unlink()
    log_file = max((directory / "data/store").glob("*.log"))
    if fault == "zeroed":
        log_file.write_bytes(bytes(512) + log_file.read_bytes()[512:])
    else:
        log_file.unlink()
    error = run_backup_command(member, "restore", *arguments, exit_code=1).stderr
    assert f"{directory / 'data/store'} is damaged" in error
    restore_member(cluster, *arguments, "--member-dir", intact_directory)


def test_archived_store_does_not_revert_a_key_that_a_later_restore_copied(cluster, tmp_path, keys):
    grant_key(cluster, "vm", keys[0])
    first_file = save_backup(cluster, tmp_path / "first")
    grant_key(cluster, "vm", keys[1])
    missed_directory = copy_member(cluster.members[0], tmp_path / "missed")
    erase_machine(cluster.members[0])
    restore_member(cluster, "--file", first_file)
    cluster.start()
    second_file = save_backup(cluster, tmp_path / "second")
    cluster.apply_command(FENCE)
    restore_member(cluster, "--file", second_file, "--member-dir", missed_directory)
    cluster.start()
    restore_member(cluster, "--file", save_backup(cluster, tmp_path / "third"))
    cluster.start()
    assert list_items(cluster, "clients")[0]["public_keys"] == [keys[1]]


def test_records_of_the_restore_leave_the_budget_as_much_space_as_before(cluster, tmp_path, keys):
    grants = [{"type": "client.grant", "name": f"vm{i}", "public_keys": keys[:1], "pools": {}} for i in range(1000)]
    cluster.apply_command({"type": "batch", "commands": grants})
    ctl = Clustermapctl(cluster)
    ctl.run_command(f"budget set --max-records {ctl.get_json('budget show')['records'] + 100}")
    restore_member(cluster, "--file", save_backup(cluster, tmp_path / "backup"))
    cluster.start()
    cluster.apply_command(FENCE)
    grant_key(cluster, "later", keys[1])


def test_revocation_that_two_restores_kept_spares_the_client_that_was_granted_again(cluster, tmp_path, keys):
    member = cluster.members[0]
    grant_key(cluster, "vm", keys[0])
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    arguments = ["--file", backup_file, "--member-dir", copy_member(member, tmp_path / "original")]
    restore_member(cluster, *arguments)
    first_directory = copy_member(member, tmp_path / "first")
    erase_machine(member)
    restore_member(cluster, *arguments)
    cluster.start()
    grant_key(cluster, "vm", keys[1])
    restore_member(cluster, "--from-survivor", "--member-dir", first_directory)
    cluster.start()
    assert list_names(cluster, "clients") == ["vm"]


def set_credentials(cluster, key):
    grant_key(cluster, "vm", key)
    cluster.apply_command({"type": "agent.add", "host": "vm", "public_key": key})


def delete_credentials(cluster):
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    cluster.apply_command({"type": "agent.remove", "host": "vm"})


def count_credentials(cluster):
    return list_names(cluster, "clients").count("vm") + len(list_items(cluster, "agents"))


def restore_on_new_machine(cluster, *arguments):
    erase_machine(cluster.members[0])
    restore_member(cluster, *arguments)
    cluster.start()


@pytest.mark.parametrize("has_later_restore", [False, True])
def test_deletion_is_kept_after_a_cache_has_supplied_the_rotation_of_an_earlier_restore(
    cluster, tmp_path, keys, has_later_restore
):
    set_credentials(cluster, keys[0])
    first_backup = save_backup(cluster, tmp_path / "first")
    set_credentials(cluster, keys[1])
    restore_member(cluster, "--file", first_backup)
    cluster.start()
    write_cache(cluster, tmp_path / "cache")
    restored_directory = copy_member(cluster.members[0], tmp_path / "restored")
    restore_on_new_machine(cluster, "--file", first_backup, "--cache", tmp_path / "cache")
    assert count_credentials(cluster) == 2
    second_backup = save_backup(cluster, tmp_path / "second")
    delete_credentials(cluster)
    if has_later_restore:
        restore_member(cluster, "--from-survivor")
        shutil.rmtree(next(cluster.members[0].data_directory.glob("before-restore-*")))
    restore_member(cluster, "--file", second_backup, "--member-dir", restored_directory)
    cluster.start()
    assert count_credentials(cluster) == 0


@pytest.mark.parametrize("option", ["--member-dir", "--cache"])
def test_missed_store_of_a_restored_history_deletes_no_recreated_credential(cluster, tmp_path, keys, option):
    member = cluster.members[0]
    set_credentials(cluster, keys[0])
    backup_file = save_backup(cluster, tmp_path / "backup")
    restore_on_new_machine(cluster, "--file", backup_file)
    delete_credentials(cluster)
    if option == "--cache":
        write_cache(cluster, tmp_path / "input")
    else:
        copy_member(member, tmp_path / "input")
        cluster.start()
    cluster.apply_command(FENCE)
    missed_directory = copy_member(member, tmp_path / "missed")
    restore_on_new_machine(cluster, "--file", backup_file, option, tmp_path / "input")
    assert count_credentials(cluster) == 0
    set_credentials(cluster, keys[1])
    restore_member(cluster, "--from-survivor", "--member-dir", missed_directory)
    cluster.start()
    assert count_credentials(cluster) == 2 and len(list_items(cluster, "blocklist")) == 1


def test_history_that_started_between_a_deletion_and_a_recreation_deletes_nothing(cluster, tmp_path, keys):
    set_credentials(cluster, keys[0])
    first_backup = save_backup(cluster, tmp_path / "first")
    delete_credentials(cluster)
    second_backup = save_backup(cluster, tmp_path / "second")
    set_credentials(cluster, keys[1])
    restore_member(cluster, "--file", first_backup)
    cluster.start()
    third_backup = save_backup(cluster, tmp_path / "third")
    restore_on_new_machine(cluster, "--file", second_backup)
    restore_member(cluster, "--file", third_backup)
    cluster.start()
    assert count_credentials(cluster) == 2


def test_old_cache_revives_no_key_that_a_restored_history_has_replaced(cluster, tmp_path, keys):
    backup_file = save_backup(cluster, tmp_path / "backup")
    set_credentials(cluster, keys[0])
    write_cache(cluster, tmp_path / "cache")
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    set_credentials(cluster, keys[1])
    restore_member(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    cluster.start()
    assert [item["public_key"] for item in list_items(cluster, "agents")] == [keys[1]]
    assert "vm" not in list_names(cluster, "clients")


def test_rotation_after_a_preferred_cache_supersedes_the_key_of_an_earlier_history(cluster, tmp_path, keys):
    set_credentials(cluster, create_key_file(tmp_path / "first.pem"))
    first_backup = save_backup(cluster, tmp_path / "first")
    set_credentials(cluster, keys[0])
    second_backup = save_backup(cluster, tmp_path / "second")
    set_credentials(cluster, keys[1])
    original_directory = copy_member(cluster.members[0], tmp_path / "original")
    restore_member(cluster, "--file", first_backup)
    cluster.start()
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    set_credentials(cluster, keys[2])
    restore_member(cluster, "--file", second_backup, "--member-dir", original_directory)
    cluster.start()
    assert [item["public_key"] for item in list_items(cluster, "agents")] == [keys[2]]
    assert [item["public_keys"] for item in list_items(cluster, "clients") if item["name"] == "vm"] == [[keys[2]]]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_rotation_of_a_cached_copy_applies_to_the_backup_of_its_origin(cluster, tmp_path, keys, is_replaced):
    set_credentials(cluster, keys[0])
    first_backup = save_backup(cluster, tmp_path / "first")
    set_credentials(cluster, keys[1])
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_member(cluster, "--file", first_backup)
    cluster.start()
    write_cache(cluster, tmp_path / "first-cache")
    source_options = [second_backup, "--prefer-cache"] if is_replaced else [first_backup]
    restore_on_new_machine(cluster, "--file", *source_options, "--cache", tmp_path / "first-cache")
    write_cache(cluster, tmp_path / "second-cache")
    set_credentials(cluster, keys[2])
    restore_member(cluster, "--file", second_backup, "--cache", tmp_path / "second-cache", "--prefer-cache")
    cluster.start()
    assert [item["public_key"] for item in list_items(cluster, "agents")] == [keys[2]]
