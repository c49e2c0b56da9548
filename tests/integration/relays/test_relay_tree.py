"""Relays that are fed by other relays."""

import contextlib

import pytest

from harness import wait_until
from harness.epochs import advance_epoch
from harness.signed_hello import send_relay_hello
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello


def set_upstream_ports(relay, *ports):
    addresses = ", ".join(f'"127.0.0.1:{port}"' for port in ports)
    relay.config_file.write_text(f"upstream_relays = [{addresses}]\n{relay.config_file.read_text()}")


def wait_for_event(connection, predicate):
    while not predicate(event := connection.receive_event()):
        assert not event.HasField("disconnect"), event
    return event


def receive_epoch(connection, epoch):
    return wait_for_event(connection, lambda event: max(event.delta.epoch, event.snapshot_chunk.epoch) >= epoch)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


@pytest.fixture
def connect(cluster):
    with contextlib.ExitStack() as stack:

        def open_fresh_connection(relay, credentials, **fields):
            def try_connection():
                connection = send_hello(cluster, relay.port, credentials, **fields)
                stack.callback(connection.close)
                event = connection.receive_event()
                return connection if event.HasField("heartbeat") and not event.heartbeat.cannot_confirm else None

            return wait_until(try_connection, f"a fresh connection to {relay.directory.name}")

        yield open_fresh_connection


def test_epochs_descend_and_reports_ascend_three_levels(cluster, connect):
    top = cluster.add_relay("top")
    middle = cluster.add_relay("middle", "--upstream", top.address)
    leaf = cluster.add_relay("leaf", "--upstream", middle.address)
    client, daemon = grant_client(cluster, "vm"), create_daemon(cluster, 1)
    old_epoch, old_hash = cluster.wait_for_convergence()
    advance_epoch(cluster)
    for relay in (top, middle, leaf):
        relay.start()
        connect(relay, client).close()
    member = cluster.members[0]

    client_connection = connect(leaf, client, epoch=old_epoch, hash=bytes.fromhex(old_hash))
    assert expect_event(client_connection, "delta").epoch == old_epoch + 1
    client_connection.send_request(get_past_epoch=2)
    assert expect_event(client_connection, "past_epoch").delta.epoch == 2
    wait_until(lambda: len(member.get("/v1/sessions?client=vm").json["items"]) == 1, "the client's session")
    wait_until(lambda: cluster.sum_metric("relay_processes") == 6, "the metrics of all relays")

    daemon_connection = connect(leaf, daemon)

    def boot_daemon():
        daemon_connection.send_request(notice={"boot": {"addresses": ["10.0.0.1:6800"]}})
        return member.get("/v1/daemons/1").json["item"]["up"]

    wait_until(boot_daemon, "the daemon's boot")
    epoch = cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": client.instance_id})["epoch"]
    with contextlib.closing(send_hello(cluster, leaf.port, client)) as late_connection:
        assert late_connection.receive_event().disconnect.code == "blocklisted"
    assert wait_for_event(client_connection, lambda event: event.HasField("disconnect")).disconnect.epoch == epoch
    receive_epoch(daemon_connection, epoch)
    assert member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=500").json["pending_daemons"] == [1]
    wait_for_event(daemon_connection, lambda event: event.report_held_epoch)
    daemon_connection.send_request(held_epoch=epoch)
    assert member.get(f"/v1/barrier?epoch={epoch}").json["reached"]

    # The leaf falls back to a member, which must learn of the daemon anew.
    middle.kill()
    epoch = advance_epoch(cluster)
    receive_epoch(daemon_connection, epoch)
    daemon_connection.send_request(held_epoch=epoch)
    assert member.get(f"/v1/barrier?epoch={epoch}").json["reached"]

    cluster.kill_nodes(cluster.members[1:])
    wait_for_event(daemon_connection, lambda event: event.heartbeat.cannot_confirm)


def test_relays_that_list_each_other_form_no_cycle(cluster, connect):
    relays = [cluster.add_relay(name) for name in ("first", "second")]
    for relay in relays:
        set_upstream_ports(relay, *(other.port for other in relays))
        relay.start()
    client = grant_client(cluster, "vm")
    connections = [connect(relay, client) for relay in relays]
    epoch = advance_epoch(cluster)
    for connection in connections:
        receive_epoch(connection, epoch)
    wait_until(lambda: cluster.sum_metric("relay_processes") == 5, "the metrics of each relay, once")

    def connect_as_relay(relay, name):
        identity_file = cluster.directory / f"relay-{name}/identity.pem"
        return contextlib.closing(send_relay_hello(cluster, relay.port, name, identity_file))

    cluster.add_relay("third")
    for relay in relays:
        with connect_as_relay(relay, "third") as connection:
            names = connection.wait_for_event("feed_path").relay_names
        assert f"relay-{names[-1]}" == relay.directory.name
        for name in names:
            with connect_as_relay(relay, name) as connection:
                assert "would form a cycle" in expect_event(connection, "disconnect").message
