"""Guards during an upgrade from release 0.2, and restrictions when its programs return before a rollback."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from harness import wait_until
from harness.agents import create_key_file
from harness.known_issues import is_reached_within
from harness.pools import create_pool
from harness.subscribers import create_daemon, send_hello
from harness.upgrades import finalize_upgrade, replace_program, switch_module

OLD_PROGRAM = str(Path(os.environ.get("CLUSTERMAP_RELEASE_DIRECTORY", "")).absolute() / "bin/clustermapd")
PEERING_BOOT = {"boot": {"addresses": ["192.0.2.1:6800"], "serves_by_peering": True}}

pytestmark = pytest.mark.skipif(
    "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="set CLUSTERMAP_RELEASE_DIRECTORY=$(scripts/build-release)"
)


class KnownIssue(Exception):
    """Unlike an AssertionError, this cannot come from a test's setup."""


def start_upgrade(create_cluster, member_count):
    """Returns the members. They run this build, and the module of release 0.2 is active."""
    if not subprocess.check_output([OLD_PROGRAM, "--version"], text=True).startswith("clustermapd 0.2."):
        pytest.skip("needs release 0.2")
    members = create_cluster(OLD_PROGRAM, member_count=member_count).members
    for member in members:
        replace_program(member, "clustermapd")
    return members


@pytest.fixture
def member(create_cluster):
    return start_upgrade(create_cluster, 1)[0]


def send_notice_until(member, credentials, notice, is_up):
    def has_state_after_notice():
        connection.send_request(notice=notice)
        return member.get("/v1/daemons/0").json["item"]["up"] == is_up

    with contextlib.closing(send_hello(member.cluster, member.subscriber_port, credentials)) as connection:
        connection.wait_for_event("heartbeat")
        wait_until(has_state_after_notice, f"the effect of {notice}")


def finalize_with_old_program(member, expected_message):
    """Returns the answer of release 0.2 to a finalization that this build has rejected as a rollback."""
    assert expected_message in finalize_upgrade(member, rollback=True)["error"]["message"]
    replace_program(member, OLD_PROGRAM)
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "the member to offer the old module")
    return finalize_upgrade(member)


@pytest.mark.parametrize(
    "command, expected_message",
    [
        ({"type": "token.create", "name": "a", "role": "enroller", "token_sha256": "1" * 64}, "the role of token a"),
        ({"type": "relay.add", "name": "a", "address": "127.0.0.1:1", "rack": "a"}, "relay a speak for every rack"),
    ],
)
def test_old_program_does_not_finalize_with_a_restricted_credential(member, command, expected_message):
    switch_module(member)
    member.cluster.apply_command(command)
    answer = finalize_with_old_program(member, expected_message)
    assert (answer["status"], answer["error"]["fault"]) == ("rejected", "invalid_map")


def test_old_program_needs_a_rollback_once_a_daemon_has_served_by_peering(member):
    switch_module(member)
    credentials = create_daemon(member.cluster, 0)
    send_notice_until(member, credentials, PEERING_BOOT, is_up=True)
    member.terminate()
    log_offset = member.log_file.stat().st_size
    member.start(OLD_PROGRAM)

    def has_refused_store():
        log = member.log_file.read_bytes()[log_offset:]
        assert b"replica_started" not in log
        return b"has store format version 1002" in log

    wait_until(has_refused_store, "release 0.2 to refuse the store")
    member.kill()
    member.start("clustermapd")
    member.cluster.wait_for_leader()
    assert "daemon 0 serves by peering" in finalize_upgrade(member, rollback=True)["error"]["message"]
    send_notice_until(member, credentials, {"shutdown": True}, is_up=False)
    switch_module(member, rollback=True)
    replace_program(member, OLD_PROGRAM)
    create_daemon(member.cluster, 1)


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="a running member of release 0.2 ignores `serves_by_peering`")
def test_old_program_that_returns_before_a_boot_by_peering_passes_no_barrier(create_cluster):
    new_member, _, old_member = start_upgrade(create_cluster, 3)
    cluster = new_member.cluster
    switch_module(new_member)
    replace_program(old_member, OLD_PROGRAM)
    send_notice_until(new_member, create_daemon(cluster, 0), PEERING_BOOT, is_up=True)
    create_pool(cluster, "a")
    epoch = cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})["epoch"]
    target = f"/v1/barrier?epoch={epoch}&timeout_ms=100"
    assert new_member.get(target).status == 504
    wait_until(lambda: old_member.get(f"/v1/status?min_epoch={epoch}").status == 200, "the old member's epoch")
    # A single request can exceed `timeout_ms` on a loaded machine, which would hide the known issue.
    if is_reached_within(lambda: old_member.get(target).status == 200, timeout_s=15):
        assert new_member.get(target).status == 504
        raise KnownIssue("the barrier passed, although daemon 0 may still serve")


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the module of release 0.2 checks no evidence")
def test_unused_daemon_is_replaced_without_force_before_the_finalization(member, tmp_path):
    create_daemon(member.cluster, 0)
    command = {"type": "daemon.replace", "id": 0, "public_key": create_key_file(tmp_path / "key.pem")}
    answer = member.send_command(command).json
    if "cannot guard this command" in answer.get("error", {}).get("message", ""):
        raise KnownIssue(answer["error"]["message"])
    assert answer["status"] == "applied"
