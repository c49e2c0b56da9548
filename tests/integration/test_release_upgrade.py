"""This build beside the binaries and libraries of the latest release, which scripts/build-release makes."""

import contextlib
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from clustermap.subscriber import Sections, Subscriber
from harness import wait_until
from harness.agents import Host
from harness.cluster import LIBRARY_FILE
from harness.freshness import EpochLog, restart_behind_link
from harness.library import LineProcess, wait_for_updates
from harness.load import BackgroundLoad
from harness.poison import EXPECTED_FAULTS, make_poison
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

RELEASE_DIRECTORY = Path(os.environ.get("CLUSTERMAP_RELEASE_DIRECTORY", "")).absolute()
OLD_PROGRAM = str(RELEASE_DIRECTORY / "bin/clustermapd")
OLD_DRIVER = RELEASE_DIRECTORY / "bin/client-driver"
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
ASSIGNMENT = {"type": "client.assign", "name": "vm", "instance_ids": [], "force": True}
NEW_REQUESTS = [
    ("/v1/commands", {"type": "agent.add", "host": "host", "public_key": "A" * 42 + "E="}),
    ("/v1/commands", {"type": "token.create", "name": "a", "role": "orchestrator", "token_sha256": "1" * 64,
                      "client_prefix": "a"}),
    ("/v1/commands", {"type": "attribute.set", "scope": "cluster", "key": "a", "value": "b"}),
    ("/v1/commands", {"type": "daemon.update", "id": 0, "device_class": "ssd"}),
    ("/v1/budget", {"max_records": 1_000_000}),
    ("/v1/commands", ASSIGNMENT),
    ("/v1/members/5", {"address": "127.0.0.1:1"}),
    ("/v1/upgrade/finalize", {"rollback": True}),
]

pytestmark = pytest.mark.skipif(
    "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="set CLUSTERMAP_RELEASE_DIRECTORY=$(scripts/build-release)"
)


def start_relay(relay, program):
    relay.start(program)
    wait_until(lambda: socket.create_connection(("127.0.0.1", relay.port)), "the relay to listen").close()


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(OLD_PROGRAM)
    relay = cluster.create_relay("edge")
    start_relay(relay, OLD_PROGRAM)
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": relay.address})
    return cluster


@pytest.fixture
def python_subscriber(cluster, open_client, key_file):
    environment = os.environ | {"PYTHONPATH": str(RELEASE_DIRECTORY / "lib/python3/dist-packages")}
    command = [sys.executable, "-B", "-c", PYTHON_SUBSCRIBER, cluster.client_config_file, key_file]
    with LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment) as process:
        yield process
        process.kill()


def list_sessions(member):
    return member.get("/v1/sessions").json["items"]


