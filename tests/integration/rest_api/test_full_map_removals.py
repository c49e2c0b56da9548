"""Removals on a map whose priority reserve is used up."""

import itertools

from harness.clustermapctl import Clustermapctl
from harness.tokens import create_token

PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="


def test_revocations_are_admitted_after_fences_have_filled_the_reserve(create_cluster):
    cluster = create_cluster(member_count=1)
    token = create_token(cluster, "owner", "orchestrator")
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})
    address = f"127.0.0.1:{cluster.ports.allocate_ports(1)}"
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": address})
    for name, pools in [("first", {}), ("second", {"volumes": "rw"})]:
        grant = {"type": "client.grant", "name": name, "public_keys": [PUBLIC_KEY], "pools": pools}
        cluster.apply_command(grant, token=token)
        cluster.apply_command({"type": "blocklist.add", "client": name, "instance_id": "old"})
    Clustermapctl(cluster).run_command("budget set --max-records 2000")

    def add_fences(first_id, count):
        fence = {"type": "blocklist.add", "client": "vm"}
        commands = [fence | {"instance_id": first_id + index} for index in range(count)]
        return cluster.resolve_command({"type": "batch", "commands": commands})

    fence_count = 0
    for count in (1000, 100, 10, 1):
        while (response := add_fences(fence_count, count)).status == 200:
            fence_count += count
        assert response.json["error"]["code"] == "limit_exceeded"
    for command_type, name in [("relay.remove", "edge"), ("client.revoke", "first"), ("client.revoke", "second")]:
        assert cluster.resolve_command({"type": command_type, "name": name}).status == 200


def test_revocations_are_admitted_after_fences_have_filled_the_byte_reserve(create_cluster):
    cluster = create_cluster(member_count=1)
    token = create_token(cluster, "owner", "orchestrator")
    # With a short address, the relay's record is smaller than its revocation.
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": f"[::1]:{cluster.ports.allocate_ports(1)}"})
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {}}, token=token)
    cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "old"})
    Clustermapctl(cluster).run_command(f"budget set --max-bytes {4 << 20}")
    fence = {"type": "blocklist.add", "client": "other"}

    def submit_until_full(batches):
        responses = (cluster.resolve_command({"type": "batch", "commands": commands}) for commands in batches)
        rejection = next(response for response in responses if response.status != 200)
        assert "bytes, indexes included" in rejection.json["error"]["message"]

    cluster.apply_command(fence | {"instance_id": "x"})
    indexes = itertools.count()
    for count, length in [(1000, 60), (100, 60), (10, 1), (1, 1)]:
        submit_until_full(
            [fence | {"instance_id": str(next(indexes)).rjust(length, "x")} for _ in range(count)]
            for _ in itertools.count()
        )
    # A growing instance_id uses the bytes that are too few for another fence.
    submit_until_full(
        [fence | {"instance_id": "x" * (length + 1)}, fence | {"type": "blocklist.remove", "instance_id": "x" * length}]
        for length in itertools.count(1)
    )
    for command_type, name in [("relay.remove", "edge"), ("client.revoke", "vm")]:
        cluster.apply_command({"type": command_type, "name": name})
