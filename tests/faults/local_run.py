"""A complete run on one machine."""

import contextlib
import subprocess

from faults.injection import disk_faults, network_faults, pacing_faults, power_faults, process_faults, slow_link_faults
from faults.injection.hold_faults import hold_feed
from faults.injection.injector import Injector
from faults.injection.local_cluster import RELAY_NAME, RELAY_RACK, LocalCluster
from faults.injection.network import LoopbackNetwork, NamespaceNetwork
from faults.injection.overlapping_faults import overlap_random_faults
from faults.injection.restore_faults import restore_repeatedly
from faults.injection.subscriber_faults import AGENT_FAULTS, READER_FAULTS, restart_isolated_hosts
from faults.recorder import get_time
from faults.workload.subscriber_host import SubscriberHost
from faults.workload.workload import PacingWorkload, RestoreWorkload, Workload
from harness import BINARY_DIRECTORY, wait_until

LOOPBACK_FAULTS = process_faults.FAULTS + disk_faults.FAULTS + READER_FAULTS + AGENT_FAULTS
ALL_FAULTS = LOOPBACK_FAULTS + network_faults.FAULTS + slow_link_faults.FAULTS
ALL_FAULTS += [disk_faults.fill_disk, overlap_random_faults, restart_isolated_hosts]
WORKLOADS = {"restores": RestoreWorkload, "pacing": PacingWorkload}
DIRECT_HOST_COUNT = 2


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


def start_hosts(workload, network, options):
    """The first hosts connect directly, and the others have agents."""
    hosts = []
    for index, address in enumerate(network.subscriber_addresses):
        has_agent = index >= DIRECT_HOST_COUNT
        if not (has_agent and options.without_agents):
            directories = (options.directory / f"host-{index}", options.directory)
            host = SubscriberHost(workload.context, index, has_agent, *directories, network.get_command_prefix(address))
            hosts.append(workload.enter_context(host))
            host.add_to_map()
            host.start_processes()
    return hosts


def create_workload(options, config_file):
    return WORKLOADS.get(options.scenario, Workload)(config_file, options.directory)


def record_local_run(options):
    """Returns the exit status of the simulator, or 0 without one."""
    has_namespaces = options.network == "namespaces"
    faults = ALL_FAULTS if has_namespaces else LOOPBACK_FAULTS
    if options.scenario == "pacing":
        faults = pacing_faults.FAULTS if has_namespaces else pacing_faults.LOOPBACK_FAULTS
    has_power_loss = options.scenario == "power-loss"
    if has_power_loss:
        faults = power_faults.FAULTS
    faults = [fault for fault in faults if not options.faults or fault.__name__ in options.faults]
    faults = [fault for fault in faults if not (options.without_agents and fault in AGENT_FAULTS)]
    if options.scenario == "restores":
        faults = [restore_repeatedly, hold_feed]
    network = NamespaceNetwork() if has_namespaces else LoopbackNetwork()
    with (
        LocalCluster(options.directory / "cluster", network, has_namespaces) as cluster,
        power_faults.mount_member_disks(cluster) if has_power_loss else contextlib.nullcontext(),
    ):
        cluster.start_members(cluster.members)
        config_file = cluster.directory / "client.toml"
        with create_workload(options, config_file) as workload:
            workload.start_clients()
            workload.add_relay(RELAY_NAME, cluster.relay.address)
            for relay in cluster.rack_relays:
                command = {"type": "relay.add", "name": relay.name, "address": relay.address, "rack": RELAY_RACK}
                workload.context.apply_command(command)
            cluster.start_members([cluster.relay, *cluster.rack_relays])
            hosts = start_hosts(workload, network, options)
            injector = Injector(cluster, workload, hosts, options.seed)
            injector.wait_for_hosts()
            with run_simulator(options, config_file) if options.simulator else contextlib.nullcontext() as simulator:
                inject_faults(injector, faults, options.duration)
            for host in hosts:
                host.record_final_state()
            workload.record_final_state()
    return simulator.returncode if simulator else 0
