"""No change of placement fills a daemon, whoever makes it."""

import concurrent.futures
import contextlib
import itertools
import json
import os
import signal
import statistics
import threading
import time

import pytest

from clustermap.peering import has_daemon_flag
from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.load import CommandSender
from harness.modeled_disks import ModeledDisks
from harness.restores import restore_cluster, save_backup
from harness.runbooks import run_runbook
from harness.subscribers import create_daemon, grant_client
from harness.upgrades import transfer_leadership

MARK_OUT = {"type": "daemon.mark_out", "id": 0}


@pytest.fixture(scope="module")
def shared_disks(open_cluster):
    """Its tests leave the map as it was."""
    with open_cluster(member_count=1) as cluster, contextlib.closing(ModeledDisks(cluster)) as disks:
        yield disks


@pytest.fixture
def create_disks(create_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda member_count=1, **options: stack.enter_context(
            contextlib.closing(ModeledDisks(create_cluster(member_count=member_count, **options)))
        )


def assert_refusal(response):
    error = response.json["error"]
    assert (error["code"], error["field"]) == ("unsafe_change", "capacity"), response.json
    assert "% full and exceed move_limit_percent" in error["message"]


def find_warning(disks, code):
    return next((warning for warning in disks.member.get_status()["health"] if warning["code"] == code), None)


def make_batch(*commands):
    return {"type": "batch", "commands": commands}


def list_moves(disks, source_id, target_id):
    return [
        {"type": "override.set", "pool": "a", "pg": pg, "daemons": [target_id if i == source_id else i for i in ids]}
        for pg, ids in enumerate(disks.list_placements())
        if source_id in ids
    ]


@pytest.mark.parametrize(
    "command",
    [
        MARK_OUT,
        {"type": "daemon.reweight", "id": 0, "weight": 0.2},
        {"type": "daemon.reweight", "id": 0, "weight": 4},
        {"type": "daemon.update", "id": 0, "host": "server1"},
        {"type": "pool.update", "name": "a", "device_class": "ssd"},
        make_batch(*({"type": "daemon.reweight", "id": 0, "weight": tenths / 10} for tenths in range(9, 1, -1))),
    ],
)
def test_change_that_fills_a_daemon_needs_force(shared_disks, command):
    member = shared_disks.member
    for target in ("/v1/commands?dry_run=true", "/v1/commands"):
        assert_refusal(member.send_request("POST", target, command))
    assert member.send_request("POST", "/v1/commands?dry_run=true", command | {"force": True}).status == 200


def test_only_the_unforced_commands_of_a_batch_are_judged(shared_disks):
    def preview_with_move(source_id, target_id):
        batch = make_batch(MARK_OUT | {"force": True}, list_moves(shared_disks, source_id, target_id)[0])
        return shared_disks.member.send_request("POST", "/v1/commands?dry_run=true", batch)

    assert preview_with_move(3, 4).status == 200
    assert_refusal(preview_with_move(1, 2))


def test_moves_in_flight_and_concurrent_moves_count(create_disks):
    disks = create_disks()
    disks.is_recovering = False
    moves = list_moves(disks, 1, 0)
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        responses = list(executor.map(disks.cluster.resolve_command, moves))
    refusals = [response for response in responses if response.status != 200]
    for response in refusals:
        assert_refusal(response)
    copy_count = sum(0 in ids for ids in disks.list_placements())
    assert copy_count == int(0.9 * disks.CAPACITY_BYTES / disks.copy_bytes)

    def find_projected_usage():
        """The analysis follows the map with a delay."""
        usage = disks.member.get("/v1/usage").json["daemons"][0]
        return usage if usage["projected_bytes"] == copy_count * disks.copy_bytes else None

    usage = wait_until(find_projected_usage, f"a projection of {copy_count} copies")
    assert usage["used_bytes"] < usage["projected_bytes"]

    assert_refusal(disks.member.send_command(list_moves(disks, 1, 0)[0]))
    disks.cluster.apply_command({"type": "capacity_threshold.set", "move_limit_percent": 95})
    disks.cluster.apply_command(list_moves(disks, 1, 0)[0])


def test_automatic_mark_out_is_held_until_it_fits(create_disks):
    disks = create_disks(settings={"controller": {"down_out_seconds": 1}})
    disks.stop_daemon(0)
    warning = wait_until(lambda: find_warning(disks, "mark_out_held"), "the warning")
    assert "daemons 0 is held back" in warning["message"] and "% full" in warning["message"]
    daemons = disks.list_daemons()
    assert daemons[0]["in"] and not daemons[0]["up"] and not any(daemon.get("full") for daemon in daemons)

    disks.copy_bytes //= 2
    wait_until(lambda: not disks.list_daemons()[0]["in"], "the mark-out")
    wait_until(lambda: not find_warning(disks, "mark_out_held"), "the end of the warning")


def test_split_is_held_until_it_fits(create_disks):
    disks = create_disks()
    thresholds = dict.fromkeys(("nearly_full_percent", "move_limit_percent", "full_percent"), 40)
    disks.cluster.apply_command({"type": "capacity_threshold.set"} | thresholds)
    wait_until(lambda: all(daemon.get("full") for daemon in disks.list_daemons()), "the full flags")
    split = {"type": "pool.update", "name": "a", "pg_count": disks.PG_COUNT + 4}
    assert_refusal(disks.member.send_command(split | {"placement_pg_count": split["pg_count"]}))
    disks.cluster.apply_command(split)
    assert "pools a is held back" in wait_until(lambda: find_warning(disks, "pool_step_held"), "the warning")["message"]
    assert disks.member.get("/v1/pools/a").json["item"]["placement_pg_count"] == disks.PG_COUNT

    disks.cluster.apply_command({"type": "capacity_threshold.set"} | dict.fromkeys(thresholds, 100))
    wait_until(lambda: "placement_pg_count" not in disks.member.get("/v1/pools/a").json["item"], "the end of the split")


def test_new_leader_refuses_before_it_has_reports(create_disks):
    disks = create_disks(member_count=3)
    # Reading the placements would delay the reports. The new size shows that no such read is in progress.
    disks.is_recovering = False
    disks.copy_bytes += 1
    pool_bytes = disks.PG_COUNT * disks.copy_bytes

    def list_pool_bytes():
        return [pool["used_bytes"] for pool in disks.member.get("/v1/usage").json.get("pools", [])]

    wait_until(lambda: list_pool_bytes() == [pool_bytes], "the next reports")
    leader = disks.cluster.wait_for_leader()
    transfer_leadership(next(member for member in disks.cluster.members if member is not leader))
    assert_refusal(disks.cluster.resolve_command(MARK_OUT))


class Version2Disks(ModeledDisks):
    POOL_FIELDS = {"placement_version": 2}


def signal_role(member, role, signal_number):
    for process_id in member.find_process_ids(role):
        os.kill(process_id, signal_number)


def request_leadership(member):
    """Unlike transfer_leadership(), asks no other member, whose gateway may be paused."""
    member.send_request("POST", "/v1/leader/transfer", {"member_id": member.id})
    return member.get_status()["leader_id"] == member.id


def find_fitting_moves(disks):
    """Returns two moves to daemon 0, of which it has the space for only one."""
    moves = list_moves(disks, 1, 0)
    free_count = int(0.9 * disks.CAPACITY_BYTES / disks.copy_bytes) - sum(0 in ids for ids in disks.list_placements())
    disks.cluster.apply_command(make_batch(*moves[2:free_count + 1]))
    return moves[:2]


@pytest.mark.parametrize("trigger", ["nothing", "forced_write", "leader_change"])
def test_delayed_permit_cannot_fill_a_daemon_beside_a_later_one(create_cluster, trigger):
    """The pauses aim at the moment between a permit and its submission. The assertions hold for any other too."""
    cluster = create_cluster(member_count=3)
    with contextlib.closing(Version2Disks(cluster)) as disks, concurrent.futures.ThreadPoolExecutor() as executor:
        disks.is_recovering = False
        first_move, second_move = find_fitting_moves(disks)
        leader = cluster.wait_for_leader()
        paused_member, other_member = sorted(set(cluster.members) - {leader}, key=lambda member: -member.id)
        signal_role(leader, "controller", signal.SIGSTOP)
        try:
            first = executor.submit(paused_member.send_command, first_move, request_id="first")
            time.sleep(0.3)
            signal_role(paused_member, "gateway", signal.SIGSTOP)
            signal_role(leader, "controller", signal.SIGCONT)
            time.sleep(0.3)
            if trigger == "forced_write":
                daemon_ids = [2 if daemon_id == 0 else daemon_id for daemon_id in first_move["daemons"]]
                other_member.send_command(first_move | {"daemons": daemon_ids, "force": True})
            elif trigger == "leader_change":
                wait_until(lambda: request_leadership(other_member), "the transfer")
            other_member.send_command(second_move, request_id="second")
        finally:
            signal_role(leader, "controller", signal.SIGCONT)
            signal_role(paused_member, "gateway", signal.SIGCONT)
        first.result()
        responses = [cluster.resolve_command(first_move, "first"), cluster.resolve_command(second_move, "second")]
        (refusal,) = [response for response in responses if response.status != 200]
        assert refusal.json["error"]["code"] == "unsafe_change"
        assert sum(0 in ids for ids in disks.list_placements()) <= 0.9 * disks.CAPACITY_BYTES / disks.copy_bytes


def test_limit_of_a_down_daemon_outlasts_a_restart_of_all_members(create_disks):
    disks = create_disks()
    cluster = disks.cluster
    disks.is_recovering = False
    disks.stop_daemon(0)
    wait_until(lambda: not disks.list_daemons()[0]["up"], "the stop")
    wait_until(lambda: count_stored_groups(disks) == 4, "the stored sizes")
    disks.close()
    cluster.kill_nodes()
    cluster.start()
    assert_refusal(cluster.resolve_command({"type": "daemon.reweight", "id": 0, "weight": 4}))
    cluster.apply_command({"type": "daemon.reweight", "id": 0, "weight": 1.001})


def count_stored_groups(disks):
    """Nine daemons with one pool have four."""
    return len(list_stored_values(disks))


def test_mark_in_at_a_boot_is_held_until_it_fits(create_cluster):
    cluster = create_cluster(member_count=1)
    with contextlib.closing(Version2Disks(cluster)) as disks:
        wait_until(lambda: count_stored_groups(disks) == 4, "the stored sizes")
        disks.add_daemon(9, host="server0", weight=4)
        warning = wait_until(lambda: find_warning(disks, "mark_in_held"), "the warning")
        assert "daemons 9 is held back, because daemon 9 would be" in warning["message"]
        assert disks.list_daemons()[9]["up"] and not disks.list_daemons()[9]["in"]

        cluster.apply_command({"type": "daemon.reweight", "id": 9, "weight": 1})
        wait_until(lambda: disks.list_daemons()[9]["in"], "the mark-in")
        wait_until(lambda: not find_warning(disks, "mark_in_held"), "the end of the warning")


def list_stored_values(disks):
    """Returns the current values of `usage.store` by name."""
    items = sorted(disks.member.get("/v1/commands?limit=1000").json["items"], key=lambda item: item["log_index"])
    bodies = [json.loads(item["body"]) for item in items if '"usage.store"' in item.get("body", "")]
    return {body["name"]: body["value"] for body in bodies}


def test_mark_in_of_a_small_disk_is_held_although_no_other_can_overfill(create_cluster):
    with contextlib.closing(Version2Disks(create_cluster(member_count=1))) as disks:
        wait_until(lambda: count_stored_groups(disks) == 4, "the stored sizes")
        disks.copy_bytes //= 4
        wait_until(lambda: not list_stored_values(disks)["may_overfill"], "the smaller sizes")
        disks.capacity_bytes[9] = disks.CAPACITY_BYTES // 20
        disks.add_daemon(9, host="server0")
        assert not disks.list_daemons()[9]["in"]
        wait_until(lambda: find_warning(disks, "mark_in_held"), "the warning")


@contextlib.contextmanager
def repeat_forced_reweights(cluster, daemon_ids):
    """Sends them without a pause, on one connection for each daemon."""
    stop_event = threading.Event()

    def send_reweights(daemon_id):
        with CommandSender(cluster, daemon_id, cluster.admin_token) as sender:
            for weight in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.cycle([1.001, 1])):
                sender.resolve_command({"type": "daemon.reweight", "id": daemon_id, "weight": weight, "force": True})

    with concurrent.futures.ThreadPoolExecutor(len(daemon_ids)) as executor:
        futures = [executor.submit(send_reweights, daemon_id) for daemon_id in daemon_ids]
        try:
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_hold_of_placement_ends_with_the_result_of_its_command(create_disks):
    """Forced moves make most permits stale. A hold that lasted its maximum of 2 s would delay each next command."""
    disks = create_disks()
    disks.is_recovering = False
    durations_s = []
    with repeat_forced_reweights(disks.cluster, range(3, 9)):
        for number in range(1, 22):
            start_time = time.monotonic()
            disks.cluster.resolve_command({"type": "daemon.reweight", "id": 0, "weight": 1 + number / 10_000})
            durations_s.append(time.monotonic() - start_time)
    assert statistics.median(durations_s) < 1.5, durations_s


