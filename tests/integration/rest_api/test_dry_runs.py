"""On an unchanged map, a dry run predicts the changes and the outcome of its command."""

import pytest

from harness.subscribers import boot_daemon, connect_daemon

ATTRIBUTE = {"type": "attribute.set", "scope": "cluster", "key": "a", "value": "1"}


@pytest.fixture(scope="module")
def member(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield cluster.members[0]


def preview_command(member, command):
    return member.send_request("POST", "/v1/commands?dry_run=true", command)


def test_repeated_command_previews_no_change(member):
    command = ATTRIBUTE | {"key": "repeated"}
    assert [change["item"]["version"] for change in preview_command(member, command).json["changes"]] == [0]
    member.cluster.apply_command(command)
    assert preview_command(member, command).json["change_count"] == 0


def test_record_that_batch_creates_is_no_longer_absent(member):
    batch = {"type": "batch", "commands": [ATTRIBUTE | {"if_version": 0}] * 2}
    for response in (preview_command(member, batch), member.send_command(batch)):
        assert (response.status, response.json["error"]["code"]) == (409, "version_mismatch")


def test_guarded_batch_after_command_that_changes_nothing_is_applied(member):
    connections = [connect_daemon(member, daemon_id) for daemon_id in range(5)]
    for daemon_id, connection in enumerate(connections):
        boot_daemon(member, connection, daemon_id)
    version = member.cluster.apply_command({"type": "daemon.mark_out", "id": 0})["log_index"]
    commands = [{"type": f"daemon.{verb}", "id": 0, "if_version": version} for verb in ("mark_out", "mark_down")]
    assert member.send_command({"type": "batch", "commands": commands}).json["status"] == "applied"
