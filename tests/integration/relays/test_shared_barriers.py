"""Only a daemon's own confirmation counts for the barriers of a gateway, whichever relays are silent or gone."""

import contextlib
import json
import os
import signal
import ssl

import pytest

from harness import wait_until
from harness.open_requests import start_request
from harness.signed_hello import send_relay_hello
from harness.subscribers import create_daemon


class MockRelay:
    """Feeds one daemon, and confirms only when the test says so."""

    def __init__(self, member, daemon_id):
        self.member, self.daemon_id = member, daemon_id
        cluster, name = member.cluster, f"relay{daemon_id}"
        self.public_key = create_daemon(cluster, daemon_id).get_public_key()
        identity_file = cluster.add_relay(name).directory / "identity.pem"
        self.connection = send_relay_hello(cluster, member.subscriber_port, name, identity_file)
        self.connection.wait_for_event("heartbeat")
        self.boot_daemon(session_id=1)

    def boot_daemon(self, session_id):
        instance_id = f"boot{session_id}"
        session = {"id": session_id, "daemon_id": self.daemon_id, "instance_id": instance_id}
        self.connection.send_request(report={"attached": [session | {"public_key": self.public_key}]})

        def is_up():
            item = self.member.get(f"/v1/daemons/{self.daemon_id}").json["item"]
            boot = {"addresses": ["192.0.2.1:6800"], "previous_up_from_epoch": item["up_from_epoch"]}
            if item["instance_id"] != instance_id:
                self.connection.send_request(report={"notices": [{"id": session_id, "notice": {"boot": boot}}]})
            return item["instance_id"] == instance_id

        wait_until(is_up, f"the boot of daemon {self.daemon_id}")

    def confirm_epoch(self, epoch, session_id=1):
        wait_until(lambda: self.connection.request_confirmation().epoch >= epoch, f"epoch {epoch}")
        self.connection.send_request(report={"held_epochs": [{"id": session_id, "epoch": epoch}]})


@pytest.fixture
def relays(create_cluster):
    cluster = create_cluster(member_count=3)
    cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
    relays = [MockRelay(member, index) for index, member in enumerate(cluster.members)]
    yield relays
    for relay in relays:
        relay.connection.close()


def add_fence(member):
    epoch = member.cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": os.urandom(8).hex()})
    member.get("/v1/flags?consistency=linearizable")
    return epoch["epoch"]


def wait_for_pending_daemons(member, epoch, expected_ids):
    """Fails if a barrier omits one of `expected_ids`."""

    def has_expected_ids():
        barrier = member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=500").json
        assert set(barrier["pending_daemons"]) >= set(expected_ids) and not (expected_ids and barrier["reached"])
        return barrier["pending_daemons"] == expected_ids

    wait_until(has_expected_ids, f"the pending daemons {expected_ids}")


def has_response(connection):
    """Consumes the response's first byte, if there is one."""
    connection.sock.setblocking(False)
    try:
        connection.sock.recv(1)
        return True
    except ssl.SSLWantReadError:
        return False
    finally:
        connection.sock.settimeout(connection.timeout)


@pytest.mark.parametrize("fault", ["silent_relay", "closed_relay", "detached_daemon", "paused_member_relay"])
def test_earlier_confirmation_does_not_cover_a_later_epoch(relays, fault):
    member = relays[0].member
    first_epoch = add_fence(member)
    for relay in relays:
        relay.confirm_epoch(first_epoch)
    wait_for_pending_daemons(member, first_epoch, [])
    if fault == "closed_relay":
        relays[2].connection.close()
    if fault == "detached_daemon":
        relays[2].connection.send_request(report={"detached": [1]})
    if fault == "paused_member_relay":
        for process_id in relays[2].member.find_process_ids("relay"):
            os.kill(process_id, signal.SIGSTOP)
    epoch = add_fence(member)
    for relay in relays[:2]:
        relay.confirm_epoch(epoch)
    wait_for_pending_daemons(member, epoch, [2])
    assert member.get(f"/v1/barrier?epoch={first_epoch}&timeout_ms=50000").json["reached"]


def test_confirmation_of_a_predecessor_does_not_count(relays):
    member = relays[0].member
    relays[2].boot_daemon(session_id=2)
    epoch = add_fence(member)
    for relay in relays:
        relay.confirm_epoch(epoch)
    wait_for_pending_daemons(member, epoch, [2])
    relays[2].confirm_epoch(epoch, session_id=2)
    wait_for_pending_daemons(member, epoch, [])


def test_concurrent_barriers_end_each_at_its_own_epoch(relays):
    member = relays[0].member
    epochs = [add_fence(member) for _ in range(3)]
    with contextlib.ExitStack() as stack:
        connections = {}
        for epoch in epochs:
            target = f"/v1/barrier?epoch={epoch}&timeout_ms=60000"
            connections[epoch] = [start_request(member, target, member.cluster.admin_token) for _ in range(50)]
            for connection in connections[epoch]:
                stack.callback(connection.close)
        for relay in relays[:2]:
            relay.confirm_epoch(epochs[-1])
        for epoch in epochs:
            wait_for_pending_daemons(member, epoch, [2])
            assert not any(map(has_response, connections[epoch]))
            relays[2].confirm_epoch(epoch)
            assert all(json.load(connection.getresponse())["reached"] for connection in connections[epoch])
