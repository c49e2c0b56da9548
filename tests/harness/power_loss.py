"""Disks that lose their unsynced writes, as ext4 images on loop devices. Needs root."""

import contextlib
import fcntl
import os
import signal
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import Member
from harness.waiting import wait_until

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_BYTES = 512 << 20

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount a loop device")


def run_command(*arguments: str | Path) -> bytes:
    return subprocess.check_output(arguments)


class LoopDisk:
    """A file system at `mount_point`. The methods that unmount it wait until it has no open file."""

    def __init__(self, mount_point: Path, image_file: Path) -> None:
        self.mount_point = mount_point
        self.image_file = image_file
        self.is_stalled = False

    def mount_image(self) -> None:
        run_command("mount", "-o", "loop", self.image_file, self.mount_point)

    def unmount_image(self) -> None:
        command = ["umount", str(self.mount_point)]
        wait_until(lambda: subprocess.run(command, check=False).returncode == 0, f"the unmount of {self.mount_point}")
        # A mount namespace that another process has created in the meantime keeps the file system, and a second mount
        # of the same image would share its page cache.
        copy_file = self.image_file.with_suffix(".copy")
        run_command("cp", "--sparse=always", self.image_file, copy_file)
        copy_file.replace(self.image_file)

    def stall_writes(self) -> None:
        run_command("fsfreeze", "--freeze", self.mount_point)
        self.is_stalled = True

    def resume_writes(self) -> None:
        if self.is_stalled:
            self.is_stalled = False
            run_command("fsfreeze", "--unfreeze", self.mount_point)

    def discard_unsynced_writes(self) -> None:
        """Nothing more reaches the image, and every access fails until remount_image()."""
        assert self.mount_point.is_mount(), f"{self.mount_point} is not a mount point"
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        finally:
            os.close(descriptor)
        self.resume_writes()

    def remount_image(self) -> None:
        self.unmount_image()
        self.mount_image()

    def save_snapshot(self) -> Path:
        """Copies the block device, so restore_snapshot() keeps the inode numbers and birth times."""
        snapshot_file = self.image_file.with_suffix(".snapshot")
        self.stall_writes()
        try:
            run_command("cp", "--sparse=always", self.image_file, snapshot_file)
        finally:
            self.resume_writes()
        return snapshot_file

    def restore_snapshot(self, snapshot_file: Path) -> None:
        self.unmount_image()
        snapshot_file.replace(self.image_file)
        self.mount_image()


@contextlib.contextmanager
def mount_loop_disk(directory: Path, image_file: Path) -> Iterator[LoopDisk]:
    """Covers `directory` with a new file system that holds a synced copy of its files."""
    directory.mkdir(exist_ok=True)
    with image_file.open("wb") as image:
        image.truncate(IMAGE_BYTES)
    run_command("mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-d", directory, image_file)
    disk = LoopDisk(directory, image_file)
    disk.mount_image()
    try:
        yield disk
    finally:
        disk.resume_writes()
        # The kernel detaches the loop device when its last file is closed.
        subprocess.run(["umount", "--lazy", directory], check=False)
        image_file.unlink()


def cut_power(members: list[Member], disks: list[LoopDisk]) -> None:
    """Ends `members` at one moment, and drops the unsynced writes of `disks` and what the members keep in memory."""
    for member in members:
        member.send_signal(signal.SIGSTOP)
    for disk in disks:
        disk.discard_unsynced_writes()
    for member in members:
        member.kill()
        member.delete_memory_files()
    for disk in disks:
        disk.remount_image()
