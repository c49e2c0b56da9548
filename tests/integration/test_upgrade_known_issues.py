"""Guards during an upgrade from release 0.2, and restrictions when its programs return before a rollback."""

import os
import subprocess
from pathlib import Path

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import create_key_file
from harness.subscribers import create_daemon
from harness.upgrades import finalize_upgrade, replace_program, switch_module

OLD_PROGRAM = str(Path(os.environ.get("CLUSTERMAP_RELEASE_DIRECTORY", "")).absolute() / "bin/clustermapd")

pytestmark = pytest.mark.skipif(
    "CLUSTERMAP_RELEASE_DIRECTORY" not in os.environ, reason="set CLUSTERMAP_RELEASE_DIRECTORY=$(scripts/build-release)"
)


class KnownIssue(Exception):
    """Unlike an AssertionError, this cannot come from a test's setup."""


@pytest.fixture
def member(create_cluster):
    """It runs this build, and the module of release 0.2 is active."""
    if not subprocess.check_output([OLD_PROGRAM, "--version"], text=True).startswith("clustermapd 0.2."):
        pytest.skip("needs release 0.2")
    [member] = create_cluster(OLD_PROGRAM, member_count=1).members
    replace_program(member, "clustermapd")
    return member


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


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the module of release 0.2 ignores `serves_by_peering`")
def test_old_program_does_not_finalize_while_a_daemon_serves_by_peering(member, tmp_path):
    cluster, key_file = member.cluster, tmp_path / "key.pem"
    switch_module(member)
    create_daemon(cluster, 0, public_key=create_key_file(key_file))
    command = [BINARY_DIRECTORY / "object-store-daemon", cluster.client_config_file, key_file, tmp_path / "data", "0"]
    with subprocess.Popen([*command, f"127.0.0.1:{cluster.ports.allocate_ports()}"], stdout=subprocess.PIPE) as daemon:
        try:
            assert daemon.stdout.readline() == b"up\n"
            answer = finalize_with_old_program(member, "daemon 0 serves by peering")
        finally:
            daemon.kill()
    if answer["status"] == "applied":
        raise KnownIssue("barriers no longer wait for the peering of daemon 0")
    assert answer["status"] == "rejected"


@pytest.mark.xfail(strict=True, raises=KnownIssue, reason="the module of release 0.2 checks no evidence")
def test_unused_daemon_is_replaced_without_force_before_the_finalization(member, tmp_path):
    create_daemon(member.cluster, 0)
    command = {"type": "daemon.replace", "id": 0, "public_key": create_key_file(tmp_path / "key.pem")}
    answer = member.send_command(command).json
    if "cannot guard this command" in answer.get("error", {}).get("message", ""):
        raise KnownIssue(answer["error"]["message"])
    assert answer["status"] == "applied"
