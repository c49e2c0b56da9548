"""Restores the map of a running store."""

from harness import restores
from object_store.store import Client


def save_backup(store):
    return restores.save_backup(store.cluster, store.cluster.directory / "map.backup")


def restore_map(store, backup_file):
    """Accepts the loss of the later epochs. The flag `pause` stays set."""
    restores.restore_cluster(store.cluster, "--file", backup_file)


def resume_io(store):
    store.client = Client(store, store.apply_command("flag.unset", flag="pause", scope="cluster"))
