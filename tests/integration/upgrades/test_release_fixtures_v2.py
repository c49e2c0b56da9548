"""The files of a killed member, a backup and a later subscriber cache that releases 0.2.0 to 0.5.0 wrote.

clustermapd-next embeds another module than the fixture, as a later release does.
"""

import shutil

import pytest

from clustermap.subscriber import Subscriber
from harness.fixtures import extract_fixture, list_all_records, list_epochs, locate_objects, replace_cluster_id
from harness.load import list_items
from harness.subscribers import grant_client
from harness.upgrades import check_equal_results, contains_fields, replace_program, switch_module


@pytest.fixture(params=[2, 3, 4, 5], ids="v{}".format)
def expected(tmp_path, request):
    version = request.param
    return extract_fixture(f"member-backup-and-cache-v{version}.tar.xz", tmp_path) | {"version": version}


@pytest.fixture(params=["clustermapd", "clustermapd-next"])
def cluster(create_cluster, expected, request):
    """One stopped member with the fixture's cluster id and admin token."""
    cluster = create_cluster(request.param, start=False, member_count=1)
    replace_cluster_id(cluster, expected["cluster_id"])
    cluster.admin_token = expected["admin_token"]
    return cluster


def check_records(member, expected, source):
    records = list_all_records(member)
    for path, expected_items in expected[f"{source}_records"].items():
        assert contains_fields(records[path], expected_items), (path, records[path], expected_items)
    assert member.get("/v1/budget").json["max_records"] == 123_456
    answer = member.cluster.resolve_command(expected["rejected_command"], "rejected").json
    assert expected["rejected_answer"].items() <= answer.items()


def check_upgrade(member, expected, source):
    """The fixture's module accepts commands, and a finalization keeps every record."""
    assert member.get_status()["active_module"] == expected["module"]
    check_records(member, expected, source)
    member.cluster.apply_command({"type": "flag.set", "flag": "noin", "scope": "host:host0"})
    if expected["version"] == 2:  # Its module checks no evidence.
        answer = member.send_command({"type": "daemon.mark_down", "id": 0}).json
        assert answer["status"] == "refused" and "upgrade finalize" in answer["error"]["message"]
    replace_program(member, "clustermapd-next")
    switch_module(member)
    member.cluster.apply_command({"type": "flag.unset", "flag": "noin", "scope": "host:host0"})
    check_records(member, expected, source)
    check_equal_results(member.cluster)


@pytest.mark.parametrize("cluster", ["clustermapd"], indirect=True)
def test_cache_opens_without_a_cluster(cluster, expected, tmp_path, start_program, key_file, public_key):
    driver = start_program("client-driver")
    options = {"config_file": cluster.client_config_file, "key_file": key_file, "cache_directory": tmp_path / "cache"}
    driver.call_method("open_client", client_name="vm", **options)
    assert driver.call_method("get_map") == expected["map"]
    assert locate_objects(driver) == expected["locations"]


def test_member_has_its_records_and_history_and_is_upgraded(cluster, expected, tmp_path):
    member = cluster.members[0]
    shutil.copytree(tmp_path / "member", member.directory, dirs_exist_ok=True)
    cluster.start()
    assert contains_fields(list_items(member, "/v1/commands")[: len(expected["commands"])], expected["commands"])
    assert contains_fields(list_epochs(member)[: len(expected["epochs"])], expected["epochs"])
    check_upgrade(member, expected, "cache")

    with Subscriber(cluster.client_config_file, grant_client(cluster, "probe")) as subscriber:
        subscriber.wait_for_epoch(expected["map"]["epoch"] + 1)
        for item in expected["epochs"]:
            assert subscriber.fetch_past_map(item["epoch"]).hash.hex() == item["hash"]


@pytest.mark.parametrize("source", ["backup", "cache"])
def test_restored_map_has_its_records_and_is_upgraded(cluster, expected, tmp_path, source):
    member = cluster.members[0]
    arguments = ["--file", tmp_path / "backup", *(["--cache", tmp_path / "cache"] if source == "cache" else [])]
    cluster.run_program("backup", "restore", "--config", member.config_file, *arguments)
    cluster.start()
    cluster.apply_command({"type": "flag.unset", "flag": "pause", "scope": "cluster"})
    check_upgrade(member, expected, source)
