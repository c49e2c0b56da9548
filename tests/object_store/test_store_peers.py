"""The store with damaged or exchanged disks, reused addresses, old copies and large objects."""

import contextlib
import copy
import os
import shutil
import signal
import time

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import create_key_file
from harness.known_issues import is_reached_within
from object_store.store import SETTINGS, Client, Store
from object_store.peering_support import NAME, create_epoch, move_pg, start_daemons, stop_daemons, wait_for_checkpoint


@pytest.fixture
def start_store(create_cluster):
    """The pool has one PG, on the daemons 0, 2 and 4. Only the test marks daemons down."""
    with contextlib.ExitStack() as stack:

        def start(settings=None, **options):
            store = stack.enter_context(Store(create_cluster(member_count=1, settings=SETTINGS | (settings or {}))))
            store.start(pg_count=1, flags=["nodown"], **options)
            move_pg(store, [0, 2, 4])
            return store

        yield start


def test_unreadable_journal_stops_the_start_and_is_kept(start_store, monkeypatch):
    store = start_store()
    daemon = store.daemons[0]
    stop_daemons(store, 0)
    journal_file = daemon.directory / "journal"
    contents = journal_file.read_bytes()
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BINARY_DIRECTORY.parent / "test-bin/libunreadable_file.so"))
        patch.setenv("UNREADABLE_FILE", str(journal_file))
        daemon.start()
    wait_until(
        lambda: daemon.process.poll() is not None or not journal_file.read_bytes().startswith(contents), "a start"
    )
    assert journal_file.read_bytes() == contents
    assert daemon.process.returncode == 1 and "cannot read" in daemon.log_file.read_text()


def test_copy_that_has_lost_its_last_writes_does_not_replace_the_intact_ones(start_store):
    store = start_store()
    wait_for_checkpoint(store)
    journal_file = store.daemons[0].directory / "journal"
    size = journal_file.stat().st_size
    values = {name: store.client.write_object(name) for name in ("first", "second")}
    stop_daemons(store, 0, 2, 4)
    os.truncate(journal_file, size)
    # With one boot epoch, no interval has only the intact copies.
    store.apply_command("flag.set", flag="noup", scope="cluster")
    for daemon_id in (2, 4, 0):
        store.daemons[daemon_id].start()
    store.network.is_held = lambda request: request["type"] == "query"
    store.apply_command("flag.unset", flag="noup", scope="cluster")
    start_daemons(store, 0, 2, 4)
    store.network.reset_rules()
    assert {name: store.client.read_object(name) for name in values} == values


def leave_last_write_on_daemon_0(store):
    """Daemon 4 misses it, and daemon 2 is stopped after it. Returns its value."""
    move_pg(store, [4, 2, 0])
    stop_daemons(store, 4)
    value = store.client.write_object(NAME)
    stop_daemons(store, 2)
    return value


def test_daemon_does_not_answer_for_the_previous_owner_of_its_address(start_store):
    store = start_store()
    value = leave_last_write_on_daemon_0(store)
    crashed, restarted = store.daemons[0], store.daemons[1]
    crashed.kill()
    restarted.kill()
    crashed.port, restarted.port = restarted.port, crashed.port
    responses = []
    store.network.alter_response = lambda request, response: (
        responses.append(response) if (request["type"], request["receiver_id"]) == ("query", 0) else None
    )
    restarted.start()
    start_daemons(store, 4)
    store.wait_for_blocked_pg("the proof is for daemon/0, but this process is daemon/1")
    assert responses == []
    store.start_daemons()
    assert store.client.read_object(NAME) == value


def test_daemon_refuses_the_directory_of_another(start_store):
    store = start_store()
    stop_daemons(store, 0, 2)
    daemon = store.daemons[0]
    daemon.directory = store.daemons[2].directory
    daemon.start()
    wait_until(lambda: daemon.process.poll() is not None or 0 not in store.list_down_ids(), "an exit or a boot")
    assert daemon.process.returncode == 1
    assert "belongs to daemon 2, not to daemon 0" in daemon.log_file.read_text()


