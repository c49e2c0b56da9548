"""This build beside the binaries and libraries of the previous release, which scripts/build-release makes."""

import contextlib
import itertools
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.agents import Agent, Host
from harness.cluster import LIBRARY_FILE
from harness.library import LineProcess, wait_for_updates
from harness.load import BackgroundLoad
from harness.poison import EXPECTED_FAULTS, make_unique_poison
from harness.releases import (
    OLD_DRIVER,
    OLD_PROGRAM,
    PREVIOUS_DRIVER,
    PREVIOUS_PROGRAM,
    PREVIOUS_RELEASE_DIRECTORY,
    requires_release,
)
from harness.subscribers import create_daemon, grant_client
from harness.upgrades import (
    boot_and_fail_daemon,
    check_cancellations,
    check_equal_results,
    contains_fields,
    finalize_upgrade,
    list_records,
    replace_program,
    run_command_cycles,
    switch_module,
    transfer_leadership,
)

NEW_PROGRAM = "clustermapd"
# Answers each line with its epoch and hash. Subscriber raises on a hash mismatch or an epoch that does not increase.
PYTHON_SUBSCRIBER = """
import select, sys
from clustermap.subscriber import Credentials, Subscriber, load_private_key
subscriber = Subscriber(sys.argv[1], Credentials(load_private_key(sys.argv[2]), client_name="vm"))
while True:
    subscriber.receive_update(0.02)
    if select.select([sys.stdin], [], [], 0)[0]:
        input()
        print(subscriber.state.epoch, subscriber.state.hash.hex(), subscriber.is_stale(), flush=True)
"""

pytestmark = requires_release


def start_relay(relay, program):
    relay.terminate()
    relay.start(program)
    wait_until(lambda: socket.create_connection(("127.0.0.1", relay.port)), "the relay to listen").close()


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM)
    cluster.initial_module = cluster.members[0].get_status()["active_module"]
    return cluster


@pytest.fixture
def python_subscriber(cluster, open_client, key_file):
    environment = os.environ | {"PYTHONPATH": str(PREVIOUS_RELEASE_DIRECTORY / "lib/python3/dist-packages")}
    environment["CLUSTERMAP_LIBRARY"] = str(PREVIOUS_RELEASE_DIRECTORY / "src/client/libclustermap.so")
    command = [sys.executable, "-B", "-c", PYTHON_SUBSCRIBER, cluster.client_config_file, key_file]
    with LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as process:
        yield process
        process.kill()


def list_sessions(member):
    return member.get("/v1/sessions").json["items"]


