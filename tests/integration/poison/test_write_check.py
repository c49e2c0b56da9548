"""A command whose writes make native code fail is rejected, and no process but the workers notices it."""

import base64
import itertools
import os
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from clustermap.subscriber import Subscriber
from harness import BINARY_DIRECTORY, wait_until
from harness.floods import PUBLIC_KEY
from harness.known_issues import check_promise, mark_known_issue
from harness.load import list_items
from harness.pools import create_pool, delete_pool
from harness.restores import restore_cluster
from harness.stability import expect_stable_cluster
from harness.subscribers import create_daemon, grant_client
from harness.upgrades import finalize_upgrade, get_warning_codes, replace_program, switch_module

STEPS = ("epoch", "delta", "snapshot", "index", "gateway", "controller")
KINDS = ("throw", "abort", "null_dereference", "deep_recursion", "infinite_loop")


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster("clustermapd-faults", member_count=3, settings={"gateway": {"fault_burst": 10**9}}) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def credentials(cluster):
    return grant_client(cluster, "vm")


def make_fence(instance_id):
    return {"type": "blocklist.add", "client": "other", "instance_id": instance_id}


def make_batch(instance_id):
    return {"type": "batch", "commands": [make_fence("first"), make_fence(instance_id), make_fence("last")]}


def read_injected_records(cluster, credentials):
    epoch = cluster.apply_command(make_fence(uuid.uuid4().hex))["epoch"]
    with Subscriber(cluster.client_config_file, credentials) as subscriber:
        subscriber.wait_for_epoch(epoch)
        return {key: value for key, value in subscriber.state.records.items() if b"inject." in key + value}


def expect_rejection(cluster, credentials, command):
    with expect_stable_cluster(cluster):
        expected_records = read_injected_records(cluster, credentials)
        answer = cluster.members[0].send_command(command).json
        assert (answer["status"], answer.get("error", {}).get("fault")) == ("rejected", "sandbox_failure")
        assert read_injected_records(cluster, credentials) == expected_records
        for member in cluster.members:
            assert not {"feed_held", "record_quarantined"} & set(get_warning_codes(member))
    return answer


@pytest.mark.parametrize("step", STEPS)
def test_a_stray_write_in_any_step_rejects_the_whole_command(cluster, credentials, step):
    expect_rejection(cluster, credentials, make_batch(f"inject.{step}.stray_write"))
    assert not {"first", "last"} & {item["instance_id"] for item in list_items(cluster.members[0], "/v1/blocklist")}


@pytest.mark.parametrize("bug", ["delta.abort", "gateway.deep_recursion", "snapshot.stray_write"])
def test_only_the_failing_command_among_concurrent_ones_is_rejected(cluster, credentials, bug):
    """The workers check such commands in groups, in which others replace the failing value."""
    attribute = {"type": "attribute.set", "scope": "cluster", "key": "concurrent"}
    expect_rejection(cluster, credentials, attribute | {"value": f"inject.{bug}"})
    values = [f"inject.{bug}" if index % 100 == 50 else uuid.uuid4().hex for index in range(300)]
    with expect_stable_cluster(cluster), ThreadPoolExecutor(64) as executor:
        answers = executor.map(lambda value: cluster.resolve_command(attribute | {"value": value}).json, values)
        faults = [(answer["status"], answer.get("error", {}).get("fault")) for answer in answers]
    assert faults == [("rejected", "sandbox_failure") if "inject" in value else ("applied", None) for value in values]
    assert read_injected_records(cluster, credentials) == {}


@pytest.mark.parametrize("kind", KINDS)
def test_a_record_that_subscribers_fail_on_holds_no_feed(cluster, credentials, kind):
    expect_rejection(cluster, credentials, make_fence(f"inject.index.{kind}"))


@pytest.mark.parametrize("step", ["index", "gateway", "controller", "relay"])
def test_a_daemon_is_checked(cluster, credentials, step):
    command = {"type": "daemon.create", "id": 1, "host": f"inject.{step}.abort", "rack": "rack", "weight": 1}
    expect_rejection(cluster, credentials, command)


def test_a_grant_that_would_end_the_relays_at_its_admission_is_rejected(cluster, credentials):
    command = {"type": "client.grant", "name": "inject.admission.abort", "public_keys": [PUBLIC_KEY], "pools": {}}
    expect_rejection(cluster, credentials, command)


def test_a_relay_is_checked_in_the_directory_of_relays(cluster, credentials):
    command = {"type": "relay.add", "name": "inject.relay.abort", "address": "192.0.2.1:1"}
    expect_rejection(cluster, credentials, command)


def make_daemon_batch(daemon_id, host, **fields):
    daemon = {"type": "daemon.create", "id": daemon_id, "host": host, "rack": "rack", "weight": 1} | fields
    return {"type": "batch", "commands": [daemon, {"type": "daemon.mark_in", "id": daemon_id}], "force": True}


