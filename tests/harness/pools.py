"""Pools of one copy, whose commands need no daemons."""

from harness.cluster import Cluster


def create_pool(cluster: Cluster, name: str) -> int:
    """Returns the epoch, as delete_pool does."""
    command = {"type": "pool.create", "name": name, "pg_count": 8, "size": 1, "force": True}
    return int(cluster.apply_command(command)["epoch"])


def delete_pool(cluster: Cluster, name: str) -> int:
    return int(cluster.apply_command({"type": "pool.delete", "name": name, "confirm": name, "force": True})["epoch"])


def get_pool_id(cluster: Cluster, name: str) -> int:
    return int(cluster.members[0].get(f"/v1/pools/{name}?consistency=linearizable").json["item"]["id"])
