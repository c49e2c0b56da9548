"""Barriers after an operator declares daemons stopped that still run, cut off from the map service."""

import pytest

from harness.agents import create_key_file
from object_store.store import SETTINGS, Store
from object_store.test_store_fencing import (
    NAME,
    cut_off_from_map,
    get_acting_daemons,
    mark_daemons,
    request_barrier,
    write_until_acknowledged,
)

TOTAL_ISOLATION = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no message reaches an acting set that is cut off from its peers too"
)


def restart_daemons(store, daemons):
    for daemon in daemons:
        daemon.kill()
    mark_daemons(store, "daemon.mark_down", daemons)
    store.start_daemons(daemons)


@pytest.mark.parametrize(
    "command_type, peer_state",
    [
        ("daemon.mark_lost", "running"),
        ("daemon.replace", "running"),
        ("daemon.remove", "running"),
        ("daemon.mark_lost", "restarted"),
        pytest.param("daemon.mark_lost", "unreachable", marks=TOTAL_ISOLATION),
    ],
)
def test_fenced_instance_cannot_write_after_a_successful_barrier(create_cluster, command_type, peer_state):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, flags=["nodown"], has_only_agents=True)
        primary, *_ = daemons = get_acting_daemons(store)
        with cut_off_from_map(daemons):
            if peer_state == "unreachable":
                store.network.isolate_daemons({daemon.id for daemon in daemons})
            if peer_state == "restarted":
                restart_daemons(store, [daemon for daemon in store.daemons if daemon not in daemons])
            epoch = store.apply_command("blocklist.add", client="vm", instance_id="fenced")
            mark_daemons(store, "daemon.mark_down", daemons)
            assert not request_barrier(store, epoch, 4000)["reached"]
            write_until_acknowledged(primary, "fenced")
            command = {"type": command_type, "force": True}
            if command_type == "daemon.replace":
                command["public_key"] = create_key_file(store.cluster.directory / "new.pem")
            store.apply_command("batch", commands=[command | {"id": daemon.id} for daemon in daemons])
            assert request_barrier(store, epoch, 50_000)["reached"]
            assert primary.write_object(NAME, "fenced") != {"result": {}}
