"""Subscriber identities and connections to relays."""

import base64
import json
import os
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.cluster import BINARY_DIRECTORY, Cluster, Member
from harness.relay_connection import Credentials, RelayConnection
from harness.signed_hello import SignedConnection
from harness.waiting import wait_until


def encode_public_key(credentials: Credentials) -> str:
    return base64.b64encode(credentials.get_public_key()).decode()


def grant_client(cluster: Cluster, name: str, pools: dict[str, str] | None = None) -> Credentials:
    credentials = Credentials(os.urandom(32), client_name=name)
    keys = [encode_public_key(credentials)]
    cluster.apply_command({"type": "client.grant", "name": name, "public_keys": keys, "pools": pools or {}})
    return credentials


def create_daemon(cluster: Cluster, daemon_id: int, **fields: Any) -> Credentials:
    """By default each daemon has a host of its own."""
    credentials = Credentials(os.urandom(32), daemon_id=daemon_id)
    defaults = {"host": f"host{daemon_id}", "rack": "rack0", "weight": 1, "public_key": encode_public_key(credentials)}
    cluster.apply_command({"type": "daemon.create", "id": daemon_id} | defaults | fields)
    return credentials


def fill_cache(config_file: Path, directory: Path, grant_key: Callable[[str], int], **options: Any) -> int:
    """Runs a C++ client with the name of `directory` until that cache holds the epoch that `grant_key` returns."""
    key_file = directory.with_suffix(".pem")
    program = BINARY_DIRECTORY / "client-driver"
    with subprocess.Popen(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:

        def call_method(method: str, **arguments: Any) -> Any:
            assert driver.stdout is not None
            print(json.dumps({"method": method} | arguments, default=str), file=driver.stdin, flush=True)
            return json.loads(driver.stdout.readline())["result"]

        epoch = grant_key(call_method("generate_key", key_file=key_file))
        options |= {"config_file": config_file, "key_file": key_file, "cache_directory": directory}
        call_method("open_client", client_name=directory.name, **options)
        return int(call_method("wait_for_epoch", epoch=epoch)["epoch"])


def send_hello(
    cluster: Cluster, port: int, credentials: Credentials, source_host: str | None = None, **hello_fields: Any
) -> RelayConnection:
    """Connects to the relay at `port`. `hello_fields` replace those of the hello."""
    connection = SignedConnection(cluster, port, source_host)
    connection.send_hello(credentials, **hello_fields)
    return connection


def expect_event(connection: RelayConnection, kind: str) -> Any:
    """Returns the body of the next event, which must be a `kind`. Skips heartbeats unless one is expected."""
    event = connection.receive_event()
    while kind != "heartbeat" and event.HasField("heartbeat"):
        event = connection.receive_event()
    assert event.WhichOneof("body") == kind, event
    return getattr(event, kind)


def connect_daemon(member: Member, daemon_id: int) -> RelayConnection:
    """Creates the daemon and connects it to `member`."""
    connection = send_hello(member.cluster, member.subscriber_port, create_daemon(member.cluster, daemon_id))
    expect_event(connection, "heartbeat")
    return connection


def boot_daemon(member: Member, connection: RelayConnection, daemon_id: int) -> None:
    """Repeats the boot notice until `member` has the daemon up."""

    def send_and_check() -> bool:
        connection.send_request(notice={"boot": {"addresses": ["198.51.100.1:6800"]}})
        return bool(member.get(f"/v1/daemons/{daemon_id}").json["item"]["up"])

    wait_until(send_and_check, f"the boot of daemon {daemon_id}")
