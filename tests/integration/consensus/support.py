"""Members that catch up over slow links."""

import contextlib
import random

from harness.freshness import move_listeners
from harness.slow_link import SlowLink


def start_behind_links(cluster, stack, bytes_per_second):
    """Starts member 1. Its peers cannot connect to it, because their connections would bypass the links."""
    member = cluster.members[0]
    move_listeners(cluster, member)
    links = []
    for peer in cluster.members[1:]:
        link = SlowLink(cluster.ports.allocate_ports(), peer.port, bytes_per_second)
        links.append(stack.enter_context(contextlib.closing(link)))
        member.config_file.write_text(member.config_file.read_text().replace(peer.address, f"127.0.0.1:{link.port}"))
    member.start()
    return links


def make_attribute_command(key, value, scope="cluster"):
    return {"type": "attribute.set", "scope": scope, "key": key, "value": value}


def set_attributes(cluster, values, request_id):
    commands = [make_attribute_command(key, value) for key, value in values.items()]
    return cluster.apply_command({"type": "batch", "commands": commands}, request_id=request_id)


def send_batch(cluster, number):
    generator = random.Random(number)  # Large chunks are compressed.
    values = {f"key-{index}": generator.randbytes(2000).hex() for index in range(25)}
    return set_attributes(cluster, values, f"batch-{number}")
