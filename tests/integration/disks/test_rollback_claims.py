"""A member boots from a snapshot of its disks, and subscribers claim epochs that the cluster lacks."""

import contextlib
import os
import shutil
import signal
import time

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.agents import Agent, Host
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.relay_connection import RelayConnection
from harness.releases import OLD_PROGRAM, RELEASE_DIRECTORY, requires_release
from harness.replica_connection import (
    create_daemons,
    list_daemon_ids,
    list_warning_codes,
    make_daemon_command,
    read_replica_status,
    wait_for_warning,
)
from harness.restores import restore_cluster, save_backup
from harness.subscribers import create_daemon, grant_client, send_hello
from harness.tokens import create_token

LOST_IDS = [1, 2, 3]
RESTART_LIMIT_S = 30
OLD_READER = str(RELEASE_DIRECTORY / "bin/agent-reader")


class Rollback:
    """`victim` and `holders` acknowledge LOST_IDS. `restarted` is a bare majority of `victim` and lagging members."""

    def __init__(self, cluster):
        self.cluster = cluster
        holder_count = len(cluster.members) // 2
        self.holders, self.restarted = cluster.members[:holder_count], cluster.members[holder_count:]
        self.victim = self.restarted[0]
        self.snapshot_directory = cluster.directory / "snapshot"

    def write_lost_epochs(self):
        """Returns the last epoch."""
        self.cluster.wait_for_convergence()
        self.cluster.kill_nodes(self.restarted)
        # The store's IDENTITY keeps its inode, as on a block device that is rolled back.
        ignore_names = shutil.ignore_patterns("run", "IDENTITY")
        shutil.copytree(self.victim.directory, self.snapshot_directory, ignore=ignore_names)
        self.victim.start()
        return create_daemons(self.cluster, LOST_IDS)["epoch"]

    def restore_snapshot(self):
        for file in self.victim.directory.rglob("*"):
            if file.is_file() and file.name != "IDENTITY":
                file.unlink()
        shutil.copytree(self.snapshot_directory, self.victim.directory, dirs_exist_ok=True)
        self.victim.delete_memory_files()

    def boot_from_snapshot(self, kills_holders=True):
        self.cluster.kill_nodes(self.cluster.members if kills_holders else self.restarted)
        self.restore_snapshot()
        for member in self.restarted:
            member.start()

    def check_stop(self, run_subscriber=lambda: None):
        """No write and no linearizable read may succeed until every restarted member shows data_lost."""

        def have_all_stopped():
            run_subscriber()
            if not all("data_lost" in list_warning_codes(member) for member in self.restarted):
                assert not any(read_replica_status(member).quorum for member in self.restarted)
                return False
            return True

        wait_until(have_all_stopped, "data_lost on every restarted member")
        for member in self.restarted:
            assert wait_until(lambda: member.send_command(make_daemon_command(9)), "an answer").status == 503
            assert member.get("/v1/daemons?consistency=linearizable").status == 503

    def check_return_of_holders(self):
        self.cluster.start()
        create_daemons(self.cluster, [9])
        self.cluster.wait_for_convergence()
        for member in self.cluster.members:
            assert set(list_daemon_ids(member)) >= {*LOST_IDS, 9}
            wait_until(lambda: "data_lost" not in list_warning_codes(member), "the end of data_lost")


def wait_for_claims(member):
    items = wait_until(lambda: member.get("/v1/claims").json["items"], "a recorded claim")
    return [(item["subscriber"], item["epoch"], item["forwarders"]) for item in items]


def boot_direct_daemon(host, program="agent-reader"):
    """Stops the agent of `host`, and returns daemon 0 once it is up."""
    host.agent.stop()
    create_daemon(host.cluster, 0, host=host.agent.host, public_key=host.public_key)
    daemon = host.start_reader(daemon_id=0, program=program)
    daemon.wait_for_status(is_stale=False)
    daemon.call_method("boot_daemon")
    daemon.wait_for_status(is_up=True)
    return daemon


