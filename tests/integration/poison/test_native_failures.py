"""A committed record that makes native code fail is quarantined, and an operator can remove it."""

import contextlib
import os
import shutil
import subprocess

import pytest

from clustermap.subscriber import Subscriber
from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from harness.load import list_items
from harness.power_loss import mount_loop_disk, requires_root
from harness.stability import expect_stable_cluster, restart_cluster
from harness.subscribers import boot_daemon, connect_daemon, create_daemon, expect_event, grant_client, send_hello
from harness.tokens import create_token
from harness.upgrades import boot_and_fail_daemon, get_warning_codes

KINDS = ("throw", "abort", "null_dereference", "deep_recursion", "infinite_loop")


@pytest.fixture
def cluster(create_cluster):
    return create_cluster("clustermapd-faults", member_count=3)


def make_fence(instance_id, command_type="blocklist.add", **fields):
    return {"type": command_type, "client": "vm", "instance_id": instance_id} | fields


def make_batch(instance_ids, command_type="blocklist.add"):
    return {"type": "batch", "commands": [make_fence(instance_id, command_type) for instance_id in instance_ids]}


def add_poison(cluster, instance_id):
    """The record is one of three in its epoch."""
    return cluster.apply_command(make_batch(["a", instance_id, "z"]))["epoch"]


def wait_for_quarantine(members, scope, text):
    def names_record(member):
        warnings = member.get_status().get("health", [])
        messages = [warning["message"] for warning in warnings if warning["code"] == "record_quarantined"]
        return any(f"'{scope}'" in message and "the record" in message and text in message for message in messages)

    for member in members:
        wait_until(lambda: names_record(member), f"member {member.id} to name {text}")


def has_quarantine(member):
    return "record_quarantined" in get_warning_codes(member)


def remove_poison(cluster, command):
    epoch = cluster.apply_command(command)["epoch"]
    for member in cluster.members:
        wait_until(lambda: not has_quarantine(member), "the end of the warning")
    return epoch


def check_subscriber(cluster, subscriber):
    epoch, epoch_hash = cluster.wait_for_convergence()
    subscriber.wait_for_epoch(epoch)
    assert (subscriber.state.epoch, subscriber.state.hash.hex()) == (epoch, epoch_hash)


def get_restart_count(member, role):
    return wait_until(lambda: member.get_status().get("restart_counts"), "the gateway")[role]


@pytest.mark.parametrize(
    ("step", "kind"), [*(("epoch", kind) for kind in (*KINDS, "stray_write")), ("delta", "null_dereference")]
)
def test_epoch_that_cannot_be_encoded_reaches_subscribers_as_a_snapshot(cluster, step, kind):
    poison = f"unchecked.{step}.{kind}"
    with Subscriber(cluster.client_config_file, grant_client(cluster, "vm")) as subscriber:
        check_subscriber(cluster, subscriber)
        epoch = add_poison(cluster, poison)
        wait_for_quarantine(cluster.members, step, poison)
        cluster.wait_for_leader()
        restart_cluster(cluster)
        with expect_stable_cluster(cluster):
            subscriber.wait_for_epoch(cluster.apply_command(make_fence("later"))["epoch"])
            for member in cluster.members:
                wait_until(lambda: len(list_items(member, "/v1/blocklist")) == 4, "all fences")
                statuses = [member.get(f"/v1/epochs/{epoch + offset}").status for offset in (-1, 0, 1)]
                assert statuses == [200, 410 if step == "epoch" else 200, 200]
        # The deletion has the same key, so it triggers the injected bug too.
        subscriber.wait_for_epoch(remove_poison(cluster, make_fence(poison, "blocklist.remove")))
        check_subscriber(cluster, subscriber)


@pytest.mark.parametrize("kind", KINDS)
def test_failure_in_the_encoding_of_an_epoch_ends_no_replica(cluster, kind):
    poison = f"unchecked.epoch.{kind}"
    with expect_stable_cluster(cluster):
        cluster.apply_command(make_fence(poison))
        cluster.apply_command(make_fence("later"))
        wait_for_quarantine(cluster.members, "epoch", poison)