def test_daemons_that_fail_together_are_marked_out_in_one_epoch(create_disks):
    disks = create_disks(settings={"controller": {"down_out_seconds": 1}})
    disks.copy_bytes //= 4
    disks.cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
    for daemon_id in (0, 3, 6):
        disks.stop_daemon(daemon_id)
    wait_until(lambda: sum(not daemon["up"] for daemon in disks.list_daemons()) == 3, "the stops")
    disks.cluster.apply_command({"type": "flag.unset", "flag": "noout", "scope": "cluster"})
    # The third would leave less than 75% of the weight in, so the module rejects a batch with all.
    wait_until(lambda: sum(not daemon["in"] for daemon in disks.list_daemons()) == 2, "two mark-outs")
    assert len({daemon["version"] for daemon in disks.list_daemons() if not daemon["in"]}) == 1


def test_higher_full_percent_clears_the_flag_at_once(create_disks):
    disks = create_disks()
    items = disks.member.get("/v1/usage").json["daemons"]
    percents = [100 * item["used_bytes"] / item["capacity_bytes"] for item in items]
    names = ("nearly_full_percent", "move_limit_percent", "full_percent")
    for full_percent, is_full in (int(max(percents)), True), (int(max(percents)) + 1, False):
        disks.cluster.apply_command({"type": "capacity_threshold.set"} | dict.fromkeys(names, full_percent))
        wait_until(lambda: any(daemon.get("full") for daemon in disks.list_daemons()) == is_full, "the flags")


