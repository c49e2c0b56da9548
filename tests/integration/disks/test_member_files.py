"""Members whose files beside the store are damaged or installed again, or that have no space for a store."""

import errno
import shutil
import subprocess

import pytest

from harness import wait_until
from harness.cluster import BINARY_DIRECTORY
from harness.clustermapctl import Clustermapctl
from harness.power_loss import mount_loop_disk, requires_root
from harness.replica_connection import (
    create_daemons,
    list_daemon_ids,
    list_warning_codes,
    wait_for_warning,
)


@pytest.mark.parametrize("damage", ["zeroed", "truncated"])
def test_member_with_a_damaged_members_file_recovers(create_cluster, damage):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    members_file = member.directory / "members.bin"
    create_daemons(cluster, [0])
    wait_until(members_file.exists, "the recorded members")
    member.kill()
    contents = members_file.read_bytes()
    first_member_end = contents.index(member.address.encode()) + len(member.address)
    members_file.write_bytes(bytes(len(contents)) if damage == "zeroed" else contents[:first_member_end])
    shutil.rmtree(member.data_directory)
    cluster.start()
    assert list_daemon_ids(member) == [0]
    wait_until(lambda: members_file.read_bytes() == contents, "the repair of members.bin")


def test_empty_member_recovers_from_the_replacements_in_its_updated_config(create_cluster):
    cluster = create_cluster(member_count=3)
    *replaced_members, failed = cluster.members
    create_daemons(cluster, [0])
    wait_until((failed.directory / "members.bin").exists, "the recorded members")
    failed.kill()
    shutil.rmtree(failed.data_directory)
    for replaced in replaced_members:
        added = cluster.create_member()
        added.start()
        body = {"id": added.id, "address": added.address}
        wait_until(
            lambda: replaced.send_request("POST", "/v1/members", body, request_id=f"add-{added.id}").status == 200,
            f"the addition of member {added.id}",
        )
        path = f"/v1/members/{replaced.id}"
        wait_until(lambda: added.send_request("DELETE", path).status in (200, 404), f"DELETE {path}")
        wait_until(lambda: len(added.get_status()["members"]) == 3, "the configuration after the removal")
        cluster.wait_for_leader(member for member in cluster.get_running_members() if member is not replaced)
        replaced.kill()
    cluster.wait_for_leader()
    command = [BINARY_DIRECTORY / "clustermapd", "update-members", "--dir", cluster.directory]
    subprocess.run(command, input=added.get("/v1/status").body, check=True)
    failed.start()
    cluster.wait_for_leader()
    assert list_daemon_ids(failed) == [0]


def test_reinstalled_first_member_of_a_grown_cluster_starts_no_second_history(create_cluster):
    cluster = create_cluster(member_count=1)
    first = cluster.members[0]
    for _ in range(2):
        member = cluster.create_member()
        member.start()
        Clustermapctl(cluster).run_command(f"member add {member.id} {member.address}")
        Clustermapctl(cluster).run_command("member wait")
    create_daemons(cluster, [0])
    cluster.kill_nodes()
    shutil.rmtree(first.data_directory)
    for file in first.directory.glob("*.bin"):
        file.unlink()
    first.start()
    wait_for_warning(first, "member_unreachable")
    cluster.start()
    assert list_daemon_ids(first) == [0]


@requires_root
def test_member_without_a_store_waits_for_space(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_daemons(cluster, [0])
    member.kill()
    shutil.rmtree(member.data_directory / "store")
    with mount_loop_disk(member.data_directory, tmp_path / "data.img"):
        filler_file = member.data_directory / "filler"
        with filler_file.open("wb", buffering=0) as filler:
            for block_bytes in (1 << 20, 4096):
                with pytest.raises(OSError) as failure:
                    while True:
                        filler.write(bytes(block_bytes))
                assert failure.value.errno == errno.ENOSPC
        member.start()
        wait_for_warning(member, "storage_failed")
        filler_file.unlink()
        cluster.wait_for_leader()
        assert list_daemon_ids(member) == [0]
        assert "store_damaged" not in list_warning_codes(member)


@pytest.mark.parametrize("has_checksum", [True, False])
def test_empty_member_recovers_from_the_additions_in_its_updated_config(create_cluster, has_checksum):
    cluster = create_cluster(member_count=1)
    first = cluster.members[0]

    def count_voters():
        return sum(item["state"] in ("leader", "follower") for item in first.get_status()["members"])

    def add_member():
        member = cluster.create_member()
        member.start()
        body = {"id": member.id, "address": member.address}
        wait_until(
            lambda: first.send_request("POST", "/v1/members", body, request_id=f"add-{member.id}").status == 200,
            f"the addition of member {member.id}",
        )
        wait_until(lambda: count_voters() == len(cluster.members), f"the promotion of member {member.id}")
        return member

    failed = add_member()
    members_file = failed.directory / "members.bin"
    wait_until(lambda: members_file.exists() and failed.address.encode() in members_file.read_bytes(), "members.bin")
    # As if the member had been down during the next additions.
    recorded_members = members_file.read_bytes()
    if not has_checksum:
        # Release 0.4 wrote only the members.
        recorded_members = recorded_members[34:].removesuffix(b"\x70\x00")
    for _ in range(3):
        added = add_member()
    create_daemons(cluster, [0])
    cluster.kill_nodes([first, failed])
    shutil.rmtree(failed.data_directory)
    members_file.write_bytes(recorded_members)
    cluster.wait_for_leader()
    command = [BINARY_DIRECTORY / "clustermapd", "update-members", "--dir", cluster.directory]
    subprocess.run(command, input=added.get("/v1/status").body, check=True)

    failed.start()
    cluster.wait_for_leader()
    assert list_daemon_ids(failed) == [0]