def test_returning_disk_does_not_answer_for_an_interval_that_another_one_served(start_store):
    """As if the daemon had once started while its disk was not mounted."""
    store = start_store()
    move_pg(store, [4, 2, 0])
    daemon = store.daemons[0]
    stop_daemons(store, 0)
    mounted_directory, daemon.directory = daemon.directory, store.cluster.directory / "mount-point"
    start_daemons(store, 0)
    value = leave_last_write_on_daemon_0(store)
    stop_daemons(store, 0)
    daemon.directory = mounted_directory
    start_daemons(store, 0, 4)

    def is_blocked_or_serving():
        is_blocked = "it needs one of the daemons [2,0]" in store.daemons[4].log_file.read_text()
        return is_blocked or store.list_results(type="get", name=NAME)

    assert wait_until(is_blocked_or_serving, "the end of peering") is True
    start_daemons(store, 2)
    # The disk of daemon 2 may be a snapshot, and the other one of that interval has not answered.
    store.wait_for_blocked_pg("it needs a second of the daemons [2,0]")
    stop_daemons(store, 0)
    store.apply_command("daemon.mark_lost", id=0, force=True)
    assert store.client.read_object(NAME) == value


@pytest.mark.parametrize("has_later_boot", [False, True])
def test_disk_snapshot_does_not_answer_alone_for_its_last_interval(start_store, has_later_boot):
    """After a later boot the disk is known to be old, so the PG also waits for a daemon that is out."""
    store = start_store()
    move_pg(store, [4, 2, 0])
    stop_daemons(store, 4)
    store.client.write_object(NAME)
    journal_file = store.daemons[0].directory / "journal"
    snapshot = journal_file.read_bytes()
    value = store.client.write_object(NAME)
    stop_daemons(store, 0, 2)
    if has_later_boot:
        start_daemons(store, 0)
        stop_daemons(store, 0)
        store.apply_command("daemon.mark_out", id=2, force=True)
    journal_file.write_bytes(snapshot)
    start_daemons(store, 0)
    log_file = store.daemons[4].log_file
    log_size = len(log_file.read_text())
    start_daemons(store, 4)

    def is_blocked_or_serving():
        return "of the daemons [2,0]" in log_file.read_text()[log_size:] or store.list_results(type="get", name=NAME)

    assert wait_until(is_blocked_or_serving, "the end of peering") is True
    start_daemons(store, 2)
    assert store.client.read_object(NAME) == value


@pytest.mark.parametrize("command_type", ["daemon.mark_out", "daemon.remove"])
def test_disk_snapshot_loses_no_write_while_the_other_copy_is_down_and_out(start_store, command_type):
    store = start_store()
    stop_daemons(store, 4)
    store.client.write_object(NAME)
    journal_file = store.daemons[0].directory / "journal"
    snapshot = journal_file.read_bytes()
    value = store.client.write_object(NAME)
    stop_daemons(store, 0, 2)
    store.apply_command(command_type, id=2, force=True)
    journal_file.write_bytes(snapshot)
    start_daemons(store, 0, 4)
    store.wait_for_blocked_pg("it needs a second of the daemons [0,2]")
    if command_type == "daemon.remove":
        store.apply_command("daemon.restore_disk", id=2)
    else:
        # One blocked attempt does not show that the next one waits too.
        assert not is_reached_within(lambda: bool(store.list_results(type="get", name=NAME)), 60)
    start_daemons(store, 2)
    assert store.client.read_object(NAME) == value


def test_successor_with_a_new_disk_waits_for_the_lease_of_the_replaced_process(start_store):
    store = start_store()
    replaced = store.daemons[0]
    successor = copy.copy(replaced)
    successor.port, successor.process, successor.agent = store.cluster.ports.allocate_ports(2), None, None
    successor.config_file, successor.directory = store.cluster.client_config_file, store.cluster.directory / "new-disk"
    store.network.add_proxy(0, successor.port + 1, successor.port)
    store.callback(successor.kill)
    store.key_file, client_key_file = store.cluster.directory / "new.pem", store.key_file
    public_key = create_key_file(store.key_file)
    wait_until(lambda: "result" in replaced.read_object(NAME), "a read")
    replaced.agent.send_signal(signal.SIGSTOP)
    store.callback(replaced.agent.send_signal, signal.SIGCONT)
    store.apply_command("daemon.replace", id=0, public_key=public_key, force=True)
    successor.start()
    store.key_file = client_key_file
    wait_until(lambda: 0 not in store.list_down_ids(), "the boot of the successor")
    Client(store).write_object(NAME)
    replaced.read_object(NAME)
    store.check_history()


def test_primary_without_a_lease_reports_its_pg_as_inactive(start_store):
    store = start_store()
    for daemon_id in (2, 4):
        store.daemons[daemon_id].kill()
        shutil.rmtree(store.daemons[daemon_id].directory)
    wait_until(lambda: store.get_json("/v1/usage")["pools"][0]["inactive_pg_count"] == 1, "an inactive PG")


