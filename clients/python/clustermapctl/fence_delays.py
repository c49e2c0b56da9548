"""Finds the time by which an outage has delayed a fence's commit, from which its TTL counts."""

from typing import Any

from clustermap import Client
from clustermapctl import epochs
from clustermapctl.undo_plan import parse_commands

# The controller confirms a fence after up to 2 s even without an outage.
_MAX_ORDINARY_DELAY_MS = 3000


def _read_confirmation_delay_ms(client: Client, version: int, end_index: int) -> int | None:
    """Returns None if no `blocklist.confirm` before `end_index` covers `version`."""
    for result in epochs.iterate_results(client, version, principal="@controller"):
        if result["log_index"] >= end_index:
            break
        if result["status"] != "applied":
            continue
        # Without its body, a result may be the confirmation, whose delay is then unknown.
        if (commands := parse_commands(result)) is None:
            return 0
        for command in commands:
            if command["type"] == "blocklist.confirm" and command["last_version"] >= version:
                return int(result["timestamp_ms"] - command["start_ms"])
    return None


def read_commit_delay_ms(client: Client, version: int, end_index: int, fence_commits: list[Any]) -> int:
    """For the fence that had `version` until the command at `end_index`, and a module that confirms fences.

    Returns an upper bound, or 0 if the delay is ordinary. `fence_commits`, of a dry run, has merged ranges, so it
    applies only if the audit trail no longer has the fence's command.
    """
    addition = epochs.find_result(client, version)
    delay_ms = _read_confirmation_delay_ms(client, version, end_index) if addition else None
    if delay_ms is None:
        # The module of release 0.4 stores no TTL, so its fences end at `expires_at_ms` and get no confirmation.
        if version <= client.read_json("/v1/upgrade").get("checkpoint_start_index", 0):
            return 0
        if addition:
            end_time_ms = (epochs.find_result(client, end_index) or addition)["timestamp_ms"]
            delay_ms = int(end_time_ms - addition["timestamp_ms"])
        else:
            delay_ms = int(next((item["delay_ms"] for item in fence_commits if item["last_version"] >= version), 0))
    return delay_ms if delay_ms > _MAX_ORDINARY_DELAY_MS else 0
