"""A member that lacks synced writes after a power loss or a rollback neither votes nor serves reads."""

import contextlib
import fcntl
import os
import shutil
import struct

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.known_issues import is_reached_within
from harness.pools import create_pool
from harness.power_loss import cut_power, mount_loop_disk, requires_root
from harness.replica_connection import (
    create_daemons,
    list_daemon_ids,
    list_warning_codes,
    make_daemon_command,
    read_replica_status,
    wait_for_warning,
)
from harness.restores import run_restore
from harness.subscribers import expect_event, grant_client, send_hello

pytestmark = requires_root
SECTOR_BYTES = 512
BLOCK_BYTES = 4096
FIBMAP = 1
DAEMON_COUNT = 20


@pytest.fixture
def mount_disk(create_cluster, tmp_path):
    """Depends on create_cluster, so that the disks are unmounted before the cluster's directory is deleted."""
    with contextlib.ExitStack() as stack:
        yield lambda directory: stack.enter_context(mount_loop_disk(directory, tmp_path / f"{directory.name}.img"))


def read_start_status(member):
    """Starts `member`, and returns the first status of its replica."""
    member.start()
    return wait_until(lambda: read_replica_status(member), f"the status of member {member.id}")


def zero_log_sector(member, find_offset):
    log_file = max(file for file in (member.data_directory / "store").glob("*.log") if file.stat().st_size > 0)
    offset = find_offset(log_file.read_bytes())
    with log_file.open("r+b") as output:
        output.seek(offset)
        output.write(bytes(SECTOR_BYTES - offset % SECTOR_BYTES))


def check_daemons_survive(cluster):
    """Member 2 lacks the daemons that it acknowledged with member 1, and member 3 never had them."""
    holder, damaged, lagging = cluster.members
    assert read_start_status(damaged).suspect
    lagging.start()
    wait_until(lambda: read_replica_status(damaged).members[2].reachable, "a connection to the lagging member")
    assert "disk_suspect" in list_warning_codes(damaged)
    holder.start()
    cluster.wait_for_leader()
    for member in cluster.members:
        assert list_daemon_ids(member) == list(range(DAEMON_COUNT))


