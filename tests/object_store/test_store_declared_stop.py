"""Barriers after an operator declares daemons stopped that still run, cut off from the map service."""

import os
import signal
from concurrent import futures

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise
from object_store.store import SETTINGS, Store
from object_store.fencing_support import (
    NAME,
    cut_off_from_map,
    get_acting_daemons,
    mark_daemons,
    request_barrier,
    write_until_acknowledged,
)


def restart_daemons(store, daemons):
    for daemon in daemons:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", daemons)
    store.start_daemons(daemons)


def wait_for_barrier_answer(store, epoch, timeout_ms):
    def get_answer():
        barrier = request_barrier(store, epoch, timeout_ms)
        return barrier if "reached" in barrier else None

    return wait_until(get_answer, "an answer of the gateway")


def try_fenced_write(primary):
    return primary.write_object(NAME, "fenced") == {"result": {}}


def stop_unrelated_daemons(store, acting_daemons, daemon_count):
    """Returns once `acting_daemons` hold the mark-downs."""
    daemons = [daemon for daemon in store.daemons if daemon not in acting_daemons][:daemon_count]
    for daemon in daemons:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", daemons)
    assert request_barrier(store, store.get_json("/v1/daemons")["epoch"], 50_000)["reached"]


@pytest.mark.parametrize(
    "command_type, peer_state",
    [
        ("daemon.mark_lost", "running"),
        ("daemon.replace", "running"),
        ("daemon.remove", "running"),
        ("daemon.confirm_stopped", "running"),
        ("daemon.confirm_stopped", "unreachable"),
        ("daemon.confirm_stopped", "unknown_address"),
        ("daemon.mark_lost", "restarted"),
        ("daemon.mark_lost", "unreachable"),
        ("daemon.mark_lost", "unreachable_or_down"),
        ("daemon.replace", "unknown_address"),
    ],
)
def test_fenced_instance_cannot_write_after_a_successful_barrier(create_cluster, command_type, peer_state):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = daemons = get_acting_daemons(store)
        if peer_state == "unknown_address":
            daemons += [daemon for daemon in store.daemons if daemon not in daemons][:2]
        if peer_state == "unreachable_or_down":
            stop_unrelated_daemons(store, daemons, 3)
        with cut_off_from_map(daemons):
            if peer_state == "restarted":
                restart_daemons(store, [daemon for daemon in store.daemons if daemon not in daemons])
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            assert not request_barrier(store, epoch, 4000)["reached"]
            write_until_acknowledged(primary, "fenced")
            ids = {daemon.id for daemon in daemons}
            if peer_state in ("unreachable", "unreachable_or_down"):
                store.network.isolate_daemons(ids)
            if peer_state == "unknown_address":
                store.network.is_held = lambda call: call.get("sender_id") in ids and call["receiver_id"] not in ids
            command = {"type": command_type, "force": True}
            if command_type == "daemon.replace":
                command["public_key"] = create_key_file(store.cluster.directory / "new.pem")
            commands = [command | {"id": daemon.id} for daemon in daemons]
            if command_type == "daemon.confirm_stopped":
                for entry in commands:
                    entry["up_from_epoch"] = store.get_json(f"/v1/daemons/{entry['id']}")["item"]["up_from_epoch"]
            store.apply_command("batch", commands=commands)
            assert request_barrier(store, epoch, 50_000)["reached"]
            check_promise(not try_fenced_write(primary), "the fenced instance wrote")


@pytest.mark.parametrize("command_type", ["daemon.mark_lost", "daemon.replace", "daemon.remove"])
def test_only_force_declares_an_isolated_majority_stopped_and_any_contact_stops_it(create_cluster, command_type):
    """That majority cannot tell its isolation from a loss of quorum, so it serves until then."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        store.apply_command("feature.require", feature="tombstones")
        primary, *_ = daemons = get_acting_daemons(store)
        daemons += [daemon for daemon in store.daemons if daemon not in daemons][:2]
        command = {"type": command_type}
        if command_type == "daemon.replace":
            command["public_key"] = create_key_file(store.cluster.directory / "new.pem")
        batch = {"type": "batch", "commands": [command | {"id": daemon.id} for daemon in daemons]}
        with cut_off_from_map(daemons):
            store.network.isolate_daemons({daemon.id for daemon in daemons})
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            mark_daemons(store, "daemon.mark_out", daemons)
            write_until_acknowledged(primary, "fenced")
            assert store.cluster.members[0].send_command(batch).json["error"]["code"] == "unsafe_change"
            assert not request_barrier(store, epoch, 4000)["reached"]
            store.cluster.apply_command(batch | {"force": True})
            store.network.reset_rules()
            assert request_barrier(store, epoch, 50_000)["reached"]
            assert not try_fenced_write(primary)


def test_one_peer_of_this_release_stops_a_confirmed_process_among_peers_written_for_0_5(create_cluster):
    """Those answer it as they answer a process that is only marked down, so its confirmation needs `force`."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = daemons = get_acting_daemons(store)
        old_ids = {daemon.id for daemon in store.daemons if daemon not in daemons}

        def hide_confirmed_stop(request, response):
            if request["type"] == "heartbeat" and request["receiver_id"] in old_ids and "result" in response:
                response["result"]["is_sender_stopped"] = False

        store.network.alter_response = hide_confirmed_stop
        store.network.is_acknowledged_and_dropped = lambda request: request["type"] == "declare_stopped"
        with cut_off_from_map(daemons):
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            write_until_acknowledged(primary, "fenced")
            ids = " ".join(str(daemon.id) for daemon in daemons)
            Clustermapctl(store.cluster).run_command(f"daemon confirm-stopped {ids} --force --yes")
            assert request_barrier(store, epoch, 50_000)["reached"]
            assert not any("lost_epoch" in item for item in store.get_json("/v1/daemons")["items"])

            old_ids.pop()
            wait_until(lambda: "declares this process stopped" in str(primary.write_object(NAME, "fenced")), "the stop")


