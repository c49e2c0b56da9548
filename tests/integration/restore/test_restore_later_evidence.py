"""A restore uses a change that only a configuration file, a directory without a store or an earlier cache shows."""

import json
import re
import shutil

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.known_issues import check_promise, mark_known_issue
from integration.restore.test_restore import list_items, run_backup_command, save_backup, write_cache
from integration.restore.test_restore_branches import (
    create_daemon, list_daemon_keys, replace_daemon, restore_on_new_machine,
)
from integration.restore.test_restore_branches import assign_client, grant_key, reweight_daemon
from integration.restore.test_restore_clock import append_backup_fields, encode_varint
from integration.restore.test_restore_denied_keys import KEY_HASHES, deny_key_hash
from integration.restore.test_restore_histories import (
    copy_member, erase_machine, list_names, replace_member, restore_member,
)


@pytest.mark.parametrize("evidence", ["config", "directory"])
def test_member_that_missed_a_replacement_adds_the_successor_without_a_store(create_cluster, tmp_path, evidence):
    cluster = create_cluster(member_count=3)
    host, other, removed = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    wait_until((host.directory / "members.bin").exists, "the recorded members")
    host.kill()
    config_file = host.directory / "config.toml"
    old_config = config_file.read_text()
    added = replace_member(cluster, other, removed)
    wait_until((added.directory / "tokens.bin").exists, "the recorded tokens")
    cluster.kill_nodes()
    for member in cluster.members:
        shutil.rmtree(member.data_directory)

    arguments = ["--file", backup_file, "--member-dir", other.directory]
    if evidence == "config":
        config_file.write_text(re.sub(r"(?m)^3 = .*$", f'4 = "{added.address}"', old_config))
    else:
        config_file.write_text(old_config)
        arguments += ["--member-dir", added.directory]
    assert list(json.loads(run_backup_command(host, "restore", *arguments).stdout)["members"]) == ["1", "2", "4"]


@pytest.mark.parametrize("source_change", ["none", "reweight", "creation"])
def test_key_that_only_a_preferred_cache_shows_as_replaced_stays_withdrawn(create_cluster, tmp_path, source_change):
    cluster = create_cluster(member_count=1)
    old_key, new_key = (create_key_file(tmp_path / f"{name}.pem") for name in ("old", "new"))
    if source_change != "creation":
        create_daemon(cluster, 1, old_key)
    first_backup = save_backup(cluster, tmp_path / "first")
    cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
    if source_change == "reweight":
        reweight_daemon(cluster, 1)
    if source_change == "creation":
        create_daemon(cluster, 1, old_key)
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_on_new_machine(cluster, "--file", first_backup)
    if source_change == "creation":
        create_daemon(cluster, 1, old_key)
    replace_daemon(cluster, 1, new_key)
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    assert list_daemon_keys(cluster) == [new_key]
    restore_member(cluster, "--file", second_backup)
    cluster.start()
    assert list_daemon_keys(cluster) == [None]


def add_agent(cluster, key):
    cluster.apply_command({"type": "agent.add", "host": "h", "public_key": key})


@pytest.mark.parametrize("source_name", ["second", "third"])
def test_preferred_cache_withdraws_only_the_keys_that_its_history_replaced(create_cluster, tmp_path, source_name):
    cluster = create_cluster(member_count=1)
    old_key, new_key = (create_key_file(tmp_path / f"{name}.pem") for name in ("old", "new"))
    for name in ("rekeyed", "untouched"):
        grant_key(cluster, name, old_key)
    create_daemon(cluster, 1, old_key)
    first_backup = save_backup(cluster, tmp_path / "first")
    for name in ("rekeyed", "untouched"):
        assign_client(cluster, name, "a")
    grant_key(cluster, "created", old_key)
    add_agent(cluster, old_key)
    reweight_daemon(cluster, 1)
    backups = {"second": save_backup(cluster, tmp_path / "second")}
    for name in ("rekeyed", "untouched"):
        assign_client(cluster, name, "b")
    backups["third"] = save_backup(cluster, tmp_path / "third")
    restore_on_new_machine(cluster, "--file", first_backup)
    grant_key(cluster, "rekeyed", new_key)
    add_agent(cluster, old_key)
    add_agent(cluster, new_key)
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", backups["second"], "--cache", tmp_path / "cache", "--prefer-cache")

    restore_member(cluster, "--file", backups[source_name])
    cluster.start()
    assert set(list_names(cluster, "clients")) - {"cache"} == {"created", "untouched"}
    assert [item["public_key"] for item in list_items(cluster, "agents")] == [new_key]
    assert list_daemon_keys(cluster) == [old_key]


