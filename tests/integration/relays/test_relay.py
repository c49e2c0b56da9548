"""Relays in a running cluster."""

import contextlib
import dataclasses
import os
import re
import signal
import subprocess

import pytest

from clustermap.subscriber import Subscriber, SubscriptionError
from harness import BINARY_DIRECTORY, wait_until
from harness.epochs import advance_epoch
from harness.subscribers import encode_public_key, expect_event, grant_client, send_hello


@pytest.fixture(scope="module")
def shared_cluster(open_cluster):
    with open_cluster(settings={"relay": {"process_count": 2}}) as cluster:
        yield cluster


def subscribe(cluster, credentials, *ports):
    return Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", port) for port in ports])


def expect_only_deltas(subscriber, epoch):
    first_epoch = subscriber.state.epoch + 1
    updates = subscriber.wait_for_epoch(epoch)
    assert [update.epoch for update in updates if not update.is_snapshot] == list(range(first_epoch, epoch + 1))


def wait_for_staleness(subscriber, is_stale):
    wait_until(lambda: not subscriber.receive_update(0.1) and subscriber.is_stale() == is_stale, f"stale={is_stale}")


def test_client_connects_as_soon_as_its_grant_is_acknowledged(shared_cluster):
    for index, member in enumerate(shared_cluster.members * 4):
        credentials = grant_client(shared_cluster, f"new{index}")
        with contextlib.closing(send_hello(shared_cluster, member.subscriber_port, credentials)) as connection:
            expect_event(connection, "heartbeat")


def test_key_rotation_ends_only_the_sessions_of_the_removed_key(shared_cluster):
    old_credentials = grant_client(shared_cluster, "rotated")
    new_credentials = dataclasses.replace(old_credentials, private_key=os.urandom(32))

    def grant_keys(*credentials):
        command = {"type": "client.grant", "name": "rotated", "public_keys": list(map(encode_public_key, credentials))}
        return shared_cluster.apply_command(command | {"pools": {}})["epoch"]

    with subscribe(shared_cluster, old_credentials) as old, subscribe(shared_cluster, new_credentials) as new:
        old.wait_for_epoch(1)
        epoch = grant_keys(old_credentials, new_credentials)
        old.wait_for_epoch(epoch)
        new.wait_for_epoch(epoch)
        epoch = grant_keys(new_credentials)
        expect_only_deltas(new, epoch)
        with pytest.raises(SubscriptionError) as raised:
            old.wait_for_epoch(epoch)
        assert (raised.value.code, raised.value.epoch) == ("revoked", epoch)


@pytest.mark.parametrize(
    "subject", [{"address": "127.9.8.7"}, {"address": "127.9.8.0/22"}, {"client": "fenced", "instance_id": "vm:1"}]
)
def test_blocklist_disconnects_in_its_epoch_until_removed(shared_cluster, subject):
    credentials = dataclasses.replace(grant_client(shared_cluster, "fenced"), instance_id="vm:1")
    epoch, epoch_hash = shared_cluster.wait_for_convergence()

    def connect():
        port, cursor = shared_cluster.members[1].subscriber_port, {"epoch": epoch, "hash": bytes.fromhex(epoch_hash)}
        return contextlib.closing(send_hello(shared_cluster, port, credentials, "127.9.8.7", **cursor))

    with connect() as connection:
        expect_event(connection, "heartbeat")
        fence_epoch = shared_cluster.apply_command({"type": "blocklist.add"} | subject)["epoch"]
        while not (event := connection.receive_event()).HasField("disconnect"):
            assert event.delta.epoch < fence_epoch
        assert (event.disconnect.code, event.disconnect.epoch) == ("blocklisted", fence_epoch)
    with connect() as connection:
        assert expect_event(connection, "disconnect").code == "blocklisted"
    shared_cluster.apply_command({"type": "blocklist.remove"} | subject)
    with connect() as connection:
        expect_event(connection, "heartbeat")


def test_new_certificate_is_served_without_a_restart(shared_cluster):
    credentials = grant_client(shared_cluster, "certificate")
    port = shared_cluster.members[0].subscriber_port

    def get_certificate():
        with contextlib.closing(send_hello(shared_cluster, port, credentials)) as connection:
            return connection.socket.getpeercert(binary_form=True)

    with subscribe(shared_cluster, credentials, port) as subscriber:
        subscriber.wait_for_epoch(1)
        old_certificate = get_certificate()
        shared_cluster.run_program("certificate", "issue", "--dir", shared_cluster.directory, "--node", "member-1")
        wait_until(lambda: get_certificate() != old_certificate, "the new certificate")
        expect_only_deltas(subscriber, advance_epoch(shared_cluster))
        assert subscriber.last_error is None


def test_subscriber_is_stale_without_quorum_and_resumes_after_a_full_restart(cluster):
    credentials = grant_client(cluster, "vm")
    with subscribe(cluster, credentials) as subscriber, subscribe(cluster, credentials) as late_subscriber:
        subscriber.wait_for_epoch(advance_epoch(cluster))
        epoch, epoch_hash = cluster.wait_for_convergence()
        cluster.kill_nodes(cluster.members[:3])
        late_subscriber.wait_for_epoch(epoch)
        assert late_subscriber.state.hash.hex() == epoch_hash
        wait_for_staleness(late_subscriber, True)

        cluster.start()
        late_subscriber.wait_for_epoch(advance_epoch(cluster))
        cluster.kill_nodes()
        cluster.start()
        expect_only_deltas(subscriber, advance_epoch(cluster))
        wait_for_staleness(subscriber, False)


def test_standalone_relay_outlives_each_member_that_feeds_it(cluster):
    relay = cluster.add_relay("edge")
    relay.start()
    with subscribe(cluster, grant_client(cluster, "vm"), relay.port) as subscriber:
        subscriber.wait_for_epoch(1)
        for member in cluster.members:
            member.kill()
            expect_only_deltas(subscriber, advance_epoch(cluster))
            cluster.start()
        wait_until(lambda: cluster.members[0].get("/v1/sessions?client=vm").json["items"], "the session's listing")


def test_subscriber_leaves_a_silent_relay(cluster):
    relays = [cluster.add_relay(name) for name in ("first", "second")]
    relays[0].start()
    with subscribe(cluster, grant_client(cluster, "vm"), *(relay.port for relay in relays)) as subscriber:
        subscriber.wait_for_epoch(1)
        relays[1].start()
        relays[0].send_signal(signal.SIGSTOP)
        expect_only_deltas(subscriber, advance_epoch(cluster))


def test_restarted_member_regains_its_share_of_subscribers(cluster):
    member = cluster.members[0]
    member.kill()
    cluster.wait_for_leader()

    def count_subscribers():
        match = re.search(rb"^clustermap_relay_subscribers (\d+)", member.get("/metrics").body, re.MULTILINE)
        return int(match[1]) if match else 0

    command = [BINARY_DIRECTORY / "clustermap-sim", "--config", cluster.client_config_file]
    command += "--daemons 60 --clients 400 --rate 100 --duration 25 --poison-percent 0".split()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as simulator:
        assert any(line.startswith("Running the load") for line in simulator.stdout)
        member.start()
        wait_until(lambda: count_subscribers() >= 10, "subscribers on the restarted member")
        output = simulator.stdout.read()
    assert simulator.returncode == 0, output
