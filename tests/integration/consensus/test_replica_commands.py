"""Result agreement, membership and the local protocol, on real replicas."""

import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.poison import signal_apply_workers
from harness.replica_connection import (
    ReplicaConnection,
    create_daemons,
    list_daemon_ids,
    make_daemon_command,
    make_local_command,
    make_repair_command,
    read_replica_status,
)


@pytest.fixture(scope="module")
def shared_cluster(open_cluster):
    with open_cluster(member_count=3) as cluster:
        yield cluster


@pytest.mark.parametrize("apply_at_accept", [0, 1])
def test_poison_without_a_result_is_resolved_after_a_full_restart(create_cluster, apply_at_accept):
    settings = {"replica": {"apply_at_accept": apply_at_accept, "result_timeout_ms": 60_000}}
    cluster = create_cluster("clustermapd-faults", settings=settings)
    faults = {"infinite_loop": "fuel_exhausted", "worker_crash": "sandbox_failure", "divergent_result": "divergent"}

    def is_poison_committed():
        metrics = read_replica_status(cluster.members[0]).metrics
        return metrics["replica_committed_command_index"] - metrics["replica_installed_command_index"] == len(faults)

    signal_apply_workers(cluster.members, signal.SIGSTOP)
    with ReplicaConnection(cluster.members[0], "ADMIN") as connection:
        for kind in faults:
            body = json.dumps(make_daemon_command(7) | {"inject": {"kind": kind, "stage": "apply"}}).encode()
            connection.send_request(submit={"commands": [make_local_command(body, request_id=kind.encode())]})
        wait_until(is_poison_committed, "the commit of every poison command")
    cluster.kill_nodes()
    cluster.start()
    create_daemons(cluster, [1])
    for member in cluster.members:
        assert list_daemon_ids(member) == [1]
        assert sorted(item["fault"] for item in member.get("/v1/faults").json["items"]) == sorted(faults.values())
        assert member.get_status()["restart_counts"]["replica"] == 0


def test_one_worker_decides_nothing_and_the_command_times_out(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"result_timeout_ms": 300}})
    leader = cluster.wait_for_leader()
    signal_apply_workers([member for member in cluster.members if member is not leader], signal.SIGSTOP)
    answer = cluster.resolve_command(make_daemon_command(1)).json
    assert (answer["status"], answer["error"]["code"], answer["error"]["retryable"]) == ("rejected", "timeout", True)
    wait_until(lambda: cluster.resolve_command(make_daemon_command(2)).status == 200, "new workers")
    assert list_daemon_ids(leader) == [2]
    assert leader.get("/v1/faults").json["items"] == []


@pytest.mark.parametrize("stop_method", ["kill", "terminate"])
def test_commands_in_flight_are_applied_once_when_the_leader_stops(create_cluster, stop_method):
    cluster = create_cluster(member_count=3)
    leader = cluster.wait_for_leader()
    follower = next(member for member in cluster.members if member is not leader)
    with ThreadPoolExecutor(8) as pool:
        answers = pool.map(lambda daemon_id: follower.send_command(make_daemon_command(daemon_id)).json, range(200))
        wait_until(lambda: list_daemon_ids(follower), "the first command")
        getattr(leader, stop_method)()
    for daemon_id, answer in enumerate(answers):
        # A second execution would be rejected, because the daemon exists.
        retry = cluster.apply_command(make_daemon_command(daemon_id), request_id=answer["request_id"])
        assert answer["status"] != "applied" or retry == answer
    assert list_daemon_ids(follower) == list(range(200))


