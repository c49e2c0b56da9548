"""clustermap-sim against real clusters."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from harness import BINARY_DIRECTORY, wait_until

SMALL_FLEET = ("--daemons", 40, "--clients", 60, "--rate", 100)


class Simulator:
    def __init__(self, cluster, report_file, arguments):
        self.report_file = report_file
        command = [BINARY_DIRECTORY / "clustermap-sim", "--config", cluster.client_config_file, "--report", report_file]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        self.process = subprocess.Popen([*command, *map(str, arguments)], **pipes, text=True)

    def wait_for_output(self, text):
        for line in self.process.stdout:
            print(line, end="")
            if text in line:
                return
        pytest.fail(f"the simulator ended without printing {text!r}")

    def wait_for_exit(self, expected_status=0):
        output = self.process.stdout.read()
        assert self.process.wait() == expected_status, output
        return output

    def read_report(self, expected_status=0):
        print(self.wait_for_exit(expected_status))
        return json.loads(self.report_file.read_text())


@pytest.fixture
def start_simulator(tmp_path):
    simulators = []

    def start_process(cluster, *arguments):
        simulators.append(Simulator(cluster, tmp_path / f"report-{len(simulators)}.json", arguments))
        return simulators[-1]

    yield start_process
    for simulator in simulators:
        with simulator.process:
            simulator.process.kill()


def test_reference_workload_survives_the_loss_of_the_leader(faults_cluster, start_simulator):
    arguments = ("--daemons", 400, "--clients", 2000, "--rate", 200, "--poison-percent", 2, "--duration", 8)
    simulator = start_simulator(faults_cluster, *arguments, "--fail-rack-at", 3)
    simulator.wait_for_output(" 4 s:")
    faults_cluster.wait_for_leader().kill()
    report = simulator.read_report()
    assert report["violations"] == []
    assert (report["subscriber_count"], report["library_subscriber_count"]) == (2400, 5)
    assert report["poison_mode"] == "injected"
    assert report["faults"]["rejected"] > 0 and report["faults"]["refused"] > 0
    assert report["propagation_ms"]["count"] == report["commands"]["applied"] > 0
    assert (report["rack_failure"]["report_count"], report["rack_failure"]["down_count"]) == (60, 20)
    assert report["rack_return"]["up_count"] == 20
    assert report["single_failure_ms"]["count"] == 3
    assert 300 < report["reconnection"]["outage_ms"]["count"] < 700


def test_full_restart_with_stalled_and_uncached_subscribers(faults_cluster, start_simulator):
    simulator = start_simulator(faults_cluster, *SMALL_FLEET, "--duration", 4, "--stalled", 5, "--drop-cache", 7)
    simulator.wait_for_output(" 1 s:")
    faults_cluster.kill_nodes()
    simulator.wait_for_output(" 0/100 subscribers current")
    faults_cluster.start()
    reconnection = simulator.read_report()["reconnection"]
    assert (reconnection["outage_ms"]["count"], reconnection["snapshot_count"]) == (100, 7)


def test_subscribers_leave_a_paused_member(cluster, start_simulator):
    simulator = start_simulator(cluster, *SMALL_FLEET, "--duration", 12)
    simulator.wait_for_output("Running the load")
    connections, paused_connections = list_connections(cluster.members), list_connections(cluster.members[:1])
    cluster.members[0].send_signal(signal.SIGSTOP)
    # The limit is less than the load's duration.
    wait_until(lambda: not paused_connections & list_connections(cluster.members[:1]), "the last failover", 11)
    assert 0 < len(connections - list_connections(cluster.members)) < 60
    assert 0 < simulator.read_report()["reconnection"]["feed_start_count"] < 60


def test_loss_of_quorum_makes_subscribers_stale_without_reconnecting(cluster, start_simulator):
    cluster.kill_nodes(cluster.members[3:])
    simulator = start_simulator(cluster, *SMALL_FLEET, "--duration", 4)
    simulator.wait_for_output(" 1 s:")
    (replica_id,) = cluster.members[2].find_process_ids("replica")
    os.kill(replica_id, signal.SIGSTOP)
    simulator.wait_for_output(" 0/100 subscribers current")
    connections = list_connections(cluster.members)
    assert len(connections) >= 100
    # Every subscriber probes another relay within this time.
    time.sleep(5)
    assert len(connections & list_connections(cluster.members)) >= 100
    os.kill(replica_id, signal.SIGCONT)
    assert simulator.read_report()["unavailable"]["refused"] > 0


def list_connections(members):
    """Returns the local addresses of the established connections to the members' subscriber ports."""
    ports = tuple(f":{member.subscriber_port:04X}" for member in members)
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return {local for _, local, remote, state, *_ in rows if remote.endswith(ports) and state == "01"}


