"""Uses whose memory exceeds a member's 2 GiB at full size. Each test measures the growth on a small map."""

import base64
import contextlib
import os
import re
from pathlib import Path

from harness import wait_until
from harness.floods import create_wide_pools, make_batch, make_grants
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.open_requests import start_request
from harness.slow_link import SlowLink
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello

# From docs/limits.md.
MEMBER_MIB = 2048
FULL_MAP_MIB = 450
FULL_MEMBER_MIB = 950
MAX_CONNECTIONS = 16_384
MAX_ANALYZED_PG_COUNT = 2_097_152


def read_peak_rss_mib(process_id):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) / 1024


def read_shared_sizes(process_id):
    """Returns the used size of each mapped file of the shared store, by inode."""
    sizes, mappings = {}, Path(f"/proc/{process_id}/maps").read_text()
    for start, end, inode in re.findall(r"^(\w+)-(\w+) r.* (\d+) +/memfd:clustermap", mappings, re.MULTILINE):
        sizes[inode] = max(sizes.get(inode, 0), int(end, 16) - int(start, 16))
    return sizes


def replace_keys(cluster, names):
    def make_keys():
        return [base64.b64encode(os.urandom(32)).decode() for _ in range(2)]

    grant = {"type": "client.grant", "pools": {}}
    cluster.apply_command(make_batch([grant | {"name": name, "public_keys": make_keys()} for name in names]))


def add_down_peering_daemon(member):
    """While such a daemon is down, a barrier checks the PGs of its pools."""
    cluster = member.cluster
    notice = {"boot": {"addresses": ["192.0.2.1:6800"], "features": 255, "serves_by_peering": True}}
    connection = send_hello(cluster, member.subscriber_port, create_daemon(cluster, 0), features=255)

    def send_and_check():
        connection.send_request(notice=notice)
        return member.get("/v1/daemons/0?count_pgs=false").json["item"]["up"]

    with contextlib.closing(connection):
        expect_event(connection, "heartbeat")
        wait_until(send_and_check, "the boot of daemon 0")
    cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})


@mark_known_issue("S29", "each download keeps the generation of the map at which it started")
def test_slow_downloads_stay_within_the_advised_memory(create_cluster):
    cluster = create_cluster(member_count=1, settings={"relay": {"process_count": 1, "history_kib": 64}})
    (member,) = cluster.members
    credentials = grant_client(cluster, "vm")
    # Random names and keys do not compress, so the download exceeds the sockets' buffers.
    name_batches = [[os.urandom(64).hex() for _ in range(1000)] for _ in range(12)]
    for names in name_batches:
        replace_keys(cluster, names)
    (relay_id,) = member.find_process_ids("relay")
    map_bytes = sum(read_shared_sizes(relay_id).values())
    link = SlowLink(cluster.ports.allocate_ports(), member.subscriber_port, bytes_per_second=5000)
    with contextlib.closing(link), contextlib.ExitStack() as stack:
        for _ in range(12):
            stack.callback(send_hello(cluster, link.port, credentials).close)
            inodes = read_shared_sizes(relay_id).keys()

            def rewrite_and_check():
                replace_keys(cluster, name_batches[0])
                return read_shared_sizes(relay_id).keys() - inodes

            wait_until(rewrite_and_check, "a compaction")
            ratio = sum(read_shared_sizes(relay_id).values()) / map_bytes
            check_promise(ratio <= MEMBER_MIB / FULL_MAP_MIB, f"the relay keeps {ratio:.1f} times the map's size")


@mark_known_issue("A20", "the memory of the connections is outside the advised size, and no limit follows from it")
def test_watches_up_to_the_default_limit_fit_beside_a_full_map(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,), watch_count = cluster.members, 500
    (gateway_id,) = member.find_process_ids("gateway")
    target = f"/v1/epochs?since={member.get_status()['epoch'] + 100}&wait_ms=60000"
    initial_mib = read_peak_rss_mib(gateway_id)
    with contextlib.ExitStack() as stack:
        watches = [start_request(member, target, cluster.admin_token) for _ in range(watch_count)]
        for watch in watches:
            stack.callback(watch.close)
        member.get_status()
        watch_mib = (read_peak_rss_mib(gateway_id) - initial_mib) / watch_count
    # A compaction makes one more copy of the map.
    total_mib = FULL_MEMBER_MIB + FULL_MAP_MIB + MAX_CONNECTIONS * watch_mib
    check_promise(total_mib <= MEMBER_MIB, f"{1024 * watch_mib:.0f} KiB for each watch make {total_mib:.0f} MiB")


@mark_known_issue("S30", "the gateway's index has an entry for each pair of a host and a pool")
def test_barrier_of_a_host_takes_memory_in_proportion_to_the_budget(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,), client_count = cluster.members, 240
    create_wide_pools(cluster)
    for first_index in range(0, client_count, 30):
        cluster.apply_command(make_grants(first_index, 30))
    for instance_count in range(1, 9):
        assignment = {"type": "client.assign", "instance_ids": list(range(instance_count))}
        hosts = {f"{index:0128}": f"{instance_count}-{index:0126}" for index in range(client_count)}
        cluster.apply_command(make_batch([assignment | {"name": name, "host": host} for name, host in hosts.items()]))
    add_down_peering_daemon(member)
    host = hosts[f"{0:0128}"]
    epoch = cluster.apply_command({"type": "host.fence", "host": host})["epoch"]
    budget = member.get("/v1/budget").json
    limit_mib = MEMBER_MIB * budget["records"] / budget["max_records"]
    (gateway_id,) = member.find_process_ids("gateway")
    initial_mib = read_peak_rss_mib(gateway_id)

    def send_and_check():
        member.get(f"/v1/barrier?epoch={epoch}&host={host}&timeout_ms=2000")
        return read_peak_rss_mib(gateway_id) - initial_mib > limit_mib

    check_promise(not is_reached_within(send_and_check, 60), f"the gateway grew by over {limit_mib:.0f} MiB")


@mark_known_issue("S30", "the controller lists every PG that has not peered before it truncates the list")
def test_barrier_lists_no_more_pgs_than_the_controller_analyzes(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    pool = {"type": "pool.create", "pg_count": 1 << 20, "size": 3, "force": True}
    cluster.apply_command(make_batch([pool | {"name": f"pool{index}"} for index in range(16)]))
    add_down_peering_daemon(member)
    epoch = cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "1"})["epoch"]
    (controller_id,) = member.find_process_ids("controller")
    # Twice the list of the analyzed PGs, whose entries have 16 bytes.
    limit_mib = read_peak_rss_mib(controller_id) + 2 * 16 * MAX_ANALYZED_PG_COUNT / 2**20

    def send_and_check():
        member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=8000")
        return read_peak_rss_mib(controller_id) > limit_mib

    check_promise(not is_reached_within(send_and_check, 90), f"the controller grew beyond {limit_mib:.0f} MiB")
