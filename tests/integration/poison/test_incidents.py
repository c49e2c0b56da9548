"""Requests of kinds that have crashed or wedged other replicated services. Each test ends with a full restart."""

import base64
import itertools
import json
import os
import resource
import signal

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.load import list_items
from harness.poison import make_poison
from harness.stability import expect_stable_cluster, restart_cluster
from harness.subscribers import grant_client

PUBLIC_KEY = base64.b64encode(bytes(range(32))).decode()
DAEMON = {"type": "daemon.create", "id": 0, "host": "host0", "rack": "rack0", "weight": 1}
POOL = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3}
GRANT = {"type": "client.grant", "name": "vm", "public_keys": [PUBLIC_KEY], "pools": {}}


def make_batch(commands):
    return {"type": "batch", "commands": list(commands)}


def make_pool_deletion(name):
    return {"type": "pool.delete", "name": name, "confirm": name, "force": True}


@pytest.fixture
def member(faults_cluster):
    """A member of a cluster that must stay stable, record no unplanned fault, keep a subscriber, and restart."""
    cluster = faults_cluster
    with Subscriber(cluster.client_config_file, grant_client(cluster, "observer")) as subscriber:
        subscriber.wait_for_epoch(1)
        with expect_stable_cluster(cluster):
            yield cluster.members[0]
        assert [fault for fault in list_items(cluster.members[0], "/v1/faults") if "inject" not in fault["body"]] == []
        subscriber.wait_for_epoch(cluster.wait_for_convergence()[0])
        restart_cluster(cluster)
        subscriber.wait_for_epoch(cluster.apply_command(POOL | {"name": "after-restart"})["epoch"])


def test_extreme_counts_and_ids(member):
    member.cluster.apply_command(make_batch([DAEMON, POOL]))
    for index, value in enumerate([-1, 0, 2**31 - 1, 2**32, 2**63, 2**64, 1e308]):
        for command in [
            DAEMON | {"id": value},
            DAEMON | {"id": 100 + index, "weight": value},
            POOL | {"name": "other", "pg_count": value},
            POOL | {"name": "other", "size": value},
            {"type": "pool.create", "name": "other", "pg_count": 8, "erasure": {"k": value, "m": value}},
            {"type": "pool.update", "name": "volumes", "pg_count": value},
            {"type": "pool.update", "name": "volumes", "min_size": value},
            {"type": "override.set", "pool": "volumes", "pg": value, "daemons": [value]},
            {"type": "blocklist.add", "address": "192.0.2.1", "ttl_seconds": value},
        ]:
            is_valid = command.get("weight") == 0
            assert (member.send_command(command).json["status"] == "applied") == is_valid, command


def test_unsatisfiable_pool_has_a_short_placement_and_can_be_deleted(member):
    erasure_pool = {"type": "pool.create", "name": "wide", "pg_count": 8, "erasure": {"k": 8, "m": 3}}
    member.cluster.apply_command(make_batch([DAEMON, {"type": "daemon.mark_in", "id": 0}, POOL, erasure_pool]))
    for pool in ("volumes", "wide"):
        daemons = member.get(f"/v1/placement?pool={pool}&pg=7").json["daemons"]
        assert [daemon for daemon in daemons if daemon is not None] == [0]
    member.cluster.apply_command(make_pool_deletion("wide"))


def test_every_accepted_topology_can_be_evaluated(member):
    member.cluster.apply_command(POOL | {"failure_domain": "rack"})
    for command, expected_status in [
        (DAEMON | {"host": "same", "rack": "same"}, "applied"),
        (DAEMON | {"id": 1, "host": "same", "rack": "other"}, "rejected"),
        (DAEMON | {"id": 1, "host": "0", "weight": 0}, "applied"),
        ({"type": "daemon.mark_in", "id": 1}, "applied"),
        ({"type": "host.move", "host": "same", "rack": "0"}, "applied"),
        ({"type": "host.move", "host": "0", "rack": "same"}, "applied"),
        ({"type": "host.move", "host": "absent", "rack": "same"}, "rejected"),
        ({"type": "override.set", "pool": "volumes", "pg": 0, "daemons": [0, 1, 99]}, "rejected"),
        ({"type": "daemon.remove", "id": 0}, "applied"),
    ]:
        assert member.send_command(command).json["status"] == expected_status, command
        assert member.get("/v1/placement?pool=volumes&pg=0").status == 200


def test_reads_with_missing_and_empty_parameters(member):
    member.cluster.apply_command(POOL)
    targets = ["placement", "placement?pool", "placement?pool=volumes", "placement?pool=volumes&pg=", "pools?limit"]
    targets += ["daemons?limit=&cursor=", "daemons/-1", "epochs/x", "barrier?epoch=", "commands?since=x", "pools?%"]
    for target, tested_member in itertools.product(targets, member.cluster.members):
        assert 400 <= tested_member.get(f"/v1/{target}").status < 500, target


def test_gap_in_pool_ids(member):
    member.cluster.apply_command(make_batch(POOL | {"name": name} for name in "abc"))
    member.cluster.apply_command(make_pool_deletion("b"))
    member.cluster.apply_command(GRANT | {"pools": {"c": "rw"}})
    assert member.get("/v1/clients/vm").json["item"]["pools"] == {"c": "rw"}


def test_validator_crash_retried_on_every_member(member):
    for tested_member in member.cluster.members * 10:
        assert tested_member.send_command(make_poison("worker_crash", "validate")).json["status"] == "refused"


