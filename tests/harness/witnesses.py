"""Proofs for the failure reports of scripted daemons."""

from collections.abc import Mapping
from typing import Any

from harness.cluster import Member
from harness.waiting import wait_until


def wait_for_witnesses(member: Member, witness_count: int) -> Any:
    """Returns the item of /v1/witnesses once it has `witness_count` scopes."""

    def find_witness_set() -> Any:
        items = member.get("/v1/witnesses").json.get("items")
        return items and len(items[0]["scopes"]) == witness_count and items[0]

    return wait_until(find_witness_set, f"{witness_count} witnesses")


def make_failure_report(target: Mapping[str, Any], witness_set: Mapping[str, Any] | None) -> dict[str, Any]:
    """Returns the notice of a daemon that reaches every witness. Without a `witness_set`, it has no proof."""
    report = {"target_id": target["id"], "target_up_from_epoch": target["up_from_epoch"]}
    if witness_set is None:
        return {"failure_report": report}
    mask = (1 << len(witness_set["scopes"])) - 1
    status = {"sequence": witness_set["sequence"], "answered_mask": mask}
    return {"failure_report": report | {"proof_mask": mask}, "witness_status": status}
