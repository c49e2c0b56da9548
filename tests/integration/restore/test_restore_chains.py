"""Withdrawals survive chains of restores. The first case of each test is its control."""

import shutil

import pytest

from harness.agents import create_key_file
from integration.restore.test_restore import list_items, save_backup, write_cache
from integration.restore.test_restore_branches import assign_client, grant_key, restore_on_new_machine
from integration.restore.test_restore_denied_keys import KEY_HASHES, deny_key_hash
from integration.restore.test_restore_histories import copy_member, list_names, restore_member


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def keys(tmp_path):
    return [create_key_file(tmp_path / f"key-{index}.pem") for index in range(3)]


def set_agent(cluster, key, rack="r"):
    cluster.apply_command({"type": "agent.add", "host": "h", "public_key": key, "rack": rack})


def list_agent_keys(cluster):
    return [item["public_key"] for item in list_items(cluster, "agents")]


@pytest.mark.parametrize("has_rack_change", [False, True])
def test_rack_change_in_the_source_revives_no_replaced_agent_key(cluster, tmp_path, keys, has_rack_change):
    old_key, new_key, _ = keys
    set_agent(cluster, old_key)
    first_backup = save_backup(cluster, tmp_path / "first")
    set_agent(cluster, new_key)
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_on_new_machine(cluster, "--file", first_backup)
    if has_rack_change:
        set_agent(cluster, old_key, rack="other")
    third_backup = save_backup(cluster, tmp_path / "third")
    restore_on_new_machine(cluster, "--file", second_backup)
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", third_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    assert old_key not in list_agent_keys(cluster), "the agent's replaced key is valid again"


@pytest.mark.parametrize("is_store_lost", [False, True])
def test_archived_store_does_not_hide_a_repeated_denial(cluster, tmp_path, is_store_lost):
    member = cluster.members[0]
    deny_key_hash(member, KEY_HASHES[0])
    first_backup = save_backup(cluster, tmp_path / "first")
    restore_member(cluster, "--file", first_backup)
    cluster.start()
    assert member.send_request("DELETE", f"/v1/revocations/{KEY_HASHES[0]}").status == 200
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_member(cluster, "--file", first_backup)
    cluster.start()
    deny_key_hash(member, KEY_HASHES[0])
    member.terminate()
    if is_store_lost:
        shutil.rmtree(member.data_directory / "store")
    restore_member(cluster, "--file", second_backup)
    cluster.start()
    subjects = [item["subject"] for item in list_items(cluster, "revocations")]
    assert subjects == [KEY_HASHES[0]], "the denied key is valid again"


@pytest.mark.parametrize("has_assignment", [False, True])
def test_preferred_cache_keeps_a_revocation_that_the_source_has_from_a_cache(cluster, tmp_path, keys, has_assignment):
    first_backup = save_backup(cluster, tmp_path / "first")
    grant_key(cluster, "revoked", keys[0])
    second_backup = save_backup(cluster, tmp_path / "second")
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    write_cache(cluster, tmp_path / "first-cache")
    restore_on_new_machine(cluster, "--file", first_backup, "--cache", tmp_path / "first-cache")
    third_backup = save_backup(cluster, tmp_path / "third")
    restore_on_new_machine(cluster, "--file", second_backup)
    if has_assignment:
        assign_client(cluster, "revoked", "a")
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", third_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    assert "revoked" not in list_names(cluster, "clients"), "the revoked client is valid again"


@pytest.mark.parametrize("has_source_store", [False, True])
def test_later_store_of_the_source_revives_no_replaced_agent_key(cluster, tmp_path, keys, has_source_store):
    set_agent(cluster, keys[0])
    first_backup = save_backup(cluster, tmp_path / "first")
    set_agent(cluster, keys[1])
    second_backup = save_backup(cluster, tmp_path / "second")
    set_agent(cluster, keys[2])
    source_directory = copy_member(cluster.members[0], tmp_path / "survivor")
    restore_on_new_machine(cluster, "--file", first_backup)
    set_agent(cluster, keys[0], rack="other")
    write_cache(cluster, tmp_path / "cache")
    arguments = ["--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache"]
    restore_on_new_machine(cluster, *arguments, *(["--member-dir", source_directory] if has_source_store else []))
    assert keys[0] not in list_agent_keys(cluster), "the agent's replaced key is valid again"
