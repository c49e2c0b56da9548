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

# The names of these records may contain that of a pool, which can change.
_POOL_NAMED_KINDS = ("pool", "override", "attribute", "flag")


def _parse_identity(kind: str, words: list[str]) -> dict[str, str]:
    names = RECORD_KINDS[kind].identity_fields
    if kind == "blocklist":
        names = names[:1] if len(words) == 1 else names[1:]
    elif kind == "flag" and len(words) == 1:
        words = [*words, "cluster"]
    if len(words) != len(names):
        raise UsageError(f"expected `history {kind} {' '.join(names).upper()}`")
    return dict(zip(names, words))


def _read_current_item(client: Client, kind: str, identity: dict[str, str]) -> tuple[Any, Any]:
    """Returns the item or None, and the response."""
    path, filters = RECORD_KINDS[kind].path, RECORD_KINDS[kind].filters
    try:
        if "{" in path:
            response = client.read_json(path.format_map({name: quote_segment(identity[name]) for name in identity}))
            return response["item"], response
        response = client.read_list(path, {name: identity.get(name) for name in filters})
    except NotFoundError as error:
        return None, error.response
    record_name = format_record_name(kind, identity)
    return next((item for item in response["items"] if format_record_name(kind, item) == record_name), None), response


def _list_authors(client: Client, epoch: int, change: Any) -> list[Any]:
    """Returns the results of the commands that can have contributed to `change`, the net effect of `epoch`."""
    item, previous_item = change["item"] or {}, change.get("previous_item") or {}
    results = epochs.list_epoch_results(client, epoch, previous_item.get("version") or 1, item.get("version", 0))
    names = {format_record_name(change["kind"], fields) for fields in (item, previous_item) if fields}
    if item:
        results = [result for result in results if result["log_index"] <= item["version"]]
    return [
        result
        for result in results
        if len(results) == 1
        or result["log_index"] == item.get("version")
        or any(may_write_record(result, name) for name in names)
    ]


def _describe_change(client: Client, epoch: int, change: Any) -> Any:
    """`commands` is present if several commands can have contributed, and `principal` if they all have the same."""
    results = _list_authors(client, epoch, change)
    authors = [{name: result[name] for name in ("log_index", "timestamp_ms", "principal")} for result in results]
    row: dict[str, Any] = {"epoch": epoch, **(authors[-1] if authors else {}), **change}
    if len(authors) > 1:
        row["commands"] = authors
    if len({author["principal"] for author in authors}) > 1:
        del row["principal"]
    return row


def _find_write(client: Client, kind: str, epoch: int, item: Any, key: str | None) -> Any:
    """Returns the change that wrote `item`, with the pool names of `epoch`. Without `key`, `item` has current ones."""
    try:
        entries = epochs.read_epochs(client, epoch, epoch, kind=kind, pool_names="epoch" if key else "current")
    except NotFoundError:
        return None
    for change in (change for entry in entries for change in entry["changes"] if change["item"]):
        # The key survives the rename of a pool.
        if change["key"] == key:
            return change
        if not key and change["kind"] == kind and format_changed_name(change) == format_record_name(kind, item):
            return _find_write(client, kind, epoch, item, change["key"])
    return None


def _follow_versions(client: Client, kind: str, item: Any, key: str | None, lookback: int) -> Iterator[Any]:
    """Yields the write of `item` and the earlier ones, back to the creation or to the end of the retained history."""
    while item and (result := epochs.find_result(client, item.get("version", 0))):
        epoch = result["epoch"]
        if (change := _find_write(client, kind, epoch, item, key)) is None:
            return
        epochs.add_previous_items(client, [change], epoch - 1, lookback)
        yield _describe_change(client, epoch, change)
        item, key = change.get("previous_item"), change["key"]


