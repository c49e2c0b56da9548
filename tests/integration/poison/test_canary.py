"""A record that the subscribers' code fails on stops at the members. All programs here have the same bugs."""

import contextlib
import os
import signal

import pytest

from harness import wait_until
from harness.agents import Host
from harness.pools import create_pool, delete_pool, get_pool_id
from harness.stability import expect_stable_cluster, restart_cluster
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello

READER = "agent-reader-faults"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("clustermapd-faults", member_count=3)


@pytest.fixture
def host(cluster):
    with Host(cluster, "host0", "clustermapd-faults") as host:
        yield host


def add_fence(cluster, instance_id):
    return cluster.apply_command({"type": "blocklist.add", "client": "other", "instance_id": instance_id})["epoch"]


def list_holds(member):
    return [warning for warning in member.get_status().get("health", []) if warning["code"] == "feed_held"]


def wait_for_hold(cluster, key):
    def names_key_on_every_member():
        holds = list_holds(cluster.members[0])
        return sum(key in hold["message"] and hold["severity"] == "critical" for hold in holds) == len(cluster.members)

    wait_until(names_key_on_every_member, f"a hold of {key} on every member")


def start_direct_reader(host, **options):
    reader = host.start_reader(client_name="vm", program=READER, socket_path=host.agent.directory / "absent", **options)
    reader.wait_for_status(is_stale=False)
    return reader


def find_update_after(reader, epoch):
    return next((update for update in reader.call_method("get_updates") if update["epoch"] > epoch), None)


def fetch_result(reader, method, **arguments):
    return wait_until(lambda: reader.call_method(method, **arguments), f"the result of {method}")


@pytest.mark.parametrize("kind", ["abort", "throw", "infinite_loop"])
def test_subscribers_keep_the_last_good_epoch_until_one_command_repairs_the_map(cluster, host, kind):
    poison = f"unchecked.index.{kind}"
    attached = host.attach_client("vm", program=READER, queues_updates=True)
    host.boot_daemon(0)
    readers = [attached, start_direct_reader(host, queues_updates=True)]
    good_epoch = add_fence(cluster, "before")
    for reader in readers:
        reader.wait_for_epoch(good_epoch)

    with expect_stable_cluster(cluster):
        create_pool(cluster, poison)
        wait_for_hold(cluster, f"p/pool/{get_pool_id(cluster, poison):010}")
        held_epoch = add_fence(cluster, "during")
        assert cluster.members[0].get(f"/v1/barrier?epoch={held_epoch}&timeout_ms=300").status == 504
        for reader in readers:
            reader.wait_for_status(is_stale=True)
            assert reader.get_epoch() == good_epoch

        snapshot_count = cluster.sum_metric("relay_snapshots_sent_total")
        epoch = delete_pool(cluster, poison)
        for reader in readers:
            reader.wait_for_status(is_stale=False)
            update = wait_until(lambda: find_update_after(reader, good_epoch), "an update")
            assert (update["epoch"], update["has_gap"]) == (epoch, True)
        assert cluster.members[0].get(f"/v1/barrier?epoch={held_epoch}").status == 200
        wait_until(lambda: not list_holds(cluster.members[0]), "the end of the warning")
    assert attached.call_method("get_status")["uses_agent"] and host.agent.process.poll() is None
    assert cluster.sum_metric("relay_snapshots_sent_total") == snapshot_count


def test_no_relay_replays_a_held_epoch_even_if_its_member_has_missed_the_hold(cluster):
    poison = "unchecked.index.abort"
    credentials = grant_client(cluster, "vm")
    good_epoch, good_hash = cluster.wait_for_convergence()

    def resume_feed(member, **hello_fields):
        hello_fields |= {"epoch": good_epoch, "hash": bytes.fromhex(good_hash)}
        connection = send_hello(cluster, member.subscriber_port, credentials, **hello_fields)
        expect_event(connection, "heartbeat")
        return connection

    absent, restarted, running = cluster.members
    new_connection, old_connection = resume_feed(running, accepts_merged_delta=True), resume_feed(running)
    absent.kill()
    bad_epoch = create_pool(cluster, poison)
    add_fence(cluster, "during")
    restarted.kill()
    restarted.start()
    wait_until(lambda: len(list_holds(restarted)) == 2, "a hold on both members")
    epoch = delete_pool(cluster, poison)

    merged_delta = expect_event(new_connection, "merged_delta")
    assert merged_delta.epoch == epoch
    assert [write.key for write in merged_delta.writes if b"during" in write.key] and poison not in str(merged_delta)
    assert expect_event(old_connection, "snapshot_chunk").epoch == epoch

    absent.start()
    restart_cluster(cluster)
    for member in cluster.members:
        with contextlib.closing(resume_feed(member)) as connection:
            assert expect_event(connection, "snapshot_chunk").epoch == epoch
            # A library of release 0.2 would index whatever it is sent.
            connection.send_request(get_history={"first_epoch": good_epoch, "limit": 10})
            assert [delta.epoch for delta in expect_event(connection, "history_page").deltas] == [bad_epoch - 1]
    new_connection.close()
    old_connection.close()


