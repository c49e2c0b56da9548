"""Failover and retry of the REST client and clustermapctl, with failed members and with scripted responses."""

import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clustermap import Client, UnavailableError, UnknownOutcomeError
from clustermap.config import load_config
from clustermap.member_choice import MemberChoice
from clustermapctl import readiness
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.scripted_gateway import serve_responses
from harness.subscribers import connect_daemon
from harness.tokens import hash_token

COMMAND = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3}
NO_QUORUM = (503, {"status": "refused", "error": {"code": "no_quorum", "message": "no majority"}})
UNAUTHORIZED = (401, {"status": "refused", "error": {"code": "unauthorized", "message": "revoked"}})
APPLIED = (200, {"status": "applied", "epoch": 2, "log_index": 2})
UNKNOWN = (504, {"status": "unknown", "error": {"code": "unknown", "message": "lost contact"}})


@pytest.fixture
def ctl(create_cluster):
    return Clustermapctl(create_cluster(member_count=3))


@pytest.fixture
def stopped_cluster(create_cluster):
    return create_cluster(member_count=3, start=False)


def test_lost_response_is_retried_and_the_command_is_applied_once(ctl):
    results = []

    def forward_request(request_id, body):
        response = ctl.cluster.resolve_command(body, request_id)
        results.append(response.json)
        return (response.status, response.json) if len(results) > 1 else None

    with serve_responses(ctl.cluster, forward_request) as address:
        assert results == [ctl.get_json(f"pool create volumes --pg-count 8 --size 3 --member {address}")] * 2


@pytest.mark.parametrize("first_response", [None, UNKNOWN, (502, "a proxy's error page")])
@pytest.mark.parametrize("later_response", [NO_QUORUM, UNAUTHORIZED])
def test_refusal_after_an_unanswered_attempt_is_an_unknown_outcome(stopped_cluster, first_response, later_response):
    attempts = []

    def respond(request_id, body):
        attempts.append((request_id, body))
        return first_response if len(attempts) == 1 else later_response

    with serve_responses(stopped_cluster, respond) as address:
        result = Clustermapctl(stopped_cluster).run_command(f"flag set noout --member {address} --timeout 2 -ojson", 6)
    assert len(attempts) > 1 and len(set(attempts)) == 1
    assert json.loads(result.stdout)["status"] == "unknown"
    assert f"--request-id {attempts[0][0]}" in result.stderr


@pytest.mark.parametrize("command", ["daemon remove --host a --yes", "undo 5 --yes", "maintenance exit --host a"])
def test_retry_that_fails_in_a_read_has_an_unknown_outcome(stopped_cluster, command):
    ctl = Clustermapctl(stopped_cluster)
    with serve_responses(stopped_cluster, lambda *_: NO_QUORUM) as address:
        arguments = f"{command} --member {address} --timeout 0.2"
        assert ctl.get_json(f"{arguments} --request-id retried", 6)["status"] == "unknown"
        ctl.run_command(arguments, 5)


