"""The owner of an absent client's fences, across a rollback to the module of release 0.4."""

import pytest

from harness.floods import PUBLIC_KEY
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from harness.upgrades import switch_module
from integration.upgrades.test_previous_release_known_issues import cluster, require_release_0_4  # noqa: F401

GRANT = {"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {}}
REVOCATION = {"type": "client.revoke", "name": "vm"}
FENCE = {"type": "blocklist.add", "client": "vm", "instance_id": "1"}
FENCE_REMOVAL = FENCE | {"type": "blocklist.remove"}
KNOWN_ISSUE = mark_known_issue("the module of release 0.4 records no owner of an absent client's fences")
CHANGES_OF_OWNER = {"granted_and_revoked": [GRANT, REVOCATION], "replaced": [FENCE_REMOVAL, FENCE]}


def send_during_rollback(member, commands):
    """The token `first` owns a fence, and `second` sends `commands` after a rollback. Returns the tokens by name."""
    tokens = {name: create_token(member.cluster, name, "orchestrator") for name in ("first", "second")}
    switch_module(member)
    for command in (GRANT, FENCE, REVOCATION):
        assert member.send_command(command, token=tokens["first"]).status == 200
    switch_module(member, rollback=True)
    for command in commands:
        assert member.send_command(command, token=tokens["second"]).status == 200
    switch_module(member)
    return tokens


def get_removal_statuses(member, tokens):
    return {
        name: member.send_request("POST", "/v1/commands?dry_run=true", FENCE_REMOVAL, token=token).status
        for name, token in tokens.items()
    }


@pytest.mark.parametrize(
    ("commands", "expected_statuses"),
    [
        pytest.param([FENCE], {"first": 200, "second": 403}, id="renewed"),
        pytest.param([GRANT], {"first": 403, "second": 200}, id="granted"),
    ],
)
def test_only_the_latest_owner_lifts_a_fence(cluster, commands, expected_statuses):  # noqa: F811
    (member,) = cluster.members
    assert get_removal_statuses(member, send_during_rollback(member, commands)) == expected_statuses


@pytest.mark.parametrize("change", CHANGES_OF_OWNER)
def test_earlier_owner_lifts_no_fence_of_a_later_one(cluster, change):  # noqa: F811
    (member,) = cluster.members
    tokens = send_during_rollback(member, CHANGES_OF_OWNER[change])
    assert get_removal_statuses(member, tokens)["first"] == 403
    assert member.send_command(FENCE_REMOVAL).status == 200


@KNOWN_ISSUE
@pytest.mark.parametrize("change", CHANGES_OF_OWNER)
def test_owner_from_the_time_of_the_rollback_lifts_its_fence(cluster, change):  # noqa: F811
    (member,) = cluster.members
    statuses = get_removal_statuses(member, send_during_rollback(member, CHANGES_OF_OWNER[change]))
    check_promise(statuses["second"] == 200, f"blocklist.remove has the statuses {statuses}")


@KNOWN_ISSUE
def test_unchanged_owner_lifts_its_fence_after_revocations_of_other_clients(cluster):  # noqa: F811
    (member,) = cluster.members
    commands = [command | {"name": f"other{index}"} for index in range(300) for command in (GRANT, REVOCATION)]
    statuses = get_removal_statuses(member, send_during_rollback(member, [{"type": "batch", "commands": commands}]))
    assert statuses["second"] == 403
    check_promise(statuses["first"] == 200, f"blocklist.remove has the statuses {statuses}")