def test_restoring_generation_answers_like_a_leader_without_reports(create_disks):
    disks = create_disks()
    cluster = disks.cluster
    backup_file = save_backup(cluster, cluster.directory / "backup")
    disks.close()
    restore_cluster(cluster, "--file", backup_file, finishes=False)
    wait_until(lambda: cluster.members[0].get("/v1/usage").status == 200, "an answer of the controller")
    cluster.apply_command({"type": "daemon.reweight", "id": 0, "weight": 1.1})
    refusal = cluster.resolve_command({"type": "daemon.mark_down", "id": 0})
    assert refusal.json["error"]["code"] == "unsafe_change"


def test_runbook_relieves_a_full_daemon_with_a_wrong_weight(create_disks):
    disks = create_disks()
    ctl = Clustermapctl(disks.cluster)
    ctl.run_command("daemon reweight 0 3 --force")
    assert "daemon 0 has weight 3 instead of 1" in wait_until(
        lambda: find_warning(disks, "weight_mismatch"), "the warning"
    )["message"]
    wait_until(lambda: disks.list_daemons()[0].get("full"), "the full flag")

    assert "PROJECTED" in run_runbook(ctl, "filling-cluster", slice(3)).stdout
    assert [item["full_percent"] for item in ctl.get_json("capacity-threshold list")["items"]] == [97]
    ctl.run_command("daemon fill 0 --weight 1 --step 100 --yes")
    run_runbook(ctl, "filling-cluster", slice(3, None))
    codes = ("daemons_full", "daemons_nearly_full", "weight_mismatch", "flag_set")
    wait_until(lambda: not any(find_warning(disks, code) for code in codes), "the end of the warnings")


