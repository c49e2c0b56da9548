"""A backup and a later subscriber cache that release 0.1.0 wrote. Never regenerate them."""

import pytest

from clustermap.subscriber import Subscriber
from harness.fixtures import extract_fixture, replace_cluster_id
from harness.load import BackgroundLoad
from harness.subscribers import grant_client
from harness.upgrades import (
    boot_and_fail_daemon,
    check_cancellations,
    check_equal_results,
    contains_fields,
    list_records,
    recover_admin_token,
    replace_program,
    run_command_cycles,
    switch_module,
)


@pytest.fixture
def expected(tmp_path):
    return extract_fixture("backup-and-cache-v1.tar.xz", tmp_path)


@pytest.fixture
def cluster(create_cluster, expected):
    """Five stopped members with the fixture's cluster id."""
    cluster = create_cluster(start=False)
    replace_cluster_id(cluster, expected["cluster_id"])
    return cluster


def test_cache_opens_without_a_cluster(cluster, expected, tmp_path, start_program, key_file, public_key):
    driver = start_program("client-driver")
    options = {"config_file": cluster.client_config_file, "key_file": key_file, "cache_directory": tmp_path / "cache"}
    driver.call_method("open_client", client_name="vm", **options)
    assert driver.call_method("get_map") == expected["map"]
    assert driver.call_method("locate_object", pool="archive", object="a") == expected["location"]


@pytest.mark.parametrize("source", ["backup", "cache"])
def test_restored_map_runs_on_its_own_module_and_is_upgraded_under_load(cluster, expected, tmp_path, source):
    member = cluster.members[0]
    arguments = ["--file", tmp_path / "backup", *(["--cache", tmp_path / "cache"] if source == "cache" else [])]
    cluster.run_program("backup", "restore", "--config", member.config_file, *arguments)
    for other in cluster.members:
        other.start()
    recover_admin_token(member)
    cluster.wait_for_leader()
    cluster.apply_command({"type": "flag.unset", "flag": "pause", "scope": "cluster"})
    assert member.get_status()["active_module"] == expected["module"]
    records = list_records(member)
    records["tokens"] = [token for token in records["tokens"] if token["name"] == "admin"]
    for path, items in records.items():
        assert contains_fields(items, expected[f"{source}_records"][path]), path
    assert '"fence"' in member.get("/v1/commands?limit=1000").body.decode()
    if source == "cache":
        # These need the indexes of records that only the cache had.
        cluster.apply_command({"type": "pool.delete", "name": "cycle-50", "confirm": "cycle-50", "force": True})
        assert member.get("/v1/clients/cycle-50?consistency=linearizable").json["item"]["pools"] == {}
        cluster.apply_command({"type": "daemon.remove", "id": 1100, "force": True})

    with Subscriber(cluster.client_config_file, grant_client(cluster, "probe")) as subscriber:
        subscriber.wait_for_epoch(expected["map"]["epoch"] + 1)
        with BackgroundLoad(cluster, rate=20) as load, run_command_cycles(cluster, 100, has_first_module=True):
            for other in cluster.members:
                replace_program(other, "clustermapd", erase_disk=other is cluster.members[1])
            for index, fields in enumerate(({}, {"rollback": True}, {})):
                switch_module(member, **fields)
                check_cancellations(cluster)
                boot_and_fail_daemon(cluster, member.subscriber_port, 10 * (index + 1))
        epoch, epoch_hash = cluster.wait_for_convergence()
        subscriber.wait_for_epoch(epoch)
        assert (subscriber.state.epoch, subscriber.state.hash.hex()) == (epoch, epoch_hash)
    assert load.get_failures() == []
    for other in cluster.members:
        load.check_writes(other)
    check_equal_results(cluster)
