"""Lagging daemons under bulk writes, faults while those writes wait at the leader, and the relays' recovery."""

import contextlib
import re
import signal
import time

from faults.checker.pacing_checks import CATCH_UP_TIMEOUT_S, MAX_WAIT_S
from faults.injection.process_faults import kill_leader, pause_majority, transfer_leadership
from faults.injection.slow_link_faults import slow_relay_link, slow_subscriber_links
from faults.recorder import get_time
from faults.workload.pacing import DAEMONS_PER_RACK
from harness import wait_until

RELAY_LOSS_COUNT = 3
REFUSAL_TIMEOUT_S = 20
# Longer than the 1 s between two reports of a relay about its daemons.
RELAY_REPORT_DELAY_S = 2
ELECTION_METRIC = re.compile(rb"^clustermap_replica_ballot_changes_total (\d+)$", re.MULTILINE)


def overload_daemons(injector):
    """Once a bulk write has timed out, the leader changes in three ways while further ones wait."""
    clients = injector.workload.pacing.bulk_clients
    with injector.workload.pacing.slow_all_daemons():
        previous_count = clients.overloaded_count
        # The checker reports that no write timed out.
        with contextlib.suppress(AssertionError):
            wait_until(lambda: clients.overloaded_count > previous_count, "a refusal", REFUSAL_TIMEOUT_S)
        transfer_leadership(injector)
        time.sleep(MAX_WAIT_S)
        for inject_fault in (kill_leader, pause_majority):
            injector.sleep_between(2, 3)
            start_time = get_time()
            injector.run_fault(inject_fault)
            injector.context.record_event("member_fault", start_time=start_time)


def stall_rack_and_host(injector):
    injector.workload.pacing.stall_daemons(DAEMONS_PER_RACK + 1)


def stall_relay(injector):
    """It feeds the daemons of several racks."""

    def pause_relay():
        time.sleep(RELAY_REPORT_DELAY_S)
        injector.cluster.relay.send_signal(signal.SIGSTOP)

    injector.workload.pacing.stall_daemons(0, pause_relay)


def recover_from_slow_links(injector):
    for inject_fault in (slow_relay_link, slow_subscriber_links):
        inject_fault(injector)
        time.sleep(CATCH_UP_TIMEOUT_S)


def count_elections(context):
    """Returns the count of each member."""
    return [
        int(ELECTION_METRIC.search(context.send_request(member_id, "GET", "/metrics", parse_payload=bytes)[1])[1])
        for member_id in context.member_ids
    ]


def kill_all_rack_relays(injector):
    cluster, context, host = injector.cluster, injector.context, injector.hosts[-1]
    relay_names = {relay.name for relay in cluster.rack_relays}

    def is_fed_by_rack():
        return any(item.get("relay") in relay_names for item in context.read_current("/v1/agents")["items"])

    for _ in range(RELAY_LOSS_COUNT):
        wait_until(is_fed_by_rack, f"a rack relay to feed the agent of {host.name}")
        previous_counts = count_elections(context)
        cluster.kill_members(cluster.rack_relays)
        injector.sleep_between(1, 1.5)
        host.wait_until_fresh(context.read_current("/v1/status")["epoch"])
        counts = [count - previous for count, previous in zip(count_elections(context), previous_counts)]
        context.record_event("relay_loss", election_counts=counts)
        injector.start_processes()


LOOPBACK_FAULTS = [overload_daemons, stall_rack_and_host, stall_relay, kill_all_rack_relays]
FAULTS = [*LOOPBACK_FAULTS, recover_from_slow_links]
