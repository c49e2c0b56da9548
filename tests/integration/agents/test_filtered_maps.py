"""An agent whose subscribers omit the access section holds only the records of their clients."""

import contextlib
import itertools
import random
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.agents import Host
from harness.floods import make_batch, make_random_fences
from harness.pools import create_pool, delete_pool, get_pool_id
from harness.releases import OLD_PROGRAM, RELEASE_DIRECTORY, requires_release
from harness.restores import erase_member, run_restore
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello

TOPOLOGY_AND_POOLS = 3


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def host(cluster):
    with Host(cluster, "compute") as host:
        yield host


def list_filter_changes(host):
    return [state == "true" for state in re.findall(r"is_filtered=(\w+)", host.agent.log_file.read_text())]


def wait_for_filter(host, is_filtered=True):
    wait_until(lambda: list_filter_changes(host)[-1:] == [is_filtered], f"an agent with is_filtered={is_filtered}")


def attach_vm(host, name, **options):
    return host.attach_client(name, sections=TOPOLOGY_AND_POOLS, **options)


def start_vm(host, name, **options):
    return host.start_reader(client_name=name, sections=TOPOLOGY_AND_POOLS, **options)


def read_records(reader, epoch, prefixes=("t", "p")):
    """The cluster must have no epoch after `epoch`."""
    reader.wait_for_epoch(epoch)
    reader.call_method("save_map")
    return [reader.call_method("read_saved_map", prefix=prefix) for prefix in prefixes]


def fence_instance(cluster, name, instance_id):
    return cluster.apply_command({"type": "blocklist.add", "client": name, "instance_id": instance_id})["epoch"]


def stop_and_read_cache(host):
    """The agent writes its cache before it exits."""
    assert host.agent.stop() == 0
    return b"".join(path.read_bytes() for path in sorted(host.agent.cache_directory.iterdir()) if path.is_file())


def test_a_vm_host_gets_every_epoch_and_no_record_of_another_client(cluster, host):
    reader = attach_vm(host, "own", queues_updates=True)
    wait_for_filter(host)
    first_epoch = fence_instance(cluster, "own", "own-earlier-boot")
    reader.wait_for_epoch(first_epoch)
    for index in range(20):
        grant_client(cluster, f"foreign-{index}")
        fence_instance(cluster, f"foreign-{index}", "boot")
    pool_epoch = create_pool(cluster, "volumes")
    epoch = fence_instance(cluster, "foreign-0", "last")

    def list_updates():
        updates = [update for update in reader.call_method("get_updates") if update["epoch"] > first_epoch]
        return updates if updates and updates[-1]["epoch"] == epoch else None

    updates = wait_until(list_updates, "the last update")
    assert not any(update["has_gap"] for update in updates)
    keys = [key for update in updates for key in update["keys"]]
    assert f"p/pool/{get_pool_id(cluster, 'volumes'):010}" in keys and not any(key.startswith("a/") for key in keys)
    for past_epoch in (pool_epoch - 1, pool_epoch):
        assert wait_until(lambda: reader.call_method("fetch_past_map", epoch=past_epoch), "a past map") == past_epoch
    wait_until(lambda: cluster.sum_metric("agent_filtered") == 1, "the metric")
    cache = stop_and_read_cache(host)
    assert b"own-earlier-boot" in cache and b"foreign" not in cache


@pytest.mark.parametrize("denial", ["instance", "address", "assignment", "revocation"])
def test_a_filtered_agent_enforces_each_denial_on_attached_and_new_clients(cluster, host, denial):
    def deny_client(name, address):
        command = {
            "instance": {"type": "blocklist.add", "client": name, "instance_id": "boot"},
            "address": {"type": "blocklist.add", "address": address},
            "assignment": {"type": "client.assign", "name": name, "instance_ids": ["other"]},
            "revocation": {"type": "client.revoke", "name": name},
        }[denial]
        return cluster.apply_command(command)["epoch"]

    bystander = attach_vm(host, "bystander")
    attached = attach_vm(host, "attached", instance_id="boot", source_address="127.0.0.2")
    wait_for_filter(host)
    epoch = deny_client("attached", "127.0.0.2")
    bystander.wait_for_epoch(epoch)
    attached.wait_for_status(is_denied=True)
    assert attached.get_epoch() < epoch

    host.grant_client("new")
    bystander.wait_for_epoch(deny_client("new", "127.0.0.3"))
    new = start_vm(host, "new", instance_id="boot", source_address="127.0.0.3")
    wait_until(lambda: r'client \"new\"' in host.agent.log_file.read_text(), "the agent's refusal")
    new.wait_for_status(is_denied=True)
    assert new.get_epoch() == 0 and list_filter_changes(host) == [True]


