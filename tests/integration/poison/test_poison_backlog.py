"""However many commands make the workers fail, the log spends the time of only three on those that it holds."""

import contextlib
import itertools
import json
import threading
import time
import uuid

import pytest

from harness import wait_until
from harness.load import list_items
from harness.replica_connection import ReplicaConnection, make_local_command
from harness.subscribers import create_daemon, expect_event, send_hello
from harness.tokens import create_token, hash_token

MARKER = "inject.index.infinite_loop"
PROMISED_TIME_S = 30


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("clustermapd-faults", member_count=3)


@contextlib.contextmanager
def repeat_in_threads(functions):
    """Calls each function repeatedly with an event that is set at the end, and ignores lost connections."""
    stop_event = threading.Event()

    def repeat_function(function):
        while not stop_event.wait(0.2):
            with contextlib.suppress(OSError, EOFError, AssertionError):
                function(stop_event)

    threads = [threading.Thread(target=repeat_function, args=(function,)) for function in functions]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()


def make_fences(cluster, instance_ids):
    """Each has a principal of its own, so that all enter the log at once."""
    commands = []
    for index, instance_id in enumerate(instance_ids):
        token = create_token(cluster, f"sender{index}", "operator")
        caller = {"principal": f"sender{index}".encode(), "credential": bytes.fromhex(hash_token(token))}
        body = {"type": "blocklist.add", "client": "other", "instance_id": instance_id}
        commands.append(make_local_command(json.dumps(body).encode(), **caller))
    return commands


def count_failures(member):
    return sum(item.get("error", {}).get("fault") == "sandbox_failure" for item in list_items(member, "/v1/commands"))


def check_fence_after_restart(cluster):
    cluster.kill_nodes()
    for member in cluster.members:
        member.start()
    start_time = time.monotonic()
    fence, request_id = {"type": "blocklist.add", "client": "vm", "instance_id": "1"}, uuid.uuid4().hex
    wait_until(lambda: cluster.members[0].send_command(fence, request_id=request_id).status == 200, "the fence")
    assert time.monotonic() - start_time < PROMISED_TIME_S


def test_restart_executes_few_of_the_looping_commands_in_the_log(cluster):
    leader = cluster.wait_for_leader()
    commands = make_fences(cluster, [f"{MARKER}-{index}" for index in range(400)])
    with ReplicaConnection(leader, "ADMIN") as connection:
        connection.send_request(tag=1, submit={"commands": commands})
        wait_until(lambda: cluster.sum_metric("replica_unresolved_commands") > 300, "the commands in the log")
        check_fence_after_restart(cluster)


def test_fences_pass_many_principals_that_keep_sending_looping_commands(cluster):
    member, numbers = cluster.members[0], itertools.count()

    def make_sender(token):
        def send_command(_):
            number = next(numbers)
            command = {"type": "daemon.create", "id": number, "host": f"{MARKER}-{number}", "rack": "r", "weight": 1}
            member.send_command(command, token=token)

        return send_command

    tokens = [create_token(cluster, f"sender{index}", "operator") for index in range(40)]
    with repeat_in_threads(map(make_sender, tokens * 2)):
        wait_until(lambda: count_failures(member) >= 2, "the first failures")
        check_fence_after_restart(cluster)


def test_looping_boots_delay_neither_a_fence_nor_a_valid_boot_without_bound(cluster):
    member = cluster.members[0]

    def make_sender(credentials, instance_id):
        def send_notices(stop_event):
            connection = send_hello(cluster, member.subscriber_port, credentials, instance_id=instance_id)
            with contextlib.closing(connection):
                expect_event(connection, "heartbeat")
                while not stop_event.wait(1):
                    connection.send_request(notice={"boot": {"addresses": ["198.51.100.1:6800"]}})

        return send_notices

    daemons = [create_daemon(cluster, daemon_id) for daemon_id in range(41)]
    with repeat_in_threads(make_sender(credentials, MARKER) for credentials in daemons[:40]):
        wait_until(lambda: count_failures(member) >= 1, "the first failure")
        check_fence_after_restart(cluster)
    with repeat_in_threads(map(make_sender, daemons[37:], [MARKER] * 3 + ["valid"])):
        wait_until(lambda: member.get("/v1/daemons/40").json["item"]["up"], "the valid boot", timeout_s=120)


def test_valid_command_behind_three_failures_is_applied_once(cluster):
    leader = cluster.wait_for_leader()
    commands = make_fences(cluster, [f"inject.index.abort-{index}" for index in range(3)] + ["valid"])
    with ReplicaConnection(leader, "ADMIN") as connection:
        connection.send_request(tag=1, submit={"commands": commands})
        *failed, applied = (answer.result for answer in connection.receive_event("submit_reply").answers)
    assert [result.error.fault.kind for result in failed] == ["sandbox_failure"] * 3 and not applied.HasField("error")
    assert applied.command_index == failed[-1].command_index + 2, "the deferral has the index between them"
    items = [item for item in list_items(leader, "/v1/commands") if item["principal"] == "sender3"]
    assert [item["log_index"] for item in items] == [applied.command_index]
    assert [item["instance_id"] for item in list_items(leader, "/v1/blocklist")] == ["valid"]
