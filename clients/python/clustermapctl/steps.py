"""Changes that move much data, applied in steps that each wait for the recovery of the previous one."""

import functools
import itertools
import math
import time
from collections.abc import Callable
from typing import Any

from clustermap import RefusedError, RejectedError, UnavailableError
from clustermapctl import arguments as shared
from clustermapctl import selection, values
from clustermapctl.operation import Argument, Invocation, Operation, UsageError
from clustermapctl.output import format_count, format_table, print_diagnostic
from clustermapctl.writes import confirm_action

_DEFAULT_STEP_PERCENT = 5
_POLL_INTERVAL_S = 1
_PLAN_WAIT_S = 120
# A concurrent change can invalidate a plan, and so can the reports that follow a recovery.
_MAX_REJECTION_COUNT = 5
# A fence waits for the batch that precedes it in the log.
_OVERRIDE_BATCH_SIZE = 250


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


def _make_batch(invocation: Invocation, commands: list[Any]) -> Any:
    return {"type": "batch", "commands": commands} | ({"force": True} if invocation.options.force else {})


def split_step(commands: list[Any]) -> list[list[Any]]:
    """Keeps a step in one batch if it fits, and otherwise its weights, with which its overrides were planned."""
    if len(commands) <= values.MAX_BATCH_SIZE:
        return [commands]
    batches = []
    for is_reweight, group in itertools.groupby(commands, lambda command: bool(command["type"] == "daemon.reweight")):
        items, size = list(group), values.MAX_BATCH_SIZE if is_reweight else _OVERRIDE_BATCH_SIZE
        batches += [items[start:start + size] for start in range(0, len(items), size)]
    return batches


def _apply_commands(invocation: Invocation, commands: list[Any]) -> None:
    invocation.recovery_hint = "the steps so far stay applied; repeat the command to continue"
    for batch in split_step(commands):
        invocation.client.submit_command(_make_batch(invocation, batch))
        invocation.is_partly_applied = True


def _read_plan(invocation: Invocation, path: str = "/v1/balance", **parameters: Any) -> Any:
    parameters |= {"step_percent": invocation.options.step_percent, "consistency": "linearizable"}
    return invocation.client.read_json(path, parameters, _PLAN_WAIT_S)


def _check_overflow(invocation: Invocation, plan: Any) -> None:
    if (overflow := plan.get("overflow")) and not invocation.options.force:
        message = (
            f"daemon {overflow['id']} would be {math.ceil(overflow['used_percent'])}% full, and the limit is "
            f"{overflow['limit_percent']}%; add capacity to its failure domain, or pass --force"
        )
        error = {"code": "unsafe_change", "message": message, "field": "capacity", "retryable": False}
        raise RejectedError({"error": error})


def _apply_steps(
    invocation: Invocation, read_plan: Callable[[], Any], plan: Any, record_step: Callable[[int, Any], None]
) -> tuple[int, Any]:
    """Plans each step on the current map, so a repeated command continues where the previous one ended.

    Calls `record_step` with the number and the plan of each applied step. Returns their count and the last plan.
    """
    step_count = rejection_count = 0
    while plan["commands"] and step_count != invocation.options.steps:
        if not plan.get("is_repair"):
            _wait_before_step(invocation, step_count)
            if invocation.client.get_status()["epoch"] != plan["epoch"] and not (plan := read_plan())["commands"]:
                break
        try:
            _check_overflow(invocation, plan)
            _apply_commands(invocation, plan["commands"])
        except (RejectedError, RefusedError) as error:
            is_retried = isinstance(error, RejectedError) or error.field == "capacity"
            if not is_retried or (rejection_count := rejection_count + 1) > _MAX_REJECTION_COUNT:
                raise
            time.sleep(_POLL_INTERVAL_S)
        else:
            step_count, rejection_count = step_count + 1, 0
            record_step(step_count, plan)
        plan = read_plan()
        # The balancer leaves the PGs that are recovering.
        if not plan["commands"] and step_count != invocation.options.steps and _wait_for_recovery(invocation):
            plan = read_plan()
    return step_count, plan


def _estimate_balance_step_count(plan: Any) -> int:
    if not plan["commands"]:
        return 0
    change_count: int = plan["move_count"] + plan.get("primary_change_count", 0)
    step_change_count: int = plan["step_move_count"] or len(plan["commands"])
    return max(1, math.ceil(change_count / step_change_count))


def run_balancer(invocation: Invocation) -> Any:
    options = invocation.options
    read_plan = functools.partial(_read_plan, invocation, pool=options.pool, by=options.by)
    plan = read_plan()
    omitted_names = ("epoch", "hash", "stale", "step_move_count", "step_movement", "commands")
    summary = {name: value for name, value in plan.items() if name not in omitted_names}
    summary["step_count"] = _estimate_balance_step_count(plan)
    if options.dry_run or not plan["commands"]:
        return summary | {"status": "dry_run" if options.dry_run else "applied"}
    confirm_action(invocation, f"balancing moves {plan['move_count']} of {plan['copy_count']} PG copies")
    totals = {"move_count": 0, "primary_change_count": 0}

    def record_step(number: int, step: Any) -> None:
        totals["move_count"] += step["step_move_count"]
        if step["move_count"]:
            print_diagnostic(f"step {number}: moving {step['step_move_count']} of {step['move_count']} copies")
        else:
            totals["primary_change_count"] += len(step["commands"])
            print_diagnostic(f"step {number}: changing the primaries of {format_count(len(step['commands']), 'PG')}")

    step_count, plan = _apply_steps(invocation, read_plan, plan, record_step)
    deviations = {f"final_{name}": plan.get(name) for name in ("deviation", "primary_deviation")}
    return summary | totals | deviations | {"step_count": step_count, "status": "applied"}


