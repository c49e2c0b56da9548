"""A guarded command is judged on the map that it produces, and the log checks that the verdict still holds."""

import concurrent.futures
import contextlib
import time

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.reporting_fleet import ReportingFleet, get_outcome, make_command, pause_process
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello
from harness.upgrades import get_warning_codes, transfer_leadership


@pytest.fixture
def fleet(create_cluster):
    with contextlib.closing(ReportingFleet(create_cluster(member_count=3))) as fleet:
        yield fleet


def test_batch_is_judged_on_the_map_that_it_produces(fleet):
    fleet.start_recorded_reports()
    outcomes = []
    for change in (
        make_command("mark_out", 1),
        make_command("reweight", 1, weight=0),
        {"type": "override.set", "pool": "a", "pg": 0, "daemons": [0, 3, 2]},
        {"type": "pool.update", "name": "a", "min_size": 3},
        make_command("mark_down", 1, force=True),
    ):
        batch = {"type": "batch", "commands": [change, make_command("mark_down", 0)]}
        outcomes.append(get_outcome(fleet.leader.send_request("POST", "/v1/commands?dry_run=true", batch)))
    assert outcomes == ["unsafe_change"] * 5
    assert get_outcome(fleet.leader.send_command(batch)) == "unsafe_change"
    batch["commands"][0] = make_command("mark_out", 5)
    assert get_outcome(fleet.leader.send_command(batch)) == "applied"


@pytest.mark.parametrize("is_forced", [False, True])
def test_paused_gateway_does_not_erase_a_second_copy(fleet, is_forced):
    fleet.start_recorded_reports()
    paused_member, other_member = fleet.followers
    with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as gateway_pause:
        with pause_process(fleet.leader, "controller"):
            response = executor.submit(paused_member.send_command, make_command("replace", 0), timeout_s=120)
            # Lets the query reach the controller, and then its answer the gateway. Other timings only make the test
            # less sensitive.
            time.sleep(0.2)
            gateway_pause.enter_context(pause_process(paused_member, "gateway"))
        time.sleep(0.2)
        command = make_command("replace", 1, force=is_forced)
        wait_until(lambda: get_outcome(other_member.send_command(command)) == "applied", "the second replacement", 60)
    assert get_outcome(response.result()) != "applied"
    assert fleet.list_down_ids() == [1]


def test_concurrent_commands_that_are_safe_together_are_all_applied(fleet):
    fleet.start_recorded_reports()
    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        # All are judged before the first is applied, so the log finds the evidence of the others stale.
        with pause_process(fleet.leader, "controller"):
            responses = [
                executor.submit(member.send_command, make_command("replace", daemon_id), request_id=str(daemon_id))
                for member, daemon_id in zip(fleet.cluster.members, (0, 5, 6))
            ]
            time.sleep(0.2)
    assert [get_outcome(response.result()) for response in responses] == ["applied"] * 3
    assert fleet.list_down_ids() == [0, 5, 6]
    assert not any("error" in item for item in fleet.leader.get("/v1/commands?principal=admin").json["items"])


def test_only_one_of_concurrent_maintenances_starts_and_it_is_no_failure(fleet):
    fleet.start_recorded_reports()
    ctl = Clustermapctl(fleet.cluster)
    # Every check waits for the controller, so that none sees the flag of another.
    with pause_process(fleet.leader, "controller"):
        processes = [ctl.start_process(f"maintenance enter --rack rack{index}") for index in range(3)]
        time.sleep(1.5)
    exit_codes = [process.wait() for process in processes]
    assert sorted(exit_codes) == [0, 9, 9]
    index = exit_codes.index(0)
    error = fleet.leader.send_command(make_command("mark_down", (index + 1) % 3)).json["error"]
    assert f"rack:rack{index} is in maintenance" in error["message"]

    fleet.cluster.apply_command(make_command("mark_down", index))
    assert "maintenance" in get_warning_codes(fleet.leader)
    metrics = fleet.leader.get("/metrics").body.decode()
    assert f'clustermap_daemons{{rack="rack{index}",state="down_maintenance"}} 1' in metrics
    assert f'clustermap_daemons{{rack="rack{index}",state="down_in"}} 0' in metrics


def test_second_replacement_just_after_the_first_reports_is_refused(fleet):
    fleet.start_reports()
    outcomes = [get_outcome(fleet.leader.send_command(make_command("replace", daemon_id))) for daemon_id in (0, 1)]
    assert outcomes == ["applied", "unsafe_change"]