def make_position(member, **fields):
    status = member.get_status()
    generation = "{number} {id}".format_map(status["generation"]).encode()
    return {"generation": generation, "epoch": status["epoch"] + 1000, "hash": bytes(32)} | fields


def send_claim(cluster, port, credentials, position):
    """Returns once the relay has answered the hello."""
    hello_fields = {"epoch": position["epoch"], "hash": position["hash"], "position": position}
    with contextlib.closing(send_hello(cluster, port, credentials, **hello_fields)) as connection:
        connection.receive_event()


def send_old_hello(member, credentials, epoch):
    """As release 0.5 does, names an epoch and no generation. The hash is that of no epoch."""
    connection = wait_until(
        lambda: send_hello(member.cluster, member.subscriber_port, credentials, epoch=epoch, hash=bytes(32)), "a relay"
    )
    with contextlib.closing(connection):
        connection.receive_event()


def test_daemon_exposes_a_rollback_until_the_other_members_return(cluster):
    credentials, client_credentials = create_daemon(cluster, 0), grant_client(cluster, "vm")
    rollback = Rollback(cluster)
    with Subscriber(cluster.client_config_file, credentials) as daemon:
        epoch = rollback.write_lost_epochs()
        daemon.wait_for_epoch(epoch)
        rollback.boot_from_snapshot()
        rollback.check_stop(lambda: daemon.receive_update(0.05))
    assert wait_for_claims(rollback.victim) == [("daemon:0", epoch, [])]

    # The members have recorded it, and serve no older epoch.
    cluster.kill_nodes()
    for member in rollback.restarted:
        member.start()
    rollback.check_stop()
    for target in ("/v1/daemons", "/v1/usage"):
        wait_until(lambda: f"has lost epoch {epoch}" in str(rollback.victim.get(target).json), f"a refusal of {target}")
    assert rollback.victim.get("/v1/commands").status == 200
    with Subscriber(cluster.client_config_file, client_credentials) as client:
        wait_until(lambda: client.receive_update(0.1) or "has lost epoch" in str(client.last_error), "a refusal")
        assert client.state.epoch == 0
        rollback.check_return_of_holders()
        client.wait_for_epoch(epoch)


def test_daemon_that_a_stale_member_still_feeds_exposes_a_rollback(create_cluster):
    """The holder's replica is paused, so its relay keeps the daemon's connection."""
    cluster = create_cluster(member_count=3)
    credentials = create_daemon(cluster, 0)
    rollback = Rollback(cluster)
    (holder,) = rollback.holders
    epoch = rollback.write_lost_epochs()
    cluster.kill_nodes([rollback.victim])
    with Subscriber(cluster.client_config_file, credentials) as daemon:
        daemon.wait_for_epoch(epoch)
        os.kill(*holder.find_process_ids("replica"), signal.SIGSTOP)
        rollback.boot_from_snapshot(kills_holders=False)
        rollback.check_stop(lambda: daemon.receive_update(0.05))


def test_agent_exposes_a_rollback(create_cluster, monkeypatch):
    cluster = create_cluster(member_count=3)
    rollback = Rollback(cluster)
    credentials = grant_client(cluster, "vm")
    with Agent(cluster, "host7") as agent:
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(agent.socket_path))
        agent.add_to_map()
        epoch = rollback.write_lost_epochs()
        agent.start()
        with Subscriber(cluster.client_config_file, credentials) as client:

            def is_attached():
                client.receive_update(0.1)
                sessions = rollback.victim.get("/v1/sessions?client=vm").json["items"]
                return client.state.epoch >= epoch and any(item.get("agent") == agent.host for item in sessions)

            wait_until(is_attached, "a client that has the epoch from the agent")
        rollback.boot_from_snapshot()
        rollback.check_stop()
    assert wait_for_claims(rollback.victim) == [("agent:host7", epoch, [])]
    rollback.check_return_of_holders()


