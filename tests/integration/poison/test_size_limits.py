"""Valid work that the map's budget or the work of one request does not admit."""

import uuid

import pytest

from harness.clustermapctl import Clustermapctl
from harness.floods import PUBLIC_KEY, make_batch
from harness.known_issues import check_promise, mark_known_issue

CELL_VM_COUNT = 250_000
SITE_COUNT = 3


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


def apply_batches(cluster, commands, batch_size=1000):
    for index in range(0, len(commands), batch_size):
        cluster.apply_command(make_batch(commands[index:index + batch_size]))


def check_applied(cluster, command):
    """Any failure other than one by size is a failure of the test."""
    answer = cluster.resolve_command(command).json
    error = answer.get("error", {})
    assert not error or error["code"] == "limit_exceeded" or error.get("fault") == "fuel_exhausted", answer
    check_promise(answer["status"] == "applied", f"{command['type']} is {answer['status']}: {error}")


def make_assignment(name, host):
    return {"type": "client.assign", "name": name, "instance_ids": [str(uuid.uuid4())], "host": host}


def create_vms(cluster, vm_count, hosts):
    """Returns the host of each VM by its name."""
    vm_hosts = {str(uuid.uuid4()): hosts[index % len(hosts)] for index in range(vm_count)}
    grant = {"type": "client.grant", "public_keys": [PUBLIC_KEY], "pools": {}}
    apply_batches(cluster, [grant | {"name": name} for name in vm_hosts])
    apply_batches(cluster, [make_assignment(name, host) for name, host in vm_hosts.items()])
    return vm_hosts


def attach_two_volumes(cluster, names):
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})
    attachment = {"type": "namespace.attach", "pool": "volumes", "access": "rw", "exclusive": True}
    apply_batches(cluster, [attachment | {"client": name, "namespace": str(uuid.uuid4())} for name in 2 * names], 500)


def apply_while_admitted(cluster, commands):
    """Halves the batch size after each rejection. Returns False if a single command is rejected."""
    batch_size = 512
    while commands and batch_size:
        answer = cluster.resolve_command(make_batch(commands[:batch_size])).json
        if answer["status"] == "applied":
            commands = commands[batch_size:]
        else:
            assert answer["error"]["code"] == "limit_exceeded", answer
            batch_size //= 2
    return not commands


@mark_known_issue("S32", "each evacuated VM keeps its fenced location, and an assignment may use the fences' reserve")
def test_fence_is_applied_after_repeated_evacuations_of_a_constant_fleet(cluster):
    (member,), hosts = cluster.members, [f"host{index}" for index in range(SITE_COUNT)]
    for host in hosts:
        cluster.apply_command({"type": "agent.add", "host": host, "rack": host, "public_key": PUBLIC_KEY})
        cluster.apply_command({"type": "rack.move", "rack": host, "site": f"site-{host}"})
    vm_hosts = create_vms(cluster, 4000, hosts)
    attach_two_volumes(cluster, list(vm_hosts))
    # A cell fills 88% of the default budget.
    budget = {"max_bytes": member.get("/v1/budget").json["bytes"] * 100 // 88}
    assert member.send_request("POST", "/v1/budget", budget).status == 200
    for failed_host in 4 * hosts:
        check_applied(cluster, {"type": "site.fence", "site": f"site-{failed_host}"})
        targets = [host for host in hosts if host != failed_host]
        names = [name for name, host in vm_hosts.items() if host == failed_host]
        vm_hosts |= {name: targets[index % len(targets)] for index, name in enumerate(names)}
        if not apply_while_admitted(cluster, [make_assignment(name, vm_hosts[name]) for name in names]):
            break
    for name in names[:10]:
        check_applied(cluster, {"type": "blocklist.add", "client": name, "instance_id": str(uuid.uuid4())})


@mark_known_issue("A30", "the default budget was chosen before namespaces and locations")
def test_cell_with_two_volumes_for_each_vm_stays_below_the_warning_of_the_budget(cluster):
    (member,), vm_count = cluster.members, 2500
    initial_bytes = member.get("/v1/budget").json["bytes"]
    attach_two_volumes(cluster, list(create_vms(cluster, vm_count, [f"host{index}" for index in range(1000, 1080)])))
    budget = member.get("/v1/budget").json
    percent = 100 * (budget["bytes"] - initial_bytes) * CELL_VM_COUNT / vm_count / budget["max_bytes"]
    check_promise(percent < 80, f"a cell takes {percent:.0f}% of the budget")


@mark_known_issue("S33", "each move finds a rack without daemons by a scan of all agents")
def test_one_batch_puts_the_compute_racks_of_a_cell_in_a_site(cluster):
    racks = [f"rack-{index:03}" for index in range(160)]
    agent = {"type": "agent.add", "public_key": PUBLIC_KEY}
    hosts = {f"{rack}-{index:02}.example.com": rack for rack in racks for index in range(40)}
    apply_batches(cluster, [agent | {"host": host, "rack": rack} for host, rack in hosts.items()], 500)
    check_applied(cluster, make_batch([{"type": "rack.move", "rack": rack, "site": "east"} for rack in racks]))


@mark_known_issue("S33", "a drain names all its daemons in one request")
def test_drain_takes_a_site_of_any_size(cluster):
    daemon = {"type": "daemon.create", "host": "host0", "rack": "rack0", "site": "east", "weight": 1}
    apply_batches(cluster, [daemon | {"id": index} for index in range(1001)], 500)
    error = Clustermapctl(cluster).start_process("daemon drain --site east --yes").communicate()[1]
    check_promise("one request takes 1000" not in error, error)


@mark_known_issue("A28", "one request rewrites every daemon of the rack")
def test_rack_of_any_size_moves_to_a_site(cluster):
    daemon = {"type": "daemon.create", "rack": "rack0", "weight": 1, "public_key": PUBLIC_KEY}
    apply_batches(cluster, [daemon | {"id": index, "host": f"host{index // 20}"} for index in range(16_000)], 500)
    check_applied(cluster, {"type": "rack.move", "rack": "rack0", "site": "east"})


@mark_known_issue("A29", "each seek pays for every range that the batch has already deleted")
def test_one_batch_closes_the_gaps_between_removed_snapshots_newest_first(cluster):
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})
    cluster.apply_command({"type": "snapshot.allocate", "pool": "volumes", "min_id": 2000})
    removal = {"type": "snapshot.remove", "pool": "volumes"}
    apply_batches(cluster, [removal | {"id": snapshot_id} for snapshot_id in range(2, 2001, 2)])
    check_applied(cluster, make_batch([removal | {"id": snapshot_id} for snapshot_id in range(1999, 0, -2)]))
