"""Agents, their readers and their relays are killed, paused and restarted."""

import contextlib
import itertools
import signal
import threading

import pytest

from harness import wait_until
from harness.agents import Host

NUMBERS = itertools.count(1)


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


@pytest.fixture
def host(cluster):
    with Host(cluster, "host") as host:
        yield host


def advance_epoch(host):
    return host.grant_client(f"other{next(NUMBERS)}")


@contextlib.contextmanager
def advance_epochs_continuously(host):
    is_done = threading.Event()

    def send_commands():
        while not is_done.wait(0.005):
            advance_epoch(host)

    thread = threading.Thread(target=send_commands)
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()


def change_generation(host):
    """Fences a local reader, and returns the epoch of the fence."""
    name = f"fenced{next(NUMBERS)}"
    with host.attach_client(name):
        return host.cluster.apply_command({"type": "client.revoke", "name": name})["epoch"]


def request_barrier(cluster, epoch, timeout_ms=30000):
    return cluster.get_running_members()[0].get(f"/v1/barrier?epoch={epoch}&timeout_ms={timeout_ms}")


def test_readers_survive_a_killed_and_a_replaced_agent(cluster, host):
    client, daemon = host.attach_client("vm"), host.boot_daemon(1)
    client.call_method("save_map")
    saved_records = client.call_method("read_saved_map", prefix="a/")
    with advance_epochs_continuously(host):
        for signal_number, program in [(signal.SIGKILL, "clustermapd"), (signal.SIGTERM, "clustermapd-next")]:
            host.agent.stop(signal_number)
            client.wait_for_status(uses_agent=False)
            host.agent.start(program)
            client.wait_until_attached()
            daemon.wait_until_attached()
        epoch = advance_epoch(host)
        assert request_barrier(cluster, epoch).status == 200
        assert daemon.get_epoch() >= epoch
        host.agent.stop(signal.SIGKILL)
        client.wait_for_epoch(advance_epoch(host) + 1)
    assert client.call_method("read_saved_map", prefix="a/") == saved_records
    daemon.wait_for_status(is_up=True, is_stale=False, uses_agent=False)


def test_readers_of_a_paused_agent_turn_stale_connect_directly_and_return(cluster, host):
    client, daemon = host.attach_client("vm"), host.boot_daemon(1)
    with advance_epochs_continuously(host):
        client.call_method("set_processing", is_enabled=False)
        host.agent.send_signal(signal.SIGSTOP)
        client.wait_for_status(is_stale=True)
        client.call_method("set_processing", is_enabled=True)
        epoch = advance_epoch(host)
        assert request_barrier(cluster, epoch).status == 200
        assert daemon.get_epoch() >= epoch
        client.wait_for_status(is_stale=False, uses_agent=False)
        host.agent.send_signal(signal.SIGCONT)
        client.wait_until_attached().wait_for_epoch(advance_epoch(host))


@pytest.mark.parametrize("pattern", ["snapshot", "deltas-*", "*"])
def test_agent_recovers_from_a_corrupt_cache(host, pattern):
    reader = host.attach_client("vm")
    reader.wait_for_epoch(advance_epoch(host))
    assert host.agent.stop() == 0
    files = list(host.agent.cache_directory.glob(pattern))
    assert files
    for file in files:
        contents = file.read_bytes()
        file.write_bytes(contents[: len(contents) // 2] + b"\xff" * 8 + contents[len(contents) // 2 + 8:])
    host.agent.start()
    reader.wait_until_attached().wait_for_epoch(advance_epoch(host))


def test_restarted_agent_serves_its_cache_as_stale_while_the_cluster_is_down(cluster, host):
    reader = host.attach_client("vm")
    epoch = advance_epoch(host)
    reader.wait_for_epoch(epoch)
    cluster.kill_nodes()
    reader.wait_for_status(is_stale=True, uses_agent=True)
    assert host.agent.stop() == 0
    host.agent.start()
    new_reader = host.start_reader(client_name="vm")
    new_reader.wait_for_status(is_connected=True, uses_agent=True, is_stale=True)
    assert new_reader.get_epoch() == epoch
    cluster.start()
    for subscriber in (reader, new_reader):
        subscriber.wait_until_attached()


def test_readers_stay_attached_while_each_member_is_killed(cluster, host):
    daemon = host.boot_daemon(1)
    for member in cluster.members:
        member.kill()
        epoch = advance_epoch(host)
        assert request_barrier(cluster, epoch).status == 200
        assert daemon.get_epoch() >= epoch
        cluster.start()
    assert daemon.call_method("get_status")["error_count"] == 0


def test_barrier_waits_for_a_paused_daemon_only_across_a_generation_change(cluster, host):
    # The first record of a section starts a generation.
    advance_epoch(host)
    paused, running = host.boot_daemon(1), host.boot_daemon(2)
    paused.call_method("set_processing", is_enabled=False)
    paused.process.send_signal(signal.SIGSTOP)
    epoch = advance_epoch(host)
    assert request_barrier(cluster, epoch).status == 200
    paused.process.send_signal(signal.SIGCONT)
    assert paused.get_epoch() >= epoch

    for _ in range(3):
        epoch = change_generation(host)
    running.wait_for_epoch(epoch)
    assert request_barrier(cluster, epoch, timeout_ms=1000).status == 504
    assert paused.get_epoch() < epoch
    paused.call_method("set_processing", is_enabled=True)
    assert request_barrier(cluster, epoch).status == 200
    assert paused.get_epoch() >= epoch


def test_reader_is_fenced_during_a_generation_change(cluster, host):
    fenced, survivor = host.attach_client("vm"), host.attach_client("survivor")
    fenced.call_method("set_processing", is_enabled=False)
    # The descriptors of this generation stay unread in the socket.
    survivor.wait_for_epoch(change_generation(host))
    fence_epoch = cluster.apply_command({"type": "client.revoke", "name": "vm"})["epoch"]
    survivor.wait_for_epoch(advance_epoch(host))
    fenced.call_method("set_processing", is_enabled=True)
    fenced.wait_for_status(is_denied=True)
    assert fenced.get_epoch() == fence_epoch - 1


def test_paused_and_killed_readers_keep_their_maps_and_delay_nobody(host):
    paused, killed = (host.attach_client(name, queues_updates=True) for name in ("paused", "killed"))
    running = host.attach_client("running")
    for reader in (paused, killed):
        reader.call_method("save_map")
    saved_records = paused.call_method("read_saved_map", prefix="a/")
    paused.process.send_signal(signal.SIGSTOP)
    killed.process.kill()
    # More events than the paused reader's socket holds.
    for _ in range(300):
        advance_epoch(host)
    for _ in range(3):
        epoch = change_generation(host)
    running.wait_for_epoch(epoch)
    paused.process.send_signal(signal.SIGCONT)
    wait_until(lambda: paused.call_method("get_updates")[-1]["epoch"] >= epoch, "the last update")
    epochs = [update["epoch"] for update in paused.call_method("get_updates")]
    assert epochs == sorted(set(epochs))
    assert paused.call_method("read_saved_map", prefix="a/") == saved_records
    assert paused.call_method("get_status")["error_count"] == 0
