"""Subscribers whose grant gains or loses sections, and denials while a member is stale."""

import contextlib
import itertools
import os
import signal

import pytest

from clustermap.subscriber import Credentials, MapState, Sections, Subscriber, load_private_key
from harness import wait_until
from harness.agents import Host
from harness.subscribers import create_daemon

ALL_SECTIONS = ["topology", "pools", "access"]


def add_fence(cluster, client, instance_id):
    return cluster.apply_command({"type": "blocklist.add", "client": client, "instance_id": instance_id})["epoch"]


@pytest.mark.parametrize("uses_agent", [True, False], ids=["attached", "direct"])
def test_state_has_exactly_the_sections_of_the_current_grant(create_cluster, monkeypatch, uses_agent):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        if uses_agent:
            monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
        add_fence(cluster, "other", "early")
        epoch = host.grant_client("vm", sections=ALL_SECTIONS[:2])
        credentials = Credentials(load_private_key(host.key_file), client_name="vm")
        subscriber = host.enter_context(Subscriber(cluster.client_config_file, credentials))
        subscriber.wait_for_epoch(epoch)
        for sections in (ALL_SECTIONS, ALL_SECTIONS[:2], ALL_SECTIONS):
            host.grant_client("vm", sections=sections)
            subscriber.wait_for_epoch(add_fence(cluster, "other", os.urandom(4).hex()))
            assert any(b"early" in key for key in subscriber.state.records) == ("access" in sections)


@pytest.mark.parametrize("has_sections_file", [True, False], ids=["current", "release_0_4"])
def test_client_with_a_restricted_grant_loads_its_cache(
    create_cluster, start_program, key_file, public_key, tmp_path, has_sections_file
):
    cluster = create_cluster(member_count=1)
    grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}}
    epoch = cluster.apply_command(grant | {"sections": ALL_SECTIONS[:2]})["epoch"]
    options = {"config_file": cluster.client_config_file, "key_file": key_file, "cache_directory": tmp_path / "cache"}
    first, second = start_program("client-driver"), start_program("client-driver")
    first.call_method("open_client", client_name="vm", **options)
    expected = first.call_method("wait_for_epoch", epoch=epoch)
    first.expect_clean_exit()
    if not has_sections_file:
        (tmp_path / "cache" / cluster.cluster_id / "permitted-sections").unlink()
    cluster.members[0].kill()
    second.call_method("open_client", client_name="vm", **options)
    assert second.call_method("get_map") == expected


@contextlib.contextmanager
def pause_replica(member):
    [process_id] = member.find_process_ids("replica")
    os.kill(process_id, signal.SIGSTOP)
    member.cluster.members.remove(member)
    try:
        member.cluster.wait_for_leader()
        yield
    finally:
        member.cluster.members.append(member)
        os.kill(process_id, signal.SIGCONT)


def count_subscribers(member):
    return member.cluster.sum_metric("relay_subscribers", [member])


def test_fenced_client_behind_a_stale_relay_is_denied_until_the_fence_is_lifted(cluster, open_client):
    driver = open_client(instance_id="old")
    driver.call_method("wait_until_fresh")
    [member] = wait_until(lambda: [member for member in cluster.members if count_subscribers(member)], "the session")
    with pause_replica(member):
        add_fence(cluster, "vm", "old")
        wait_until(lambda: driver.call_method("get_status")["is_denied"], "the denial")
        wait_until(lambda: driver.call_method("get_status")["is_connected"], "the stale relay's admission", 120)
        denials = [status["is_denied"] for status in driver.call_method("get_events")["statuses"]]
        assert denials == sorted(denials) and driver.call_method("get_status")["is_denied"]
        cluster.apply_command({"type": "blocklist.remove", "client": "vm", "instance_id": "old"})
    wait_until(lambda: not driver.call_method("get_status")["is_denied"], "the end of the denial", 120)


