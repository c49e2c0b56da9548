"""The owner of an absent client's fences, across a rollback to the module of release 0.4."""

import pytest

from harness.floods import PUBLIC_KEY
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from harness.upgrades import switch_module
from test_previous_release_known_issues import cluster, require_release_0_4  # noqa: F401

GRANT = {"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {}}
REVOCATION = {"type": "client.revoke", "name": "vm"}
FENCE = {"type": "blocklist.add", "client": "vm", "instance_id": "1"}
FENCE_REMOVAL = FENCE | {"type": "blocklist.remove"}
KNOWN_ISSUE = mark_known_issue("the module of release 0.4 records no owner of an absent client's fences")


@pytest.mark.parametrize(
    ("commands", "expected_owner"),
    [
        pytest.param([FENCE], "first", id="renewed"),
        pytest.param([GRANT], "second", id="granted"),
        pytest.param([GRANT, REVOCATION], "second", id="granted_and_revoked", marks=KNOWN_ISSUE),
        pytest.param([FENCE_REMOVAL, FENCE], "second", id="replaced", marks=KNOWN_ISSUE),
    ],
)
def test_only_the_latest_owner_lifts_a_fence(cluster, commands, expected_owner):  # noqa: F811
    (member,) = cluster.members
    tokens = {name: create_token(cluster, name, "orchestrator") for name in ("first", "second")}
    switch_module(member)
    for command in (GRANT, FENCE, REVOCATION):
        assert member.send_command(command, token=tokens["first"]).status == 200
    switch_module(member, rollback=True)
    for command in commands:
        assert member.send_command(command, token=tokens["second"]).status == 200
    switch_module(member)
    statuses = {
        name: member.send_request("POST", "/v1/commands?dry_run=true", FENCE_REMOVAL, token=token).status
        for name, token in tokens.items()
    }
    assert sorted(statuses.values()) == [200, 403]
    check_promise(statuses[expected_owner] == 200, f"blocklist.remove has the statuses {statuses}")
