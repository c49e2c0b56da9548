"""Crashes, pauses, membership changes and upgrades."""

import contextlib
import os
import signal
import threading
import time

from faults.checker.freshness_checks import MAX_AGE_S
from faults.injection.local_cluster import NEW_PROGRAM, OLD_PROGRAM
from faults.recorder import get_time
from harness import wait_until

ROLES = ("replica", "worker", "gateway", "relay", "controller")
CLOCK_SHIFT_S = 7200
# The time in which a new leader removes a fence that it takes for expired.
EXPIRY_DELAY_S = 2.5


def signal_role(member, role, signal_number):
    for process_id in member.find_process_ids(role):
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def kill_leader(injector):
    injector.list_members()[0].kill()
    injector.sleep_between(1, 2)


def kill_minority(injector):
    injector.cluster.kill_members(injector.list_members()[:2])
    injector.sleep_between(1, 3)


def pause_leader(injector):
    injector.list_members()[0].send_signal(signal.SIGSTOP)
    injector.sleep_between(1.5, 3)


def pause_majority(injector):
    injector.wait_for_subscribers(injector.cluster.members)
    members = injector.shuffle_members()
    for member in members[:3]:
        member.send_signal(signal.SIGSTOP)
    injector.hold_outage(members[3:], is_total=True)


def restart_all(injector):
    """Only a bare majority returns at first."""
    injector.cluster.kill_members(injector.cluster.members)
    injector.restore_majority(injector.shuffle_members()[:3])


def kill_roles(injector):
    for role in ROLES:
        signal_role(injector.choose_member(), role, signal.SIGKILL)
        injector.sleep_between(0.2, 0.6)


def pause_role(injector):
    signal_role(injector.choose_member(), injector.random.choice(ROLES), signal.SIGSTOP)
    injector.sleep_between(1, 4)


def pause_replica(injector):
    """The member's gateway and relays keep running, and must notice."""
    injector.wait_for_subscribers(injector.cluster.members)
    member = injector.choose_member()
    signal_role(member, "replica", signal.SIGSTOP)
    injector.hold_outage([member])


def pause_canary(injector):
    """The member's relays get no epoch, and must not report fresh. The canary is then killed."""
    member = injector.choose_member()
    signal_role(member, "canary", signal.SIGSTOP)
    time.sleep(MAX_AGE_S + 1)
    signal_role(member, "canary", signal.SIGKILL)


def transfer_leadership(injector):
    for _ in range(3):
        injector.context.resolve_request("POST", "/v1/leader/transfer")
        injector.sleep_between(0.1, 0.4)


def restart_with_clock_shifts(injector, members, shifts_s):
    injector.cluster.kill_members(members)
    for member, shift_s in zip(members, shifts_s):
        member.clock_shift_s = shift_s
        member.start()
    injector.wait_for_members(members)


def shift_clocks(injector):
    """Two wall clocks are 2 h ahead, and then 2 h behind. Each time one of them leads, and then a correct one."""
    *shifted_members, correct_member = injector.shuffle_members()[:3]

    def has_become_leader(member):
        injector.context.resolve_request("POST", "/v1/leader/transfer", {"member_id": member.id})
        return injector.context.read_current("/v1/status")["leader_id"] == member.id

    for shift_s in (CLOCK_SHIFT_S, -CLOCK_SHIFT_S):
        restart_with_clock_shifts(injector, shifted_members, [shift_s] * 2)
        for leader in (shifted_members[0], correct_member):
            wait_until(lambda: has_become_leader(leader), f"member {leader.id} to lead")
            time.sleep(EXPIRY_DELAY_S)
    restart_with_clock_shifts(injector, shifted_members, [0] * 2)


def change_membership(injector, *request):
    """Kills the leader at about the time at which it proposes the change."""
    leader = injector.list_members()[0]
    timer = threading.Timer(injector.random.uniform(0, 0.01), leader.kill)
    timer.start()
    injector.context.apply_request(*request)
    timer.join()
    leader.start()


def replace_member(injector):
    """Adds a member and then removes another, which keeps running for a while."""
    cluster = injector.cluster
    members = injector.list_members()
    new_member = cluster.create_member()
    old_member = next(member for member in members if member.has_tmpfs == new_member.has_tmpfs)
    new_member.start()
    injector.workload.add_member(new_member.id, new_member.address)
    change_membership(injector, "POST", "/v1/members", {"id": new_member.id, "address": new_member.address})
    injector.wait_for_members(cluster.members)
    change_membership(injector, "DELETE", f"/v1/members/{old_member.id}")
    injector.sleep_between(1, 2)
    cluster.delete_member(old_member)
    injector.workload.remove_member(old_member.id)


def upgrade_members(injector):
    """A rolling upgrade, or a rolling downgrade if the new program runs. Also tries to finalize too early."""
    cluster, context = injector.cluster, injector.context
    cluster.program = NEW_PROGRAM if cluster.program == OLD_PROGRAM else OLD_PROGRAM
    start_time = get_time()
    early_statuses = []
    for index, member in enumerate(members := injector.shuffle_members()):
        member.terminate()
        if index > 0:
            early_statuses.append(context.send_request(members[0].id, "POST", "/v1/upgrade/finalize")[1]["status"])
        member.start(cluster.program)
        injector.wait_for_members(members)
        injector.sleep_between(0.3, 0.8)
    wait_until(lambda: context.read_current("/v1/upgrade")["can_finalize"], "every member to offer the module")
    answer = context.apply_request("POST", "/v1/upgrade/finalize")
    context.record_event(
        "upgrade",
        start_time=start_time,
        log_index=answer["log_index"],
        is_new_module=cluster.program == NEW_PROGRAM,
        early_statuses=early_statuses,
    )


FAULTS = [
    kill_leader,
    kill_minority,
    pause_leader,
    pause_majority,
    restart_all,
    kill_roles,
    pause_role,
    pause_replica,
    pause_canary,
    transfer_leadership,
    shift_clocks,
    replace_member,
    upgrade_members,
]
