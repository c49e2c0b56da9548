"""A complete run on one machine."""

import contextlib
import subprocess

from faults.injection import disk_faults, network_faults, process_faults
from faults.injection.injector import Injector
from faults.injection.local_cluster import LocalCluster
from faults.injection.network import LoopbackNetwork, NamespaceNetwork
from faults.injection.overlapping_faults import overlap_random_faults
from faults.recorder import get_time
from faults.workload.workload import Workload
from harness import BINARY_DIRECTORY, wait_until

LOOPBACK_FAULTS = process_faults.FAULTS + disk_faults.FAULTS
ALL_FAULTS = [*LOOPBACK_FAULTS, *network_faults.FAULTS, disk_faults.fill_disk, overlap_random_faults]


@contextlib.contextmanager
def run_simulator(options, config_file):
    """Runs clustermap-sim during the `with` block, and waits for its exit."""
    log_file = options.directory / "simulator.log"
    command = [BINARY_DIRECTORY / "clustermap-sim", "--config", config_file, "--duration", str(options.duration)]
    command += ["--seed", str(options.seed), "--report", options.directory / "simulator.json"]
    with log_file.open("w") as log:
        process = subprocess.Popen(["stdbuf", "-oL", *command, *options.simulator.split()], stdout=log, stderr=log)
    try:
        wait_until(lambda: process.poll() is not None or "Running the load" in log_file.read_text(), "the fleet", 600)
        assert process.poll() is None, log_file.read_text()
        yield process
        process.wait(600)
    finally:
        process.kill()


def inject_faults(injector, faults, duration_s):
    """Runs every fault once in random order, and repeats that until `duration_s` has passed."""
    end_time = get_time() + duration_s
    is_first_round = True
    while is_first_round or get_time() < end_time:
        for fault in injector.random.sample(faults, len(faults)):
            if is_first_round or get_time() < end_time:
                injector.run_fault(fault)
        is_first_round = False


def record_local_run(options):
    """Returns the exit status of the simulator, or 0 without one."""
    has_namespaces = options.network == "namespaces"
    faults = ALL_FAULTS if has_namespaces else LOOPBACK_FAULTS
    faults = [fault for fault in faults if not options.faults or fault.__name__ in options.faults]
    network = NamespaceNetwork() if has_namespaces else LoopbackNetwork()
    with LocalCluster(options.directory / "cluster", network, has_namespaces) as cluster:
        cluster.start_members(cluster.members)
        config_file = cluster.directory / "client.toml"
        with Workload(config_file, options.directory) as workload:
            workload.start_clients()
            with run_simulator(options, config_file) if options.simulator else contextlib.nullcontext() as simulator:
                inject_faults(Injector(cluster, workload, options.seed), faults, options.duration)
            workload.record_final_state()
    return simulator.returncode if simulator else 0
