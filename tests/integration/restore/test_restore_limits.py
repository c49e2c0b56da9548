"""Restores whose inputs lack evidence of a history, and the known issues among them."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from integration.restore.test_restore import get_time_ms, list_items, run_backup_command, save_backup, write_cache
from integration.restore.test_restore_branches import assign_client, grant_key, restore_on_new_machine
from integration.restore.test_restore_clock import DAY_MS
from integration.restore.test_restore_histories import FENCE, copy_member, erase_machine, list_names, restore_member

requires_release = pytest.mark.skipif(
    "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="needs the programs of an earlier release"
)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1, start=False)


def select_release(member):
    member.program = str(Path(os.environ["CLUSTERMAP_RELEASE_DIRECTORY"]).absolute() / "bin/clustermapd")


def run_own_program(member, verb, *arguments):
    subprocess.run([member.program, "backup", verb, "--config", member.config_file, *arguments], check=True)


def wait_for_recorded_token(member, name):
    file = member.directory / "tokens.bin"
    wait_until(lambda: file.exists() and name.encode() in file.read_bytes(), f"token {name} in tokens.bin")


@mark_known_issue("no file shows that an earlier restore had a later clock")
def test_restore_with_an_earlier_clock_than_a_lost_restore_reuses_no_epoch(cluster, tmp_path):
    member = cluster.start()
    source = ["--file", save_backup(cluster, tmp_path / "backup")]
    # The first restore gets the numbers of a clock that is a day later.
    lost_epoch = json.loads(restore_member(cluster, *source, "--min-epoch", get_time_ms() + DAY_MS).stdout)["epoch"]
    erase_machine(member)
    epoch = json.loads(restore_member(cluster, *source).stdout)["epoch"]
    check_promise(epoch > lost_epoch, f"epoch {epoch} is below the lost history's {lost_epoch}")


@requires_release
@pytest.mark.parametrize(
    "has_early_token",
    [True, pytest.param(False, marks=mark_known_issue("the file equals that of the source after a revocation"))],
)
def test_token_file_of_another_bootstrap_of_an_earlier_release_revokes_nothing(cluster, tmp_path, has_early_token):
    member = cluster.members[0]
    select_release(member)
    cluster.start()
    create_token(cluster, "automation", "reader")
    run_own_program(member, "save", tmp_path / "backup")
    erase_machine(member)
    cluster.start()
    if has_early_token:
        create_token(cluster, "early", "reader")
    for index in range(4):
        cluster.apply_command(FENCE | {"instance_id": str(index)})
    create_token(cluster, "marker", "reader")
    wait_for_recorded_token(member, "marker")
    member.kill()
    shutil.rmtree(member.data_directory)

    restore_member(cluster, "--file", tmp_path / "backup")
    member.program = "clustermapd"
    cluster.start()
    check_promise("automation" in list_names(cluster, "tokens"), "the backup's token is revoked")


@requires_release
def test_store_that_a_restore_of_an_earlier_release_missed_is_ambiguous(cluster, tmp_path):
    member = cluster.members[0]
    select_release(member)
    cluster.start()
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    run_own_program(member, "save", tmp_path / "backup")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    missed_directory = copy_member(member, tmp_path / "missed")
    erase_machine(member)
    run_own_program(member, "restore", "--file", tmp_path / "backup")
    cluster.start()
    assign_client(cluster, "vm", "a")

    member.terminate()
    arguments = ["--from-survivor", "--member-dir", missed_directory]
    store = missed_directory / "data/store"
    assert f"{store} may have withdrawn" in run_backup_command(member, "restore", *arguments, exit_code=1).stderr
    assert not list(member.data_directory.glob("before-restore*"))
    store.rename(store.with_name("before-restore-1"))
    assert re.search(r"may have withdrawn \(1\): \S*vm", restore_member(cluster, *arguments).stderr)
    restore_member(cluster, "--file", tmp_path / "backup", "--member-dir", missed_directory)
    member.program = "clustermapd"
    cluster.start()
    assert list_names(cluster, "clients") == []


@requires_release
def test_cache_from_a_restore_of_an_earlier_release_discards_no_command_of_a_newer_backup(cluster, tmp_path):
    member = cluster.members[0]
    select_release(member)
    cluster.start()
    grant_key(cluster, "revoked", create_key_file(tmp_path / "revoked.pem"))
    run_own_program(member, "save", tmp_path / "older")
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    cluster.apply_command(FENCE)
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    run_own_program(member, "save", tmp_path / "newer")
    erase_machine(member)
    run_own_program(member, "restore", "--file", tmp_path / "older")
    cluster.start()
    write_cache(cluster, tmp_path / "cache")
    erase_machine(member)

    arguments = ["--file", tmp_path / "newer", "--cache", tmp_path / "cache"]
    assert "--prefer-cache" in run_backup_command(member, "restore", *arguments, exit_code=1).stderr
    # The cache has the version of this backup's last command.
    restore_member(cluster, "--file", tmp_path / "older", "--cache", tmp_path / "cache")
    erase_machine(member)
    restore_member(cluster, *arguments, "--prefer-cache")
    member.program = "clustermapd"
    cluster.start()
    assert "revoked" not in list_names(cluster, "clients") and len(list_items(cluster, "blocklist")) == 1


def test_newer_backup_keeps_a_client_that_was_granted_again_after_an_earlier_restores_cache(cluster, tmp_path):
    cluster.start()
    grant_key(cluster, "vm", create_key_file(tmp_path / "revoked.pem"))
    older_backup = save_backup(cluster, tmp_path / "older")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    write_cache(cluster, tmp_path / "cache")
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    newer_backup = save_backup(cluster, tmp_path / "newer")
    restore_on_new_machine(cluster, "--file", older_backup, "--cache", tmp_path / "cache")
    restore_member(cluster, "--file", newer_backup)
    cluster.start()
    check_promise("vm" in list_names(cluster, "clients"), "the restore deleted the newer backup's client")


def test_store_of_a_revocation_spares_the_client_that_a_cached_history_granted_again(cluster, tmp_path):
    cluster.start()
    grant_key(cluster, "vm", create_key_file(tmp_path / "revoked.pem"))
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    original_directory = copy_member(cluster.members[0], tmp_path / "original")
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    assert "vm" in list_names(cluster, "clients")
    restore_member(cluster, "--from-survivor", "--member-dir", original_directory)
    cluster.start()
    check_promise("vm" in list_names(cluster, "clients"), "the restore deleted the source's client")


def test_second_revocation_that_only_an_earlier_restore_has_read_is_kept(cluster, tmp_path):
    member = cluster.start()
    for name in ("older", "newer"):
        grant_key(cluster, "vm", create_key_file(tmp_path / f"{name}.pem"))
        save_backup(cluster, tmp_path / name)
        cluster.apply_command({"type": "client.revoke", "name": "vm"})
        if name == "older":
            write_cache(cluster, tmp_path / "cache")
    restore_member(cluster, "--file", tmp_path / "older", "--cache", tmp_path / "cache")
    (archive,) = member.data_directory.glob("before-restore-*")
    shutil.rmtree(archive)
    assert "clients that stay revoked (1): vm" in restore_member(cluster, "--file", tmp_path / "newer").stderr


@pytest.mark.parametrize("has_store", [True, False])
def test_repeated_restore_keeps_the_withdrawals_of_a_directory_that_only_the_first_had(cluster, tmp_path, has_store):
    member = cluster.start()
    older_backup = save_backup(cluster, tmp_path / "older")
    grant_key(cluster, "vm", create_key_file(tmp_path / "withdrawn.pem"))
    create_token(cluster, "leaked", "admin")
    newer_backup = save_backup(cluster, tmp_path / "newer")
    key = create_key_file(tmp_path / "key.pem")
    grant_key(cluster, "vm", key)
    cluster.apply_command({"type": "token.revoke", "name": "leaked"})
    directory = copy_member(member, tmp_path / "original")
    if not has_store:
        shutil.rmtree(directory / "data")
    restore_on_new_machine(cluster, "--file", older_backup, "--member-dir", directory)
    restore_member(cluster, "--file", newer_backup)
    cluster.start()
    assert list_names(cluster, "tokens") == ["admin"]
    assert (list_items(cluster, "clients")[0]["public_keys"] == [key]) == has_store

    member.terminate()
    file = next(member.directory.glob("survivors/*"))
    file.write_bytes(file.read_bytes()[:-1])
    assert f"{file} is damaged" in run_backup_command(member, "restore", "--file", newer_backup, exit_code=1).stderr


def test_withdrawal_outlives_the_disk_of_the_member_whose_restore_read_it(cluster, tmp_path):
    member = cluster.start()
    older_backup = save_backup(cluster, tmp_path / "older")
    create_token(cluster, "leaked", "admin")
    newer_backup = save_backup(cluster, tmp_path / "newer")
    cluster.apply_command({"type": "token.revoke", "name": "leaked"})
    restore_on_new_machine(cluster, "--file", older_backup, "--member-dir", copy_member(member, tmp_path / "original"))
    member.terminate()
    shutil.rmtree(member.data_directory)
    assert "tokens that stay revoked (1): leaked" in restore_member(cluster, "--file", newer_backup).stderr


@pytest.mark.parametrize("evidence", ["store", "token_file"])
def test_survivors_directory_has_the_withdrawals_of_the_restoring_member(cluster, tmp_path, evidence):
    member = cluster.start()
    older_backup = save_backup(cluster, tmp_path / "older")
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    create_token(cluster, "leaked", "admin")
    newer_backup = save_backup(cluster, tmp_path / "newer")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    cluster.apply_command({"type": "token.revoke", "name": "leaked"})
    member.terminate()
    if evidence == "token_file":
        shutil.rmtree(member.data_directory)
    restore_member(cluster, "--file", older_backup)
    # The runbook gives each other member this directory.
    shutil.copytree(member.directory / "survivors", tmp_path / "other/survivors")
    shutil.copy(member.config_file, tmp_path / "other")
    restore_on_new_machine(cluster, "--file", newer_backup, "--member-dir", tmp_path / "other")
    assert list_names(cluster, "tokens") == ["admin"]
    assert list_names(cluster, "clients") == ([] if evidence == "store" else ["vm"])