def test_thresholds_are_validated_exported_and_undone(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))

    def list_limits():
        return [item["move_limit_percent"] for item in ctl.get_json("capacity-threshold list")["items"]]

    assert "exceed full_percent 95" in ctl.run_command("capacity-threshold set --move-limit-percent 96", 4).stderr
    assert "exceed full_percent 87" in ctl.run_command("capacity-threshold set --full-percent 87", 4).stderr
    assert "10 to 100" in ctl.run_command("capacity-threshold set --full-percent 101", 3).stderr
    log_index = ctl.get_json("capacity-threshold set --move-limit-percent 80")["log_index"]
    state = ctl.run_command("export").stdout
    ctl.run_command(f"undo {log_index} --yes")
    assert list_limits() == []
    ctl.run_command("apply - --yes", input_text=state)
    assert list_limits() == [80]
    ctl.run_command("diff -", input_text=state)


def test_library_finds_a_flag_in_each_scope_of_a_daemon(create_cluster):
    cluster = create_cluster(member_count=1)
    for daemon_id in range(3):
        create_daemon(cluster, daemon_id, rack=f"rack{daemon_id}", site=f"site{daemon_id // 2}")
    with contextlib.closing(Subscriber(cluster.client_config_file, grant_client(cluster, "vm"))) as subscriber:
        scopes = {"host:host1": [1], "rack:rack2": [2], "site:site0": [0, 1], "cluster": [0, 1, 2]}
        for scope, expected_ids in scopes.items():
            flag = {"flag": "nobackfill", "scope": scope}
            subscriber.wait_for_epoch(cluster.apply_command({"type": "flag.set"} | flag)["epoch"])
            assert [index for index in range(4) if has_daemon_flag(subscriber, "nobackfill", index)] == expected_ids
            assert not has_daemon_flag(subscriber, "norecover", expected_ids[0])
            cluster.apply_command({"type": "flag.unset"} | flag)
