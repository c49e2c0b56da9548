"""A restore uses a change that only a configuration file, a directory without a store or an earlier cache shows."""

import json
import re
import shutil

import pytest

from harness import wait_until
from harness.agents import create_key_file
from test_restore import run_backup_command, save_backup, write_cache
from test_restore_branches import create_daemon, list_daemon_keys, replace_daemon, restore_on_new_machine
from test_restore_branches import reweight_daemon
from test_restore_histories import restore_member


def make_expected_failure(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize("evidence", ["config", make_expected_failure("directory", "a directory shows no addition")])
def test_member_that_missed_a_replacement_adds_the_successor_without_a_store(create_cluster, tmp_path, evidence):
    cluster = create_cluster(member_count=3)
    host, other, removed = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    wait_until((host.directory / "members.bin").exists, "the recorded members")
    host.kill()
    config_file = host.directory / "config.toml"
    old_config = config_file.read_text()
    added = cluster.create_member()
    added.start()
    cluster.wait_for_leader([other, removed])
    assert other.send_request("POST", "/v1/members", {"id": added.id, "address": added.address}).status == 200
    wait_until(lambda: other.send_request("DELETE", f"/v1/members/{removed.id}").status == 200, "the removal")
    removed.kill()
    cluster.members.remove(removed)
    cluster.wait_for_leader([other, added])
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


@pytest.mark.parametrize(
    "source_change",
    ["none", *(make_expected_failure(name, "the histories share no version") for name in ("reweight", "creation"))],
)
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