def test_runs_of_different_sizes_share_a_production_cluster(cluster, start_simulator):
    def run_simulator(*arguments):
        return start_simulator(cluster, "--duration", 1, *arguments).read_report()

    report = run_simulator(*SMALL_FLEET, "--poison-percent", 20, "--burst-rate", 100, "--map-scale", 3)
    assert report["poison_mode"] == "substituted" and sum(report["faults"].values()) == 0
    assert report["commands"]["rejected"] > 0 and report["burst_commands"]["applied"] > 0
    report = run_simulator("--daemons", 4, "--clients", 0, "--fail-rack-at", 0)
    assert report["rack_failure"]["down_count"] == 1
    assert run_simulator(*SMALL_FLEET, "--reweight-at", 0.5)["mass_reweight_ms"]["count"] == 40
    report = run_simulator(*SMALL_FLEET, "--load-only", "--writers", 20)
    assert report["subscriber_count"] == 0 and report["commit_ms"]["count"] > 0


def test_daemons_boot_during_a_mass_change(cluster, start_simulator):
    simulator = start_simulator(cluster, *SMALL_FLEET, "--interactive", "--duration", 1000)
    output, _ = simulator.process.communicate("mass-reweight\nrestart-daemons\nwait\n")
    statuses = [json.loads(line.removeprefix("STATUS ")) for line in output.splitlines() if line.startswith("STATUS ")]
    assert simulator.process.returncode == 0, output
    assert [status["subscriber_count"] for status in statuses] == [100] * 3
    report = json.loads(simulator.report_file.read_text())
    assert (report["mass_reweight_ms"]["count"], report["boot_ms"]["count"]) == (40, 4)


def test_subscriber_processes_join_over_tcp(cluster, start_simulator):
    address = f"127.0.0.1:{cluster.ports.allocate_ports()}"
    processes = [start_simulator(cluster, "--join", address, "--processes", count) for count in (1, 2)]
    coordinator = start_simulator(cluster, *SMALL_FLEET, "--duration", 1, "--listen", address, "--processes", 3)
    report = coordinator.read_report()
    assert report["process_count"] == 3 and report["clock_error_ms"] > 0
    assert report["machines"] == {os.uname().nodename: report["propagation_ms"]}
    assert report["propagation_ms"]["count"] == report["commands"]["applied"] > 0
    for process in processes:
        process.wait_for_exit()


def test_rack_relays_feed_every_agent_of_joined_machines(cluster, start_simulator):
    address = f"127.0.0.1:{cluster.ports.allocate_ports()}"
    machines = [start_simulator(cluster, "--join", address, "--processes", count) for count in (1, 2, 1)]
    arguments = ("--agents", "--rack-relays", "--daemons", 4, "--clients", 60, "--rate", 50, "--duration", 2)
    coordinator = start_simulator(cluster, *arguments, "--listen", address, "--processes", 4)
    report = coordinator.read_report()
    assert report["rack_relays"]["relay_count"] == 8 and report["rack_relays"]["rack_fed_agent_count"] > 0
    assert report["propagation_ms"]["count"] == report["commands"]["applied"] > 0
    assert cluster.members[0].get("/v1/relays?consistency=linearizable").json["items"] == []
    for machine in machines:
        machine.wait_for_exit()


def test_standalone_relays_feed_the_relays_of_the_racks(cluster, start_simulator):
    arguments = ("--agents", "--rack-relays", "--daemons", 4, "--clients", 60, "--rate", 50, "--duration", 2)
    # The load starts only when each of the racks' eight relays follows a standalone one.
    report = start_simulator(cluster, *arguments, "--standalone-relays", 2).read_report()
    assert report["rack_relays"]["relay_count"] == 10
    assert report["propagation_ms"]["count"] == report["commands"]["applied"] > 0
    assert cluster.members[0].get("/v1/relays?consistency=linearizable").json["items"] == []


def test_only_a_partitioned_rack_goes_down_in_a_fleet_with_shared_identities(cluster, start_simulator):
    arguments = ("--agents", "--identities", 7, "--duration", 4, "--partition-rack-at", 0)
    report = start_simulator(cluster, *SMALL_FLEET, *arguments).read_report()
    assert report["rack_failure"]["down_count"] == report["rack_return"]["up_count"] == 2
    assert report["subscriber_count"] == 100
    assert [cluster.members[0].get(f"/v1/clients/sim-vm-{index}").status for index in (6, 7)] == [200, 404]


def test_only_partitioned_racks_go_down_if_all_pg_peers_report(cluster, start_simulator):
    fleet = ("--daemons", 200, "--clients", 10, "--rate", 10, "--duration", 1)
    partition = ("--partition-rack-at", 0, "--failed-racks", 7, "--pg-peers-report")
    report = start_simulator(cluster, *fleet, *partition).read_report()
    assert report["rack_failure"]["down_count"] == report["rack_return"]["up_count"] == 70
    assert report["rack_failure"]["report_count"] > 70 * 50


