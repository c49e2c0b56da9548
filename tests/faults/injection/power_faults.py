"""Power losses under load. Each member's directory is on a loop device, which only root can mount."""

import contextlib
import re

from faults.injection.disk_faults import lose_disk_with_lagging_members
from harness.power_loss import cut_power, mount_loop_disk

SECTOR_BYTES = 512
REPETITION_COUNT = 3
COMMANDS_PER_START = 50
# Fewer than the lagging members lack, or those would contradict the damaged store.
LOST_COMMAND_COUNT = 20


@contextlib.contextmanager
def mount_member_disks(cluster):
    with contextlib.ExitStack() as stack:
        for member in cluster.members:
            image_file = cluster.directory / f"member-{member.id}.img"
            member.disk = stack.enter_context(mount_loop_disk(member.directory, image_file))
        yield


def cut_member_power(members):
    cut_power(members, [member.disk for member in members])


def cut_all_power(injector):
    """Only a bare majority returns at first, so no member can take a lost write from the other two."""
    for _ in range(REPETITION_COUNT):
        injector.start_processes()
        injector.workload.wait_for_applied_commands(COMMANDS_PER_START)
        cut_member_power(injector.cluster.members)
        injector.restore_majority(injector.shuffle_members()[:3])


def cut_leader_power(injector):
    cut_member_power(injector.list_members()[:1])


def cut_power_with_lagging_members(injector):
    """Three members acknowledge writes and lose power. One of them then forms a majority with the other two."""
    members = injector.shuffle_members()
    injector.cluster.kill_members(members[3:])
    injector.workload.wait_for_applied_commands(COMMANDS_PER_START)
    cut_member_power(members[:3])
    injector.restore_majority(members[2:])


def zero_log_sector_with_lagging_members(injector):
    """The store takes the sector for the end of its write-ahead log, so only a synced sync position shows the loss."""
    members = injector.shuffle_members()

    def zero_log_sector():
        cut_member_power(members[:1])
        log_file = max(file for file in (members[0].data_directory / "store").glob("*.log") if file.stat().st_size)
        first_offsets = {}
        for match in re.finditer(rb"request-\d+", log_file.read_bytes()):
            first_offsets.setdefault(match[0], match.start())
        offset = min(sorted(first_offsets.values())[-LOST_COMMAND_COUNT:], default=0)
        with log_file.open("r+b") as output:
            output.seek(offset - offset % SECTOR_BYTES)
            output.write(bytes(SECTOR_BYTES))

    lose_disk_with_lagging_members(injector, members, zero_log_sector)


FAULTS = [cut_all_power, cut_leader_power, cut_power_with_lagging_members, zero_log_sector_with_lagging_members]
