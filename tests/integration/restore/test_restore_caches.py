"""A restore knows from which commands a cached map descends."""

import pytest

from harness.agents import create_key_file
from harness.clustermapctl import Clustermapctl
from integration.restore.test_restore import list_items, run_backup_command, save_backup, write_cache
from integration.restore.test_restore_branches import grant_key
from integration.restore.test_restore_histories import FENCE, erase_machine, list_names, restore_member


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


def restore_and_start(cluster, *arguments):
    restore_member(cluster, *arguments)
    cluster.start()


def rewrite_member_record(cluster):
    address = Clustermapctl(cluster).get_json("status")["members"][0]["address"]
    Clustermapctl(cluster).run_command(f"member update 1 localhost:{address.rpartition(':')[2]}")


@pytest.mark.parametrize("is_restored", [False, True])
def test_cache_from_after_a_move_of_all_members_revives_no_client(cluster, tmp_path, is_restored):
    if is_restored:
        restore_and_start(cluster, "--from-survivor")
    arguments = ["--file", save_backup(cluster, tmp_path / "backup"), "--cache", tmp_path / "cache"]
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    rewrite_member_record(cluster)
    write_cache(cluster, tmp_path / "cache")
    erase_machine(cluster.members[0])
    restore_and_start(cluster, *arguments)
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    restore_and_start(cluster, *arguments)
    assert list_names(cluster, "clients") == ["cache"]


def test_third_restore_with_the_first_cache_revives_no_client(cluster, tmp_path):
    source = ["--file", save_backup(cluster, tmp_path / "backup")]
    grant_key(cluster, "vm", create_key_file(tmp_path / "key.pem"))
    for name in ("first", "second"):
        write_cache(cluster, tmp_path / name)
        restore_and_start(cluster, *source, "--cache", tmp_path / name)
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    restore_and_start(cluster, *source, "--cache", tmp_path / "first")
    assert list_names(cluster, "clients") == ["first"]


def test_cache_that_lacks_commands_of_the_source_is_used_only_on_request(cluster, tmp_path):
    member, key = cluster.members[0], create_key_file(tmp_path / "key.pem")
    grant_key(cluster, "revoked", key)
    older_file = save_backup(cluster, tmp_path / "older")
    grant_key(cluster, "vm", key)
    cluster.apply_command({"type": "client.revoke", "name": "revoked"})
    cluster.apply_command(FENCE)
    newer_file = save_backup(cluster, tmp_path / "newer")
    erase_machine(member)
    restore_and_start(cluster, "--file", older_file)
    write_cache(cluster, tmp_path / "cache")
    erase_machine(member)

    arguments = ["--file", newer_file, "--cache", tmp_path / "cache"]
    assert "lacks the source's commands" in run_backup_command(member, "restore", *arguments, exit_code=1).stderr
    assert not list(member.directory.glob("*.bin"))
    restore_and_start(cluster, *arguments, "--prefer-cache")
    assert (list_names(cluster, "clients"), len(list_items(cluster, "blocklist"))) == (["cache"], 1)

    # That history never had the client, so its absence is no revocation.
    restore_and_start(cluster, "--file", newer_file)
    assert list_names(cluster, "clients") == ["vm"]
