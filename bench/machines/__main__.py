"""Runs the reference workload on several machines. The cases alternate, each run on a new cluster.

The first host sends the load, the next five are the members, and each further one holds the agents of a rack.
A case is SYSTEM-TOPOLOGY[:PARAMETER]:
  SYSTEM     clustermap, etcd, or floor (plain TCP without consensus)
  TOPOLOGY   commit (no fleet), members (the fleet connects to them), racks (relays or a proxy for each rack), or
             hosts (as racks, and each host is a process of its own, which it always is for clustermap).
             For clustermap also cell or region: as racks, with that map, fleet and load, and each --variant
  PARAMETER  for clustermap, the name of a --build; otherwise the batch interval in ms
"""

import argparse
import contextlib
import dataclasses
import json
import re
import shlex
import signal
import sys
import tempfile
from pathlib import Path

from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from machines.clustermap_runs import measure_reference_fleet, measure_target
from machines.group import MEMBER_COUNT, Group
from machines.machine_run import MachineRun
from machines.peer_runs import PeerRun
from reference.cell_runs import TARGETS, VARIANT_ARGUMENTS, Target
from reference.clustermap_runs import VALID_LOAD_ONLY
from reference.measurement import Result, Run, parse_settings
from reference.output import Results, format_number, format_table

CASE_PATTERN = r"(clustermap|etcd|floor)-(commit|members|racks|hosts|cell|region)(?::([^/]+))?(?:/(.+))?"
DEFAULT_BATCH_MS = {"commit": 0.1, "members": 40, "racks": 5, "hosts": 5}
GROUP_PORT_OFFSET = 20
REFERENCE_COUNT = 64000
PRINTED_FIGURES = ("p50_ms", "p99_ms", "max_ms", "median_machine_p99_ms", "commit_p50_ms", "commit_p99_ms")


def run_case(options: argparse.Namespace, case: str, machine: MachineRun) -> Result:
    match = re.fullmatch(CASE_PATTERN, case)
    assert match is not None
    system, topology, parameter, variant = match.groups()
    if system != "clustermap":
        batch_ms = float(parameter or DEFAULT_BATCH_MS[topology])
        peer_run = PeerRun(machine, batch_ms, topology)
        return peer_run.measure_etcd() if system == "etcd" else peer_run.measure_floor()
    binary_directory = Path(dict(options.build)[parameter]).resolve() if parameter else BINARY_DIRECTORY
    if topology in TARGETS:
        return measure_target(machine, binary_directory, TARGETS[topology], variant, options.simulator)
    arguments: list[object] = [*VALID_LOAD_ONLY]
    if topology != "commit":
        arguments = ["--agents", "--fail-rack-at", options.duration / 2] + ["--rack-relays"] * (topology != "members")
    return measure_reference_fleet(machine, binary_directory, arguments + options.simulator)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "bench/machines/run", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="comma-separated")
    parser.add_argument("--index", type=int, required=True, help="of this machine in --hosts, from 0")
    parser.add_argument("--cases", type=lambda text: text.split(","), default="clustermap-racks,etcd-racks,floor-racks")
    parser.add_argument("--build", nargs=2, action="append", default=[], metavar=("NAME", "BINARY_DIRECTORY"))
    parser.add_argument(
        "--variant", type=lambda text: text.split(","), default="steady",
        help=f"of a cell or a region, comma-separated: {', '.join(VARIANT_ARGUMENTS)}; default: %(default)s",
    )
    parser.add_argument("--subscribers", type=int, help="default: 64000, or all of a cell or a region")
    parser.add_argument("--duration", type=int, default=60, help="seconds of load; default: %(default)s")
    parser.add_argument("--rounds", type=int, default=3, help="default: %(default)s")
    parser.add_argument("--seed", type=int, default=1, help="of the first round; default: %(default)s")
    parser.add_argument("--simulator", type=shlex.split, default=[], help="further options of clustermap-sim")
    parser.add_argument("--setting", action="append", default=[], metavar="ROLE.NAME=INTEGER")
    parser.add_argument("--port", type=int, default=7100, help="the first port in use; default: %(default)s")
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY_DIRECTORY / "build", help="on a real disk")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY_DIRECTORY / "build/bench")
    options = parser.parse_args()
    for case in options.cases:
        if not (match := re.fullmatch(CASE_PATTERN, case)) or case.startswith("floor-commit") or match[4]:
            parser.error(f"--cases: {case!r} is not a case")
        if match[2] in TARGETS and match[1] != "clustermap":
            parser.error(f"--cases: only clustermap has the topology {match[2]}; give {match[1]}-racks --subscribers")
        if match[1] == "clustermap" and match[3] not in (None, *dict(options.build)):
            parser.error(f"--cases: no --build is named {match[3]!r}")
        if len(options.hosts) < (min_count := 1 + MEMBER_COUNT + (match[2] != "commit")):
            parser.error(f"--hosts: {case} needs at least {min_count} hosts")
    if unknown_variants := set(options.variant) - set(VARIANT_ARGUMENTS):
        parser.error(f"--variant: {', '.join(unknown_variants)} is not among {', '.join(VARIANT_ARGUMENTS)}")
    options.cases = [name for case in options.cases for name in list_variant_cases(case, options.variant)]
    return options


def find_target(case: str) -> Target | None:
    return TARGETS.get(re.split("[-:/]", case)[1])


def list_variant_cases(case: str, variants: list[str]) -> list[str]:
    return [f"{case}/{variant}" for variant in variants] if find_target(case) else [case]


def get_subscriber_count(options: argparse.Namespace, case: str) -> int:
    target = find_target(case)
    return int(options.subscribers or (target.daemon_count + target.client_count if target else REFERENCE_COUNT))


def main() -> int:
    options = parse_options()
    settings = parse_settings(options.setting)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    group = Group(options.hosts, options.index, options.port + GROUP_PORT_OFFSET)
    results: Results = {case: [] for case in options.cases}
    for round_index in range(options.rounds):
        for case in options.cases:
            if group.is_coordinator:
                print(f"round {round_index + 1}, {case}: ", end="", flush=True)
            with contextlib.ExitStack() as stack:
                directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.data_directory)))
                subscriber_count = get_subscriber_count(options, case)
                run = Run(directory, options.seed + round_index, subscriber_count, options.duration, settings)
                log_file = options.output_directory / f"{re.sub('[:./]', '_', case)}-{round_index + 1}.log"
                result = run_case(options, case, MachineRun(group, run, options.port, log_file, stack))
                group.wait_for_all()
            group.wait_for_all()
            results[case].append(result)
            if group.is_coordinator:
                names = [name for name in PRINTED_FIGURES if name in result.figures]
                figures = ", ".join(f"{name} {format_number(result.figures[name])}" for name in names)
                print(figures, *result.notes, *result.violations, sep="\n  ", flush=True)
                text = json.dumps(results, default=dataclasses.asdict)
                (options.output_directory / "machines.json").write_text(text + "\n")
    if group.is_coordinator:
        print(f"\n{format_table(results)}", end="")
    return int(any(result.violations for runs in results.values() for result in runs))


if __name__ == "__main__":
    sys.exit(main())