def test_leader_is_replaced_by_a_new_member(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_log_bytes": 2000}})
    create_daemons(cluster, range(20))
    old_member = cluster.wait_for_leader()
    new_member = cluster.create_member()
    assert old_member.send_request("POST", "/v1/members", {"id": 4, "address": new_member.address}).status == 200
    cluster.start()
    wait_until(lambda: read_replica_status(old_member).members[-1].state == "follower", "the new member's vote")
    wait_until(lambda: new_member.send_request("DELETE", f"/v1/members/{old_member.id}").status == 200, "the removal")
    remaining_members = [member for member in cluster.members if member is not old_member]
    cluster.wait_for_leader(remaining_members)
    cluster.kill_nodes([old_member, remaining_members[0]])

    create_daemons(cluster, [20])
    assert list_daemon_ids(new_member) == list(range(21))
    answer = new_member.send_request("POST", "/v1/members", {"id": old_member.id, "address": old_member.address}).json
    assert answer["error"]["code"] == "already_exists"
    answer = new_member.send_request("DELETE", f"/v1/members/{remaining_members[1].id}").json
    assert answer["error"]["code"] == "would_lose_quorum"


def test_each_single_epoch_submit_is_sealed_into_the_epoch_that_the_module_received(shared_cluster):
    daemon_ids = iter(range(10_000))
    with ReplicaConnection(shared_cluster.members[0], "CONTROLLER") as connection:
        for command_count in [1, 600, 1, 600, 600, 1]:
            bodies = [json.dumps(make_daemon_command(next(daemon_ids))).encode() for _ in range(command_count)]
            commands = list(map(make_local_command, bodies))
            connection.send_request(submit={"commands": commands, "single_epoch": command_count > 1})
        replies = [connection.receive_event("submit_reply") for _ in range(6)]
    for reply in replies:
        assert all(answer.HasField("result") and not answer.result.HasField("error") for answer in reply.answers)
        [(epoch, input_epoch)] = {(answer.result.epoch, answer.result.input_epoch) for answer in reply.answers}
        assert input_epoch == epoch if len(reply.answers) > 1 else input_epoch <= epoch


def test_peer_port_takes_only_replicas(shared_cluster):
    member = shared_cluster.members[0]
    identity_file = shared_cluster.create_relay("edge").directory / "identity.pem"
    for role, fields, code in [
        ("ADMIN", {}, "forbidden"),
        ("GATEWAY", {}, "forbidden"),
        ("RELAY", {"cluster_id": "other"}, "wrong_cluster"),
        ("RELAY", {"protocol_version": 2}, "unsupported_version"),
        ("RELAY", {"features": 0}, "unsupported_version"),
        ("RELAY", {}, "unsupported_version"),
    ]:
        with ReplicaConnection(member, role, identity_file, **fields) as connection:
            assert connection.receive_event("error").code == code.encode()


def test_relay_role_is_limited_to_the_published_sections(shared_cluster):
    with ReplicaConnection(shared_cluster.members[0], "RELAY") as connection:
        for kind in ["subscribe", "submit", "get_result", "list_results", "backup"]:
            connection.send_request(**{kind: {"sections": 15} if kind == "subscribe" else {}})
            assert connection.receive_event("error").code == b"forbidden"
        connection.send_request(subscribe={"sections": 7})
        assert connection.receive_event("snapshot_chunk").epoch >= 1


def test_repair_needs_the_admin_role(shared_cluster):
    with ReplicaConnection(shared_cluster.members[0], "GATEWAY") as connection:
        connection.send_request(submit={"commands": [make_repair_command([{"key": b"t/x", "value": b"1"}])]})
        assert connection.receive_event("error").code == b"forbidden"


def test_stalled_consumer_is_disconnected(create_cluster):
    [member] = create_cluster(member_count=1).members
    with ReplicaConnection(member, "RELAY") as stalled, ReplicaConnection(member, "ADMIN") as writer:
        stalled.send_request(subscribe={"sections": 7})
        stalled.receive_event("snapshot_chunk")
        for round_index in range(40):
            writes = [{"key": b"t/x/%d" % index, "value": bytes([round_index]) * 60_000} for index in range(40)]
            writer.send_request(submit={"commands": [make_repair_command(writes)]})
            writer.receive_event("submit_reply")
            writer.send_request(read_barrier=True)
            writer.receive_event("read_barrier_passed")
        with pytest.raises(ConnectionError):
            for _ in range(40):
                stalled.receive_event("update")
