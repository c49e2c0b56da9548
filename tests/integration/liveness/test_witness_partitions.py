"""Daemons on the real library, whose data network is partitioned. tests/unit/liveness has the random partitions."""

import collections
import contextlib
import subprocess
import threading
import time

import pytest

from clustermap.peering import DaemonProcess
from clustermap.subscriber import Credentials, Subscriber
from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Agent, create_key_file
from harness.releases import OLD_PROGRAM, PREVIOUS_PROGRAM, RELEASE_DIRECTORY, requires_release
from harness.subscribers import create_daemon
from harness.upgrades import replace_program, switch_module, transfer_leadership
from harness.witnesses import wait_for_witnesses

RACK_COUNT = 6
HOSTS_PER_RACK = 3
DAEMON_IDS = range(RACK_COUNT * HOSTS_PER_RACK)
HEARTBEAT_INTERVAL_S = 0.25
MAX_UNANSWERED_COUNT = 4


def get_rack(daemon_id):
    return daemon_id // HOSTS_PER_RACK


class Fleet(contextlib.ExitStack):
    """Each daemon has a host of its own. One thread runs them all, and `is_link_up` decides their heartbeats."""

    def __init__(self, cluster, are_peers):
        super().__init__()
        self.member = cluster.wait_for_leader()
        self.is_link_up = lambda left, right: True
        self.hung_ids = set()
        self._are_peers = are_peers
        self._unanswered_counts = collections.Counter()
        self._subscribers = []
        for daemon_id in DAEMON_IDS:
            seed = create_daemon(cluster, daemon_id, rack=f"rack{get_rack(daemon_id)}").private_key
            subscriber = Subscriber(cluster.client_config_file, Credentials(seed, daemon_id=daemon_id))
            self._subscribers.append(self.enter_context(subscriber))
        self.processes = [DaemonProcess(subscriber) for subscriber in self._subscribers]
        for process in self.processes:
            process.start_boot(["192.0.2.1:6800"])
        self.lock = threading.Lock()
        self._has_sent_heartbeats = False
        self._is_stopping = threading.Event()
        thread = threading.Thread(target=self._run_daemons)
        thread.start()
        self.callback(thread.join)
        self.callback(self._is_stopping.set)
        # Until its first heartbeat to any peer, a daemon counts as a program that sends no proofs.
        wait_until(lambda: self._has_sent_heartbeats and not self.list_down_ids(), "the boots")
        wait_for_witnesses(self.member, RACK_COUNT)
        self.boot_epochs = self.list_boot_epochs()

    def list_down_ids(self):
        return {daemon["id"] for daemon in self.member.get("/v1/daemons").json["items"] if not daemon["up"]}

    def list_boot_epochs(self):
        return [daemon["up_from_epoch"] for daemon in self.member.get("/v1/daemons").json["items"]]

    def get_warning_severities(self):
        return {warning["code"]: warning["severity"] for warning in self.member.get("/v1/health").json["warnings"]}

    def isolate_daemons(self, daemon_ids):
        self.is_link_up = lambda left, right: (left in daemon_ids) == (right in daemon_ids)

    def expect_only_down(self, daemon_ids):
        """Expects that they go down and stay down, and that no other daemon goes down meanwhile."""
        wait_until(lambda: self.list_down_ids() >= daemon_ids, f"daemons {daemon_ids} down")
        wait_until(lambda: "daemons_isolated" in self.get_warning_severities(), "the held boots")
        time.sleep(3)
        assert self.list_down_ids() == daemon_ids
        assert self.list_boot_epochs() == self.boot_epochs

    def repair_network(self):
        self.hung_ids = set()
        self.isolate_daemons(set())
        wait_until(lambda: not self.list_down_ids(), "the return of all daemons")

    def _run_daemons(self):
        while not self._is_stopping.wait(HEARTBEAT_INTERVAL_S):
            for daemon_id, subscriber in enumerate(self._subscribers):
                with self.lock:
                    while subscriber.receive_update(0):
                        pass
                    if daemon_id not in self.hung_ids:
                        self._send_heartbeats(daemon_id)
            self._has_sent_heartbeats = True

    def _send_heartbeats(self, daemon_id):
        process = self.processes[daemon_id]
        peer_ids = {peer_id for peer_id in DAEMON_IDS if peer_id != daemon_id and self._are_peers(daemon_id, peer_id)}
        for peer_id in peer_ids.union(process.list_witness_daemons()):
            heartbeat = process.start_heartbeat(peer_id)
            is_answered = peer_id not in self.hung_ids and self.is_link_up(daemon_id, peer_id)
            process.finish_heartbeat(heartbeat, is_answered)
            link = daemon_id, peer_id
            if is_answered and self._unanswered_counts.pop(link, 0) >= MAX_UNANSWERED_COUNT:
                process.withdraw_failure_report(peer_id)
            elif not is_answered and peer_id in peer_ids:
                self._unanswered_counts[link] += 1
                if self._unanswered_counts[link] == MAX_UNANSWERED_COUNT:
                    process.report_failure(peer_id)