def test_preferred_cache_that_changed_a_client_does_not_undo_its_revocation_in_the_source(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    grant_key(cluster, "revoked", create_key_file(tmp_path / "key.pem"))
    first_backup = save_backup(cluster, tmp_path / "first")
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_on_new_machine(cluster, "--file", first_backup)
    assign_client(cluster, "revoked", "a")
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    assert "revoked" not in list_names(cluster, "clients")


def trim_audit_trail(cluster):
    """Requires a low `retained_results`. Returns once the trail lacks every earlier command."""
    flag = {"type": "flag.set", "flag": "noout", "scope": "cluster"}
    last_index = cluster.apply_command(flag)["log_index"]

    def is_trimmed():
        cluster.apply_command(flag)
        return cluster.members[0].get("/v1/commands?limit=1").json["items"][0]["log_index"] >= last_index

    wait_until(is_trimmed, "the trimming of the audit trail")


@pytest.mark.parametrize("evidence", ["audit_trail", "source_restore", "store", "none"])
def test_preferred_cache_keeps_the_withdrawals_of_the_source(create_cluster, tmp_path, evidence):
    is_trimmed = evidence in ("store", "none")
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 3}} if is_trimmed else {})
    member = cluster.members[0]
    old_key, source_key, cache_key = (create_key_file(tmp_path / f"{index}.pem") for index in range(3))

    def set_agent(host, key, rack="r"):
        cluster.apply_command({"type": "agent.add", "host": host, "public_key": key, "rack": rack})

    for name in ("revoked", "rekeyed", "only-cache"):
        grant_key(cluster, name, old_key)
        set_agent(name, old_key)
    for daemon_id in (1, 2, 3):
        create_daemon(cluster, daemon_id, old_key)
    first_backup = save_backup(cluster, tmp_path / "first")
    commands = [{"type": "client.revoke", "name": "revoked"}, {"type": "agent.remove", "host": "revoked"}]
    cluster.apply_command({"type": "batch", "commands": commands})
    grant_key(cluster, "rekeyed", source_key)
    set_agent("rekeyed", source_key)
    replace_daemon(cluster, 1, source_key)
    reweight_daemon(cluster, 2)
    deny_key_hash(member, KEY_HASHES[0])  # Its kind is REPAIR, but it withdraws no credential.
    if evidence == "source_restore":
        restore_member(cluster, "--file", first_backup)
        cluster.start()
    if is_trimmed:
        trim_audit_trail(cluster)
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_on_new_machine(cluster, "--file", first_backup)
    grant_key(cluster, "created", cache_key)
    set_agent("created", cache_key)
    set_agent("only-cache", cache_key)
    for name in ("revoked", "rekeyed"):
        assign_client(cluster, name, "a")
        set_agent(name, old_key, rack="other")
    assign_client(cluster, "only-cache", "a")
    reweight_daemon(cluster, 1)
    for daemon_id in (2, 3):
        replace_daemon(cluster, daemon_id, cache_key)
    write_cache(cluster, tmp_path / "cache")
    arguments = ["--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache"]
    if evidence == "store":
        arguments += ["--member-dir", copy_member(member, tmp_path / "survivor")]
    erase_machine(member)

    warnings = run_backup_command(member, "restore", *arguments).stderr
    cluster.start()
    assert re.search(r"clients that stay revoked .*: .*revoked", warnings) and "grant again (1): rekeyed" in warnings
    clients = set(list_names(cluster, "clients")) - {"cache"}
    agents = {item["host"]: item["public_key"] for item in list_items(cluster, "agents")}
    assert agents.pop("rekeyed", None) == (None if is_trimmed else source_key)
    if evidence == "none":
        assert (clients, agents) == ({"only-cache"}, {"only-cache": cache_key})
        assert list_daemon_keys(cluster) == [None, None, cache_key]
    else:
        assert (clients, agents) == ({"only-cache", "created"}, {"only-cache": cache_key, "created": cache_key})
        assert list_daemon_keys(cluster) == [None, cache_key, cache_key]


