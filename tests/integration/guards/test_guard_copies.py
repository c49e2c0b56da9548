"""A guard counts a copy only with current evidence for it, and still passes safe work."""

import concurrent.futures
import contextlib
import threading
import time

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.reporting_fleet import ReportingFleet, get_outcome, make_command, pause_process


@pytest.fixture
def create_fleet(create_cluster):
    with contextlib.ExitStack() as stack:

        def start_fleet(member_count=1):
            return stack.enter_context(contextlib.closing(ReportingFleet(create_cluster(member_count=member_count))))

        yield start_fleet


@pytest.fixture
def fleet(create_fleet):
    return create_fleet()


def send_batch(member, verb, daemon_ids):
    commands = [make_command(verb, daemon_id) for daemon_id in daemon_ids]
    return get_outcome(member.send_command({"type": "batch", "commands": commands}, timeout_s=120))


def set_override(fleet, daemon_ids, pool="a"):
    fleet.cluster.apply_command({"type": "override.set", "pool": pool, "pg": 0, "daemons": daemon_ids})


def get_usage(fleet, index=0):
    return fleet.leader.get("/v1/usage").json["pools"][index]


def is_safe(fleet, query):
    return fleet.leader.get(f"/v1/safe-to-stop?{query}&consistency=linearizable").json["is_safe"]


def set_classes(fleet, daemon_ids, device_class):
    commands = [make_command("update", daemon_id, device_class=device_class) for daemon_id in daemon_ids]
    fleet.cluster.apply_command({"type": "batch", "commands": commands, "force": True})


@pytest.mark.parametrize("has_reports", [False, True])
@pytest.mark.parametrize("moved_record", ["pool", "daemon"])
def test_pool_that_has_left_its_daemons_blocks_their_erasure(fleet, moved_record, has_reports):
    set_classes(fleet, range(3), "hdd")
    fleet.cluster.apply_command({"type": "pool.update", "name": "a", "device_class": "hdd"})
    if has_reports:
        fleet.start_recorded_reports()
    if moved_record == "pool":
        fleet.cluster.apply_command({"type": "pool.update", "name": "a", "device_class": "ssd", "force": True})
    else:
        set_classes(fleet, range(3), "ssd")
    assert send_batch(fleet.leader, "replace", range(3)) == "unsafe_change"
    usage = get_usage(fleet)
    assert (usage["unreported_pg_count"], usage["unplaced_pg_count"]) == (1, 0)


@pytest.mark.parametrize("moved_record", ["pool", "daemon"])
def test_class_that_is_dropped_from_the_former_classes_still_blocks_an_erasure(fleet, moved_record):
    fleet.cluster.apply_command({"type": "pool.delete", "name": "a", "confirm": "a"})
    set_classes(fleet, range(3), "hdd")
    fleet.cluster.apply_command({"type": "pool.create", "name": "b", "pg_count": 1, "size": 3, "device_class": "hdd"})
    for device_class in (f"class{index}" for index in range(17)):
        if moved_record == "pool":
            command = {"type": "pool.update", "name": "b", "device_class": device_class, "force": True}
            fleet.cluster.apply_command(command)
        else:
            set_classes(fleet, range(3), device_class)
    assert send_batch(fleet.leader, "replace", range(3)) == "unsafe_change"
    usage = get_usage(fleet)
    assert (usage["unreported_pg_count"], usage["unplaced_pg_count"]) == (1, 0)


def test_corrected_class_of_a_new_pool_blocks_nothing(fleet):
    fleet.cluster.apply_command({"type": "pool.create", "name": "b", "pg_count": 8, "size": 3, "device_class": "nvem"})
    fleet.cluster.apply_command({"type": "pool.update", "name": "b", "device_class": "nvme", "force": True})
    fleet.start_recorded_reports()
    assert send_batch(fleet.leader, "replace", [5]) == "applied"