def test_last_copy_cannot_be_erased_while_nodown_keeps_failed_daemons_up(start_store):
    store = start_store()
    member = store.cluster.members[0]
    for daemon_id in (2, 4):
        store.daemons[daemon_id].kill()
    wait_until(lambda: "mark_down_blocked" in str(member.get("/v1/health").json), "the blocked mark-downs")
    assert not store.get_json("/v1/safe-to-stop?daemons=0&erase")["is_safe"]
    public_key = create_key_file(store.cluster.directory / "new.pem")
    response = member.send_command({"type": "daemon.replace", "id": 0, "public_key": public_key})
    assert response.json["error"]["code"] == "unsafe_change"


def test_copy_from_a_trimmed_epoch_does_not_block_peering(start_store):
    store = start_store(settings={"replica": {"retained_epochs": 40}})
    stop_daemons(store, 0)
    move_pg(store, [6, 2, 4])
    value = store.client.write_object(NAME)
    start_daemons(store, 0)
    old_epoch = create_epoch(store)

    def is_trimmed():
        for _ in range(15):
            create_epoch(store)
        time.sleep(1.1)  # The first change after a second's pause trims.
        return store.cluster.members[0].get(f"/v1/epochs/{old_epoch}").status == 410

    wait_until(is_trimmed, "a trimmed epoch", timeout_s=120)
    wait_for_checkpoint(store)
    move_pg(store, [0, 3, 5])
    assert store.client.read_object(NAME) == value


@pytest.mark.parametrize("object_count, value_bytes", [(20, 4 << 20), (7, 10 << 20)], ids=["backfill", "activation"])
def test_pg_with_large_objects_moves(start_store, object_count, value_bytes):
    store = start_store()
    values = {f"large{index}": str(index % 10) * value_bytes for index in range(object_count)}
    for name, value in values.items():
        assert store.client.process.exchange_line(f"put {name} {value}") == "ok"
    move_pg(store, [6, 2, 4])
    assert store.get_primary(NAME).id == 6
    assert all(store.client.process.exchange_line(f"get {name}") == f"ok {value}" for name, value in values.items())


def test_value_above_the_limit_is_refused(start_store):
    store = start_store()
    value = store.client.write_object(NAME)
    assert store.client.process.exchange_line(f"put {NAME} {'x' * (17 << 20)}") == "too_large"
    assert store.client.read_object(NAME) == value


def test_stale_stray_copy_does_not_overwrite_the_writes_of_a_backfill_target(start_store):
    store = start_store()
    store.client.write_object(NAME)
    stop_daemons(store, 4)
    move_pg(store, [0, 2, 6])
    start_daemons(store, 4)
    values = {name: store.client.write_object(name) for name in (NAME, "second")}
    stop_daemons(store, 6)
    for index in range(70):
        store.client.write_object(f"missed{index}")
    ballots = []

    def is_later_batch(request):
        if request["type"] == "backfill" and request["ballot"] not in ballots:
            ballots.append(request["ballot"])
        return request["type"] == "backfill" and request["sender_id"] == 0 and request["ballot"] != ballots[0]

    store.network.is_held = is_later_batch
    start_daemons(store, 6)
    wait_until(lambda: len(ballots) > 1, "the second batch of the backfill")
    stop_daemons(store, 0, 2)
    for command_type in ("daemon.mark_lost", "daemon.mark_out"):
        store.apply_command("batch", commands=[{"type": command_type, "id": id, "force": True} for id in (0, 2)])
    assert {name: store.client.read_object(name) for name in values} == values
    assert store.client.read_object("missed0") is not None


def test_second_process_of_an_instance_has_its_puts_applied(start_store):
    store = start_store()
    for _ in range(2):
        client = Client(store, name="vm/reused")
        assert client.write_object(NAME) == client.read_object(NAME)
        client.process.expect_clean_exit()


def test_pg_peers_when_its_marked_out_daemons_return(start_store):
    store = start_store(object_count=12)
    value = store.client.write_object(NAME)
    stop_daemons(store, 0, 2, 4)
    store.apply_command("batch", commands=[{"type": "daemon.mark_out", "id": id, "force": True} for id in (0, 2, 4)])
    store.wait_for_blocked_pg("it needs one of the daemons [0,2,4]")
    start_daemons(store, 0, 2, 4)
    assert store.client.read_object(NAME) == value