def test_past_maps_and_intervals_across_a_hold(cluster, host):
    attached = host.attach_client("vm", program=READER)
    create_daemon(cluster, 0)
    first_epoch = create_pool(cluster, "data")
    bad_epoch = create_pool(cluster, "unchecked.index.abort")
    wait_for_hold(cluster, "p/pool/")
    in_epoch = cluster.apply_command({"type": "daemon.mark_in", "id": 0, "force": True})["epoch"]
    out_epoch = cluster.apply_command({"type": "daemon.mark_out", "id": 0, "force": True})["epoch"]
    repair_epoch = delete_pool(cluster, "unchecked.index.abort")

    create_daemon(cluster, 1, device_class="unchecked.index.abort")
    wait_for_hold(cluster, "t/daemon/")
    daemon_epoch = cluster.wait_for_convergence()[0]
    last_epoch = cluster.apply_command({"type": "daemon.remove", "id": 1, "force": True})["epoch"]
    restart_cluster(cluster)

    pg_range = {"pool_id": get_pool_id(cluster, "data"), "first_epoch": first_epoch, "last_epoch": last_epoch}
    for reader in (attached, start_direct_reader(host)):
        reader.wait_for_epoch(last_epoch)
        assert fetch_result(reader, "fetch_past_intervals", **pg_range) == [first_epoch, in_epoch, out_epoch]
        for epoch in (first_epoch, repair_epoch):
            assert fetch_result(reader, "fetch_past_map", epoch=epoch) == epoch
        for epoch in (bad_epoch, in_epoch, daemon_epoch):
            with pytest.raises(AssertionError, match="index_failed.*quarantined record"):
                fetch_result(reader, "fetch_past_map", epoch=epoch)
        with pytest.raises(AssertionError, match="index_failed.*t/daemon/"):
            fetch_result(reader, "fetch_past_intervals", **pg_range | {"first_epoch": daemon_epoch})


def test_a_paused_or_killed_canary_and_a_bug_in_one_delta_hold_nothing(cluster, host):
    reader = host.attach_client("vm", program=READER)
    process_ids = [process_id for member in cluster.members for process_id in member.find_process_ids("canary")]
    assert len(process_ids) == len(cluster.members)
    for signal_number in (signal.SIGCONT, signal.SIGKILL):
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        epoch = add_fence(cluster, signal_number.name)
        reader.wait_for_status(is_stale=True)
        assert reader.get_epoch() < epoch
        for process_id in process_ids:
            os.kill(process_id, signal_number)
        reader.wait_until_attached().wait_for_epoch(epoch)

    # Only a delta makes the indexes fail on this daemon.
    create_daemon(cluster, 7, host="unchecked.replacement.abort")
    reader.wait_for_epoch(cluster.apply_command({"type": "daemon.remove", "id": 7, "force": True})["epoch"])
    assert host.agent.process.poll() is None
    assert not any("feed_held" in member.log_file.read_text() for member in cluster.members)


@pytest.mark.parametrize("cause", ["pause", "hold"])
def test_a_fence_refuses_an_instance_before_the_canary_has_passed_it(create_cluster, cause):
    cluster = create_cluster("clustermapd-faults", member_count=3, settings={"relay": {"process_count": 1}})
    member = cluster.members[0]
    credentials = grant_client(cluster, "other")

    def connect_instance(instance_id, event_kind):
        connection = send_hello(cluster, member.subscriber_port, credentials, instance_id=instance_id)
        with contextlib.closing(connection):
            return expect_event(connection, event_kind)

    def expect_only_the_fenced_instance_refused():
        refusal = connect_instance("fenced", "disconnect")
        assert refusal.code == "unavailable" and "is blocklisted" in refusal.message
        heartbeat = connect_instance("valid", "heartbeat")
        assert heartbeat.epoch < fence_epoch
        return heartbeat.cannot_confirm

    wait_until(lambda: not connect_instance("fenced", "heartbeat").cannot_confirm, "a fresh relay")
    with contextlib.ExitStack() as cleanup:
        if cause == "pause":
            (process_id,) = member.find_process_ids("canary")
            os.kill(process_id, signal.SIGSTOP)
            cleanup.callback(os.kill, process_id, signal.SIGCONT)
        else:
            create_pool(cluster, "unchecked.index.abort")
            wait_for_hold(cluster, "p/pool/")
            cleanup.callback(delete_pool, cluster, "unchecked.index.abort")
        fence_epoch = add_fence(cluster, "fenced")
        wait_until(expect_only_the_fenced_instance_refused, "a stale relay")
        expect_only_the_fenced_instance_refused()
    wait_until(lambda: connect_instance("fenced", "disconnect").code == "blocklisted", "the final refusal")


