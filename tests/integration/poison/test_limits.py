"""Valid commands can exhaust neither the memory nor the time of the cluster."""

import contextlib
import itertools
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor, as_completed

import pytest

from harness import wait_until
from harness.floods import (
    create_overrides,
    create_wide_pools,
    flood_with_commands,
    make_batch,
    make_fences,
    make_grants,
)
from harness.load import list_items
from harness.open_requests import open_connection
from harness.poison import make_poison, make_unique_poison
from harness.pools import create_pool, delete_pool
from harness.replica_connection import ReplicaConnection, make_local_command
from harness.stability import restart_cluster
from harness.subscribers import boot_daemon, connect_daemon
from harness.tokens import create_token
from harness.upgrades import transfer_leadership

FENCE = {"type": "blocklist.add", "address": "192.0.2.1"}


def set_budget(member, **limits):
    assert member.send_request("POST", "/v1/budget", limits).json["status"] == "applied"


def send_until_error(member, make_command, **options):
    for index in itertools.count():
        if error := member.send_command(make_command(index), **options).json.get("error"):
            return error


def get_warning_codes(member):
    return {warning["code"] for warning in member.get("/v1/health").json["warnings"]}


@pytest.mark.parametrize("unit, limit", [("records", 20_000), ("bytes", 6 << 20)])
def test_a_full_map_refuses_grants_and_keeps_reserves_for_fences_and_boots(create_cluster, unit, limit):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    token = create_token(cluster, "orchestrator", "orchestrator")
    connection = connect_daemon(member, 1)
    create_wide_pools(cluster)
    assert "budget_low" not in get_warning_codes(member)
    set_budget(member, **{f"max_{unit}": limit})

    error = send_until_error(member, lambda index: make_grants(4 * index, 4), token=token)
    assert error["code"] == "limit_exceeded" and f"{unit}, indexes included" in error["message"]
    assert 0.9 * limit < member.get("/v1/budget").json[unit] <= limit
    assert "budget_low" in get_warning_codes(member)
    dry_run = member.send_request("POST", "/v1/commands?dry_run=true", make_grants(10_000, 4))
    assert dry_run.json["error"]["code"] == "limit_exceeded"

    for first_index, count in [(0, 200), (10**6, 1)]:
        error = send_until_error(member, lambda index: make_fences(first_index + count * index, count), token=token)
        assert error["code"] == "limit_exceeded"
    assert 1.05 * limit < member.get("/v1/budget").json[unit] <= limit * 17 / 16
    boot_daemon(member, connection, 1)
    cluster.apply_command({"type": "client.revoke", "name": f"{0:0128}"}, token=token)


