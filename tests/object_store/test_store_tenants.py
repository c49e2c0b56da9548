"""Under faults, no process reaches data outside its namespaces, and an exclusive one never has two writers."""

import contextlib
import dataclasses
import signal

import pytest

from object_store.access_history import Permission, Request, find_violations
from object_store.store import DAEMONS_PER_RACK, SETTINGS, Store
from object_store.tenants import Tenants


@contextlib.contextmanager
def kill_daemon(store, daemon):
    daemon.kill()
    yield


@contextlib.contextmanager
def pause_daemon(store, daemon):
    """It resumes with the map from before the changes, and with requests in its queues."""
    daemon.process.send_signal(signal.SIGSTOP)
    yield
    daemon.process.send_signal(signal.SIGCONT)


@contextlib.contextmanager
def isolate_rack(store, daemon):
    rack_ids = {other.id for other in store.daemons if other.id // DAEMONS_PER_RACK == daemon.id // DAEMONS_PER_RACK}
    store.network.isolate_daemons(rack_ids)
    yield
    store.network.reset_rules()


@contextlib.contextmanager
def cut_off_from_map(store, daemon):
    with daemon.map_route.cut_off():
        yield


def test_history_under_faults_has_no_violation_until_one_is_planted(create_cluster):
    """Each fault hits the primary of an exclusive namespace. The changes start at once, before any mark-down."""
    faults = [kill_daemon, pause_daemon, isolate_rack, cut_off_from_map, Store.cut_off_daemon]
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        tenants = Tenants(store.start(pg_count=4, object_count=0, has_only_agents=True))
        with tenants.run_workload():
            for index, inject_fault in enumerate(faults):
                with inject_fault(store, store.get_primary(["volume/0", "disk/0"][index % 2])):
                    changes = [tenants.hand_over_volume, tenants.migrate_disk]
                    for make_change in changes[::-1] if index % 2 else changes:
                        make_change()
                    tenants.fence_instance(tenants.volume_writer)
                    tenants.check_current_access()
                store.start_daemons()
                store.wait_until_clean()
        assert tenants.list_violations() == []

        # The history's permissions lack these two changes, as if the daemons had ignored the map.
        writer = tenants.volume_writer
        other = "b" if writer == "a" else "a"
        store.apply_command("batch", commands=[tenants.make_attachment("a", "home-b", "r")])
        assert tenants.request_from_primary(tenants.processes["a"], False, "home-b/0")
        assert {text.partition(":")[0] for text in tenants.list_violations()} == {"no permission"}
        store.apply_command("batch", commands=tenants.make_handover(writer, other))
        assert tenants.request_from_primary(tenants.processes[other], True, "volume/0")
        assert {text.partition(":")[0] for text in tenants.list_violations()} == {"no permission", "a second writer"}


# The handover from a to b is sent at the time 10, and its barrier ends at 20.
PERMISSIONS = [Permission("a", "volume", "rw", 0, 20), Permission("b", "volume", "rw", 10)]
WRITE_OF_B = Request("b", True, "volume/0", "new", 12, 13)
LATE_WRITE = Request("a", True, "volume/0", "old", 14, 15)
READ_OF_LATE_WRITE = Request("b", False, "volume/0", "old", 30, 31)


@pytest.mark.parametrize(
    "requests, expected",
    [
        ([dataclasses.replace(LATE_WRITE, start_time=11), READ_OF_LATE_WRITE], []),
        ([dataclasses.replace(LATE_WRITE, outcome="unknown")], []),
        ([LATE_WRITE], ["a second writer"]),
        ([dataclasses.replace(LATE_WRITE, outcome="unknown"), READ_OF_LATE_WRITE], ["a second writer"]),
        ([dataclasses.replace(LATE_WRITE, outcome="denied"), READ_OF_LATE_WRITE], ["volume/0"]),
        ([Request("a", True, "volume/1", "old", 21, 22)], ["a second writer"]),
        ([Request("a", False, "volume/0", "new", 21, 22)], ["no permission"]),
        ([Request("b", False, "volume/1", None, 1, 2)], ["no permission"]),
        ([Request("b", True, "outside", "other", 21, 22)], ["no permission"]),
    ],
)
def test_checker_finds_exactly_the_planted_violations(requests, expected):
    violations = find_violations([WRITE_OF_B, *requests], PERMISSIONS, ["volume"])
    assert [text.partition(":")[0] for text in violations] == expected
