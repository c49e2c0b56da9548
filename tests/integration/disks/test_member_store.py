"""A member's roles and workers map the replica's records."""

import base64
import contextlib
import os
import signal
from pathlib import Path

from harness import wait_until
from harness.subscribers import expect_event, grant_client, send_hello

CLIENT_COUNT = 500


def list_store_mappings(process_id):
    """Returns the permissions of each mapped segment, by inode. The header of a generation has only one page."""
    mappings = {}
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for line in Path(f"/proc/{process_id}/maps").read_text().splitlines():
            addresses, permissions, _, _, inode, *name = line.split()
            start, end = (int(address, 16) for address in addresses.split("-"))
            if name[:1] == ["/memfd:clustermap"] and permissions != "---s" and end - start > os.sysconf("SC_PAGESIZE"):
                mappings[inode] = permissions
    return mappings


def list_role_mappings(member, role):
    return [list_store_mappings(process_id) for process_id in member.find_process_ids(role)]


def count_open_segments(process_id):
    inodes = set()
    for link in Path(f"/proc/{process_id}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if str(link.readlink()).startswith("/memfd:clustermap ") and link.stat().st_size > 4096:
                inodes.add(link.stat().st_ino)
    return len(inodes)


def make_key_replacement(name):
    public_keys = [base64.b64encode(os.urandom(32)).decode() for _ in range(8)]
    return {"type": "client.grant", "name": name, "public_keys": public_keys, "pools": {}}


def wait_until_roles_map_the_replica(member):
    def has_expected_mappings():
        replica, gateway, relay, controller = (
            {inode: permissions for found in list_role_mappings(member, role) for inode, permissions in found.items()}
            for role in ("replica", "gateway", "relay", "controller")
        )
        if len(replica) > 4:
            # Only changes advance a compaction, whose target is a fifth segment. A retained generation would stay.
            member.send_command(make_key_replacement("compactor"))
        executors = [mappings for mappings in list_role_mappings(member, "worker") if mappings]
        # A relay reads every section but `system`, in which the controller needs the commit times of fences.
        return (
            len(replica) == 4
            and gateway == dict.fromkeys(replica, "r--s")
            and executors == [gateway] * 4
            and controller == gateway
            and len(relay) == 3
            and relay.items() < gateway.items()
        )

    wait_until(has_expected_mappings, "every role to map the replica's current segments")


def replace_client_keys(cluster):
    """Makes about 200 kB of garbage. Returns the epoch and the keys of the last client."""
    commands = [make_key_replacement(f"vm-{index}") for index in range(CLIENT_COUNT)]
    return cluster.apply_command({"type": "batch", "commands": commands})["epoch"], commands[-1]["public_keys"]


def fill_every_section(cluster):
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3, "force": True})
    return grant_client(cluster, "reader")


def test_roles_map_only_their_sections_and_follow_a_new_replica_process(cluster):
    credentials = fill_every_section(cluster)
    member = cluster.members[0]
    wait_until_roles_map_the_replica(member)
    previous_segments = list_role_mappings(member, "replica")[0]
    with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials)) as connection:
        expect_event(connection, "heartbeat")
        os.kill(member.find_process_ids("replica")[0], signal.SIGKILL)
        for _ in range(3):
            replace_client_keys(cluster)
        cluster.wait_for_convergence()
        wait_until_roles_map_the_replica(member)
    assert not previous_segments.keys() & list_role_mappings(member, "gateway")[0].keys()


def test_paused_roles_keep_few_generations_in_memory_and_catch_up(create_cluster):
    cluster = create_cluster(member_count=3)
    credentials = fill_every_section(cluster)
    member = cluster.members[-1]
    wait_until_roles_map_the_replica(member)
    (replica_id,) = member.find_process_ids("replica")
    paused_ids = member.find_process_ids("relay") + member.find_process_ids("gateway")
    for process_id in paused_ids:
        os.kill(process_id, signal.SIGSTOP)
    segments = set()
    while len(segments) < 4 + 10:
        epoch, public_keys = replace_client_keys(cluster)
        segments |= list_store_mappings(replica_id).keys()
    # The current segments, the target of a compaction, and 3 generations for each paused role.
    wait_until(lambda: count_open_segments(replica_id) <= 4 + 1 + 6, "the release of old generations")
    for process_id in paused_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGCONT)

    assert cluster.wait_for_convergence()[0] >= epoch
    wait_until_roles_map_the_replica(member)
    target = f"/v1/clients/vm-{CLIENT_COUNT - 1}"
    client = wait_until(lambda: (response := member.get(target)).status == 200 and response.json, "the client's record")
    assert sorted(client["item"]["public_keys"]) == sorted(public_keys)
    with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials)) as connection:
        expect_event(connection, "heartbeat")
