"""The time from the reports against a daemon until a subscriber holds the epoch that marks it down."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, wait_until
from harness.agents import Host
from harness.relay_connection import RelayConnection
from harness.subscribers import create_daemon, grant_client, send_hello
from harness.witnesses import make_failure_report, wait_for_witnesses

REPORT_DURATION_MS = 2000
REPORTER_COUNT = 3
# Under half of each rack fails, so that every daemon is judged by its own reports.
DAEMON_COUNT = 500
RACK_COUNT = 2
WITNESS_COUNT = 9


def receive_down_epochs(observer: RelayConnection, daemon_count: int) -> dict[int, tuple[float, int]]:
    """Returns the arrival time and the epoch of the first change of each of `daemon_count` daemons, by id."""
    arrivals: dict[int, tuple[float, int]] = {}
    while len(arrivals) < daemon_count:
        delta = observer.wait_for_event("delta")
        for write in delta.writes:
            if write.key.startswith(b"t/daemon/"):
                arrivals.setdefault(int(write.key.removeprefix(b"t/daemon/")), (time.monotonic(), delta.epoch))
    return arrivals


def measure_failure_sequence(cluster: Cluster, stack: contextlib.ExitStack, spacing_ms: int) -> str:
    """For REPORT_DURATION_MS, daemons of three other racks report one more daemon every `spacing_ms`."""
    connections = []
    for daemon_id in range(DAEMON_COUNT):
        rack = f"reporters{daemon_id}" if daemon_id < REPORTER_COUNT else f"rack{daemon_id % RACK_COUNT}"
        credentials = create_daemon(cluster, daemon_id, rack=rack)
        port = cluster.members[daemon_id % len(cluster.members)].subscriber_port
        connections.append(stack.enter_context(contextlib.closing(send_hello(cluster, port, credentials, sections=2))))
        connections[-1].wait_for_event("heartbeat")
    member = cluster.members[-1]
    target = f"/v1/daemons?limit={DAEMON_COUNT}"

    def send_boot_notices() -> bool:
        down_ids = [daemon["id"] for daemon in member.get(target).json["items"] if not daemon["up"]]
        for daemon_id in down_ids:
            connections[daemon_id].send_request(notice={"boot": {"addresses": ["198.51.100.1:6800"]}})
        return not down_ids

    wait_until(send_boot_notices, "the boots")
    time.sleep(3)  # The controller records the daemons' source addresses and selects the witnesses meanwhile.
    witness_set = wait_for_witnesses(member, WITNESS_COUNT)
    daemons = member.get(target).json["items"]
    observer = send_hello(cluster, member.subscriber_port, grant_client(cluster, "observer"))
    stack.callback(observer.close)
    observer.wait_for_event("snapshot_chunk")

    targets = daemons[REPORTER_COUNT:][: REPORT_DURATION_MS // spacing_ms + 1]
    report_times = {}
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(receive_down_epochs, observer, len(targets))
        start_time = time.monotonic()
        for index, daemon in enumerate(targets):
            report_times[daemon["id"]] = start_time + index * spacing_ms / 1000
            time.sleep(max(0, report_times[daemon["id"]] - time.monotonic()))
            for connection in connections[:REPORTER_COUNT]:
                connection.send_request(notice=make_failure_report(daemon, witness_set))
        arrivals = future.result()
    assert {daemon["id"] for daemon in member.get(target).json["items"] if not daemon["up"]} == set(report_times)
    max_delay_s = max(arrivals[daemon_id][0] - report_time for daemon_id, report_time in report_times.items())
    return f"max_ms={max_delay_s * 1000:.0f} epoch_count={len({epoch for _, epoch in arrivals.values()})}"


def measure_reports_of_one_rack(cluster: Cluster, stack: contextlib.ExitStack) -> str:
    """A daemon hangs, and two hosts report it through the relay of one other rack."""
    for rack in ("rack0", "rack1"):
        cluster.add_relay(rack, rack=rack).start()
    wait_until(lambda: all("map_received" in relay.log_file.read_text() for relay in cluster.relays), "the relays")
    readers = []
    for daemon_id, rack in enumerate(["rack1", "rack0", "rack0"]):
        # The host is then in its rack when its agent starts.
        create_daemon(cluster, 10 + daemon_id, host=f"host{daemon_id}", rack=rack)
        readers.append(stack.enter_context(Host(cluster, f"host{daemon_id}")).boot_daemon(daemon_id, rack=rack))
    for reader in readers:
        reader.wait_for_epoch(readers[-1].get_epoch())
    readers[0].process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    for reader in readers[1:]:
        reader.call_method("report_failure", target_id=0)
    wait_until(lambda: not cluster.members[0].get("/v1/daemons/0").json["item"]["up"], "daemon 0 down")
    return f"max_ms={(time.monotonic() - start_time) * 1000:.0f}"
