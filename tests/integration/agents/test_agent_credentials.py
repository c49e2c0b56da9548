"""The expiry of the credential with which an agent proves itself to its subscribers."""

import os
import shutil
import signal

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clocks import SteppedClock
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.replica_connection import wait_for_warning


@pytest.fixture
def clock(tmp_path):
    return SteppedClock(tmp_path / "clock-step")


def wait_for_expiry_error(reader, agent):
    wait_until(lambda: not reader.call_method("get_status")["uses_agent"], "the end of the attachment")
    wait_until(lambda: reader.call_method("get_status")["error_count"] > 5, "several attempts")
    assert not reader.call_method("get_status")["uses_agent"] and agent.process.poll() is None


def test_agent_with_an_expired_credential_serves_nobody(create_cluster, clock):
    """A subscriber cannot tell this agent from one that was removed, and forges a map."""
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        running_reader = host.attach_client("vm", command_prefix=clock.command_prefix)
        epoch = running_reader.get_epoch()
        cluster.kill_nodes()
        clock.set_day(8)
        new_reader = host.start_reader(client_name="vm", command_prefix=clock.command_prefix)
        for reader in (running_reader, new_reader):
            wait_for_expiry_error(reader, host.agent)
        assert running_reader.get_epoch() >= epoch and new_reader.get_epoch() == 0

        cluster.members[0].start(command_prefix=clock.command_prefix)
        for reader in (running_reader, new_reader):
            reader.wait_until_attached()


def test_one_member_without_quorum_keeps_an_agent_in_service(create_cluster, clock):
    cluster = create_cluster(member_count=3)
    with Host(cluster, "host0") as host:
        running_reader = host.attach_client("vm", command_prefix=clock.command_prefix)
        cluster.wait_for_convergence()
        cluster.kill_nodes()
        admission_file = host.agent.cache_directory / "admission"
        admission = wait_until(lambda: admission_file.exists() and admission_file.read_bytes(), "the credential")
        clock.set_day(6)
        cluster.members[0].start(command_prefix=clock.command_prefix)
        wait_until(lambda: admission_file.read_bytes() != admission, "the renewed credential")

        error_count = running_reader.call_method("get_status")["error_count"]
        clock.set_day(8)
        # Each admission waits for a barrier for 1 s, and the running subscriber checks its agent every 2 s.
        for _ in range(3):
            new_reader = host.start_reader(client_name="vm", command_prefix=clock.command_prefix)
            new_reader.wait_for_status(uses_agent=True, is_stale=True)
            assert new_reader.get_epoch() == running_reader.get_epoch()
        status = running_reader.call_method("get_status")
        assert status["uses_agent"] and status["error_count"] == error_count


@pytest.fixture
def issuer_clock(tmp_path):
    return SteppedClock(tmp_path / "issuer-clock-step")


@pytest.fixture
def stepped_cluster(create_cluster, clock, issuer_clock):
    """The first member has `issuer_clock`. All clocks show day 30, so a slow one still accepts the certificates."""
    cluster = create_cluster(member_count=3, start=False)
    for member, member_clock in zip(cluster.members, [issuer_clock, clock, clock]):
        member.start(command_prefix=member_clock.command_prefix)
    cluster.wait_for_leader()
    cluster.wait_for_convergence()
    clock.set_day(30)
    issuer_clock.set_day(30)
    return cluster


@pytest.mark.parametrize("offset_days", [3, -8])
def test_credential_lasts_seven_days_despite_a_wrong_clock(stepped_cluster, clock, issuer_clock, offset_days):
    cluster = stepped_cluster
    issuer, *others = cluster.members
    issuer_clock.set_day(30 + offset_days)
    wait_for_warning(issuer, "clock_skew")
    with Host(cluster, "host0") as host:
        # An agent can then use no other member.
        for member in others:
            os.kill(member.find_process_ids("relay")[0], signal.SIGSTOP)
        host.agent.stop()
        shutil.rmtree(host.agent.state_directory)
        host.agent.start()
        reader = host.attach_client("vm", command_prefix=clock.command_prefix)
        cluster.kill_nodes()
        clock.set_day(38)
        wait_for_expiry_error(reader, host.agent)


def test_member_without_quorum_and_with_a_slow_clock_replaces_no_credential(stepped_cluster, clock, issuer_clock):
    cluster = stepped_cluster
    with Host(cluster, "host0") as host:
        host.agent.stop()
        make_command = host.agent.make_command
        host.agent.make_command = lambda program: [*clock.command_prefix, *make_command(program)]
        host.agent.start()
        host.attach_client("vm", command_prefix=clock.command_prefix)
        cluster.wait_for_convergence()
        cluster.kill_nodes()
        issuer_clock.set_day(20)
        cluster.members[0].start(command_prefix=issuer_clock.command_prefix)
        wait_until(lambda: "credential_ignored" in host.agent.log_file.read_text(), "the expired credential")
        host.start_reader(client_name="vm", command_prefix=clock.command_prefix).wait_for_status(uses_agent=True)


@mark_known_issue("T3", "a member that has no majority's clocks signs by its own")
def test_fast_clock_of_a_member_without_quorum_extends_no_credential(stepped_cluster, clock, issuer_clock):
    cluster = stepped_cluster
    with Host(cluster, "host0") as host:
        host.attach_client("vm", command_prefix=clock.command_prefix)
        cluster.wait_for_convergence()
        cluster.kill_nodes()
        host.agent.stop()
        admission_file = host.agent.cache_directory / "admission"
        admission = admission_file.read_bytes()
        issuer_clock.set_day(36)
        cluster.members[0].start(command_prefix=issuer_clock.command_prefix)
        host.agent.start()
        wait_until(lambda: admission_file.read_bytes() != admission, "the renewed credential")
        cluster.kill_nodes()
        clock.set_day(38)
        reader = host.start_reader(client_name="vm", command_prefix=clock.command_prefix)
        is_accepted = is_reached_within(lambda: reader.get_epoch() > 0, 60)
    check_promise(not is_accepted, "a credential that was signed on day 30 is accepted on day 38")
