"""A command deletes only as many overrides as one request can, and the controller deletes the rest in later epochs."""

import time
from typing import Any

from clustermap import Client
from clustermapctl import epochs
from clustermapctl.operation import UsageError

_TIMEOUT_S = 60
_POLL_INTERVAL_S = 0.5


def _list_cleanup_changes(client: Client, first_epoch: int) -> dict[str, list[tuple[int, Any]]]:
    """By key, returns the epoch and the change of each step of a pool's first cleanup from `first_epoch` on."""
    changes_by_key: dict[str, list[tuple[int, Any]]] = {}
    for entry in epochs.read_epochs(client, first_epoch, epochs.read_current_epoch(client), kind="pool_cleanup"):
        for change in entry["changes"]:
            if change["kind"] == "pool_cleanup":
                steps = changes_by_key.setdefault(change["key"], [])
                steps += [(entry["epoch"], change)] if not steps or steps[-1][1]["item"] else []
    return changes_by_key


def _select_own_cleanups(client: Client, result: Any) -> list[list[tuple[int, Any]]]:
    cleanups = []
    for steps in _list_cleanup_changes(client, result["epoch"]).values():
        item, previous = steps[0][1]["item"], steps[0][1].get("previous_item")
        # No command affects the overrides of a deleted pool, whose name is "#ID".
        if (pool_name := (item or previous)["pool"]).startswith("#"):
            continue
        if previous:
            raise UsageError(
                f"the controller was deleting overrides of pool {pool_name} for an earlier command, so it is unknown "
                f"which of them command {result['log_index']} has deleted"
            )
        if item["version"] == result["log_index"]:
            cleanups.append(steps)
    return cleanups


def read_deferred_deletions(client: Client, result: Any) -> list[Any]:
    """Waits for the cleanups that the command of `result` has started, and returns their changes of overrides."""
    deadline = time.monotonic() + _TIMEOUT_S
    while (cleanups := _select_own_cleanups(client, result)) and any(steps[-1][1]["item"] for steps in cleanups):
        if time.monotonic() >= deadline:
            raise UsageError(f"the controller is still deleting overrides for command {result['log_index']}; repeat it")
        time.sleep(_POLL_INTERVAL_S)
    deletions = []
    for (_, first_change), *later_steps in cleanups:
        for epoch, change in later_steps:
            writer = change["item"] and epochs.find_result(client, change["item"]["version"])
            if writer and writer["principal"] != "@controller":
                raise UsageError(f"command {writer['log_index']} may have deleted the same overrides in epoch {epoch}")
            deletions += [
                deletion
                for deletion in epochs.read_epochs(client, epoch, epoch, kind="override")[0]["changes"]
                if deletion["kind"] == "override" and deletion["item"] is None and deletion["previous_item"]
                if deletion["previous_item"]["pool"] == first_change["item"]["pool"]
            ]
    return deletions
