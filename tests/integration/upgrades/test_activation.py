"""A finalization migrates the records, rebuilds the derived ones, and can be rolled back."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.floods import create_wide_pools, make_grants
from harness.load import BackgroundLoad, list_items
from harness.replica_connection import create_daemons, list_daemon_ids, repair_records
from harness.upgrades import check_equal_results, finalize_upgrade, replace_program, switch_module

FENCE = {"type": "blocklist.add", "address": "192.0.2.1"}
CLIENT_COUNT = 20_000


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


def install_next_release(cluster):
    cluster.kill_nodes()
    for member in cluster.members:
        member.start("clustermapd-next")
    leader = cluster.wait_for_leader()
    wait_until(lambda: leader.get("/v1/upgrade").json["can_finalize"], "every member to offer the module")
    return leader


def finalize_concurrently(cluster):
    with ThreadPoolExecutor(32) as executor:
        return list(executor.map(lambda index: finalize_upgrade(cluster.members[index % 3]), range(32)))


def count_records(member):
    return member.get("/v1/budget").json["records"]


def count_commands(member, command_type):
    return sum(command_type in str(item) for item in list_items(member, "/v1/commands"))


def create_clients(cluster):
    create_wide_pools(cluster)
    for first_index in range(0, CLIENT_COUNT, 1000):
        cluster.apply_command(make_grants(first_index, 1000, pool_count=0))


def test_stale_and_missing_index_entries_are_rebuilt_by_the_next_release(cluster):
    create_daemons(cluster, [1, 2])
    member = cluster.members[0]
    stale_entry = {"key": b"s/i/host/host1/0000000002", "value": b"t/daemon/0000000002"}
    repair_records(member, [stale_entry, {"key": b"s/i/host/host1/0000000001"}, {"key": b"s/totals"}])

    def list_host_daemons():
        return [daemon["id"] for daemon in member.get("/v1/daemons?host=host1").json["items"]]

    assert list_host_daemons() == [2]
    assert finalize_upgrade(install_next_release(cluster))["status"] == "applied"
    assert list_host_daemons() == [1]
    assert cluster.apply_command({"type": "daemon.remove", "id": 2, "force": True})
    assert list_daemon_ids(member) == [1]


def test_concurrent_finalizations_check_an_invalid_map_once_and_name_the_record(cluster, tmp_path):
    member = cluster.members[0]
    repair_records(member, [{"key": b"a/client/damaged", "value": b"text"}])
    # The active module needs no check.
    assert {answer["status"] for answer in finalize_concurrently(cluster)} == {"applied"}

    install_next_release(cluster)
    answers = finalize_concurrently(cluster)
    [rejection] = [answer for answer in answers if answer["status"] != "refused"]
    assert "at record a/client/damaged" in rejection["error"]["message"]
    assert "a/client/damaged" in finalize_upgrade(member)["error"]["message"]
    [fault] = list_items(member, "/v1/faults")
    (tmp_path / "bundle").write_bytes(member.get(f"/v1/faults/{fault['id']}/bundle").body)
    assert '"reproduced": true' in cluster.run_program("fault", "replay", tmp_path / "bundle")

    cluster.apply_command({"type": "client.revoke", "name": "damaged"})
    wait_until(lambda: finalize_upgrade(member)["status"] == "applied", "the finalization")


def test_an_index_is_built_between_other_commands(cluster):
    create_clients(cluster)
    member = install_next_release(cluster)
    record_count = count_records(member)
    added_count = 0
    with ThreadPoolExecutor(1) as executor:
        finalization = executor.submit(finalize_upgrade, member)
        while not finalization.done():
            cluster.apply_command(make_grants(CLIENT_COUNT + added_count, 1, pool_count=0))
            added_count += 1
    wait_until(lambda: member.send_command({"type": "test.next_only"}).json["status"] == "applied", "the new module")
    assert count_commands(member, "upgrade.prepare") > 3 and count_commands(member, "upgrade.migrate") == 0
    # The others are the budget, the previous module and the blocklist entry.
    assert count_records(member) == record_count + CLIENT_COUNT + 2 * added_count + 3
    check_equal_results(cluster)


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_member_that_returns_to_the_old_release_ends_the_preparation(cluster, is_leader):
    create_clients(cluster)
    leader = install_next_release(cluster)
    old_module = leader.get_status()["active_module"]

    def try_interrupt_preparation():
        """Returns the initial record count, or None if the finalization ended before the member was killed."""
        leader = cluster.wait_for_leader()
        gateway, follower = (member for member in cluster.members if member is not leader)
        killed_member = leader if is_leader else follower
        cluster.wait_for_convergence()
        record_count = count_records(gateway)
        with ThreadPoolExecutor(1) as executor:
            finalization = executor.submit(finalize_upgrade, gateway)
            while not finalization.done() and count_records(gateway) <= record_count + 2:
                pass
            killed_member.kill()
        killed_member.start("clustermapd")
        cluster.apply_command(make_grants(0, 1, pool_count=0))
        cluster.wait_for_convergence()
        if gateway.get_status()["active_module"] == old_module and count_records(gateway) > record_count:
            assert finalization.result()["status"] != "applied"
            return record_count
        replace_program(killed_member, "clustermapd-next")
        if gateway.get_status()["active_module"] != old_module:
            switch_module(gateway, rollback=True)

    record_count = next(filter(None, (try_interrupt_preparation() for _ in range(10))))
    assert cluster.members[0].send_command({"type": "test.next_only"}).json["status"] == "refused"
    # No preparation sees this command, so the next one has to start again.
    cluster.apply_command(make_grants(CLIENT_COUNT, 1, pool_count=0))
    leader = install_next_release(cluster)
    wait_until(lambda: count_records(leader) == record_count + 1, "the removal of the prepared records")
    switch_module(leader)
    # The others are that client, its index entry, the budget and the previous module.
    assert count_records(leader) == record_count + CLIENT_COUNT + 4


def test_an_unprepared_activation_adds_an_index_in_steps_and_a_rollback_removes_it(cluster):
    create_clients(cluster)
    # A preparation must not repair an index that the active module reads.
    cluster.apply_command(make_grants(0, 1, pool_count=1))
    client_name = make_grants(0, 1)["commands"][0]["name"]
    repair_records(cluster.members[0], [{"key": f"s/i/grant/1/{client_name}".encode(), "value": b"a/client/other"}])
    member = install_next_release(cluster)
    old_module = member.get_status()["active_module"]
    record_count = count_records(member)

    # The members are killed with steps left.
    assert finalize_upgrade(member)["status"] == "applied"
    cluster.kill_nodes()
    cluster.start()
    cluster.apply_command({"type": "test.next_only"})
    assert count_commands(member, "upgrade.migrate") > 1
    # The others are the budget, the previous module and the blocklist entry.
    assert count_records(member) == record_count + CLIENT_COUNT + 3

    with BackgroundLoad(cluster, rate=50) as load:
        assert finalize_upgrade(member, rollback=True)["status"] == "applied"
        cluster.apply_command(FENCE)
    assert load.get_failures() == []
    load.check_writes(member)
    assert member.get("/v1/upgrade").json["active_module"] == old_module
    assert count_records(member) == record_count + len(load.samples) + 3
    assert finalize_upgrade(member, rollback=True)["error"]["code"] == "failed_precondition"
