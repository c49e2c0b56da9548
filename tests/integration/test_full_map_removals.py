"""Removals on a map whose priority reserve is used up."""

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