@pytest.mark.parametrize("program", [(), pytest.param((OLD_PROGRAM,), marks=requires_release)], ids=["new", "old"])
def test_daemon_that_is_ahead_of_its_agent_exposes_a_rollback(create_cluster, program):
    cluster = create_cluster(member_count=3)
    rollback = Rollback(cluster)
    with Host(cluster, "host7", *program) as host:
        daemon = host.boot_daemon(0)
        daemon.wait_for_epoch(rollback.write_lost_epochs())
        cluster.kill_nodes()
        host.agent.stop()
        shutil.rmtree(host.agent.state_directory)
        host.agent.start()
        rollback.boot_from_snapshot()
        rollback.check_stop()
    assert [subscriber for subscriber, _, _ in wait_for_claims(rollback.victim)] == ["daemon:0"]


@requires_release
def test_daemon_with_the_library_of_the_previous_release_exposes_a_rollback(create_cluster):
    cluster = create_cluster(member_count=3)
    rollback = Rollback(cluster)
    with Host(cluster, "host7") as host:
        boot_direct_daemon(host, OLD_READER).wait_for_epoch(rollback.write_lost_epochs())
        rollback.boot_from_snapshot()
        rollback.check_stop()


@requires_release
def test_daemon_of_the_previous_release_with_a_discarded_epoch_stops_no_restored_cluster(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host7") as host:
        daemon = boot_direct_daemon(host, OLD_READER)
        backup_file = save_backup(cluster, cluster.directory / "backup")
        daemon.wait_for_epoch(create_daemons(cluster, LOST_IDS)["epoch"])
        restore_cluster(cluster, "--file", backup_file)
        daemon.wait_for_epoch(create_daemons(cluster, [9])["epoch"])
        assert not is_reached_within(lambda: "data_lost" in list_warning_codes(cluster.members[0]), timeout_s=2)


@requires_release
def test_agent_of_the_previous_release_exposes_a_rollback(create_cluster):
    cluster = create_cluster(member_count=3)
    rollback = Rollback(cluster)
    with Host(cluster, "host7", OLD_PROGRAM) as host:
        host.boot_daemon(0).wait_for_epoch(rollback.write_lost_epochs())
        rollback.boot_from_snapshot()
        rollback.check_stop()
        rollback.check_return_of_holders()


@requires_release
def test_agent_of_the_previous_release_that_connects_before_the_reboot_exposes_a_rollback(create_cluster):
    """The agent has no daemon, and sends its hello to the lagging member while the victim is down."""
    cluster = create_cluster(member_count=3)
    rollback = Rollback(cluster)
    lagging = rollback.restarted[-1]
    with Host(cluster, "host7", OLD_PROGRAM) as host:
        client = host.attach_client("vm")
        epoch = rollback.write_lost_epochs()
        client.wait_for_epoch(epoch)
        cluster.kill_nodes()
        lagging.start()
        wait_until(lambda: lagging.get("/v1/sessions?client=vm").json.get("items"), "the agent's session")
        rollback.restore_snapshot()
        rollback.victim.start()
        rollback.check_stop()
    assert wait_for_claims(rollback.victim) == [("agent:host7", epoch, [])]


def test_epoch_without_a_generation_stops_no_cluster_that_has_kept_its_majority(create_cluster):
    """Such a hello may come from the cache of an earlier cluster with the same id."""
    cluster = create_cluster(member_count=3)
    credentials = create_daemon(cluster, 0)
    cluster.wait_for_convergence()
    rebooted = next(member for member in cluster.members if member is not cluster.wait_for_leader())
    cluster.kill_nodes([rebooted])
    rebooted.delete_memory_files()
    rebooted.start()
    cluster.wait_for_convergence()

    def has_stopped():
        send_old_hello(rebooted, credentials, 1000)
        return any("data_lost" in list_warning_codes(member) for member in cluster.members)

    assert not is_reached_within(has_stopped, timeout_s=3)
    create_daemons(cluster, [9])


@mark_known_issue("A34", "a member that reboots without a voting majority takes this hello for a claim")
def test_foreign_epoch_without_a_generation_stops_no_rebooted_cluster(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    credentials = create_daemon(cluster, 0)
    member.kill()
    member.delete_memory_files()
    member.start()

    def has_stopped():
        send_old_hello(member, credentials, 1000)
        return "data_lost" in list_warning_codes(member)

    check_promise(not is_reached_within(has_stopped, timeout_s=60), "the cluster has lost nothing, and stops")


def test_discarded_epoch_without_a_generation_stops_no_rebooted_cluster(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    credentials = create_daemon(cluster, 0)
    backup_file = save_backup(cluster, cluster.directory / "backup")
    create_daemons(cluster, LOST_IDS)
    status = member.get_status()
    restore_cluster(cluster, "--file", backup_file)
    member.kill()
    member.delete_memory_files()
    cluster.start()

    def has_stopped():
        send_old_hello(member, credentials, status["epoch"])
        return "data_lost" in list_warning_codes(member)

    assert not is_reached_within(has_stopped, timeout_s=3)
    create_daemons(cluster, [9])


def test_restore_from_the_cache_of_the_claimant_ends_the_stop(create_cluster):
    cluster = create_cluster(member_count=3)
    rollback = Rollback(cluster)
    with Host(cluster, "host7") as host:
        daemon = host.boot_daemon(0)
        daemon.wait_for_epoch(rollback.write_lost_epochs())
        rollback.boot_from_snapshot()
        rollback.check_stop()
        host.agent.stop()
        arguments = ("--cache", host.agent.cache_directory)
        restore_cluster(cluster, *arguments, kept_members=[rollback.victim], member=rollback.victim)
        host.agent.start()
        daemon.wait_for_epoch(create_daemons(cluster, [9])["epoch"])
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, *LOST_IDS, 9]


def test_relay_forwards_the_claim_of_a_daemon_that_is_ahead_of_it(create_cluster):
    cluster = create_cluster(member_count=3)
    credentials = create_daemon(cluster, 0)
    relay = cluster.add_relay("edge")
    relay.start()
    rollback = Rollback(cluster)
    with Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", relay.port)]) as daemon:
        daemon.wait_for_epoch(rollback.write_lost_epochs())
        relay.kill()
        rollback.boot_from_snapshot()
        relay.start()
        rollback.check_stop(lambda: daemon.receive_update(0.05))
    assert wait_for_claims(rollback.victim) == [("daemon:0", daemon.state.epoch, ["relay:edge"])]


def test_rebooted_bare_majority_that_only_a_lying_client_contradicts_takes_writes_in_time(create_cluster):
    cluster = create_cluster(member_count=3)
    credentials = grant_client(cluster, "vm")
    rollback = Rollback(cluster)
    epoch = rollback.write_lost_epochs()
    position = make_position(rollback.victim, epoch=epoch, proof=bytes(12))
    start_time = time.monotonic()
    rollback.boot_from_snapshot()
    wait_for_warning(rollback.restarted[-1], "rollback_check_pending")

    def send_false_claim():
        send_claim(cluster, rollback.victim.subscriber_port, credentials, position)

    def has_divergence_warning():
        send_false_claim()
        return "subscriber_diverged" in [item["code"] for item in rollback.victim.get_status()["health"]]

    wait_until(lambda: send_false_claim() or read_replica_status(rollback.victim).quorum, "a quorum")
    assert time.monotonic() - start_time < RESTART_LIMIT_S
    create_daemons(cluster, [9, 10, 11])
    wait_until(has_divergence_warning, "subscriber_diverged")
    assert list_daemon_ids(cluster.wait_for_leader()) == [9, 10, 11]


def test_setting_makes_a_rebooted_member_wait_for_a_further_member(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"wait_for_further_member": 1}})
    rollback = Rollback(cluster)
    rollback.write_lost_epochs()
    rollback.boot_from_snapshot()
    wait_for_warning(rollback.victim, "rollback_check_pending")
    assert not is_reached_within(lambda: read_replica_status(rollback.victim).quorum, timeout_s=12)
    rollback.check_return_of_holders()


