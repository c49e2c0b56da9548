"""Which responses the Python client accepts as the answer to a request."""

import itertools
import multiprocessing
import os
import resource
import threading

import pytest

from clustermap import Client, NotFoundError, UnavailableError, UnknownOutcomeError, workers
from clustermap.gateway_connection import Gateway
from harness.scripted_gateway import serve_responses

COMMAND = {"type": "flag.set", "flag": "noout", "scope": "cluster"}
CURRENT_PAGE = (200, {"epoch": 2, "stale": False, "items": [], "next_cursor": None})
STALE_PAGE = (200, CURRENT_PAGE[1] | {"epoch": 1, "stale": True})
OVERLOADED = (429, {"error": {"code": "overloaded", "message": "too many requests"}})
TRIMMED = (410, {"error": {"code": "trimmed", "message": "the epoch is not retained"}})


@pytest.fixture(scope="module")
def stopped_cluster(open_cluster):
    with open_cluster(member_count=1, start=False) as cluster:
        yield cluster


def test_forked_children_and_their_parent_get_their_own_responses(create_cluster):
    cluster = create_cluster(member_count=1)

    def fence_instance(instance_id):
        command = {"type": "blocklist.add", "client": "vm", "instance_id": instance_id}
        assert client.submit_command(command, instance_id)["request_id"] == instance_id
        assert client.get_result(instance_id)["request_id"] == instance_id

    def list_idle_sockets():
        return [connection.sock for connection in client._members.gateways[0]._idle_connections]

    def run_child(instance_id):
        fence_instance(instance_id)
        assert not set(list_idle_sockets()) & set(parent_sockets)

    with Client(cluster.client_config_file, timeout_s=60) as client:
        fence_instance("before")
        parent_sockets = list_idle_sockets()
        context = multiprocessing.get_context("fork")
        children = [context.Process(target=run_child, args=(f"child{index}",)) for index in range(4)]
        for child in children:
            child.start()
        for child in children:
            child.join()
        assert [child.exitcode for child in children] == [0] * 4
        fence_instance("after")
        assert set(parent_sockets) <= set(list_idle_sockets())
        assert len(client.list_blocklist()["items"]) == 6


def test_thread_of_an_attempt_does_not_exit(stopped_cluster, monkeypatch):
    """An exiting thread holds a lock of OpenSSL, which a forked child could never acquire."""
    threads = set()
    send_request = Gateway.send_request

    def record_thread(*arguments):
        threads.add(threading.current_thread())
        return send_request(*arguments)

    monkeypatch.setattr(Gateway, "send_request", record_thread)
    with serve_responses(stopped_cluster, lambda *_: CURRENT_PAGE) as address:
        with Client(stopped_cluster.client_config_file, members=[address]) as client:
            for _ in range(20):
                client.list_pools()
    assert 0 < len(threads) < 20 and all(thread.is_alive() for thread in threads)


@pytest.mark.parametrize(
    "response",
    [
        (200, {"status": "applied", "request_id": "other", "epoch": 2}),
        (409, {"status": "rejected", "request_id": "other", "error": {"code": "not_found", "message": "absent"}}),
        CURRENT_PAGE,
    ],
)
def test_response_to_another_request_is_discarded(stopped_cluster, response):
    with serve_responses(stopped_cluster, lambda *_: response) as address:
        client = Client(stopped_cluster.client_config_file, members=[address], timeout_s=0.3)
        with pytest.raises(UnknownOutcomeError):
            client.submit_command(COMMAND)
        with pytest.raises(UnavailableError):
            client.get_result("own")


def test_outage_leaves_the_outcome_of_a_stored_request_id_unknown(stopped_cluster):
    client = Client(stopped_cluster.client_config_file, timeout_s=1)
    with pytest.raises(UnknownOutcomeError):
        client.submit_command(COMMAND, "stored")
    with pytest.raises(UnknownOutcomeError):
        client.cancel_command("stored")
    with pytest.raises(UnavailableError):
        client.submit_command(COMMAND)


def test_stale_response_waits_for_an_overloaded_member(stopped_cluster):
    responses = iter([OVERLOADED])
    with (
        serve_responses(stopped_cluster, lambda *_: STALE_PAGE) as stale_address,
        serve_responses(stopped_cluster, lambda *_: next(responses, CURRENT_PAGE)) as current_address,
    ):
        client = Client(stopped_cluster.client_config_file, members=[stale_address, current_address])
        assert not client.list_pools()["stale"]


def test_epoch_is_trimmed_only_if_no_member_retains_it(stopped_cluster):
    responses = itertools.chain([TRIMMED, CURRENT_PAGE], itertools.repeat(TRIMMED))
    with (
        serve_responses(stopped_cluster, lambda *_: next(responses)) as first_address,
        serve_responses(stopped_cluster, lambda *_: next(responses)) as second_address,
    ):
        client = Client(stopped_cluster.client_config_file, members=[first_address, second_address])
        assert client.get_epoch(2) == CURRENT_PAGE[1]
        with pytest.raises(NotFoundError):
            client.get_epoch(2)


def test_stale_absence_is_final_only_if_no_member_has_the_epoch(stopped_cluster):
    absence = (404, {"stale": True, "error": {"code": "not_found", "message": "the epoch does not exist yet"}})
    responses = iter([absence, CURRENT_PAGE])
    with (
        serve_responses(stopped_cluster, lambda *_: next(responses)) as first_address,
        serve_responses(stopped_cluster, lambda *_: next(responses)) as second_address,
    ):
        client = Client(stopped_cluster.client_config_file, members=[first_address, second_address])
        assert client.get_epoch(2) == CURRENT_PAGE[1]


def test_idle_connection_is_usable_without_a_free_descriptor(create_cluster):
    cluster = create_cluster(member_count=1)

    def run_child():
        with Client(cluster.client_config_file) as client:
            client.submit_command(COMMAND)
            resource.setrlimit(resource.RLIMIT_NOFILE, (1, 1))
            os.dup2(1, 0)  # multiprocessing may have closed the only permitted descriptor.
            assert client.submit_command(COMMAND)["status"] == "applied"

    child = multiprocessing.get_context("fork").Process(target=run_child)
    child.start()
    child.join()
    assert child.exitcode == 0


def test_thread_limit_after_a_sent_write_leaves_its_outcome_unknown(stopped_cluster, monkeypatch):
    def fail_start(_):
        raise RuntimeError("can't start new thread")

    def exhaust_threads(*_):
        monkeypatch.setattr(threading.Thread, "start", fail_start)
        monkeypatch.setattr(workers, "_pool", workers._WorkerPool())

    with serve_responses(stopped_cluster, exhaust_threads) as address:
        client = Client(stopped_cluster.client_config_file, members=[address], timeout_s=2)
        with pytest.raises(UnknownOutcomeError):
            client.submit_command(COMMAND)
