"""A history file: one JSON object per line, whose `type` names the kind of event."""

import json
import threading
import time

UNIX_TIME_OFFSET_S = time.time() - time.monotonic()


def get_time():
    """Returns monotonic seconds, aligned with Unix time at the start of the process."""
    return round(time.monotonic() + UNIX_TIME_OFFSET_S, 6)


class Recorder:
    """Thread-safe."""

    def __init__(self, file):
        self._file = file
        self._lock = threading.Lock()

    def record_event(self, event_type, **fields):
        line = json.dumps({"type": event_type, "time": get_time()} | fields, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