def wait_for_epoch(cluster, result):
    wait_until(lambda: cluster.members[0].get_status()["epoch"] >= result["epoch"], "the epoch of the command")


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_deletion_in_a_preferred_cache_applies_to_a_record_that_the_source_had(create_cluster, tmp_path, is_trimmed):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 3}} if is_trimmed else {})
    old_key, new_key = (create_key_file(tmp_path / f"{name}.pem") for name in ("old", "new"))

    for name in ("assigned", "revoked", "recreated"):
        grant_key(cluster, name, old_key)
    cluster.apply_command({"type": "client.revoke", "name": "recreated"})
    add_agent(cluster, old_key)
    create_daemon(cluster, 1, old_key)
    first_backup = save_backup(cluster, tmp_path / "first")
    wait_for_epoch(cluster, grant_key(cluster, "revoked", new_key))
    assign_client(cluster, "assigned", "a")
    add_agent(cluster, new_key)
    reweight_daemon(cluster, 1)
    if is_trimmed:
        trim_audit_trail(cluster)
    # The retained epochs show these creations, even if the trail lacks the commands of the first backup.
    create_daemon(cluster, 2, old_key)
    for name in ("created", "recreated"):
        wait_for_epoch(cluster, grant_key(cluster, name, old_key))
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_on_new_machine(cluster, "--file", first_backup)
    for name in ("assigned", "revoked"):
        cluster.apply_command({"type": "client.revoke", "name": name})
    cluster.apply_command({"type": "agent.remove", "host": "h"})
    cluster.apply_command({"type": "daemon.remove", "id": 1, "force": True})
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    restore_member(cluster, "--file", second_backup)
    cluster.start()
    assert (list_names(cluster, "clients"), list_items(cluster, "agents")) == (["created", "recreated"], [])
    assert list_daemon_keys(cluster) == [None, old_key]

    grant_key(cluster, "revoked", old_key)
    restore_member(cluster, "--from-survivor")
    cluster.start()
    assert "revoked" in list_names(cluster, "clients")


def add_unsealed_deletion(backup_file, key):
    """Adds an unsealed deletion of `key`, as if `backup save` had run in the milliseconds before a deferred seal."""
    field = key
    for field_number in (1, 1, 7):  # Write.key, WriteSet.writes and TransferChunk.unsealed_writes.
        field = encode_varint(field_number << 3 | 2) + encode_varint(len(field)) + field
    append_backup_fields(backup_file, chunk_fields=field)  # A reader ignores it in a chunk without `state`.


@pytest.mark.parametrize(
    "evidence",
    [
        "audit_trail",
        "epochs",
        pytest.param("unsealed_epoch", marks=mark_known_issue("all records of the unsealed epoch count as shared")),
    ],
)
def test_preferred_cache_deletes_no_client_that_its_history_never_had(create_cluster, tmp_path, evidence):
    is_trimmed = evidence != "audit_trail"
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 3}} if is_trimmed else {})
    member = cluster.members[0]
    key = create_key_file(tmp_path / "key.pem")
    for name in ("repaired", "revoked"):
        grant_key(cluster, name, key)
    deny_key_hash(member, KEY_HASHES[0])
    cluster.run_program("repair", "--config", member.config_file, "--delete", "a/client/repaired")
    assert list_names(cluster, "clients") == ["revoked"]
    wait_for_epoch(cluster, cluster.apply_command({"type": "flag.set", "flag": "noin", "scope": "cluster"}))
    first_backup = save_backup(cluster, tmp_path / "first")
    if evidence == "unsealed_epoch":
        add_unsealed_deletion(first_backup, b"a/client/absent")
    for name in ("created", "repaired"):
        wait_for_epoch(cluster, grant_key(cluster, name, key))
    assign_client(cluster, "revoked", "a")
    if is_trimmed:
        trim_audit_trail(cluster)
    else:
        # A restore retains no earlier epochs.
        restore_member(cluster, "--from-survivor")
        cluster.start()
    second_backup = save_backup(cluster, tmp_path / "second")
    restore_on_new_machine(cluster, "--file", first_backup)
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    write_cache(cluster, tmp_path / "cache")
    restore_on_new_machine(cluster, "--file", second_backup, "--cache", tmp_path / "cache", "--prefer-cache")
    warnings = restore_member(cluster, "--file", second_backup).stderr
    cluster.start()
    clients = list_names(cluster, "clients")
    assert [name for name in clients if name != "created"] == ["repaired"]
    check_promise("created" in clients, f"the client `created` is withdrawn: {warnings}")
