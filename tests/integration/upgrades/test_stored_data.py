"""The stores, backups and caches that each release wrote. tests/fixtures/README.md describes them."""

import shutil

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.fixtures import extract_fixture, list_all_records, list_epochs, locate_objects, replace_cluster_id
from harness.load import list_items
from harness.releases import OLD_PROGRAM, requires_release
from harness.restores import assume_hidden_boot, restore_cluster
from harness.subscribers import grant_client
from harness.upgrades import (
    check_equal_results,
    contains_fields,
    list_records,
    replace_program,
    run_command_cycles,
    switch_module,
    wait_for_conversion,
)

# By list, the field that identifies an item, and the one that a restore raises above the epochs that it hides.
RAISED_FIELDS = {"tombstones": ("id", "epoch"), "snapshot-counters": ("pool", "last_id")}

parametrize_version = pytest.mark.parametrize("version", [2, 3, 4, 5, 6], ids="v{}".format)
parametrize_source = pytest.mark.parametrize("source", ["backup", "cache"])


@pytest.fixture
def open_fixture(create_cluster, tmp_path):
    def create_stopped_cluster(name, member_count, program="clustermapd"):
        """Returns members with the fixture's cluster id and admin token, and its expected.json."""
        expected = extract_fixture(f"{name}.tar.xz", tmp_path)
        cluster = create_cluster(program, start=False, member_count=member_count)
        replace_cluster_id(cluster, expected["cluster_id"])
        cluster.admin_token = expected.get("admin_token", cluster.admin_token)
        return cluster, expected

    return create_stopped_cluster


@pytest.fixture
def open_cache(start_program, key_file, tmp_path):
    def start_client(cluster):
        driver = start_program("client-driver")
        options = {"config_file": cluster.client_config_file, "key_file": key_file}
        driver.call_method("open_client", client_name="vm", cache_directory=tmp_path / "cache", **options)
        return driver

    return start_client


def copy_members(cluster, directory):
    ignore = shutil.ignore_patterns("config.toml")
    for member in cluster.members:
        shutil.copytree(directory / member.directory.name, member.directory, dirs_exist_ok=True, ignore=ignore)


def restore_fixture(cluster, directory, source):
    arguments = ["--cache", directory / "cache", "--source", directory / "cache"] if source == "cache" else []
    restore_cluster(cluster, "--file", directory / "backup", *arguments)
    cluster.apply_command({"type": "flag.unset", "flag": "pause", "scope": "cluster"})


def check_records(records, expected_records, is_restored=False):
    for path, expected_items in expected_records.items():
        if path == "agents":
            # The other fields describe the connection.
            stored_fields = ("host", "public_key", "rack", "version")
            expected_items = [{name: item[name] for name in stored_fields if name in item} for item in expected_items]
        if is_restored and path == "daemons":
            expected_items = list(map(assume_hidden_boot, expected_items))
        if is_restored and path in RAISED_FIELDS:
            identity_field, raised_field = RAISED_FIELDS[path]
            for item, old_item in zip(records[path], expected_items, strict=True):
                assert item[identity_field] == old_item[identity_field] and item[raised_field] > old_item[raised_field]
        elif is_restored and path == "tokens":
            # A restore replaces their secrets.
            assert {item["name"] for item in expected_items} <= {item["name"] for item in records[path]}
        else:
            assert contains_fields(records[path], expected_items), (path, records[path], expected_items)


def check_recorded_state(member, expected, source, is_restored=False):
    expected_records = expected[f"{source}_records"]
    check_records(list_all_records(member, expected_records), expected_records, is_restored)
    assert member.get("/v1/budget").json["max_records"] == 123_456
    [answer] = [item for item in list_items(member, "/v1/commands") if item["request_id"] == "rejected"]
    assert expected["rejected_answer"].items() <= ({"final": True} | answer).items()
    if not is_restored:
        assert member.cluster.resolve_command(expected["rejected_command"], "rejected").json["error"] == answer["error"]


def test_cache_of_the_first_release_opens_without_a_cluster(open_fixture, open_cache, public_key):
    cluster, expected = open_fixture("backup-and-cache-v1", 1)
    driver = open_cache(cluster)
    assert driver.call_method("get_map") == expected["map"]
    assert driver.call_method("locate_object", pool="archive", object="a") == expected["location"]


@parametrize_version
def test_cache_opens_without_a_cluster(open_fixture, open_cache, public_key, version):
    cluster, expected = open_fixture(f"member-backup-and-cache-v{version}", 1)
    driver = open_cache(cluster)
    assert driver.call_method("get_map") == expected["map"]
    assert locate_objects(driver) == expected["locations"]


@parametrize_source
def test_restored_map_of_the_first_release_has_its_records_and_takes_commands(open_fixture, tmp_path, source):
    cluster, expected = open_fixture("backup-and-cache-v1", 5)
    member = cluster.members[0]
    restore_fixture(cluster, tmp_path, source)
    check_records(list_records(member), expected[f"{source}_records"], is_restored=True)
    assert '"fence"' in member.get("/v1/commands?limit=1000").body.decode()
    if source == "cache":
        # These need the indexes of records that only the cache had.
        cluster.apply_command({"type": "pool.delete", "name": "cycle-50", "confirm": "cycle-50", "force": True})
        assert member.get("/v1/clients/cycle-50?consistency=linearizable").json["item"]["pools"] == {}
        cluster.apply_command({"type": "daemon.remove", "id": 1100, "force": True})
    with run_command_cycles(cluster, 100):
        check_equal_results(cluster)


