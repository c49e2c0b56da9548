"""Peering decisions, backfill, and that the checker detects a broken store."""

import contextlib
import itertools
import math
import os
import random
import re
import signal
import subprocess

import pytest

from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from object_store.linearizability import Operation, find_violations
from object_store.store import POOL_NAME, SETTINGS, Client, Store


@pytest.fixture
def start_store(create_cluster):
    """The pool has one PG. Only the test marks daemons down."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        yield lambda **options: store.start(pg_count=1, flags=["nodown"], **options)


def get_acting_daemons(store):
    return [store.daemons[daemon_id] for daemon_id in store.get_placement(store.names[0])["acting"]]


def mark_daemons(store, command_type, daemons):
    """In one epoch."""
    commands = [{"type": command_type, "id": daemon.id, "force": True} for daemon in daemons]
    store.apply_command("batch", commands=commands)


def test_pg_recovers_from_one_copy_if_the_later_interval_never_served(start_store):
    store = start_store()
    value = store.client.write_object("object0")
    first, *others = get_acting_daemons(store)
    first.process.send_signal(signal.SIGSTOP)  # After a restart, its disk could be a snapshot.
    for daemon in others:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", [first])
    mark_daemons(store, "daemon.mark_down", others)
    mark_daemons(store, "daemon.mark_out", others)
    first.process.send_signal(signal.SIGCONT)
    store.start_daemons([first])
    assert store.client.read_object("object0") == value
    store.client.write_object("object0")
    store.wait_until_clean()


@pytest.mark.parametrize("is_lost", [False, True])
def test_pg_waits_for_an_interval_that_served(start_store, is_lost):
    store = start_store()
    old_value = store.client.write_object("object0")
    first, *others = get_acting_daemons(store)
    first.kill()
    mark_daemons(store, "daemon.mark_down", [first])
    new_value = store.client.write_object("object0")
    for daemon in others:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", others)
    mark_daemons(store, "daemon.mark_out", others)
    store.start_daemons([first])
    reason = f"it needs one of the daemons [{others[0].id},{others[1].id}]"
    wait_until(lambda: any(reason in daemon.log_file.read_text() for daemon in store.daemons), "blocked peering")
    assert store.list_results(type="get", name="object0") == []
    wait_until(lambda: "pgs_inactive" in str(store.get_json("/v1/health")["warnings"]), "the health warning")
    assert not store.get_json(f"/v1/safe-to-stop?daemons={first.id}")["is_safe"]
    if is_lost:
        mark_daemons(store, "daemon.mark_lost", others)
    else:
        store.start_daemons(others[:1])
        store.wait_for_blocked_pg(f"it needs a second of the daemons [{others[0].id},{others[1].id}]")
        mark_daemons(store, "daemon.mark_lost", others[1:])
    assert store.client.read_object("object0") == (old_value if is_lost else new_value)


@pytest.mark.parametrize("index", [0, 2])
def test_drain_blocks_no_request_on_its_backfill(start_store, index):
    store = start_store(object_count=30)
    drained = get_acting_daemons(store)[index]
    # No copy of more than a few objects gets through, whatever its type.
    store.network.is_held = lambda request: request["type"] == "backfill" or len(request.get("objects", ())) > 8
    store.apply_command("daemon.mark_out", id=drained.id)
    wait_until(lambda: store.network.held_count > 0, "the backfill")
    for name in store.names:
        store.client.read_object(name)
        store.client.write_object(name)
    placement = store.get_placement("object0")
    assert drained.id in placement["acting"] and drained.id not in placement["up"]

    store.network.reset_rules()
    store.wait_until_clean()
    [target] = [store.daemons[daemon_id] for daemon_id in set(placement["up"]) - set(placement["acting"])]
    # Only the target of the backfill keeps its data.
    sources = [store.daemons[daemon_id] for daemon_id in placement["acting"]]
    for daemon in sources:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", sources)
    mark_daemons(store, "daemon.mark_out", sources)
    for name in store.names:
        store.client.read_object(name)
    assert target.id in store.get_placement("object0")["acting"]
    store.check_history()


def test_retried_write_does_not_overwrite_a_later_one_at_the_next_primary(start_store):
    store = start_store()

    def send_write():
        fields = {"type": "put", "name": "object0", "value": "first", "request_number": 1}
        assert wait_until(lambda: store.list_results(**fields), "an acknowledgement") == [{}]

    send_write()
    later_value = store.client.write_object("object0")
    primary = store.get_primary("object0")
    primary.kill()
    mark_daemons(store, "daemon.mark_down", [primary])
    send_write()
    assert store.client.read_object("object0") == later_value


def test_pool_at_its_quota_refuses_writes_and_serves_reads(start_store):
    store = start_store()
    store.apply_command("pool.update", name=POOL_NAME, quota_bytes=1, force=True)
    wait_until(lambda: store.client.try_write_object("object0")[0] == "full", "a refusal")
    store.client.read_object("object0")
    store.apply_command("pool.update", name=POOL_NAME, quota_bytes=1 << 20)
    wait_until(lambda: store.client.try_write_object("object0")[0] == "ok", "a write")
    store.check_history()


def test_manual_runs_as_written(create_cluster):
    cluster = create_cluster(member_count=1)
    [script] = re.findall(r"```sh\n(.*?)```", (REPOSITORY_DIRECTORY / "docs/object-store.md").read_text(), re.DOTALL)
    environment = {"PATH": f"{BINARY_DIRECTORY.resolve()}:{os.environ['PATH']}"}
    environment |= {"CLUSTERMAP_CONFIG": cluster.client_config_file, "port": str(cluster.ports.allocate_ports(4))}
    options = {"cwd": cluster.directory, "env": environment, "stdout": subprocess.PIPE, "start_new_session": True}
    with subprocess.Popen(["bash", "-ec", script], text=True, **options) as shell:
        try:
            lines = shell.communicate(timeout=180)[0].splitlines()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    assert shell.returncode == 0
    assert [line for line in lines if line.startswith(("ok", "denied"))] == ["ok", "ok hello", "denied"]


def read_from_deposed_primary(store):
    """No write is pending at that primary, so only its lease keeps it from answering."""
    store.start_daemons()
    store.client.write_object("object0")
    primary = store.get_primary("object0")
    with store.cut_off_daemon(primary):
        # Its first map already has the new primary.
        Client(store).write_object("object0")
        primary.read_object("object0")


def test_deposed_primary_with_a_fresh_map_serves_no_stale_read(start_store):
    store = start_store(has_only_agents=True)
    for _ in range(2):
        read_from_deposed_primary(store)
    store.check_history()


def read_from_primary_without_maps(store, forges_leases):
    """Overwrites the object at the next primary, and returns the old one's response, or None if it got the new map."""
    primary = store.get_primary("object0")
    # A process that has once left its agent for a relay can no longer be cut off from the map.
    primary.kill()
    mark_daemons(store, "daemon.mark_down", [primary])
    store.start_daemons()
    store.wait_until_clean()
    store.client.write_object("object0")
    primary = store.get_primary("object0")
    # An unanswered checkpoint, which is a write without objects, would block the primary's reads.
    forged_types = ("write", "lease") if forges_leases else ("write",)
    store.network.is_acknowledged_and_dropped = lambda request: (
        request["type"] in forged_types and request["sender_id"] == primary.id
    )

    def try_read():
        response = primary.read_object("object0")
        final_errors = ["the daemon is not the primary"] + ([] if forges_leases else ["the lease has expired"])
        return ("result" in response or response.get("error") in final_errors) and response

    with primary.map_route.cut_off(), store.cut_off_daemon(primary):
        # Without answers to its heartbeats, the primary would stop serving as soon as its map is stale.
        is_isolated = store.network.is_held
        store.network.is_held = lambda request: request["type"] != "heartbeat" and is_isolated(request)
        Client(store).write_object("object0")
        response = wait_until(try_read, "the response of the deposed primary")
    return None if response == {"error": "the daemon is not the primary"} else response


