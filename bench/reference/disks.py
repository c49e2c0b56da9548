"""Disks with a configurable flush time: ext4 on a loop device that delayed_disk backs. They need root."""

import contextlib
import struct
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY_DIRECTORY, wait_until

DELAYED_DISK = BINARY_DIRECTORY.parent / "bench-bin" / "delayed_disk"
DISK_BYTES = 8 << 30  # Only the written blocks take memory.


class DelayedDisk:
    def __init__(self, control_file: Path) -> None:
        self.control_file = control_file
        control_file.write_bytes(struct.pack("q", 0))

    def set_delay(self, delay_ms: float) -> None:
        """Each later flush of the device takes `delay_ms`."""
        with self.control_file.open("r+b") as file:
            file.write(struct.pack("q", round(delay_ms * 1000)))


@contextlib.contextmanager
def mount_delayed_disk(directory: Path, delay_ms: float) -> Iterator[DelayedDisk]:
    """Covers `directory` with a new file system that holds a copy of its files."""
    directory.mkdir(mode=0o700, exist_ok=True)
    with contextlib.ExitStack() as stack:
        fuse_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        disk = DelayedDisk(Path(stack.enter_context(tempfile.NamedTemporaryFile()).name))
        # In a session of its own, so that an interrupt does not end it before the unmount.
        command = [str(DELAYED_DISK), str(fuse_directory), str(disk.control_file), str(DISK_BYTES)]
        stack.callback(stack.enter_context(subprocess.Popen(command, start_new_session=True)).terminate)
        image_file = fuse_directory / "disk"
        wait_until(image_file.exists, f"the image of {directory}")
        options = ["-q", "-b", "4096", "-m", "0", "-E", "lazy_itable_init=0,lazy_journal_init=0"]
        subprocess.run(["mkfs.ext4", *options, "-d", str(directory), str(image_file)], check=True)
        subprocess.run(["mount", "-o", "loop", str(image_file), str(directory)], check=True)
        stack.callback(lambda: wait_until(lambda: try_unmount(directory), f"the unmount of {directory}"))
        stack.callback(disk.set_delay, 0)
        directory.chmod(0o700)
        disk.set_delay(delay_ms)
        yield disk


def try_unmount(directory: Path) -> bool:
    """Fails while a process has an open file there."""
    return subprocess.run(["umount", str(directory)], check=False, stderr=subprocess.DEVNULL).returncode == 0