@parametrize_version
@parametrize_source
def test_restored_map_has_its_records(open_fixture, tmp_path, version, source):
    cluster, expected = open_fixture(f"member-backup-and-cache-v{version}", 1)
    restore_fixture(cluster, tmp_path, source)
    check_recorded_state(cluster.members[0], expected, source, is_restored=True)
    check_equal_results(cluster)


@parametrize_version
def test_member_has_its_records_and_history_and_is_upgraded(open_fixture, tmp_path, version):
    cluster, expected = open_fixture(f"member-backup-and-cache-v{version}", 1)
    [member] = cluster.members
    shutil.copytree(tmp_path / "member", member.directory, dirs_exist_ok=True)
    if version >= 6:  # A copied store counts as lost data.
        cluster.run_program("member", "adopt", "--config", member.config_file)
    cluster.start()
    if version == 6:
        assert member.get_status()["active_module"] == expected["module"]
        check_recorded_state(member, expected, "cache")
        cluster.apply_command({"type": "flag.set", "flag": "noin", "scope": "host:host0"})
        switch_module(member)
        cluster.apply_command({"type": "flag.unset", "flag": "noin", "scope": "host:host0"})
    else:
        wait_for_conversion(member)
    check_recorded_state(member, expected, "cache")
    assert contains_fields(list_items(member, "/v1/commands")[: len(expected["commands"])], expected["commands"])
    assert contains_fields(list_epochs(member)[: len(expected["epochs"])], expected["epochs"])
    with Subscriber(cluster.client_config_file, grant_client(cluster, "probe")) as subscriber:
        subscriber.wait_for_epoch(expected["map"]["epoch"] + 1)
        for item in expected["epochs"]:
            assert subscriber.fetch_past_map(item["epoch"]).hash.hex() == item["hash"]
    check_equal_results(cluster)


@pytest.mark.parametrize("stage", ["original", "restored-twice"])
def test_members_that_stopped_at_different_indexes_are_upgraded(open_fixture, tmp_path, stage):
    cluster, expected = open_fixture("five-members-and-restores-v5", 5)
    copy_members(cluster, tmp_path / stage)
    cluster.start()
    newest = expected[stage]["newest"]
    for member in cluster.members:
        wait_for_conversion(member)
        check_records(list_all_records(member), newest["records"])
        assert member.get(f"/v1/epochs/{newest['epoch']}").json["hash"] == newest["hash"]
        # No release before 0.5 has run this map.
        assert not any(agent.get("needs_session_proofs") for agent in list_items(member, "/v1/agents"))
    check_equal_results(cluster)


def test_members_with_a_retired_module_refuse_commands_until_all_of_them_have_converted(open_fixture, tmp_path):
    cluster, expected = open_fixture("five-members-module-v4", 5)
    copy_members(cluster, tmp_path)
    # A member that offers another module blocks the finalization.
    cluster.members[0].program = "clustermapd-next"
    leader = cluster.start()
    error = leader.send_command({"type": "blocklist.add", "address": "198.51.100.1"}).json["error"]
    assert (error["code"], error["retryable"]) == ("unsupported_module", True)
    assert "release 0.5 or earlier" in error["message"]
    wait_until(lambda: "release 0.5 or earlier" in str(leader.get_status()["health"]), "the warning")

    replace_program(cluster.members[0], "clustermapd")
    for member in cluster.members:
        wait_for_conversion(member)
        check_records(list_all_records(member), expected["newest"]["records"])
        for request_id, answer in expected["answers"].items():
            assert answer.items() <= member.get(f"/v1/commands/{request_id}").json.items()
        assert all(agent["needs_session_proofs"] for agent in list_items(member, "/v1/agents"))
    cluster.apply_command({"type": "blocklist.add", "address": "198.51.100.1"})
    check_equal_results(cluster)


@requires_release
def test_agent_that_an_enroller_added_before_release_0_5_needs_proofs_after_the_upgrade(open_fixture, tmp_path):
    cluster, _ = open_fixture("five-members-module-v4", 5, OLD_PROGRAM)
    copy_members(cluster, tmp_path)
    member = cluster.start()
    switch_module(member)

    def get_agent():
        return next(item for item in list_items(member, "/v1/agents") if item["host"] == "host1")

    # This gives the record a version after the finalization of release 0.5.
    agent = get_agent()
    cluster.apply_command({"type": "agent.add", "host": "host1", "public_key": agent["public_key"], "rack": "rack1"})
    assert not get_agent().get("needs_session_proofs")

    cluster.kill_nodes()
    for other in cluster.members:
        other.start("clustermapd")
    wait_for_conversion(member)
    error = member.send_request("POST", "/v1/upgrade/finalize", {"rollback": True}).json["error"]
    assert "cannot be rolled back to release 0.5 or earlier" in error["message"]
    assert get_agent()["needs_session_proofs"]
