"""Makes new epochs."""

import uuid

from harness.cluster import Cluster


def advance_epoch(cluster: Cluster) -> int:
    """Changes one record of the topology section. Repeating an equal command would make no epoch."""
    command = {"type": "attribute.set", "scope": "cluster", "key": "nonce", "value": uuid.uuid4().hex}
    return int(cluster.apply_command(command)["epoch"])