def test_cancellation_after_the_rotation_of_its_own_token_names_the_remedy(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("token rotate admin --yes --secret-file new.token --request-id rotation")
    assert "new secret in --token-file" in ctl.run_command("command cancel rotation", 3).stderr
    assert ctl.get_json("command cancel rotation --token-file new.token")["status"] == "applied"


@pytest.mark.parametrize("is_repetition", [True, False])
def test_hint_for_a_secret_with_a_given_request_id_tells_whether_it_is_valid(create_cluster, is_repetition):
    ctl = Clustermapctl(create_cluster(member_count=1))
    command = "token create automation --role reader --ttl 1h --request-id creation"
    if is_repetition:
        ctl.run_command(command)

    def drop_response(request_id, body):
        ctl.cluster.resolve_command(body, request_id)

    with serve_responses(ctl.cluster, drop_response) as address:
        result = ctl.run_command(f"{command} --member {address} --timeout 1", 6)
    secret = result.stdout.strip()
    option = f"--token-sha256 {hash_token(secret)}"
    assert option in result.stderr and "command cancel" not in result.stderr
    ctl.run_command(f"{command} {option}", 3 if is_repetition else 0)
    response = ctl.cluster.members[0].get("/v1/pools?consistency=linearizable", token=secret)
    assert response.status == (401 if is_repetition else 200)


@pytest.mark.parametrize("option", ["--token-file", "--config"])
def test_pipe_is_read_once_for_all_members(create_cluster, option):
    ctl = Clustermapctl(create_cluster(member_count=1))
    config = load_config(ctl.cluster.client_config_file)
    settings = config._asdict() | {"members": [f"{host}:{port}" for host, port in config.members]}
    config_text = "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())
    text = config_text if option == "--config" else ctl.cluster.admin_token
    command = f"blocklist add --client vm --instance-id 1 --wait {option} /dev/stdin"
    assert "barrier" in ctl.get_json(command, 10, input_text=text)
    ctl.run_command(f"member wait {option} /dev/stdin", input_text=text)


@pytest.mark.parametrize("code", ["history_incomplete", "relay_stale"])
def test_member_wait_fails_while_a_member_has_a_blocking_warning(stopped_cluster, code):
    status = {"member_id": 1, "epoch": 1, "quorum": True, "stale": False, "health": [{"code": code, "member_id": 1}]}
    with serve_responses(stopped_cluster, lambda *_: (200, status)) as address:
        status["members"] = [{"id": 1, "address": address, "state": "leader"}]
        result = Clustermapctl(stopped_cluster).run_command(f"member wait --member {address} --wait-timeout 2", 5)
    assert f"member 1: {code}" in result.stderr


def test_client_remembers_an_unknown_outcome_across_calls(stopped_cluster):
    responses = iter([UNKNOWN])
    with serve_responses(stopped_cluster, lambda *_: next(responses, NO_QUORUM)) as address:
        client = Client(stopped_cluster.client_config_file, members=[address], timeout_s=1)
        with pytest.raises(UnknownOutcomeError) as first_failure:
            client.submit_command(COMMAND)
        for request_id, error_type in [(first_failure.value.request_id, UnknownOutcomeError), (None, UnavailableError)]:
            with pytest.raises(error_type):
                client.submit_command(COMMAND, request_id)


@pytest.mark.parametrize("output_format", ["table", "json"])
def test_control_characters_from_the_server_are_escaped(stopped_cluster, output_format):
    text = "\x1b[2J\x9b\x7f\r\u202e\nforged"
    for command, exit_code, response in [
        ("pool list", 0, (200, {"items": [{"name": text}], "next_cursor": None})),
        ("pool show a", 0, (200, {"item": {text: [text]}})),
        ("pool show a", 3, (400, {"error": {"code": text, "message": text}})),
    ]:
        with serve_responses(stopped_cluster, lambda *_: response) as address:
            arguments = f"{command} --member {address} -o {output_format}"
            result = Clustermapctl(stopped_cluster).run_command(arguments, exit_code)
        output = result.stdout + result.stderr
        assert r"\nforged" in output and "\nforged" not in output and output.replace("\n", "").isprintable()


def test_connection_failures_name_their_cause(ctl, stopped_cluster):
    other_ctl = Clustermapctl(stopped_cluster)
    assert "connection refused" in other_ctl.run_command("flag set noout", 5).stderr
    result = other_ctl.run_command(f"flag set noout --member {ctl.cluster.members[0].address}", 5)
    assert "TLS certificate verification failed" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_new_and_open_connections_fail_over(ctl, signal_number):
    """Each client starts at a random member, so some of the twelve use the failed one."""
    clients = [Client(ctl.cluster.client_config_file, timeout_s=60) for _ in range(12)]
    for client in clients[:6]:
        client.get_status()
    ctl.cluster.wait_for_leader().send_signal(signal_number)
    for index, client in enumerate(clients):
        with client:
            client.submit_command(COMMAND | {"name": f"pool{index}"})
            assert len(client.list_pools()["items"]) == index + 1


def test_current_response_is_preferred_to_a_stale_one(ctl):
    stale_page = {"epoch": 1, "stale": True, "items": [], "next_cursor": None}
    ctl.cluster.apply_command(COMMAND)
    with serve_responses(ctl.cluster, lambda *_: (200, stale_page)) as address:
        for _ in range(20):
            with Client(ctl.cluster.client_config_file, members=[address, ctl.cluster.members[0].address]) as client:
                assert client.list_pools()["items"]


def test_without_quorum_reads_are_stale_and_writes_are_unavailable(ctl):
    ctl.cluster.apply_command(COMMAND)
    ctl.cluster.wait_for_convergence()
    ctl.cluster.kill_nodes(ctl.cluster.members[1:])
    wait_until(lambda: not ctl.cluster.members[0].get_status()["quorum"], "the loss of quorum")
    result = ctl.run_command("pool list")
    assert "volumes" in result.stdout and "stale" in result.stderr
    assert "no_quorum" in ctl.run_command("status").stdout
    for command in ("flag set noout", "pool list --consistency linearizable", "barrier"):
        assert ctl.get_json(f"{command} --timeout 1", 5)["error"]["code"] == "no_quorum"


def test_watch_continues_through_a_full_restart(ctl):
    process = ctl.start_process("watch --since 1 -o json")
    try:
        assert json.loads(process.stdout.readline())["epoch"] == 1
        ctl.cluster.kill_nodes()
        ctl.cluster.start()
        for name in ("first", "second"):
            epoch = ctl.cluster.apply_command(COMMAND | {"name": name})["epoch"]
            assert json.loads(process.stdout.readline())["epoch"] == epoch
    finally:
        process.terminate()
        process.communicate()


def test_member_wait_continues_while_subscribers_connect(ctl):
    connections = [connect_daemon(ctl.cluster.members[0], 0)]
    with ctl.start_process("member wait") as process:
        for daemon_id in range(1, 20):
            connections.append(connect_daemon(ctl.cluster.members[daemon_id % 3], daemon_id))
            time.sleep(0.3)
        assert process.poll() is None
        output, diagnostics = process.communicate()
    assert "members 1,2,3 vote" in output and "subscriber connections" in diagnostics
    for connection in connections:
        connection.close()


def test_member_wait_continues_after_subscribers_have_disconnected(ctl, monkeypatch):
    """They disconnect within the first window, and may be about to reconnect."""
    sample_times = []

    def count_connections(*_):
        sample_times.append(time.monotonic())
        return 100 if sample_times[-1] - sample_times[0] < 0.5 else 50

    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(ctl.cluster.client_config_file))
    monkeypatch.setattr(readiness, "_count_connections", count_connections)
    monkeypatch.setattr(readiness, "_SETTLING_WINDOW_S", 1)
    readiness.wait_for_members(parse_command_line(["member", "wait"]))
    assert sample_times[-1] - sample_times[0] >= 1.45