def are_all_peers(left, right):
    return True


@pytest.mark.parametrize(
    "are_peers, isolated_ids",
    [
        pytest.param(lambda left, right: get_rack(left) + get_rack(right) == 1, {0, 1, 2}, id="two_racks_as_peers"),
        pytest.param(lambda left, right: 0 in (left, right), {15, 16, 17}, id="peers_on_one_host"),
        pytest.param(are_all_peers, {1, 7}, id="two_hosts"),
    ],
)
def test_only_the_minority_goes_down_and_it_returns_after_the_repair(create_cluster, are_peers, isolated_ids):
    with Fleet(create_cluster(member_count=1), are_peers) as fleet:
        fleet.isolate_daemons(isolated_ids)
        fleet.expect_only_down(isolated_ids)
        assert not {"network_split", "reports_without_proof"} & fleet.get_warning_severities().keys()
        fleet.repair_network()


def test_even_split_marks_one_side_down_with_a_critical_warning(create_cluster):
    with Fleet(create_cluster(member_count=1), are_all_peers) as fleet:
        first_rack = int(wait_for_witnesses(fleet.member, RACK_COUNT)["scopes"][0].removeprefix("rack:rack"))
        other_half = {daemon_id for daemon_id in DAEMON_IDS if get_rack(daemon_id) % 2 != first_rack % 2}
        fleet.isolate_daemons(other_half)
        fleet.expect_only_down(other_half)
        assert fleet.get_warning_severities()["network_split"] == "critical"


def test_of_two_groups_that_lose_each_other_and_reach_a_third_the_smaller_goes_down(create_cluster):
    with Fleet(create_cluster(member_count=1), are_all_peers) as fleet:
        larger_ids, smaller_ids = set(range(6)), set(range(6, 9))
        fleet.is_link_up = lambda *ids: not (larger_ids.intersection(ids) and smaller_ids.intersection(ids))
        fleet.expect_only_down(smaller_ids)
        assert fleet.get_warning_severities()["network_split"] == "critical"


def test_hung_daemons_go_down_although_their_libraries_send_beacons(create_cluster):
    with Fleet(create_cluster(member_count=1), are_all_peers) as fleet:
        fleet.hung_ids = set(range(9))
        fleet.expect_only_down(set(range(9)))
        fleet.repair_network()


def test_renaming_the_witness_racks_in_two_steps_marks_nobody_down(create_cluster):
    """The first step leaves no majority of the witnesses until their replacement."""
    cluster = create_cluster(member_count=1)
    with Fleet(cluster, are_all_peers) as fleet:
        for daemon_ids in (DAEMON_IDS[:12], DAEMON_IDS[12:]):
            moves = [{"type": "host.move", "host": f"host{i}", "rack": f"new{get_rack(i)}"} for i in daemon_ids]
            cluster.apply_command({"type": "batch", "commands": moves})
            time.sleep(4)
        assert fleet.list_down_ids() == set()
        assert fleet.list_boot_epochs() == fleet.boot_epochs


def test_witness_lease_outlasts_the_service_but_not_the_isolation_of_an_acting_set(create_cluster):
    cluster = create_cluster(member_count=1)
    with Fleet(cluster, are_all_peers) as fleet:

        def has_lease(daemon_id):
            with fleet.lock:
                return fleet.processes[daemon_id].has_witness_lease()

        wait_until(lambda: has_lease(0) and has_lease(1), "the leases")
        cluster.members[0].kill()
        fleet.isolate_daemons({0, 3, 6, 9, 12})
        wait_until(lambda: not has_lease(0), "the end of the isolated daemon's lease")
        assert has_lease(1)


