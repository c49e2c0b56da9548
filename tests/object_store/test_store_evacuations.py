"""Under faults, no write follows the successful wait for a fence or a migration, and every view of the map is right."""

import contextlib
import copy
from dataclasses import replace

from object_store.access_history import Request
from object_store.evacuation_history import CHECKS, MapObservation, find_violations
from object_store.evacuations import VM_NAMES, ControlPlane
from object_store.store import SETTINGS, Store
from object_store.test_store_tenants import cut_off_from_map, pause_daemon


@contextlib.contextmanager
def kill_leader(store, _):
    leader = store.cluster.wait_for_leader()
    leader.kill()
    yield
    leader.start()


def add_late_write(history):
    permission = next(entry for entry in history.permissions if entry.process in history.fence_epochs)
    time = permission.end_time + 0.001
    history.requests.append(Request(permission.process, True, f"{permission.namespace}/late", "late", time, time))


def repeat_snapshot_id(history):
    history.allocations.append(replace(history.allocations[0], request_id="other"))


def lower_snapshot_id(history):
    last = history.allocations[-1]
    history.allocations.append(replace(last, request_id="other", snapshot_id=0, start_time=last.end_time + 1))


def change_filtered_record(history):
    epochs = {observation.epoch for observation in history.whole_maps}
    observations = next(entry for entry in history.filtered_maps.values() if entry[-1].epoch in epochs)
    observations[-1] = replace(observations[-1], digest="other")


def repeat_filtered_epoch(history):
    observations = next(iter(history.filtered_maps.values()))
    observations.append(observations[-1])


def deliver_fence_epoch(history):
    instance, epoch = next(iter(history.fence_epochs.items()))
    digests = [observation.digest for observation in history.whole_maps if observation.epoch == epoch]
    history.filtered_maps[instance].append(MapObservation(epoch, "".join(digests)))


def drop_denial(history):
    history.denied_instances.pop()


def drop_watched_change(history):
    history.watched_changes.pop()


def show_other_tenant(history):
    history.watched_changes.append(("client", "red-vm", None))


CORRUPTIONS = {
    "check_store_requests": [add_late_write],
    "check_snapshot_ids": [repeat_snapshot_id, lower_snapshot_id],
    "check_filtered_maps": [change_filtered_record, repeat_filtered_epoch],
    "check_denials": [deliver_fence_epoch, drop_denial],
    "check_scoped_watch": [drop_watched_change, show_other_tenant],
}


def test_history_under_faults_passes_each_check_until_it_is_corrupted(create_cluster):
    """A daemon's fault hits the primary of the VM, and its fence starts at once, before any mark-down."""
    rounds = [(cut_off_from_map, "host"), (kill_leader, "site"), (pause_daemon, "site")]
    with Store(create_cluster(member_count=3, settings=SETTINGS)) as store:
        sites = ["east", "west", "north"]
        store.start(pg_count=2, object_count=0, has_only_agents=True, rack_sizes=[2] * 3, sites=sites)
        with ControlPlane(store) as control_plane:
            control_plane.start()
            for index, (inject_fault, kind) in enumerate(rounds):
                name = VM_NAMES[index % 2]
                with inject_fault(store, store.get_primary(f"{name}/0")):
                    control_plane.evacuate_host(name, kind)
                    control_plane.change_tenant_records()
                    control_plane.migrate_vm(name)
                store.start_daemons()
                store.wait_until_clean()
            control_plane.wait_for_denials()
    history = control_plane.history
    assert find_violations(history) == {}

    assert CORRUPTIONS.keys() == {check.__name__ for check in CHECKS}
    for check_name, corruptions in CORRUPTIONS.items():
        for corrupt_history in corruptions:
            corrupted = copy.deepcopy(history)
            corrupt_history(corrupted)
            assert find_violations(corrupted).keys() == {check_name}, corrupt_history.__name__