def _count_moved_pgs(movement: list[Any]) -> int:
    return sum(pool["moved_pg_count"] for pool in movement)


def _estimate_step_count(invocation: Invocation, plan: Any) -> int:
    if plan["step_movement"] == plan["movement"]:
        return int(bool(plan["commands"]))
    step_ratio = invocation.options.step_percent / 100
    counts: list[float] = [pool["move_count"] / max(1, pool["copy_count"] * step_ratio) for pool in plan["movement"]]
    return math.ceil(max(2, *counts))


def _check_whole_change(invocation: Invocation, ids: list[int], weight: float) -> None:
    """The guards judge the whole change, which small steps would pass unnoticed."""
    reweights = [{"type": "daemon.reweight", "id": daemon_id, "weight": weight} for daemon_id in ids]
    try:
        invocation.client.preview_command(_make_batch(invocation, reweights))
    except RejectedError as error:
        # That verdict is about the weights alone, without the plan's overrides.
        if error.response["error"].get("field") != "capacity":
            raise


def reweight_in_steps(invocation: Invocation) -> Any:
    options, weight = invocation.options, vars(invocation.options).get("weight", 0)
    ids = selection.list_selected_ids(invocation)
    id_list = ",".join(map(str, ids))
    read_plan = functools.partial(_read_plan, invocation, "/v1/reweight", daemons=id_list, weight=weight)
    _check_whole_change(invocation, ids, weight)
    plan = read_plan()
    _check_overflow(invocation, plan)
    moved_count, estimated_count = _count_moved_pgs(plan["movement"]), _estimate_step_count(invocation, plan)
    summary = {"daemon_count": len(ids), "moved_pg_count": moved_count, "step_count": estimated_count}
    if options.dry_run:
        return summary | {"status": "dry_run"}
    if plan["commands"]:
        description = f"weight {weight:g} for {format_count(len(ids), 'daemon')}"
        confirm_action(invocation, f"{description} moves {format_count(moved_count, 'PG')}")
    moved_counts = []

    def record_step(number: int, step: Any) -> None:
        moved_counts.append(_count_moved_pgs(step["step_movement"]))
        print_diagnostic(f"step {number} of about {estimated_count}: moving {format_count(moved_counts[-1], 'PG')}")

    step_count, _ = _apply_steps(invocation, read_plan, plan, record_step)
    totals = {"moved_pg_count": sum(moved_counts), "step_count": step_count}
    return summary | totals | {"status": "applied", "is_recovered": _wait_for_recovery(invocation)}


def advise_pg_counts(invocation: Invocation) -> Any:
    return invocation.client.advise_pg_counts(**invocation.get_fields())


def render_advice(advice: Any) -> list[str]:
    return format_table(advice["pools"], "pool pg_count recommended_pg_count daemon_count data_percent reason")


def _describe_steps(summary: Any, noun: str, count: int) -> str:
    verb = "would move" if summary["status"] == "dry_run" else "moved"
    return f"{verb} {count} {noun} in {format_count(summary['step_count'], 'step')}"


def render_balance(summary: Any) -> list[str]:
    unit = "times a PG's bytes" if summary.get("counts_bytes") else "PGs"
    lines = [
        _describe_steps(summary, f"of {summary['copy_count']} PG copies", summary["move_count"]),
        f"largest distance from a daemon's share: {summary['deviation']} {unit} before, "
        f"{summary['final_deviation']} after",
    ]
    if summary.get("primary_deviation") is not None:  # Release 0.5 does not balance primaries.
        lines.append(f"the same for primaries: {summary['primary_deviation']}, {summary['final_primary_deviation']}")
    if summary.get("blocked_pin_count"):
        pgs = format_count(summary["blocked_pin_count"], "PG")
        lines.append(f"{pgs} must stay pinned for lack of space or failure domains")
    return lines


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
        "balance run", "Even out the daemons' data and primaries with overrides, in steps", "GET /v1/balance",
        [
            Argument("--pool", "only this pool (default: the sum over all pools)", metavar="NAME"),
            Argument(
                "--by", "bytes (default) or pgs, each followed by the primaries, or only primaries",
                choices=("bytes", "pgs", "primaries"),
            ),
            *_STEP_OPTIONS,
        ],
        run_balancer, render_balance,
    ),
    Operation(
        "pool advise", "Recommend a PG count for each pool, or for one", "GET /v1/pg-advice",
        [
            Argument("pool", "only this pool", nargs="?"),
            shared.make_integer("--copies-per-daemon", "the PG copies that a daemon should have (default: 100)", True),
            Argument(
                "--data-percent", "the share of its daemons' data that POOL will hold (default: as reported)",
                type=_parse_percent, metavar="N",
            ),
        ],
        advise_pg_counts, render_advice,
    ),
    Operation(
        "daemon drain", "Move all data off daemons and lower their weight to 0, in steps", "GET /v1/reweight",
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