def test_site_is_fenced_and_evacuated_and_its_instances_stay_denied(create_cluster, start_simulator):
    cluster = create_cluster(member_count=1)
    fleet = ("--agents", "--daemons", 20, "--clients", 45, "--map-clients", 1000, "--placement-clients")
    load = ("--rate", 50, "--duration", 4, "--burst-rate", 100, "--burst-batch", 5, "--burst-at", 0)
    site = ("--sites", 3, "--status-reports", "--fail-site-at", 1)
    report = start_simulator(cluster, *fleet, *load, *site).read_report()
    counts = {name: report["site_failure"][f"{name}_count"] for name in ("down", "up", "client", "denied")}
    assert counts == {"down": 7, "up": 7, "client": 900, "denied": 45}
    assert set(report["phases"]) == {"burst", "site_failure", "evacuation", "site_return"}
    assert report["propagation_ms"]["count"] == report["commands"]["applied"] > 0
    # The next run removes the assignments.
    assert start_simulator(cluster, *fleet, "--sites", 3, "--duration", 1).read_report()["subscriber_count"] == 65


def test_subscribers_prefer_a_standalone_relay_and_fall_back_to_members(cluster, start_simulator):
    relay = cluster.create_relay("a")
    relay.start()
    cluster.apply_command({"type": "relay.add", "name": "a", "address": relay.address})
    simulator = start_simulator(cluster, *SMALL_FLEET, "--duration", 4)
    simulator.wait_for_output("Running the load")
    relay.kill()
    # The two library subscribers start without a map, so they move to the relay only after a delay.
    assert simulator.read_report()["reconnection"]["outage_ms"]["count"] >= 98


def test_interference_is_reported_as_a_violation(cluster, start_simulator):
    simulator = start_simulator(cluster, *SMALL_FLEET, "--duration", 5)
    simulator.wait_for_output("Running the load")
    cluster.apply_command({"type": "daemon.mark_down", "id": 5})
    (violation,) = simulator.read_report(expected_status=1)["violations"]
    assert violation.startswith("exactly_failed_down: running daemon 5")


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (("--rate", -1), "--rate"),
        (("--duration", 5, "--fail-rack-at", 6), "--fail-rack-at 6 exceeds --duration 5"),
        (("--listen", "127.0.0.1:1"), "need --processes"),
        (("--samples", "/nonexistent/samples.csv"), "cannot write /nonexistent/samples.csv"),
        (("--timeout", 0.1), "Connection refused"),
    ],
)
def test_errors_name_their_cause(create_cluster, start_simulator, arguments, expected_message):
    simulator = start_simulator(create_cluster(start=False), *arguments)
    assert expected_message in simulator.wait_for_exit(expected_status=2)


def test_the_version_needs_no_configuration():
    output = subprocess.check_output([BINARY_DIRECTORY / "clustermap-sim", "--version"], text=True)
    assert output.split()[1] in subprocess.check_output([BINARY_DIRECTORY / "clustermapd", "--version"], text=True)


def test_agents_without_caches_recover_from_a_restart_of_all_members(cluster, start_simulator):
    arguments = ("--agents", "--daemons", 4, "--clients", 60, "--drop-cache", 20, "--rate", 50, "--duration", 5)
    simulator = start_simulator(cluster, *arguments)
    simulator.wait_for_output(" 1 s:")
    cluster.kill_nodes()
    cluster.start()
    report = simulator.read_report()
    assert report["violations"] == []
    assert report["reconnection"]["outage_ms"]["count"] >= 64
    disconnects = report["reconnection"]["disconnects"]
    assert disconnects["connection_closed"] + disconnects.get("superseded", 0) >= 30


def test_agents_deployment_survives_a_rack_failure_and_the_loss_of_the_leader(faults_cluster, start_simulator):
    arguments = ("--agents", "--daemons", 20, "--clients", 100, "--stalled", 5, "--rate", 100, "--duration", 6)
    simulator = start_simulator(faults_cluster, *arguments, "--fail-rack-at", 2)
    simulator.wait_for_output(" 3 s:")
    faults_cluster.wait_for_leader().kill()
    report = simulator.read_report()
    assert report["violations"] == []
    assert (report["agent_count"], report["subscriber_count"]) == (24, 120)
    assert report["propagation_ms"]["count"] == report["commands"]["applied"] > 0
    assert report["rack_failure"]["down_count"] == report["rack_return"]["up_count"] == 1
    assert report["lookup_count"] > 0
    assert report["generation_count"] > report["compaction_count"]  # The rack's agents restart.


def test_daemons_peer_after_a_racks_failure_mark_out_and_return(create_cluster, start_simulator):
    arguments = ("--agents", "--daemons", 20, "--clients", 30, "--rate", 50, "--duration", 12)
    report = start_simulator(create_cluster(member_count=3), *arguments, "--fail-rack-at", 1, "--peering").read_report()
    assert report["violations"] == []
    waves = report["peering"]
    assert list(waves) == ["failure", "mark_out", "mark_out_backfill", "mark_in", "mark_in_backfill"]
    assert all(wave["confirmation_count"] > 0 and wave["epoch_count"] > 0 for wave in waves.values())
    assert waves["failure"]["acting_request_count"] == 0
    assert all(wave["acting_request_count"] > 0 for name, wave in waves.items() if name != "failure")