def test_denial_ends_when_the_agent_admits_the_client_without_quorum(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        witness = host.attach_client("witness")
        client = host.attach_client("vm", instance_id="old")
        add_fence(cluster, "vm", "old")
        client.wait_for_status(is_denied=True)
        client.process.send_signal(signal.SIGSTOP)
        removal = {"type": "blocklist.remove", "client": "vm", "instance_id": "old"}
        witness.wait_for_epoch(cluster.apply_command(removal)["epoch"])
        cluster.members[0].kill()
        witness.wait_for_status(is_stale=True)
        client.process.send_signal(signal.SIGCONT)
        assert not client.wait_for_status(uses_agent=True)["is_denied"]


@pytest.mark.parametrize("was_attached", [True, False])
def test_denial_of_the_agent_ends_when_a_stale_relay_with_a_later_epoch_admits_the_client(create_cluster, was_attached):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        witness = host.attach_client("vm")
        if was_attached:
            client = host.attach_client("vm", instance_id="old")
        witness.wait_for_epoch(add_fence(cluster, "vm", "old"))
        if not was_attached:
            client = host.start_reader(client_name="vm", instance_id="old")
        client.wait_for_status(is_denied=True)
        client.process.send_signal(signal.SIGSTOP)
        removal = {"type": "blocklist.remove", "client": "vm", "instance_id": "old"}
        epoch = cluster.apply_command(removal)["epoch"]
        witness.wait_for_epoch(epoch)
        [replica_id] = cluster.members[0].find_process_ids("replica")
        os.kill(replica_id, signal.SIGSTOP)
        host.callback(os.kill, replica_id, signal.SIGCONT)
        witness.wait_for_status(is_stale=True)
        host.agent.stop()
        client.process.send_signal(signal.SIGCONT)
        client.wait_for_epoch(epoch)
        assert not client.call_method("get_status")["is_denied"]


def test_denial_at_the_hello_to_the_agent_outlasts_the_admission_by_a_relay_without_the_fence(create_cluster):
    cluster = create_cluster(member_count=3)
    with Host(cluster, "host0") as host:
        witness = host.attach_client("vm")
        cluster.wait_for_convergence()
        with pause_replica(cluster.members[2]):
            witness.wait_for_epoch(add_fence(cluster, "vm", "old"))
            client = host.start_reader(client_name="vm", instance_id="old")
            client.wait_for_status(is_denied=True)
            cluster.kill_nodes()
            host.agent.stop()
            client.wait_for_epoch(1)
            assert client.call_method("get_status")["is_denied"]


@pytest.mark.parametrize("section_counts", [(2, 3), (3, 2)], ids=["widened", "narrowed"])
def test_client_leaves_a_stale_relay_after_its_sections_change(create_cluster, section_counts):
    cluster = create_cluster(member_count=3)
    with Host(cluster, "host0") as host:
        host.agent.stop()
        wait_until(lambda: not any(map(count_subscribers, cluster.members)), "the end of the agent's sessions")
        host.grant_client("vm", sections=ALL_SECTIONS[: section_counts[0]])
        client = host.start_reader(client_name="vm", socket_path=host.agent.directory / "absent")
        client.wait_for_status(is_stale=False)
        [member] = wait_until(lambda: list(filter(count_subscribers, cluster.members)), "the session")
        with pause_replica(member):
            client.wait_for_epoch(host.grant_client("vm", sections=ALL_SECTIONS[: section_counts[1]]))
            client.wait_for_status(is_stale=False, is_denied=False)


@pytest.mark.parametrize("restarts_agent", [True, False], ids=["attached", "direct"])
def test_past_map_arrives_although_the_grant_loses_a_section_meanwhile(create_cluster, restarts_agent):
    with Host(create_cluster(member_count=1), "host0") as host:
        past_epoch = host.grant_client("other")
        client = host.attach_client("vm")
        client.call_method("set_processing", is_enabled=False)
        host.agent.stop()
        assert client.call_method("fetch_past_map", epoch=past_epoch) is None
        host.grant_client("vm", sections=ALL_SECTIONS[:2])
        if restarts_agent:
            host.agent.start()
            host.attach_client("witness")
        client.call_method("set_processing", is_enabled=True)
        assert wait_until(lambda: client.call_method("fetch_past_map", epoch=past_epoch), "the map") == past_epoch


@pytest.mark.parametrize("source", ["agent", "relay"])
def test_removed_daemon_stops_serving_by_peering(create_cluster, start_program, source):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        create_daemon(cluster, 1, host="host0", public_key=host.public_key)
        socket_path = host.agent.socket_path if source == "agent" else ""
        driver = start_program("client-driver")
        options = {"config_file": cluster.client_config_file, "key_file": host.key_file, "agent_socket": socket_path}
        driver.call_method("open_client", daemon_id=1, **options)
        driver.call_method("boot_daemon", addresses=["127.0.0.1:6800"], serves_by_peering=True)
        assert driver.call_method("has_serving_map")
        cluster.apply_command({"type": "daemon.remove", "id": 1, "force": True})
        wait_until(lambda: not driver.call_method("has_serving_map"), "the daemon to stop serving")


def test_widened_grant_reaches_a_subscriber_of_a_filtered_host_without_a_later_epoch(create_cluster, monkeypatch):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
        add_fence(cluster, "other", "early")
        epoch = host.grant_client("vm", sections=ALL_SECTIONS[:2])
        credentials = Credentials(load_private_key(host.key_file), client_name="vm")
        subscriber = host.enter_context(Subscriber(cluster.client_config_file, credentials))
        updates = subscriber.wait_for_epoch(epoch)
        assert subscriber.state.sections == Sections.TOPOLOGY | Sections.POOLS
        wait_until(lambda: "is_filtered=true" in host.agent.log_file.read_text(), "a filtered map")
        epoch = host.grant_client("vm", sections=ALL_SECTIONS)
        updates += subscriber.wait_for_epoch(epoch)
        wait_until(lambda: not subscriber.is_stale() and subscriber.state.sections == Sections.ALL, "the new section")
        assert any(b"early" in key for key in subscriber.state.records)

        updates += subscriber.wait_for_epoch(add_fence(cluster, "other", "late"))
        assert all(first.epoch < second.epoch for first, second in itertools.pairwise(updates))
        replayed_state = MapState(Sections.ALL)
        for update in updates:
            replayed_state.apply_update(update)
        assert replayed_state == subscriber.state


def test_past_map_has_no_record_of_a_section_that_the_grant_has_lost(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        host.grant_client("vm")
        credentials = Credentials(load_private_key(host.key_file), client_name="vm")
        subscriber = host.enter_context(Subscriber(cluster.client_config_file, credentials))
        subscriber.wait_for_epoch(host.grant_client("revoked"))
        epoch = cluster.apply_command({"type": "client.revoke", "name": "revoked"})["epoch"]
        subscriber.wait_for_epoch(epoch)
        expected_records = {key: value for key, value in subscriber.state.records.items() if not key.startswith(b"a/")}
        for index in range(5):
            subscriber.wait_for_epoch(add_fence(cluster, "other", str(index)))
        subscriber.wait_for_epoch(host.grant_client("vm", sections=ALL_SECTIONS[:2]))
        past_state = subscriber.fetch_past_map(epoch)
        assert past_state.records == expected_records and past_state.sections == Sections.TOPOLOGY | Sections.POOLS
