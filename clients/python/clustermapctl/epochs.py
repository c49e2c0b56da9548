"""Reads the changes of past epochs together with the values that they replaced."""

from collections.abc import Iterator
from typing import Any

from clustermap import Client, NotFoundError, RefusedError
from clustermapctl.operation import Invocation, UsageError

DEFAULT_LOOKBACK = 10_000
_WINDOW_SIZE = 1000
_RESULT_PAGE_SIZE = 100
_PROBED_RESULT_COUNT = 10


def read_epochs(client: Client, first_epoch: int, last_epoch: int, **options: str | None) -> list[Any]:
    """Returns the inclusive range. A change has `previous_item` unless release 0.1 stored its epoch.

    `options` are `kind`, `name` and `pool_names` of /v1/epochs. They are omitted if the member's release lacks them.
    """
    items: list[Any] = []
    parameter_sets: list[dict[str, Any]] = [{"previous_items": True, **options}, {"previous_items": True}, {}]
    while first_epoch <= last_epoch:
        limit = min(_WINDOW_SIZE, last_epoch + 1 - first_epoch)
        parameters = {"since": first_epoch, "limit": limit, "changes": True, "min_epoch": last_epoch}
        try:
            page = client.read_json("/v1/epochs", parameters | parameter_sets[0])
        except RefusedError as error:
            del parameter_sets[0]
            if error.code != "invalid_parameter" or not parameter_sets:
                raise
            continue
        if int(page["next_cursor"]) == first_epoch:
            break
        items += page["items"]
        first_epoch = int(page["next_cursor"])
    return items


def read_current_epoch(client: Client) -> int:
    """Returns an epoch that has every acknowledged command."""
    return int(client.read_json("/v1/flags", {"limit": 1, "consistency": "linearizable"})["epoch"])


def find_first_searched_epoch(client: Client, last_epoch: int, lookback: int) -> int:
    return max(last_epoch + 1 - lookback, _get_oldest_epoch(client))


def iterate_changes_backwards(
    client: Client, last_epoch: int, lookback: int, **options: str | None
) -> Iterator[tuple[int, Any]]:
    """Yields the epoch and each change of the retained ones among the `lookback` epochs up to `last_epoch`."""
    oldest_epoch = find_first_searched_epoch(client, last_epoch, lookback)
    for window_end in range(last_epoch, oldest_epoch - 1, -_WINDOW_SIZE):
        while True:
            try:
                epochs = read_epochs(client, max(oldest_epoch, window_end + 1 - _WINDOW_SIZE), window_end, **options)
                break
            except NotFoundError:
                # Trimming has advanced meanwhile.
                oldest_epoch = max(oldest_epoch + 1, _get_oldest_epoch(client))
                if oldest_epoch > window_end:
                    return
        yield from ((epoch["epoch"], change) for epoch in reversed(epochs) for change in epoch["changes"])


def _get_oldest_epoch(client: Client) -> int:
    return int(client.read_json("/v1/epochs", {"limit": 1}).get("oldest_epoch", 1))


def add_previous_items(client: Client, changes: list[Any], epoch: int, lookback: int) -> None:
    """Gives each change that lacks `previous_item` the record's value in `epoch`, if an earlier change shows it."""
    pending_changes = {change["key"]: change for change in changes if "previous_item" not in change}
    if not pending_changes:
        return
    reached_epoch = epoch + 1
    for reached_epoch, earlier_change in iterate_changes_backwards(client, epoch, lookback):
        if change := pending_changes.pop(earlier_change["key"], None):
            change["previous_item"] = earlier_change["item"]
        if not pending_changes:
            return
    if reached_epoch == 1:
        for change in pending_changes.values():
            change["previous_item"] = None


def diff_epochs(invocation: Invocation) -> Any:
    client, options = invocation.client, invocation.options
    from_epoch, to_epoch = options.from_epoch, options.to_epoch or client.get_status()["epoch"]
    if from_epoch > to_epoch:
        raise UsageError(f"FROM_EPOCH {from_epoch} is greater than TO_EPOCH {to_epoch}")
    is_stale = client.get_epoch(to_epoch)["stale"]
    changes: dict[str, Any] = {}
    for since in range(from_epoch + 1, to_epoch + 1, _WINDOW_SIZE):
        for epoch in read_epochs(client, since, min(to_epoch, since + _WINDOW_SIZE - 1)):
            for change in epoch["changes"]:
                changes.setdefault(change["key"], change).update(operation=change["operation"], item=change["item"])
    add_previous_items(client, list(changes.values()), from_epoch, options.lookback)
    differences = [change for _, change in sorted(changes.items()) if not is_unchanged(change)]
    return {"from_epoch": from_epoch, "to_epoch": to_epoch, "stale": is_stale, "changes": differences}


def is_unchanged(change: Any) -> bool:
    if "previous_item" not in change:
        return False
    return {**(change["previous_item"] or {}), "version": 0} == {**(change["item"] or {}), "version": 0}


def find_result(client: Client, log_index: int) -> Any:
    """Returns the entry of the audit trail, or None if it is not retained."""
    entries = client.list_commands(since=log_index, limit=1)["items"]
    return entries[0] if entries and entries[0]["log_index"] == log_index else None


def iterate_results(client: Client, first_log_index: int, **filters: str) -> Iterator[Any]:
    """Yields the audit trail up to at least the last command that was acknowledged before the call."""
    parameters: dict[str, Any] = {"since": first_log_index, "limit": _WINDOW_SIZE, "consistency": "linearizable"}
    while parameters["since"] is not None:
        page = client.read_json("/v1/commands", parameters | filters)
        yield from page["items"]
        parameters["since"] = page["next_cursor"]


def list_epoch_results(client: Client, epoch: int, earlier_log_index: int, later_log_index: int = 0) -> list[Any]:
    """Returns the retained commands that may have changed `epoch`. None of them precedes `earlier_log_index`.

    `later_log_index`, if known, is in `epoch` or later, and shortens the search.
    """

    def read_applied_results(since: int, limit: int) -> tuple[list[Any], int | None]:
        page = client.list_commands(since=since, limit=limit)
        next_index = None if page["next_cursor"] is None else int(page["next_cursor"])
        return [entry for entry in page["items"] if entry["status"] == "applied"], next_index

    # A binary search that keeps every applied command before `low` in an earlier epoch.
    low = earlier_log_index
    high = later_log_index or client.list_commands(order="desc", limit=1)["items"][0]["log_index"]
    while high - low > _RESULT_PAGE_SIZE:
        middle = (low + high) // 2
        results, _ = read_applied_results(middle, _PROBED_RESULT_COUNT)
        low, high = (middle, high) if results and results[0]["epoch"] < epoch else (low, middle)
    epoch_results: list[Any] = []
    since: int | None = low
    while since is not None:
        results, since = read_applied_results(since, _RESULT_PAGE_SIZE)
        epoch_results += [entry for entry in results if entry["epoch"] == epoch]
        if results and results[-1]["epoch"] > epoch:
            break
    # A command without effect has the current epoch, however much later it is applied.
    return [result for result in epoch_results if result.get("has_published_writes", True)]
