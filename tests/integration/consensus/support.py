"""Members that catch up over slow links."""

import contextlib
import random
import shutil

from harness import wait_until
from harness.freshness import move_listeners
from harness.load import list_items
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


def wait_for_row(member, text):
    """Waits until `member` has downloaded a row that contains the bytes `text`."""

    def has_row():
        return any(text in file.read_bytes() for file in member.data_directory.glob("store/*.log"))

    wait_until(has_row, f"{text} in the write-ahead log")


def download_from_second_sender(cluster, second_program):
    """Asserts that member 1 keeps what it has downloaded when its sender dies and those of `second_program` start."""
    receiver, first_sender, *second_senders = cluster.members
    receiver.terminate()
    shutil.rmtree(receiver.data_directory)
    for number in range(40):
        send_batch(cluster, number)
    cluster.wait_for_convergence()
    cluster.kill_nodes(second_senders)
    receiver.program = "clustermapd"
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 300_000)
        wait_for_row(receiver, b"batch-0")
        first_sender.kill()
        for link in links:
            link.bytes_per_second = None
        for member in second_senders:
            member.start(second_program)
        cluster.wait_for_leader()
        wait_until(lambda: receiver.get("/v1/commands?consistency=linearizable").status == 200, "the audit trail")
        assert list_items(receiver, "/v1/commands") == list_items(second_senders[0], "/v1/commands")
    assert not list(receiver.data_directory.glob("before-restore*"))
