"""Faults of agents, and of the daemons and VM clients that use the library."""

import concurrent.futures
import itertools
import signal
import time

from faults.injection.disk_faults import corrupt_file
from faults.injection.local_cluster import NEW_PROGRAM, OLD_PROGRAM
from faults.workload.subscribers import make_fences

# Longer than the 3 s for which a confirmation holds.
PAUSE_DURATION_S = 4
# Longer than the 5 s after which a reader leaves a silent agent.
AGENT_PAUSE_DURATION_S = 6
FENCED_CLIENT_COUNT = 6
MAX_FENCE_DELAY_S = 0.03
OVERLAPPING_STEP_COUNT = 30
ACTION_WEIGHTS = {"kill": 2, "pause": 2, "kill_node": 1, "pause_node": 1, "recover": 2}


def fence_client(host, reader, fence_index, delay_s):
    time.sleep(delay_s)
    command, _ = make_fences(reader.identity["client_name"], reader.instance_id)[fence_index]
    epoch = host.context.apply_command(command)["epoch"]
    is_stopped = reader.process is None
    host.context.record_event("library_fence", instance_id=reader.instance_id, epoch=epoch, precedes_start=is_stopped)
    if is_stopped:
        reader.start(reader.instance_id)


def fence_clients(generator, host):
    """Fences running clients within 30 ms, so that some fences meet the generation change of another.

    One client is paused meanwhile, and one starts just after its fence.
    """
    paused_reader, late_reader, *other_readers = readers = [host.create_client() for _ in range(FENCED_CLIENT_COUNT)]
    late_reader.instance_id = f"late-{late_reader.name}"
    for reader in (paused_reader, *other_readers):
        reader.start()
    for reader in (paused_reader, *other_readers):
        reader.wait_for_sample(stale=False, uses_agent=bool(host.agent))
    paused_reader.send_signal(signal.SIGSTOP)
    fences = [(host, reader, generator.randrange(3), generator.uniform(0, MAX_FENCE_DELAY_S)) for reader in readers]
    with concurrent.futures.ThreadPoolExecutor(len(fences)) as executor:
        list(executor.map(fence_client, *zip(*fences)))
    time.sleep(generator.uniform(0.3, 0.6))
    paused_reader.send_signal(signal.SIGCONT)
    for reader in readers:
        reader.wait_for_sample(is_denied=True)
    for reader in readers:
        reader.stop()


def fence_readers(injector):
    for host in injector.wait_for_hosts():
        fence_clients(injector.random, host)


def pause_readers(injector):
    """The readers hold their maps while one host's agent changes its generation."""
    hosts = injector.wait_for_hosts()
    for host in hosts:
        for reader in host.readers:
            reader.send_signal(signal.SIGSTOP)
    fence_clients(injector.random, hosts[-1])
    time.sleep(PAUSE_DURATION_S)


def kill_readers(injector):
    for host in injector.wait_for_hosts():
        for reader in host.readers:
            reader.stop()


def restart_isolated_hosts(injector):
    """Agents and readers are killed together, and then have only their caches.

    The last host's readers end before their agent, as in a power loss, so they cannot record their last epoch.
    """
    hosts = injector.wait_for_hosts()
    for host in hosts:
        for process in reversed(host.processes) if host is hosts[-1] else host.processes:
            process.stop()
    network = injector.cluster.network
    network.drop_packets(itertools.product(network.subscriber_addresses, network.addresses))
    for host in hosts:
        if host.agent:
            host.agent.start()
    injector.sleep_between(0.3, 0.6)
    injector.start_processes()
    injector.sleep_between(1, 2)


def kill_agents(injector):
    """One agent returns at once, and one after its readers have connected directly."""
    first_agent, second_agent = injector.wait_for_agents()
    first_agent.stop()
    second_agent.stop()
    first_agent.start()
    for reader in second_agent.host.readers:
        reader.wait_for_sample(stale=False, uses_agent=False)


def pause_agents(injector):
    """One agent resumes with an expired confirmation before its readers leave it, and one afterwards."""
    agents = injector.wait_for_agents()
    for agent in agents:
        agent.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_DURATION_S)
    agents[0].send_signal(signal.SIGCONT)
    time.sleep(AGENT_PAUSE_DURATION_S - PAUSE_DURATION_S)


def corrupt_agent_caches(injector):
    for agent, pattern in zip(injector.wait_for_agents(), ("*/snapshot", "*/deltas-*")):
        agent.stop()
        files = sorted(file for file in agent.state_directory.glob(pattern) if file.stat().st_size)
        corrupt_file(injector, files or sorted(agent.state_directory.glob("*/snapshot")))
        agent.start()
    injector.wait_for_hosts()


def upgrade_agents(injector):
    for agent in injector.wait_for_agents():
        agent.stop(signal.SIGTERM)
        agent.program = OLD_PROGRAM if agent.program == NEW_PROGRAM else NEW_PROGRAM
        agent.start()
    injector.wait_for_hosts()


def fail_rack_relays(injector):
    """One relay of a rack stalls during fences, and then the other dies, so that its agent leaves the rack."""
    host = injector.wait_for_hosts()[-1]
    first_relay, second_relay = injector.random.sample(injector.cluster.rack_relays, 2)
    first_relay.send_signal(signal.SIGSTOP)
    fence_clients(injector.random, host)
    second_relay.kill()
    fence_clients(injector.random, host)
    injector.start_processes()
    fence_clients(injector.random, host)


def overlap_subscriber_faults(injector):
    """Kills and pauses agents, readers, the standalone relay and one member in quick succession."""
    hosts = injector.wait_for_hosts()
    processes = [process for host in hosts for process in host.processes]
    nodes = [injector.cluster.relay, injector.choose_member()]
    for _ in range(OVERLAPPING_STEP_COUNT):
        process, node = injector.random.choice(processes), injector.random.choice(nodes)
        match injector.random.choices(list(ACTION_WEIGHTS), ACTION_WEIGHTS.values())[0]:
            case "kill":
                process.stop()
            case "pause":
                process.send_signal(signal.SIGSTOP)
            case "kill_node":
                node.kill()
            case "pause_node":
                node.send_signal(signal.SIGSTOP)
            case "recover":
                injector.start_processes()
        injector.sleep_between(0, 0.4)


READER_FAULTS = [fence_readers, pause_readers, kill_readers, overlap_subscriber_faults]
AGENT_FAULTS = [kill_agents, pause_agents, corrupt_agent_caches, upgrade_agents, fail_rack_relays]
