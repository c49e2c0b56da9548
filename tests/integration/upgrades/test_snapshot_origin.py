"""Before the finalization, an empty member never combines the rows of two logs that a restore has separated."""

import contextlib

import pytest

from harness import wait_until
from harness.load import list_items
from harness.releases import OLD_PROGRAM, requires_release
from harness.restores import erase_member
from integration.consensus.support import send_batch, start_behind_links, wait_for_row

SETTINGS = {"replica": {"retained_log_bytes": 2000}}
FENCE = {"type": "blocklist.add", "address": "192.0.2.1"}

pytestmark = requires_release


def restore_members(cluster, members, backup_file):
    """Release 0.5 restores the last of `members`, and the others are empty."""
    cluster.kill_nodes()
    for member in members:
        erase_member(member)
    cluster.run_program("backup", "restore", "--config", members[-1].config_file, "--file", backup_file)


@pytest.mark.parametrize("restarts_receiver", [False, True])
def test_partial_snapshot_from_a_member_that_missed_a_restore_is_discarded(create_cluster, tmp_path, restarts_receiver):
    cluster = create_cluster(OLD_PROGRAM, settings=SETTINGS)
    receiver, outdated_member, *restored_members = cluster.members
    cluster.run_program("backup", "save", "--config", receiver.config_file, tmp_path / "backup")
    cluster.apply_command(FENCE, request_id="abandoned-request")
    for number in range(20):
        send_batch(cluster, number)
    cluster.wait_for_convergence()
    restore_members(cluster, [receiver, *restored_members], tmp_path / "backup")
    for member in restored_members:
        member.start()
    cluster.wait_for_leader(restored_members, timeout_s=30)
    # The restored log reuses the command indexes of the abandoned one.
    for number in range(100, 125):
        send_batch(cluster, number)
    cluster.kill_nodes()

    for member in cluster.members:
        member.program = "clustermapd"
    outdated_member.start()
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 100_000)
        wait_for_row(receiver, b"abandoned-request")
        outdated_member.kill()
        if restarts_receiver:
            receiver.terminate()
            receiver.start()
        for link in links:
            link.bytes_per_second = None
        for member in restored_members:
            member.start()
        cluster.wait_for_leader([receiver, *restored_members], timeout_s=30)
        wait_until(lambda: receiver.get("/v1/commands?consistency=linearizable").status == 200, "the audit trail")
        assert receiver.get("/v1/commands/abandoned-request").status == 404
        assert list_items(receiver, "/v1/commands") == list_items(restored_members[0], "/v1/commands")
    assert "store_corrupt" not in receiver.log_file.read_text()