class Deployment:
    """Subscribers of both releases that run from the start of a test to its end."""

    def __init__(self, cluster, start_program, python_subscriber, key_file, public_key):
        self.cluster = cluster
        self.python_subscriber = python_subscriber
        self.next_daemon_id = 10
        self.drivers = []
        for daemon_id, program in enumerate((OLD_DRIVER, "client-driver")):
            create_daemon(cluster, daemon_id, public_key=public_key)
            for identity in ({"daemon_id": daemon_id}, {"client_name": "vm", "access": False}):
                driver = start_program(program)
                driver.call_method("open_client", config_file=cluster.client_config_file, key_file=key_file, **identity)
                driver.is_daemon = "daemon_id" in identity
                if driver.is_daemon:
                    driver.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
                self.drivers.append(driver)

    def check_service(self):
        cluster = self.cluster
        check_cancellations(cluster)
        ports = [cluster.relays[0].port, *(member.subscriber_port for member in cluster.members)]
        boot_and_fail_daemon(cluster, ports[self.next_daemon_id // 10 % len(ports)], self.next_daemon_id)
        self.next_daemon_id += 10
        credentials = grant_client(cluster, f"probe-{self.next_daemon_id}")
        epoch = cluster.apply_command({"type": "blocklist.add", "address": "198.51.100.1"})["epoch"]
        for port in ports:
            with Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", port)]) as subscriber:
                subscriber.wait_for_epoch(epoch)
        for driver in self.drivers:
            self.check_hash(**driver.call_method("wait_for_epoch", epoch=epoch))
            # A relay of the release confirms nothing to a new library.
            if driver.args[0] == OLD_DRIVER or all(member.program == NEW_PROGRAM for member in cluster.members):
                driver.call_method("wait_until_fresh")
            # The library of the release cannot verify a past epoch if it omits a section.
            if driver.is_daemon or driver.args[0] != OLD_DRIVER:
                self.check_hash(**driver.call_method("fetch_past_map", epoch=epoch // 2))
        self.check_hash(*wait_until(lambda: self.read_python_state(epoch), "the Python subscriber to be fresh"))
        for member in cluster.members:
            for path in ("status", "health", "upgrade", "topology", "sessions", "commands", "faults", "epochs"):
                assert member.get(f"/v1/{path}").status == 200, (member.id, path)
            wait_until(lambda: {0, 1} <= {session.get("daemon_id") for session in list_sessions(member)}, "sessions")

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
            # A restarted relay of the release sends a snapshot to a subscriber that omits a section.
            assert not driver.is_daemon or [update for update in updates if update[2]] == []
            assert not any(status["is_denied"] for status in driver.call_method("get_events")["statuses"])
        for daemon_id in (0, 1):
            assert self.cluster.members[0].get(f"/v1/daemons/{daemon_id}").json["item"]["up"]

    def replace_relay(self, program):
        self.cluster.relays[0].terminate()
        start_relay(self.cluster.relays[0], program)


@pytest.fixture
def deployment(cluster, start_program, python_subscriber, key_file, public_key):
    return Deployment(cluster, start_program, python_subscriber, key_file, public_key)


def check_new_requests_are_refused(cluster):
    for member in cluster.members:
        for path, body in NEW_REQUESTS:
            response = member.send_request("POST", path, body)
            assert response.status >= 400 and "log_index" not in response.json, (member.id, path, response.body)


def test_upgrade_and_rollbacks_under_load_lose_nothing(cluster, deployment):
    members = cluster.members
    with BackgroundLoad(cluster, rate=50) as load, run_command_cycles(cluster):
        for member in members[:-1]:
            replace_program(member, NEW_PROGRAM, erase_disk=member is members[2])
            for leader in (member, members[-1]):
                transfer_leadership(leader)
                check_new_requests_are_refused(cluster)
                assert finalize_upgrade(member)["error"]["code"] == "upgrade_blocked"
                deployment.check_service()

        # The rollback before the finalization. The relay is now the only new node.
        deployment.replace_relay(NEW_PROGRAM)
        for member in members[:-1]:
            replace_program(member, OLD_PROGRAM, erase_disk=member is members[1])
        deployment.check_service()
        deployment.check_service()

        deployment.replace_relay(OLD_PROGRAM)
        for member in members:
            replace_program(member, NEW_PROGRAM)
        check_new_requests_are_refused(cluster)
        deployment.check_service()
        switch_module(members[0])
        deployment.check_service()
        deployment.replace_relay(NEW_PROGRAM)
        deployment.check_service()

        switch_module(members[0], rollback=True)
        for member in members:
            replace_program(member, OLD_PROGRAM)
            deployment.check_service()

        for member in members:
            replace_program(member, NEW_PROGRAM)
        switch_module(members[0])
        deployment.check_service()

    assert load.get_failures() == []
    for member in members:
        load.check_writes(member)
    deployment.check_histories()
    check_equal_results(cluster)
    assert all(member.send_request("POST", path, body).status == 200 for path, body in NEW_REQUESTS[:5])
    # The old daemon would admit the denied instances. It ignores attributes.
    assert "daemon 0 is up" in cluster.resolve_command(ASSIGNMENT).json["error"]["message"]
    deployment.check_service()


def test_finalization_and_rollback_change_no_visible_record(cluster):
    with run_command_cycles(cluster):
        boot_and_fail_daemon(cluster, cluster.relays[0].port, 0)
    member = cluster.members[0]
    expected = list_records(member)
    for upgraded_member in cluster.members:
        replace_program(upgraded_member, NEW_PROGRAM)
    for fields in ({}, {"rollback": True}):
        switch_module(member, **fields)
        for path, items in list_records(member).items():
            assert contains_fields(items, expected[path]), (path, items, expected[path])


def test_old_binaries_that_return_before_the_rollback_are_repaired_by_a_finalization(cluster):
    members = cluster.members
    for member in members:
        replace_program(member, NEW_PROGRAM)
    switch_module(members[0])
    with run_command_cycles(cluster):
        boot_and_fail_daemon(cluster, members[0].subscriber_port, 0)
    expected = list_records(members[0])
    for member in members:
        replace_program(member, OLD_PROGRAM)
    switch_module(members[0])
    for path, items in list_records(members[0]).items():
        assert contains_fields(expected[path], items), path
    with run_command_cycles(cluster, first_number=100):
        for member in members:
            replace_program(member, NEW_PROGRAM)
        switch_module(members[0])
    assert members[0].send_request("POST", "/v1/upgrade/finalize", {"rollback": True}).status == 200


def test_members_are_added_and_removed_in_a_mixed_cluster(cluster, deployment):
    new_member, other_new_member, old_member, *removed_members = cluster.members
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
    switch_module(new_member)
    switch_module(new_member, rollback=True)
    deployment.check_service()
    check_equal_results(cluster)


def test_both_releases_compute_the_same_faults(create_cluster):
    cluster = create_cluster(f"{OLD_PROGRAM}-faults")
    new_members = cluster.members[:3]
    for member, erase_disk in zip(new_members, (False, False, True)):
        replace_program(member, "clustermapd-faults", erase_disk)
    for member in (new_members[0], cluster.members[-1]):
        transfer_leadership(member)
        # The release lacks the first kind, and the second differs between any two members.
        for kind in EXPECTED_FAULTS.keys() - {"host_call_loop", "divergent_result"}:
            answer = member.send_command(make_poison(kind, "apply")).json
            assert (answer["status"], answer["error"]["fault"]) == ("rejected", EXPECTED_FAULTS[kind])
    cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})
    check_equal_results(cluster)


def test_new_library_does_not_trust_an_old_member_behind_a_slow_link(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    credentials = grant_client(cluster, "vm")
    follower = cluster.members[-1]
    follower.kill()
    log = EpochLog(cluster.wait_for_leader())
    with contextlib.ExitStack() as stack:
        link = restart_behind_link(cluster, follower, stack)
        addresses = [("127.0.0.1", follower.subscriber_port)]
        subscriber = stack.enter_context(Subscriber(cluster.client_config_file, credentials, addresses=addresses))
        subscriber.wait_for_epoch(1)

        def check_subscriber(required_epoch):
            while subscriber.receive_update(0.01):
                pass
            assert subscriber.is_stale() or subscriber.state.epoch >= required_epoch

        link.bytes_per_second = 30_000
        log.check_under_load(check_subscriber)


def test_new_relay_of_old_members_serves_past_maps_to_a_client_that_omits_a_section(cluster):
    cluster.relays[0].terminate()
    start_relay(cluster.relays[0], NEW_PROGRAM)
    credentials = grant_client(cluster, "reader")
    epoch = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})["epoch"]
    sections, addresses = Sections.TOPOLOGY | Sections.POOLS, [("127.0.0.1", cluster.relays[0].port)]
    with Subscriber(cluster.client_config_file, credentials, sections, addresses) as subscriber:
        subscriber.wait_for_epoch(epoch)
        expected_hash = cluster.members[0].get(f"/v1/epochs/{epoch - 1}?consistency=linearizable").json["hash"]
        assert subscriber.fetch_past_map(epoch - 1, timeout_s=60).hash.hex() == expected_hash


def test_old_program_runs_on_the_new_library_and_uses_an_agent(cluster, start_program, monkeypatch):
    for member in cluster.members:
        replace_program(member, NEW_PROGRAM)
    switch_module(cluster.members[0])
    with Host(cluster, "host0") as host:
        create_daemon(cluster, 0, public_key=host.public_key)
        monkeypatch.setenv("LD_LIBRARY_PATH", str(Path(LIBRARY_FILE).parent))
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
        driver = start_program(OLD_DRIVER)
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