def test_report_does_not_count_after_its_pg_has_left_and_returned(fleet):
    fleet.start_recorded_reports()
    fleet.report_epoch = fleet.leader.get_status()["epoch"]
    set_override(fleet, [3, 4, 5])
    wait_until(lambda: not get_usage(fleet)["clean_pg_count"], "the analysis of the new placement")
    set_override(fleet, [0, 1, 2])
    assert send_batch(fleet.leader, "replace", [3, 4, 5]) == "unsafe_change"
    assert send_batch(fleet.leader, "mark_down", [0]) == "unsafe_change"
    assert get_usage(fleet)["clean_pg_count"] == 0
    assert send_batch(fleet.leader, "replace", [7]) == "applied"
    fleet.report_epoch = None
    wait_until(lambda: get_usage(fleet)["clean_pg_count"], "a report of the new interval")
    assert send_batch(fleet.leader, "replace", [3, 4, 5]) == "applied"


def test_erasure_shard_counts_only_at_the_index_at_which_it_was_reported(fleet):
    fleet.cluster.apply_command({"type": "pool.create", "name": "b", "pg_count": 1, "erasure": {"k": 2, "m": 2}})
    set_override(fleet, [4, 5, 6, 7], "b")
    fleet.pgs = [*fleet.pgs, {"pool_id": 2, "state": "CLEAN", "complete_daemon_ids": [4, 5, 6, 7]}]
    fleet.start_recorded_reports()
    wait_until(lambda: is_safe(fleet, "daemons=5"), "the reports")
    fleet.report_epoch = fleet.leader.get_status()["epoch"]
    set_override(fleet, [4, 5, 7, 6], "b")
    assert send_batch(fleet.leader, "mark_down", [5]) == "unsafe_change"


def test_erasure_is_checked_again_after_a_pg_has_moved_onto_its_daemons(create_fleet):
    fleet = create_fleet(member_count=3)
    fleet.start_recorded_reports()
    paused_member = fleet.followers[0]
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as gateway_pause:
        with pause_process(fleet.leader, "controller"):
            outcome = executor.submit(send_batch, paused_member, "replace", [3, 4, 5])
            # Lets the query reach the controller, and then its answer the gateway. Other timings only make the test
            # less sensitive.
            time.sleep(0.2)
            gateway_pause.enter_context(pause_process(paused_member, "gateway"))
        time.sleep(0.2)
        override = {"type": "override.set", "pool": "a", "pg": 0, "daemons": [3, 4, 5]}
        override_index = fleet.leader.send_command(override).json["log_index"]
        gateway_pause.close()
    assert outcome.result() != "applied" or fleet.list_daemons()[3]["version"] < override_index


def test_guarded_commands_pass_between_reweights(fleet):
    fleet.start_recorded_reports()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        outcomes = executor.submit(lambda: [send_batch(fleet.leader, verb, [0]) for verb in ("mark_down", "replace")])
        while concurrent.futures.wait([outcomes], 0.05).not_done:
            fleet.cluster.apply_command(make_command("reweight", 9, weight=1 + time.monotonic() % 1))
    assert outcomes.result() == ["applied"] * 2


@pytest.mark.parametrize("has_reports", [False, True])
def test_guarded_commands_pass_while_placement_changes_without_pause(create_fleet, has_reports):
    fleet = create_fleet(member_count=3)
    commands = [{"type": "pool.update", "name": "a", "min_size": 3}]
    commands += [make_command("mark_down", 3), make_command("replace", 4)]
    if has_reports:
        fleet.start_recorded_reports()
        commands.append({"type": "maintenance.enter", "scope": "rack:rack5"})
    is_finished = threading.Event()
    reweight_outcomes = []

    def send_reweights(daemon_id):
        while not is_finished.is_set():
            command = make_command("reweight", daemon_id, weight=1 + time.monotonic() % 1)
            reweight_outcomes.append(get_outcome(fleet.leader.send_command(command)))

    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(is_finished.set)
        senders = [executor.submit(send_reweights, daemon_id) for daemon_id in range(8, 12)]
        wait_until(lambda: len(reweight_outcomes) >= 20, "the first reweights")
        outcomes = [get_outcome(fleet.followers[0].send_command(command, timeout_s=120)) for command in commands]
    assert [sender.exception() for sender in senders] == [None] * len(senders)
    assert outcomes == ["applied"] * len(commands)
    assert set(reweight_outcomes) == {"applied"}


