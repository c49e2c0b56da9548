"""The backups, stores and caches of releases 0.1 to 0.5 restore to a finalized cluster of this one."""

import pytest

from harness.agents import create_key_file
from harness.fixtures import extract_fixture, replace_cluster_id
from harness.load import list_items
from harness.releases import OLD_PROGRAM, requires_release
from harness.restores import assume_hidden_boot, restore_cluster, run_restore, save_backup
from harness.upgrades import contains_fields, replace_program, wait_for_conversion
from integration.restore.support import FENCE, create_pool, list_values, write_cache

ARCHIVES = ["backup-and-cache-v1", *(f"member-backup-and-cache-v{minor}" for minor in range(2, 6))]
STAGES = ["original", "restored-once", "restored-twice"]
# The restore writes these itself.
REPLACED_PATHS = ("tokens", "flags", "members", "revocations")


def load_fixture(create_cluster, tmp_path, archive):
    expected = extract_fixture(f"{archive}.tar.xz", tmp_path / "fixture")
    cluster = create_cluster(member_count=1, start=False)
    replace_cluster_id(cluster, expected["cluster_id"])
    return cluster, expected, tmp_path / "fixture"


def check_restored_cluster(cluster, inputs, expected_records):
    restore_cluster(cluster, *inputs, "--members", 1, finishes=False)
    (member,) = cluster.members
    for path in expected_records.keys() - REPLACED_PATHS:
        items, expected_items = list_items(member, f"/v1/{path}"), expected_records[path]
        if path == "daemons":
            items = [member.get(f"/v1/daemons/{item['id']}").json["item"] for item in items]
            expected_items = list(map(assume_hidden_boot, expected_items))
        assert contains_fields(items, expected_items), path
    for path, field in (("tokens", "name"), ("revocations", "subject")):
        assert {item[field] for item in expected_records.get(path, [])} <= set(list_values(cluster, path, field))
    upgrade = member.get("/v1/upgrade").json
    assert not upgrade["pending"] and upgrade["active_module"] in cluster.run_program("--version")
    cluster.apply_command(FENCE)
    create_pool(cluster, "restored")


@pytest.mark.parametrize("source", ["backup", "cache"])
@pytest.mark.parametrize("archive", ARCHIVES)
def test_backup_and_cache_are_restored(create_cluster, tmp_path, archive, source):
    cluster, expected, directory = load_fixture(create_cluster, tmp_path, archive)
    inputs = ["--file", directory / "backup"]
    if source == "cache":
        inputs += ["--cache", directory / "cache"]
        assert "release 0.5 or earlier" in run_restore(cluster.members[0], *inputs, exit_code=1).stderr
        inputs += ["--source", directory / "cache"]
    check_restored_cluster(cluster, inputs, expected[f"{source}_records"])


@pytest.mark.parametrize("archive", ARCHIVES[1:])
def test_store_is_restored(create_cluster, tmp_path, archive):
    cluster, expected, directory = load_fixture(create_cluster, tmp_path, archive)
    check_restored_cluster(cluster, ["--member-dir", directory / "member"], expected["cache_records"])


@pytest.mark.parametrize("stage", STAGES)
def test_named_store_is_restored_with_the_denied_keys_of_all_others(create_cluster, tmp_path, stage):
    cluster, expected, directory = load_fixture(create_cluster, tmp_path, "five-members-and-restores-v5")
    inputs = ["--member-dir", *directory.glob("*/member-*"), "--source", directory / stage / "member-1"]
    records = expected[stage]["newest"]["records"]
    # Each stage has removed one of the relays. An agent's other fields describe its connection.
    records["relays"] = [item for item in records["relays"] if not item["name"].startswith("revoked-")]
    records["agents"] = [{name: item[name] for name in ("host", "public_key", "version")} for item in records["agents"]]
    check_restored_cluster(cluster, inputs, records)
    assert {str(number) * 64 for number in (1, 2, 3)} <= set(list_values(cluster, "revocations", "subject"))
    for secret in (expected["admin_token"], *expected["tokens"].values()):
        assert cluster.members[0].get("/v1/pools", token=secret).status == 401


@requires_release
def test_cache_from_after_the_finalization_restores_with_a_backup_from_before(create_cluster, tmp_path):
    cluster = create_cluster(OLD_PROGRAM, member_count=1)
    (member,) = cluster.members
    backup_file = save_backup(cluster, tmp_path / "backup")
    replace_program(member, "clustermapd")
    wait_for_conversion(member)
    create_pool(cluster, "later")
    grant = {"type": "client.grant", "name": "restricted", "pools": {"later": "rw"}, "sections": ["topology"]}
    cluster.apply_command(grant | {"public_keys": [create_key_file(tmp_path / "key.pem")]})
    write_cache(cluster, tmp_path / "cache")
    expected_clients = list_items(member, "/v1/clients")

    restore_cluster(cluster, "--file", backup_file, "--cache", tmp_path / "cache", "--source", tmp_path / "cache")
    assert list_items(member, "/v1/clients") == expected_clients
    assert list_values(cluster, "clients?pool=later", "name") == ["restricted"]
    assert not member.get("/v1/upgrade").json["pending"]
    cluster.apply_command(FENCE)