@pytest.mark.parametrize("subscriber", ["client", "daemon"])
def test_a_subscriber_of_the_access_section_makes_the_agent_fetch_the_whole_map(cluster, host, subscriber):
    vm = attach_vm(host, "vm")
    wait_for_filter(host)
    grant_client(cluster, "foreign")
    reader = host.boot_daemon(0) if subscriber == "daemon" else host.attach_client("auditor")
    assert list_filter_changes(host) == [True, False]
    epoch = fence_instance(cluster, "foreign", "boot")
    assert {"a/client/foreign", "a/block/instance/foreign/boot"} <= read_records(reader, epoch, ["a"])[0].keys()
    vm.wait_for_epoch(epoch)
    vm.wait_until_attached()


def test_an_agent_without_a_cache_downloads_no_foreign_record_of_a_large_map(cluster, host):
    host.agent.stop()
    shutil.rmtree(host.agent.cache_directory)
    for _ in range(10):
        cluster.apply_command(make_random_fences(1000))
    host.agent.start()
    attach_vm(host, "vm")
    assert list_filter_changes(host) == [True]
    assert len(stop_and_read_cache(host)) < 100_000


def test_a_restarted_agent_resumes_by_a_range_after_the_relay_has_dropped_the_deltas(create_cluster):
    cluster = create_cluster(member_count=1, settings={"relay": {"history_kib": 64, "process_count": 1}})
    with Host(cluster, "compute") as host:
        host.grant_client("fenced")
        readers = [attach_vm(host, "vm"), start_vm(host, "fenced").wait_until_attached()]
        wait_for_filter(host)
        for reader in readers:
            reader.process.kill()
        host.agent.stop()
        for _ in range(4):
            cluster.apply_command(make_random_fences(100))
        create_pool(cluster, "volumes")
        epoch = fence_instance(cluster, "fenced", "boot")
        snapshot_file = host.agent.cache_directory / "snapshot"
        snapshot = snapshot_file.read_bytes()
        host.agent.start()
        assert any(key.startswith("p/pool/") for key in read_records(start_vm(host, "vm"), epoch)[1])
        start_vm(host, "fenced", instance_id="boot").wait_for_status(is_denied=True)
        assert host.agent.stop() == 0
        assert snapshot_file.read_bytes() == snapshot, "a downloaded snapshot has replaced the cached one"


def test_a_filtered_cache_serves_only_its_clients_in_an_outage_and_is_no_source_of_a_restore(cluster, host):
    host.grant_client("unknown")
    readers = [attach_vm(host, "first"), attach_vm(host, "second")]
    wait_for_filter(host)
    epoch = fence_instance(cluster, "second", "fenced")
    for reader in readers:
        reader.wait_for_epoch(epoch)
    cluster.kill_nodes()
    host.agent.stop()
    host.agent.start()
    refused = [start_vm(host, "second", instance_id="fenced"), start_vm(host, "unknown")]
    start_vm(host, "second").wait_for_epoch(epoch)
    for text in ("is blocklisted", "has not fetched the access records"):
        wait_until(lambda: text in host.agent.log_file.read_text(), "the agent's refusal")
    for reader in refused:
        assert reader.get_epoch() == 0 and not reader.call_method("get_status")["is_denied"]

    host.agent.stop()
    erase_member(cluster.members[0])
    refusal = run_restore(cluster.members[0], "--cache", host.agent.state_directory, exit_code=1)
    assert "holds a filtered map" in refusal.stderr


