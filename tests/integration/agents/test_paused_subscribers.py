"""The memory of a host whose subscribers are paused."""

import base64
import os
import re
import signal
from pathlib import Path

from harness import wait_until
from harness.agents import Host
from harness.floods import make_batch
from harness.known_issues import check_promise, mark_known_issue

# docs/limits.md advises 1.5 GiB for a map of 450 MiB.
ADVISED_MEMORY_RATIO = 1536 / 450
BATCH_COUNT = 8
PAUSED_READER_COUNT = 4


def grant_clients(cluster, batch_index):
    """Replaces the keys of 1,000 clients with random ones, and returns the epoch."""
    grants = [
        {"type": "client.grant", "name": f"{batch_index:064}{index:064}", "pools": {}}
        | {"public_keys": [base64.b64encode(os.urandom(32)).decode() for _ in range(2)]}
        for index in range(1000)
    ]
    return cluster.apply_command(make_batch(grants))["epoch"]


def sum_shared_bytes(readers):
    """Sums the used sizes of the distinct memory files that `readers` have mapped."""
    sizes = {}
    for reader in readers:
        mappings = Path(f"/proc/{reader.process.pid}/maps").read_text()
        for start, end, inode in re.findall(r"^(\w+)-(\w+) r.* (\d+) +/memfd:clustermap", mappings, re.MULTILINE):
            sizes[inode] = max(sizes.get(inode, 0), int(end, 16) - int(start, 16))
    return sum(sizes.values())


@mark_known_issue("K47", "each paused subscriber keeps the generation of the map that it had mapped")
def test_host_with_paused_subscribers_stays_within_the_advised_memory(create_cluster):
    cluster = create_cluster(member_count=1)
    for batch_index in range(BATCH_COUNT):
        grant_clients(cluster, batch_index)
    with Host(cluster, "host") as host:
        running_reader, *paused_readers = readers = [host.attach_client("vm") for _ in range(PAUSED_READER_COUNT + 1)]
        map_bytes = sum_shared_bytes([running_reader])

        def count_compactions():
            return host.agent.log_file.read_text().count("cause=compaction")

        for reader in paused_readers:
            reader.wait_for_epoch(running_reader.get_epoch())
            reader.process.send_signal(signal.SIGSTOP)
            compaction_count = count_compactions()

            def rewrite_and_check():
                running_reader.wait_for_epoch(grant_clients(cluster, 0))
                return count_compactions() > compaction_count

            wait_until(rewrite_and_check, "a compaction")
        total_bytes = sum_shared_bytes(readers)
    check_promise(total_bytes <= ADVISED_MEMORY_RATIO * map_bytes, f"{total_bytes} bytes for a map of {map_bytes}")
