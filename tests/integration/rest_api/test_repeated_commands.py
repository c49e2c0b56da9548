"""Commands that are sent again: by a reconciler, after a token rotation, or in reverse by `undo`."""

import pytest

from clustermap import Client, RefusedError
from harness.clustermapctl import Clustermapctl


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        tool = Clustermapctl(cluster)
        tool.run_command("key generate key.pem")
        tool.run_command("pool create volumes --pg-count 8 --size 3")
        yield tool


def apply_alone(ctl, command):
    """A read waits for the seal of the earlier commands, so the epoch has no other."""
    ctl.cluster.members[0].get("/v1/flags?consistency=linearizable")
    return ctl.get_json(command)


def grant_client(ctl, name, options=""):
    return apply_alone(ctl, f"client grant {name} --public-key key.pem --pool volumes:rw {options}")


def test_reconciler_does_not_fail_a_fence_with_if_version(ctl):
    first, second = grant_client(ctl, "reconciled"), grant_client(ctl, "reconciled")
    assert second["epoch"] == first["epoch"]
    ctl.run_command(f"client assign reconciled --none --if-version {first['log_index']}")


def test_repeated_cluster_operations_make_no_epoch(ctl):
    address = ctl.get_json("member list")["items"][0]["address"]
    for command in (f"revocation add {'ab' * 32} --yes", f"member update 1 {address}"):
        assert apply_alone(ctl, command)["epoch"] == apply_alone(ctl, command)["epoch"]


def test_retry_after_a_token_rotation_is_not_applied_again(ctl):
    grant_client(ctl, "moved")
    secrets = [ctl.get_json("token create nova --role orchestrator")["token"]]
    assignment = {"type": "client.assign", "name": "moved", "instance_ids": ["a"]}
    with Client(ctl.cluster.client_config_file, token=secrets[0]) as client:
        log_index = client.submit_command(assignment, "assign-a")["log_index"]
        client.submit_command(assignment | {"instance_ids": ["b"]})
        secrets.append(ctl.get_json("token rotate nova --yes")["token"])
        with pytest.raises(RefusedError):
            client.submit_command(assignment)
    with Client(ctl.cluster.client_config_file, token=secrets[1]) as client:
        assert client.submit_command(assignment, "assign-a")["log_index"] == log_index
    assert ctl.get_json("client show moved")["item"]["instance_ids"] == ["b"]


def test_grant_keeps_the_sections_and_undo_lifts_them(ctl):
    grant_client(ctl, "limited")
    log_index = grant_client(ctl, "limited", "--section topology")["log_index"]
    ctl.run_command(f"undo {log_index} --yes")
    assert "sections" not in ctl.get_json("client show limited")["item"]
    grant_client(ctl, "limited", "--section topology")
    grant_client(ctl, "limited")
    assert ctl.get_json("client show limited")["item"].get("sections") == ["topology"]


def test_undo_keeps_a_client_that_was_revoked_again(ctl):
    log_indexes = []
    for _ in range(2):
        grant_client(ctl, "revoked")
        log_indexes.append(apply_alone(ctl, "client revoke revoked --yes")["log_index"])
    assert "version_mismatch" in ctl.run_command(f"undo {log_indexes[0]} --yes --force", 4).stderr
    ctl.run_command("client show revoked", 7)
    ctl.run_command(f"undo {log_indexes[1]} --yes")


def test_undo_keeps_a_fence_that_a_later_command_repeated(ctl):
    commands = ["blocklist add 192.0.2.7", "attribute set cluster unrelated 1", "blocklist add 192.0.2.7"]
    log_indexes = [apply_alone(ctl, command)["log_index"] for command in commands]
    ctl.run_command(f"undo {log_indexes[0]} --yes", 4)
    assert len(ctl.get_json("blocklist list")["items"]) == 1


def test_new_host_inherits_no_flag_and_undo_restores_it(ctl):
    ctl.run_command("daemon create 1 --host host1 --rack rack1 --weight 1")
    ctl.run_command("flag set noout host:host1")
    log_index = apply_alone(ctl, "daemon remove 1 --yes")["log_index"]
    assert ctl.get_json("flag list")["items"] == []
    ctl.run_command(f"undo {log_index} --yes")
    assert [flag["scope"] for flag in ctl.get_json("flag list")["items"]] == ["host:host1"]


def test_pool_with_too_many_pgs_needs_force(ctl):
    assert "unsafe_change" in ctl.run_command("pool create huge --pg-count 1048576 --size 3", 4).stderr
