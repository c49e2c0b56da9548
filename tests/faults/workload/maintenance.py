"""Operators who concurrently start the maintenance of three hosts, although only one may stop at a time."""

import time

from faults.recorder import get_time

POOL_NAME = "fault-test-guarded"
# So low that the pools of clustermap-sim, whose PGs nobody reports, do not use these daemons.
WEIGHT_TIB = 0.0001
STEP_INTERVAL_S = 0.25


class GuardedPool:
    """Its only PG has one copy on each of three hosts, and needs two."""

    def __init__(self, context, daemons):
        """`daemons` are three up daemons by id."""
        self._context = context
        self._daemons = daemons
        self.maintenance_count = 0
        context.apply_command({"type": "pool.create", "name": POOL_NAME, "pg_count": 1, "size": 3, "min_size": 2})
        override = {"pool": POOL_NAME, "pg": 0, "daemons": [*daemons]}
        context.apply_command({"type": "override.set", "force": True} | override)
        for daemon_id in daemons:
            context.apply_command({"type": "daemon.reweight", "id": daemon_id, "weight": WEIGHT_TIB})
        self._pool_id = context.read_current(f"/v1/pools/{POOL_NAME}")["item"]["id"]

    def send_report(self):
        primary = next(iter(self._daemons.values()))
        pg = {"pool_id": self._pool_id, "state": "CLEAN", "complete_daemon_ids": [*self._daemons]}
        primary.notices.put({"status_report": {"epoch": primary.subscription.epoch, "capacity_bytes": 1, "pgs": [pg]}})

    def run_maintenance(self, host):
        """The threads of all hosts send each command at the same time, to random members, and do not retry it."""
        for phase_s, command_type in ((0, "maintenance.enter"), (STEP_INTERVAL_S, "maintenance.exit")):
            time.sleep((phase_s - get_time()) % (2 * STEP_INTERVAL_S))
            command = {"type": command_type, "scope": f"host:{host}"}
            answer = self._context.send_request(self._context.choose_member(), "POST", "/v1/commands", command)[1]
            self.maintenance_count += command_type == "maintenance.enter" and answer["status"] == "applied"