def read_greeting(cluster, member):
    address = ("127.0.0.1", member.subscriber_port)
    with contextlib.closing(RelayConnection(address, cluster.ca_file, cluster.cluster_id)) as connection:
        return connection.greeting


def test_only_a_reboot_waits_for_the_operator(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"wait_for_further_member": 1}})
    create_daemons(cluster, [0])
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    _, rebooted, other = cluster.members
    for member in (rebooted, other):
        member.start()
    create_daemons(cluster, [1])

    cluster.kill_nodes()
    rebooted.delete_memory_files()
    for member in (rebooted, other):
        member.start()
    wait_until(lambda: other.get("/v1/claims").json.get("listening_member_ids") == [rebooted.id], "the listening")
    for member in (rebooted, other):
        assert wait_until(lambda: read_greeting(cluster, member), "a greeting").stale
    Clustermapctl(cluster).run_command(f"--member {other.address} member resume --yes")
    create_daemons(cluster, [2])


@pytest.mark.parametrize("has_past_epoch", [False, True])
def test_operator_overrules_a_faulty_daemon(create_cluster, has_past_epoch):
    cluster = create_cluster(member_count=3)
    first, second, _ = cluster.members
    credentials, reader_token = create_daemon(cluster, 0), create_token(cluster, "reader", "reader")
    epoch = create_daemons(cluster, [1, 2])["epoch"]
    cluster.wait_for_convergence()
    position = make_position(first, epoch=epoch - 1) if has_past_epoch else make_position(first)
    send_claim(cluster, first.subscriber_port, credentials, position)
    for member in cluster.members:
        wait_for_warning(member, "data_lost")
    assert second.send_command(make_daemon_command(9)).status == 503

    clustermapctl = Clustermapctl(cluster)
    assert "daemon:0" in clustermapctl.run_command("claim list").stdout
    target = "/v1/claims/overrule"
    assert second.send_request("POST", target, {"subscriber": "daemon:0"}, token=reader_token).status == 403
    assert second.send_request("POST", target, {"subscriber": "daemon:1"}).status == 404
    assert second.send_request("POST", target, {"subscriber": 0}).status == 422
    assert clustermapctl.get_json("claim overrule daemon:0 --yes")["overruled_subscribers"] == ["daemon:0"]
    create_daemons(cluster, [3])

    wait_until(lambda: all(read_replica_status(member).quorum for member in cluster.members), "every member's quorum")
    cluster.kill_nodes()
    cluster.start()
    send_claim(cluster, first.subscriber_port, credentials, position)
    assert not is_reached_within(lambda: "data_lost" in list_warning_codes(first), timeout_s=2)
    assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1, 2, 3]


def test_claims_of_clients_strangers_and_other_generations_stop_nothing(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    daemon, removed_daemon = create_daemon(cluster, 0), create_daemon(cluster, 1)
    cluster.apply_command({"type": "daemon.remove", "id": 1, "force": True})
    for credentials, position in [
        (grant_client(cluster, "vm1"), make_position(member)),
        (grant_client(cluster, "vm2"), make_position(member)),
        (removed_daemon, make_position(member)),
        (daemon, make_position(member, generation=b"1 " + b"a" * 32)),
        (daemon, make_position(member, generation=b"")),
    ]:
        send_claim(cluster, member.subscriber_port, credentials, position)
    assert not is_reached_within(lambda: "data_lost" in list_warning_codes(member), timeout_s=2)
    send_claim(cluster, member.subscriber_port, daemon, make_position(member))
    wait_for_warning(member, "data_lost")