def test_worker_suspended_during_its_start_with_the_largest_descriptor_limit(create_cluster):
    cluster = create_cluster(start=False)
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    for member in cluster.members:
        member.start(command_prefix=["prlimit", f"--nofile={hard_limit}"])
    with expect_stable_cluster(cluster):
        for member in cluster.members:
            [zygote_id] = member.find_process_ids("worker", "replica")
            os.kill(zygote_id, signal.SIGKILL)
            [new_id] = wait_until(lambda: set(member.find_process_ids("worker", "replica")) - {zygote_id}, "a worker")
            os.kill(new_id, signal.SIGSTOP)
        answer = cluster.resolve_command(POOL).json
        assert answer["status"] == "applied" or answer["error"]["code"] == "timeout"
        cluster.apply_command(DAEMON)


def test_every_pair_of_flags_in_both_orders(member):
    for flags in itertools.permutations(["noout", "nodown", "noup", "noin", "pause"], 2):
        for command_type, flag in itertools.product(["flag.set", "flag.unset"], flags):
            member.cluster.apply_command({"type": command_type, "flag": flag, "scope": "cluster"})


def test_bad_names_are_refused_by_every_command_alone_and_in_a_batch(member):
    commands = [
        (DAEMON, ["host", "rack", "device_class"]),
        (POOL, ["name", "device_class"]),
        (GRANT, ["name"]),
        ({"type": "host.move", "host": "host0", "rack": "rack0"}, ["host", "rack"]),
        ({"type": "pool.update", "name": "volumes", "new_name": "other"}, ["name", "new_name"]),
        (make_pool_deletion("volumes"), ["name"]),
        ({"type": "override.remove", "pool": "volumes", "pg": 0}, ["pool"]),
        ({"type": "client.revoke"}, ["name"]),
        ({"type": "blocklist.add", "client": "vm", "instance_id": "1"}, ["client", "instance_id"]),
        ({"type": "blocklist.remove"}, ["address"]),
        ({"type": "flag.set", "flag": "noout"}, ["scope"]),
        ({"type": "token.create", "role": "reader", "token_sha256": "ab" * 32}, ["name"]),
        ({"type": "token.revoke"}, ["name"]),
    ]
    for (command, fields), name in itertools.product(commands, ["", "a\0b", "n" * 100_000]):
        for field in fields:
            for body in (command | {field: name}, make_batch([command | {field: name}])):
                answer = member.send_command(body).json
                assert (answer["status"], answer["error"]["field"]) == ("refused", field), command


def test_largest_requests_and_deltas_reach_a_member_that_was_offline(cluster):
    member, *_, offline_member = cluster.members
    offline_member.kill()
    cluster.apply_command(POOL)
    for batch_index in range(4):
        grants = (GRANT | {"name": f"vm-{batch_index}-{index}", "pools": {"volumes": "rw"}} for index in range(1000))
        cluster.apply_command(json.dumps(make_batch(grants)).encode().ljust(1 << 20))
    cluster.apply_command(make_pool_deletion("volumes"))
    cluster.start()
    restart_cluster(cluster)
    assert [client["pools"] for client in list_items(offline_member, "/v1/clients")] == [{}] * 4000


def test_command_whose_result_exceeds_the_limit_fails_alone(member):
    ids = list(range(10))
    member.cluster.apply_command(make_batch(DAEMON | {"id": index, "host": f"host{index}"} for index in ids))
    member.cluster.apply_command(POOL | {"pg_count": 16_384, "size": 10, "placement_version": 1, "force": True})
    override = {"type": "override.set", "pool": "volumes", "daemons": ids}
    for first_pg in range(0, 12_000, 500):
        member.cluster.apply_command(make_batch(override | {"pg": pg} for pg in range(first_pg, first_pg + 500)))
    for tested_member in member.cluster.members:
        result = tested_member.send_command({"type": "daemon.remove", "id": 0, "force": True}).json
        assert (result["status"], result["error"]["code"]) == ("rejected", "limit_exceeded")
    assert member.get("/v1/overrides?limit=1").json["items"][0]["pg"] == 0
    assert member.get("/v1/daemons/0?count_pgs=false").status == 200
    member.cluster.apply_command(make_pool_deletion("volumes"))
    wait_until(lambda: not member.get("/v1/overrides?limit=1").json["items"], "the deletion of the last override")


def test_collections_of_zero_one_and_two_elements_are_formatted(member):
    member.cluster.apply_command(make_batch(POOL | {"name": name} for name in "ab"))
    for count in range(3):
        pools = dict.fromkeys("ab"[:count], "rw")
        keys = [base64.b64encode(os.urandom(32)).decode() for _ in range(max(count, 1))]
        epoch = member.cluster.apply_command(GRANT | {"pools": pools, "public_keys": keys})["epoch"]
        assert member.get("/v1/clients/vm").json["item"]["pools"] == pools
        for path in (f"epochs/{epoch}", "commands", "daemons", "overrides", "blocklist", "flags"):
            assert member.get(f"/v1/{path}").status == 200


def test_pool_created_and_deleted_in_one_batch_is_in_no_delta(member):
    epoch = member.cluster.apply_command(make_batch([POOL, DAEMON, make_pool_deletion("volumes")]))["epoch"]
    assert list_items(member, "/v1/pools") == []
    # The first pool requires the feature of its placement version.
    assert [change["kind"] for change in member.get(f"/v1/epochs/{epoch}").json["changes"]] == ["daemon", "feature"]
