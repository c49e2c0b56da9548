"""The delivery delay: what operators see of it, and how the leader limits bulk writes by it."""

import contextlib
import itertools
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.agents import Agent, Host
from harness.floods import make_fences, make_grants
from harness.subscribers import create_daemon, expect_event, send_hello
from harness.tokens import create_token

_NUMBERS = itertools.count()
WAITING_WRITE_COUNT = 12
WAIT_BEFORE_CANCELLATION_S = 0.5
WAIT_BEFORE_LATER_WRITES_S = 3.7
WAIT_BEFORE_TRANSFER_S = 3.5


@pytest.fixture(scope="module")
def cluster(open_cluster):
    settings = {"relay": {"write_time_percent": 0, "pacing_percent": 0}, "gateway": {"relay_capacity": 10}}
    with open_cluster(member_count=3, settings=settings) as shared_cluster:
        yield shared_cluster


def make_change():
    return {"type": "attribute.set", "scope": "cluster", "key": "note", "value": str(next(_NUMBERS))}


def make_bulk_change():
    return make_grants(1000 * next(_NUMBERS), 1000, pool_count=0)


@contextlib.contextmanager
def repeat_in_background(step):
    is_stopping = threading.Event()

    def repeat_step():
        while not is_stopping.is_set():
            step()

    thread = threading.Thread(target=repeat_step)
    thread.start()
    try:
        yield
    finally:
        is_stopping.set()
        thread.join()


def get_agents(cluster):
    return {item["host"]: item for item in cluster.members[1].get("/v1/agents").json["items"]}


def get_propagation(cluster):
    return cluster.members[1].get("/v1/propagation").json


def test_removed_settings_are_ignored_with_a_warning(cluster):
    log = cluster.members[0].log_file.read_text()
    for key in ("relay.write_time_percent", "relay.pacing_percent", "gateway.relay_capacity"):
        assert f"{key} reason=it was removed in release 0.3" in log


def test_an_agent_that_is_mostly_paused_shows_through_a_rack_relay(cluster):
    relay = cluster.add_relay("top", rack="north")
    relay.start()
    with Host(cluster, "prompt") as prompt_host, Host(cluster, "slow") as slow_host, Agent(cluster, "absent") as absent:
        absent.add_to_map()
        command = {"type": "agent.add", "host": "slow", "public_key": slow_host.agent.public_key, "rack": "north"}
        cluster.apply_command(command)
        for index, host in enumerate((prompt_host, prompt_host, slow_host)):
            host.attach_client(f"vm{index}")
        epoch = cluster.apply_command(make_change())["epoch"]

        def are_agents_current():
            agents = get_agents(cluster)
            return agents["slow"]["relay"] == "top" and all(
                agents[host]["state"] == "current" and agents[host]["epoch"] >= epoch for host in ("prompt", "slow")
            )

        wait_until(are_agents_current, "current agents")
        agents = get_agents(cluster)
        assert agents["prompt"]["relay"].startswith("member-") and agents["prompt"]["release"].startswith("0.7.")
        assert (agents["absent"]["state"], agents["absent"]["epoch"]) == ("disconnected", None)
        wait_until(lambda: get_propagation(cluster)["current_count"] == 3, "three current subscribers")
        slowest = get_propagation(cluster)["slowest"]
        assert ("absent", "unavailable") in [(item["name"], item["state"]) for item in slowest]
        cluster.apply_command({"type": "agent.remove", "host": "absent"})

        def pause_agent():
            slow_host.agent.send_signal(signal.SIGSTOP)
            time.sleep(0.96)
            slow_host.agent.send_signal(signal.SIGCONT)
            time.sleep(0.04)

        def is_slow_agent_shown():
            cluster.apply_command(make_change())
            document = get_propagation(cluster)
            worst = (document["slowest"] or [{}])[0]
            return (
                (worst.get("kind"), worst.get("name")) == ("agent", "slow")
                and worst["lag_ms"] > 500
                and (document["subscriber_count"], document["current_count"]) == (3, 2)
                and document["p99_ms"] > 500 > document["p50_ms"] > 0
            )

        with repeat_in_background(pause_agent):
            wait_until(is_slow_agent_shown, "the slow agent in /v1/propagation")
            wait_until(lambda: is_slow_agent_shown() and get_agents(cluster)["slow"]["state"] == "lagging", "its state")
        prompt_count = cluster.sum_metric(r'propagation_seconds_bucket\{le="0.5"}')
        assert 0 < prompt_count < cluster.sum_metric("propagation_seconds_count")
        wait_until(lambda: get_propagation(cluster)["current_count"] == 3, "the recovery")
    cluster.kill_nodes([relay])


@contextlib.contextmanager
def connect_lagging_daemons(cluster, racks):
    """Each reads nothing and answers no probe, but keeps requesting confirmations, like a process without CPU."""
    with contextlib.ExitStack() as stack:
        connections = []
        epoch, epoch_hash = cluster.wait_for_convergence()
        for rack in racks:
            credentials = create_daemon(cluster, next(_NUMBERS), rack=rack)
            cursor = {"epoch": epoch, "hash": bytes.fromhex(epoch_hash)}
            port = cluster.members[0].subscriber_port
            connection = send_hello(cluster, port, credentials, reports_delivery=True, **cursor)
            stack.callback(connection.close)
            expect_event(connection, "heartbeat")
            connections.append(connection)

        def request_confirmations():
            for connection in connections:
                connection.send_request(confirmation_request={"nonce": 1})
            time.sleep(0.1)

        with repeat_in_background(request_confirmations):
            yield


