"""Changes that move much data, applied in steps that each wait for the recovery of the previous one."""

import math
import time
from collections.abc import Callable
from typing import Any

from clustermap import RejectedError, UnavailableError
from clustermapctl import arguments as shared
from clustermapctl import selection, values
from clustermapctl.declared import COMMAND_ROUTE
from clustermapctl.operation import Argument, Invocation, Operation, UsageError
from clustermapctl.output import format_count, print_diagnostic
from clustermapctl.writes import confirm_action

_DEFAULT_STEP_PERCENT = 5
_POLL_INTERVAL_S = 1
_PLAN_WAIT_S = 20
# A concurrent change can invalidate a plan.
_MAX_REJECTION_COUNT = 5


def wait_until(invocation: Invocation, code: str, describe_obstacle: Callable[[], str | None]) -> None:
    """Polls until `describe_obstacle` returns None, and prints each new obstacle."""
    timeout_s = invocation.options.wait_timeout
    deadline = time.monotonic() + timeout_s
    previous_obstacle = None
    while obstacle := describe_obstacle():
        if time.monotonic() >= deadline:
            message = f"after {timeout_s:g} s: {obstacle}; repeat the command to continue"
            raise UnavailableError({"error": {"code": code, "message": message, "retryable": True}})
        if obstacle != previous_obstacle:
            print_diagnostic(f"waiting: {obstacle}")
        previous_obstacle = obstacle
        time.sleep(_POLL_INTERVAL_S)


def _wait_for_recovery(invocation: Invocation) -> bool:
    """Returns false at once if the storage system sends no status reports."""
    has_reports = False

    def describe_obstacle() -> str | None:
        nonlocal has_reports
        usage = invocation.client.get_usage()
        has_reports = usage["has_reports"]
        count = sum(
            pool["degraded_pg_count"] + pool["inactive_pg_count"] + pool["unreported_pg_count"]
            for pool in usage["pools"]
        )
        return f"{format_count(count, 'PG')} not clean" if has_reports and count else None

    wait_until(invocation, "recovery_timeout", describe_obstacle)
    return has_reports


def _pause_between_steps(invocation: Invocation) -> None:
    if not _wait_for_recovery(invocation) and not invocation.options.pause:
        print_diagnostic("no daemon reports its status, so the next step follows at once; see --pause")
    time.sleep(invocation.options.pause)


def _make_batch(invocation: Invocation, commands: list[Any]) -> Any:
    return {"type": "batch", "commands": commands} | ({"force": True} if vars(invocation.options).get("force") else {})


def _apply_commands(invocation: Invocation, commands: list[Any]) -> None:
    invocation.recovery_hint = "the steps so far stay applied; repeat the command to continue"
    for start in range(0, len(commands), values.MAX_BATCH_SIZE):
        invocation.client.submit_command(_make_batch(invocation, commands[start:start + values.MAX_BATCH_SIZE]))


def _read_plan(invocation: Invocation) -> Any:
    parameters = {"step_percent": invocation.options.step_percent, "consistency": "linearizable"}
    return invocation.client.read_json("/v1/balance", parameters, _PLAN_WAIT_S)


def run_balancer(invocation: Invocation) -> Any:
    plan = _read_plan(invocation)
    summary = {name: plan[name] for name in ("copy_count", "move_count", "deviation", "final_deviation")}
    summary["step_count"] = math.ceil(plan["move_count"] / max(1, plan["step_move_count"]))
    if invocation.options.dry_run or not plan["commands"]:
        return summary | {"status": "dry_run" if invocation.options.dry_run else "applied"}
    confirm_action(invocation, f"balancing moves {plan['move_count']} of {plan['copy_count']} PG copies")
    move_count = step_count = rejection_count = 0
    if _wait_for_recovery(invocation):
        plan = _read_plan(invocation)
    while plan["commands"] and step_count != invocation.options.steps:
        try:
            _apply_commands(invocation, plan["commands"])
            move_count += plan["step_move_count"]
            step_count += 1
            print_diagnostic(f"step {step_count}: moving {plan['step_move_count']} of {plan['move_count']} copies")
        except RejectedError:
            if (rejection_count := rejection_count + 1) > _MAX_REJECTION_COUNT:
                raise
        plan = _read_plan(invocation)
        if plan["commands"] and step_count != invocation.options.steps:
            _pause_between_steps(invocation)
            plan = _read_plan(invocation)
    totals = {"move_count": move_count, "step_count": step_count, "final_deviation": plan["deviation"]}
    return summary | totals | {"status": "applied"}


def plan_weight_steps(daemons: list[Any], weight: float, step_weight: float) -> list[dict[int, float]]:
    """Returns the new weights of each step, whose changes add up to at most `step_weight`.

    Down daemons that lose weight are all in the first step, because their PGs cannot become clean before it.
    """
    steps: list[dict[int, float]] = [{}]
    remaining_weight = step_weight
    for daemon in daemons:
        current_weight = daemon["weight"]
        if not daemon["up"] and daemon["up_from_epoch"] and weight < current_weight:
            steps[0][daemon["id"]] = current_weight = weight
        while current_weight != weight:
            change = min(abs(weight - current_weight), step_weight)
            if change > remaining_weight + 1e-9:
                steps.append({})
                remaining_weight = step_weight
            remaining_weight -= change
            is_last = abs(weight - current_weight) <= step_weight + 1e-6
            current_weight = weight if is_last else current_weight + math.copysign(change, weight - current_weight)
            steps[-1][daemon["id"]] = current_weight
    return [step for step in steps if step]


