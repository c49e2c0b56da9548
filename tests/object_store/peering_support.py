"""Moves the PG of one object between daemons of the example store."""

import itertools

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