def test_bulk_writes_wait_for_lagging_daemons_while_fences_and_the_normal_load_pass(cluster):
    member = cluster.members[0]
    token = create_token(cluster, "bulk", "admin")

    def find_failure():
        # The member repeats a command with a request id while it waits.
        answer = member.send_command(make_bulk_change(), token=token, request_id=f"bulk-{next(_NUMBERS)}").json
        return answer if "error" in answer else None

    with connect_lagging_daemons(cluster, ["east", "east", "west", "west"]):
        answer = wait_until(find_failure, "a refusal")
        error = answer["error"]
        assert (answer["status"], error["code"], error["retryable"]) == ("refused", "overloaded", True)
        assert "GET /v1/propagation" in error["message"]
        for first_index in range(0, 4000, 250):
            assert member.send_command(make_fences(first_index, 250), token=token).json["status"] == "applied"
        for _ in range(50):
            assert member.send_command(make_change()).json["status"] == "applied"
    wait_until(lambda: member.send_command(make_bulk_change(), token=token).status == 200, "admission afterwards")


def test_wait_of_a_bulk_write_does_not_start_again_at_a_new_leader(cluster):
    """A member ends a write as `timeout` after 8 s, which a second wait of 5 s would reach."""
    member = cluster.members[0]

    def send_bulk_change():
        answer = member.send_command(make_bulk_change(), request_id=f"bulk-{next(_NUMBERS)}").json
        return answer.get("error", {}).get("code")

    def transfer_during_wait():
        """Returns the writes' error codes if some were still waiting after the transfer."""
        with ThreadPoolExecutor(WAITING_WRITE_COUNT) as executor:
            futures = [executor.submit(send_bulk_change) for _ in range(WAITING_WRITE_COUNT)]
            time.sleep(WAIT_BEFORE_TRANSFER_S)
            is_transferred = member.send_request("POST", "/v1/leader/transfer").status == 200
            is_waiting = not all(future.done() for future in futures)
        return is_transferred and is_waiting and {future.result() for future in futures}

    with connect_lagging_daemons(cluster, ["east", "east", "west", "west"]):
        wait_until(lambda: send_bulk_change() == "overloaded", "a refusal")
        codes = wait_until(transfer_during_wait, "a transfer while bulk writes wait")
    wait_until(lambda: send_bulk_change() is None, "admission afterwards")
    assert "overloaded" in codes and "timeout" not in codes


def test_wait_of_a_cancellation_does_not_start_again_when_its_command_is_refused(cluster):
    member = cluster.members[0]

    def send_bulk_change(request_id):
        return member.send_command(make_bulk_change(), request_id=request_id).json.get("error", {}).get("code")

    def cancel_command(request_id):
        return member.send_request("POST", f"/v1/commands/{request_id}/cancel").json.get("error", {}).get("code")

    def cancel_during_wait():
        """Returns the error codes of the cancellations of refused writes, behind which later writes were waiting."""
        request_ids = [f"bulk-{next(_NUMBERS)}" for _ in range(WAITING_WRITE_COUNT)]
        with ThreadPoolExecutor(3 * WAITING_WRITE_COUNT) as executor:
            write_codes = executor.map(send_bulk_change, request_ids)
            time.sleep(WAIT_BEFORE_CANCELLATION_S)
            cancellation_codes = executor.map(cancel_command, request_ids)
            time.sleep(WAIT_BEFORE_LATER_WRITES_S)
            list(executor.map(send_bulk_change, [f"later-{request_id}" for request_id in request_ids]))
        return {code for write_code, code in zip(write_codes, cancellation_codes) if write_code == "overloaded"}

    with connect_lagging_daemons(cluster, ["east", "east", "west", "west"]):
        wait_until(lambda: send_bulk_change(f"bulk-{next(_NUMBERS)}") == "overloaded", "a refusal")
        codes = wait_until(cancel_during_wait, "the refusal of a write with a waiting cancellation")
    wait_until(lambda: send_bulk_change(f"bulk-{next(_NUMBERS)}") is None, "admission afterwards")
    assert "cancelled" in codes and "timeout" not in codes


def test_a_command_is_charged_for_what_it_publishes(cluster):
    host_daemons = [
        {"type": "daemon.create", "id": id, "host": "moved", "rack": "r", "weight": 1} for id in range(9000, 9900)
    ]
    cluster.apply_command({"type": "batch", "commands": host_daemons})

    def move_host():
        command = {"type": "host.move", "host": "moved", "rack": f"r{next(_NUMBERS)}", "force": True}
        return cluster.members[0].send_command(command).json.get("error")

    with connect_lagging_daemons(cluster, ["east", "east", "west", "west"]):
        assert wait_until(move_host, "a refusal")["code"] == "overloaded"


def test_a_lagging_rack_and_one_other_host_do_not_limit_writers(cluster):
    with connect_lagging_daemons(cluster, ["east", "east", "east", "west"]):
        for _ in range(8):
            assert cluster.members[0].send_command(make_bulk_change()).json["status"] == "applied"
