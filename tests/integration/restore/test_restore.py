"""The loss of a majority's disks, and the numbers and records with which a restored history starts."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host, create_key_file
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons, list_daemon_ids, read_replica_status, wait_for_warning
from harness.subscribers import fill_cache
from harness.upgrades import start_first_store, switch_module

FENCE = {"type": "blocklist.add", "address": "10.0.0.1"}


def get_time_ms():
    return time.time_ns() // 1_000_000


def run_backup_command(member, verb, *arguments, exit_code=0):
    command = [BINARY_DIRECTORY / "clustermapd", "backup", verb, "--config", member.config_file, *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True)
    assert process.returncode == exit_code, process.stderr
    return process


def restore_cluster(cluster, *arguments, erased_names=("data",)):
    """Erases `erased_names` on every member, restores on the first and starts all. Returns the finished command."""
    cluster.kill_nodes()
    for member in cluster.members:
        subprocess.run(["rm", "-rf", *erased_names], cwd=member.directory, check=True)
    process = run_backup_command(cluster.members[0], "restore", *arguments)
    cluster.start()
    return process


def restore_epoch(cluster, *arguments, **options):
    return json.loads(restore_cluster(cluster, *arguments, **options).stdout)["epoch"]


def list_items(cluster, collection):
    return cluster.members[0].get(f"/v1/{collection}").json["items"]


def create_pool(cluster, name, **fields):
    cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 8, "size": 3} | fields)
    return cluster.members[0].get(f"/v1/pools/{name}").json["item"]


def save_backup(cluster, file):
    run_backup_command(cluster.members[0], "save", file)
    return file


def write_cache(cluster, directory, **options):
    def grant_key(key):
        grant = {"type": "client.grant", "name": directory.name, "public_keys": [key], "pools": {}}
        return cluster.apply_command(grant)["epoch"]

    return fill_cache(cluster.client_config_file, directory, grant_key, **options)


@pytest.mark.parametrize("erased_names", [["data"], ["data", "progress.bin", "members.bin"]])
def test_majority_that_lost_its_disks_takes_no_write_until_a_restore(cluster, tmp_path, erased_names):
    survivors, victims = cluster.members[:2], cluster.members[2:]
    create_daemons(cluster, [1])
    cluster.wait_for_convergence()
    cluster.kill_nodes(survivors)
    lost_epoch = cluster.apply_command(FENCE)["epoch"]
    cluster.kill_nodes()
    for member in victims:
        subprocess.run(["rm", "-r", *erased_names], cwd=member.directory, check=True)

    for _ in range(2):
        cluster.kill_nodes()
        for member in cluster.members:
            member.start()
        for member in cluster.members:
            wait_for_warning(member, "data_lost")
    answer = wait_until(lambda: survivors[0].send_command(FENCE).json, "an answer")
    assert answer["status"] == "refused"

    def find_health_warning():
        return [item for item in survivors[0].get("/v1/health").json["warnings"] if item["code"] == "data_lost"]

    assert wait_until(find_health_warning, "data_lost in /v1/health")[0]["severity"] == "critical"
    assert not any(read_replica_status(member).quorum for member in cluster.members)

    cluster.kill_nodes()
    for member in cluster.members[1:]:
        shutil.rmtree(member.data_directory)
    run_backup_command(survivors[0], "restore", "--from-survivor")
    assert list_daemon_ids(cluster.start()) == [1]
    assert cluster.apply_command(FENCE)["epoch"] > lost_epoch


def test_health_names_the_cause_when_no_member_has_records(create_cluster, tmp_path):
    def wait_for_critical_warning(code):
        for member in cluster.members:
            member.start()
        for member in cluster.members:
            wait_for_warning(member, code)
        wait_until(lambda: code in {item["code"] for item in tool.get_json("health", 9)["warnings"]}, code)
        assert tool.run_command("health", 9).stdout.startswith("critical\n")
        cluster.kill_nodes()

    cluster = create_cluster(member_count=3)
    tool = Clustermapctl(cluster)
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.kill_nodes()
    for member in cluster.members:
        shutil.rmtree(member.data_directory)
    wait_for_critical_warning("data_lost")

    # A restore on every member, instead of on one, starts three histories.
    for member in cluster.members:
        run_backup_command(member, "restore", "--file", backup_file)
    wait_for_critical_warning("history_conflict")


def test_cluster_recovers_when_an_unmounted_disk_comes_back(create_cluster):
    cluster = create_cluster(member_count=3)
    cluster.kill_nodes(cluster.members[:1])
    create_daemons(cluster, [1])
    cluster.kill_nodes()
    for member in cluster.members[1:]:
        member.data_directory.rename(member.directory / "disk")
    for member in cluster.members:
        member.start()
    wait_for_warning(cluster.members[0], "data_lost")

    member = cluster.members[1]
    member.kill()
    shutil.rmtree(member.data_directory)
    (member.directory / "disk").rename(member.data_directory)
    assert list_daemon_ids(cluster.start()) == [1]


@pytest.mark.parametrize("erased_names", [["data"], ["data", "counters.bin", "progress.bin", "members.bin"]])
def test_repeated_restores_follow_the_clock_and_reuse_no_number(create_cluster, tmp_path, erased_names):
    cluster = create_cluster(member_count=3)
    save_backup(cluster, tmp_path / "a")
    last_pool = create_pool(cluster, "first")
    for step, name in enumerate("abba"):
        last_epoch, _ = cluster.wait_for_convergence()
        start_ms = get_time_ms()
        epoch = restore_epoch(cluster, "--file", tmp_path / name, erased_names=erased_names)
        assert max(last_epoch, start_ms) < epoch <= get_time_ms()
        pool = create_pool(cluster, f"pool{step}")
        assert pool["id"] > last_pool["id"] and pool["version"] > last_pool["version"]
        last_pool = pool
        # Without a surviving file, only the clock separates the pool ids of two histories: four ids per second.
        time.sleep(0.5)
        if step == 0:
            save_backup(cluster, tmp_path / "b")


def test_epoch_exceeds_the_minimum_and_each_surviving_mark(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    source = ["--file", save_backup(cluster, tmp_path / "backup")]
    min_epoch = get_time_ms() + 10**9
    assert restore_epoch(cluster, *source, "--min-epoch", min_epoch) == min_epoch + 1
    later_source = ["--file", save_backup(cluster, tmp_path / "later")]

    for arguments, erased_names in [
        (source, ["data"]),
        (source, ["counters.bin"]),
        (later_source, ["data", "counters.bin"]),
        ([*source, "--cache", tmp_path / "cache3"], ["data", "counters.bin"]),
    ]:
        last_epoch = write_cache(cluster, tmp_path / f"cache{len(list(tmp_path.glob('cache*.pem')))}")
        epoch = restore_epoch(cluster, *arguments, erased_names=erased_names)
        assert last_epoch < epoch <= get_time_ms() + 10**9 + 1000


def test_source_that_is_ahead_of_the_clock_gives_other_pool_ids_each_time(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    for _ in range(2):
        restore_cluster(cluster, "--file", save_backup(cluster, tmp_path / f"backup-{get_time_ms()}"))
    source = ["--file", save_backup(cluster, tmp_path / "ahead")]
    pool_ids = []
    for _ in range(2):
        pool_ids.append(create_pool(cluster, "volumes")["id"])
        time.sleep(0.5)
        restore_cluster(cluster, *source, erased_names=["data", "counters.bin"])
    assert pool_ids[0] < pool_ids[1] < create_pool(cluster, "volumes")["id"]


def test_files_of_other_members_supply_the_epoch_and_the_revocations(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    source = ["--file", save_backup(cluster, tmp_path / "backup")]
    restore_cluster(cluster, *source, "--min-epoch", get_time_ms() + 10**9)
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": "127.0.0.1:1"})
    cluster.apply_command({"type": "relay.remove", "name": "edge"})
    last_epoch, _ = cluster.wait_for_convergence()
    wait_until(lambda: b"relay-edge" in (other_members[0].directory / "revocations.bin").read_bytes(), "the record")
    cluster.kill_nodes()
    subprocess.run(["rm", "-f", "counters.bin", "revocations.bin"], cwd=member.directory, check=True)

    assert restore_epoch(cluster, *source, "--member-dir", *(other.directory for other in other_members)) > last_epoch
    assert [item["subject"] for item in list_items(cluster, "revocations")] == ["relay-edge"]


def test_relay_that_was_removed_a_second_time_after_the_backup_stays_revoked(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    addition = {"type": "relay.add", "name": "edge", "address": "127.0.0.1:1"}
    removal = {"type": "relay.remove", "name": "edge"}
    cluster.apply_command(addition)
    cluster.apply_command(removal)
    revocations_file = cluster.members[0].directory / "revocations.bin"
    wait_until(revocations_file.read_bytes, "the first recorded revocation")
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command(addition)
    write_cache(cluster, tmp_path / "cache")
    wait_until(lambda: not revocations_file.read_bytes(), "no recorded revocation")
    cluster.apply_command(removal)
    wait_until(revocations_file.read_bytes, "the recorded revocation")

    restore_cluster(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    assert [item["subject"] for item in list_items(cluster, "revocations")] == ["relay-edge"]
    assert list_items(cluster, "relays") == []


def test_daemon_of_an_agent_is_uncounted_while_ahead_and_returns_with_its_cache(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    tool = Clustermapctl(cluster)
    with Host(cluster, "host1") as host:
        daemon = host.boot_daemon(1)
        host.attach_client("vm", instance_id="a1")
        source = ["--file", save_backup(cluster, tmp_path / "backup")]
        restore_cluster(cluster, *source, "--min-epoch", get_time_ms() + 10**9)
        tool.run_command("blocklist add --client vm --instance-id a1 --wait --wait-timeout 60")

        restore_cluster(cluster, *source, erased_names=["data", "counters.bin"])
        assert "pending daemons: 1" in tool.run_command("barrier wait --wait-timeout 2", 8).stderr
        daemon.wait_for_status(is_stale=True)
        wait_until(lambda: cluster.members[0].get("/v1/health").json["severity"] == "critical", "critical health")

        restore_cluster(cluster, *source, "--cache", host.agent.state_directory)
        assert [item["instance_id"] for item in list_items(cluster, "blocklist")] == ["a1"]
        tool.run_command("barrier wait --wait-timeout 60")
        daemon.wait_for_status(is_stale=False, is_up=True)


def test_lost_pool_keeps_its_id_and_the_audit_trail_shows_the_restore(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    create_daemons(cluster, range(3))
    backup_file = save_backup(cluster, tmp_path / "backup")
    lost_pool = create_pool(cluster, "lost")
    epoch = restore_epoch(cluster, "--file", backup_file)
    assert create_pool(cluster, "new")["id"] > lost_pool["id"]

    *earlier_items, restore, creation = list_items(cluster, "commands")
    assert [item["request_id"] for item in earlier_items[-3:]] == ["create-0", "create-1", "create-2"]
    assert json.loads(restore["body"])["type"] == "cluster.restore"
    assert (restore["principal"], restore["epoch"]) == ("@local", epoch)
    assert list_items(cluster, f"commands?since={restore['log_index']}") == [restore, creation]
    assert list_items(cluster, f"commands?since={earlier_items[-1]['log_index']}")[0] == earlier_items[-1]
    assert create_pool(cluster, "lost", id=lost_pool["id"])["id"] == lost_pool["id"]


def test_cache_brings_back_every_published_change(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, range(3))
    create_pool(cluster, "deleted")
    write_cache(cluster, tmp_path / "older")
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, range(3, 6))
    create_pool(cluster, "later")
    cluster.apply_command({"type": "pool.delete", "name": "deleted", "confirm": "deleted"})
    cluster.apply_command({"type": "client.revoke", "name": "older"})
    cluster.apply_command(FENCE)
    cache_epoch = write_cache(cluster, tmp_path / "newer")
    collections = ["daemons", "pools", "clients", "blocklist"]
    expected = {name: list_items(cluster, name) for name in collections}

    caches = ["--cache", tmp_path / "newer", "--cache", tmp_path / "older"]
    process = restore_cluster(cluster, "--file", backup_file, *caches)
    assert json.loads(process.stdout)["cache_epoch"] == cache_epoch and "review the tokens" in process.stderr
    assert {name: list_items(cluster, name) for name in collections} == expected
    # These need the indexes and the totals.
    duplicate = cluster.resolve_command({"type": "pool.create", "name": "later", "pg_count": 8, "size": 3})
    assert duplicate.json["error"]["code"] == "already_exists"
    create_pool(cluster, "deleted")
    cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "host:host5"})


def test_cache_from_after_a_finalization_restores_with_a_backup_from_before(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    member = cluster.members[0]
    start_first_store(member)
    backup_file = save_backup(cluster, tmp_path / "backup")
    switch_module(member)
    create_pool(cluster, "later")
    grant = {"type": "client.grant", "name": "restricted", "pools": {"later": "rw"}, "sections": ["topology"]}
    cluster.apply_command(grant | {"public_keys": [create_key_file(tmp_path / "key.pem")]})
    write_cache(cluster, tmp_path / "cache")
    expected_clients = list_items(cluster, "clients")

    process = restore_cluster(cluster, "--file", backup_file, "--cache", tmp_path / "cache")
    assert "finalizes the upgrade" in process.stderr
    assert list_items(cluster, "clients") == expected_clients
    assert [item["name"] for item in list_items(cluster, "clients?pool=later")] == ["restricted"]
    assert not member.get("/v1/upgrade").json["pending"]
    cluster.apply_command(FENCE)


def test_unusable_cache_is_refused_and_nothing_changes(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    backup_file = save_backup(cluster, tmp_path / "backup")
    create_daemons(cluster, [1])
    write_cache(cluster, tmp_path / "partial", access=False)
    write_cache(cluster, tmp_path / "damaged")
    os.truncate(tmp_path / "damaged" / cluster.cluster_id / "snapshot", 50)
    write_cache(create_cluster(member_count=1), tmp_path / "foreign")
    cluster.kill_nodes()
    for name, message in [("partial", "all sections"), ("damaged", "intact epoch"), ("foreign", "no cache of this")]:
        arguments = ["--file", backup_file, "--cache", tmp_path / name]
        assert message in run_backup_command(cluster.members[0], "restore", *arguments, exit_code=1).stderr
    assert list_daemon_ids(cluster.start()) == [1]


def test_backup_with_an_unresolved_member_removal_gives_a_usable_cluster(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3, settings={"replica": {"result_timeout_ms": 600_000}})
    member, *other_members = cluster.members
    for node in cluster.members:
        for process_id in node.find_process_ids("worker", parent_role="replica"):
            for executor_id in Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split():
                os.kill(int(executor_id), signal.SIGSTOP)
    with pytest.raises(TimeoutError):
        member.send_request("DELETE", "/v1/members/1", timeout_s=1)
    wait_until(lambda: read_replica_status(member).metrics["replica_unresolved_commands"], "an unresolved command")
    backup_file = save_backup(cluster, tmp_path / "backup")

    # The restored cluster has only the member that the backup was removing.
    cluster.kill_nodes()
    cluster.members = [member]
    (member.directory / "members.bin").unlink()
    config_lines = member.config_file.read_text().splitlines(keepends=True)
    member.config_file.write_text("".join(line for line in config_lines if not line.startswith(("2 =", "3 ="))))
    restore_cluster(cluster, "--file", backup_file)
    create_daemons(cluster, [1])
    assert [item["id"] for item in list_items(cluster, "members")] == [1]
    response = member.send_request("POST", "/v1/members", {"id": 4, "address": other_members[0].address})
    assert response.status == 200, response.body


def test_stale_backup_is_kept_and_exits_nonzero(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.kill_nodes(cluster.members[1:])
    wait_for_warning(member, "no_quorum")
    process = run_backup_command(member, "save", tmp_path / "backup", exit_code=1)
    assert json.loads(process.stdout)["stale"] and "no quorum" in process.stderr
    assert json.loads(cluster.run_program("backup", "inspect", tmp_path / "backup"))["stale"]
