"""A record that the members' canaries pass, and that an agent or a library of another release fails on."""

import itertools
import os
import resource
import shutil
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

from harness import wait_until
from harness.agents import Host
from harness.poison import list_helper_ids
from harness.pools import create_pool, delete_pool, get_pool_id
from harness.subscribers import create_daemon

READER = "agent-reader-faults"
# The library connects directly within 2 s of its agent's exit.
FALLBACK_TIMEOUT_S = 3


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield cluster


@pytest.fixture
def host(cluster):
    with Host(cluster, uuid.uuid4().hex, "clustermapd-faults") as host:
        host.grant_client("vm")
        yield host


def start_direct_reader(host, program=READER, **options):
    return host.start_reader(program=program, socket_path=host.agent.directory / "absent", **options)


def fetch_result(reader, method, **arguments):
    return wait_until(lambda: reader.call_method(method, **arguments), f"the result of {method}")


def count_page_faults_of_children(reader):
    return int(Path(f"/proc/{reader.process.pid}/stat").read_text().split()[10])


def expect_crash(start_reader):
    with pytest.raises((AssertionError, BrokenPipeError), match="status -6|Broken pipe"):
        assert start_reader().process.wait(60) != -signal.SIGABRT, "status -6"


@pytest.mark.parametrize("kind", ["abort", "stray_write", "deep_recursion"])
def test_the_newest_map_ends_neither_a_running_nor_a_restarted_application(cluster, host, tmp_path, kind):
    host.agent.stop()
    poison = f"inject.index.{kind}"
    options = {"client_name": "vm", "cache_directory": tmp_path}
    first_epoch = create_pool(cluster, f"data-{kind}")
    with start_direct_reader(host, **options) as reader:
        reader.wait_for_epoch(first_epoch)
        wait_until(lambda: (tmp_path / cluster.cluster_id / "snapshot").exists(), "the cache's snapshot")
        create_pool(cluster, poison)
        reader.wait_for_status(error="index_failed", is_stale=True)
        assert reader.get_epoch() == first_epoch
    readers = [start_direct_reader(host, **options), start_direct_reader(host, client_name="vm")]
    for reader in readers:
        reader.wait_for_status(error="index_failed", is_stale=True)
    assert [reader.get_epoch() for reader in readers] == [first_epoch, 0]

    epoch = delete_pool(cluster, poison)
    pg_range = {"pool_id": get_pool_id(cluster, f"data-{kind}"), "first_epoch": first_epoch, "last_epoch": epoch}
    for reader in readers:
        reader.wait_for_epoch(epoch)
        reader.wait_for_status(error="ok", is_stale=False)
        assert fetch_result(reader, "fetch_past_intervals", **pg_range) == [first_epoch]


def test_a_library_takes_the_whole_map_if_only_its_delta_fails_and_replaces_a_killed_helper(cluster, host):
    host.agent.stop()
    reader = start_direct_reader(host, client_name="vm")
    create_daemon(cluster, 8, host="inject.replacement.abort")
    reader.wait_for_epoch(create_pool(cluster, "before-the-kill"))
    (helper_id,) = list_helper_ids(reader.process)
    os.kill(helper_id, signal.SIGKILL)
    wait_until(lambda: "Z (zombie)" in Path(f"/proc/{helper_id}/status").read_text(), "the helper's exit")
    reader.wait_for_epoch(cluster.apply_command({"type": "daemon.remove", "id": 8, "force": True})["epoch"])
    reader.wait_for_status(error="ok", is_stale=False)


@pytest.mark.parametrize("has_helper", [True, False])
def test_a_cached_map_ends_an_application_only_without_a_helper_and_once(
    cluster, host, tmp_path, monkeypatch, has_helper
):
    host.agent.stop()
    options = {"client_name": "vm", "cache_directory": tmp_path}
    epoch = create_pool(cluster, "inject.index.abort")
    with start_direct_reader(host, program="agent-reader", **options) as reader:
        reader.wait_for_epoch(epoch)
        wait_until(lambda: (tmp_path / cluster.cluster_id / "snapshot").exists(), "the cache's snapshot")
    if has_helper:
        with start_direct_reader(host, **options) as reader:
            reader.wait_for_status(error="index_failed", is_stale=True)
    else:
        monkeypatch.setenv("CLUSTERMAP_TRIAL_PROGRAM", "")
        expect_crash(lambda: start_direct_reader(host, **options))
    epoch = delete_pool(cluster, "inject.index.abort")
    start_direct_reader(host, **options).wait_for_epoch(epoch)