def _make_reweights(weights: dict[int, float]) -> list[Any]:
    return [{"type": "daemon.reweight", "id": daemon_id, "weight": weight} for daemon_id, weight in weights.items()]


def reweight_in_steps(invocation: Invocation) -> Any:
    client, options = invocation.client, invocation.options
    weight = vars(options).get("weight", 0)
    ids = selection.list_selected_ids(invocation)
    # The guards judge the whole change, which small steps would pass unnoticed.
    preview = client.preview_command(_make_batch(invocation, _make_reweights(dict.fromkeys(ids, weight))))
    items = client.read_list("/v1/daemons", {"consistency": "linearizable"})["items"]
    all_daemons = {item["id"]: item for item in items}
    daemons = [all_daemons[daemon_id] for daemon_id in ids]
    other_weight = sum(item["weight"] for item in items if item["in"] and item["id"] not in ids)
    total_weight = other_weight + max(sum(daemon["weight"] for daemon in daemons), weight * len(daemons))
    steps = plan_weight_steps(daemons, weight, total_weight * options.step_percent / 100)[:options.steps]
    summary = {"daemon_count": len(ids), "moved_pg_count": preview["moved_pg_count"], "step_count": len(steps)}
    if options.dry_run:
        return summary | {"status": "dry_run"}
    if steps:
        confirm_action(invocation, f"weight {weight:g} for {format_count(len(ids), 'daemon')} moves "
                                   f"{format_count(preview['moved_pg_count'], 'PG')}")
    for number, step in enumerate(steps, 1):
        if number > 1:
            _pause_between_steps(invocation)
        _apply_commands(invocation, _make_reweights(step))
        print_diagnostic(f"step {number} of {len(steps)}: reweighted {format_count(len(step), 'daemon')}")
    return summary | {"status": "applied", "is_recovered": _wait_for_recovery(invocation)}


def _describe_steps(summary: Any, noun: str, count: int) -> str:
    verb = "would move" if summary["status"] == "dry_run" else "moved"
    return f"{verb} {count} {noun} in {format_count(summary['step_count'], 'step')}"


def render_balance(summary: Any) -> list[str]:
    return [
        _describe_steps(summary, f"of {summary['copy_count']} PG copies", summary["move_count"]),
        f"largest distance from the mean: {summary['deviation']} PGs before, {summary['final_deviation']} after",
    ]


def render_reweight(summary: Any) -> list[str]:
    lines = [_describe_steps(summary, "PGs", summary["moved_pg_count"])]
    if summary["status"] == "applied":
        lines.append("every PG is clean" if summary["is_recovered"] else "wait for the storage system's recovery")
    return lines


def _parse_percent(text: str) -> int:
    percent = values.parse_positive_integer(text.strip().removesuffix("%"))
    if percent > 100:
        raise ValueError(f"expected 1 to 100 percent, got {text!r}")
    return percent


def _parse_weight(text: str) -> float:
    if (weight := values.parse_weight(text)) == 0:
        raise UsageError("WEIGHT is 0; use `daemon drain`")
    return round(weight, 6)


def _list_step_options(is_field: bool) -> list[Argument]:
    return [
        Argument(
            "--step-percent --step", f"the share of the data that one step may move (default: {_DEFAULT_STEP_PERCENT})",
            is_field=is_field, type=_parse_percent, default=_DEFAULT_STEP_PERCENT, metavar="N",
        ),
        shared.make_integer("--steps", "stop after N steps", True, is_field=False),
        Argument(
            "--pause", "also wait this long between steps, for a storage system without status reports",
            is_field=False, type=values.parse_duration, default=0, metavar="DURATION",
        ),
        Argument(
            "--wait-timeout", "how long to wait for the recovery of a step (default: 1d)",
            is_field=False, type=values.parse_duration, default=86400, metavar="DURATION",
        ),
        shared.make_switch("--dry-run", "show how much would move; commit nothing"),
    ]


_REWEIGHT_OPTIONS = [*_list_step_options(is_field=False), shared.FORCE]

OPERATIONS = [
    Operation(
        "balance run", "Even out the daemons' PG counts with overrides, in steps", "GET /v1/balance",
        _list_step_options(is_field=True), run_balancer, render_balance,
    ),
    Operation(
        "daemon drain", "Lower the weight of daemons to 0, in steps", COMMAND_ROUTE,
        [*selection.ARGUMENTS, *_REWEIGHT_OPTIONS], reweight_in_steps, render_reweight,
    ),
    Operation(
        "daemon fill", "Bring the weight of daemons to their capacity, in steps", COMMAND_ROUTE,
        [
            *selection.ARGUMENTS,
            Argument("--weight", "in TiB, or with a unit, such as 6.82 or 7.5TB", type=_parse_weight, required=True),
            *_REWEIGHT_OPTIONS,
        ],
        reweight_in_steps, render_reweight,
    ),
]
