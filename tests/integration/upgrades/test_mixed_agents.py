"""Programs of earlier releases beside those that renew credentials and ask for verdicts."""

import contextlib

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clocks import SteppedClock
from harness.library import ClientError
from harness.releases import OLD_PROGRAM, PREVIOUS_PROGRAM, RELEASE_DIRECTORY, requires_release
from harness.reporting_fleet import pause_process

OLD_READER = str(RELEASE_DIRECTORY / "bin/agent-reader")

pytestmark = requires_release


@pytest.mark.parametrize(
    "agent_program, reader_program",
    [(OLD_PROGRAM, "agent-reader"), ("clustermapd", OLD_READER)],
    ids=["old_agent", "old_library"],
)
def test_subscriber_outlasts_the_first_credential_of_its_agent(create_cluster, tmp_path, agent_program, reader_program):
    """An old agent sends its subscribers no renewed credential, and an old library reads none."""
    clock = SteppedClock(tmp_path / "clock-step")
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    with Host(cluster, "host0", agent_program) as host:
        reader = host.attach_client("vm", command_prefix=clock.command_prefix, program=reader_program)
        admission_file = host.agent.cache_directory / "admission"
        admission = wait_until(lambda: admission_file.exists() and admission_file.read_bytes(), "the credential")
        member.kill()
        clock.set_day(6)
        member.start(command_prefix=clock.command_prefix)
        wait_until(lambda: admission_file.read_bytes() != admission, "the renewed credential")
        reader.wait_until_attached()
        error_count = reader.call_method("get_status")["error_count"]
        clock.set_day(8)
        if agent_program == OLD_PROGRAM:
            wait_until(lambda: reader.call_method("get_status")["error_count"] > error_count, "the new attachment")
        reader.wait_for_epoch(host.grant_client("other"))
        reader.wait_until_attached()


def test_new_agent_refuses_a_fenced_old_library_while_the_feed_is_held(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        with pause_process(cluster.members[0], "canary"):
            cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "fenced"})
            fenced_reader = host.start_reader(client_name="vm", instance_id="fenced", program=OLD_READER)
            valid_reader = host.start_reader(client_name="vm", instance_id="valid", program=OLD_READER)
            valid_reader.wait_for_status(uses_agent=True, is_stale=True)
            wait_until(lambda: b"fenced of client" in host.agent.log_file.read_bytes(), "the agent's refusal")
            assert fenced_reader.get_epoch() == 0


def test_old_member_keeps_the_feed_of_an_agent_that_asks_for_a_verdict(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=1)
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        with pause_process(cluster.members[0], "canary"):
            epoch = host.grant_client("other")
            reader = host.start_reader(client_name="vm")
            reader.wait_for_status(uses_agent=True, is_stale=True)
        reader.wait_for_epoch(epoch)
        assert "code=malformed" not in host.agent.log_file.read_text()


def test_fetch_attachments_ends_one_connection_to_an_agent_of_release_0_5(create_cluster, start_program):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "compute", OLD_PROGRAM) as host:
        host.grant_client("vm")
        driver = start_program("client-driver")
        identity = {"config_file": cluster.client_config_file, "key_file": host.key_file, "client_name": "vm"}
        driver.call_method("open_client", **identity, agent_socket=host.agent.socket_path)
        wait_until(lambda: driver.call_method("uses_agent"), "the attachment")
        with contextlib.suppress(ClientError):
            driver.call_method("fetch_attachments", timeout_ms=6000)
        states = [status["is_connected"] for status in driver.call_method("get_events")["statuses"]]
        assert list(zip(states, states[1:])).count((True, False)) <= 1
        host.agent.stop()
        host.agent.start()
        driver.call_method("fetch_attachments", timeout_ms=30_000)