def test_member_wait_spans_a_first_start_and_names_a_stopped_member(stopped_cluster):
    ctl = Clustermapctl(stopped_cluster)
    with ctl.start_process("member wait --wait-timeout 120") as process:
        assert "connection refused" in process.stderr.readline()
        stopped_cluster.start()
        assert "members 1,2,3 vote" in process.communicate()[0]
    stopped_cluster.members[2].kill()
    stopped_cluster.wait_for_leader()
    assert "member 3: connection refused" in ctl.get_json("member wait --wait-timeout 2", 5)["error"]["message"]


def test_long_poll_leaves_a_silent_member(ctl):
    """The barrier may take 60 s, so without the probes the client would still wait when `future` times out."""
    cluster = ctl.cluster
    silent_member = next(member for member in cluster.members if member is not cluster.wait_for_leader())
    epoch = cluster.apply_command(COMMAND)["epoch"]
    with Client(cluster.client_config_file) as client, ThreadPoolExecutor() as executor:

        def is_connected():
            client._members.record_response(client._members.gateways[cluster.members.index(silent_member)])
            return client.get_status()["member_id"] == silent_member.id

        wait_until(is_connected, "an open connection to that member")
        silent_member.send_signal(signal.SIGSTOP)
        future = executor.submit(client.wait_for_barrier, epoch, 60)
        assert future.result(timeout=30)["epoch"] >= epoch
        assert client.get_status()["member_id"] != silent_member.id


def test_writes_go_to_the_leader_whatever_the_order_of_the_members(ctl):
    cluster = ctl.cluster
    with Client(cluster.client_config_file, members=[member.address for member in cluster.members[::-1]]) as client:

        def is_leader_preferred():
            client.submit_command(COMMAND | {"name": f"pool{os.urandom(4).hex()}"})
            status = client.get_status()
            return status["member_id"] == status["leader_id"]

        for member in cluster.members[:2]:
            client.transfer_leader(member.id)
            wait_until(lambda: cluster.wait_for_leader() is member, "the transfer")
            wait_until(is_leader_preferred, "a write at the leader")


@pytest.mark.parametrize("late_response, exit_code", [(NO_QUORUM, 3), (APPLIED, 0)])
def test_refusal_waits_for_the_attempt_at_a_member_that_seemed_silent(stopped_cluster, late_response, exit_code):
    """Whichever server gets the request first answers nothing, probes included, until the other has refused it."""
    request_ids = []
    has_refused = threading.Event()

    def respond(request_id, body):
        if request_id is None:
            return 200, {"live": True}
        request_ids.append(request_id)
        if len(request_ids) > 1:
            has_refused.set()
            return 400, {"status": "refused", "error": {"code": "invalid_argument", "message": "bad"}}
        has_refused.wait(60)
        return late_response[0], late_response[1] | {"request_id": request_id}

    with serve_responses(stopped_cluster, respond) as first, serve_responses(stopped_cluster, respond) as second:
        Clustermapctl(stopped_cluster).run_command(f"flag set noout --member {first} --member {second}", exit_code)
    assert len(request_ids) >= 2 and len(set(request_ids)) == 1


def test_retry_budget_limits_repeated_requests_to_a_tenth():
    members = MemberChoice([object()])
    assert sum(members.take_retry_token() for _ in range(1000)) == 100
    for _ in range(55):
        members.record_response(members.gateways[0])
    assert sum(members.take_retry_token() for _ in range(1000)) == 5


def test_write_moves_on_when_only_the_replica_of_the_leader_is_silent(ctl):
    with Client(ctl.cluster.client_config_file, timeout_s=60) as client:

        def find_preferred_leader():
            client.submit_command(COMMAND | {"name": f"pool{os.urandom(4).hex()}"})
            status = client.get_status()
            return status["member_id"] == status["leader_id"] and ctl.cluster.members[status["leader_id"] - 1]

        leader = wait_until(find_preferred_leader, "a write at the leader")
        os.kill(leader.find_process_ids("replica")[0], signal.SIGSTOP)
        wait_until(lambda: leader.get("/livez").headers["Clustermap-Leader"] == "0", "the end of the leader's header")
        assert client.submit_command(COMMAND)["status"] == "applied"
        assert client.get_status()["member_id"] != leader.id
