"""Rolling upgrades, in which the log names the module that applies it."""

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.load import BackgroundLoad, list_items
from harness.poison import make_poison
from harness.stability import expect_stable_cluster, restart_cluster
from harness.subscribers import grant_client
from harness.upgrades import check_equal_results, finalize_upgrade, get_warning_codes, replace_program, switch_module

OLD_PROGRAM = "clustermapd"
NEW_PROGRAM = "clustermapd-next"


def make_pool_creation(name, size):
    return {"type": "pool.create", "name": name, "pg_count": 8, "size": size}


def check_active_module(cluster, program):
    """Asserts that every running member accepts exactly what the module of `program` accepts."""
    deletion = {"type": "pool.delete", "name": "probe", "confirm": "probe"}
    cases = [
        ([make_pool_creation("probe", 2), deletion], OLD_PROGRAM),
        ([make_pool_creation("probe", 12), deletion], NEW_PROGRAM),
        ([{"type": "test.next_only"}], NEW_PROGRAM),
    ]
    for member in cluster.get_running_members():
        for expected_status in ("applied", "refused"):
            for commands, accepting_program in cases:
                if (accepting_program == program) == (expected_status == "applied"):
                    answer = member.send_command({"type": "batch", "commands": commands}).json
                    assert answer["status"] == expected_status, (member.id, answer)
            # Until a read, the gateway may lag behind a finalization and admit a command that the log then rejects.
            assert member.get("/v1/pools?consistency=linearizable").status == 200


def find_interpreting_members(cluster):
    return [member for member in cluster.members if "module_interpreted" in get_warning_codes(member)]


def roll_out_program(cluster, previous_program, program, erased_member):
    first_member, *_, last_member = cluster.members
    for member in cluster.members[:-1]:
        replace_program(member, program, erase_disk=member is erased_member)
        check_active_module(cluster, previous_program)
    # The others run the previous module from their kept copies.
    wait_until(lambda: find_interpreting_members(cluster) == [erased_member], "only the erased member to interpret")
    assert "upgrade_pending" in get_warning_codes(first_member)
    assert finalize_upgrade(first_member)["error"]["code"] == "upgrade_blocked"

    last_member.terminate()
    cluster.wait_for_leader()
    assert finalize_upgrade(first_member)["error"]["code"] == "upgrade_blocked"
    replace_program(last_member, program)
    wait_until(lambda: first_member.get("/v1/upgrade").json["can_finalize"], "every member to offer the module")
    check_active_module(cluster, previous_program)

    assert finalize_upgrade(first_member)["status"] == "applied"
    check_active_module(cluster, program)
    assert not first_member.get("/v1/upgrade").json["pending"]
    wait_until(lambda: not find_interpreting_members(cluster), "every member to run natively")


def test_upgrade_rollback_and_second_upgrade_under_load_lose_nothing(cluster):
    with Subscriber(cluster.client_config_file, grant_client(cluster, "vm")) as subscriber:
        subscriber.wait_for_epoch(1)
        with BackgroundLoad(cluster, rate=200) as load:
            roll_out_program(cluster, OLD_PROGRAM, NEW_PROGRAM, erased_member=cluster.members[1])
            roll_out_program(cluster, NEW_PROGRAM, OLD_PROGRAM, erased_member=cluster.members[2])
            roll_out_program(cluster, OLD_PROGRAM, NEW_PROGRAM, erased_member=cluster.members[3])
        # The map now has a record with a field that the subscriber's schema lacks.
        epoch, epoch_hash = cluster.wait_for_convergence()
        subscriber.wait_for_epoch(epoch)
        assert (subscriber.state.epoch, subscriber.state.hash.hex()) == (epoch, epoch_hash)

    assert load.get_failures() == []
    for member in cluster.members:
        load.check_writes(member)
        assert member.get(f"/v1/epochs/{epoch}").json["hash"] == epoch_hash
        assert "diverged" not in member.log_file.read_text()


def test_value_that_only_the_old_module_accepts_survives_the_upgrade(cluster):
    cluster.apply_command(make_pool_creation("legacy", 2))
    cluster.kill_nodes()
    for member in cluster.members:
        member.start(NEW_PROGRAM)
    leader = cluster.wait_for_leader()
    assert finalize_upgrade(leader)["status"] == "applied"
    restart_cluster(cluster)
    check_active_module(cluster, NEW_PROGRAM)
    cluster.apply_command({"type": "pool.update", "name": "legacy", "pg_count": 16})
    pool = leader.get("/v1/pools/legacy").json["item"]
    assert (pool["size"], pool["pg_count"]) == (2, 16)


