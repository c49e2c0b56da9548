"""Restores the map of a running store."""

import functools

from harness import restores, wait_until
from object_store.store import Client

# A daemon gives these only after it has handled the request's epoch.
MAP_ERRORS = ("the daemon is not the primary", "the PG is peering")


def save_backup(store):
    return restores.save_backup(store.cluster, store.cluster.directory / "map.backup")


def restore_map(store, backup_file):
    """Accepts the loss of the later epochs. The flag `pause` stays set."""
    restores.restore_cluster(store.cluster, "--file", backup_file)


def wait_for_restored_map(store):
    """Waits until each running daemon has handled the newest epoch, and fails if one serves a read under it.

    Until then a primary may serve by its earlier map, as in any outage of the map service.
    """
    request = {"type": "get", "name": store.names[0], "epoch": store.get_json("/v1/status")["epoch"]}

    def holds_epoch(daemon):
        response = daemon.send_request(**request)
        assert "result" not in response
        return response.get("error") in MAP_ERRORS

    for daemon in (daemon for daemon in store.daemons if daemon.process is not None):
        wait_until(functools.partial(holds_epoch, daemon), f"the restored map at daemon {daemon.id}")


def resume_io(store):
    store.client = Client(store, store.apply_command("flag.unset", flag="pause", scope="cluster"))