@pytest.mark.parametrize("cause", ["pause", "hold"])
def test_a_fence_refuses_an_instance_at_an_agent_and_a_relay_below_a_member(create_cluster, cause):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    relay = cluster.add_relay("edge")
    cluster.add_relay("top", rack="north").start()
    relay.start()
    credentials = grant_client(cluster, "direct")
    with Host(cluster, "first", "clustermapd-faults") as first_host, contextlib.ExitStack() as cleanup:
        second_host = cleanup.enter_context(Host(cluster, "second", "clustermapd-faults"))
        cluster.apply_command(
            {"type": "agent.add", "host": "second", "public_key": second_host.agent.public_key, "rack": "north"}
        )
        hosts = [first_host, second_host]
        readers = [host.attach_client(host.agent.host, program=READER) for host in hosts]
        wait_until(lambda: cluster.members[0].get("/v1/agents").json["items"][1]["relay"] == "top", "the rack's relay")
        if cause == "pause":
            (process_id,) = cluster.members[0].find_process_ids("canary")
            os.kill(process_id, signal.SIGSTOP)
            cleanup.callback(os.kill, process_id, signal.SIGCONT)
        else:
            create_pool(cluster, "unchecked.index.abort")
            wait_for_hold(cluster, "p/pool/")
        for name in ("first", "second", "direct"):
            cluster.apply_command({"type": "blocklist.add", "client": name, "instance_id": "fenced"})

        for host, reader in zip(hosts, readers):
            options = {"client_name": host.agent.host, "program": READER}
            fenced_reader = host.start_reader(instance_id="fenced", **options)
            valid_reader = host.start_reader(instance_id="valid", **options)
            valid_reader.wait_for_status(uses_agent=True, is_stale=True)
            assert valid_reader.get_epoch() == reader.get_epoch()
            wait_until(lambda: b"fenced of client" in host.agent.log_file.read_bytes(), "the agent's refusal")
            assert fenced_reader.get_epoch() == 0

        with contextlib.closing(send_hello(cluster, relay.port, credentials, instance_id="fenced")) as link:
            refusal = expect_event(link, "disconnect")
            assert refusal.code == "unavailable" and "is blocklisted" in refusal.message
        with contextlib.closing(send_hello(cluster, relay.port, credentials, instance_id="valid")) as link:
            expect_event(link, "heartbeat")


@pytest.mark.parametrize("cause", ["pause", "hold"])
def test_running_subscribers_learn_of_their_fences_during_a_hold(create_cluster, cause):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    cluster.add_relay("top", rack="north").start()
    with Host(cluster, "compute", "clustermapd-faults") as host, contextlib.ExitStack() as cleanup:
        cluster.apply_command(
            {"type": "agent.add", "host": "compute", "public_key": host.agent.public_key, "rack": "north"}
        )
        options = {"instance_id": "a", "program": READER}
        readers = {name: host.attach_client(name, **options) for name in ("kept", "revoked")}
        for name, socket_path in [("attached", None), ("direct", cluster.directory / "absent.sock")]:
            host.grant_client(name)
            readers[name] = host.start_reader(socket_path=socket_path, client_name=name, **options)
            readers[name].wait_for_status(is_stale=False)
        wait_until(lambda: cluster.members[0].get("/v1/agents").json["items"][0]["relay"] == "top", "the rack's relay")
        if cause == "pause":
            (process_id,) = cluster.members[0].find_process_ids("canary")
            os.kill(process_id, signal.SIGSTOP)
            cleanup.callback(os.kill, process_id, signal.SIGCONT)
        else:
            create_pool(cluster, "unchecked.index.abort")
            wait_for_hold(cluster, "p/pool/")
        epoch = cluster.apply_command({"type": "client.revoke", "name": "revoked"})["epoch"]
        for name in ("attached", "direct"):
            cluster.apply_command({"type": "blocklist.add", "client": name, "instance_id": "a"})
        for name in ("revoked", "attached", "direct"):
            readers[name].wait_for_status(is_denied=True)
            assert readers[name].get_epoch() < epoch
        readers["kept"].wait_for_status(uses_agent=True, is_denied=False)


def test_a_new_subscriber_gets_the_last_good_epoch_after_all_members_restart_in_a_hold(cluster, host):
    host.agent.stop()
    good_epoch = host.grant_client("vm")
    # The epoch before the write of the remaining pool has the deleted one, so the search must continue.
    create_pool(cluster, "unchecked.index.abort")
    create_pool(cluster, "other.unchecked.index.abort")
    for index in range(300):
        add_fence(cluster, f"during{index}")
    delete_pool(cluster, "unchecked.index.abort")
    restart_cluster(cluster)

    reader = host.start_reader(client_name="vm", program=READER, socket_path=host.agent.directory / "absent")
    reader.wait_for_epoch(good_epoch)
    assert reader.get_epoch() == good_epoch and reader.call_method("get_status")["is_stale"]
    wait_for_hold(cluster, "p/pool/")
    reader.wait_for_epoch(delete_pool(cluster, "other.unchecked.index.abort"))
    reader.wait_for_status(is_stale=False)