def test_a_filtered_agent_continues_after_a_hold(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    with Host(cluster, "compute", "clustermapd-faults") as host:
        reader = attach_vm(host, "vm", program="agent-reader-faults")
        wait_for_filter(host)
        host.grant_client("new")
        bad_epoch = create_pool(cluster, "unchecked.index.abort")
        reader.wait_for_status(is_stale=True)
        start_vm(host, "new", program="agent-reader-faults").wait_for_status(uses_agent=True)
        create_pool(cluster, "during")
        assert reader.get_epoch() < bad_epoch
        pools = read_records(reader, delete_pool(cluster, "unchecked.index.abort"))[1]
        assert [key for key in pools if key.startswith("p/pool/")] == [f"p/pool/{get_pool_id(cluster, 'during'):010}"]
        reader.wait_until_attached()


def test_filtered_hosts_equal_a_whole_map_after_each_fault_under_load(create_cluster):
    cluster = create_cluster(member_count=3)
    relays = [cluster.add_relay(name, rack="north") for name in ("north-a", "north-b")]
    for relay in relays:
        relay.start()
    for daemon_id in range(4):
        create_daemon(cluster, daemon_id, rack="south")
    generator = random.Random(1)
    numbers = itertools.count()

    def send_commands(stop_event):
        while not stop_event.is_set():
            number = next(numbers)
            commands = [
                {"type": "daemon.reweight", "id": number % 4, "weight": 1 + number % 7 / 100},
                {"type": "blocklist.add", "address": f"198.18.{number // 256 % 256}.{number % 256}"},
                {"type": "blocklist.add", "client": f"vm-{number % 8}", "instance_id": f"earlier-{number}"},
            ]
            cluster.apply_command(make_batch(commands))

    def restart_node(node):
        node.kill()
        node.start()

    def restart_agent(drops_cache):
        host.agent.stop(signal.SIGKILL)
        if drops_cache:
            shutil.rmtree(host.agent.cache_directory)
        host.agent.start()

    def pause_relay():
        epoch = readers[0].get_epoch()
        relays[0].send_signal(signal.SIGSTOP)
        readers[0].wait_for_epoch(epoch + 100)
        relays[0].send_signal(signal.SIGCONT)

    faults = [
        lambda: restart_node(relays[0]),
        lambda: restart_node(relays[1]),
        lambda: restart_node(cluster.wait_for_leader()),
        lambda: restart_agent(drops_cache=False),
        lambda: restart_agent(drops_cache=True),
        pause_relay,
    ]
    with Host(cluster, "compute") as host, Host(cluster, "reference") as reference_host:
        agent = {"type": "agent.add", "host": "compute", "public_key": host.agent.public_key, "rack": "north"}
        cluster.apply_command(agent)
        restart_agent(drops_cache=True)
        reference = reference_host.attach_client("auditor")
        readers = [attach_vm(host, "vm-0")]
        for index, fault in enumerate(generator.sample(faults, len(faults)), start=1):
            stop_event = threading.Event()
            with ThreadPoolExecutor(1) as executor:
                load = executor.submit(send_commands, stop_event)
                try:
                    fault()
                    readers.append(attach_vm(host, f"vm-{index}"))
                    fenced = start_vm(host, "vm-0", instance_id=f"boot-{index}").wait_until_attached()
                    fence_epoch = fence_instance(cluster, "vm-0", f"boot-{index}")
                    fenced.wait_for_status(is_denied=True)
                finally:
                    stop_event.set()
            load.result()
            epoch, _ = cluster.wait_for_convergence()
            expected_records = read_records(reference, epoch)
            for reader in readers:
                assert read_records(reader.wait_until_attached(), epoch) == expected_records
            assert fenced.get_epoch() < fence_epoch
            fenced.process.kill()
        assert False not in list_filter_changes(host) and "hash_mismatch" not in host.agent.log_file.read_text()


def test_only_an_agent_may_ask_for_a_filtered_map(cluster):
    credentials = grant_client(cluster, "vm")
    port = cluster.members[0].subscriber_port
    with contextlib.closing(send_hello(cluster, port, credentials, is_filtered=True)) as connection:
        assert expect_event(connection, "disconnect").code == "forbidden"
    with contextlib.closing(send_hello(cluster, port, credentials)) as connection:
        expect_event(connection, "heartbeat")
        connection.send_request(set_interest={"interest": {"client_names": [b"other"]}})
        assert connection.wait_for_event("disconnect").code == "forbidden"


@requires_release
def test_a_filtered_agent_works_with_the_library_and_the_agent_of_release_0_5(cluster, host):
    old_reader = attach_vm(host, "old", program=str(RELEASE_DIRECTORY / "bin/agent-reader"), queues_updates=True)
    reader = attach_vm(host, "new")
    wait_for_filter(host)

    def create_old_pool(name):
        pool = {"type": "pool.create", "name": name, "pg_count": 8, "size": 1, "placement_version": 1, "force": True}
        return cluster.apply_command(pool)["epoch"]

    def check_readers(pool_name):
        epoch = create_old_pool(pool_name)
        expected_records = read_records(reader.wait_until_attached(), epoch)
        assert read_records(old_reader.wait_until_attached(), epoch) == expected_records

    check_readers("filtered")
    host.agent.stop()
    host.agent.start(OLD_PROGRAM)
    check_readers("downgraded")
    grant_client(cluster, "foreign")
    auditor = host.attach_client("auditor")
    assert "a/client/foreign" in read_records(auditor, 0, ["a"])[0]


def test_on_epoch_shows_each_reverted_change_or_a_gap(cluster, host, start_program):
    host.grant_client("vm", sections=["topology", "pools"])
    driver = start_program("client-driver")
    identity = {"config_file": cluster.client_config_file, "key_file": host.key_file, "client_name": "vm"}
    driver.call_method("open_client", **identity, agent_socket=host.agent.socket_path)
    wait_for_filter(host)
    driver.call_method("wait_until_fresh")
    flag_epochs = []
    for _ in range(50):
        for verb in ("set", "unset"):
            command = {"type": f"flag.{verb}", "flag": "noout", "scope": "cluster"}
            flag_epochs.append(cluster.apply_command(command)["epoch"])

    def list_updates():
        updates = driver.call_method("get_events")["epochs"]
        return updates if updates and updates[-1][1] >= flag_epochs[-1] else None

    for previous_epoch, epoch, has_gap in wait_until(list_updates, "the last update"):
        assert has_gap or not any(previous_epoch < flag_epoch < epoch for flag_epoch in flag_epochs)
