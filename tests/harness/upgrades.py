"""Steps of an upgrade, and a workload that the previous release accepts too."""

import base64
import contextlib
import itertools
import os
import shutil
import tarfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness.cluster import REPOSITORY_DIRECTORY, Cluster, Member
from harness.load import CommandSender, list_items
from harness.replica_connection import read_replica_status
from harness.subscribers import create_daemon, expect_event, send_hello
from harness.waiting import wait_until

LIST_PATHS = ("daemons", "pools", "clients", "blocklist", "flags", "relays", "tokens")
FIRST_CYCLE_DAEMON_ID = 1000


def recover_admin_token(member: Member) -> None:
    """For a fixture, whose tokens are unknown."""
    wait_until(lambda: read_replica_status(member).quorum, "a quorum")
    member.cluster.admin_token = member.cluster.run_program("token", "recover", "--config", member.config_file).strip()


def wait_for_conversion(member: Member) -> None:
    """Waits until the members have replaced the module of release 0.5 or earlier."""
    wait_until(lambda: member.get("/v1/pools?consistency=linearizable").status == 200, "the conversion of the records")


def start_first_store(member: Member) -> None:
    """The fixture is the store of a single member of the first release that was killed. Never regenerate it."""
    with tarfile.open(REPOSITORY_DIRECTORY / "tests/fixtures/store-v1.tar.xz") as archive:
        archive.extractall(member.data_directory)
    member.start()
    recover_admin_token(member)
    wait_for_conversion(member)


def replace_program(member: Member, program: str, erase_disk: bool = False) -> None:
    member.terminate()
    if erase_disk:
        shutil.rmtree(member.data_directory)
    member.start(program)
    member.cluster.wait_for_leader()


def finalize_upgrade(member: Member, **fields: Any) -> Any:
    return member.send_request("POST", "/v1/upgrade/finalize", fields).json


def get_warning_codes(member: Member) -> set[str]:
    """Leaves out the warnings about other members."""
    return {item["code"] for item in member.get_status()["health"] if item.get("member_id", member.id) == member.id}


def switch_module(member: Member, **fields: Any) -> None:
    """Finalizes, and waits until every running member has migrated."""
    previous_module = member.get_status()["active_module"]
    if not fields:
        wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "every member to offer the module")
    answer = finalize_upgrade(member, **fields)
    assert answer["status"] == "applied", answer
    for other in member.cluster.get_running_members():
        wait_until(lambda: other.get("/v1/pools?consistency=linearizable").status == 200, "the end of the migration")
        assert other.get_status()["active_module"] != previous_module


def transfer_leadership(target: Member) -> None:
    def is_leader() -> bool:
        target.send_request("POST", "/v1/leader/transfer", {"member_id": target.id})
        return target.cluster.wait_for_leader() is target

    wait_until(is_leader, f"member {target.id} to lead")


def list_records(member: Member) -> dict[str, list[Any]]:
    return {path: list_items(member, f"/v1/{path}") for path in LIST_PATHS}


def contains_fields(items: list[Any], expected_items: list[Any]) -> bool:
    """A later release may add fields, also to the changes of an epoch, their items and the disks of a tombstone."""

    def has_field(item: Any, name: str, expected: Any) -> bool:
        if name in ("changes", "disks"):
            return contains_fields(item[name], expected)
        if name in ("item", "previous_item") and item[name] and expected:
            return contains_fields([item[name]], [expected])
        return name in item and item[name] == expected

    return len(items) == len(expected_items) and all(
        has_field(item, name, value)
        for item, expected in zip(items, expected_items)
        for name, value in expected.items()
    )


def make_cycle(number: int) -> list[Any]:
    """Uses every command type of the first release. It leaves a pool, a client and a fence."""
    name = f"cycle-{number}"
    daemon_id = FIRST_CYCLE_DAEMON_ID + 2 * number
    key = base64.b64encode(os.urandom(32)).decode()
    daemon = {"type": "daemon.create", "host": name, "rack": "cycles", "weight": 1}
    pool = {"type": "pool.create", "pg_count": 8, "size": 1, "force": True}
    temporary = f"temporary-{number}"
    return [
        {"type": "batch", "commands": [daemon | {"id": daemon_id}, daemon | {"id": daemon_id + 1}]},
        {"type": "daemon.replace", "id": daemon_id, "public_key": key},
        {"type": "daemon.reweight", "id": daemon_id, "weight": 2},
        {"type": "daemon.mark_in", "id": daemon_id},
        {"type": "host.move", "host": name, "rack": "moved"},
        pool | {"name": name},
        pool | {"name": temporary},
        {"type": "pool.update", "name": name, "pg_count": 16},
        {"type": "override.set", "pool": name, "pg": 0, "daemons": [daemon_id]},
        {"type": "override.set", "pool": name, "pg": 1, "daemons": [daemon_id]},
        {"type": "override.remove", "pool": name, "pg": 1},
        {"type": "client.grant", "name": name, "public_keys": [key], "pools": {name: "rw", temporary: "r"}},
        {"type": "client.grant", "name": temporary, "public_keys": [key], "pools": {}},
        {"type": "client.revoke", "name": temporary},
        {"type": "pool.revoke_grants", "name": temporary, "confirm": temporary},
        {"type": "pool.delete", "name": temporary, "confirm": temporary},
        {"type": "blocklist.add", "client": name, "instance_id": "permanent"},
        {"type": "blocklist.add", "client": temporary, "instance_id": "expiring", "ttl_seconds": 1},
        {"type": "blocklist.add", "address": "203.0.113.0/28"},
        {"type": "blocklist.remove", "address": "203.0.113.0/28"},
        {"type": "flag.set", "flag": "noout", "scope": f"host:{name}"},
        {"type": "flag.unset", "flag": "noout", "scope": f"host:{name}"},
        {"type": "token.create", "name": temporary, "role": "reader", "token_sha256": os.urandom(32).hex()},
        {"type": "token.revoke", "name": temporary},
        {"type": "daemon.mark_in", "id": daemon_id + 1},
        {"type": "daemon.mark_down", "id": daemon_id + 1, "force": True},
        {"type": "daemon.remove", "id": daemon_id, "force": True},
        {"type": "daemon.mark_out", "id": daemon_id + 1, "force": True},
        {"type": "daemon.remove", "id": daemon_id + 1, "force": True},
    ]


