"""The typed Python client and the typed records of a subscription, on a running cluster."""

import base64
import itertools
import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

from clustermap import Client, NotFoundError, RefusedError, RejectedError, records
from clustermap.subscriber import Subscriber
from harness import REPOSITORY_DIRECTORY, wait_until
from harness.cluster import LIBRARY_FILE
from harness.clustermapctl import Clustermapctl
from harness.poison import make_poison
from harness.subscribers import create_daemon

PUBLIC_KEYS = (bytes(range(32)), bytes(range(1, 33)))
ENCODED_KEYS = [base64.b64encode(key).decode() for key in PUBLIC_KEYS]
INITIAL_COMMANDS = [
    {"type": "daemon.create", "id": 0, "host": "a", "rack": "a", "weight": 6.82, "device_class": "ssd"},
    {"type": "daemon.create", "id": 1, "host": "b", "rack": "b", "weight": 1, "public_key": ENCODED_KEYS[0]},
    {"type": "daemon.mark_in", "id": 0},
    {"type": "daemon.mark_in", "id": 1},
    {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 2, "failure_domain": "rack"},
    {"type": "override.set", "pool": "volumes", "pg": 3, "daemons": [1, 0]},
    {"type": "client.grant", "name": "vm@a", "public_keys": ENCODED_KEYS, "pools": {"volumes": "rw"}},
    {"type": "blocklist.add", "client": "vm@a", "instance_id": "i"},
    {"type": "flag.set", "flag": "noout", "scope": "cluster"},
]


@pytest.fixture(scope="module")
def shared_cluster(open_cluster):
    with open_cluster("clustermapd-faults", member_count=3) as cluster:
        cluster.apply_command({"type": "batch", "commands": INITIAL_COMMANDS}, request_id="initial")
        yield cluster


@pytest.fixture
def client(shared_cluster):
    with Client(shared_cluster.client_config_file, timeout_s=60) as client:
        yield client


def test_reads_equal_the_rest_responses(client, shared_cluster):
    for response, target in [
        (client.list_daemons(rack="a", is_in=True, up=False), "daemons?host=a"),
        (client.get_daemon(0), "daemons/0"),
        (client.list_pools(), "pools"),
        (client.get_pool("volumes"), "pools/volumes"),
        (client.list_clients(pool="volumes"), "clients"),
        (client.get_client("vm@a"), "clients/vm@a"),
        (client.list_blocklist(client="vm@a"), "blocklist"),
        (client.list_overrides(daemon=0), "overrides"),
        (client.list_flags(), "flags"),
        (client.list_tokens(), "tokens"),
        (client.list_relays(), "relays"),
        (client.list_members(), "members"),
        (client.get_placement("volumes", object_name="a+b c"), "placement?pool=volumes&object=a%2Bb%20c"),
        (client.get_topology(), "topology"),
        (client.get_epoch(2), "epochs/2"),
        (client.list_epochs(since=1, changes=True), "epochs?since=1&changes=true"),
        (client.list_commands(principal="admin"), "commands?principal=admin"),
        (client.list_sessions(client="absent"), "sessions?client=absent"),
        (client.wait_for_barrier(2), "barrier?epoch=2"),
    ]:
        assert response == shared_cluster.members[0].get(f"/v1/{target}").json, target
    # Some warnings, such as `module_interpreted` and `slow_disk`, are transient and local to a member.
    wait_until(lambda: client.get_health() == shared_cluster.members[0].get("/v1/health").json, "equal health")
    assert client.get_upgrade()["active_module"] == client.get_status()["active_module"]
    assert [epoch["epoch"] for epoch in itertools.islice(client.watch_epochs(1), 2)] == [1, 2]


