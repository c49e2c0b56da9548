"""Moves the PG of one object between daemons of the example store."""

import itertools

from harness import wait_until
from object_store.store import POOL_NAME

NAME = "object0"
INSTANCE_IDS = map(str, itertools.count())


def move_pg(store, daemon_ids):
    store.apply_command("override.set", pool=POOL_NAME, pg=0, daemons=daemon_ids)
    store.wait_until_clean()


def stop_daemons(store, *daemon_ids):
    for daemon_id in daemon_ids:
        store.daemons[daemon_id].kill()
    commands = [{"type": "daemon.mark_down", "id": daemon_id, "force": True} for daemon_id in daemon_ids]
    store.apply_command("batch", commands=commands)


def start_daemons(store, *daemon_ids):
    store.start_daemons([store.daemons[daemon_id] for daemon_id in daemon_ids])


def create_epoch(store):
    return store.apply_command("blocklist.add", client="vm", instance_id=next(INSTANCE_IDS))


def wait_for_checkpoint(store, replica_count=2):
    """Afterwards the acting copies have the same started_epoch, until the next epoch."""
    epoch, receiver_ids = create_epoch(store), set()

    def record_checkpoint(request, response):
        if request.get("started_epoch", 0) >= epoch and "result" in response:
            receiver_ids.add(request["receiver_id"])

    store.network.alter_response = record_checkpoint
    wait_until(lambda: len(receiver_ids) >= replica_count, "a checkpoint on each replica")
    store.network.reset_rules()