def test_failed_daemons_that_stay_up_are_no_copies(fleet):
    fleet.start_recorded_reports()
    fleet.cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
    targets = [daemon for daemon in fleet.list_daemons() if daemon["id"] in (1, 2)]

    def send_failure_reports(is_withdrawn=False):
        for reporter_id in range(3, 12):
            for target in targets:
                report = {"target_id": target["id"], "target_up_from_epoch": target["up_from_epoch"]}
                fleet.send_notice(reporter_id, failure_report=report | {"withdrawn": is_withdrawn})
        time.sleep(0.2)  # A relay limits the rate of notices.

    wait_until(lambda: send_failure_reports() or not get_usage(fleet)["clean_pg_count"], "the end of the clean state")
    send_failure_reports()
    assert "daemon 1 and 1 more: up, but" in Clustermapctl(fleet.cluster).run_command("safe-to-stop 0", 9).stdout
    assert not is_safe(fleet, "daemons=0&erase")
    assert send_batch(fleet.leader, "replace", [0]) == "unsafe_change"
    wait_until(lambda: send_failure_reports(True) or is_safe(fleet, "daemons=0&erase"), "the withdrawals")


def test_silent_daemons_are_no_copies(fleet):
    fleet.start_recorded_reports()
    fleet.silent_ids = {1, 2}
    wait_until(lambda: not is_safe(fleet, "daemons=0&erase"), "a missed beacon")
    assert send_batch(fleet.leader, "replace", [0]) == "unsafe_change"


@pytest.mark.parametrize("verb", ["mark_down", "replace"])
def test_min_size_is_kept_without_reports(fleet, verb):
    outcomes = [send_batch(fleet.leader, verb, daemon_ids) for daemon_ids in ([0, 1], [0, 5], [1])]
    assert outcomes == ["unsafe_change", "applied", "unsafe_change"]


def test_higher_min_size_needs_as_many_up_daemons(fleet):
    update = {"type": "pool.update", "name": "a", "min_size": 3}
    assert fleet.leader.send_request("POST", "/v1/commands?dry_run=true", update).status == 200
    fleet.cluster.apply_command(make_command("mark_down", 2))
    assert get_outcome(fleet.leader.send_command(update)) == "unsafe_change"
    set_override(fleet, [0, 1, 3])
    assert get_outcome(fleet.leader.send_command(update)) == "applied"


def test_inactive_pg_keeps_its_pool_full(fleet):
    fleet.cluster.apply_command({"type": "pool.update", "name": "a", "quota_bytes": 100})
    clean_pg = fleet.pgs[0]
    fleet.pgs = [clean_pg | {"byte_count": 100}]
    fleet.start_recorded_reports()
    wait_until(lambda: get_usage(fleet)["full"], "the pool's flag")
    fleet.pgs = [{"pool_id": 1, "state": "INACTIVE"}]
    wait_until(lambda: get_usage(fleet)["inactive_pg_count"], "the inactive PG")
    # The controller changes the flags of daemons and of pools in one batch.
    fleet.used_bytes = 1
    wait_until(lambda: all(daemon.get("full") for daemon in fleet.list_daemons()), "the daemons' flags")
    assert fleet.leader.get("/v1/pools/a?consistency=linearizable").json["item"].get("full")
    fleet.pgs = [clean_pg]
    wait_until(lambda: not get_usage(fleet)["full"], "the end of the pool's flag")


def enter_maintenance(fleet, daemon_id):
    return get_outcome(fleet.leader.send_command({"type": "maintenance.enter", "scope": f"host:host{daemon_id}"}))


def shut_down_daemons(fleet, daemon_ids):
    for daemon_id in daemon_ids:
        fleet.send_notice(daemon_id, shutdown=True)
    wait_until(lambda: fleet.list_down_ids() == daemon_ids, "the shutdowns")


def test_maintenance_of_a_down_daemon_is_checked_for_the_time_after_its_boot(fleet):
    fleet.start_recorded_reports()
    assert enter_maintenance(fleet, 1) == "applied"
    shut_down_daemons(fleet, [2, 5])
    assert [enter_maintenance(fleet, daemon_id) for daemon_id in (2, 5)] == ["unsafe_change", "applied"]
    fleet.cluster.apply_command({"type": "maintenance.exit", "scope": "host:host1"})
    assert enter_maintenance(fleet, 2) == "applied"


