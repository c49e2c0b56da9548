"""Access that was withdrawn after a backup stays withdrawn if a member's directory shows it."""

import shutil

from harness import wait_until
from harness.agents import create_key_file
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token
from integration.restore.test_restore import list_items, restore_cluster, run_backup_command, save_backup


def run_commands(ctl, *commands):
    for command in commands:
        ctl.run_command(command)


def test_revoked_and_rotated_tokens_stay_invalid_without_any_store(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    ctl, tokens_file = Clustermapctl(cluster), cluster.members[0].directory / "tokens.bin"
    secrets = {name: ctl.get_json(f"token create {name} --role reader")["token"] for name in ("revoked", "rotated")}
    backup_file = save_backup(cluster, tmp_path / "backup")
    ctl.run_command("token revoke revoked --yes")
    secrets["successor"] = ctl.get_json("token rotate rotated --yes")["token"]
    ctl.run_command("token create marker --role reader")
    wait_until(lambda: b"marker" in tokens_file.read_bytes(), "the recorded tokens")

    # The second restore has the file that the first one's history wrote.
    for _ in range(2):
        assert "stay revoked (1): revoked" in restore_cluster(cluster, "--file", backup_file).stderr
        for name, exit_code in [("revoked", 3), ("rotated", 3), ("successor", 0)]:
            ctl.run_command("flag list", exit_code, env={"CLUSTERMAP_TOKEN": secrets[name]})
        wait_until(lambda: b"s/restore_inputs/" in tokens_file.read_bytes(), "the tokens of the new history")


def test_store_of_another_member_supplies_revocations_and_fences(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    ctl = Clustermapctl(cluster)
    key = ctl.get_json("key generate new.pem")["public_key"]
    run_commands(
        ctl, "key generate old.pem", "pool create volumes --pg-count 8 --size 3", "token create leaked --role admin",
        "agent add host1 --public-key old.pem", "daemon create 1 --host host1 --rack r --weight 1 --public-key old.pem",
        *(f"client grant {name} --public-key old.pem --pool volumes:rw" for name in ("kept", "moved", "revoked")),
    )
    backup_file = save_backup(cluster, tmp_path / "backup")
    run_commands(
        ctl, "token revoke leaked --yes", "client revoke revoked --yes", "pool create later --pg-count 8 --size 3",
        "client grant moved --public-key new.pem --pool volumes:r,later:rw", "client assign moved b",
        "agent remove host1 --yes", "daemon replace 1 --public-key new.pem --yes --force", "blocklist add 192.0.2.7",
    )
    cluster.wait_for_convergence()
    cluster.kill_nodes()
    shutil.copytree(cluster.members[1].data_directory, tmp_path / "survivor/data")

    arguments = ["--file", backup_file, "--member-dir", tmp_path / "survivor"]
    restore_cluster(cluster, *arguments, erased_names=["data", "tokens.bin"])
    assert [token["name"] for token in list_items(cluster, "tokens")] == ["admin"]
    kept, moved = list_items(cluster, "clients?pool=volumes")
    assert kept["pools"] == {"volumes": "rw"}
    assert (moved["public_keys"], moved["pools"], moved["instance_ids"]) == ([key], {"volumes": "r"}, ["b"])
    assert [feature["feature"] for feature in list_items(cluster, "features")] == ["client_assignment"]
    assert [entry["address"] for entry in list_items(cluster, "blocklist")] == ["192.0.2.7"]
    assert list_items(cluster, "agents") == [] and list_items(cluster, "daemons")[0]["public_key"] is None


def test_history_from_an_older_backup_revokes_nothing_of_a_newer_one(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    ctl = Clustermapctl(cluster)
    older_file = save_backup(cluster, tmp_path / "older")
    run_commands(
        ctl, "key generate key.pem", "pool create volumes --pg-count 8 --size 3", "token create later --role reader",
        "client grant vm --public-key key.pem --pool volumes:rw",
    )
    newer_file = save_backup(cluster, tmp_path / "newer")
    restore_cluster(cluster, "--file", older_file)
    cluster.kill_nodes()
    run_backup_command(cluster.members[0], "restore", "--file", newer_file)
    cluster.start()
    assert [token["name"] for token in list_items(cluster, "tokens")] == ["admin", "later"]
    assert [client["name"] for client in list_items(cluster, "clients")] == ["vm"]


def test_failure_to_record_revocations_is_reported_and_spares_the_tokens(create_cluster):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]

    def has_warning():
        return "revocations_not_recorded" in {item["code"] for item in member.get("/v1/health").json["warnings"]}

    wait_until((member.directory / "tokens.bin").exists, "the recorded tokens")
    (member.directory / "revocations.bin").mkdir()
    Clustermapctl(cluster).run_command("token create marker --role reader")
    wait_until(lambda: b"marker" in (member.directory / "tokens.bin").read_bytes(), "the recorded token")
    wait_until(has_warning, "the warning")
    (member.directory / "revocations.bin").rmdir()
    wait_until(lambda: not has_warning(), "the end of the warning")


def test_restore_from_an_older_backup_keeps_the_record_of_a_revocation(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    ctl, tokens_file = Clustermapctl(cluster), cluster.members[0].directory / "tokens.bin"
    older_file = save_backup(cluster, tmp_path / "older")
    ctl.run_command("token create leaked --role admin")
    newer_file = save_backup(cluster, tmp_path / "newer")
    run_commands(ctl, "token revoke leaked --yes", "token create marker --role reader")
    wait_until(lambda: b"marker" in tokens_file.read_bytes(), "the recorded tokens")
    restore_cluster(cluster, "--file", older_file)
    wait_until(lambda: b"s/restore_inputs/" in tokens_file.read_bytes(), "the tokens of the new history")
    restore_cluster(cluster, "--file", newer_file)
    assert [token["name"] for token in list_items(cluster, "tokens")] == ["admin"]


def test_member_that_missed_the_creation_of_a_token_records_its_revocation(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    ctl, member = Clustermapctl(cluster), cluster.members[2]
    tokens_file = member.directory / "tokens.bin"
    wait_until(tokens_file.exists, "the recorded tokens")
    member.terminate()
    ctl.run_command("token create leaked --role admin")
    backup_file = save_backup(cluster, tmp_path / "backup")
    log_index = ctl.get_json("token revoke leaked --yes")["log_index"]
    cluster.start()
    wait_until(lambda: int.from_bytes(tokens_file.read_bytes()[32:40], "big") >= log_index, "the index in tokens.bin")
    restore_cluster(cluster, "--file", backup_file, "--member-dir", member.directory)
    assert [token["name"] for token in list_items(cluster, "tokens")] == ["admin"]


def test_fence_of_a_revoked_client_keeps_its_owner(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    owner_token, other_token = (create_token(cluster, name, "orchestrator") for name in ("owner", "other"))
    backup_file = save_backup(cluster, tmp_path / "backup")
    grant = {"type": "client.grant", "name": "vm", "public_keys": [create_key_file(tmp_path / "key.pem")], "pools": {}}
    removal = {"type": "blocklist.remove", "client": "vm", "instance_id": "1"}
    for command in (grant, removal | {"type": "blocklist.add"}, {"type": "client.revoke", "name": "vm"}):
        cluster.apply_command(command, token=owner_token)
    cluster.kill_nodes()
    run_backup_command(cluster.members[0], "restore", "--file", backup_file)
    cluster.start()
    assert cluster.resolve_command(removal, token=other_token).status == 403
    cluster.apply_command(removal, token=owner_token)


def test_revocation_is_acknowledged_only_after_a_majority_has_recorded_it(create_cluster):
    cluster = create_cluster(member_count=3)
    create_token(cluster, "leaked", "admin")
    files = [member.directory / "tokens.bin" for member in cluster.members]
    wait_until(lambda: all(file.exists() and b"leaked" in file.read_bytes() for file in files), "the recorded token")
    # A directory in its place makes each write of the file fail.
    for file in files[1:]:
        file.unlink()
        file.mkdir()
    revocation = {"type": "token.revoke", "name": "leaked"}
    assert cluster.members[0].send_command(revocation, request_id="revocation").status == 504
    files[1].rmdir()
    cluster.apply_command(revocation, request_id="revocation")
    assert not any(b"leaked" in file.read_bytes() for file in files[:2])


def block_token_file(member):
    """A directory at its path makes each write of the file fail."""
    file = member.directory / "tokens.bin"
    wait_until(lambda: file.exists() and b"leaked" in file.read_bytes(), "the recorded token")
    file.unlink()
    file.mkdir()


def test_command_that_revokes_nothing_does_not_wait_for_the_token_file(create_cluster):
    cluster = create_cluster(member_count=1)
    create_token(cluster, "leaked", "admin")
    block_token_file(cluster.members[0])
    for value in ("\u00e9", "token.router"):
        command = {"type": "attribute.set", "scope": "cluster", "key": "key", "value": value}
        assert cluster.members[0].send_command(command).status == 200


def restart_without_quorum(member):
    member.terminate()
    member.start()
    wait_until(lambda: member.get("/v1/commands/revocation").status == 200, "the recorded result")


def test_member_without_quorum_answers_the_retry_of_a_revocation(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_token(cluster, "leaked", "admin")
    revocation = {"type": "token.revoke", "name": "leaked"}
    result = cluster.apply_command(revocation, request_id="revocation")
    wait_until(lambda: member.get("/v1/commands/revocation").status == 200, "the recorded result")
    cluster.kill_nodes(cluster.members[1:])
    wait_until(lambda: member.get("/v1/flags").json["stale"], "the loss of quorum")
    assert member.send_command(revocation, request_id="revocation").json == result
    restart_without_quorum(member)
    assert member.send_command(revocation, request_id="revocation").json == result


def test_member_without_quorum_does_not_acknowledge_the_retry_of_an_unrecorded_revocation(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_token(cluster, "leaked", "admin")
    for other in cluster.members[1:]:
        block_token_file(other)
    revocation = {"type": "token.revoke", "name": "leaked"}
    assert member.send_command(revocation, request_id="revocation").status == 504
    wait_until(lambda: member.get("/v1/commands/revocation").status == 200, "the recorded result")
    cluster.kill_nodes(cluster.members[1:])
    wait_until(lambda: member.get("/v1/flags").json["stale"], "the loss of quorum")
    assert member.send_command(revocation, request_id="revocation").status == 504
    restart_without_quorum(member)
    assert member.send_command(revocation, request_id="revocation").status == 504


def test_member_that_catches_up_without_quorum_answers_the_retry_of_a_revocation(create_cluster):
    cluster = create_cluster(member_count=5)
    lagging_member, peer, *other_members = cluster.members
    create_token(cluster, "leaked", "admin")
    cluster.wait_for_convergence()
    lagging_member.terminate()
    revocation = {"type": "token.revoke", "name": "leaked"}
    result = cluster.apply_command(revocation, request_id="revocation")
    wait_until(lambda: peer.send_command(revocation, request_id="revocation").json == result, "the peer's result")
    cluster.kill_nodes(other_members)
    lagging_member.start()
    wait_until(lambda: lagging_member.get("/v1/commands/revocation").status == 200, "the recorded result")
    wait_until(lambda: lagging_member.send_command(revocation, request_id="revocation").json == result, "the retry")


@mark_known_issue("the member has the same state as if no majority had recorded the revocation")
def test_member_that_missed_the_recording_answers_the_retry_of_an_acknowledged_revocation(create_cluster):
    cluster = create_cluster(member_count=3)
    member, *other_members = cluster.members
    create_token(cluster, "leaked", "admin")
    for other in other_members:
        block_token_file(other)
    revocation = {"type": "token.revoke", "name": "leaked"}
    assert member.send_command(revocation, request_id="revocation").status == 504
    wait_until(lambda: member.get("/v1/commands/revocation").status == 200, "the recorded result")
    member.terminate()
    for other in other_members:
        (other.directory / "tokens.bin").rmdir()
    result = cluster.apply_command(revocation, request_id="revocation")
    cluster.kill_nodes(other_members)
    restart_without_quorum(member)
    response = member.send_command(revocation, request_id="revocation")
    check_promise(response.status != 504, "the outcome of an acknowledged revocation is unknown")
    assert response.json == result
