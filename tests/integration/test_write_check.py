"""A command whose writes make native code fail is rejected, and no process but the workers notices it."""

import itertools
import subprocess

import pytest

from clustermap.subscriber import Subscriber
from harness import BINARY_DIRECTORY, wait_until
from harness.floods import PUBLIC_KEY
from harness.known_issues import check_promise, mark_known_issue
from harness.load import list_items
from harness.pools import create_pool
from harness.stability import expect_stable_cluster
from harness.subscribers import grant_client
from harness.upgrades import get_warning_codes

STEPS = ("epoch", "delta", "snapshot", "index", "response", "timer")
KINDS = ("throw", "abort", "null_dereference", "deep_recursion", "infinite_loop")


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster("clustermapd-faults", member_count=3, settings={"gateway": {"fault_burst": 10**9}}) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def credentials(cluster):
    return grant_client(cluster, "vm")


def make_fence(instance_id):
    return {"type": "blocklist.add", "client": "other", "instance_id": instance_id}


def make_batch(instance_id):
    return {"type": "batch", "commands": [make_fence("first"), make_fence(instance_id), make_fence("last")]}


def expect_rejection(cluster, credentials, command):
    with expect_stable_cluster(cluster):
        answer = cluster.members[0].send_command(command).json
        assert (answer["status"], answer.get("error", {}).get("fault")) == ("rejected", "sandbox_failure")
        epoch = cluster.apply_command(make_fence(str(answer["log_index"])))["epoch"]
        with Subscriber(cluster.client_config_file, credentials) as subscriber:
            subscriber.wait_for_epoch(epoch)
            assert not any(b"inject." in key + value for key, value in subscriber.state.records.items())
        for member in cluster.members:
            assert not {"feed_held", "record_quarantined"} & set(get_warning_codes(member))
    return answer


@pytest.mark.parametrize("step", STEPS)
def test_a_stray_write_in_any_step_rejects_the_whole_command(cluster, credentials, step):
    expect_rejection(cluster, credentials, make_batch(f"inject.{step}.stray_write"))
    assert not {"first", "last"} & {item["instance_id"] for item in list_items(cluster.members[0], "/v1/blocklist")}


@pytest.mark.parametrize("kind", KINDS)
def test_a_record_that_subscribers_fail_on_holds_no_feed(cluster, credentials, kind):
    expect_rejection(cluster, credentials, make_fence(f"inject.index.{kind}"))


@pytest.mark.parametrize("step", ["index", "timer"])
def test_a_daemon_is_checked(cluster, credentials, step):
    command = {"type": "daemon.create", "id": 1, "host": f"inject.{step}.abort", "rack": "rack", "weight": 1}
    expect_rejection(cluster, credentials, command)


def test_a_grant_that_would_end_the_relays_at_its_admission_is_rejected(cluster, credentials):
    command = {"type": "client.grant", "name": "inject.admission.abort", "public_keys": [PUBLIC_KEY], "pools": {}}
    expect_rejection(cluster, credentials, command)


def test_the_fault_can_be_replayed(cluster, credentials, tmp_path):
    answer = expect_rejection(cluster, credentials, make_batch("inject.index.abort"))
    bundle = tmp_path / "bundle"
    bundle.write_bytes(cluster.members[0].get(f"/v1/faults/{answer['log_index']}/bundle").body)
    subprocess.run([BINARY_DIRECTORY / "clustermapd-faults", "fault", "replay", bundle], check=True)


def test_a_bad_record_that_is_already_committed_blocks_neither_other_commands_nor_its_deletion(create_cluster):
    cluster = create_cluster("clustermapd", member_count=1)
    fence = {"client": "vm", "instance_id": "inject.index.abort"}
    cluster.apply_command({"type": "blocklist.add"} | fence)
    cluster.kill_nodes()
    cluster.members[0].start("clustermapd-faults")
    cluster.wait_for_leader()
    create_pool(cluster, "data")
    cluster.apply_command({"type": "blocklist.remove"} | fence)
    assert list_items(cluster.members[0], "/v1/blocklist") == []


def test_a_valid_batch_of_many_daemons_and_pools_is_no_fault(create_cluster):
    """Very unequal weights and wide pools make each placement expensive."""
    cluster = create_cluster("clustermapd", member_count=1)

    def apply_batch(commands):
        cluster.apply_command({"type": "batch", "commands": commands, "force": True})

    ids = range(500)
    daemon = {"type": "daemon.create", "weight": 1, "public_key": PUBLIC_KEY}
    pool = {"type": "pool.create", "pg_count": 8, "erasure": {"k": 24, "m": 8}, "failure_domain": "rack"}
    apply_batch([daemon | {"id": id, "host": f"h{id}", "rack": f"r{id}"} for id in ids])
    apply_batch([{"type": "daemon.mark_in", "id": id} for id in ids])
    for number, (heavy_count, ratio) in enumerate(itertools.product((20, 24, 28), (0.5, 0.55, 0.6))):
        # Every weight changes in each batch, so that the batch writes every daemon.
        weights = [round((1000 * ratio**id if id < heavy_count else 0) + (number + 2) / 10**6, 6) for id in ids]
        reweights = [{"type": "daemon.reweight", "id": id, "weight": weights[id]} for id in ids]
        apply_batch(reweights + [pool | {"name": f"p{id}"} for id in ids])
        apply_batch([{"type": "pool.delete", "name": f"p{id}", "confirm": f"p{id}", "force": True} for id in ids])


@pytest.mark.xfail(strict=True, reason="a bug that the check of the writes misses is found only after the commit")
@pytest.mark.parametrize("bug", ["epoch.stray_write", "index.abort"])
def test_a_bug_that_only_occurs_outside_the_workers_rejects_the_command(create_cluster, bug):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    assert cluster.resolve_command(make_fence(f"unchecked.{bug}")).json["status"] == "rejected"


@mark_known_issue("native code outside the steps has no quarantine")
def test_a_bug_outside_the_steps_does_not_crash_loop_a_relay(create_cluster, start_program, key_file, public_key):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    name = "unchecked.admission.abort"
    cluster.apply_command({"type": "client.grant", "name": name, "public_keys": [public_key], "pools": {}})
    (member,) = cluster.members
    driver = start_program("client-driver")
    driver.call_method("open_client", config_file=cluster.client_config_file, key_file=key_file, client_name=name)
    process_ids = set()

    def is_crash_looping():
        """A quarantine would begin with the third process."""
        process_ids.update(member.find_process_ids("relay"))
        return len(process_ids) > 3

    wait_until(lambda: is_crash_looping() or "record_quarantined" in get_warning_codes(member), "a result", 120)
    check_promise(not is_crash_looping(), f"the relay has had the process ids {process_ids}")