def test_an_exception_is_an_error_of_the_library_and_fails_barriers(cluster, host):
    host.agent.stop()
    create_daemon(cluster, 0, public_key=host.public_key)
    daemon = start_direct_reader(host, daemon_id=0)
    daemon.call_method("boot_daemon")
    daemon.wait_for_status(is_up=True)
    barrier = "/v1/barrier?epoch={}&timeout_ms={}".format
    assert cluster.members[0].get(barrier(daemon.get_epoch(), 30000)).status == 200

    bad_epoch = create_pool(cluster, "inject.index.throw")
    status = daemon.wait_for_status(error="index_failed", is_stale=True)
    assert f"epoch {bad_epoch}" in status["error_message"] and daemon.get_epoch() == bad_epoch - 1
    assert cluster.members[0].get(barrier(bad_epoch, 1000)).status == 504
    daemon.wait_for_epoch(delete_pool(cluster, "inject.index.throw"))
    daemon.wait_for_status(error="ok", is_stale=False)
    assert cluster.members[0].get(barrier(bad_epoch, 30000)).status == 200


@pytest.mark.parametrize("kind", ["abort", "infinite_loop"])
def test_readers_of_a_failing_agent_keep_their_map_and_do_not_connect(cluster, kind):
    poison = f"inject.index.{kind}"
    with Host(cluster, kind, "clustermapd-faults") as host:
        agent = host.agent
        reader = host.attach_client("vm", program=READER)
        wait_until(lambda: (agent.cache_directory / "snapshot").exists(), "the agent's cache")
        bad_epoch = create_pool(cluster, poison)
        assert agent.process.wait(60) == -signal.SIGABRT
        agent.stop()
        reader.wait_for_status(error="index_failed")
        time.sleep(FALLBACK_TIMEOUT_S)
        assert subprocess.run(agent.make_command("clustermapd-faults"), timeout=60).returncode == -signal.SIGABRT

        agent.start("clustermapd-faults")
        key = f"p/pool/{get_pool_id(cluster, poison):010}"
        wait_until(lambda: key in agent.log_file.read_text().partition("index_failed")[2], "the agent's error")
        host.grant_client(f"later-{kind}")
        later_reader = host.start_reader(client_name=f"later-{kind}", program=READER)
        later_reader.wait_for_status(error="index_failed")
        reader.wait_for_status(error="index_failed", is_stale=True)
        assert reader.get_epoch() == bad_epoch - 1

        epoch = delete_pool(cluster, poison)
        for each_reader in (reader, later_reader):
            each_reader.wait_until_attached().wait_for_epoch(epoch)
        with pytest.raises(AssertionError, match=f"index_failed.*{key}"):
            fetch_result(reader, "fetch_past_map", epoch=bad_epoch)
        assert agent.process.poll() is None


@pytest.mark.parametrize("exits", [False, True], ids=["agent_recovers", "agent_exits"])
def test_readers_of_an_agent_without_memory_connect_directly(cluster, exits):
    with Host(cluster, f"memory-{exits}", "clustermapd-faults") as host:
        reader = host.attach_client("vm")
        try:
            epoch = create_pool(cluster, "inject.index.bad_alloc")
            wait_until(lambda: "cannot index" in host.agent.log_file.read_text(), "the agent's error")
            if exits:
                host.agent.stop(signal.SIGKILL)
            for each_reader in (reader, host.start_reader(client_name="vm")):
                each_reader.wait_for_epoch(epoch)
                each_reader.wait_for_status(error="ok", is_stale=False, uses_agent=False)
        finally:
            epoch = delete_pool(cluster, "inject.index.bad_alloc")
        if not exits:
            reader.wait_until_attached().wait_for_epoch(epoch)


@pytest.mark.parametrize("repair", ["deletion", "replacement"])
@pytest.mark.parametrize("kind", ["throw", "abort"])
def test_readers_leave_an_agent_without_memory_and_outlive_its_record(create_cluster, kind, repair):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host", "clustermapd-faults") as host:
        create_pool(cluster, "data")
        reader = host.attach_client("vm", program=READER)
        wait_until((host.agent.cache_directory / "snapshot").exists, "the agent's cache")
        good_epoch = reader.get_epoch()
        create_daemon(cluster, 0, host=f"inject.index.{kind}")
        reader.wait_for_status(error="index_failed")
        if kind == "abort":
            assert host.agent.process.wait(60) == -signal.SIGABRT
            host.agent.stop()
        # The agent indexes pools before daemons.
        create_pool(cluster, "inject.subscriber.bad_alloc")
        if kind == "abort":
            host.agent.start("clustermapd-faults")
        wait_until(lambda: "std::bad_alloc" in host.agent.log_file.read_text(), "the agent's error")
        reader.wait_for_status(error="index_failed", is_stale=True, is_connected=True, uses_agent=False)
        assert reader.get_epoch() == good_epoch
        command = {"type": "daemon.remove"} if repair == "deletion" else {"type": "daemon.update", "host": "repaired"}
        reader.wait_for_epoch(cluster.apply_command(command | {"id": 0, "force": True})["epoch"])
        reader.wait_for_status(error="ok", is_stale=False, uses_agent=False)


