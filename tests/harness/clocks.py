"""A wall clock that a test steps while its processes run."""

import struct
from pathlib import Path

from harness.cluster import REPOSITORY_DIRECTORY

DAY_S = 86400


class SteppedClock:
    """The wall clock of the processes that are started with `environment` or `command_prefix`."""

    def __init__(self, path: Path) -> None:
        self.path = path
        path.write_bytes(bytes(8))
        library = REPOSITORY_DIRECTORY / "build/release/test-bin/libshifted_clock.so"
        self.environment = {"LD_PRELOAD": str(library), "CLOCK_STEP_FILE": str(path)}
        self.command_prefix = ["env", *(f"{name}={value}" for name, value in self.environment.items())]

    def set_day(self, day: int) -> None:
        with self.path.open("r+b") as file:
            file.write(struct.pack("q", day * DAY_S))
