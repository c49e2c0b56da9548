"""Finds the steps of `apply` that would revert a revocation, because the file is older than it."""

from collections.abc import Iterator
from typing import Any

from clustermap import Client, RefusedError
from clustermapctl import epochs
from clustermapctl.operation import UsageError
from clustermapctl.record_names import format_record_name
from clustermapctl.state_file import State
from clustermapctl.state_plan import Step

_KINDS_BY_TYPE = {"client.grant": "client", "agent.add": "agent", "relay.add": "relay"}


def _list_credentials(kind: str, fields: Any) -> set[str]:
    """`fields` is an item, a command or None. The certificate of a relay is admitted by its name."""
    if not fields:
        return set()
    return set(fields["public_keys"]) if kind == "client" else {fields["public_key" if kind == "agent" else "name"]}


def _iterate_past_changes(client: Client, kinds: set[str], last_epoch: int) -> Iterator[tuple[int, Any]]:
    for kind in sorted(kinds):
        for epoch, change in epochs.iterate_changes_backwards(client, last_epoch, epochs.DEFAULT_LOOKBACK, kind=kind):
            if change["kind"] == kind and change.get("previous_item"):
                yield epoch, change


def mark_reverted_revocations(client: Client, steps: list[Step], items: State, is_confirmed: bool) -> list[Step]:
    """Returns `steps`, in which those need a confirmation. `items` are those of the map.

    Raises UsageError if one would admit the instances that an assignment has fenced.
    """
    added_credentials: dict[str, set[str]] = {}
    for step in steps:
        if kind := _KINDS_BY_TYPE.get(step.command["type"], ""):
            current = items[kind].get(step.record_name)
            if credentials := _list_credentials(kind, step.command) - _list_credentials(kind, current):
                added_credentials[step.record_name] = credentials
    if not added_credentials:
        return steps
    warnings: dict[str, str] = {}
    last_epoch = epochs.read_current_epoch(client)
    try:
        for epoch, change in _iterate_past_changes(client, {name.split()[0] for name in added_credentials}, last_epoch):
            kind, previous = change["kind"], change["previous_item"]
            name = format_record_name(kind, previous)
            removed_credentials = _list_credentials(kind, previous) - _list_credentials(kind, change["item"])
            if removed_credentials.isdisjoint(added_credentials.get(name, ())):
                continue
            if change["item"] is None and previous.get("instance_ids") is not None and name not in items[kind]:
                raise UsageError(
                    f"{name} was revoked with its assignment in epoch {epoch}, so its old key would admit the fenced "
                    "instances; give it a new key, or remove it from the file"
                )
            warnings.setdefault(name, f"the file admits a credential of {name} again that epoch {epoch} has revoked")
        is_history_complete = epochs.find_first_searched_epoch(client, last_epoch, epochs.DEFAULT_LOOKBACK) <= 1
    except RefusedError as error:
        if error.code != "forbidden":
            raise
        is_history_complete = False

    def mark_step(step: Step) -> Step:
        if warning := warnings.get(step.record_name):
            return step._replace(warning="; ".join(filter(None, [step.warning, warning])), needs_confirmation=True)
        name = step.record_name
        is_created = name in added_credentials and name not in items[name.split()[0]]
        if is_created and not is_history_complete and not is_confirmed:
            # The service knows whether the record may have been removed before the searched epochs.
            return step._replace(command=step.command | {"if_not_removed_after": 0})
        return step

    return list(map(mark_step, steps))