def test_readers_leave_an_agent_without_memory_after_its_crash_on_a_deletion(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host", "clustermapd-faults") as host:
        create_pool(cluster, "data")
        reader = host.attach_client("vm", program=READER)
        create_daemon(cluster, 0, host="inject.replacement.abort")
        reader.wait_for_epoch(create_pool(cluster, "later"))
        cluster.apply_command({"type": "daemon.remove", "id": 0, "force": True})
        assert host.agent.process.wait(60) == -signal.SIGABRT
        host.agent.stop()
        reader.wait_for_status(error="index_failed")
        # The agent must lack memory for every epoch that it could publish.
        shutil.rmtree(host.agent.cache_directory)
        epoch = create_pool(cluster, "inject.subscriber.bad_alloc")
        start_direct_reader(host, client_name="vm").wait_for_epoch(epoch)
        host.agent.start("clustermapd-faults")
        reader.wait_for_epoch(epoch)


def test_an_agent_that_has_failed_outside_of_any_record_stays_up_and_follows_the_repair(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host", "clustermapd-faults") as host:
        reader = host.attach_client("vm", program=READER)
        bad_epoch = create_pool(cluster, "inject.topology.abort")
        assert host.agent.process.wait(60) == -signal.SIGABRT
        host.agent.stop()
        host.agent.start("clustermapd-faults")
        wait_until(lambda: f"cannot index epoch {bad_epoch}" in host.agent.log_file.read_text(), "the agent's error")
        epoch = delete_pool(cluster, "inject.topology.abort")
        reader.wait_until_attached().wait_for_epoch(epoch)
        assert host.agent.process.poll() is None


def test_an_agent_takes_the_newest_map_after_a_crash_on_a_delta(cluster, host):
    reader = host.attach_client("vm", program=READER)
    # Only a delta makes the indexes fail on this daemon.
    create_daemon(cluster, 7, host="inject.replacement.null_dereference")
    epoch = cluster.apply_command({"type": "daemon.remove", "id": 7, "force": True})["epoch"]
    assert host.agent.process.wait(60) == -signal.SIGSEGV
    host.agent.stop()
    host.agent.start("clustermapd-faults")
    reader.wait_until_attached().wait_for_epoch(epoch)
    reader.wait_for_epoch(create_pool(cluster, "later"))


def test_a_failing_agent_or_library_is_not_current_and_confirms_no_barrier(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    barrier = "/v1/barrier?epoch={}&timeout_ms={}".format

    def wait_for_delivery(state, epoch, current_count):
        def has_expected_status():
            (agent,) = member.get("/v1/agents").json["items"]
            propagation = member.get("/v1/propagation").json
            return (agent["state"], agent["epoch"], propagation["current_count"]) == (state, epoch, current_count)

        wait_until(has_expected_status, f"a {state} agent at epoch {epoch}, and {current_count} current subscribers")

    with Host(cluster, "host", "clustermapd-faults") as host:
        host.boot_daemon(0)
        host.grant_client("vm")
        start_direct_reader(host, client_name="vm").wait_for_status(is_stale=False)
        good_epoch = host.grant_client("before")
        wait_for_delivery("current", good_epoch, 2)
        assert member.get(barrier(good_epoch, 30000)).status == 200

        bad_epoch = create_pool(cluster, "inject.index.throw")
        wait_for_delivery("stale", bad_epoch - 1, 0)
        assert member.get(barrier(bad_epoch, 1000)).status == 504
        wait_for_delivery("stale", bad_epoch - 1, 0)

        delete_pool(cluster, "inject.index.throw")
        assert member.get(barrier(bad_epoch, 30000)).status == 200
        wait_until(lambda: member.get("/v1/propagation").json["current_count"] == 2, "two current subscribers")


@pytest.mark.parametrize("kind", ["throw", "abort", "null_dereference", "deep_recursion", "infinite_loop"])
def test_a_past_map_never_ends_or_blocks_a_library(cluster, kind):
    uses_agent = kind == "null_dereference"
    poison = f"inject.index.{kind}"
    good_epoch = create_pool(cluster, f"past-{kind}")
    bad_epoch = create_pool(cluster, poison)
    bad_range = {"pool_id": get_pool_id(cluster, poison), "first_epoch": good_epoch, "last_epoch": bad_epoch}
    repair_epoch = delete_pool(cluster, poison)
    good_range = bad_range | {"pool_id": get_pool_id(cluster, f"past-{kind}"), "last_epoch": repair_epoch}
    with Host(cluster, f"past-{kind}") as host:
        host.grant_client("vm")
        reader = host.attach_client("vm", program=READER) if uses_agent else start_direct_reader(host, client_name="vm")
        reader.wait_for_status(is_stale=False)
        # A direct connection has a helper of its own.
        idle_helper_count = len(list_helper_ids(reader.process))

        def has_child():
            return len(list_helper_ids(reader.process)) > idle_helper_count

        if kind == "infinite_loop":
            assert reader.call_method("fetch_past_map", epoch=bad_epoch) is None
            wait_until(has_child, "the trial")
            reader.wait_for_epoch(host.grant_client("during-trial"))
            assert has_child()
        with pytest.raises(AssertionError, match=f"index_failed.*epoch {bad_epoch}"):
            fetch_result(reader, "fetch_past_map", epoch=bad_epoch)
        with pytest.raises(AssertionError, match="index_failed"):
            fetch_result(reader, "fetch_past_intervals", **bad_range)
        assert fetch_result(reader, "fetch_past_map", epoch=good_epoch) == good_epoch
        assert fetch_result(reader, "fetch_past_intervals", **good_range) == [good_epoch]
        assert not has_child()


def test_a_past_map_fails_while_no_child_can_be_started(cluster):
    good_epoch = create_pool(cluster, "no-child")
    bad_epoch = create_pool(cluster, "inject.index.abort")
    delete_pool(cluster, "inject.index.abort")
    with Host(cluster, "no-child") as host:
        host.grant_client("vm")
        reader = start_direct_reader(host, client_name="vm")
        reader.wait_for_status(is_stale=False)
        process_id = reader.process.pid
        open_descriptors = {int(path.name) for path in Path(f"/proc/{process_id}/fd").iterdir()}
        first_unused = next(number for number in itertools.count() if number not in open_descriptors)
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (first_unused, limits[1]))
        with pytest.raises(AssertionError, match="unavailable.*socketpair.*Too many open files"):
            fetch_result(reader, "fetch_past_map", epoch=bad_epoch)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        assert fetch_result(reader, "fetch_past_map", epoch=good_epoch) == good_epoch


def test_an_epoch_that_an_agent_with_other_code_has_indexed_is_still_tried(cluster):
    with Host(cluster, "other-code") as host:
        reader = host.attach_client("vm", program=READER)
        bad_epoch = create_pool(cluster, "inject.index.abort")
        reader.wait_for_epoch(delete_pool(cluster, "inject.index.abort"))
        with pytest.raises(AssertionError, match=f"index_failed.*epoch {bad_epoch}"):
            fetch_result(reader, "fetch_past_map", epoch=bad_epoch)


@pytest.mark.parametrize("uses_agent", [False, True])
def test_only_earlier_epochs_need_a_helper_of_their_own(cluster, host, uses_agent):
    earlier_epoch = 1  # Neither the agent nor the reader has indexed it.
    reader = host.attach_client("vm", program=READER) if uses_agent else start_direct_reader(host, client_name="vm")
    reader.wait_for_status(is_stale=False)
    epochs = [host.grant_client(f"later-{uses_agent}-{index}") for index in range(3)]
    reader.wait_for_epoch(epochs[2])

    assert fetch_result(reader, "fetch_past_map", epoch=epochs[1]) == epochs[1]
    assert count_page_faults_of_children(reader) == 0
    assert fetch_result(reader, "fetch_past_map", epoch=earlier_epoch) == earlier_epoch
    assert count_page_faults_of_children(reader) > 0


def test_a_placement_in_the_intervals_of_a_later_epoch_does_not_end_the_application(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host") as host:
        host.grant_client("vm")
        reader = start_direct_reader(host, client_name="vm")
        reader.wait_for_status(is_stale=False)
        name = "pool.inject.placement."
        pool = {"type": "pool.create", "name": name, "pg_count": 8, "size": 1, "force": True}
        good_epoch = cluster.apply_command(pool)["epoch"]
        create_daemon(cluster, 0, host="abort")
        bad_epoch = cluster.apply_command({"type": "daemon.mark_in", "id": 0, "force": True})["epoch"]
        reader.wait_for_epoch(bad_epoch)
        pg_range = {"pool_id": get_pool_id(cluster, name), "first_epoch": good_epoch}
        with pytest.raises(AssertionError, match="index_failed"):
            fetch_result(reader, "fetch_past_intervals", last_epoch=bad_epoch, **pg_range)
        assert fetch_result(reader, "fetch_past_intervals", last_epoch=good_epoch, **pg_range) == [good_epoch]
