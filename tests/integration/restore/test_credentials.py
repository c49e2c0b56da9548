"""No token keeps its secret across a restore, and every denied key that an input shows stays denied."""

import json

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.restores import erase_member, restore_cluster, run_restore, save_backup
from harness.tokens import create_token, hash_token
from integration.restore.support import (
    copy_directory, create_pool, deny_key, list_items, list_values, wait_for_recorded_revocation, write_cache,
)

DENIED_KEY = "ab" * 32
RESUMPTION = {"type": "flag.unset", "flag": "pause", "scope": "cluster"}


def test_restore_from_a_backup_alone_revives_no_revoked_token(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    secrets = [cluster.admin_token, create_token(cluster, "leaked", "admin")]
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command({"type": "token.revoke", "name": "leaked"})
    erase_member(member)

    output = cluster.run_program("backup", "restore", "--config", member.config_file, "--file", backup_file)
    token_file = member.directory / "admin.token"
    assert token_file.stat().st_mode & 0o077 == 0
    cluster.admin_token = token_file.read_text().strip()
    cluster.start()
    for secret in secrets:
        assert member.get("/v1/pools", token=secret).status == 401
        assert member.send_command(RESUMPTION, token=secret).status == 401
    # The admin tokens without a secret do not count as another way in.
    revocation = cluster.resolve_command({"type": "token.revoke", "name": json.loads(output)["admin_token_name"]})
    assert revocation.json["error"]["code"] == "unsafe_change"


def test_tokens_keep_their_roles_and_scopes_and_get_new_secrets(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    tool = Clustermapctl(cluster)
    create_pool(cluster, "volumes")
    scope = {"role": "orchestrator", "client_prefix": "tenant-", "pools": ["volumes"], "ttl_seconds": 86_400}
    cluster.apply_command({"type": "token.create", "name": "nova", "token_sha256": hash_token("first")} | scope)
    rotation = {"type": "token.rotate", "name": "nova", "token_sha256": hash_token("second"), "overlap_seconds": 600}
    cluster.apply_command(rotation)

    def list_tokens():
        items = list_items(cluster, "tokens")
        return [item | {"version": 0} for item in items if not item["name"].startswith("restore-")]

    admin, *nova_tokens = list_tokens()
    expected = [admin, max(nova_tokens, key=lambda item: item["expires_at_ms"])]
    restore_cluster(cluster, kept_members=[member], finishes=False)
    assert list_tokens() == [item | {"secret_lost": True} for item in expected]
    assert [member.get("/v1/pools", token=secret).status for secret in ("first", "second")] == [401, 401]

    directory = tmp_path / "tokens"
    directory.mkdir()
    (directory / "nova.token").write_text("second\n")
    assert "nova.token exists" in tool.run_command(f"token reissue {directory}", 2).stderr
    (directory / "nova.token").unlink()
    assert sorted(tool.get_json(f"token reissue {directory}")["secret_files"]) == ["admin", "nova"]
    assert list_tokens() == expected
    assert member.get("/v1/pools", token=(directory / "nova.token").read_text().strip()).status == 200
    assert tool.get_json(f"token reissue {directory}")["secret_files"] == {}


@pytest.mark.parametrize("evidence", ["side_file", "store", "cache", "backup"])
def test_key_that_a_discarded_input_denies_stays_denied(create_cluster, tmp_path, evidence):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    source = ["--file", save_backup(cluster, tmp_path / "backup"), "--source", tmp_path / "backup"]
    deny_key(cluster, DENIED_KEY)
    write_cache(cluster, tmp_path / "cache")
    save_backup(cluster, tmp_path / "later")
    member.kill()
    if evidence == "side_file":
        erase_member(member, keeps_side_files=True)
    else:
        (member.directory / "revocations.bin").unlink()
    directory = ["--member-dir", copy_directory(member, tmp_path / "copy")]
    inputs = {"cache": ["--cache", tmp_path / "cache"], "backup": ["--file", tmp_path / "later"]}
    erase_member(member)
    summary = restore_cluster(cluster, *source, "--ignore-newer-inputs", *inputs.get(evidence, directory))
    assert DENIED_KEY in summary["warnings"]
    assert list_values(cluster, "revocations", "subject") == [DENIED_KEY]
    assert list_items(cluster, "clients") == []


def test_side_file_keeps_a_denial_that_a_restore_has_missed_until_it_is_lifted(create_cluster, tmp_path):
    cluster = create_cluster(member_count=2)
    member, other = cluster.members
    source = ["--file", save_backup(cluster, tmp_path / "backup")]
    deny_key(cluster, DENIED_KEY)
    erase_member(member)
    restore_cluster(cluster, *source)
    deny_key(cluster, "cd" * 32)
    assert list_values(cluster, "revocations", "subject") == ["cd" * 32]

    restore_cluster(cluster, *source, "--member-dir", other.directory)
    assert list_values(cluster, "revocations", "subject") == [DENIED_KEY, "cd" * 32]
    wait_for_recorded_revocation(member, DENIED_KEY)
    deny_key(cluster, "ef" * 32)
    Clustermapctl(cluster).run_command(f"revocation remove {DENIED_KEY} --yes")
    for running_member in cluster.members:
        wait_for_recorded_revocation(running_member, DENIED_KEY, is_present=False)


def test_relay_that_was_removed_a_second_time_after_the_source_stays_revoked(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    addition = {"type": "relay.add", "name": "edge", "address": "127.0.0.1:1"}
    removal = {"type": "relay.remove", "name": "edge"}
    cluster.apply_command(addition)
    cluster.apply_command(removal)
    wait_for_recorded_revocation(member, "relay-edge")
    source = ["--file", save_backup(cluster, tmp_path / "backup"), "--cache", tmp_path / "cache"]
    cluster.apply_command(addition)
    write_cache(cluster, tmp_path / "cache")
    wait_for_recorded_revocation(member, "relay-edge", is_present=False)
    restore_cluster(cluster, *source)
    assert list_values(cluster, "relays", "name") == ["edge"] and list_items(cluster, "revocations") == []

    cluster.apply_command(removal)
    wait_for_recorded_revocation(member, "relay-edge")
    restore_cluster(cluster, *source)
    assert list_values(cluster, "revocations", "subject") == ["relay-edge"] and list_items(cluster, "relays") == []


def test_restore_stops_if_the_key_of_its_member_is_denied(create_cluster):
    cluster = create_cluster(member_count=3)
    member, other, denied = cluster.members
    Clustermapctl(cluster).run_command(f"revocation add {denied.directory}/identity.pem --yes")
    cluster.wait_for_convergence([member, other])
    cluster.kill_nodes()
    assert "certificate issue" in run_restore(denied, "--member-dir", member.directory, exit_code=1).stderr


def test_revocation_and_its_retry_wait_for_no_side_file(create_cluster):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    create_token(cluster, "leaked", "admin")
    for blocked_member in cluster.members:
        # A directory at its path makes each write of the file fail.
        (blocked_member.directory / "revocations.bin").mkdir()
    revocation = {"type": "token.revoke", "name": "leaked"}
    response = member.send_command(revocation, request_id="revocation")
    assert response.status == 200

    def has_warning():
        return "revocations_not_recorded" in {item["code"] for item in member.get("/v1/health").json["warnings"]}

    wait_until(has_warning, "the warning")
    wait_until(lambda: member.get("/v1/commands/revocation").status == 200, "the recorded result")
    cluster.kill_nodes(other_members)
    member.terminate()
    member.start()
    wait_until(lambda: member.get("/v1/commands/revocation").status == 200, "the recorded result")
    assert member.send_command(revocation, request_id="revocation").json == response.json
    assert not list(cluster.directory.glob("member-*/tokens.bin"))