@pytest.mark.parametrize("command_type", ["daemon.mark_lost", "daemon.remove"])
def test_barrier_outlasts_the_heartbeat_answers_of_daemons_that_get_the_declaration_late(create_cluster, command_type):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = daemons = get_acting_daemons(store)
        lagging_daemons = [daemon for daemon in store.daemons if daemon not in daemons][:2]
        with cut_off_from_map(daemons):
            store.network.isolate_daemons({daemon.id for daemon in daemons + lagging_daemons})
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            wait_until(lambda: not request_barrier(store, epoch, 500)["pending_daemons"], "the confirmations")
            with cut_off_from_map(lagging_daemons):
                last_epoch = mark_daemons(store, command_type, daemons)
                assert not request_barrier(store, epoch, 4000)["reached"]
                os.kill(store.cluster.members[0].find_process_ids("gateway")[0], signal.SIGKILL)
                assert not wait_for_barrier_answer(store, epoch, 4000)["reached"]
                write_until_acknowledged(primary, "fenced")
            wait_until(lambda: not request_barrier(store, last_epoch, 100)["pending_daemons"], "the declaration")
            store.network.isolate_daemons({daemon.id for daemon in daemons})
            assert request_barrier(store, epoch, 50_000)["reached"]
            assert primary.write_object(NAME, "fenced") != {"result": {}}


def test_barrier_fails_if_daemons_join_a_lost_minority_after_they_confirmed_the_fence(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        daemons = get_acting_daemons(store)
        confirmed_daemons = [daemon for daemon in store.daemons if daemon not in daemons][:2]
        with cut_off_from_map(daemons):
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            wait_until(lambda: not request_barrier(store, epoch, 500)["pending_daemons"], "the confirmations")
            with cut_off_from_map(confirmed_daemons):
                mark_daemons(store, "daemon.mark_lost", daemons)
                barrier = request_barrier(store, epoch, 4000)
                assert not barrier["reached"]
                assert barrier["unconfirmed_down_daemons"] == sorted(daemon.id for daemon in daemons)
            assert request_barrier(store, epoch, 50_000)["reached"]


def test_lost_acting_set_that_is_a_majority_of_its_stale_map_stops_at_its_first_contact(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = daemons = get_acting_daemons(store)
        returning_daemons = [daemon for daemon in store.daemons if daemon not in daemons][:3]
        mark_daemons(store, "daemon.mark_out", returning_daemons)
        stop_unrelated_daemons(store, daemons, 3)
        with cut_off_from_map(daemons):
            store.network.isolate_daemons({daemon.id for daemon in daemons})
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            store.start_daemons(returning_daemons)
            mark_daemons(store, "daemon.mark_down", daemons)
            mark_daemons(store, "daemon.mark_lost", daemons)
            store.network.reset_rules()
            assert request_barrier(store, epoch, 50_000)["reached"]
            assert not try_fenced_write(primary)


def test_barrier_succeeds_after_a_stopped_majority_is_marked_lost(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"])
        daemons = store.daemons[:5]
        for daemon in daemons:
            daemon.kill()
        mark_daemons(store, "daemon.mark_down", daemons)
        mark_daemons(store, "daemon.mark_lost", daemons)
        epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
        assert request_barrier(store, epoch, 4000)["reached"]


def test_successive_declarations_do_not_starve_a_barrier_whose_pgs_have_peered(create_cluster):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store, futures.ThreadPoolExecutor(1) as executor:
        store.start(pg_count=1, flags=["nodown"])
        acting_daemons = get_acting_daemons(store)
        stop_unrelated_daemons(store, acting_daemons, 4)
        first_daemon, *later_daemons = [daemon for daemon in store.daemons if daemon not in acting_daemons][:4]
        epoch = mark_daemons(store, "daemon.mark_lost", [first_daemon])
        barrier = executor.submit(request_barrier, store, epoch, 50_000)
        # Each declaration gives its process 3 s to stop, which exceeds the interval between them.
        for daemon in later_daemons:
            futures.wait([barrier], timeout=2.5)
            mark_daemons(store, "daemon.mark_lost", [daemon])
        assert barrier.result(timeout=2.5)["reached"]
