"""Fenced writers and isolated daemons of the example store."""

import contextlib

from harness import wait_until

NAME = "object0"


def get_acting_daemons(store):
    return [store.daemons[daemon_id] for daemon_id in store.get_placement(NAME)["acting"]]


def mark_daemons(store, command_type, daemons):
    return store.apply_command("batch", commands=[{"type": command_type, "id": d.id, "force": True} for d in daemons])


def request_barrier(store, epoch, timeout_ms):
    return store.cluster.members[0].get(f"/v1/barrier?epoch={epoch}&timeout_ms={timeout_ms}").json


@contextlib.contextmanager
def cut_off_from_map(daemons):
    """The first is cut off last, because a primary that lacks the epoch of a replica would ask that one."""
    with contextlib.ExitStack() as stack:
        for daemon in reversed(daemons):
            stack.enter_context(daemon.map_route.cut_off())
        yield


def write_until_acknowledged(primary, instance_id):
    wait_until(lambda: primary.write_object(NAME, instance_id) == {"result": {}}, f"a write of instance {instance_id}")
