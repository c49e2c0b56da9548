"""Empty, restored, corrupt, full and slow disks."""

import contextlib
import errno
import shutil
import signal
import tempfile
import time

from faults.injection.local_cluster import TMPFS_BYTES

SIGNAL_DELIVERY_DELAY_S = 0.2


@contextlib.contextmanager
def save_directory(member, directory, keeps_identity):
    """Copies `directory` while `member` is paused, and yields a function that restores it on the stopped member.

    With `keeps_identity`, the store's IDENTITY file keeps its inode, as after the rollback of a block device.
    """
    with tempfile.TemporaryDirectory(dir=member.cluster.directory) as copy_directory:
        kept_names = ["IDENTITY"] if keeps_identity else []

        def restore_directory():
            for file in member.data_directory.rglob("*"):
                if file.is_file() and file.name not in kept_names:
                    file.unlink()
            shutil.copytree(copy_directory, directory, dirs_exist_ok=True)

        member.send_signal(signal.SIGSTOP)
        time.sleep(SIGNAL_DELIVERY_DELAY_S)
        ignore_names = shutil.ignore_patterns("run", *kept_names)
        shutil.copytree(directory, copy_directory, ignore=ignore_names, dirs_exist_ok=True)
        member.send_signal(signal.SIGCONT)
        yield restore_directory


@contextlib.contextmanager
def save_disk(injector, member):
    """Selects one of the restores that a member can detect without its peers, also after a reboot."""
    variants = [(member.data_directory, False), (member.data_directory, True), (member.directory, False)]
    with save_directory(member, *injector.random.choice(variants)) as restore_directory:

        def restore_disk():
            restore_directory()
            member.delete_memory_files()

        yield restore_disk


def lose_disk_with_lagging_members(injector, members, lose_disk, is_detectable_alone=True):
    """Three members acknowledge writes. One loses its disk, and then runs with only the two that lack the writes."""
    damaged_member, intact_member, _, *lagging_members = members
    injector.workload.wait_for_applied_commands(20)
    injector.wait_for_members(members)
    injector.cluster.kill_members(lagging_members)
    injector.workload.wait_for_applied_commands(40)
    injector.cluster.kill_members(members)
    injector.workload.subscribers.wait_for_disconnection()
    lose_disk()
    injector.cluster.start_members([damaged_member, *lagging_members])
    injector.wait_for_gateways([damaged_member, *lagging_members])
    injector.wait_for_subscribers(lagging_members)
    injector.hold_outage(lagging_members, [damaged_member] if is_detectable_alone else [], is_total=True)
    injector.restore_majority([intact_member])


def erase_disk_with_lagging_members(injector):
    members = injector.shuffle_members()

    def erase_disk():
        shutil.rmtree(members[0].data_directory)
        for file in members[0].directory.glob("*.bin"):
            file.unlink()

    lose_disk_with_lagging_members(injector, members, erase_disk)


def restore_disk_with_lagging_members(injector):
    members = injector.shuffle_members()
    with save_disk(injector, members[0]) as restore_copy:
        lose_disk_with_lagging_members(injector, members, restore_copy)


def revert_volume_with_lagging_members(injector):
    """journal.bin is rolled back too, but the machine keeps running, so the member must detect it alone."""
    members = injector.shuffle_members()
    with save_directory(members[0], members[0].directory, keeps_identity=True) as restore_copy:
        lose_disk_with_lagging_members(injector, members, restore_copy)


def revert_host_with_lagging_members(injector):
    """The machine also reboots, so only the lagging members can contradict the disk."""
    members = injector.shuffle_members()
    with save_directory(members[0], members[0].directory, keeps_identity=True) as restore_copy:

        def revert_host():
            restore_copy()
            members[0].delete_memory_files()
            injector.context.record_event("host_rollback", member_id=members[0].id)

        lose_disk_with_lagging_members(injector, members, revert_host, is_detectable_alone=False)


def lose_majority_of_disks(injector):
    """Three members acknowledge writes and lose their disks. All five then run, until those disks are back."""
    members = injector.shuffle_members()
    damaged_members, lagging_members = members[:3], members[3:]
    injector.cluster.kill_members(lagging_members)
    injector.workload.wait_for_applied_commands(40)
    injector.cluster.kill_members(members)
    injector.workload.subscribers.wait_for_disconnection()
    for member in damaged_members:
        member.data_directory.rename(member.directory / "lost-data")
    injector.cluster.start_members(members)
    injector.wait_for_gateways(members)
    injector.wait_for_subscribers(lagging_members)
    injector.hold_outage(lagging_members, damaged_members, is_total=True)
    injector.cluster.kill_members(damaged_members)
    for member in damaged_members:
        shutil.rmtree(member.data_directory)
        (member.directory / "lost-data").rename(member.data_directory)
    injector.restore_majority(damaged_members)


def erase_two_disks(injector):
    members = injector.list_members()[:2]
    injector.cluster.kill_members(members)
    for member in members:
        shutil.rmtree(member.data_directory)


def restore_disk(injector):
    member = injector.choose_member()
    with save_disk(injector, member) as restore_copy:
        injector.workload.wait_for_applied_commands(20)
        member.kill()
        restore_copy()


def corrupt_file(injector, files):
    """Inverts one byte of one of `files`, or truncates that file."""
    file = injector.random.choices(files, [file.stat().st_size for file in files])[0]
    contents = bytearray(file.read_bytes())
    offset = injector.random.randrange(len(contents))
    contents[offset] ^= 0xFF
    size = injector.random.choice((offset, len(contents)))
    file.write_bytes(contents[:size])
    injector.context.record_event("corruption", file=str(file), offset=offset, size=size)


def corrupt_disk(injector):
    member = injector.choose_member()
    member.kill()
    store_directory = member.data_directory / "store"
    patterns = ("*.log", "*.sst", "MANIFEST-*")
    corrupt_file(injector, sorted(file for pattern in patterns for file in store_directory.glob(pattern)))


def fill_disk(injector):
    member = next(member for member in injector.list_members() if member.has_tmpfs)
    member.resize_tmpfs(shutil.disk_usage(member.directory).used + (128 << 20))
    filler_file = member.directory / "filler"
    with filler_file.open("wb", buffering=0) as filler:
        try:
            while True:
                filler.write(bytes(1 << 20))
        except OSError as error:
            assert error.errno == errno.ENOSPC, error
    injector.sleep_between(1, 2)
    # The write-ahead log may have preallocated space, which a restart gives up.
    member.kill()
    member.start()
    injector.sleep_between(1, 2)
    filler_file.unlink()
    member.resize_tmpfs(TMPFS_BYTES)


def delay_fsync(injector, member):
    member.slow_fsync_file.touch()
    injector.sleep_between(2, 4)
    member.slow_fsync_file.unlink()


def delay_leader_fsync(injector):
    delay_fsync(injector, injector.list_members()[0])


def delay_follower_fsync(injector):
    delay_fsync(injector, injector.list_members()[1])


FAULTS = [
    erase_disk_with_lagging_members,
    restore_disk_with_lagging_members,
    revert_volume_with_lagging_members,
    revert_host_with_lagging_members,
    lose_majority_of_disks,
    erase_two_disks,
    restore_disk,
    corrupt_disk,
    delay_leader_fsync,
    delay_follower_fsync,
]
