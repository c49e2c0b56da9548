"""Scripted daemons whose status reports a test controls."""

import contextlib
import os
import signal
import threading
from collections.abc import Iterator
from typing import Any

from harness.cluster import Cluster, Member
from harness.subscribers import create_daemon, expect_event, send_hello
from harness.waiting import wait_until

PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="
ALL_FEATURES = 0b111


def make_command(verb: str, daemon_id: int, **fields: Any) -> dict[str, Any]:
    if verb == "replace":
        fields["public_key"] = PUBLIC_KEY
    return {"type": f"daemon.{verb}", "id": daemon_id} | fields


def get_outcome(response: Any) -> str:
    return str(response.json["error"]["code"] if "error" in response.json else response.json["status"])


@contextlib.contextmanager
def pause_process(member: Member, role: str) -> Iterator[None]:
    (process_id,) = member.find_process_ids(role)
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


class ReportingFleet:
    """Twelve daemons, each in a rack of its own. Daemons 0 to 2 hold the only PG.

    They send beacons until start_reports(), and then reports of `pgs`, by the map of `report_epoch` or else the latest.
    """

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.leader = cluster.wait_for_leader()
        self.followers = [member for member in cluster.members if member is not self.leader]
        self.pgs: list[dict[str, Any]] = [{"pool_id": 1, "state": "CLEAN", "complete_daemon_ids": [0, 1, 2]}]
        self.report_epoch: int | None = None
        self.used_bytes = 1
        self.capacity_bytes = 1
        self.silent_ids: set[int] = set()
        self.connections = []
        for daemon_id in range(12):
            credentials = create_daemon(cluster, daemon_id, rack=f"rack{daemon_id}")
            connection = send_hello(cluster, self.leader.subscriber_port, credentials, features=ALL_FEATURES)
            expect_event(connection, "heartbeat")
            self.connections.append(connection)
        wait_until(self._boot_daemons, "the boots")
        cluster.apply_command({"type": "pool.create", "name": "a", "pg_count": 1, "size": 3})
        cluster.apply_command({"type": "override.set", "pool": "a", "pg": 0, "daemons": [0, 1, 2]})
        self._lock = threading.Lock()
        self._is_reporting = False
        self._is_stopping = threading.Event()
        self._sender = threading.Thread(target=self._repeat_notices)
        self._sender.start()

    def close(self) -> None:
        self._is_stopping.set()
        self._sender.join()
        for connection in self.connections:
            connection.close()

    def list_daemons(self) -> Any:
        return self.leader.get("/v1/daemons?consistency=linearizable").json["items"]

    def list_down_ids(self) -> list[int]:
        return [daemon["id"] for daemon in self.list_daemons() if not daemon["up"]]

    def send_notice(self, daemon_id: int, **notice: Any) -> None:
        with self._lock, contextlib.suppress(OSError):  # A replacement disconnects its daemon.
            self.connections[daemon_id].send_request(notice=notice)

    def start_reports(self) -> None:
        self._is_reporting = True
        self._send_notices()
        wait_until(lambda: self.leader.get("/v1/usage").json["pools"][0]["clean_pg_count"], "the first reports")

    def start_recorded_reports(self) -> None:
        """Only a full flag shows that the map has recorded a report. The disks are then emptied, so that PGs fit."""
        self.start_reports()
        wait_until(lambda: all(daemon.get("full") for daemon in self.list_daemons()), "the full flags")
        self.used_bytes = 0
        wait_until(self._has_empty_disks, "the analysis of the empty disks")
        wait_until(lambda: not any(daemon.get("full") for daemon in self.list_daemons()), "the end of the full flags")

    def _has_empty_disks(self) -> bool:
        return not any(daemon["used_bytes"] for daemon in self.leader.get("/v1/usage").json["daemons"])

    def _boot_daemons(self) -> bool:
        down_ids = self.list_down_ids()
        for daemon_id in down_ids:
            boot = {"addresses": ["192.0.2.1:6800"], "features": ALL_FEATURES}
            self.connections[daemon_id].send_request(notice={"boot": boot})
        return not down_ids

    def _send_notices(self) -> None:
        notice: dict[str, Any] = {"beacon": True}
        if self._is_reporting:
            epoch = self.leader.get_status()["epoch"]
            usage = {"used_bytes": self.used_bytes, "capacity_bytes": self.capacity_bytes}
            notice = {"status_report": {"epoch": self.report_epoch or epoch, "pgs": self.pgs} | usage}
        for daemon_id in set(range(len(self.connections))) - self.silent_ids:
            self.send_notice(daemon_id, **notice)

    def _repeat_notices(self) -> None:
        while not self._is_stopping.wait(0.5):
            with contextlib.suppress(TimeoutError):  # The read of the epoch; the next round repeats it.
                self._send_notices()