def test_power_loss_of_all_members_leaves_a_majority_intact(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    disks = [mount_disk(member.directory) for member in cluster.members]
    cluster.start()
    cluster.kill_nodes(cluster.members[2:])
    create_daemons(cluster, range(DAEMON_COUNT))
    cut_power(cluster.members, disks)
    for member in cluster.members[1:]:
        assert not read_start_status(member).suspect
    assert list_daemon_ids(cluster.wait_for_leader()) == list(range(DAEMON_COUNT))


def test_restored_member_is_intact_after_a_power_loss(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    restored, empty, _ = cluster.members
    disk = mount_disk(restored.directory)
    cluster.start()
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    shutil.rmtree(empty.data_directory)
    run_restore(restored)
    restored.start()
    empty.start()
    create_daemons(cluster, [1])
    cut_power([restored], [disk])
    assert not read_start_status(restored).suspect
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1]


def test_zeroed_log_sector_is_detected_after_a_power_loss(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    disk = mount_disk(cluster.members[1].directory)
    cluster.start()
    cluster.kill_nodes(cluster.members[2:])
    create_daemons(cluster, range(DAEMON_COUNT))
    cut_power(cluster.members, [disk])
    zero_log_sector(cluster.members[1], lambda log: log.index(b"create-10") // SECTOR_BYTES * SECTOR_BYTES)
    check_daemons_survive(cluster)


def test_loss_of_only_the_last_epoch_is_detected_after_a_power_loss(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    member = cluster.members[1]
    disk = mount_disk(member.directory)
    cluster.start()
    epoch = create_daemons(cluster, range(DAEMON_COUNT))["epoch"]
    wait_until(lambda: read_replica_status(member).epoch >= epoch, f"epoch {epoch}")
    cut_power(cluster.members, [disk])
    zero_log_sector(member, lambda log: (len(log.rstrip(b"\0")) - 1) // SECTOR_BYTES * SECTOR_BYTES)
    status = read_start_status(member)
    assert status.suspect or status.epoch >= epoch


@pytest.mark.parametrize("sector_index", [0, 1])
def test_damage_to_the_last_write_in_both_files_is_detected(create_cluster, mount_disk, sector_index):
    cluster = create_cluster(member_count=3, start=False)
    member = cluster.members[1]
    disk = mount_disk(member.directory)
    cluster.start()
    epoch = create_daemons(cluster, range(DAEMON_COUNT))["epoch"]
    wait_until(lambda: read_replica_status(member).epoch >= epoch, f"epoch {epoch}")
    cut_power(cluster.members, [disk])
    zero_log_sector(member, lambda log: (len(log.rstrip(b"\0")) - 1) // SECTOR_BYTES * SECTOR_BYTES)
    with (member.directory / "journal.bin").open("r+b") as journal:
        journal.seek(sector_index * SECTOR_BYTES)
        journal.write(bytes(SECTOR_BYTES))
    status = read_start_status(member)
    assert status.suspect or status.epoch >= epoch


def test_store_that_lacks_only_the_last_write_of_the_journal_is_intact(create_cluster):
    """The truncation stands for a power loss during a sync that only the journal has completed."""
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    epoch = create_daemons(cluster, range(DAEMON_COUNT))["epoch"]
    wait_until(lambda: read_replica_status(member).epoch >= epoch, f"epoch {epoch}")
    cut_power(cluster.members, [])
    log_file = max(member.data_directory.glob("store/*.log"))
    os.truncate(log_file, len(log_file.read_bytes().rstrip(b"\0")) - 1)
    status = read_start_status(member)
    assert not status.suspect and status.epoch >= epoch


def test_rollback_of_the_data_disk_is_detected_after_a_power_loss(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    member = cluster.members[1]
    system_disk = mount_disk(member.directory)
    data_disk = mount_disk(member.data_directory)
    cluster.start()
    cluster.wait_for_convergence()
    cluster.kill_nodes(cluster.members[2:])
    cluster.wait_for_leader()
    snapshot_file = data_disk.save_snapshot()
    create_daemons(cluster, range(DAEMON_COUNT))
    system_disk.discard_unsynced_writes()
    cut_power(cluster.members, [])
    data_disk.unmount_image()
    system_disk.remount_image()
    snapshot_file.replace(data_disk.image_file)
    data_disk.mount_image()
    check_daemons_survive(cluster)


def test_rollback_of_the_whole_directory_is_detected(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    member = cluster.members[1]
    disk = mount_disk(member.directory)
    cluster.start()
    cluster.wait_for_convergence()
    cluster.kill_nodes(cluster.members[1:])
    snapshot_file = disk.save_snapshot()
    member.start()
    create_daemons(cluster, range(DAEMON_COUNT))
    cluster.kill_nodes()
    disk.restore_snapshot(snapshot_file)
    check_daemons_survive(cluster)


def test_metrics_are_served_while_the_instance_table_waits_for_the_disk(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    other, _, member = cluster.members
    disk = mount_disk(member.directory)
    cluster.start()
    credentials = grant_client(cluster, "vm")
    cluster.wait_for_convergence()

    def is_table_blocked():
        try:
            member.get("/v1/instances?client=vm&instance_id=1", timeout_s=1)
        except TimeoutError:
            return True
        return False

    disk.stall_writes()
    try:
        with contextlib.closing(send_hello(cluster, other.subscriber_port, credentials)) as connection:
            expect_event(connection, "heartbeat")
            wait_until(is_table_blocked, "a blocked write of instances.table")
            assert member.get("/metrics").status == 200
    finally:
        disk.resume_writes()
        member.kill()


def lose_published_epoch(create_cluster, mount_disk, has_data_disk, is_held=False):
    """Returns the cluster, an epoch that its only running member has published and lost, and a new subscriber."""
    cluster = create_cluster("clustermapd-faults" if is_held else "clustermapd", member_count=3, start=False)
    member = cluster.members[2]
    disk = mount_disk(member.data_directory if has_data_disk else member.directory)
    cluster.start()
    credentials = grant_client(cluster, "vm")
    cluster.wait_for_convergence()
    wait_until((member.directory / "members.bin").exists, "the record of the members")
    addresses = [("127.0.0.1", member.subscriber_port)]
    disk.stall_writes()
    epoch = create_daemons(cluster, [0])["epoch"]
    with Subscriber(cluster.client_config_file, credentials, addresses=addresses) as subscriber:
        subscriber.wait_for_epoch(epoch)
    if has_data_disk:
        wait_until(lambda: subscriber.state.hash in (member.directory / "published.bin").read_bytes(), "its record")
    if is_held:
        create_pool(cluster, "unchecked.index.abort")
        wait_until(lambda: b"unchecked.index" in (member.directory / "published.bin").read_bytes(), "the held epoch")
    cut_power(cluster.members, [disk])
    member.start()
    return cluster, epoch, Subscriber(cluster.client_config_file, credentials, addresses=addresses)


@pytest.mark.parametrize("has_data_disk", [True, False])
def test_relay_offers_no_older_epoch_unless_it_has_no_record_of_it(create_cluster, mount_disk, has_data_disk):
    """A member whose disks all stall cannot record what its relays get. It marks its older epoch as stale."""
    cluster, epoch, subscriber = lose_published_epoch(create_cluster, mount_disk, has_data_disk)
    with subscriber:
        subscriber.wait_for_epoch(1)
        assert subscriber.is_stale()
        assert subscriber.state.epoch == (epoch if has_data_disk else epoch - 1)
        cluster.start()
        subscriber.wait_for_epoch(create_daemons(cluster, [1])["epoch"])


@pytest.mark.parametrize("is_held", [False, True])
def test_history_includes_the_epochs_from_the_published_file(create_cluster, mount_disk, is_held):
    """With `is_held`, the canary holds the next epoch, and rewinds from it to the last good one."""
    cluster, epoch, subscriber = lose_published_epoch(create_cluster, mount_disk, has_data_disk=True, is_held=is_held)
    with subscriber:
        wait_until(lambda: subscriber.receive_update(0.1), "a stale map", timeout_s=30)
        assert subscriber.state.epoch == epoch
        stored_status = read_replica_status(cluster.members[2])
        assert stored_status.epoch < epoch
        assert subscriber.fetch_past_map(stored_status.epoch).hash == stored_status.hash


@pytest.mark.parametrize("damage", ["incomplete_record", "wrong_hash"])
def test_member_that_lost_a_published_epoch_serves_no_older_one(create_cluster, mount_disk, damage):
    """The member restarts a second time, with a damaged published.bin."""
    cluster, epoch, subscriber = lose_published_epoch(create_cluster, mount_disk, has_data_disk=True)
    member = cluster.members[2]
    stored_hash = wait_until(lambda: read_replica_status(member), "the status").hash
    member.kill()
    file = member.directory / "published.bin"
    contents = file.read_bytes()
    if damage == "wrong_hash":
        file.write_bytes(contents.replace(stored_hash, bytes(len(stored_hash))))
    else:
        file.write_bytes(contents + contents[:20])
    member.start()
    with subscriber:
        if damage == "wrong_hash":
            wait_until(
                lambda: subscriber.receive_update(0.1) or "has lost epoch" in str(subscriber.last_error), "a result"
            )
            assert not is_reached_within(lambda: subscriber.receive_update(0.1), timeout_s=12)
            cluster.members[0].start()
        wait_until(lambda: subscriber.receive_update(0.1), "a map", timeout_s=30)
        assert subscriber.state.epoch >= epoch


def test_subscriber_without_a_cache_is_stale_until_a_lagging_member_has_caught_up(create_cluster):
    cluster = create_cluster(member_count=3)
    lagging = cluster.members[2]
    credentials = grant_client(cluster, "vm")
    cluster.wait_for_convergence()
    lagging.kill()
    epoch = create_daemons(cluster, [0])["epoch"]
    with Subscriber(cluster.client_config_file, credentials) as subscriber:
        subscriber.wait_for_epoch(epoch)
    cluster.kill_nodes()
    lagging.start()
    with Subscriber(cluster.client_config_file, credentials) as subscriber:
        subscriber.wait_for_epoch(1)

        def is_fresh():
            subscriber.receive_update(0.1)
            return not subscriber.is_stale()

        assert not is_reached_within(is_fresh, timeout_s=2)
        cluster.members[0].start()
        wait_until(is_fresh, "a confirmation")
        assert subscriber.state.epoch >= epoch


def test_scrub_finds_damage_that_the_page_cache_hides(create_cluster, mount_disk):
    cluster = create_cluster(member_count=3, start=False)
    member = cluster.members[0]
    disk = mount_disk(member.data_directory)
    cluster.start()
    for daemon_id in range(200):
        cluster.apply_command(make_daemon_command(daemon_id) | {"host": os.urandom(40).hex()})
    cluster.wait_for_convergence()
    member.terminate()
    cluster.start()  # This moves the rows to table files.
    member.terminate()
    # No start reads the old commands.
    table_files = [file for file in member.data_directory.glob("store/*.sst") if b"namecommands" in file.read_bytes()]
    table_file = max(table_files, key=lambda file: file.stat().st_size)
    contents = table_file.read_bytes()
    with table_file.open("rb") as file:
        (block_number,) = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", 1)))
    with disk.image_file.open("r+b") as image:
        image.seek(block_number * BLOCK_BYTES)
        image.write(b"\xa5" * SECTOR_BYTES)
    assert table_file.read_bytes() == contents
    member.start()
    wait_for_warning(member, "store_damaged")
    cluster.wait_for_leader()
    assert list_daemon_ids(member) == list(range(200))