def test_a_map_over_its_budget_opens_shrinks_and_takes_fences(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_wide_pools(cluster)
    cluster.apply_command(make_grants(0, 48))
    set_budget(member, max_records=10_000)
    restart_cluster(cluster)

    assert cluster.resolve_command(make_grants(100, 1)).json["error"]["code"] == "limit_exceeded"
    cluster.apply_command(FENCE)
    for index in range(20):
        cluster.apply_command({"type": "client.revoke", "name": f"{index:0128}"})
    cluster.apply_command(make_grants(100, 1))


@pytest.mark.parametrize("fields", [{}, {"max_records": 0}, {"max_bytes": "1"}, {"max_bytes": 1000}, {"records": 1}])
def test_a_bad_budget_is_refused(create_cluster, fields):
    member = create_cluster(member_count=1).members[0]
    assert member.send_request("POST", "/v1/budget", fields).json["error"]["code"] == "invalid_argument"


@pytest.mark.parametrize("kind", ["host_call_loop", "infinite_loop"])
def test_a_flood_of_the_longest_loops_gets_one_into_the_log(create_cluster, kind):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    member = cluster.members[0]
    connection = connect_daemon(member, 1)
    token = create_token(cluster, "flooder", "operator")
    command = create_overrides(cluster) | {"inject": {"kind": kind, "stage": "apply"}}

    with ThreadPoolExecutor(10) as executor:
        responses = executor.map(lambda index: cluster.members[index % 3].send_command(command, token=token), range(10))
        cluster.apply_command(FENCE)
        boot_daemon(member, connection, 1)
        codes = sorted(response.json["error"]["code"] for response in responses)
    assert codes == ["fault"] + 9 * ["fault_rate_limited"]
    assert [fault["fault"] for fault in list_items(member, "/v1/faults")] == ["fuel_exhausted"]
    # The flooder's own fences have another allowance.
    cluster.apply_command(FENCE, token=token)


def test_a_command_that_outgrows_its_dry_run_is_executed_again_and_has_one_outcome(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    body = create_overrides(cluster)
    previous_index = cluster.apply_command(FENCE)["log_index"]

    # This is the limit that a gateway reports if it has not seen the overrides yet.
    command = make_local_command(json.dumps(body).encode(), request_id=b"outgrown", fuel_limit=200_000)
    with ReplicaConnection(member, "ADMIN") as connection:
        for _ in range(2):
            connection.send_request(tag=1, submit={"commands": [command]})
            result = connection.receive_event("submit_reply").answers[0].result
            assert not result.HasField("error") and result.command_index == previous_index + 2
    entries = [entry for entry in list_items(member, "/v1/commands") if entry["log_index"] > previous_index]
    assert [(entry["request_id"], entry["status"]) for entry in entries] == [("outgrown", "applied")]
    assert list_items(member, "/v1/faults") == []


def test_a_fault_is_charged_on_every_member_although_nobody_waits_for_it(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    token = create_token(cluster, "sender", "operator")
    command = create_overrides(cluster) | {"inject": {"kind": "infinite_loop", "stage": "apply"}}
    leader = cluster.wait_for_leader()
    first, second = (member for member in cluster.members if member is not leader)

    def has_committed_command():
        return b"\nclustermap_replica_unresolved_commands 0" not in leader.get("/metrics").body or list_faults()

    def list_faults():
        return list_items(leader, "/v1/faults")

    # The metric is sampled periodically, so it may still count the command that created the overrides.
    wait_until(lambda: not has_committed_command(), "a sample without unresolved commands")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(first.send_command, command, token=token)
        wait_until(has_committed_command, "the commit")
        first.kill()
    wait_until(list_faults, "the result")
    response = second.send_command(command, token=token)
    assert (response.status, response.json["error"]["code"]) == (429, "fault_rate_limited")
    assert int(response.headers["Retry-After"]) > 3


def test_a_new_leader_keeps_the_fault_limit_of_a_principal(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    token = create_token(cluster, "sender", "operator")
    command = create_overrides(cluster) | {"inject": {"kind": "infinite_loop", "stage": "apply"}}
    leader = cluster.wait_for_leader()
    successor = next(member for member in cluster.members if member is not leader)
    leader.send_command(command, token=token)
    transfer_leadership(successor)
    assert successor.send_command(command, token=token).status == 429


def test_retries_of_a_faulted_command_are_not_charged(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    token = create_token(cluster, "sender", "operator")
    options = {"token": token, "request_id": "first"}
    responses = [cluster.members[0].send_command(make_poison("worker_crash", "apply"), **options) for _ in range(100)]
    assert {response.json["status"] for response in responses} == {"rejected"}
    response = cluster.members[0].send_command({"type": "flag.set", "flag": "noout", "scope": "cluster"}, token=token)
    assert response.json["status"] == "applied"


def test_a_repeated_poison_body_is_rejected_and_the_valid_commands_of_its_token_apply(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    token = create_token(cluster, "mixed", "orchestrator")

    def send_round(index, poison):
        fences = [{"type": "blocklist.add", "client": "vm", "instance_id": f"{index}.{part}"} for part in range(6)]
        with ThreadPoolExecutor(len(fences)) as executor:
            responses = list(executor.map(lambda fence: cluster.members[0].send_command(fence, token=token), fences))
        assert [response.status for response in responses] == [200] * len(fences)
        return cluster.members[index % 3].send_command(poison, token=token).json

    poison = make_poison("unbounded_allocation", "apply")
    indexes = itertools.count()
    answers = [send_round(next(indexes), poison) for _ in range(30)]
    assert {(answer["status"], answer["error"]["code"]) for answer in answers} == {("rejected", "fault")}
    assert send_round(next(indexes), poison | {"instance_id": "other"})["status"] == "rejected"


def test_poison_for_one_client_does_not_limit_the_fences_of_its_token_for_another(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    member, token = cluster.members[0], create_token(cluster, "mixed", "orchestrator")
    with ThreadPoolExecutor(32) as executor:
        poisons = [make_unique_poison("worker_crash", "apply") for _ in range(64)]
        errors = list(executor.map(lambda poison: member.send_command(poison, token=token).json["error"], poisons))
    assert {error["code"] for error in errors} == {"fault", "fault_rate_limited"}
    assert max(error.get("retry_after_seconds", 0) for error in errors) <= 31
    for index in range(20):
        fence = {"type": "blocklist.add", "client": "healthy", "instance_id": str(index)}
        assert member.send_command(fence, token=token).json["status"] == "applied"


def test_a_poison_body_is_executed_again_and_applies_once_its_trigger_is_removed(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    create_pool(cluster, "trigger")
    poison = make_poison("unbounded_allocation", "apply", if_pool_exists="trigger")
    assert [member.send_command(poison).json["status"] for member in cluster.members] == ["rejected"] * 3
    delete_pool(cluster, "trigger")
    assert cluster.members[0].send_command(poison).json["status"] == "applied"


@pytest.mark.parametrize("make_command", [make_poison, make_unique_poison])
def test_few_of_many_concurrent_worker_crashes_enter_the_log(create_cluster, make_command):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    token = create_token(cluster, "flooder", "orchestrator")
    flood = flood_with_commands(cluster, token, 150, lambda _: make_command("worker_crash", "apply"))
    with flood as answer_counts:
        wait_until(lambda: list_items(cluster.members[0], "/v1/faults"), "the first fault")
        cluster.apply_command(FENCE)
    assert 0 < answer_counts["rejected fault"] <= 40


def test_the_long_polls_of_one_principal_leave_connections_for_fences(create_cluster):
    cluster = create_cluster(member_count=1, settings={"gateway": {"max_connections": 16}})
    [member] = cluster.members
    token = create_token(cluster, "poller", "orchestrator")
    target = f"/v1/epochs?since={member.get_status()['epoch'] + 2}&wait_ms=60000"
    with ThreadPoolExecutor(13) as executor:
        polls = [executor.submit(member.get, target, token=token) for _ in range(13)]
        assert next(as_completed(polls, timeout=30)).result().json["error"]["code"] == "overloaded"
        assert member.send_command(FENCE, token=token).status == 200
        assert member.send_command(FENCE | {"address": "192.0.2.2"}).status == 200
    assert sorted(poll.result().status for poll in polls) == 12 * [200] + [429]


def test_scrapes_cannot_occupy_the_connections(create_cluster):
    [member] = create_cluster(member_count=1, settings={"gateway": {"max_connections": 64}}).members
    # A scrape then waits for the replica until its timeout.
    os.kill(member.find_process_ids("replica")[0], signal.SIGSTOP)

    def send_scrapes():
        with contextlib.ExitStack() as stack:
            connections = [stack.enter_context(contextlib.closing(open_connection(member))) for _ in range(16)]
            for connection in connections:
                connection.request("GET", "/metrics")
            assert member.get("/livez").status == 200
            return {connection.getresponse().status for connection in connections}

    wait_until(lambda: send_scrapes() == {200, 429}, "both served and refused scrapes")


def test_relays_have_a_limit(create_cluster):
    [member] = create_cluster(member_count=1).members

    def make_relays(index):
        return make_batch([{"type": "relay.add", "name": f"{index}-{n}", "address": "192.0.2.1:1"} for n in range(100)])

    assert "the maximum of 4000 relays" in send_until_error(member, make_relays)["message"]


def test_list_of_tokens_with_many_large_pools_does_not_fault(create_cluster):
    cluster = create_cluster(member_count=1)
    pool_names = [f"pool{index}" for index in range(256)]
    pool = {"type": "pool.create", "pg_count": 1, "size": 2, "sites": [f"{index:036}" for index in range(16)]}
    cluster.apply_command({"type": "batch", "commands": [pool | {"name": name} for name in pool_names]})
    token = {"type": "token.create", "role": "orchestrator", "pools": pool_names}
    for first_index in range(0, 490, 5):
        indexes = range(first_index, first_index + 5)
        tokens = [token | {"name": f"token{index}", "token_sha256": f"{index:064}"} for index in indexes]
        cluster.apply_command({"type": "batch", "commands": tokens})
    assert cluster.members[0].get("/v1/tokens").status == 200
