"""Fences of hosts and sites, through clustermapctl, agents and relays."""

import contextlib
import ctypes
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from clustermap import records
from clustermap.subscriber import Credentials, Subscriber, SubscriptionError, load_private_key
from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.subscribers import create_daemon, grant_client

EXIT_UNKNOWN_TARGET = 10
CLONE_NEWNET = 0x40000000


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(member_count=1)
    create_daemon(cluster, 0, host="storage", rack="rack0")
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 1, "force": True})
    return cluster


@pytest.fixture
def ctl(cluster):
    return Clustermapctl(cluster)


@pytest.fixture
def host(cluster):
    """It is in rack1 of the site east."""
    with Host(cluster, "host1") as host:
        move_to_site(host, "rack1", "east")
        yield host


def move_to_site(host, rack, site):
    agent = {"type": "agent.add", "host": host.agent.host, "public_key": host.agent.public_key, "rack": rack}
    host.cluster.apply_command(agent)
    host.cluster.apply_command({"type": "rack.move", "rack": rack, "site": site})


def start_writer(host, name, instance_id="first", assigned_host=None, **options):
    epoch = host.grant_client(name, pools={"volumes": "rw"})
    if assigned_host:
        command = {"type": "client.assign", "name": name, "instance_ids": [instance_id], "host": assigned_host}
        epoch = host.cluster.apply_command(command)["epoch"]
    reader = host.start_reader(client_name=name, instance_id=instance_id, **options)
    reader.wait_for_epoch(epoch)
    return reader


def make_fence(host_name):
    return {"type": "host.fence", "host": host_name}


def wait_for_session(ctl, name):
    wait_until(lambda: ctl.get_json(f"session list --client {name}")["items"], f"the session of {name}")


def is_covered(cluster, host_name):
    """Fences the host again."""
    epoch = cluster.apply_command(make_fence(host_name))["epoch"]
    response = cluster.members[0].get(f"/v1/fence-coverage?scope=host:{host_name}&min_epoch={epoch}")
    assert response.status == 200, response
    return response.json["covered"]


def restart_gateway(member):
    (process_id,) = member.find_process_ids("gateway")
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: process_id not in member.find_process_ids("gateway"), "the end of the gateway")
    wait_until(lambda: member.get("/v1/clients").status == 200, "a new gateway")


@pytest.mark.parametrize("scope", ["host host1", "site east"])
def test_fence_denies_attached_and_direct_instances_and_no_later_one(cluster, ctl, host, scope):
    kind, name = scope.split()
    attached = start_writer(host, "attached", assigned_host="host1").wait_until_attached()
    direct = start_writer(host, "direct", assigned_host="host1", socket_path=cluster.directory / "absent.sock")
    elsewhere = start_writer(
        host, "elsewhere", assigned_host="storage", socket_path=cluster.directory / "absent.sock"
    )
    ctl.run_command("rack move rack0 west")
    assert [item["name"] for item in ctl.get_json("client list --host host1")["items"]] == ["attached", "direct"]

    result = ctl.get_json(f"{kind} fence {name} --wait")
    assert result["barrier"]["reached"] and result["coverage"][f"{kind}:{name}"]["fenced_count"] == 2
    ctl.run_command("client assign attached first second --host host1")
    for reader in (attached, direct, host.start_reader(client_name="attached", instance_id="first")):
        reader.wait_for_status(is_denied=True)
    host.start_reader(client_name="attached", instance_id="second").wait_until_attached()
    elsewhere.wait_for_epoch(result["epoch"])

    assert [item["scope"] for item in ctl.get_json("location-fence list")["items"]] == [f"{kind}:{name}"]
    assert ctl.get_json(f"location-fence show {kind}:{name}")["covered"]
    assert "cannot be undone" in ctl.run_command(f"undo {result['log_index']}", exit_code=2).stderr
    ctl.run_command(f"{kind} unfence {name} --yes")
    host.start_reader(client_name="attached", instance_id="first").wait_until_attached()


