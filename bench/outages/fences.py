"""The time from a fence's acknowledgement until the client on the last agent holds it."""

import contextlib
import random
import signal
import time

from harness import Cluster, wait_until
from harness.agents import Host, Reader
from harness.subscribers import create_daemon

AGENT_COUNT = 40
FENCE = {"type": "blocklist.add", "client": "vm0", "instance_id": "fenced"}
OBSERVATION_S = 6


def start_agents(cluster: Cluster, stack: contextlib.ExitStack, rack_count: int) -> list[Reader]:
    """Starts two relays for each of `rack_count` racks, and returns one attached client for each agent."""
    for index in range(2 * rack_count):
        cluster.add_relay(f"relay{index}", rack=f"rack{index // 2}").start()
    wait_until(lambda: all("map_received" in relay.log_file.read_text() for relay in cluster.relays), "the relays")
    readers = []
    for index in range(AGENT_COUNT):
        create_daemon(cluster, index, rack=f"rack{index % max(rack_count, 1)}")
        readers.append(stack.enter_context(Host(cluster, f"host{index}")).attach_client(f"vm{index}"))
    wait_until(lambda: cluster.sum_metric("relay_standby_connections") >= AGENT_COUNT, "the standby connections")
    time.sleep(random.uniform(4, 6))
    return readers


def observe_readers(readers: list[Reader], epoch: int, start_time: float) -> str:
    delays_s: dict[Reader, float] = {}
    stale_readers: set[Reader] = set()
    while time.monotonic() < start_time + OBSERVATION_S:
        for reader in readers:
            if reader not in delays_s and reader.get_epoch() >= epoch:
                delays_s[reader] = time.monotonic() - start_time
            if reader.call_method("get_status")["is_stale"]:
                stale_readers.add(reader)
        time.sleep(0.005)
    max_delay = f"{max(delays_s.values()) * 1000:.0f}" if len(delays_s) == len(readers) else "timeout"
    return f"max_ms={max_delay} stale_count={len(stale_readers)}"


def measure_last_fence(cluster: Cluster, stack: contextlib.ExitStack, rack_count: int, signal_number: int) -> str:
    """Two members stop before the fence, and two get `signal_number` after it, so one of five can serve it."""
    readers = start_agents(cluster, stack, rack_count)
    leader = cluster.wait_for_leader()
    followers = [member for member in cluster.members if member is not leader]
    for member in followers[:2]:
        member.send_signal(signal.SIGSTOP)
    epoch = int(leader.send_command(FENCE).json["epoch"])
    start_time = time.monotonic()
    wait_until(lambda: int(followers[3].get_status()["epoch"]) >= epoch, "the fence at the remaining member")
    for member in (leader, followers[2]):
        member.send_signal(signal_number)
    return observe_readers(readers, epoch, start_time)


def measure_silent_rack_relays(cluster: Cluster, stack: contextlib.ExitStack) -> str:
    readers = start_agents(cluster, stack, rack_count=1)
    for relay in cluster.relays:
        relay.send_signal(signal.SIGSTOP)
    return observe_readers(readers, cluster.apply_command(FENCE)["epoch"], time.monotonic())