def test_replacement_on_old_reports_permits_no_erasure(fleet):
    """As after an outage in which the other copies were lost, the primary has not yet seen the tombstone."""
    fleet.start_recorded_reports()
    fleet.report_epoch = fleet.leader.get_status()["epoch"]
    wait_until(lambda: get_outcome(fleet.leader.send_command(make_command("replace", 2))) == "applied", "the guard")
    release = make_command("release_disk", 2)
    assert "from a map with the tombstone" in fleet.leader.send_command(release).json["error"]["message"]
    fleet.pgs = [fleet.pgs[0] | {"state": "INACTIVE", "complete_daemon_ids": []}]
    fleet.report_epoch = None
    wait_until(lambda: "not active" in fleet.leader.send_command(release).json["error"]["message"], "the next report")
    fleet.pgs = [fleet.pgs[0] | {"state": "DEGRADED", "complete_daemon_ids": [0, 1]}]
    wait_until(lambda: get_outcome(fleet.leader.send_command(release)) == "applied", "the release")


def test_last_copies_of_daemons_that_never_reported_are_not_removed(fleet):
    fleet.cluster.apply_command(make_command("replace", 5))
    for daemon_id in range(3):
        fleet.cluster.apply_command(make_command("mark_down", daemon_id, force=True))
        fleet.cluster.apply_command(make_command("reweight", daemon_id, weight=0))
        fleet.cluster.apply_command(make_command("mark_out", daemon_id))
    for command in (make_command("remove", 0), make_command("replace", 1)):
        assert get_outcome(fleet.leader.send_command(command)) == "unsafe_change"


def test_pool_whose_class_has_no_daemon_blocks_nothing(fleet):
    fleet.cluster.apply_command({"type": "pool.create", "name": "b", "pg_count": 8, "size": 3, "device_class": "nvme"})
    fleet.start_recorded_reports()
    assert get_outcome(fleet.leader.send_command(make_command("replace", 5))) == "applied"
    pool = fleet.leader.get("/v1/usage").json["pools"][1]
    assert (pool["unreported_pg_count"], pool["unplaced_pg_count"]) == (0, 8)


def test_readers_of_the_usage_do_not_displace_a_command(fleet):
    fleet.start_recorded_reports()
    member = fleet.followers[0]
    with concurrent.futures.ThreadPoolExecutor(81) as executor:
        with pause_process(fleet.leader, "controller"):
            reads = [executor.submit(member.get, "/v1/usage") for _ in range(80)]
            assert next(concurrent.futures.as_completed(reads)).result().status == 429
            response = executor.submit(member.send_command, make_command("mark_down", 0))
            time.sleep(0.2)
        assert get_outcome(response.result()) == "applied"


def test_first_command_after_a_leader_change_is_applied(fleet):
    fleet.start_recorded_reports()
    transfer_leadership(fleet.followers[0])
    assert get_outcome(fleet.followers[0].send_command(make_command("mark_down", 0))) == "applied"


def list_required_features(fleet):
    return [item["feature"] for item in fleet.leader.get("/v1/features?consistency=linearizable").json["items"]]


@pytest.fixture
def old_subscribers(fleet):
    """Daemon 12 is the only one without features, and a client without them is connected."""
    cluster, port = fleet.cluster, fleet.leader.subscriber_port
    with contextlib.ExitStack() as stack:
        daemon, client = (
            stack.enter_context(contextlib.closing(send_hello(cluster, port, credentials, features=0)))
            for credentials in (create_daemon(cluster, 12), grant_client(cluster, "old-vm"))
        )
        expect_event(daemon, "heartbeat")
        expect_event(client, "heartbeat")
        boot = {"addresses": ["192.0.2.1:6800"]}
        wait_until(lambda: daemon.send_request(notice={"boot": boot}) or not fleet.list_down_ids(), "the boot")
        cluster.wait_for_convergence()
        yield


def test_assignment_that_is_retried_during_the_last_old_daemons_stop_checks_the_subscribers(fleet, old_subscribers):
    outcomes = []

    def repeat_assignment():
        while not {"applied", "unsafe_change"} & set(outcomes):
            command = {"type": "client.assign", "name": "old-vm", "instance_ids": ["1"]}
            outcomes.append(get_outcome(fleet.followers[0].send_command(command)))

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        tasks = [executor.submit(repeat_assignment) for _ in range(8)]
        wait_until(lambda: outcomes.count("failed_precondition") >= 16, "the rejections")
        fleet.cluster.apply_command(make_command("mark_down", 12, force=True))
    assert not any(task.exception() for task in tasks) and "applied" not in outcomes
    assert list_required_features(fleet) == ["placement_v2"]


def test_first_split_on_a_lagging_member_checks_the_subscribers(fleet, old_subscribers):
    lagging_member = fleet.followers[0]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        with pause_process(lagging_member, "replica"):
            assert get_outcome(fleet.leader.send_command(make_command("mark_down", 12, force=True))) == "applied"
            response = executor.submit(lagging_member.send_command, {"type": "pool.update", "name": "a", "pg_count": 2})
            # Lets the dry run see the old records. A slower one only makes the test less sensitive.
            time.sleep(0.2)
    assert get_outcome(response.result()) != "applied"
    assert list_required_features(fleet) == ["placement_v2"]
