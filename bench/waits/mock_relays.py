"""Standalone relays that only report the sessions and the held epochs of a fleet of daemons."""

import base64
import contextlib
import hashlib
import multiprocessing
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from harness import Member, wait_until
from harness.signed_hello import send_relay_hello

RELAY_COUNT = 5
DAEMONS_PER_REPORT = 500


def make_public_key(daemon_id: int) -> bytes:
    return hashlib.sha256(str(daemon_id).encode()).digest()


class MockFleet:
    """`held_epochs` has the epoch that each relay has confirmed for its daemons. A muted relay confirms none."""

    def __init__(self, daemon_count: int) -> None:
        self.daemon_count = daemon_count
        self.held_epochs: Any = multiprocessing.RawArray("Q", RELAY_COUNT)
        self.is_muted: Any = multiprocessing.RawArray("b", RELAY_COUNT)
        self.is_booted: Any = multiprocessing.RawValue("b", False)

    def run_relay(self, index: int, member: Member, identity_file: Path, status: Any) -> None:
        cursor = {"epoch": status["epoch"], "hash": bytes.fromhex(status["hash"])}
        connection = send_relay_hello(member.cluster, member.subscriber_port, f"mock{index}", identity_file, **cursor)
        ids = range(index, self.daemon_count, RELAY_COUNT)

        def send_reports(field: str, entries: Sequence[Any]) -> None:
            connection.socket.settimeout(60)
            for first in range(0, len(entries), DAEMONS_PER_REPORT):
                connection.send_request(report={field: entries[first:first + DAEMONS_PER_REPORT]})

        connection.wait_for_event("heartbeat")
        identity = {"instance_id": "0123456789abcdef", "features": 7}
        send_reports("attached", [{"id": i, "daemon_id": i, "public_key": make_public_key(i)} | identity for i in ids])
        epoch, requested_epoch, request_time = status["epoch"], 0, 0.0
        while True:
            if time.monotonic() >= request_time + 1:
                request_time = time.monotonic()
                connection.send_request(confirmation_request={"nonce": 1})
                if not self.is_booted.value:
                    boot = {"boot": {"addresses": ["192.0.2.1:6800"], "features": 7}}
                    send_reports("notices", [{"id": i, "notice": boot} for i in ids])
            try:
                event = connection.receive_event(timeout_s=0.001)
                if event.HasField("disconnect"):
                    raise RuntimeError(f"mock{index} was disconnected: {event}")
                epoch, requested_epoch = max(epoch, event.delta.epoch), max(requested_epoch, event.barrier_epoch)
                if not event.barrier_epoch:
                    continue
            except TimeoutError:
                pass
            if self.held_epochs[index] < min(requested_epoch, epoch) and not self.is_muted[index]:
                self.held_epochs[index] = epoch
                send_reports("held_epochs", [{"id": i, "epoch": epoch} for i in ids])


def create_daemons(leader: Member, daemon_count: int) -> None:
    leader.cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
    for first_id in range(0, daemon_count, 500):
        commands = [
            {"type": "daemon.create", "id": i, "host": f"host{i // 20}", "rack": f"rack{i // 200}", "weight": 1}
            | {"public_key": base64.b64encode(make_public_key(i)).decode()}
            for i in range(first_id, min(first_id + 500, daemon_count))
        ]
        leader.cluster.apply_command({"type": "batch", "commands": commands})


@contextlib.contextmanager
def run_fleet(leader: Member, daemon_count: int) -> Iterator[MockFleet]:
    """Yields once every daemon is up. Each member feeds one relay."""
    cluster, fleet = leader.cluster, MockFleet(daemon_count)
    create_daemons(leader, daemon_count)
    identity_files = [cluster.add_relay(f"mock{index}").directory / "identity.pem" for index in range(RELAY_COUNT)]
    cluster.wait_for_convergence()
    with contextlib.ExitStack() as stack:
        for index, member in enumerate(cluster.members):
            arguments = (index, member, identity_files[index], leader.get_status())
            process = multiprocessing.Process(target=fleet.run_relay, args=arguments)
            process.start()
            stack.callback(process.kill)
        wait_until(lambda: bool(leader.get("/v1/daemons?up=false&limit=1").json.get("items") == []), "the boots", 200)
        fleet.is_booted.value = True
        yield fleet
