"""Scripted daemons whose reported usage follows the placement."""

import contextlib
import json
import threading
from typing import Any

from harness.cluster import Cluster
from harness.open_requests import open_connection
from harness.reporting_fleet import ALL_FEATURES
from harness.subscribers import create_daemon, expect_event, send_hello
from harness.waiting import wait_until


class ModeledDisks:
    """Nine disks on three hosts, which the pool `a` of size 3 fills to 68% on average.

    Two disks of each host have the class ssd. The copies follow the placement at once while `is_recovering` is true.
    """

    PG_COUNT = 96
    POOL_FIELDS: dict[str, Any] = {"placement_version": 1}
    CAPACITY_BYTES = 3_200_000

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.member = cluster, cluster.members[0]
        self.copy_bytes = 68_000
        self.is_recovering = True
        self.capacity_bytes: dict[int, int] = {}  # By daemon, in place of CAPACITY_BYTES.
        self._connections: dict[int, Any] = {}
        self._lock = threading.Lock()  # For the connections.
        for daemon_id in range(9):
            device_class = "ssd" if daemon_id % 3 else "hdd"
            self._connect_daemon(daemon_id, host=f"server{daemon_id // 3}", device_class=device_class)
        wait_until(self._boot_daemons, "the boots")
        pool = {"name": "a", "pg_count": self.PG_COUNT, "size": 3} | self.POOL_FIELDS
        cluster.apply_command({"type": "pool.create"} | pool)
        self._holder_ids = self.list_placements()
        self._stopped_ids: set[int] = set()
        self._is_closing = threading.Event()
        self._sender = threading.Thread(target=self._repeat_reports)
        self._sender.start()
        try:
            wait_until(self._is_guarded, "the first reports")
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        self._is_closing.set()
        self._sender.join()
        for connection in self._connections.values():
            connection.close()

    def list_daemons(self) -> Any:
        return self.member.get("/v1/daemons?consistency=linearizable").json["items"]

    def list_placements(self) -> list[list[int]]:
        """The reports pause meanwhile, and expire after 15 s, so this avoids a TLS handshake for each PG."""
        with contextlib.closing(open_connection(self.member)) as connection:

            def read_json(target: str) -> Any:
                connection.request("GET", target, headers={"Authorization": f"Bearer {self.cluster.admin_token}"})
                return json.load(connection.getresponse())

            pg_count = read_json("/v1/pools/a?consistency=linearizable")["item"]["pg_count"]
            return [read_json(f"/v1/placement?pool=a&pg={pg}")["daemons"] for pg in range(pg_count)]

    def get_pg_bytes(self, pg: int) -> int:
        return self.copy_bytes * self.PG_COUNT // len(self._holder_ids)

    def stop_daemon(self, daemon_id: int) -> None:
        self._stopped_ids = self._stopped_ids | {daemon_id}

    def add_daemon(self, daemon_id: int, **fields: Any) -> None:
        """Creates and boots a further disk."""
        with self._lock:
            self._connect_daemon(daemon_id, **fields)
            wait_until(self._boot_daemons, "the boot")

    def _connect_daemon(self, daemon_id: int, **fields: Any) -> None:
        credentials = create_daemon(self.cluster, daemon_id, **fields)
        connection = send_hello(self.cluster, self.member.subscriber_port, credentials, features=ALL_FEATURES)
        expect_event(connection, "heartbeat")
        self._connections[daemon_id] = connection

    def _boot_daemons(self) -> bool:
        down_ids = [daemon["id"] for daemon in self.list_daemons() if not daemon["up"]]
        for daemon_id in down_ids:
            boot = {"addresses": ["192.0.2.1:6800"], "features": ALL_FEATURES}
            self._connections[daemon_id].send_request(notice={"boot": boot})
        return not down_ids

    def _is_guarded(self) -> bool:
        """The guard of commands starts once the map records a report."""
        usage = self.member.get("/v1/usage").json
        preview = self.member.send_request("POST", "/v1/commands?dry_run=true", {"type": "daemon.mark_out", "id": 0})
        return len(usage.get("daemons", [])) == len(self._connections) and preview.status == 409

    def _send_reports(self, epoch: int, placements: list[list[int]]) -> None:
        sizes, stopped_ids = [self.get_pg_bytes(pg) for pg in range(len(self._holder_ids))], self._stopped_ids
        pgs = [
            {"pool_id": 1, "pg": pg, "byte_count": sizes[pg], "complete_daemon_ids": set(ids) - stopped_ids}
            | {"state": "CLEAN" if ids == placements[pg] and stopped_ids.isdisjoint(ids) else "DEGRADED"}
            for pg, ids in enumerate(self._holder_ids)
        ]
        for daemon_id, connection in self._connections.items():
            used_bytes = sum(size for size, ids in zip(sizes, self._holder_ids) if daemon_id in ids)
            capacity_bytes = self.capacity_bytes.get(daemon_id, self.CAPACITY_BYTES)
            report = {"epoch": epoch, "pgs": pgs, "used_bytes": used_bytes, "capacity_bytes": capacity_bytes}
            notice: Any = {"shutdown": True} if daemon_id in stopped_ids else {"status_report": report}
            with contextlib.suppress(OSError):  # A removal disconnects its daemon.
                connection.send_request(notice=notice)

    def _repeat_reports(self) -> None:
        epoch, placements = 0, self._holder_ids
        while not self._is_closing.wait(0.2):
            try:
                current_epoch = self.member.get_status()["epoch"]
                if current_epoch != epoch and (self.is_recovering or epoch == 0):
                    epoch, placements = current_epoch, self.list_placements()
                    if self.is_recovering:
                        self._holder_ids = placements
            except (KeyError, OSError):  # A read has timed out, or has failed during a change of leader.
                continue
            with self._lock:
                self._send_reports(current_epoch, placements)
