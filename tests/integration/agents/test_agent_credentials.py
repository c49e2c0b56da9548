"""The expiry of the credential with which an agent proves itself to its subscribers."""

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clocks import SteppedClock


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