def test_deposed_primary_without_maps_is_stopped_by_its_lease(start_store):
    store = start_store(has_only_agents=True)
    response = wait_until(lambda: read_from_primary_without_maps(store, False), "a deposed primary", timeout_s=240)
    assert response == {"error": "the lease has expired"}
    store.check_history()


def test_checker_detects_a_store_without_read_leases(start_store):
    store = start_store(has_only_agents=True)
    wait_until(lambda: read_from_primary_without_maps(store, True), "a deposed primary", timeout_s=240)
    assert "object0" in find_violations(store.operations)[0]


def test_checker_detects_a_write_that_is_acknowledged_without_its_replicas(start_store):
    store = start_store()
    store.network.is_acknowledged_and_dropped = lambda request: request["type"] == "write"
    store.client.write_object("object0")
    primary = store.get_primary("object0")
    primary.kill()
    store.network.reset_rules()
    mark_daemons(store, "daemon.mark_down", [primary])
    store.check_history()
    store.client.read_object("object0")
    assert find_violations(store.operations)


def is_linearization(order):
    value = None
    for index, operation in enumerate(order):
        if any(later.end_time < operation.start_time for later in order[index:]):
            return False
        if operation.is_write:
            value = operation.value
        elif operation.value != value:
            return False
    return True