def test_failures_raise_distinct_exceptions(client):
    with pytest.raises(RefusedError) as refusal:
        client.submit_command({"type": "daemon.reweight", "id": 0, "weight": -1})
    assert refusal.value.field == "weight"
    with pytest.raises(NotFoundError):
        client.get_result(refusal.value.request_id)
    assert client.cancel_command(refusal.value.request_id)["error"]["code"] == "cancelled"
    with pytest.raises(RejectedError) as rejection:
        client.submit_command(make_poison("throw", "apply"))
    assert client.get_result(rejection.value.request_id) == rejection.value.response
    fault = client.get_fault(client.list_faults()["items"][0]["id"])["item"]
    assert json.loads(fault["body"]) == make_poison("throw", "apply")


def test_empty_name_is_not_sent(client):
    for read_item in (client.get_client, client.get_result):
        with pytest.raises(RefusedError, match="is empty"):
            read_item("")


def test_threads_share_a_client(client):
    def create_pool(name):
        return client.submit_command({"type": "pool.create", "name": name, "pg_count": 1, "size": 2}, name)

    names = [f"pool{index}" for index in range(40)]
    with ThreadPoolExecutor(8) as executor:
        assert [result["request_id"] for result in executor.map(create_pool, names)] == names


def test_cluster_operations(create_cluster):
    cluster = create_cluster(member_count=3)
    with Client(cluster.client_config_file, timeout_s=60) as client:
        member = cluster.create_member()
        member.start()
        client.add_member(member.id, member.address)
        cluster.wait_for_leader()
        client.transfer_leader(2)
        wait_until(lambda: client.get_status()["leader_id"] == 2, "member 2 as the leader")
        client.remove_member(1)
        assert [item["id"] for item in client.list_members()["items"]] == [2, 3, 4]
        assert client.finalize_upgrade()["status"] == "applied"


def test_subscription_records_decode_to_typed_values(client, shared_cluster):
    version = client.get_result("initial")["log_index"]
    with Subscriber(shared_cluster.client_config_file, create_daemon(shared_cluster, 9)) as subscriber:
        subscriber.wait_for_epoch(client.get_status()["epoch"])
    values = [records.decode_record(key, value) for key, value in subscriber.state.records.items()]
    for expected_record in [
        records.Pool(version, 1, "volumes", 8, 2, 1, 0, 0, "rack", None, 0, 2),
        records.Override(version, 1, 3, (1, 0)),
        records.Client(version, "vm@a", PUBLIC_KEYS, {1: "rw"}),
        records.BlocklistEntry(version, None, "vm@a", "i", 0),
        records.Flag(version, "noout", "cluster"),
        records.Member(1, 1, shared_cluster.members[0].address),
    ]:
        assert expected_record in values
    first, second, _ = records.select_records(subscriber.state.records, records.Daemon)
    assert (first.id, first.weight, first.device_class, first.up, first.is_in) == (0, 6.82, "ssd", False, True)
    assert (first.public_key, second.public_key) == (None, PUBLIC_KEYS[0])
    assert records.decode_record(b"t/later_kind/1", b"") is None
    with pytest.raises(ValueError):
        records.decode_record(b"t/daemon/1", b"\xff" * 8)


def test_documented_examples_run_as_written(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=3))
    manual = (REPOSITORY_DIRECTORY / "docs/python-client.md").read_text()
    rest_example, subscriber_example = re.findall(r"```python\n(.*?)```", manual, re.DOTALL)
    environment = {"PYTHONPATH": REPOSITORY_DIRECTORY / "clients/python", "CLUSTERMAP_LIBRARY": LIBRARY_FILE}
    options = {"cwd": ctl.cluster.directory, "env": environment}
    # With -S, only the standard library is importable.
    assert subprocess.check_output([sys.executable, "-S", "-c", rest_example], **options) == b"images 256\n"
    ctl.run_command("key generate vm-17.pem")
    ctl.run_command("client grant vm-17 --public-key vm-17.pem --pool images:rw")
    with subprocess.Popen([sys.executable, "-c", subscriber_example], stdout=subprocess.PIPE, **options) as process:
        try:
            assert process.stdout.readline() == b"images 256\n"
        finally:
            process.kill()
