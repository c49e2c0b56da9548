"""Storage daemons that boot, report failures, peer and answer barriers."""

import contextlib
import functools
import os
import queue
import random
import time

from harness.relay_connection import Credentials
from faults.recorder import get_time
from faults.workload.maintenance import GuardedPool
from faults.workload.peering import PeeringDaemons
from faults.workload.subscribers import ALL_FEATURES, POOLS_SECTION, Subscription
from faults.workload.threads import ThreadGroup
from harness import wait_until
from harness.subscribers import encode_public_key
from harness.witnesses import make_failure_report

# The ids are outside the ranges of clustermap-sim. Each reporter reports each target, which makes 600 reports.
REPORTER_IDS = range(800_000, 800_020)
TARGET_IDS = range(800_100, 800_130)
REPORTER_RACK = "fault-test-reporters"
TARGET_RACK = "fault-test-targets"
REPORT_DURATION_S = 1.9
BEACON_INTERVAL_S = 10
STALL_DURATION_S = 0.5


class Daemon:
    def __init__(self, context, daemon_id):
        credentials = Credentials(os.urandom(32), daemon_id=daemon_id)
        self.subscription = Subscription(context, credentials, sections=POOLS_SECTION)
        self.notices = queue.SimpleQueue()
        self.stall_end_time = 0
        self._context = context
        self._beacon_time = 0

    def process_event(self):
        time.sleep(max(0, self.stall_end_time - get_time()))
        event = self.subscription.receive_event(0.05)
        if event and event.report_held_epoch:
            self.subscription.send_request(held_epoch=self.subscription.epoch)
        if self.subscription.is_accepted and get_time() > self._beacon_time:
            self._beacon_time = get_time() + BEACON_INTERVAL_S
            self.notices.put({"beacon": True})
        while self.subscription.is_accepted and not self.notices.empty():
            notice = self.notices.get()
            self.subscription.send_request(notice=notice)
            if report := notice.get("failure_report"):
                self._context.record_event("failure_report", target_id=report["target_id"])


class Fleet:
    def __init__(self, context):
        self._context = context
        self._daemons = {daemon_id: Daemon(context, daemon_id) for daemon_id in (*REPORTER_IDS, *TARGET_IDS)}

    def start_reporters(self, threads):
        commands = [
            {
                "type": "daemon.create",
                "id": daemon_id,
                "host": f"fault-test-{daemon_id}",
                "rack": TARGET_RACK if daemon_id in TARGET_IDS else REPORTER_RACK,
                "weight": 1,
                "public_key": encode_public_key(daemon.subscription.credentials),
            }
            for daemon_id, daemon in self._daemons.items()
        ]
        self._context.apply_command({"type": "batch", "commands": commands})
        self._boot_rack(REPORTER_RACK, threads)
        self._context.record_event("running_daemons", daemon_ids=list(REPORTER_IDS))

    def fail_rack(self):
        """Boots the targets, disconnects them, and reports one after the other."""
        with ThreadGroup() as threads:
            self._boot_rack(TARGET_RACK, threads)
        for daemon_id in TARGET_IDS:
            self._daemons[daemon_id].subscription.close()
        targets = self._list_daemons(TARGET_RACK, is_up=True)
        witness_set = self._find_witness_set()
        start_time = get_time()
        for index, target in enumerate(targets):
            time.sleep(max(0, start_time + REPORT_DURATION_S * index / (len(targets) - 1) - get_time()))
            for daemon_id in REPORTER_IDS:
                self._daemons[daemon_id].notices.put(make_failure_report(target, witness_set))
        # The checker reports a target that stays up.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: not self._list_daemons(TARGET_RACK, is_up=True), "the targets to be down")
        wait_until(lambda: all(self._daemons[index].notices.empty() for index in REPORTER_IDS), "the last report")
        self._context.record_event("rack_failure", start_time=start_time, boot_epochs=[
            [target["id"], target["up_from_epoch"]] for target in targets
        ])

    def start_peering(self, threads):
        """Returns once the map has the first acting set and the first alive confirmation."""
        daemon_ids = REPORTER_IDS[:3]
        peering = PeeringDaemons(self._context, {daemon_id: self._daemons[daemon_id] for daemon_id in daemon_ids})
        threads.start_loop(peering.send_notices, 0.2)
        wait_until(lambda: peering.decision_count > 1, "the first acting set")
        target = f"/v1/daemons/{daemon_ids[0]}"
        wait_until(lambda: self._context.read_current(target)["item"].get("alive_through_epoch"), "a confirmation")

    def start_maintenances(self, threads):
        """Returns once one has been applied."""
        daemon_ids = REPORTER_IDS[3:6]
        pool = GuardedPool(self._context, {daemon_id: self._daemons[daemon_id] for daemon_id in daemon_ids})
        threads.start_loop(pool.send_report, 0.25)
        for daemon_id in daemon_ids:
            threads.start_loop(functools.partial(pool.run_maintenance, f"fault-test-{daemon_id}"))
        wait_until(lambda: pool.maintenance_count, "the first maintenance")

    def request_barrier(self):
        """Stalls one daemon, so that a barrier that does not wait for it returns too early."""
        self._daemons[random.choice(REPORTER_IDS)].stall_end_time = get_time() + STALL_DURATION_S
        time.sleep(STALL_DURATION_S / 3)
        epoch = self._context.read_current("/v1/flags")["epoch"]
        target = f"/v1/barrier?epoch={epoch}&timeout_ms=5000"
        start_time, member_id = get_time(), self._context.choose_member()
        answer = self._context.send_request(member_id, "GET", target)[1]
        held_epochs = [[daemon_id, daemon.subscription.epoch] for daemon_id, daemon in self._daemons.items()]
        if answer.get("reached"):
            self._context.record_event(
                "barrier",
                epoch=epoch,
                answer_epoch=answer["epoch"],
                held_epochs=held_epochs,
                unconfirmed_ids=answer.get("unconfirmed_down_daemons", []),
                member_id=member_id,
                start_time=start_time,
            )

    def _find_witness_set(self):
        """Returns None before an upgrade is finalized or during a fault. The reports then have no proofs."""
        items = self._context.send_request(self._context.choose_member(), "GET", "/v1/witnesses")[1].get("items")
        return items[0] if items else None

    def _list_daemons(self, rack, is_up):
        return self._context.read_current(f"/v1/daemons?rack={rack}&up={str(is_up).lower()}")["items"]

    def _boot_rack(self, rack, threads):
        def send_boot_notices():
            down_daemons = self._list_daemons(rack, is_up=False)
            for item in down_daemons:
                boot = {"addresses": ["192.0.2.1:6800"], "previous_up_from_epoch": item["up_from_epoch"]}
                self._daemons[item["id"]].notices.put({"boot": boot | {"features": ALL_FEATURES}})
            time.sleep(0.5)
            return not down_daemons

        for item in self._list_daemons(rack, is_up=False):
            threads.start_loop(self._daemons[item["id"]].process_event)
        wait_until(send_boot_notices, f"the daemons of {rack} to be up")
