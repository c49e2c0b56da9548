"""Retries neither repeat the work of a slow daemon nor open further connections to it."""

import time

import pytest

from harness import wait_until
from object_store.peering_support import NAME, move_pg
from object_store.store import SETTINGS, Store

# Exceeds the timeouts of a heartbeat (0.5 s) and of a call (1 s).
RESPONSE_DELAY_S = 1.5


@pytest.fixture
def store(create_cluster):
    """The pool has one PG, on the daemons 0, 2 and 4, and no daemon is marked down."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"])
        move_pg(store, [0, 2, 4])
        yield store


def delay_requests(store, is_selected):
    """Holds each selected request for RESPONSE_DELAY_S. Returns a list that receives those requests."""
    requests = []

    def is_held(request):
        if not is_selected(request):
            return False
        if "release_time" not in request:
            request["release_time"] = time.monotonic() + RESPONSE_DELAY_S
            requests.append(request)
        return time.monotonic() < request["release_time"]

    store.network.is_held = is_held
    return requests


def test_pg_moves_and_serves_although_every_call_outlasts_its_timeout(store):
    delay_requests(store, lambda request: request["type"] in ("put", "get", "query", "read", "write"))
    value = store.client.write_object(NAME)
    move_pg(store, [6, 2, 4])
    assert store.client.read_object(NAME) == value


def test_daemon_has_one_heartbeat_in_flight_to_a_slow_peer(store):
    requests = delay_requests(
        store,
        lambda request: (request["type"], request.get("sender_id"), request["receiver_id"]) == ("heartbeat", 1, 3),
    )
    wait_until(lambda: len(requests) >= 3, "three heartbeats")
    assert requests[2]["release_time"] - requests[0]["release_time"] >= 2 * RESPONSE_DELAY_S


def test_daemon_completes_a_handshake_that_outlasts_the_timeout_of_a_heartbeat(store):
    previous_instance_id = store.get_json("/v1/daemons/1")["item"]["instance_id"]
    store.daemons[1].kill()
    store.network.hello_delay_s = RESPONSE_DELAY_S
    store.start_daemons()
    senders = set()
    store.network.alter_response = lambda request, _: senders.add(request.get("instance_id"))

    def has_sent_heartbeat():
        return store.get_json("/v1/daemons/1")["item"]["instance_id"] in senders - {previous_instance_id}

    wait_until(has_sent_heartbeat, "a heartbeat of the new process")
