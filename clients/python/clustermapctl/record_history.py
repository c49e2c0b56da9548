"""The history of one record. A record's `version` names the command, and so the epoch, of its last write."""

import itertools
from collections.abc import Iterator
from typing import Any

from clustermap import Client, NotFoundError
from clustermap.transport import quote_segment
from clustermapctl import epochs
from clustermapctl.operation import Invocation, UsageError
from clustermapctl.record_names import RECORD_KINDS, format_changed_name, format_record_name
from clustermapctl.undo_plan import may_write_record


def _parse_identity(kind: str, words: list[str]) -> dict[str, str]:
    names = RECORD_KINDS[kind].identity_fields
    if kind == "blocklist":
        names = names[:1] if len(words) == 1 else names[1:]
    elif kind == "flag" and len(words) == 1:
        words = [*words, "cluster"]
    if len(words) != len(names):
        raise UsageError(f"expected `history {kind} {' '.join(names).upper()}`")
    return dict(zip(names, words))


def _find_current_item(client: Client, kind: str, identity: dict[str, str]) -> Any:
    path, _, filters, _ = RECORD_KINDS[kind]
    try:
        if "{" in path:
            return client.read_json(path.format_map({name: quote_segment(identity[name]) for name in identity}))["item"]
        items = client.read_list(path, {name: identity.get(name) for name in filters})["items"]
    except NotFoundError:
        return None
    record_name = format_record_name(kind, identity)
    return next((item for item in items if format_record_name(kind, item) == record_name), None)


def _describe_change(epoch: int, change: Any, result: Any) -> Any:
    author = {name: result[name] for name in ("log_index", "timestamp_ms", "principal")} if result else {}
    return {"epoch": epoch, **author, **change}


def _follow_versions(client: Client, kind: str, item: Any, key: str | None, lookback: int) -> Iterator[Any]:
    """Yields the write of `item` and the earlier ones, back to the creation or to the end of the retained history."""
    while item and (result := epochs.find_result(client, item.get("version", 0))):
        epoch, record_name = result["epoch"], format_record_name(kind, item)
        try:
            changes = epochs.read_epochs(client, epoch, epoch)[0]["changes"]
        except NotFoundError:
            return
        changes = [change for change in changes if change["kind"] == kind and change["item"]]
        # The key survives the rename of a pool.
        changes_by_name = {change["key"] if key else format_changed_name(change): change for change in changes}
        if (change := changes_by_name.get(key or record_name)) is None:
            return
        epochs.add_previous_items(client, [change], epoch - 1, lookback)
        yield _describe_change(epoch, change, result)
        item, key = change.get("previous_item"), change["key"]


def _iterate_replacements(client: Client, kind: str, lookback: int) -> Iterator[tuple[int, Any]]:
    """Yields the epoch and each change that replaced or deleted a record of `kind`, newest first for each key.

    An epoch that release 0.1 stored has no `previous_item`, so the record's preceding change supplies it.
    """
    incomplete_changes: dict[str, tuple[int, Any]] = {}
    for epoch, change in epochs.iterate_changes_backwards(client, client.get_status()["epoch"], lookback):
        if change["kind"] != kind:
            continue
        if (later := incomplete_changes.pop(change["key"], None)) and change["item"]:
            yield later[0], later[1] | {"previous_item": change["item"]}
        if "previous_item" not in change:
            incomplete_changes[change["key"]] = (epoch, change)
        elif change["previous_item"]:
            yield epoch, change


def _find_author(results: list[Any], change: Any) -> Any:
    """Returns the one of an epoch's `results` that can have made `change`, or None if that is ambiguous."""
    if change["item"]:
        return next((result for result in results if result["log_index"] == change["item"]["version"]), None)
    if len(results) > 1:
        results = [result for result in results if may_write_record(result, format_changed_name(change))]
    return results[0] if len(results) == 1 else None


def _iterate_changes(client: Client, kind: str, identity: dict[str, str], lookback: int) -> Iterator[Any]:
    if item := _find_current_item(client, kind, identity):
        yield from _follow_versions(client, kind, item, None, lookback)
        return
    record_name = format_record_name(kind, identity)
    for epoch, change in _iterate_replacements(client, kind, lookback):
        if format_record_name(kind, change["previous_item"]) == record_name:
            results = epochs.list_epoch_results(client, epoch, change["previous_item"]["version"])
            yield _describe_change(epoch, change, _find_author(results, change))
            yield from _follow_versions(client, kind, change["previous_item"], change["key"], lookback)
            return
    message = f"{record_name} does not exist, and none of the last {lookback} epochs (--lookback) has deleted it"
    raise NotFoundError({"error": {"code": "not_found", "message": message, "retryable": False}})


def get_history(invocation: Invocation) -> Any:
    options = invocation.options
    identity = _parse_identity(options.kind, options.name)
    changes = _iterate_changes(invocation.client, options.kind, identity, options.lookback)
    items = list(itertools.islice(changes, options.limit))
    is_complete = bool(items) and items[-1].get("previous_item", True) is None
    return {"record": format_record_name(options.kind, identity), "items": items, "complete": is_complete}