@contextlib.contextmanager
def run_command_cycles(cluster: Cluster, first_number: int = 0) -> Iterator[None]:
    """Applies cycles through all members in turn. Afterwards, asserts that every member has the records of each."""
    stop_event = threading.Event()

    def send_cycles() -> range:
        for number in itertools.count(first_number):
            with CommandSender(cluster, number, cluster.admin_token) as sender:
                for command in make_cycle(number):
                    answer = sender.resolve_command(command)
                    while answer.get("error", {}).get("retryable"):
                        time.sleep(0.05)
                        answer = sender.resolve_command(command)
                    assert answer["status"] == "applied", (command, answer)
            if stop_event.wait(0.2):
                break
        return range(first_number, number + 1)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_cycles)
        try:
            yield
        finally:
            stop_event.set()
    numbers = future.result()
    names = {f"cycle-{number}" for number in numbers}
    for member in cluster.get_running_members():
        wait_until(lambda: "expiring" not in str(list_items(member, "/v1/blocklist")), "the expiry of the fences")
        assert member.get("/v1/pools?consistency=linearizable").status == 200
        records = list_records(member)
        for path, field in (("pools", "name"), ("clients", "name"), ("blocklist", "client")):
            assert names <= {item[field] for item in records[path]}, (member.id, path)
        assert "temporary" not in str(records)


def boot_and_fail_daemon(cluster: Cluster, port: int, first_id: int) -> None:
    """Boots three new daemons through the relay at `port`, and has two of them report the third, which disconnects."""
    daemon_ids = range(first_id, first_id + 3)
    # The hellos declare every feature, as a library does. The boots declare none, which keeps splits immediate.
    connections = [send_hello(cluster, port, create_daemon(cluster, daemon_id), features=7) for daemon_id in daemon_ids]

    def get_daemon(daemon_id: int) -> Any:
        return cluster.members[0].get(f"/v1/daemons/{daemon_id}").json.get("item", {})

    def repeat_notice(notice: Any, expected_states: list[bool]) -> None:
        def send_and_check() -> bool:
            for connection in connections:
                connection.send_request(notice=notice)
            time.sleep(0.2)
            return [get_daemon(daemon_id).get("up") for daemon_id in daemon_ids] == expected_states

        wait_until(send_and_check, f"the states {expected_states} of {daemon_ids}")

    for connection in connections:
        expect_event(connection, "heartbeat")
    repeat_notice({"boot": {"addresses": ["192.0.2.1:6800"]}}, [True] * 3)
    connections.pop().close()
    report = {"target_id": daemon_ids[-1], "target_up_from_epoch": get_daemon(daemon_ids[-1])["up_from_epoch"]}
    repeat_notice({"failure_report": report}, [True, True, False])
    for connection in connections:
        connection.close()


def check_cancellations(cluster: Cluster) -> None:
    """Each replica computes the result of a cancellation in native code."""
    for member in cluster.get_running_members():
        request_id = os.urandom(8).hex()
        answer = member.send_request("POST", f"/v1/commands/{request_id}/cancel").json
        assert answer["error"]["code"] == "cancelled", answer
        late_command = {"type": "blocklist.add", "client": "temporary", "instance_id": request_id}
        for other in cluster.get_running_members():
            assert other.send_command(late_command, request_id=request_id).json["error"] == answer["error"]


def check_equal_results(cluster: Cluster) -> None:
    """Asserts that no replica has computed another result than the committed one, and that no role has exited."""
    cluster.wait_for_convergence()
    for node in (*cluster.members, *cluster.relays):
        lines = node.log_file.read_text().splitlines()
        assert [line for line in lines if "diverged" in line or "role_exited" in line] == [], node.log_file.name