def test_bugs_fields_and_defaults_of_a_release_start_on_all_members_at_its_finalization(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    expected_quotas = {}

    def check_behavior(is_next_active):
        for member in cluster.members:
            for kind, has_bug in (("fixed_in_next", not is_next_active), ("new_in_next", is_next_active)):
                answer = member.send_command(make_poison(kind, "apply")).json
                assert answer["status"] == ("rejected" if has_bug else "applied"), answer
            for fields, quota_tib in (({}, 1), ({"quota_tib": 2}, 2)):
                name = f"pool-{len(expected_quotas)}"
                answer = member.send_command(make_pool_creation(name, 3) | fields).json
                assert answer["status"] == ("refused" if fields and not is_next_active else "applied"), answer
                if answer["status"] == "applied":
                    expected_quotas[name] = quota_tib << 40 if is_next_active else 0
        cluster.wait_for_convergence()
        for member in cluster.members:
            assert {pool["name"]: pool["quota_bytes"] for pool in list_items(member, "/v1/pools")} == expected_quotas

    for member in cluster.members:
        replace_program(member, NEW_PROGRAM)
        check_behavior(is_next_active=False)
    switch_module(cluster.members[0])
    check_behavior(is_next_active=True)
    switch_module(cluster.members[0], rollback=True)
    check_behavior(is_next_active=False)
    check_equal_results(cluster)


def test_timer_commands_of_a_new_leader_run_on_the_old_module(cluster):
    new_member = cluster.members[0]
    old_module = new_member.get_status()["active_module"]
    replace_program(new_member, NEW_PROGRAM)
    assert new_member.send_request("POST", "/v1/leader/transfer", {"member_id": new_member.id}).status == 200
    wait_until(lambda: cluster.wait_for_leader() is new_member, "the new program to lead")
    with expect_stable_cluster(cluster):
        cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1", "ttl_seconds": 1})
        wait_until(lambda: not any(list_items(member, "/v1/blocklist") for member in cluster.members), "the expiry")
    cluster.wait_for_convergence()
    assert {member.get_status()["active_module"] for member in cluster.members} == {old_module}


def test_module_that_traps_on_everything_is_repaired_by_an_upgrade(cluster):
    credentials = grant_client(cluster, "vm")
    member = cluster.members[0]
    for upgraded_member in cluster.members:
        replace_program(upgraded_member, "clustermapd-trapping")
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "every member to offer the module")
    epoch = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1", "ttl_seconds": 4})["epoch"]
    assert finalize_upgrade(member)["status"] == "applied"
    restart_cluster(cluster)

    def has_failed_expiry():
        return any(fault["principal"] == "@controller" for fault in list_items(member, "/v1/faults"))

    with Subscriber(cluster.client_config_file, credentials) as subscriber:
        with expect_stable_cluster(cluster):
            for tested_member in cluster.members:
                assert tested_member.send_command(make_pool_creation("a", 3)).json["error"]["fault"] == "exception"
                assert tested_member.get("/v1/pools").json["error"]["stage"] == "query"
            wait_until(has_failed_expiry, "the controller's command to fault after commit")
            wait_until(lambda: "module_failing" in get_warning_codes(member), "the health warning")
            subscriber.wait_for_epoch(epoch)
            wait_until(lambda: not subscriber.receive_update(0.1) and not subscriber.is_stale(), "a fresh map")

        for upgraded_member in cluster.members:
            replace_program(upgraded_member, NEW_PROGRAM)
        assert finalize_upgrade(member)["status"] == "applied"
        subscriber.wait_for_epoch(cluster.apply_command(make_pool_creation("a", 3))["epoch"])
    wait_until(lambda: not list_items(member, "/v1/blocklist"), "the controller to retry the expiry")


def test_retry_of_a_finalization_gets_its_result_from_a_member_of_another_release(create_cluster):
    member = create_cluster(member_count=1).members[0]

    def send_finalization(request_id, **fields):
        return member.send_request("POST", "/v1/upgrade/finalize", fields, request_id=request_id)

    replace_program(member, NEW_PROGRAM)
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "the member to offer the module")
    wait_until(lambda: send_finalization("finalize").status == 200, "the finalization")
    result = send_finalization("finalize").json
    wait_until(lambda: send_finalization("rollback", rollback=True).status == 200, "the rollback")
    member.cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": "migrated", "value": "1"})
    replace_program(member, OLD_PROGRAM)
    assert send_finalization("finalize").json == result
    assert send_finalization("rollback", rollback=True).status == 200
    assert send_finalization("finalize", rollback=True).json["error"]["code"] == "request_id_reused"
    assert send_finalization("rollback").json["error"]["code"] == "request_id_reused"


def test_finalization_ends_the_interpreter_warning_of_an_idle_gateway(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    observer, _, erased_member = cluster.members
    for member in cluster.members:
        replace_program(member, NEW_PROGRAM, erase_disk=member is erased_member)
    assert erased_member.send_command(make_pool_creation("volumes", 3)).status == 200

    def has_warning():
        return any(warning["code"] == "module_interpreted" for warning in observer.get_status()["health"])

    wait_until(has_warning, "the warning")
    assert finalize_upgrade(observer)["status"] == "applied"
    wait_until(lambda: not has_warning(), "the end of the warning")