@pytest.mark.parametrize("stop_signal", [None, signal.SIGTERM, signal.SIGKILL])
def test_instance_is_denied_on_another_host_than_its_assignment_names(cluster, ctl, host, stop_signal):
    """Without the agent, it connects directly."""
    start_writer(host, "placed", assigned_host="host1").wait_until_attached()
    host.grant_client("misplaced", pools={"volumes": "rw"})
    ctl.run_command("client assign misplaced first --host storage")
    if stop_signal:
        host.agent.stop(stop_signal)
    reader = host.start_reader(client_name="misplaced", instance_id="first")
    reader.wait_for_status(is_denied=True)
    assert reader.get_epoch() == 0
    host.start_reader(client_name="placed", instance_id="first").wait_for_status(is_stale=False)
    ctl.run_command("host fence host1 --wait")


@pytest.mark.parametrize("scope", ["host fence host1", "site fence east"])
def test_wait_names_a_running_instance_that_has_received_a_false_host(ctl, host, scope):
    reader = start_writer(host, "misassigned").wait_until_attached()
    wait_for_session(ctl, "misassigned")
    assert "misassigned" in ctl.run_command(f"{scope} --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr
    ctl.run_command("client assign misassigned first --host storage")
    reader.wait_for_status(is_denied=True)
    name = ":".join(scope.split()[::2])
    wait_until(lambda: not ctl.get_json(f"location-fence show {name}")["covered"], "the relay's report")
    assert "'first' of client 'misassigned'" in ctl.run_command(f"{scope} --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr
    ctl.run_command("client assign misassigned --none")
    ctl.run_command(f"{scope} --wait")


@requires_release
def test_wait_names_an_instance_that_a_silent_agent_of_the_previous_release_has_admitted(cluster, ctl):
    with Host(cluster, "old", PREVIOUS_PROGRAM) as old_host:
        start_writer(old_host, "misplaced", assigned_host="storage").wait_until_attached()
        target = "/v1/instances?client=misplaced&instance_id=first"
        wait_until(lambda: cluster.members[0].get(target).json["seen"], "the relay's report")
        old_host.agent.send_signal(signal.SIGSTOP)
        assert "'misplaced' on old" in ctl.run_command("host fence old --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr


@requires_release
def test_wait_names_a_misplaced_instance_for_as_long_as_an_agent_of_the_previous_release_serves_it(cluster, ctl):
    with Host(cluster, "old", PREVIOUS_PROGRAM) as old_host:
        start_writer(old_host, "misplaced").wait_until_attached()
        wait_for_session(ctl, "misplaced")
        ctl.run_command("client assign misplaced first --host storage")
        wait_until(lambda: not is_covered(cluster, "old"), "the report of the false host")
        restart_gateway(cluster.members[0])
        wait_until(lambda: not is_covered(cluster, "old"), "the repeated report")
        assert "'misplaced' on old" in ctl.run_command("host fence old --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr


def test_wait_names_a_direct_instance_that_has_received_a_false_host(cluster, ctl, host):
    host.agent.stop()
    reader = start_writer(host, "misassigned")
    ctl.run_command("client assign misassigned first --host storage")
    reader.wait_for_status(is_denied=True)
    wait_until(lambda: not is_covered(cluster, "host1"), "the relay's report")


def test_instance_with_fixed_relays_is_denied_on_another_host(cluster, ctl, host, monkeypatch):
    monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
    host.grant_client("misplaced", pools={"volumes": "rw"})
    epoch = ctl.get_json("client assign misplaced first --host storage")["epoch"]
    credentials = Credentials(load_private_key(host.key_file), client_name="misplaced", instance_id="first")
    addresses = [("127.0.0.1", cluster.members[0].subscriber_port)]
    with Subscriber(cluster.client_config_file, credentials, addresses=addresses) as subscriber:
        with pytest.raises(SubscriptionError, match="runs on host host1"):
            subscriber.wait_for_epoch(epoch)


def test_repeated_start_of_a_migration_leaves_the_source_running(ctl, host):
    source = start_writer(host, "vm").wait_until_attached()
    ctl.run_command("client assign vm first")
    for _ in range(2):
        ctl.run_command("client assign vm first second --host storage")
    assert [location["instance_id"] for location in ctl.get_json("client show vm")["item"]["locations"]] == ["second"]
    source.wait_for_epoch(host.grant_client("other"))
    assert "vm" in ctl.run_command("host fence host1 --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr


def test_wait_does_not_rely_on_a_blocklist_entry_that_expires(cluster, ctl, host):
    host.grant_client("vm", pools={"volumes": "rw"})
    ctl.run_command("client assign vm first")
    command = {"type": "blocklist.add", "client": "vm", "instance_id": "first"}
    cluster.apply_command(command | {"ttl_seconds": 3600})
    assert "vm" in ctl.run_command("host fence host1 --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr
    cluster.apply_command(command)
    ctl.run_command("host fence host1 --wait")


@mark_known_issue("T40", "only a gateway's memory has the host of an ended session, and only if that was misplaced")
@pytest.mark.parametrize("restarts_member", [False, True])
def test_coverage_names_an_instance_with_a_false_host_after_its_session(cluster, ctl, host, restarts_member):
    reader = start_writer(host, "misassigned").wait_until_attached()
    wait_for_session(ctl, "misassigned")
    if not restarts_member:
        reader.process.send_signal(signal.SIGSTOP)
        host.agent.stop(signal.SIGKILL)
        wait_until(lambda: not ctl.get_json("session list --client misassigned")["items"], "the end of the session")
    ctl.run_command("client assign misassigned first --host storage")
    if restarts_member:
        wait_until(lambda: not ctl.get_json("session list --client misassigned")["items"], "the end of the session")
        wait_until(lambda: not is_covered(cluster, "host1"), "the relay's report")
        cluster.members[0].kill()
        cluster.start()
    check_promise(not is_covered(cluster, "host1"), "the fence of host1 counts as complete without the instance")


@pytest.fixture
def routable_source_address():
    """Moves this thread into a network namespace in which connections to 127.0.0.1 come from 192.0.2.7."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net", "rb") as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("needs a network namespace")
        try:
            commands = "link set lo up\naddress add 192.0.2.7 dev lo\n"
            commands += "route replace local 127.0.0.1 dev lo table local src 192.0.2.7\n"
            subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@mark_known_issue("T41", "relays know the addresses of daemons, but not those of agents")
def test_direct_instance_at_the_address_of_another_hosts_agent_is_noticed(routable_source_address, cluster, host):
    host.grant_client("container", pools={"volumes": "rw"})
    cluster.apply_command({"type": "client.assign", "name": "container", "instance_ids": ["first"], "host": "storage"})
    reader = host.start_reader(client_name="container", instance_id="first", socket_path=cluster.directory / "absent")
    wait_until(lambda: reader.get_epoch() > 0 or reader.call_method("get_status")["is_denied"], "the relay's answer")
    is_noticed = reader.get_epoch() == 0 or is_reached_within(lambda: not is_covered(cluster, "host1"), 2)
    check_promise(is_noticed, "the instance is admitted, and the fence of host1 counts as complete without it")


@pytest.mark.parametrize("scope", ["host fence host1", "site fence east"])
@pytest.mark.parametrize("is_assigned", [False, True])
def test_instance_that_is_located_after_the_fence_needs_another(ctl, host, scope, is_assigned):
    reader = start_writer(host, "vm").wait_until_attached()
    if is_assigned:
        ctl.run_command("client assign vm first")
    ctl.run_command(f"{scope} --wait --request-id first-fence", exit_code=EXIT_UNKNOWN_TARGET)
    ctl.run_command("client assign vm first --host host1")
    message = ctl.run_command(f"{scope} --wait --request-id first-fence", exit_code=EXIT_UNKNOWN_TARGET).stderr
    assert "'first' of client 'vm'" in message and "new request id" in message
    ctl.run_command(f"{scope} --wait --request-id second-fence")
    reader.wait_for_status(is_denied=True)

    # A client that is created after the fence has run nowhere before it.
    start_writer(host, "successor", assigned_host="host1").wait_until_attached()
    ctl.run_command(f"{scope} --wait --request-id second-fence")


def test_barrier_of_a_host_waits_for_the_changes_after_its_fence(cluster, ctl, host):
    host.grant_client("unlocated", pools={"volumes": "rw"})
    fence_epoch = ctl.get_json("host fence host1 --request-id fence")["epoch"]
    ctl.get_json("client show unlocated")  # The read waits for the seal.
    epoch = ctl.get_json("client revoke unlocated --yes")["epoch"]
    assert ctl.get_json("host fence host1 --request-id fence --wait")["barrier"]["barrier_epoch"] >= epoch
    assert cluster.members[0].get(f"/v1/barrier?epoch={fence_epoch}&host=host1").json["barrier_epoch"] >= epoch


def test_evacuation_succeeds_with_a_silent_host_and_two_silent_members(create_cluster):
    cluster = create_cluster(member_count=5)
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 1, "force": True})
    with Host(cluster, "host1") as host, contextlib.ExitStack() as cleanup:
        start_writer(host, "vm", assigned_host="host1").wait_until_attached()
        host.agent.send_signal(signal.SIGSTOP)
        for member in cluster.members[3:]:
            member.send_signal(signal.SIGSTOP)
            cleanup.callback(member.send_signal, signal.SIGCONT)
        wait_until(lambda: cluster.members[0].send_command(make_fence("host1")).status == 200, "a leader")
        result = Clustermapctl(cluster).get_json(f"--member {cluster.members[0].address} host fence host1 --wait")
        assert result["coverage"]["host:host1"]["fenced_count"] == 1


def test_coverage_of_many_hosts_at_once_is_that_of_each(cluster, host):
    hosts = [f"compute{index}" for index in range(200)]
    grant = {"type": "client.grant", "public_keys": [host.public_key], "pools": {"volumes": "rw"}}
    commands = [grant | {"name": name} for name in hosts[::2]]
    commands += [{"type": "client.assign", "name": name, "instance_ids": ["a"], "host": name} for name in hosts[::2]]
    cluster.apply_command({"type": "batch", "commands": commands + [make_fence(name) for name in hosts]})
    with ThreadPoolExecutor(50) as executor:
        answers = executor.map(lambda name: cluster.members[0].get(f"/v1/fence-coverage?scope=host:{name}").json, hosts)
    assert [(answer["covered"], answer["fenced_count"]) for answer in answers] == [(True, 1), (False, 0)] * 100


def test_fence_outlasts_the_assignment(ctl, host):
    host.grant_client("vm", pools={"volumes": "rw"})
    # The read waits for the seal, so the assignment has an epoch of its own.
    ctl.get_json("client show vm")
    log_index = ctl.get_json("client assign vm first --host host1")["log_index"]
    ctl.run_command("host fence host1 --wait")
    assert "locations" in ctl.run_command(f"undo {log_index} --yes", exit_code=2).stderr
    epoch = ctl.get_json("client unassign vm --yes")["epoch"]
    host.start_reader(client_name="vm", instance_id="second").wait_for_epoch(epoch)
    host.start_reader(client_name="vm", instance_id="first").wait_for_status(is_denied=True)
    ctl.run_command("client revoke vm --yes")
    epoch = host.grant_client("vm", pools={"volumes": "rw"})
    host.start_reader(client_name="vm", instance_id="second").wait_for_epoch(epoch)
    host.start_reader(client_name="vm", instance_id="first").wait_for_status(is_denied=True)


def test_wait_succeeds_only_once_every_writer_has_a_host(cluster, ctl, host):
    """No session shows that the writer is absent from the fenced host: another instance may be there without one."""
    for name in ("host1", "agentless"):
        host.grant_client(f"on-{name}", pools={"volumes": "rw"})
        ctl.run_command(f"client assign on-{name} first --host {name}")
    start_writer(host, "unassigned", socket_path=cluster.directory / "absent.sock")
    for scope in ("host fence host1", "host fence agentless", "site fence east"):
        assert "unassigned" in ctl.run_command(f"{scope} --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr
    ctl.run_command("client assign unassigned first --host host1")
    for scope in ("host fence host1", "host fence agentless", "site fence east"):
        ctl.run_command(f"{scope} --wait")


def test_wait_names_a_writer_whose_host_has_joined_the_site_and_lost_its_agent(cluster, ctl, host):
    with Host(cluster, "host2") as late_host:
        start_writer(late_host, "late", assigned_host="host2")
        move_to_site(late_host, "rack2", "east")
        ctl.run_command("agent remove host2 --yes")
        assert "late" in ctl.run_command("site fence east --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr
    ctl.run_command("host fence host2 --wait")
    ctl.run_command("site fence east --wait")


def test_silent_agent_confirms_nothing_while_a_writer_has_no_host(ctl, host):
    start_writer(host, "fenced", assigned_host="host1")
    host.grant_client("unassigned", pools={"volumes": "rw"})
    host.grant_client("reader", pools={"volumes": "r"})
    host.agent.send_signal(signal.SIGSTOP)
    message = ctl.run_command("host fence host1 --wait --wait-timeout 1s", exit_code=EXIT_UNKNOWN_TARGET).stderr
    assert "host1" in message and "unassigned" in message and "reader" not in message

    # The fence trusts an assignment, and needs no answer from the silent host.
    ctl.run_command("client assign unassigned first --host storage")
    ctl.run_command("host fence host1 --wait")


def test_silent_relay_does_not_hide_an_instance_without_a_host(cluster, ctl, host):
    relay = cluster.add_relay("relay1", rack="rack1")
    relay.start()
    wait_until(lambda: ctl.get_json("agent list")["items"][0].get("relay") == "relay1", "a feed from the rack", 120)
    start_writer(host, "fenced", assigned_host="host1")
    host.grant_client("unassigned", pools={"volumes": "rw"})
    relay.send_signal(signal.SIGSTOP)
    host.start_reader(client_name="unassigned", instance_id="first").wait_until_attached()
    # Before, during and after the agent's failover.
    for _ in range(3):
        assert "unassigned" in ctl.run_command("host fence host1 --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr


def test_wait_reports_a_name_that_the_map_does_not_have(cluster, ctl):
    assert "nothing in the map" in ctl.run_command("host fence typo --wait", exit_code=EXIT_UNKNOWN_TARGET).stderr
    member = cluster.members[0]
    assert member.get("/v1/fence-coverage?scope=site:absent").status == 404
    assert member.get("/v1/fence-coverage?scope=rack:rack0").status == 400


def test_python_decodes_locations_and_fences(cluster, ctl, host):
    start_writer(host, "vm", assigned_host="host1")
    version = ctl.get_json("client show vm")["item"]["version"]
    epoch = ctl.get_json("site fence east")["epoch"]
    with Subscriber(cluster.client_config_file, grant_client(cluster, "observer")) as subscriber:
        subscriber.wait_for_epoch(epoch)
        state = subscriber.state.records
    client = records.decode_record(b"a/client/vm", state[b"a/client/vm"])
    assert client.locations == (records.InstanceLocation("first", "host1", "east", version),)
    (fence,) = records.select_records(state, records.LocationFence)
    assert fence.denies_instance(client, "first") and not fence.denies_instance(client, "second")
