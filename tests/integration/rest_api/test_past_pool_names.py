"""Past epochs and watches name each pool as their epoch did."""

import pytest

from harness.replica_connection import make_daemon_command

PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="
# The gateway reads the history in windows of 1,000 epochs.
FILLER_EPOCH_COUNT = 1100


def apply_in_own_epoch(member, command):
    epoch = member.cluster.apply_command(command)["epoch"]
    member.get("/v1/flags?consistency=linearizable")  # Waits for the seal.
    return epoch


def list_changes(member, since, query, last_epoch=None):
    return [change for epoch in member.read_epochs(since, query, last_epoch) for change in epoch["changes"]]


@pytest.mark.parametrize("restarts", [False, True])
def test_renames_and_deletions_do_not_change_past_epochs(create_cluster, restarts):
    member = create_cluster(member_count=1).members[0]
    apply_in_own_epoch(member, make_daemon_command(7))
    for name in ("volumes", "copy"):
        for command in [
            {"type": "pool.create", "name": name, "pg_count": 8, "size": 1, "force": True},
            {"type": "attribute.set", "scope": f"pool:{name}", "key": "snapshot", "value": name},
            {"type": "override.set", "pool": name, "pg": 5, "daemons": [7]},
        ]:
            apply_in_own_epoch(member, command)
    pools = {"volumes": "r", "copy": "rw"}
    grant = {"type": "client.grant", "name": "vm-1", "public_keys": [PUBLIC_KEY], "pools": pools}
    grant_epoch = apply_in_own_epoch(member, grant)
    queries = [
        "changes=true",
        "name=volumes",
        "name=pool:volumes&previous_items=true",
        "kind=client&previous_items=true",
    ]
    expected_changes = [list_changes(member, 2, query, grant_epoch) for query in queries]
    assert [len(changes) for changes in expected_changes] == [9, 2, 1, 1]  # The first pool also requires a feature.

    rename_epoch = apply_in_own_epoch(member, {"type": "pool.update", "name": "volumes", "new_name": "old"})
    for index in range(FILLER_EPOCH_COUNT if restarts else 0):
        apply_in_own_epoch(member, {"type": "attribute.set", "scope": "cluster", "key": "a", "value": str(index)})
    apply_in_own_epoch(member, {"type": "pool.update", "name": "copy", "new_name": "volumes"})
    deletion_epoch = apply_in_own_epoch(member, {"type": "pool.delete", "name": "old", "confirm": "old", "force": True})
    if restarts:
        member.terminate()
        member.start()
        member.cluster.wait_for_leader()

    assert member.get(f"/v1/epochs/{grant_epoch}").json["changes"][0]["item"]["pools"] == pools
    assert [list_changes(member, 2, query, grant_epoch) for query in queries] == expected_changes
    for name in ("volumes", "old"):
        [change] = list_changes(member, rename_epoch, f"name={name}", rename_epoch)
        assert (change["name"], change["item"]["name"]) == ("old", "old")
    deletions = list_changes(member, deletion_epoch, "kind=pool,override,attribute")
    assert sorted(change["name"] for change in deletions) == ["old", "old 5", "pool:old snapshot"]

    # These items can be written back.
    query = "previous_items=true"
    assert list_changes(member, grant_epoch, query, grant_epoch)[0]["item"]["pools"]["volumes"] == "rw"
    assert list_changes(member, grant_epoch, query + "&pool_names=epoch", grant_epoch)[0]["item"]["pools"] == pools


def test_pool_with_a_reused_id_does_not_change_the_epoch_of_the_deletion(create_cluster):
    member = create_cluster(member_count=1).members[0]
    creation = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3, "force": True}
    apply_in_own_epoch(member, creation)
    apply_in_own_epoch(member, {"type": "attribute.set", "scope": "pool:volumes", "key": "a", "value": "1"})
    epoch = apply_in_own_epoch(member, {"type": "pool.delete", "name": "volumes", "confirm": "volumes", "force": True})
    apply_in_own_epoch(member, creation | {"name": "recovered", "id": 1})
    changes = member.get(f"/v1/epochs/{epoch}").json["changes"]
    assert {change["name"] for change in changes} == {"pool:volumes a", "volumes"}