def make_placement_pool(name_prefix):
    """Its placement fails on a daemon of the class `name_prefix` whose host is the name of a bug."""
    pool = {"type": "pool.create", "pg_count": 8, "size": 1, "force": True}
    return pool | {"name": f"{name_prefix}.inject.placement.", "device_class": name_prefix}


@pytest.mark.parametrize("last_record, daemon_id", [("pool", 4), ("daemon", 5)])
def test_a_placement_that_fails_after_two_commands_rejects_the_second(cluster, credentials, last_record, daemon_id):
    commands = [make_placement_pool(last_record), make_daemon_batch(daemon_id, "abort", device_class=last_record)]
    first_command, second_command = reversed(commands) if last_record == "pool" else commands
    cluster.apply_command(first_command)
    expect_rejection(cluster, credentials, second_command)


def test_the_pg_of_an_override_is_placed(cluster, credentials):
    pool = make_placement_pool("override")
    cluster.apply_command(make_daemon_batch(10, "heavy", device_class="override", weight=1000))
    cluster.apply_command(make_daemon_batch(11, "stray_write", device_class="override", weight=0.000001))
    cluster.apply_command(pool)
    override = {"type": "override.set", "pool": pool["name"], "pg": 3, "daemons": [11], "force": True}
    expect_rejection(cluster, credentials, override)


def test_a_deletion_is_checked_unless_it_is_a_repair(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    create_daemon(cluster, 7, host="inject.replacement.abort")
    expect_rejection(cluster, grant_client(cluster, "vm"), {"type": "daemon.remove", "id": 7, "force": True})
    cluster.run_program("repair", "--config", member.config_file, "--delete", "t/daemon/0000000007")
    assert list_items(member, "/v1/daemons") == []


def test_a_record_of_a_repair_is_checked(cluster):
    assignment = "a/client/repaired=" + base64.b64encode(b"inject.epoch.stray_write").decode()
    command = [BINARY_DIRECTORY / cluster.program, "repair", "--config", cluster.members[0].config_file]
    with expect_stable_cluster(cluster):
        result = subprocess.run([*command, "--put", assignment], capture_output=True, text=True)
    assert result.returncode != 0 and "faulted twice" in result.stderr


def test_a_record_of_a_migration_rejects_the_finalization(create_cluster):
    """The next release adds an index whose keys have the clients' names."""
    cluster = create_cluster("clustermapd", member_count=1)
    (member,) = cluster.members
    name = "inject.snapshot.abort"
    grant_client(cluster, name)
    replace_program(member, "clustermapd-next")
    active_module = member.get_status()["active_module"]
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "the member to offer its module")
    assert finalize_upgrade(member).get("error", {}).get("fault") == "sandbox_failure"
    assert member.get_status()["active_module"] == active_module
    cluster.apply_command({"type": "client.revoke", "name": name})
    switch_module(member)


def test_a_map_that_fails_without_a_command_does_not_reject_it(create_cluster):
    cluster = create_cluster("clustermapd", member_count=1)
    pool = make_placement_pool("hdd")
    cluster.apply_command(pool)
    cluster.apply_command(make_daemon_batch(0, "abort", device_class="hdd"))
    create_pool(cluster, "inject.index.infinite_loop")
    replace_program(cluster.members[0], "clustermapd-faults")
    delete_pool(cluster, "inject.index.infinite_loop")
    # The restart ends the suspension of the check.
    replace_program(cluster.members[0], "clustermapd-faults")
    cluster.apply_command(make_daemon_batch(1, "other", device_class="ssd"))
    delete_pool(cluster, pool["name"])


def test_the_fault_can_be_replayed(cluster, credentials, tmp_path):
    answer = expect_rejection(cluster, credentials, make_batch("inject.index.abort"))
    bundle = tmp_path / "bundle"
    bundle.write_bytes(cluster.members[0].get(f"/v1/faults/{answer['log_index']}/bundle").body)
    subprocess.run([BINARY_DIRECTORY / "clustermapd-faults", "fault", "replay", bundle], check=True)


def test_a_bad_record_that_is_already_committed_blocks_neither_other_commands_nor_its_deletion(create_cluster):
    cluster = create_cluster("clustermapd", member_count=1)
    fence = {"client": "vm", "instance_id": "inject.index.abort"}
    cluster.apply_command({"type": "blocklist.add"} | fence)
    cluster.kill_nodes()
    cluster.members[0].start("clustermapd-faults")
    cluster.wait_for_leader()
    create_pool(cluster, "data")
    cluster.apply_command({"type": "blocklist.remove"} | fence)
    assert list_items(cluster.members[0], "/v1/blocklist") == []