def test_stray_write_in_the_encoding_of_an_epoch_restarts_the_replica(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    cluster.apply_command(make_fence("unchecked.epoch.stray_write"))
    wait_until(lambda: get_restart_count(cluster.members[0], "replica") == 2, "two restarts")


@requires_root
def test_record_is_quarantined_while_the_run_directory_is_full(create_cluster, tmp_path):
    cluster = create_cluster("clustermapd-faults", member_count=1, start=False)
    run_directory = cluster.members[0].directory / "run"
    run_directory.mkdir()
    with mount_loop_disk(run_directory, tmp_path / "run.img"), contextlib.ExitStack() as stack:
        stack.callback(cluster.kill_nodes)
        cluster.start()
        with (run_directory / "filler").open("wb", buffering=0) as filler:
            for block_bytes in (1 << 20, 1024, 1024):
                with pytest.raises(OSError, match="No space left"):
                    while True:
                        filler.write(bytes(block_bytes))
                os.fsync(filler.fileno())
        cluster.apply_command(make_fence("unchecked.epoch.stray_write"))
        wait_for_quarantine(cluster.members, "epoch", "stray_write")


def test_snapshots_pause_until_the_record_is_removed_and_deltas_continue(cluster, tmp_path):
    poison = "unchecked.snapshot.null_dereference"
    credentials = grant_client(cluster, "vm")
    relay = cluster.add_relay("edge")
    member = cluster.members[0]
    backup = [BINARY_DIRECTORY / "clustermapd", "backup", "save", "--config", member.config_file, tmp_path / "backup"]

    def subscribe_at(port):
        return Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", port)])

    with Subscriber(cluster.client_config_file, credentials) as subscriber:
        check_subscriber(cluster, subscriber)
        add_poison(cluster, poison)
        # A restart empties the relays' snapshot caches.
        restart_cluster(cluster)
        relay.start()
        with subscribe_at(relay.port) as waiting:
            for other in cluster.members:
                with subscribe_at(other.subscriber_port) as new:
                    wait_until(lambda: new.receive_update(0.1) or has_quarantine(other), "the failure of a snapshot")
                    assert new.state.epoch == 0
            wait_for_quarantine(cluster.members, "snapshot", poison)
            wait_until(lambda: b"quarantined" in subprocess.run(backup, capture_output=True).stderr, "the refusal")

            cluster.wait_for_leader()
            subscriber.wait_for_epoch(cluster.apply_command(make_fence("later"))["epoch"])
            restart_cluster(cluster)
            with expect_stable_cluster(cluster):
                assert waiting.receive_update(1) is None
                key = next(key for key in subscriber.state.records if poison.encode() in key)
                cluster.run_program("repair", "--config", member.config_file, "--delete", key.decode())
                remove_poison(cluster, make_fence("last"))
                check_subscriber(cluster, waiting)
                subprocess.run(backup, check=True)


def test_health_says_that_a_record_blocks_the_feed_and_one_command_repairs_it(create_cluster):
    """Several relay processes fail on the same chunk at once."""
    cluster = create_cluster("clustermapd-faults", member_count=1, settings={"relay": {"process_count": 4}})
    member = cluster.members[0]
    poison = "unchecked.epoch.abort.unchecked.snapshot.abort"
    credentials = grant_client(cluster, "vm")
    with contextlib.ExitStack() as stack:
        subscribers = [stack.enter_context(Subscriber(cluster.client_config_file, credentials)) for _ in range(12)]
        for subscriber in subscribers:
            check_subscriber(cluster, subscriber)
        add_poison(cluster, poison)

        def is_feed_reported_blocked():
            assert [subscriber.receive_update(0.01) for subscriber in subscribers] == [None] * len(subscribers)
            messages = [warning["message"] for warning in member.get_status().get("health", [])]
            return any(poison in message and "the feed is blocked" in message for message in messages)

        wait_until(is_feed_reported_blocked, "the warning")
        epoch = remove_poison(cluster, make_fence(poison, "blocklist.remove"))
        for subscriber in subscribers:
            subscriber.wait_for_epoch(epoch)


def test_member_with_an_empty_disk_recovers_once_the_record_is_removed(cluster):
    poison = "unchecked.snapshot.abort"
    add_poison(cluster, poison)
    erased = cluster.members[0]
    erased.kill()
    shutil.rmtree(erased.data_directory)
    erased.start()
    cluster.apply_command(make_fence(poison, "blocklist.remove"))
    cluster.wait_for_leader()
    cluster.wait_for_convergence()


def test_response_shows_a_record_that_cannot_be_formatted_as_undecodable(cluster):
    poison = "unchecked.gateway.abort"
    epoch = add_poison(cluster, poison)
    with_changes = f"/v1/epochs/{epoch}?consistency=linearizable"
    ballot = cluster.wait_for_leader().get_status()["ballot"]
    for member in cluster.members:
        changes = wait_until(lambda: member.get(with_changes).json.get("changes"), "the changes of the epoch")
        assert [change["item"].get("undecodable", False) for change in changes] == [False, True, False]
        assert (get_restart_count(member, "gateway"), member.get_status()["ballot"]) == (2, ballot)
    wait_for_quarantine(cluster.members, "gateway", poison)
    remove_poison(cluster, make_fence(poison, "blocklist.remove"))


def test_controller_skips_the_record_and_serves_the_others(cluster):
    create_daemon(cluster, 9, host="unchecked.controller.null_dereference")
    wait_for_quarantine(cluster.members, "controller", "t/daemon/")
    leader = cluster.wait_for_leader()
    cluster.apply_command(make_fence("unchecked.controller.throw", ttl_seconds=1))
    wait_for_quarantine([leader], "controller", 'unchecked.controller.throw", so a fence there does not expire')
    cluster.apply_command(make_fence("other", ttl_seconds=1))
    wait_until(lambda: len(list_items(leader, "/v1/blocklist")) == 1, "the expiry of the other fence")
    boot_and_fail_daemon(cluster, leader.subscriber_port, 0)
    assert get_restart_count(leader, "controller") == 4
    cluster.apply_command(make_fence("unchecked.controller.throw", "blocklist.remove"))
    assert leader.get("/v1/usage").status == 503
    remove_poison(cluster, {"type": "daemon.remove", "id": 9})
    wait_until(lambda: leader.get("/v1/usage").status == 200, "the controller's answer")
    assert get_restart_count(leader, "controller") == 4


def test_no_answer_is_derived_from_a_map_without_its_quarantined_daemon(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    create_daemon(cluster, 9, host="unchecked.gateway.abort")
    epoch = cluster.apply_command(make_fence("other"))["epoch"]
    targets = [f"/v1/barrier?epoch={epoch}", "/v1/safe-to-stop?rack=rack", "/v1/usage", "/v1/balance"]
    # This request decodes the daemon.
    wait_until(lambda: member.get("/metrics").status == 200, "the metrics")
    wait_for_quarantine([member], "gateway", "t/daemon/0000000009")
    for target in targets:
        response = member.get(target)
        assert (response.status, "t/daemon/0000000009" in response.json["error"]["message"]) == (503, True)
    remove_poison(cluster, {"type": "daemon.remove", "id": 9})
    assert member.get(targets[0]).status == 200
    assert get_restart_count(member, "gateway") == 2


@pytest.mark.parametrize("bug", ["admission.abort", "relay.throw", "relay.deep_recursion", "relay.infinite_loop"])
def test_relay_refuses_only_the_identity_whose_record_it_fails_on(create_cluster, bug):
    cluster = create_cluster("clustermapd-faults", member_count=1, settings={"relay": {"process_count": 1}})
    (member,) = cluster.members
    name = f"unchecked.{bug}"
    with Subscriber(cluster.client_config_file, grant_client(cluster, name)) as refused:
        wait_until(lambda: refused.receive_update(0.1) or has_quarantine(member), "the quarantine", 120)
        wait_for_quarantine([member], "relay", f"a/client/{name}")
        with Subscriber(cluster.client_config_file, grant_client(cluster, "vm")) as other:
            check_subscriber(cluster, other)
            # Unlike a denial, this failure raises no exception, and the subscriber keeps trying.
            assert refused.receive_update(2) is None and refused.state.epoch == 0
            # On a busy machine, the supervisor's kill can precede the limit on CPU time, and it names no record.
            assert get_restart_count(member, "relay") == 2 + member.log_file.read_text().count("role_hung role=relay")
            other.wait_for_epoch(remove_poison(cluster, {"type": "client.revoke", "name": name}))


def test_suspension_of_all_clients_denies_none_of_them(create_cluster):
    """After a denial, a subscriber would give up, and its application would take the grant for revoked."""
    cluster = create_cluster("clustermapd-faults", member_count=1, settings={"relay": {"process_count": 1}})
    (member,) = cluster.members
    credentials = grant_client(cluster, "vm")

    def get_disconnect_code(client_credentials):
        with contextlib.suppress(OSError, EOFError):
            with contextlib.closing(send_hello(cluster, member.subscriber_port, client_credentials)) as connection:
                return expect_event(connection, "disconnect").code

    for index in range(4):
        poisoned = grant_client(cluster, f"unchecked.relay.abort.{index}")
        wait_until(lambda: get_disconnect_code(poisoned), "the refusal")
    assert get_restart_count(member, "relay") == 7
    assert get_disconnect_code(credentials) == "unavailable"


def test_quarantined_daemon_stays_in_the_count_of_propagation(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
    with contextlib.closing(connect_daemon(member, 7)) as connection:
        boot_daemon(member, connection, 7)

    def has_unavailable_daemon():
        return member.get("/v1/propagation").json.get("unavailable_daemon_count") == 1

    wait_until(has_unavailable_daemon, "the disconnect")
    cluster.apply_command({"type": "daemon.update", "id": 7, "host": "unchecked.gateway.abort"})
    wait_for_quarantine([member], "gateway", "t/daemon/0000000007")
    wait_until(has_unavailable_daemon, "the daemon in the new gateway's count", 20)


def test_gateway_refuses_only_the_token_that_it_fails_on(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    token = create_token(cluster, "unchecked.gateway.abort", "reader")
    wait_until(lambda: "quarantined" in str(member.get("/v1/pools", token=token).json), "the refusal")
    assert member.get("/v1/pools", token=token).status == 503
    assert (member.get("/v1/pools").status, get_restart_count(member, "gateway")) == (200, 2)


def test_suspension_of_all_tokens_calls_none_of_them_revoked(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    for token in [create_token(cluster, f"unchecked.gateway.abort.{index}", "reader") for index in range(4)]:
        assert wait_until(lambda: member.get("/v1/pools", token=token), "the gateway's answer").status == 503
    assert member.get("/v1/pools").status == 503


def test_native_code_has_one_function_that_decodes_a_record():
    """The quarantine does not see a record that is read without it. The module runs in the sandbox."""
    files = [file for name in ("src", "apps") for file in (REPOSITORY_DIRECTORY / name).rglob("*.[ch]*")]
    decoding_files = [file for file in files if "module" not in file.parts and b"GetRoot" in file.read_bytes()]
    assert decoding_files == [REPOSITORY_DIRECTORY / "src/map/record_codec.h"]


def test_a_thousand_such_records_cost_a_bounded_number_of_restarts(cluster):
    leader = cluster.wait_for_leader()
    cluster.apply_command(make_batch(f"unchecked.controller.throw.{index}" for index in range(1000)))
    wait_until(lambda: get_restart_count(leader, "controller") == 7, "the suspension of the blocklist scan")
    wait_until(lambda: "all records under" in str(leader.get_status()["health"]), "its warning")
    boot_and_fail_daemon(cluster, leader.subscriber_port, 0)
    assert get_restart_count(leader, "controller") == 7


def test_production_build_has_no_injection_and_another_executable_starts_without_quarantine(cluster):
    poison = "unchecked.epoch.abort"
    add_poison(cluster, poison)
    wait_for_quarantine(cluster.members, "epoch", poison)
    cluster.kill_nodes()
    for member in cluster.members:
        member.start("clustermapd")
    with expect_stable_cluster(cluster):
        epoch = cluster.apply_command(make_fence(poison, "blocklist.remove"))["epoch"]
        cluster.wait_for_convergence()
        assert [member.get(f"/v1/epochs/{epoch}").status for member in cluster.members] == [200] * 3
    assert b"injected exception" not in (BINARY_DIRECTORY / "clustermapd").read_bytes()