class Deployment(contextlib.ExitStack):
    """Libraries of three releases, directly and behind an agent of each, that run from a test's start to its end."""

    def __init__(self, cluster, python_subscriber):
        super().__init__()
        self.cluster = cluster
        self.python_subscriber = python_subscriber
        self.next_daemon_id = 10
        self.daemon_ids = set()
        self.drivers = []
        self.top_relay = cluster.add_relay("top")
        self.leaf_relay = cluster.add_relay("leaf", "--upstream", self.top_relay.address)
        for relay in cluster.relays:
            start_relay(relay, PREVIOUS_PROGRAM)

    def start_subscribers(self, start_program, key_file, public_key):
        pairs = list(itertools.product((PREVIOUS_DRIVER, "client-driver"), (None, PREVIOUS_PROGRAM, NEW_PROGRAM)))
        pairs += [(OLD_DRIVER, None), (OLD_DRIVER, NEW_PROGRAM), ("client-driver", OLD_PROGRAM)]
        for program, agent_program in pairs:
            daemon_id = len(self.daemon_ids)
            self.daemon_ids.add(daemon_id)
            create_daemon(self.cluster, daemon_id, public_key=public_key)
            options = {"config_file": self.cluster.client_config_file, "key_file": key_file}
            with pytest.MonkeyPatch.context() as patch:
                if agent_program:
                    agent = self.enter_context(Agent(self.cluster, f"host{daemon_id}"))
                    agent.add_to_map()
                    agent.start(agent_program)
                    patch.setenv("CLUSTERMAP_AGENT_SOCKET", str(agent.socket_path))
                for identity in ({"daemon_id": daemon_id}, {"client_name": "vm", "access": False}):
                    driver = start_program(program)
                    driver.instance_id = driver.call_method("open_client", **options, **identity)
                    driver.is_daemon, driver.has_agent = "daemon_id" in identity, bool(agent_program)
                    if driver.is_daemon:
                        driver.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
                    self.drivers.append(driver)

    def check_service(self):
        cluster = self.cluster
        check_cancellations(cluster)
        ports = [relay.port for relay in cluster.relays] + [member.subscriber_port for member in cluster.members]
        boot_and_fail_daemon(cluster, ports[self.next_daemon_id // 10 % len(ports)], self.next_daemon_id)
        self.next_daemon_id += 10
        credentials = grant_client(cluster, f"probe-{self.next_daemon_id}")
        fence = {"type": "blocklist.add", "client": "vm", "instance_id": str(self.next_daemon_id)}
        epoch = cluster.apply_command(fence)["epoch"]
        for port in ports:
            with Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", port)]) as subscriber:
                subscriber.wait_for_epoch(epoch)
        for driver in self.drivers:
            self.check_hash(**driver.call_method("wait_for_epoch", epoch=epoch))
            driver.call_method("wait_until_fresh")
            self.check_hash(**driver.call_method("fetch_past_map", epoch=epoch // 2))
        self.check_hash(*wait_until(lambda: self.read_python_state(epoch), "the Python subscriber to be fresh"))
        for member in cluster.members:
            for path in ("status", "health", "upgrade", "topology", "sessions", "commands", "faults", "epochs"):
                assert member.get(f"/v1/{path}").status == 200, (member.id, path)
            wait_until(lambda: self.has_all_sessions(member), "the sessions")
        # The daemons of boot_and_fail_daemon() stay up without a process.
        target = f"/v1/barrier?epoch={epoch}&timeout_ms=200"
        for member in (cluster.members[0], cluster.members[-1]):
            wait_until(lambda: self.is_confirmed_by_daemons(member.get(target)), "the barrier")

    def is_confirmed_by_daemons(self, barrier_response):
        """A member that has lost its quorum for a moment knows no pending daemons."""
        if barrier_response.json.get("error", {}).get("code") == "no_quorum":
            return False
        return self.daemon_ids.isdisjoint(barrier_response.json["pending_daemons"])

    def has_all_sessions(self, member):
        sessions = {(session["instance_id"], "agent" in session) for session in list_sessions(member)}
        return all((driver.instance_id, driver.has_agent) in sessions for driver in self.drivers)

    def read_python_state(self, first_epoch):
        epoch, epoch_hash, is_stale = self.python_subscriber.exchange_line("").split()
        return (int(epoch), epoch_hash) if int(epoch) >= first_epoch and is_stale == "False" else None

    def check_hash(self, epoch, hash):
        item = self.cluster.members[0].get(f"/v1/epochs/{epoch}?consistency=linearizable").json
        assert item["hash"] == hash

    def check_histories(self):
        epoch, _ = self.cluster.wait_for_convergence()
        for driver in self.drivers:
            updates = wait_for_updates(driver, epoch)[1:]
            for previous, current, has_gap in updates:
                assert current > previous and has_gap == (current > previous + 1)
            assert not driver.is_daemon or [update for update in updates if update[2]] == []
            assert not any(status["is_denied"] for status in driver.call_method("get_events")["statuses"])
        for daemon_id in self.daemon_ids:
            assert self.cluster.members[0].get(f"/v1/daemons/{daemon_id}").json["item"]["up"]


@pytest.fixture
def deployment(cluster, start_program, python_subscriber, key_file, public_key):
    with Deployment(cluster, python_subscriber) as deployment:
        deployment.start_subscribers(start_program, key_file, public_key)
        yield deployment


def check_previous_module_is_active(cluster):
    for member in cluster.members:
        assert member.get_status()["active_module"] == cluster.initial_module, member.id


@contextlib.contextmanager
def run_checked_load(cluster, deployment):
    """Afterwards, asserts that no write has failed or is lost, and that all members and subscribers agree."""
    # This leaves daemons without features up, so that the splits of the cycles require none.
    deployment.check_service()
    with BackgroundLoad(cluster, rate=50) as load, run_command_cycles(cluster):
        yield
    assert load.get_failures() == []
    for member in cluster.members:
        load.check_writes(member)
    deployment.check_histories()
    check_equal_results(cluster)


@pytest.mark.parametrize("leader_release", ["old", "new"])
def test_each_step_of_an_upgrade_under_load_loses_nothing(cluster, deployment, leader_release):
    *upgraded_members, old_member = cluster.members
    with run_checked_load(cluster, deployment):
        start_relay(deployment.top_relay, NEW_PROGRAM)
        if leader_release == "old":
            deployment.check_service()
        for member in upgraded_members:
            replace_program(member, NEW_PROGRAM, erase_disk=member is upgraded_members[2])
            transfer_leadership(old_member if leader_release == "old" else member)
            check_previous_module_is_active(cluster)
            assert finalize_upgrade(member)["error"]["code"] == "upgrade_blocked"
            deployment.check_service()


def test_rollback_and_second_upgrade_under_load_lose_nothing(cluster, deployment):
    members = cluster.members
    with run_checked_load(cluster, deployment):
        start_relay(deployment.top_relay, NEW_PROGRAM)
        for member in members[:-1]:
            replace_program(member, NEW_PROGRAM, erase_disk=member is members[2])
        # The previous release must then read what a leader of this one has written.
        transfer_leadership(members[0])
        deployment.check_service()

        start_relay(deployment.leaf_relay, NEW_PROGRAM)
        for member in members[:-1]:
            replace_program(member, PREVIOUS_PROGRAM, erase_disk=member is members[1])
        start_relay(deployment.top_relay, PREVIOUS_PROGRAM)
        deployment.check_service()

        start_relay(deployment.top_relay, NEW_PROGRAM)
        for member in members:
            replace_program(member, NEW_PROGRAM)
        check_previous_module_is_active(cluster)
        deployment.check_service()
        switch_module(members[0])
        deployment.check_service()
    deployment.check_service()


def test_rollback_after_the_finalization_under_load_loses_nothing(cluster, deployment):
    members = cluster.members
    with run_checked_load(cluster, deployment):
        for relay in cluster.relays:
            start_relay(relay, NEW_PROGRAM)
        for member in members:
            replace_program(member, NEW_PROGRAM)
        switch_module(members[0])
        deployment.check_service()

        switch_module(members[0], rollback=True)
        check_previous_module_is_active(cluster)
        for member in members:
            replace_program(member, PREVIOUS_PROGRAM)
        for relay in cluster.relays:
            start_relay(relay, PREVIOUS_PROGRAM)
        deployment.check_service()

        # This member copies a log with the finalization and its rollback from members of the previous release.
        replace_program(members[1], NEW_PROGRAM, erase_disk=True)
        deployment.check_service()


def test_finalization_changes_no_visible_record(cluster):
    with run_command_cycles(cluster):
        boot_and_fail_daemon(cluster, cluster.members[0].subscriber_port, 0)
    member = cluster.members[0]
    expected = list_records(member)
    for upgraded_member in cluster.members:
        replace_program(upgraded_member, NEW_PROGRAM)
    switch_module(member)
    for path, items in list_records(member).items():
        assert contains_fields(items, expected[path]), (path, items, expected[path])


def test_members_are_added_and_removed_in_a_mixed_cluster(cluster, deployment):
    new_member, other_new_member, old_member, *removed_members = cluster.members
    start_relay(deployment.top_relay, NEW_PROGRAM)
    for member in (new_member, other_new_member):
        replace_program(member, NEW_PROGRAM)
    for removed, gateway, leader in zip(removed_members, (new_member, old_member), (old_member, new_member)):
        transfer_leadership(leader)
        added = cluster.create_member()
        added.start(gateway.program)
        assert gateway.send_request("POST", "/v1/members", {"id": added.id, "address": added.address}).status == 200
        cluster.wait_for_leader()
        wait_until(lambda: gateway.send_request("DELETE", f"/v1/members/{removed.id}").status == 200, "the removal")
        removed.kill()
        cluster.members.remove(removed)
        deployment.check_service()
    for member in cluster.members:
        replace_program(member, NEW_PROGRAM)
    start_relay(deployment.leaf_relay, NEW_PROGRAM)
    switch_module(new_member)
    deployment.check_service()
    check_equal_results(cluster)


def test_both_releases_compute_the_same_faults(create_cluster):
    cluster = create_cluster(f"{PREVIOUS_PROGRAM}-faults")
    new_members = cluster.members[:3]
    for member, erase_disk in zip(new_members, (False, False, True)):
        replace_program(member, "clustermapd-faults", erase_disk)
    for member in (new_members[0], cluster.members[-1]):
        transfer_leadership(member)
        # That kind differs between any two members.
        for kind in EXPECTED_FAULTS.keys() - {"divergent_result"}:
            answer = member.send_command(make_unique_poison(kind, "apply")).json
            assert (answer["status"], answer["error"]["fault"]) == ("rejected", EXPECTED_FAULTS[kind])
    cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})
    check_equal_results(cluster)


@pytest.mark.parametrize("program", [OLD_DRIVER, PREVIOUS_DRIVER], ids=["0.5", "0.6"])
def test_old_program_runs_on_the_new_library_and_uses_an_agent(cluster, start_program, monkeypatch, program):
    for member in cluster.members:
        replace_program(member, NEW_PROGRAM)
    switch_module(cluster.members[0])
    with Host(cluster, "host0") as host:
        create_daemon(cluster, 0, public_key=host.public_key)
        monkeypatch.setenv("LD_LIBRARY_PATH", str(Path(LIBRARY_FILE).parent))
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
        driver = start_program(program)
        driver.call_method("open_client", config_file=cluster.client_config_file, key_file=host.key_file, daemon_id=0)
        driver.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
        assert str(Path(LIBRARY_FILE).resolve()) in Path(f"/proc/{driver.pid}/maps").read_text()
        epoch = cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})["epoch"]
        wait_for_updates(driver, epoch)
        assert driver.call_method("locate_object", pool="volumes", object="a")["up"] == [0]
        assert driver.call_method("fetch_past_map", epoch=epoch - 1)["epoch"] == epoch - 1

        def list_agent_hosts():
            sessions = list_sessions(cluster.members[0])
            return [session.get("agent") for session in sessions if session.get("daemon_id") == 0]

        wait_until(lambda: list_agent_hosts() == ["host0"], "the daemon to be attached to the agent")
        driver.call_method("shut_down_daemon")
        driver.expect_clean_exit()