def test_a_valid_batch_of_many_daemons_and_pools_is_no_fault(create_cluster):
    """Very unequal weights and wide pools make each placement expensive."""
    cluster = create_cluster("clustermapd", member_count=1)

    def apply_batch(commands):
        cluster.apply_command({"type": "batch", "commands": commands, "force": True})

    ids = range(500)
    daemon = {"type": "daemon.create", "weight": 1, "public_key": PUBLIC_KEY}
    pool = {"type": "pool.create", "pg_count": 8, "erasure": {"k": 24, "m": 8}, "failure_domain": "rack"}
    apply_batch([daemon | {"id": id, "host": f"h{id}", "rack": f"r{id}"} for id in ids])
    apply_batch([{"type": "daemon.mark_in", "id": id} for id in ids])
    for number, (heavy_count, ratio) in enumerate(itertools.product((20, 24, 28), (0.5, 0.55, 0.6))):
        # Every weight changes in each batch, so that the batch writes every daemon.
        weights = [round((1000 * ratio**id if id < heavy_count else 0) + (number + 2) / 10**6, 6) for id in ids]
        reweights = [{"type": "daemon.reweight", "id": id, "weight": weights[id]} for id in ids]
        apply_batch(reweights + [pool | {"name": f"p{id}"} for id in ids])
        apply_batch([{"type": "pool.delete", "name": f"p{id}", "confirm": f"p{id}", "force": True} for id in ids])


def read_worker_cpu_time_s(member):
    files = [Path(f"/proc/{process_id}/stat") for process_id in member.find_process_ids("worker")]
    return sum(int(file.read_text().rpartition(")")[2].split()[11]) for file in files) / os.sysconf("SC_CLK_TCK")


@pytest.mark.parametrize("erasure", [{"k": 17, "m": 3}, {"k": 24, "m": 8}], ids=["limited", "omitted"])
def test_expensive_placements_do_not_occupy_the_worker(create_cluster, erasure):
    """Each rack has half the weight of the previous one, so a shard often selects again."""
    cluster = create_cluster("clustermapd", member_count=1)
    (member,) = cluster.members
    for rack in range(30):
        ids = range(130 * rack, 130 * (rack + 1))
        daemon = {"type": "daemon.create", "host": f"h{rack}", "rack": f"r{rack}", "weight": round(1000 / 2**rack, 6)}
        commands = [*(daemon | {"id": id} for id in ids), {"type": "daemon.mark_in", "id": ids[0]}]
        cluster.apply_command({"type": "batch", "commands": commands, "force": True})
    cluster.apply_command({"type": "pool.create", "name": "wide", "pg_count": 16, "erasure": erasure, "force": True})
    start_time, start_cpu_time_s = time.monotonic(), read_worker_cpu_time_s(member)
    for weight in range(900, 940):
        cluster.apply_command({"type": "daemon.reweight", "id": 0, "weight": weight, "force": True})
    assert read_worker_cpu_time_s(member) - start_cpu_time_s < 1 + (time.monotonic() - start_time) / 10


@mark_known_issue("K29", "a bug that the check of the writes misses is found only after the commit")
@pytest.mark.parametrize("bug", ["epoch.stray_write", "index.abort"])
def test_a_bug_that_only_occurs_outside_the_workers_rejects_the_command(create_cluster, bug):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    status = cluster.resolve_command(make_fence(f"unchecked.{bug}")).json["status"]
    check_promise(status == "rejected", f"the command is {status}")


@mark_known_issue("K30", "the check places only a sample of the PGs")
def test_a_placement_outside_the_sample_rejects_the_command(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    for index in range(8):
        create_pool(cluster, f"sampled{index}")
    cluster.apply_command(make_placement_pool("hdd"))
    answer = cluster.resolve_command(make_daemon_batch(0, "abort", device_class="hdd")).json
    check_promise(answer["status"] == "rejected", "a map on which placement aborts was committed")


@pytest.mark.parametrize("bug", ["index.abort", "index.infinite_loop", "snapshot.throw", "gateway.stray_write"])
def test_a_restore_stops_at_a_record_that_native_code_fails_on(create_cluster, bug):
    cluster = create_cluster("clustermapd", member_count=1)
    for name in ("first", f"inject.{bug}", "last"):
        create_pool(cluster, name)
    (member,) = cluster.members
    backup_file = cluster.directory / "backup"
    cluster.run_program("backup", "save", "--config", member.config_file, backup_file)
    cluster.kill_nodes()

    def read_member_files():
        return {file: file.read_bytes() for file in member.directory.rglob("*") if file.is_file()}

    expected_files = read_member_files()
    command = [BINARY_DIRECTORY / "clustermapd-faults", "backup", "restore", "--config", member.config_file]
    result = subprocess.run([*command, "--file", backup_file], capture_output=True, text=True)
    assert result.returncode == 1 and '"p/pool/0000000002"' in result.stderr
    assert read_member_files() == expected_files

    member.program = "clustermapd-faults"
    restore_cluster(cluster, "--file", backup_file, "--accept-failing-record")
    delete_pool(cluster, f"inject.{bug}")
    assert read_injected_records(cluster, grant_client(cluster, "vm")) == {}
