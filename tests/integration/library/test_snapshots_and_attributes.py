"""Snapshot ids, removed snapshots and inherited attributes, through the REST API, clustermapctl and the libraries."""

import os
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict

import pytest

from clustermap import Client, attributes, snapshots
from clustermap.subscriber import Sections, Subscriber, SubscriptionError
from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.pools import create_pool, get_pool_id
from harness.releases import RELEASE_DIRECTORY, requires_release
from harness.restores import erase_member, restore_cluster, save_backup
from harness.subscribers import create_daemon, grant_client

ALLOCATION = {"type": "snapshot.allocate", "pool": "volumes"}
WRITER_COUNT = 32


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def host(cluster):
    with Host(cluster, "compute") as host:
        yield host


def allocate_id(cluster, pool="volumes", **options):
    (snapshot_id,) = cluster.apply_command(ALLOCATION | {"pool": pool}, **options)["snapshot_ids"]
    return snapshot_id


def remove_snapshots(cluster, first_id, last_id):
    return cluster.apply_command({"type": "snapshot.remove", "pool": "volumes", "id": first_id, "last_id": last_id})


def set_attribute(cluster, scope, key, value):
    return cluster.apply_command({"type": "attribute.set", "scope": scope, "key": key, "value": value})["epoch"]


def test_concurrent_writers_get_distinct_ids_and_a_retry_the_same_one(create_cluster):
    cluster = create_cluster(member_count=3)
    create_pool(cluster, "volumes")
    request_ids = [os.urandom(8).hex() for _ in range(4 * WRITER_COUNT)]

    def allocate_ids():
        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            return list(executor.map(lambda request_id: allocate_id(cluster, request_id=request_id), request_ids))

    snapshot_ids = allocate_ids()
    assert sorted(snapshot_ids) == list(range(1, len(request_ids) + 1))
    cluster.wait_for_leader().kill()
    assert allocate_ids() == snapshot_ids
    assert allocate_id(cluster) == len(request_ids) + 1


def test_no_restore_of_an_old_backup_repeats_an_id(cluster, tmp_path):
    for name in ("volumes", "unused"):
        create_pool(cluster, name)
    assert allocate_id(cluster, request_id="first") == 1
    backup_file = save_backup(cluster, tmp_path / "backup")
    highest_id = 0
    for _ in range(3):
        batch = {"type": "batch", "commands": [ALLOCATION, ALLOCATION | {"pool": "unused"}] * 500}
        snapshot_ids = cluster.apply_command(batch)["snapshot_ids"]
        assert highest_id < min(snapshot_ids) and max(snapshot_ids) < 2**53
        highest_id = max(snapshot_ids)
        erase_member(cluster.members[0])
        restore_cluster(cluster, "--file", backup_file)
        # The daemons may still store a snapshot whose allocation is lost.
        remove_snapshots(cluster, highest_id, highest_id)
    assert allocate_id(cluster, request_id="first") == 1


def test_example_daemon_follows_attributes_and_trims_snapshots(cluster, start_program, key_file, public_key, tmp_path):
    def start_daemon():
        arguments = cluster.client_config_file, key_file, tmp_path / "cache", 0, "10.0.0.1:6800"
        process = start_program("example-daemon", *arguments)
        assert process.stdout.readline() == "up\n"
        return process

    def run_tool(arguments):
        return tool.get_json(arguments)["epoch"]

    tool = Clustermapctl(cluster)
    create_daemon(cluster, 0, public_key=public_key, rack="r0", site="east", device_class="ssd")
    create_daemon(cluster, 1, rack="r1", site="west")
    create_daemon(cluster, 2, rack="r2", site="east")
    create_pool(cluster, "volumes")
    for scope in ("cluster", "device_class:ssd", "site:east", "site:west", "rack:r1"):
        epoch = run_tool(f"attribute set {scope} mode {scope.rpartition(':')[2]}")
    daemon = start_daemon()
    assert daemon.exchange_line(f"settings {epoch}") == "settings mode=east@site:east"
    for command, expected in [
        ("rack move r0 west --force", "mode=west@site:west"),
        ("host move host0 r1 --force", "mode=r1@rack:r1"),
        ("attribute remove rack:r1 mode", "mode=west@site:west"),
        ("attribute remove site:west mode", "mode=ssd@device_class:ssd"),
    ]:
        assert daemon.exchange_line(f"settings {run_tool(command)}") == f"settings {expected}"
    items = tool.get_json("attribute list --daemon 0")["items"]
    assert [(item["scope"], item["value"]) for item in items] == [("device_class:ssd", "ssd")]

    assert tool.run_command("snapshot allocate volumes --min-id 9").stdout == "9\n"
    pool_id = get_pool_id(cluster, "volumes")
    result = tool.get_json("snapshot remove volumes 2 --last-id 3 --yes")
    assert daemon.exchange_line(f"trim {pool_id} {result['epoch']}") == f"trimmed 2-3 through {result['log_index']}"
    result = remove_snapshots(cluster, 1, 5)
    assert daemon.exchange_line(f"trim {pool_id} {result['epoch']}") == f"trimmed 1-1 4-5 through {result['log_index']}"
    assert [daemon.exchange_line(f"read {pool_id} {number}") for number in (5, 6)] == ["removed", "retained"]
    assert "cannot be undone" in tool.run_command(f"undo {result['log_index']} --yes", exit_code=2).stderr

    daemon.expect_clean_exit()
    later_result = remove_snapshots(cluster, 8, 8)
    epoch = run_tool(f"snapshot purge volumes {result['log_index']} --yes")
    assert [item["first_id"] for item in tool.get_json("removed-snapshot list --pool volumes")["items"]] == [8]
    # The cached map still has the purged range.
    expected_lines = [f"trimmed {ranges} through {later_result['log_index']}" for ranges in ("1-5 8-8", "8-8")]
    assert start_daemon().exchange_line(f"trim {pool_id} {epoch}") in expected_lines


