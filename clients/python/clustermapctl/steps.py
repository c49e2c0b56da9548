"""Changes that move much data, applied in steps that each wait for the recovery of the previous one."""

import functools
import math
import time
from collections.abc import Callable
from typing import Any

from clustermap import RejectedError, UnavailableError
from clustermapctl import arguments as shared
from clustermapctl import capacity, selection, values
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


def _wait_before_step(invocation: Invocation, completed_step_count: int) -> None:
    """The first step waits too, because it may follow that of an interrupted command."""
    has_reports = _wait_for_recovery(invocation)
    if completed_step_count == 0:
        return
    if not has_reports and not invocation.options.pause:
        print_diagnostic("no daemon reports its status, so the next step follows at once; see --pause")
    time.sleep(invocation.options.pause)


def _check_capacity(invocation: Invocation, reader: capacity.UsageReader, movement: list[Any]) -> None:
    if not invocation.options.force:
        capacity.check_capacity(reader.read_usage(movement), movement, invocation.client.list_pools()["items"])


def _make_batch(invocation: Invocation, commands: list[Any]) -> Any:
    return {"type": "batch", "commands": commands} | ({"force": True} if invocation.options.force else {})


def _apply_commands(invocation: Invocation, commands: list[Any]) -> None:
    invocation.recovery_hint = "the steps so far stay applied; repeat the command to continue"
    for start in range(0, len(commands), values.MAX_BATCH_SIZE):
        invocation.client.submit_command(_make_batch(invocation, commands[start:start + values.MAX_BATCH_SIZE]))
        invocation.is_partly_applied = True


def _read_plan(invocation: Invocation, path: str = "/v1/balance", **parameters: Any) -> Any:
    parameters |= {"step_percent": invocation.options.step_percent, "consistency": "linearizable"}
    return invocation.client.read_json(path, parameters, _PLAN_WAIT_S)


def run_balancer(invocation: Invocation) -> Any:
    plan = _read_plan(invocation)
    summary = {name: plan[name] for name in ("copy_count", "move_count", "deviation", "final_deviation")}
    summary["step_count"] = math.ceil(plan["move_count"] / max(1, plan["step_move_count"]))
    if invocation.options.dry_run or not plan["commands"]:
        return summary | {"status": "dry_run" if invocation.options.dry_run else "applied"}
    confirm_action(invocation, f"balancing moves {plan['move_count']} of {plan['copy_count']} PG copies")
    move_count = step_count = rejection_count = 0
    usage_reader = capacity.UsageReader(invocation.client.get_usage)
    while plan["commands"] and step_count != invocation.options.steps:
        _wait_before_step(invocation, step_count)
        plan = _read_plan(invocation)
        _check_capacity(invocation, usage_reader, plan["step_movement"])
        try:
            _apply_commands(invocation, plan["commands"])
            move_count += plan["step_move_count"]
            step_count += 1
            print_diagnostic(f"step {step_count}: moving {plan['step_move_count']} of {plan['move_count']} copies")
        except RejectedError:
            if (rejection_count := rejection_count + 1) > _MAX_REJECTION_COUNT:
                raise
        plan = _read_plan(invocation)
    totals = {"move_count": move_count, "step_count": step_count, "final_deviation": plan["deviation"]}
    return summary | totals | {"status": "applied"}


def _count_moved_pgs(movement: list[Any]) -> int:
    return sum(pool["moved_pg_count"] for pool in movement)


def _estimate_step_count(invocation: Invocation, plan: Any) -> int:
    if plan["step_movement"] == plan["movement"]:
        return int(bool(plan["commands"]))
    step_ratio = invocation.options.step_percent / 100
    counts: list[float] = [pool["move_count"] / max(1, pool["copy_count"] * step_ratio) for pool in plan["movement"]]
    return math.ceil(max(2, *counts))


def reweight_in_steps(invocation: Invocation) -> Any:
    """Plans each step on the current map, so a repeated command continues where the previous one ended."""
    options, weight = invocation.options, vars(invocation.options).get("weight", 0)
    ids = selection.list_selected_ids(invocation)
    id_list = ",".join(map(str, ids))
    read_plan = functools.partial(_read_plan, invocation, "/v1/reweight", daemons=id_list, weight=weight)
    # The guards judge the whole change, which small steps would pass unnoticed.
    reweights = [{"type": "daemon.reweight", "id": daemon_id, "weight": weight} for daemon_id in ids]
    invocation.client.preview_command(_make_batch(invocation, reweights))
    plan = read_plan()
    usage_reader = capacity.UsageReader(invocation.client.get_usage)
    _check_capacity(invocation, usage_reader, plan["movement"])
    moved_count, estimated_count = _count_moved_pgs(plan["movement"]), _estimate_step_count(invocation, plan)
    summary = {"daemon_count": len(ids), "moved_pg_count": moved_count, "step_count": estimated_count}
    if options.dry_run:
        return summary | {"status": "dry_run"}
    if plan["commands"]:
        description = f"weight {weight:g} for {format_count(len(ids), 'daemon')}"
        confirm_action(invocation, f"{description} moves {format_count(moved_count, 'PG')}")
    moved_count = step_count = 0
    while plan["commands"] and step_count != options.steps:
        if not plan["is_repair"]:
            _wait_before_step(invocation, step_count)
            plan = read_plan()
        _check_capacity(invocation, usage_reader, plan["step_movement"])
        _apply_commands(invocation, plan["commands"])
        step_count += 1
        moved_count += (count := _count_moved_pgs(plan["step_movement"]))
        print_diagnostic(f"step {step_count} of about {estimated_count}: moving {format_count(count, 'PG')}")
        plan = read_plan()
    totals = {"moved_pg_count": moved_count, "step_count": step_count}
    return summary | totals | {"status": "applied", "is_recovered": _wait_for_recovery(invocation)}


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
    if (weight := round(values.parse_weight(text), 6)) == 0:
        raise UsageError("WEIGHT is 0 when rounded to six decimals; use `daemon drain`")
    return weight


def _list_step_options() -> list[Argument]:
    return [
        Argument(
            "--step-percent --step", f"the share of a pool that one step may move (default: {_DEFAULT_STEP_PERCENT})",
            type=_parse_percent, default=_DEFAULT_STEP_PERCENT, metavar="N",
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
        shared.FORCE,
    ]


_STEP_OPTIONS = _list_step_options()

OPERATIONS = [
    Operation(
        "balance run", "Even out the daemons' PG counts with overrides, in steps", "GET /v1/balance",
        _STEP_OPTIONS, run_balancer, render_balance,
    ),
    Operation(
        "daemon drain", "Lower the weight of daemons to 0, in steps", "GET /v1/reweight",
        [*selection.ARGUMENTS, *_STEP_OPTIONS], reweight_in_steps, render_reweight,
    ),
    Operation(
        "daemon fill", "Bring the weight of daemons to their capacity, in steps", "GET /v1/reweight",
        [
            *selection.ARGUMENTS,
            Argument("--weight", "in TiB, or with a unit, such as 6.82 or 7.5TB", type=_parse_weight, required=True),
            *_STEP_OPTIONS,
        ],
        reweight_in_steps, render_reweight,
    ),
]