def test_checker_agrees_with_an_exhaustive_search():
    generator = random.Random(1)
    results = set()
    for _ in range(1500):
        operations = []
        for index in range(generator.randrange(3), 6):
            is_write = index < 3
            start_time = generator.uniform(0, 3)
            duration = math.inf if is_write and generator.random() < 0.1 else generator.uniform(0, 2)
            value = str(index) if is_write else generator.choice([None, "0", "1", "2", "2"])
            operations.append(Operation(is_write, "object", value, start_time, start_time + duration))
        expected = any(map(is_linearization, itertools.permutations(operations)))
        assert expected == (not find_violations(operations)), operations
        results.add(expected)
    assert results == {False, True}


def wait_for_flag_in_log(store, flag):
    reason = f"waits: the flag {flag} is set"
    wait_until(lambda: any(reason in daemon.log_file.read_text() for daemon in store.daemons), reason)


def assert_served_without(store, daemon_id):
    for name in store.names:
        store.client.read_object(name)
        store.client.write_object(name)
    placement = store.get_placement(store.names[0])
    assert daemon_id in placement["up"] and daemon_id not in placement["acting"]


def test_nobackfill_keeps_a_pg_on_its_daemons(start_store):
    store = start_store(object_count=12)
    previous_ids = store.get_placement(store.names[0])["up"]
    store.apply_command("flag.set", flag="nobackfill", scope=f"host:host{previous_ids[1]}")
    store.apply_command("daemon.mark_out", id=previous_ids[1])
    wait_for_flag_in_log(store, "nobackfill")
    [target_id] = set(store.get_placement(store.names[0])["up"]) - set(previous_ids)
    assert_served_without(store, target_id)

    store.apply_command("flag.unset", flag="nobackfill", scope=f"host:host{previous_ids[1]}")
    store.wait_until_clean()
    store.check_history()


def test_norecover_leaves_a_returned_daemon_outdated(start_store):
    store = start_store(object_count=3)
    daemon = store.daemons[store.get_placement(store.names[0])["up"][2]]
    daemon.kill()
    store.apply_command("daemon.mark_down", id=daemon.id, force=True)
    for name in store.names:
        store.client.write_object(name)
    store.apply_command("flag.set", flag="norecover", scope="cluster")
    store.start_daemons()
    wait_for_flag_in_log(store, "norecover")
    assert_served_without(store, daemon.id)

    store.apply_command("flag.unset", flag="norecover", scope="cluster")
    store.wait_until_clean()
    store.check_history()