def _iterate_replacements(changes: Iterator[tuple[int, Any]], kind: str) -> Iterator[tuple[int, Any]]:
    """Yields the epoch and each change that replaced or deleted a record of `kind`, newest first for each key.

    An epoch that release 0.1 stored has no `previous_item`, so the record's preceding change supplies it.
    """
    incomplete_changes: dict[str, tuple[int, Any]] = {}
    for epoch, change in changes:
        if change["kind"] != kind:
            continue
        if (later := incomplete_changes.pop(change["key"], None)) and change["item"]:
            yield later[0], later[1] | {"previous_item": change["item"]}
        if "previous_item" not in change:
            incomplete_changes[change["key"]] = (epoch, change)
        elif change["previous_item"]:
            yield epoch, change


def _is_creation(row: Any) -> bool:
    return row.get("previous_item", True) is None


class _HistorySearch:
    """Finds the records that have had one name. An earlier one must have lost it in the last `lookback` epochs."""

    def __init__(self, client: Client, kind: str, record_name: str, current_epoch: int, lookback: int) -> None:
        self._client, self._kind, self._record_name, self._lookback = client, kind, record_name, lookback
        self.first_epoch = epochs.find_first_searched_epoch(client, current_epoch, lookback)
        self._last_epoch = current_epoch
        self._name_filter: str | None = None
        self._visited_changes: set[tuple[int, str]] = set()

    def iterate_rows(self, current_item: Any) -> Iterator[Any]:
        rows = _follow_versions(self._client, self._kind, current_item, None, self._lookback)
        if current_item is None:
            rows = self._iterate_previous_record()
        while True:
            row = None
            for row in rows:
                self._visited_changes.add((row["epoch"], row["key"]))
                # While a renamed pool had its former name, another record can have had this one.
                if format_changed_name(row) == self._record_name:
                    self._last_epoch = row["epoch"]
                if self._kind not in _POOL_NAMED_KINDS:
                    self._name_filter = row.get("name")
                yield row
            if row is None or not _is_creation(row):
                return
            rows = self._iterate_previous_record()

    def _iterate_previous_record(self) -> Iterator[Any]:
        # Only the current names identify a renamed pool, and only those of the epoch a deleted one.
        modes = ("epoch", "current") if self._kind in ("override", "attribute", "flag") else ("epoch",)
        if removals := [removal for pool_names in modes if (removal := self._find_removal(pool_names))]:
            epoch, change = max(removals, key=lambda removal: removal[0])
            yield _describe_change(self._client, epoch, change)
            item = change["previous_item"]
            yield from _follow_versions(self._client, self._kind, item, change["key"], self._lookback)

    def _find_removal(self, pool_names: str) -> tuple[int, Any] | None:
        options = {"kind": self._kind, "name": self._name_filter, "pool_names": pool_names}
        epoch_count = self._last_epoch + 1 - self.first_epoch
        changes = epochs.iterate_changes_backwards(self._client, self._last_epoch, epoch_count, **options)
        for epoch, change in _iterate_replacements(changes, self._kind):
            had_name = format_record_name(self._kind, change["previous_item"]) == self._record_name
            is_removal = change["item"] is None or self._kind == "pool"
            if had_name and is_removal and (epoch, change["key"]) not in self._visited_changes:
                return epoch, change
        return None


def get_history(invocation: Invocation) -> Any:
    client, options = invocation.client, invocation.options
    identity = _parse_identity(options.kind, options.name)
    record_name = format_record_name(options.kind, identity)
    item, response = _read_current_item(client, options.kind, identity)
    # A member that lags behind the first one would omit changes or their authors.
    client.min_epoch = response["epoch"]
    search = _HistorySearch(client, options.kind, record_name, response["epoch"], options.lookback)
    rows = list(itertools.islice(search.iterate_rows(item), options.limit + 1))
    if not rows and item is None:
        message = (
            f"{record_name} does not exist, and none of the last {options.lookback} epochs (--lookback) has deleted it"
        )
        error = {"code": "not_found", "message": message, "retryable": False}
        raise NotFoundError({"stale": response["stale"], "error": error})
    return {
        "record": record_name,
        "stale": response["stale"],
        "items": rows[:options.limit],
        "complete": 0 < len(rows) <= options.limit and _is_creation(rows[-1]),
        "first_searched_epoch": search.first_epoch,
    }
