"""Runs the fault test, records a workload on an existing cluster, or checks a recorded history."""

import argparse
import os
import random
import signal
import sys
from pathlib import Path

from faults.checker import ALL_CHECKS, CHECKS, PACING_CHECKS, POWER_LOSS_CHECKS, RESTORE_CHECKS
from faults.checker.history import History, load_events
from faults.checker.report import print_report
from faults.injection import pacing_faults, power_faults
from faults.injection.network import UNSHARE_COMMAND
from faults.injection.subscriber_faults import fence_clients
from faults.local_run import ALL_FAULTS, create_workload, record_local_run
from faults.recorder import Recorder
from faults.workload.context import Context
from faults.workload.subscriber_host import SubscriberHost

SIMULATOR_REPORT_LINE_COUNT = 14
STOP_SIGNALS = {signal.SIGINT, signal.SIGTERM}
SCENARIO_CHECKS = {"restores": RESTORE_CHECKS, "pacing": PACING_CHECKS, "power-loss": POWER_LOSS_CHECKS}


def check_history(options):
    check_names = SCENARIO_CHECKS.get(options.scenario, CHECKS)
    return 0 if print_report(History(load_events(options.directory)), check_names, options.skip) else 1


def run_locally(options):
    if options.scenario == "power-loss":
        # A user namespace cannot mount a loop device.
        options.network = "loopback"
    if options.network == "namespaces" and not options.unshared:
        os.execvp(UNSHARE_COMMAND[0], [*UNSHARE_COMMAND, *sys.orig_argv, "--unshared"])
    try:
        simulator_status = record_local_run(options)
    except AssertionError:
        # The cluster did not recover. The partial history may show why.
        check_history(options)
        raise
    if options.simulator:
        last_lines = (options.directory / "simulator.log").read_text().splitlines()[-SIMULATOR_REPORT_LINE_COUNT:]
        print(*last_lines, f"simulator exit status: {simulator_status}", sep="\n")
    return check_history(options) or simulator_status


def record_workload(options):
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    options.directory.mkdir(parents=True, exist_ok=True)
    with create_workload(options, options.config) as workload:
        workload.start_clients()
        for name, address in options.relay:
            workload.add_relay(name, address)
        workload.start_unattended_clients()
        print("Recording. Inject faults, end them all, and then send SIGINT or SIGTERM.", flush=True)
        signal.sigwait(STOP_SIGNALS)
        workload.record_final_state()
    return 0


def record_host(options):
    """Restarts each process that is killed. Fences clients after the faults, which could otherwise hide a denial."""
    signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
    options.directory.mkdir(parents=True, exist_ok=True)
    with (options.directory / f"host-{options.index}.jsonl").open("a", buffering=1) as history:
        context = Context(options.config, Recorder(history))
        with SubscriberHost(context, options.index, options.agent, options.state_dir, options.directory) as host:
            if not options.state_dir.exists():
                host.add_to_map()
                os.sync()
            host.start_processes()
            while not signal.sigtimedwait(STOP_SIGNALS, 1):
                host.restart_ended_processes()
            fence_clients(random.Random(), host)
            host.record_final_state()
    return 0


def parse_options():
    parser = argparse.ArgumentParser(prog="tests/faults/fault-test", description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, description):
        command = commands.add_parser(name, help=description, description=description)
        command.add_argument("directory", type=lambda text: Path(text).resolve(), help="holds the history and the logs")
        command.set_defaults(run_command=function)
        return command

    run = add_command("run", run_locally, "start a cluster on this machine, inject faults and check the history")
    run.add_argument("--duration", type=float, default=1, help="seconds of faults; each runs at least once")
    run.add_argument("--seed", type=int, default=1, help="seed of the order and the targets of the faults")
    run.add_argument("--simulator", metavar="OPTIONS", help="also run clustermap-sim, as in --simulator='--rate 200'")
    fault_names = [fault.__name__ for fault in ALL_FAULTS + pacing_faults.FAULTS + power_faults.FAULTS]
    run.add_argument("--faults", nargs="+", choices=fault_names, metavar="FAULT", help="only these of: %(choices)s")
    run.add_argument(
        "--network",
        choices=("namespaces", "loopback"),
        default="namespaces",
        help="loopback needs no user namespaces, and omits network faults and the full disk",
    )
    run.add_argument("--without-agents", action="store_true", help="start no agent")
    run.add_argument("--unshared", action="store_true", help=argparse.SUPPRESS)
    record = add_command("record", record_workload, "record the workload on a new cluster of clustermapd-faults")
    record.add_argument(
        "--relay", nargs=2, action="append", default=[], metavar=("NAME", "ADDRESS"), help="a standalone relay to add"
    )
    host = add_command("host", record_host, "record a daemon and a VM client on this machine, while `record` runs")
    host.add_argument("--index", type=int, required=True, help="a different number for each machine")
    host.add_argument("--state-dir", type=Path, required=True, help="for keys and caches; the first start creates it")
    host.add_argument("--agent", action="store_true", help="also run an agent")
    for command in (record, host):
        command.add_argument("--config", type=Path, required=True, help="the cluster's client.toml")
    check = add_command("check", check_history, "check a recorded history")
    for command in (run, check):
        command.add_argument("--skip", nargs="+", default=(), choices=ALL_CHECKS, metavar="CHECK", help="omit these")
    for command in (run, record, check):
        scenarios = {"restores": "restores and held epochs", "pacing": "bulk writes and lagging daemons"}
        if command is not record:
            scenarios["power-loss"] = "the loss of unsynced writes, which needs root and uses the loopback network"
        group = command.add_mutually_exclusive_group()
        for name, subject in scenarios.items():
            description = f"the scenario with {subject}"
            group.add_argument(f"--{name}", dest="scenario", action="store_const", const=name, help=description)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_options = parse_options()
    sys.exit(parsed_options.run_command(parsed_options))
