"""The example store serves only processes that prove an identity which the map admits."""

import contextlib
import json
import os
import socket

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.identity_proofs import PUBLIC_KEY_BYTES, SIGNATURE_BYTES, sign_statement
from harness.relay_connection import get_public_key
from object_store.connection import Connection
from object_store.store import POOL_NAME, SETTINGS, Client, Store

NAME = "object0"


@pytest.fixture(scope="module")
def store(open_cluster):
    with open_cluster(member_count=1, settings=SETTINGS) as cluster, Store(cluster) as store:
        yield store.start(pg_count=1, flags=["nodown"], rack_sizes=[1] * 3)
        store.client.read_object(NAME)
        store.check_history()


def make_write(store):
    """The history lacks this value, so a read of it is a violation."""
    return {"type": "put", "name": NAME, "value": "forged", "request_number": 1, "epoch": 0, "pool_id": store.pool_id}


def get_error(daemon, **fields):
    """A daemon whose map is stale may refuse for that reason first."""
    response = daemon.send_request(**fields)
    assert "result" not in response
    return response.get("error", "")


def test_connection_needs_a_proof_for_this_channel_and_daemon(store):
    primary = store.get_primary(NAME)
    other = next(daemon for daemon in store.daemons if daemon is not primary)
    with Connection(primary.port) as connection:
        recorded_proof = primary.make_proof(connection)
        assert "result" in connection.send_hello(recorded_proof)
    with Connection(primary.port) as connection:
        assert "not valid for this channel" in connection.send_hello(recorded_proof)["error"]
    with Connection(primary.port) as connection:
        assert f"the proof is for daemon/{other.id}" in connection.send_hello(other.make_proof(connection))["error"]
    credentials = {"client_name": "vm", "instance_id": "1", "public_key": store.public_key}
    with Connection(primary.port) as connection:
        assert "must be hello" in connection.send_request(**make_write(store), **credentials)["error"]
    with socket.create_connection(("127.0.0.1", primary.port), timeout=60) as plain_socket:
        plain_socket.sendall(json.dumps(make_write(store) | credentials).encode() + b"\n")
        with contextlib.suppress(ConnectionResetError):
            assert plain_socket.recv(1) != b"{"
    # It names the client's public key, and holds another.
    fields = make_write(store) | {"public_key": store.public_key, "private_key": os.urandom(32)}
    assert wait_until(lambda: store.list_results(**fields), "an answer") == [{"denied": True}]


def test_only_a_listed_daemon_can_send_the_requests_of_a_daemon(store):
    primary = store.get_primary(NAME)
    replica, other = (daemon for daemon in store.daemons if daemon is not primary)
    item = store.get_json(f"/v1/daemons/{replica.id}")
    fields = {"sender_id": primary.id, "receiver_instance_id": item["item"]["instance_id"]}
    read = fields | {"type": "read", "pg": 0, "pg_count": 1, "ballot": [item["epoch"], 0], "names": [NAME]}
    as_primary = {"prover": f"daemon/{primary.id}"}
    wait_until(lambda: NAME in replica.send_request(**read, **as_primary).get("result", ()), "the control's answer")
    for request in (read, fields | {"type": "declare_stopped", "epoch": 2**62}):
        for identity, expected_error in [
            ({"prover": "client/vm"}, "a client may send only get and put"),
            ({"prover": f"daemon/{other.id}"}, "sender_id or instance_id differs"),
            (as_primary | {"private_key": os.urandom(32)}, f"does not admit the sender as daemon {primary.id}"),
        ]:
            wait_until(lambda: expected_error in get_error(replica, **request, **identity), expected_error)
    read_for_earlier_process = read | as_primary | {"receiver_instance_id": "earlier"}
    wait_until(lambda: "belongs to another process" in get_error(replica, **read_for_earlier_process), "a refusal")
    store.client.write_object(NAME)


def test_client_program_writes_its_namespace_with_the_key_of_its_instance(store):
    client_key_file, instance_key_file = (store.cluster.directory / f"{name}.pem" for name in ("tenant", "instance"))
    store.apply_command("client.grant", name="tenant", public_keys=[create_key_file(client_key_file)], pools={})
    store.apply_command("namespace.attach", pool=POOL_NAME, namespace="volume", client="tenant", access="rw")
    keys = {"1": create_key_file(instance_key_file)}
    epoch = store.apply_command("client.assign", name="tenant", instance_ids=["1"], instance_keys=keys)
    client = Client(store, epoch, "tenant/1", instance_key_file)
    assert client.write_object("volume/block") == client.read_object("volume/block")
    for name in (NAME, "other/block", "/volume/block", "volume"):
        assert client.process.exchange_line(f"get {name}") == "denied"


def test_client_sends_nothing_to_a_process_without_the_key_of_the_daemon(store):
    """The proxy stands in for that process. Each attempt of the new client needs a hello."""
    client, requests, forged_proofs, private_key = Client(store), [], [], os.urandom(32)

    def forge_proof(proof, channel_binding):
        if b"client/vm" not in proof:
            return proof
        statement = proof[:-PUBLIC_KEY_BYTES - SIGNATURE_BYTES] + get_public_key(private_key)
        forged_proofs.append(sign_statement(private_key, store.cluster.cluster_id, channel_binding, statement))
        return forged_proofs[-1]

    store.network.replace_daemon_proof = forge_proof
    store.network.alter_response = lambda request, _: requests.append(request.get("name"))
    print("get secret", file=client.process.stdin, flush=True)
    wait_until(lambda: len(forged_proofs) >= 3, "three attempts")
    assert "secret" not in requests
    store.network.reset_rules()
    assert client.process.stdout.readline() == "absent\n"