def test_old_and_new_libraries_share_an_agent_whose_topology_is_large(create_cluster, start_program, monkeypatch):
    """The agent splits the buckets of such a topology."""
    cluster = create_cluster(member_count=1)
    daemons = [{"type": "daemon.create", "id": id, "host": f"h{id}", "rack": "r", "weight": 1} for id in range(5000)]
    with Host(cluster, "host0") as host:
        # Only this one boots, and it is in about half of the PGs.
        daemons[0] |= {"host": "host0", "weight": 1500, "public_key": host.public_key}
        host.grant_client("vm")
        commands = daemons + [{"type": "daemon.mark_in", "id": daemon["id"]} for daemon in daemons]
        for index in range(0, len(commands), 1000):
            cluster.apply_command({"type": "batch", "commands": commands[index:][:1000], "force": True})
        pool = {"type": "pool.create", "name": "volumes", "pg_count": 64, "size": 3, "placement_version": 1}
        cluster.apply_command(pool)
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
        options = {"config_file": cluster.client_config_file, "key_file": host.key_file}
        drivers = [start_program(program) for program in ("client-driver", OLD_DRIVER)]
        drivers[0].call_method("open_client", daemon_id=0, **options)
        drivers[0].call_method("boot_daemon", addresses=["192.0.2.1:6800"])
        drivers[1].call_method("open_client", client_name="vm", **options)

        def list_placements(driver):
            wait_for_updates(driver, cluster.wait_for_convergence()[0])
            return [driver.call_method("locate_object", pool="volumes", object=str(n)).get("up") for n in range(50)]

        initial_placements = list_placements(drivers[0])
        assert list_placements(drivers[1]) == initial_placements
        cluster.apply_command({"type": "daemon.reweight", "id": 2, "weight": 5000, "force": True})
        assert list_placements(drivers[1]) == list_placements(drivers[0]) != initial_placements

        def count_attachments():
            return [session.get("agent") for session in list_sessions(cluster.members[0])].count("host0")

        wait_until(lambda: count_attachments() == 2, "both libraries to be attached to the agent")
