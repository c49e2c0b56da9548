"""Links that lose no packet, but carry less than the deltas. Clients on the router are exempt."""

import time

from faults.recorder import get_time

BYTES_PER_SECOND = 8000
# The backlog then exceeds the 3 s of the freshness promise.
DURATION_S = 7


def hold_slow_links(injector, addresses, sources):
    """`sources` names those behind the links, as their events do."""
    with injector.cluster.network.limit_input(addresses, BYTES_PER_SECOND):
        start_time = get_time()
        time.sleep(DURATION_S)
        injector.context.record_event("slow_link", start_time=start_time, sources=sources)


def slow_follower_links(injector):
    follower = injector.list_members()[1]
    hold_slow_links(injector, [follower.address], [follower.id])


def slow_relay_link(injector):
    injector.wait_for_hosts()
    address = injector.cluster.relay.address
    hold_slow_links(injector, [address], [address])


def slow_subscriber_links(injector):
    hosts = injector.wait_for_hosts()
    addresses = injector.cluster.network.subscriber_addresses[:len(hosts)]
    hold_slow_links(injector, addresses, [reader.name for host in hosts for reader in host.readers])


FAULTS = [slow_follower_links, slow_relay_link, slow_subscriber_links]