def test_python_subscriber_on_a_filtered_host_agrees_with_the_rest_api(cluster, host, monkeypatch):
    monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
    create_pool(cluster, "volumes")
    pool_id = get_pool_id(cluster, "volumes")
    create_daemon(cluster, 0, rack="r0", site="east", device_class="ssd")
    scopes = ["cluster", "device_class:ssd", "site:east", "rack:r0", "host:host0", "daemon:0"]
    credentials = grant_client(cluster, "vm")
    client = Client(cluster.client_config_file, token=cluster.admin_token)
    with client, Subscriber(cluster.client_config_file, credentials, Sections.TOPOLOGY | Sections.POOLS) as subscriber:
        subscriber.receive_update()
        wait_until(lambda: "is_filtered=true" in host.agent.log_file.read_text(), "a filtered agent")
        tracker, previous = attributes.AttributeTracker(subscriber, 0), None
        for index, scope in enumerate(scopes):
            subscriber.wait_for_epoch(set_attribute(cluster, scope, "mode", f"{index}\0é"))
            current = attributes.find_effective_attribute(subscriber, 0, "mode")
            assert (current.scope, current.value) == (scope, f"{index}\0é")
            assert attributes.list_effective_attributes(subscriber, 0) == [current]
            assert client.list_attributes(daemon=0)["items"] == [asdict(current)]
            assert tracker.take_changes() == [attributes.AttributeChange("mode", previous, current)]
            previous = current
        subscriber.wait_for_epoch(set_attribute(cluster, "cluster", "mode", "overridden"))
        assert tracker.take_changes() == []
        assert attributes.find_effective_attribute(subscriber, 0, "absent") is None

        removals = snapshots.RemovedSnapshotTracker(subscriber)
        assert client.allocate_snapshot_id("volumes", min_id=100) == 100
        for snapshot_id in range(1, 40, 2):
            result = remove_snapshots(cluster, snapshot_id, snapshot_id)
        subscriber.wait_for_epoch(result["epoch"])
        ranges = removals.take_removals()
        assert [item.first_id for item in ranges] == list(range(1, 40, 2))
        assert ranges == snapshots.list_removed_snapshots(subscriber, pool_id) and removals.take_removals() == []
        items = client.list_removed_snapshots("volumes")["items"]
        assert [(item["last_id"], item["version"]) for item in items] == [(r.last_id, r.version) for r in ranges]
        assert [snapshots.is_snapshot_removed(subscriber, pool_id, number) for number in (1, 2)] == [True, False]
        expected_counter = snapshots.SnapshotCounter(100, result["log_index"], 0)
        assert snapshots.get_snapshot_counter(subscriber, pool_id) == expected_counter
        assert client.list_snapshot_counters("volumes")["items"][0].items() >= asdict(expected_counter).items()
        with pytest.raises(SubscriptionError, match="not_found"):
            snapshots.get_snapshot_counter(subscriber, pool_id + 1)

        epoch = cluster.apply_command(ALLOCATION)["epoch"]
        changes = cluster.members[0].get(f"/v1/epochs/{epoch}").json["changes"]
        assert [change["kind"] for change in changes] == ["snapshot_counter"]
        subscriber.wait_for_epoch(epoch)
        assert len(subscriber.state.records[changes[0]["key"].encode()]) < 100


@requires_release
def test_library_of_release_0_5_verifies_the_new_records(cluster, host):
    reader = host.attach_client("old", program=str(RELEASE_DIRECTORY / "bin/agent-reader"))
    pool = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3, "placement_version": 1}
    cluster.apply_command(pool)
    create_daemon(cluster, 0, site="east", device_class="ssd")
    for scope in ("device_class:ssd", "site:east", "rack:rack0"):
        set_attribute(cluster, scope, "mode", "a")
    snapshot_id = allocate_id(cluster)
    reader.wait_for_epoch(remove_snapshots(cluster, snapshot_id, snapshot_id)["epoch"])


def test_undo_and_apply_restore_the_attributes_of_vacated_scopes(cluster):
    def list_attributes():
        return [(item["scope"], item["value"]) for item in tool.get_json("attribute list")["items"]]

    tool = Clustermapctl(cluster)
    create_daemon(cluster, 0, rack="r0", site="east", device_class="ssd")
    create_daemon(cluster, 1, rack="r1", site="west")
    create_pool(cluster, "volumes")
    for scope in ("device_class:ssd", "rack:r0", "site:east"):
        set_attribute(cluster, scope, "mode", scope)
    expected = list_attributes()
    (cluster.directory / "state.json").write_text(tool.run_command("export").stdout)
    allocate_id(cluster)
    for command in ("rack move r0 west", "host move host0 r1", "daemon update 0 --device-class hdd"):
        log_index = tool.get_json(command)["log_index"]
        assert list_attributes() != expected
        tool.run_command(f"undo {log_index} --yes")
        assert list_attributes() == expected
        tool.run_command(command)
        tool.run_command("apply state.json --prune --yes")
        assert list_attributes() == expected
    assert allocate_id(cluster) == 2
