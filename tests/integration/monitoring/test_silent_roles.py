"""Health, propagation and the checks of cluster operations while a process of a member gives no evidence."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from clustermap.peering import DaemonProcess
from clustermap.subscriber import Credentials, Subscriber
from harness import wait_until
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.signed_hello import hash_name, send_relay_hello
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello
from harness.upgrades import finalize_upgrade, replace_program, transfer_leadership


@contextlib.contextmanager
def pause_process(member, role):
    process_id = member.find_process_ids(role)[0]
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def list_messages(member, *codes):
    return [item["message"] for item in member.get_status()["health"] if item["code"] in codes]


def test_health_names_a_silent_relay_process_gateway_and_controller(create_cluster):
    cluster = create_cluster(member_count=3, settings={"relay": {"process_count": 2}})
    leader = cluster.wait_for_leader()
    first, second = (member for member in cluster.members if member is not leader)
    codes = ("relay_unreachable", "role_silent")
    with pause_process(first, "relay"), pause_process(second, "gateway"), contextlib.ExitStack() as stack:
        for member in cluster.members:
            stack.enter_context(pause_process(member, "controller"))
        wait_until(lambda: len(list_messages(leader, *codes)) == 3, "three warnings")
        assert [message.split(" is silent")[0] for message in list_messages(leader, *codes)] == [
            f"a relay process of member {first.id}", f"the gateway of member {second.id}", "the leader's controller"
        ]
        assert f"member-{first.id}" in [item["name"] for item in leader.get("/v1/propagation").json["slowest"]]
    wait_until(lambda: not any(list_messages(member, *codes) for member in cluster.members), "the end of the warnings")


def test_subscriber_of_a_silent_relay_process_is_not_current_until_it_has_moved(create_cluster):
    cluster = create_cluster(member_count=3, settings={"relay": {"process_count": 1}})
    observer, member, _ = cluster.members
    client = grant_client(cluster, "vm")

    def get_counts():
        propagation = observer.get("/v1/propagation").json
        return propagation["current_count"], propagation["subscriber_count"]

    with contextlib.closing(send_hello(cluster, member.subscriber_port, client)) as connection:
        expect_event(connection, "heartbeat")
        wait_until(lambda: get_counts()[1] == 1, "the subscriber")
        with pause_process(member, "relay"):
            wait_until(lambda: list_messages(observer, "relay_unreachable"), "the warning")
            assert get_counts() == (0, 1)
            assert not observer.get("/v1/sessions").json["complete"]
            with contextlib.closing(send_hello(cluster, observer.subscriber_port, client)):
                wait_until(lambda: get_counts() == (1, 1), "the moved subscriber")


def test_feature_check_waits_for_a_silent_relay_process_until_its_subscribers_have_left(create_cluster):
    cluster = create_cluster(member_count=3, settings={"relay": {"process_count": 1}})
    observer, member, _ = cluster.members

    def require_feature():
        answer = observer.send_command({"type": "feature.require", "feature": "acting_sets"}).json
        return "applied" if answer["status"] == "applied" else answer["error"]["message"]

    def get_check_outcome():
        outcome = require_feature()
        return outcome if outcome == "applied" or "features" in outcome else None

    with pause_process(member, "relay"):
        # The new gateway has never had an answer from the paused process.
        os.kill(observer.find_process_ids("gateway")[0], signal.SIGKILL)
        assert f"a relay process of member {member.id}" in wait_until(get_check_outcome, "the end of the check")
        wait_until(lambda: require_feature() == "applied", "the requirement")


def cut_link(observer, member):
    def get_member_status():
        return next(entry for entry in observer.get_status()["members"] if entry["id"] == member.id)

    key_sha256 = wait_until(lambda: get_member_status()["key_sha256"], "the member's key")
    (observer.directory / "denied_keys.txt").write_text(key_sha256 + "\n")
    wait_until(lambda: not get_member_status()["reachable"], "the end of the followers' connections")


def start_releases(create_cluster, releases):
    """Returns the leader, the observer and another follower. `releases` has `old` or `new` for those and any others."""
    program = PREVIOUS_PROGRAM if "old" in releases else "clustermapd"
    cluster = create_cluster(program, member_count=len(releases.split()))
    for member, release in zip(cluster.members, releases.split()):
        if "old" in releases and release == "new":
            replace_program(member, "clustermapd")
    transfer_leadership(cluster.members[0])
    return cluster.members[:3]


CONNECTED_RELEASES = [
    "new new new",
    *(
        pytest.param(releases, marks=requires_release)
        for releases in ("new new old", "old new old", "new old new", "old new new", "new old new old")
    ),
]
REQUIREMENT = {"type": "feature.require", "feature": "acting_sets"}


@contextlib.contextmanager
def connect_client_behind_cut_link(leader, observer, member):
    cluster = leader.cluster
    with contextlib.closing(send_hello(cluster, member.subscriber_port, grant_client(cluster, "vm"), features=0)):
        wait_until(lambda: leader.get("/v1/sessions?client=vm").json["items"], "the session")
        cut_link(observer, member)
        yield


@pytest.mark.parametrize("releases", CONNECTED_RELEASES)
def test_feature_check_asks_a_member_that_only_the_leader_reaches(create_cluster, releases):
    leader, observer, member = start_releases(create_cluster, releases)
    with connect_client_behind_cut_link(leader, observer, member):
        answer = observer.send_command(REQUIREMENT).json
        assert (answer["status"], answer["error"]["retryable"]) == ("refused", False)
        assert "vm" in answer["error"]["message"]


@requires_release
def test_feature_check_passes_a_failed_member_under_an_old_leader(create_cluster):
    _, observer, member = start_releases(create_cluster, "old new old")
    member.kill()
    wait_until(lambda: observer.send_command(REQUIREMENT).status == 200, "the requirement")


@pytest.mark.parametrize("releases", CONNECTED_RELEASES)
def test_barrier_counts_the_daemons_of_a_member_that_only_the_leader_reaches(create_cluster, releases):
    leader, observer, member = start_releases(create_cluster, releases)
    cluster = leader.cluster
    credentials = Credentials(create_daemon(cluster, 0).private_key, daemon_id=0)
    addresses = [("127.0.0.1", member.subscriber_port)]
    with Subscriber(cluster.client_config_file, credentials, addresses=addresses) as subscriber:

        def receive_updates_until(condition, description):
            def receive_and_check():
                subscriber.receive_update(0.05)
                return condition()

            wait_until(receive_and_check, description)

        DaemonProcess(subscriber).start_boot(["198.51.100.1:6800"])
        receive_updates_until(lambda: leader.get("/v1/daemons?up=true").json["items"], "the boot")
        with ThreadPoolExecutor() as executor:
            cut = executor.submit(cut_link, observer, member)
            receive_updates_until(cut.done, "the cut link")
            cut.result()
            epoch = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})["epoch"]
            barrier = executor.submit(observer.get, f"/v1/barrier?epoch={epoch}&timeout_ms=8000")
            receive_updates_until(barrier.done, "the barrier's answer")
        assert leader.get("/v1/daemons?up=true").json["items"]
        assert barrier.result().status == 200


def test_finalization_after_a_gateways_restart_is_refused_for_an_outdated_relay(create_cluster):
    cluster = create_cluster(member_count=1)
    member, relay = cluster.members[0], cluster.add_relay("edge")
    replace_program(member, "clustermapd-next")

    def connect_as_relay():
        connection = send_relay_hello(cluster, member.subscriber_port, "edge", relay.directory / "identity.pem")
        return connection.close() if connection.receive_event().HasField("disconnect") else connection

    with contextlib.closing(wait_until(connect_as_relay, "the admission")) as connection:

        def report_and_finalize():
            status = {"name_hash": hash_name("edge"), "certificate_day_count": 1000}
            connection.send_request(report={"fleet_status": {"relays": [status]}})
            answer = finalize_upgrade(member)
            return not answer.get("error", {}).get("retryable") and answer

        os.kill(member.find_process_ids("gateway")[0], signal.SIGKILL)
        answer = wait_until(report_and_finalize, "a final answer")
    assert answer["status"] == "refused" and "relay edge runs an earlier release" in answer["error"]["message"]


def test_finalization_waits_for_a_silent_relay_process(create_cluster):
    (member,) = create_cluster(member_count=1).members
    replace_program(member, "clustermapd-next")
    with pause_process(member, "relay"):
        answer = finalize_upgrade(member)
        assert answer["status"] == "refused" and answer["error"]["code"] == "unavailable"
    assert finalize_upgrade(member)["status"] == "applied"


def test_restarted_relay_process_ignores_a_process_count_that_was_raised_for_the_next_start(create_cluster):
    (member,) = create_cluster(member_count=1, settings={"relay": {"process_count": 1}}).members
    replace_program(member, "clustermapd-next")
    member.write_settings({"relay": {"process_count": 2}})
    (process_id,) = wait_until(lambda: member.find_process_ids("relay"), "the relay process")
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: set(member.find_process_ids("relay")) - {process_id}, "the restart of the relay process")
    wait_until(lambda: finalize_upgrade(member)["status"] == "applied", "the finalization")
    wait_until(lambda: not list_messages(member, "relay_unreachable"), "the end of the warning")


def test_budget_is_not_raised_while_a_members_limits_are_unknown(create_cluster):
    cluster = create_cluster(member_count=3)
    member, _, stopped_member = cluster.members

    def set_budget(max_records):
        return member.send_request("POST", "/v1/budget", {"max_records": max_records}).json

    stopped_member.terminate()
    member.terminate()
    member.start()
    cluster.wait_for_leader()
    assert set_budget(10_000)["status"] == "applied"
    answer = set_budget(20_000)
    assert answer["status"] == "refused" and "member 3 has not reported its memory limits" in answer["error"]["message"]
    stopped_member.start()
    cluster.wait_for_leader()
    assert set_budget(20_000)["status"] == "applied"