def exchange_line(process, line):
    print(line, file=process.stdin, flush=True)
    return process.stdout.readline().split()


def start_example_daemons(stack, cluster, program, agent_program=None):
    """Returns five, each in a rack of its own."""
    key_file = cluster.directory / "daemon.pem"
    public_key = create_key_file(key_file)
    processes = []
    for daemon_id in range(5):
        create_daemon(cluster, daemon_id, rack=f"rack{daemon_id}", public_key=public_key)
        arguments = [key_file, cluster.directory / f"cache{daemon_id}", str(daemon_id), f"192.0.2.1:680{daemon_id}"]
        options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        if agent_program:
            agent = stack.enter_context(Agent(cluster, f"host{daemon_id}"))
            agent.add_to_map()
            agent.start(agent_program)
            options["env"] = agent.make_environment()
        process = subprocess.Popen([program, cluster.client_config_file, *arguments], text=True, **options)
        processes.append(stack.enter_context(process))
        stack.callback(process.kill)
    assert [process.stdout.readline() for process in processes] == ["up\n"] * 5
    return processes


def report_until_down(member, processes, target_id):
    """Daemons 0 and 1 probe the witnesses, if the map has any, and report `target_id`."""

    def probe_and_check():
        for process in processes[:2]:
            for peer_id in exchange_line(process, "witnesses")[1:]:
                exchange_line(process, f"sent {peer_id}")
                outcome = "unanswered" if int(peer_id) == target_id else "answered"
                assert exchange_line(process, f"{outcome} {peer_id}") == ["finished"]
            exchange_line(process, f"failed {target_id}")
        time.sleep(0.2)
        return member.get(f"/v1/daemons/{target_id}").json["item"].get("down_reporters") == [0, 1]

    wait_until(probe_and_check, f"the failure of daemon {target_id}")


@pytest.mark.parametrize("has_old_relay", [False, pytest.param(True, marks=requires_release)])
def test_example_daemons_prove_the_failure_of_one_that_answers_the_service(create_cluster, has_old_relay):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    if has_old_relay:
        cluster.add_relay("old").start(PREVIOUS_PROGRAM)
    with contextlib.ExitStack() as stack:
        processes = start_example_daemons(stack, cluster, BINARY_DIRECTORY / "example-daemon")
        wait_for_witnesses(member, 5)

        def list_session_relays():
            return [item.get("relay") for item in member.get("/v1/sessions").json["items"]]

        if has_old_relay:
            wait_until(lambda: list_session_relays() == ["old"] * 5, "the daemons' move to the standalone relay")
        report_until_down(member, processes, 4)


@requires_release
def test_reports_pass_agents_of_release_0_5_before_and_after_the_finalization(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=3)
    leader = cluster.members[0]
    with contextlib.ExitStack() as stack:
        processes = start_example_daemons(stack, cluster, BINARY_DIRECTORY / "example-daemon", OLD_PROGRAM)
        replace_program(leader, "clustermapd")
        transfer_leadership(leader)
        wait_for_witnesses(leader, 5)
        report_until_down(leader, processes, 4)
        for member in cluster.members[1:]:
            replace_program(member, "clustermapd")
        switch_module(leader)
        report_until_down(leader, processes, 3)
        assert "reports_without_proof" not in {item["code"] for item in leader.get("/v1/health").json["warnings"]}


@requires_release
def test_daemon_of_the_previous_release_goes_down_when_it_dies_and_health_names_its_reporters(create_cluster):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    with contextlib.ExitStack() as stack:
        processes = start_example_daemons(stack, cluster, RELEASE_DIRECTORY / "bin/example-daemon")
        wait_for_witnesses(member, 5)
        processes[4].kill()
        for process in processes[:2]:
            assert [exchange_line(process, f"failed {target_id}") for target_id in (3, 4)] == [["reported"]] * 2
        wait_until(lambda: not member.get("/v1/daemons/4").json["item"]["up"], "the failure of daemon 4")
        messages = {warning["code"]: warning["message"] for warning in member.get("/v1/health").json["warnings"]}
        assert messages["reports_without_proof"].endswith(": 0, 1")
        assert member.get("/v1/daemons?up=false").json["items"][0]["id"] == 4
