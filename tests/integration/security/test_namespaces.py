"""Namespaces on a running cluster. tests/unit/module/namespace_test.cc has the rules of the commands."""

import contextlib
import itertools
import json
import os
import signal
import subprocess

import pytest

from clustermap import BarrierTimeoutError, Client, namespaces, records
from clustermap.subscriber import Credentials, Sections, Subscriber, SubscriptionError
from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host
from harness.cluster import LIBRARY_FILE
from harness.clustermapctl import Clustermapctl
from harness.floods import PUBLIC_KEY, make_batch
from harness.library import ClientError, LineProcess
from harness.releases import OLD_DRIVER, requires_release
from harness.restores import erase_member, finish_restore, run_restore, save_backup
from harness.subscribers import create_daemon, encode_public_key

# Libraries of release 0.5 lack the later placement version.
POOL = {"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 3, "placement_version": 1}
VM_SECTIONS = Sections.TOPOLOGY | Sections.POOLS


@pytest.fixture(scope="module")
def shared_cluster(open_cluster):
    with open_cluster(member_count=1) as cluster:
        cluster.apply_command(POOL)
        yield cluster


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(member_count=1)
    cluster.apply_command(POOL)
    return cluster


def make_grant(name, **fields):
    return {"type": "client.grant", "name": name, "public_keys": [PUBLIC_KEY], "pools": {}} | fields


def make_writer(name, instance_id="instance", **fields):
    """Returns the commands that create a client which may write to an exclusive namespace."""
    return [make_grant(name, **fields), {"type": "client.assign", "name": name, "instance_ids": [instance_id]}]


def make_attachment(namespace, client, access="rw", **fields):
    identity = {"pool": "volumes", "namespace": namespace, "client": client}
    return {"type": "namespace.attach", **identity, "access": access, "exclusive": "w" in access} | fields


def get_attachments(cluster, namespace):
    page = cluster.members[0].get(f"/v1/namespaces?pool=volumes&namespace={namespace}&consistency=linearizable").json
    return {attachment["client"]: attachment["access"] for item in page["items"] for attachment in item["attachments"]}


def start_daemon(host, daemon_id):
    """It uses no agent, which would confirm a barrier for it."""
    create_daemon(host.cluster, daemon_id, host=host.agent.host, public_key=host.public_key)
    command = [BINARY_DIRECTORY / "example-daemon", host.cluster.client_config_file, host.key_file]
    command += [host.agent.directory / f"cache-{daemon_id}", str(daemon_id), "192.0.2.1:6800"]
    daemon = LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    host.enter_context(daemon)
    host.callback(daemon.kill)
    assert daemon.stdout.readline() == "up\n"
    return daemon


def request_write(daemon, epoch, client, namespace="disk"):
    return daemon.exchange_line(f"write 1 {epoch} {client} instance {PUBLIC_KEY} 192.0.2.9 {namespace}")


def wait_for_decision(daemon, *request):
    """A daemon whose map is stale decides nothing."""
    return wait_until(lambda: (answer := request_write(daemon, *request)) != "unavailable" and answer, "a decision")


def test_handover_returns_only_once_no_daemon_allows_the_old_writer(cluster):
    with Host(cluster, "host0") as host, Client(cluster.client_config_file) as client:
        daemon, paused_daemon = start_daemon(host, 0), start_daemon(host, 1)
        grants = [*make_writer("old"), *make_writer("new"), make_grant("wide", pools={"volumes": "rw"})]
        cluster.apply_command(make_batch(grants))
        first_epoch = client.hand_over_namespace("volumes", "disk", None, "old", timeout_s=50)
        requests = [("old", "disk"), ("old", "other"), ("old", ""), ("new", "disk"), ("wide", "disk"), ("wide", "")]
        decisions = [wait_for_decision(paused_daemon, first_epoch, *request) for request in requests]
        assert decisions == ["allowed", "denied", "denied", "denied", "denied", "allowed"]

        paused_daemon.send_signal(signal.SIGSTOP)
        os.waitpid(paused_daemon.pid, os.WUNTRACED)
        with pytest.raises(BarrierTimeoutError):
            client.hand_over_namespace("volumes", "disk", "old", "new", request_id="handover", timeout_s=0.2)
        cluster.apply_command({"type": "daemon.mark_down", "id": 1, "force": True})
        epoch = client.hand_over_namespace("volumes", "disk", "old", "new", request_id="handover", timeout_s=50)
        paused_daemon.send_signal(signal.SIGCONT)
        assert request_write(paused_daemon, first_epoch, "old") in ("unavailable", "denied")
        assert wait_for_decision(daemon, first_epoch, "old") == "denied"
        assert wait_for_decision(daemon, epoch, "new") == "allowed"


def test_applied_handover_whose_barrier_reaches_no_member_names_its_request(cluster, monkeypatch):
    cluster.apply_command(make_batch(make_writer("new")))
    with Client(cluster.client_config_file) as client:
        wait_for_barrier = client.wait_for_barrier

        def wait_after_outage(*arguments, **options):
            cluster.kill_nodes()
            return wait_for_barrier(*arguments, **options)

        with monkeypatch.context() as patch, pytest.raises(BarrierTimeoutError, match="is applied") as failure:
            patch.setattr(client, "wait_for_barrier", wait_after_outage)
            client.hand_over_namespace("volumes", "disk", None, "new")
        cluster.start()
        epoch = client.hand_over_namespace("volumes", "disk", None, "new", request_id=failure.value.request_id)
    assert (epoch, failure.value.is_final) == (failure.value.response["epoch"], False)


def test_vm_on_a_filtered_host_learns_its_own_attachments(shared_cluster, monkeypatch):
    cluster = shared_cluster
    credentials = Credentials(os.urandom(32), client_name="filtered-vm", instance_id="instance")
    vm = make_writer("filtered-vm", public_keys=[encode_public_key(credentials)], sections=["topology", "pools"])
    attachments = [make_attachment("own-disk", "filtered-vm"), make_attachment("secret-disk", "secret-tenant")]
    cluster.apply_command(make_batch([*vm, *make_writer("secret-tenant"), *attachments]))
    own_disk, image = records.NamespaceGrant(1, "own-disk", "rw", True), records.NamespaceGrant(1, "image", "r", False)
    with Host(cluster, "compute") as host, contextlib.ExitStack() as stack:
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", str(host.agent.socket_path))
        attached_vm = stack.enter_context(Subscriber(cluster.client_config_file, credentials, VM_SECTIONS))
        monkeypatch.setenv("CLUSTERMAP_AGENT_SOCKET", "")
        direct_vm = stack.enter_context(Subscriber(cluster.client_config_file, credentials, VM_SECTIONS))
        host.attach_client("neighbor", sections=int(VM_SECTIONS))
        wait_until(lambda: "is_filtered=true" in host.agent.log_file.read_text(), "a filtered map")
        for vm in (attached_vm, direct_vm):
            assert namespaces.fetch_attachments(vm).attachments == [own_disk]

        readers = [make_attachment("image", client, "r") for client in ("filtered-vm", "secret-tenant")]
        epoch = cluster.apply_command(make_batch(readers))["epoch"]
        for vm in (attached_vm, direct_vm):
            vm.wait_for_epoch(epoch)
            answer = namespaces.fetch_attachments(vm)
            assert answer.epoch >= epoch and answer.attachments == [image, own_disk]
            assert not any(key.startswith(b"a/") for key in vm.state.records)
            with pytest.raises(SubscriptionError, match="missing_section"):
                namespaces.list_attachments(vm, "filtered-vm")
        assert "hash_mismatch" not in host.agent.log_file.read_text()


def test_python_daemon_authorizes_and_decodes_namespaces(shared_cluster):
    credentials = Credentials(os.urandom(32), client_name="auditor")
    commands = [make_grant("auditor", public_keys=[encode_public_key(credentials)]), make_grant("python-vm")]
    epoch = shared_cluster.apply_command(make_batch([*commands, make_attachment("python", "python-vm", "r")]))["epoch"]
    peer = {"name": "python-vm", "instance_id": "1", "public_key": PUBLIC_KEY, "address": "192.0.2.9"}
    with Subscriber(shared_cluster.client_config_file, credentials) as subscriber:
        subscriber.wait_for_epoch(epoch)
        namespaces.authorize_namespace(subscriber, 1, "python", "r", **peer)
        for namespace, access in [("python", "w"), ("python\0", "r"), ("", "r")]:
            with pytest.raises(SubscriptionError, match="forbidden"):
                namespaces.authorize_namespace(subscriber, 1, namespace, access, **peer)
        grant = records.NamespaceGrant(1, "python", "r", False)
        assert namespaces.list_attachments(subscriber, "python-vm") == [grant]
        decoded = {item.name: item for item in records.select_records(subscriber.state.records, records.Namespace)}
        assert decoded["python"].attachments == (records.Attachment("python-vm", "r", False),)


def test_undo_reverts_a_handover_and_a_revocation_but_not_after_a_later_handover(shared_cluster):
    ctl = Clustermapctl(shared_cluster)

    def run_in_own_epoch(arguments):
        get_attachments(shared_cluster, "undone")  # The read waits for the seal.
        log_index = ctl.get_json(arguments)["log_index"]
        get_attachments(shared_cluster, "undone")
        return log_index

    for name in ("undo-a", "undo-b", "undo-c"):
        ctl.run_command(f"client grant {name} --no-pools --public-key {PUBLIC_KEY}")
        ctl.run_command(f"client assign {name} instance")
    ctl.run_command("namespace attach volumes undone undo-b rw --exclusive")
    assert "undo-b" in ctl.run_command("namespace attach volumes undone undo-a rw", exit_code=4).stderr
    handover = "namespace hand-over volumes undone undo-b undo-a --wait --wait-timeout 50s"
    for arguments in (handover, "client revoke undo-b --yes"):
        run_in_own_epoch(f"undo {run_in_own_epoch(arguments)} --yes")
        assert get_attachments(shared_cluster, "undone") == {"undo-b": "rw"}
    row = ctl.run_command("namespace list --client undo-b").stdout.splitlines()[1]
    assert row.split()[:4] == ["volumes", "undone", "yes", "undo-b=rw"]

    log_index = run_in_own_epoch("namespace hand-over volumes undone undo-b undo-a")
    ctl.run_command("namespace hand-over volumes undone undo-a undo-c")
    assert ctl.get_json(f"undo {log_index} --yes", exit_code=4)["error"]["code"] == "version_mismatch"
    assert get_attachments(shared_cluster, "undone") == {"undo-c": "rw"}


def test_undo_detaches_an_exclusive_writer_before_it_unassigns_it(shared_cluster):
    shared_cluster.apply_command(make_grant("late"))
    attachment = make_attachment("late", "late")
    assert "client.assign" in shared_cluster.resolve_command(attachment).json["error"]["message"]
    get_attachments(shared_cluster, "late")  # The read waits for the seal.
    log_index = shared_cluster.apply_command(make_batch([make_writer("late")[1], attachment]))["log_index"]
    Clustermapctl(shared_cluster).run_command(f"undo {log_index} --yes")
    assert get_attachments(shared_cluster, "late") == {}


def test_applying_an_old_export_changes_no_attachment(shared_cluster):
    ctl = Clustermapctl(shared_cluster)
    commands = [*make_writer("state-a"), *make_writer("state-b"), make_attachment("state", "state-a")]
    shared_cluster.apply_command(make_batch(commands))
    state = json.loads(ctl.run_command("export --kind client").stdout)
    ctl.run_command("namespace hand-over volumes state state-a state-b")
    shared_cluster.apply_command(make_grant("state-b", pools={"volumes": "r"}))
    assert len(ctl.get_json("apply -", input_text=json.dumps(state))["changes"]) == 1
    assert get_attachments(shared_cluster, "state") == {"state-b": "rw"}


def test_restore_keeps_the_attachments_and_a_pool_deletion_removes_any_number(cluster, tmp_path):
    (member,) = cluster.members
    for first_index in range(0, 6000, 250):
        names = [f"vm-{index}" for index in range(first_index, first_index + 250)]
        attachments = [make_attachment(f"{name}-{disk}", name) for name in names for disk in range(2)]
        cluster.apply_command(make_batch([*itertools.chain(*map(make_writer, names)), *attachments]))
    backup_file = save_backup(cluster, tmp_path / "backup")
    erase_member(member)
    run_restore(member, "--file", backup_file)
    cluster.start()
    finish_restore(cluster)
    assert member.send_command(make_attachment("vm-0-0", "vm-1")).json["error"]["code"] == "failed_precondition"
    cluster.apply_command({"type": "pool.delete", "name": "volumes", "confirm": "volumes", "force": True})
    wait_until(lambda: member.get("/v1/namespaces?limit=1").json["items"] == [], "the end of the cleanup")
    assert "namespaces" not in member.get("/v1/clients/vm-999").json["item"]


def start_driver(host, program, environment=None, **options):
    driver = LineProcess([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
    host.enter_context(driver)
    host.callback(driver.kill)
    driver.call_method("open_client", config_file=host.cluster.client_config_file, key_file=host.key_file, **options)
    return driver


def test_cpp_client_fetches_its_attachments(shared_cluster):
    with Host(shared_cluster, "cpp-host") as host:
        host.grant_client("cpp-vm", sections=["topology", "pools"])
        shared_cluster.apply_command(make_writer("cpp-vm")[1])
        environment, identity = host.agent.make_environment(), {"client_name": "cpp-vm", "instance_id": "instance"}
        driver = start_driver(host, BINARY_DIRECTORY / "client-driver", environment, **identity)
        assert driver.call_method("fetch_attachments") == []
        epoch = shared_cluster.apply_command(make_attachment("cpp-disk", "cpp-vm"))["epoch"]
        driver.call_method("wait_for_epoch", epoch=epoch)
        assert driver.call_method("fetch_attachments") == [[1, "cpp-disk", 3, True]]


@requires_release
@pytest.mark.parametrize("has_new_library", [False, True])
def test_daemon_written_for_the_previous_release_works_until_a_namespace_is_used(cluster, has_new_library):
    environment = os.environ | ({"LD_PRELOAD": LIBRARY_FILE} if has_new_library else {})
    (member,) = cluster.members
    with Host(cluster, "host0") as host:
        create_daemon(cluster, 0, host="host0", public_key=host.public_key)
        cluster.apply_command(make_batch(make_writer("vm")))
        daemon = start_driver(host, OLD_DRIVER, environment, client_name="", daemon_id=0)
        daemon.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
        attachment = make_attachment("disk", "vm", force=True)
        error = member.send_command(attachment).json["error"]
        assert error["code"] == "failed_precondition" and "daemon 0" in error["message"]
        daemon.call_method("shut_down_daemon")
        daemon.expect_clean_exit()

        cluster.apply_command(attachment)
        daemon = start_driver(host, OLD_DRIVER, environment, client_name="", daemon_id=0)
        with pytest.raises(ClientError):
            daemon.call_method("boot_daemon", addresses=["192.0.2.1:6800"], timeout_ms=500)
        method, field = ("get_daemon_status", "message") if has_new_library else ("get_status", "error_message")
        wait_until(lambda: "feature namespaces" in daemon.call_method(method)[field], "the reason of the refusal")
        assert not member.get("/v1/daemons/0").json["item"]["up"]
