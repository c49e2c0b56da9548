"""Poison that still is applied, delays a fence or ends an application."""

import contextlib
import json
import signal
import time

from harness import wait_until
from harness.agents import Host
from harness.floods import PUBLIC_KEY, make_batch
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.open_requests import open_connection
from harness.poison import make_unique_poison
from harness.pools import create_pool
from harness.replica_connection import ReplicaConnection, make_local_command
from harness.tokens import create_token, hash_token

PROMISED_RESTART_TIME_S = 30


@mark_known_issue("A31", "valid commands on a poisoned subject share the flow of the poison")
def test_poison_for_a_client_does_not_limit_its_valid_fences(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    member, token = cluster.members[0], create_token(cluster, "mixed", "orchestrator")
    for index in range(5):
        # A loop is charged by its fuel, and a large batch has the fuel limit that causes the largest debt.
        poison = make_unique_poison("infinite_loop", "apply")
        fence = {"type": "blocklist.add", "client": poison["client"], "instance_id": f"valid{index}"}
        batch = make_batch([fence | {"instance_id": str(number)} for number in range(1000)])
        member.send_command(batch | {"inject": poison["inject"]}, token=token)
        error = member.send_command(fence, token=token).json.get("error", {})
        check_promise(error.get("code") != "fault_rate_limited", f"the valid fence gets {error}")


@mark_known_issue("A32", "without its helper, the library indexes each map untried")
def test_record_ends_no_application_whose_trial_helper_is_missing(create_cluster, monkeypatch, tmp_path):
    cluster = create_cluster(member_count=1)
    monkeypatch.setenv("CLUSTERMAP_TRIAL_PROGRAM", str(tmp_path / "absent"))
    with Host(cluster, "host0") as host:
        host.agent.stop()
        host.grant_client("vm")
        reader = host.start_reader(program="agent-reader-faults", client_name="vm")
        reader.wait_for_status(is_stale=False)
        create_pool(cluster, "inject.index.abort")
        has_aborted = is_reached_within(lambda: reader.process.poll() == -signal.SIGABRT, 60)
    check_promise(not has_aborted, "the application has aborted")


def create_pools_with_slow_placement(cluster):
    """Unequal weights make the placement of a wide erasure pool take milliseconds."""
    for first_id in range(0, 4000, 800):
        ids, weight = range(first_id, first_id + 800), 16 / 2 ** (first_id // 800)
        daemon = {"type": "daemon.create", "weight": weight, "public_key": PUBLIC_KEY}
        daemons = [daemon | {"id": id, "host": f"h{id // 10}", "rack": f"r{id // 200}"} for id in ids]
        for commands in (daemons, [{"type": "daemon.mark_in", "id": id} for id in ids]):
            cluster.apply_command(make_batch(commands) | {"force": True})
    pool = {"type": "pool.create", "pg_count": 4096, "erasure": {"k": 17, "m": 3}, "failure_domain": "rack"}
    cluster.apply_command(make_batch([pool | {"name": f"pool{index}"} for index in range(4)]) | {"force": True})


@mark_known_issue("T1", "the check of the writes omits the placements while its budget of CPU time is spent")
def test_pool_whose_placement_aborts_is_rejected_after_slow_commands(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1, settings={"gateway": {"fault_burst": 10**9}})
    create_pools_with_slow_placement(cluster)
    # The placement of a pool named *.inject.placement. aborts if its first daemon is on the host "abort".
    # The sample has all 32 PGs, and this one last.
    pg = 31 - 31 * 2_654_435_761 % 32
    setup = [
        {"type": "pool.create", "name": "victim", "pg_count": 32, "size": 3},
        {"type": "daemon.create", "id": 9000, "host": "abort", "rack": "extra", "weight": 0.001},
        {"type": "daemon.mark_in", "id": 9000},
        {"type": "override.set", "pool": "victim", "pg": pg, "daemons": [9000, 0, 1000]},
    ]
    cluster.apply_command(make_batch(setup) | {"force": True})
    token = create_token(cluster, "sender", "operator")
    caller = {"principal": b"sender", "credential": bytes.fromhex(hash_token(token))}
    with ReplicaConnection(cluster.members[0], "ADMIN") as connection:
        for attempt in range(1, 41):
            reweight = {"type": "daemon.reweight", "weight": 1 + attempt / 1000, "force": True}
            bodies = [reweight | {"id": 3200 + index} for index in range(300)]
            bodies.append({"type": "pool.update", "name": "victim", "new_name": f"p{attempt}.inject.placement."})
            # One submission leaves no time between the commands, in which the budget would be refilled.
            commands = [make_local_command(json.dumps(body).encode(), **caller) for body in bodies]
            connection.send_request(tag=attempt, submit={"commands": commands})
            answer = connection.receive_event("submit_reply").answers[-1]
            check_promise(not answer.HasField("result") or answer.result.HasField("error"), "the poison is applied")


@mark_known_issue("T2", "cluster operations are exempt from the admission limits and are never deferred")
def test_looping_member_updates_do_not_block_a_restart(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    body = json.dumps({"site": "inject.delta.infinite_loop"})
    with contextlib.ExitStack() as stack:
        # Each update costs about 1.1 s of CPU time, so a busy machine only delays the fence further.
        connections = [stack.enter_context(contextlib.closing(open_connection(member))) for _ in range(100)]
        for connection in connections:
            connection.request("POST", "/v1/members/1", body, {"Authorization": f"Bearer {cluster.admin_token}"})
        wait_until(lambda: cluster.sum_metric("replica_unresolved_commands") >= 50, "the updates in the log")
        member.kill()
    member.start()
    deadline = time.monotonic() + PROMISED_RESTART_TIME_S

    def send_fence():
        fence, timeout_s = {"type": "blocklist.add", "client": "vm", "instance_id": "1"}, deadline - time.monotonic()
        return member.send_command(fence, request_id="fence", timeout_s=max(0.1, timeout_s)).status == 200

    check_promise(is_reached_within(send_fence, PROMISED_RESTART_TIME_S), "no fence is applied after the restart")