@pytest.mark.parametrize("are_down", [False, True])
def test_override_leaves_min_size_daemons_up_and_outside_a_maintenance(fleet, are_down):
    fleet.start_recorded_reports()
    if are_down:
        shut_down_daemons(fleet, [1, 5])
    else:
        assert [enter_maintenance(fleet, daemon_id) for daemon_id in (1, 5)] == ["applied"] * 2
    command = {"type": "override.set", "pool": "a", "pg": 0, "daemons": [0, 1, 5]}
    assert get_outcome(fleet.leader.send_command(command)) == "unsafe_change"
    set_override(fleet, [0, 2, 5])


def test_removal_of_an_override_leaves_min_size_daemons_outside_a_maintenance(fleet):
    removal = {"type": "override.remove", "pool": "a", "pg": 0}
    fleet.cluster.apply_command(removal)
    computed_ids = fleet.leader.get("/v1/placement?pool=a&pg=0&consistency=linearizable").json["daemons"]
    other_ids = [daemon_id for daemon_id in range(12) if daemon_id not in computed_ids][:3]
    set_override(fleet, other_ids)
    for daemon_id in computed_ids[:2]:
        fleet.cluster.apply_command({"type": "maintenance.enter", "scope": f"host:host{daemon_id}", "force": True})
    assert get_outcome(fleet.leader.send_command(removal)) == "unsafe_change"
    fleet.cluster.apply_command({"type": "maintenance.exit", "scope": f"host:host{computed_ids[0]}"})
    assert get_outcome(fleet.leader.send_command(removal)) == "applied"


def pin_wide_pool(fleet):
    """The pool "wide" has four shards and three hosts. Returns a function that lists the daemons of its PG 0."""
    commands = [make_command("update", daemon_id, host=f"host{daemon_id % 3}") for daemon_id in range(3, 12)]
    commands += [
        {"type": "pool.create", "name": "wide", "pg_count": 1, "erasure": {"k": 2, "m": 2}, "placement_version": 2},
        {"type": "override.set", "pool": "wide", "pg": 0, "daemons": [0, 1, 2, 3], "pinned": True},
    ]
    fleet.cluster.apply_command({"type": "batch", "commands": [command | {"force": True} for command in commands]})
    return lambda: fleet.leader.get("/v1/placement?pool=wide&pg=0&consistency=linearizable").json["daemons"]


@pytest.mark.parametrize(
    "command",
    [
        {"type": "override.remove", "pool": "wide", "pg": 0},
        {"type": "override.set", "pool": "wide", "pg": 0, "daemons": [0, 1, 2, -1]},
        {"type": "pool.update", "name": "wide", "pg_count": 2},
    ],
    ids=lambda command: command["type"],
)
def test_pg_leaves_no_pin_that_placement_cannot_complete(fleet, command):
    pin_wide_pool(fleet)
    assert get_outcome(fleet.leader.send_command(command)) == "unsafe_change"
    fleet.cluster.apply_command(make_command("update", 11, host="host11", force=True))
    assert get_outcome(fleet.leader.send_command(command)) == "applied"


@mark_known_issue("T21", "placement replaces a pinned daemon only within the pool's rule")
def test_shard_of_a_failed_daemon_gets_another_in_a_pool_with_too_few_hosts(fleet):
    list_daemon_ids = pin_wide_pool(fleet)
    shut_down_daemons(fleet, [3])
    fleet.cluster.apply_command(make_command("mark_out", 3))
    check_promise(is_reached_within(lambda: None not in list_daemon_ids(), 3), "a shard has no daemon")


@mark_known_issue("A36", "daemons do not report which removed snapshots they have trimmed")
def test_purge_keeps_a_removal_that_a_down_daemon_has_missed(fleet):
    fleet.start_recorded_reports()
    shut_down_daemons(fleet, [2])
    (snapshot_id,) = fleet.cluster.apply_command({"type": "snapshot.allocate", "pool": "a"})["snapshot_ids"]
    ctl = Clustermapctl(fleet.cluster)
    version = ctl.get_json(f"snapshot remove a {snapshot_id} --yes")["log_index"]
    ctl.start_process(f"snapshot purge a {version} --yes").communicate()
    check_promise(ctl.get_json("removed-snapshot list --pool a")["items"] != [], "the removal is purged")
