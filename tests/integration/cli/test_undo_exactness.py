"""`clustermapctl undo` reverts exactly its command or fails, and its exit code matches the log."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from clustermap import Client, RejectedError
from clustermapctl import undo, undo_plan, writes
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.tokens import create_token, hash_token


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        tool = Clustermapctl(cluster)
        tool.run_command("key generate key.pem")
        rows = "".join(f"{index},host{index},rack0,1\n" for index in range(8))
        tool.run_command("import -", input_text="id,host,rack,weight\n" + rows)
        tool.run_command("pool create volumes --pg-count 8 --size 2")
        for name in ("first", "second"):
            create_token(cluster, name, "orchestrator")
        yield tool


def apply_alone(ctl, command, **options):
    """Returns the log index. A read waits for the seal of the earlier commands, so the epoch has no other."""
    ctl.cluster.members[0].get("/v1/flags?consistency=linearizable")
    return ctl.get_json(command, **options)["log_index"]


def list_flags(ctl):
    return [item | {"version": 0} for item in ctl.get_json("flag list")["items"]]


@pytest.mark.parametrize(
    "earlier_command, command, exit_code",
    [
        ("maintenance enter host:host0", "maintenance exit host:host0", 0),
        ("maintenance enter host:host1", "flag unset noout host:host1", 0),
        ("flag set noout host:host2", "maintenance enter host:host2", 0),
        ("maintenance enter host:host3", "flag set noout host:host3", 0),
        ("maintenance enter host:host4", "maintenance enter host:host4", 2),
    ],
)
def test_maintenance_is_restored(ctl, earlier_command, command, exit_code):
    apply_alone(ctl, earlier_command)
    expected_flags = list_flags(ctl)
    ctl.run_command(f"undo {apply_alone(ctl, command)} --yes", exit_code)
    assert list_flags(ctl) == expected_flags


def test_history_attributes_a_deleted_flag_to_the_end_of_a_maintenance():
    result = {"body": json.dumps({"type": "maintenance.exit", "scope": "host:a"})}
    assert undo_plan.may_write_record(result, "flag noout host:a")


def test_owner_is_restored(ctl):
    grant = "client grant owned --public-key key.pem --pool volumes:"
    apply_alone(ctl, f"{grant}r")
    log_index = apply_alone(ctl, f"{grant}rw --owner first")
    assert "no command removes its owner" in ctl.run_command(f"undo {log_index} --yes", 2).stderr
    ctl.run_command(f"undo {apply_alone(ctl, f'{grant}r --owner second')} --yes")
    item = ctl.get_json("client show owned")["item"]
    assert (item["owner"], item["pools"]) == ("first", {"volumes": "rw"})


def test_mark_in_on_boot_is_not_dropped(ctl):
    log_index = apply_alone(ctl, "daemon mark-in 4")
    assert "next boot" in ctl.run_command(f"undo {log_index} --yes", 2).stderr


def test_later_dependent_record_is_kept(ctl):
    log_index = apply_alone(ctl, "daemon create 20 --host new --rack rack0 --weight 1")
    apply_alone(ctl, "attribute set daemon:20 serial 7")
    assert "would also change" in ctl.run_command(f"undo {log_index} --yes", 4).stderr
    ctl.run_command("attribute remove daemon:20 serial")
    ctl.run_command(f"undo {log_index} --yes")


def test_later_command_with_a_redacted_body_is_noticed(ctl):
    environment = {"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "operator", "operator")}
    apply_alone(ctl, "attribute set cluster redacted 1")
    log_index = apply_alone(ctl, "attribute remove cluster redacted")
    attribute = {"scope": "cluster", "key": "redacted"}
    commands = [attribute | {"type": "attribute.set", "value": "2"}, attribute | {"type": "attribute.remove"}]
    for index, command in enumerate(commands):
        token = {"type": "token.create", "name": f"t{index}", "role": "reader", "token_sha256": hash_token(str(index))}
        apply_alone(ctl, "command submit -", input_text=json.dumps([command, token]))
    assert "the later command" in ctl.run_command(f"undo {log_index} --yes", 4, env=environment).stderr
    # Another record is not affected by a redacted command.
    log_index = apply_alone(ctl, "attribute set cluster unrelated 1")
    apply_alone(ctl, "attribute set cluster next_epoch 0")
    apply_alone(ctl, "token rotate t0 --yes")
    ctl.run_command(f"undo {log_index} --yes", env=environment)


def test_repetition_returns_the_recorded_result(ctl):
    other_index = apply_alone(ctl, "blocklist add 192.0.2.1 --ttl 1h")
    log_index = apply_alone(ctl, "blocklist remove 192.0.2.1")
    result = ctl.get_json(f"undo {log_index} --yes --request-id repeated")
    assert ctl.get_json(f"undo {log_index} --yes --request-id repeated") == result
    assert "request_id_reused" in ctl.run_command(f"undo {other_index} --yes --request-id repeated", 3).stderr


def test_rejection_by_a_local_check_is_final(ctl):
    log_index = apply_alone(ctl, "blocklist add 192.0.2.2")
    with Client(ctl.cluster.client_config_file) as client:
        (delayed_command,) = undo_plan.plan_undo(client, log_index).commands
    apply_alone(ctl, "attribute set cluster next_epoch 1")
    apply_alone(ctl, "blocklist add 192.0.2.2")
    ctl.run_command(f"undo {log_index} --yes --request-id delayed", 4)
    assert ctl.cluster.resolve_command(delayed_command, "delayed").json["status"] == "rejected"


def test_repeated_removal_of_a_host_returns_the_recorded_result(ctl):
    command = "daemon remove --host host7 --yes --request-id removal"
    assert ctl.get_json(command) == ctl.get_json(command)
    ctl.run_command("daemon remove --host host7 --yes --request-id other", 2)


def test_redacted_batch_that_repeats_the_change_is_noticed(ctl):
    environment = {"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "undoer", "operator")}
    repetition = {"type": "attribute.set", "scope": "cluster", "key": "repeated", "value": "1"}
    log_index = apply_alone(ctl, "command submit -", input_text=json.dumps(repetition))
    apply_alone(ctl, "attribute set cluster next_epoch 2")
    token = {"type": "token.create", "name": "batched", "role": "reader", "token_sha256": hash_token("batched")}
    batch_index = apply_alone(ctl, "command submit -", input_text=json.dumps([repetition, token]))
    assert "the later command" in ctl.run_command(f"undo {log_index} --yes", 4, env=environment).stderr
    entry = ctl.get_json(f"command list --since {batch_index}", env=environment)["items"][0]
    assert entry["unredacted_commands"] == [repetition] and hash_token("batched") not in json.dumps(entry)


def check_undo_is_rejected(ctl, monkeypatch, arguments, function_name, concurrent_commands):
    """Runs `concurrent_commands` when the undo first calls that function of `writes`."""
    function = getattr(writes, function_name)

    def run_concurrent_commands(*function_arguments):
        while concurrent_commands:
            ctl.run_command(concurrent_commands.pop(0))
        return function(*function_arguments)

    monkeypatch.setattr(writes, function_name, run_concurrent_commands)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(ctl.cluster.client_config_file))
    with pytest.raises(RejectedError) as error:
        undo.undo_command(parse_command_line(f"undo {arguments} --yes".split()))
    assert error.value.code == "version_mismatch" and not concurrent_commands


def test_dependent_record_that_is_created_after_the_dry_run_is_kept(ctl, monkeypatch):
    log_index = apply_alone(ctl, "daemon create 40 --host host40 --rack rack0 --weight 1")
    check_undo_is_rejected(ctl, monkeypatch, log_index, "submit_and_wait", ["attribute set daemon:40 serial 7"])
    assert ctl.get_json("attribute list --scope daemon:40")["items"]


def test_forced_deletion_of_a_pool_keeps_the_later_record_of_a_daemon(ctl):
    pool = {"type": "pool.create", "name": "forced", "pg_count": 8, "size": 2}
    daemon = {"type": "daemon.create", "id": 41, "host": "host41", "rack": "rack0", "weight": 1}
    log_index = apply_alone(ctl, "command submit -", input_text=json.dumps([pool, daemon]))
    for scope in ("daemon:41", "pool:forced"):
        ctl.run_command(f"attribute set {scope} serial 7")
    assert "would also change" in ctl.run_command(f"undo {log_index} --yes --force", 4).stderr
    ctl.run_command("attribute remove daemon:41 serial")
    ctl.run_command(f"undo {log_index} --yes --force")


@pytest.mark.parametrize("function_name", ["confirm_action", "submit_and_wait"])
def test_pool_that_takes_the_name_during_the_undo_is_not_granted(ctl, monkeypatch, function_name):
    name = function_name
    creation = f"pool create {name} --pg-count 8 --size 2"
    ctl.run_command(creation)
    ctl.run_command(f"client grant {name} --public-key key.pem --pool {name}:rw")
    log_index = apply_alone(ctl, f"client revoke {name} --yes")
    commands = [f"pool update {name} --new-name {name}-old", creation]
    check_undo_is_rejected(ctl, monkeypatch, log_index, function_name, commands)
    ctl.run_command(f"undo {log_index} --yes")
    assert ctl.get_json(f"client show {name}")["item"]["pools"] == {f"{name}-old": "rw"}


def test_restored_fence_of_an_absent_client_keeps_its_owner(ctl):
    owner_token, other_token = (create_token(ctl.cluster, name, "orchestrator") for name in ("fencer", "lifter"))
    removal = {"type": "blocklist.remove", "client": "absent", "instance_id": "1"}
    ctl.cluster.apply_command(removal | {"type": "blocklist.add"}, token=owner_token)
    ctl.run_command(f"undo {apply_alone(ctl, 'command submit -', input_text=json.dumps(removal))} --yes")
    assert ctl.cluster.resolve_command(removal, token=other_token).status == 403
    ctl.cluster.apply_command(removal, token=owner_token)


def list_attribute_keys(ctl, pool_name):
    return [item["key"] for item in ctl.get_json(f"attribute list --scope pool:{pool_name}")["items"]]


def test_deletions_of_one_epoch_are_told_apart_after_their_pools_swap_names(ctl):
    names = ("left", "right")
    for name in names:
        ctl.run_command(f"pool create {name} --pg-count 8 --size 2")
    removals = [{"type": "attribute.remove", "scope": f"pool:{name}", "key": "snapshot"} for name in names]
    fences = [{"type": "blocklist.add", "client": name, "instance_id": 1} for name in names]
    setup = [removal | {"type": "attribute.set", "value": "1"} for removal in removals]
    setup += [*fences, *(fence | {"type": "blocklist.remove"} for fence in fences)]
    batches = [{"type": "batch", "commands": list(commands)} for commands in zip(removals, fences)]
    with Client(ctl.cluster.client_config_file) as client, ThreadPoolExecutor(2) as executor:

        def apply_in_one_epoch():
            client.submit_command({"type": "batch", "commands": setup})
            client.read_json("/v1/flags", {"consistency": "linearizable"})
            # A command that follows another at once waits for the next seal.
            client.submit_command({"type": "attribute.set", "scope": "cluster", "key": "time", "value": time.time_ns()})
            left, right = executor.map(client.submit_command, batches)
            return left["epoch"] == right["epoch"] and left["log_index"]

        log_index = wait_until(apply_in_one_epoch, "an epoch with both batches")
    for name, new_name in [("left", "swapped"), ("right", "left"), ("swapped", "right")]:
        ctl.run_command(f"pool update {name} --new-name {new_name}")
    ctl.run_command(f"undo {log_index} --yes")
    assert [list_attribute_keys(ctl, name) for name in names] == [[], ["snapshot"]]


@pytest.mark.parametrize("later_pool, exit_code", [("own", 4), ("other", 0)])
def test_later_command_is_matched_by_its_pool_and_not_by_the_name(ctl, later_pool, exit_code):
    suffix = f"-{later_pool}"
    for name in ("own", "other"):
        ctl.run_command(f"pool create {name}{suffix} --pg-count 8 --size 2")
    log_index = apply_alone(ctl, f"attribute set pool:own{suffix} snapshot 1")
    apply_alone(ctl, f"attribute set cluster next_epoch {later_pool}")
    apply_alone(ctl, f"attribute set pool:{later_pool}{suffix} snapshot 1")
    for name, new_name in [("other", "former"), ("own", "other")]:
        ctl.run_command(f"pool update {name}{suffix} --new-name {new_name}{suffix}")
    ctl.run_command(f"undo {log_index} --yes", exit_code)
    assert list_attribute_keys(ctl, f"other{suffix}") == (["snapshot"] if exit_code else [])


def test_plan_that_does_not_restore_a_field_fails(ctl):
    apply_alone(ctl, "agent add storage --public-key key.pem")
    log_index = apply_alone(ctl, "agent add storage --public-key key.pem --needs-session-proofs true")
    assert "needs_session_proofs" in ctl.run_command(f"undo {log_index} --yes", 2).stderr


def test_batch_that_renames_a_pool_and_changes_its_records_is_restored(ctl):
    ctl.run_command("pool create before --pg-count 8 --size 2")
    ctl.run_command("client grant renamed --public-key key.pem --pool before:rw")
    ctl.run_command("attribute set pool:before snapshot 1")
    commands = [
        {"type": "pool.update", "name": "before", "new_name": "after"},
        {"type": "attribute.remove", "scope": "pool:after", "key": "snapshot"},
        {"type": "client.revoke", "name": "renamed"},
    ]
    ctl.run_command(f"undo {apply_alone(ctl, 'command submit - --yes', input_text=json.dumps(commands))} --yes")
    assert ctl.get_json("client show renamed")["item"]["pools"] == {"before": "rw"}
    assert list_attribute_keys(ctl, "before") == ["snapshot"]


@pytest.mark.parametrize("clock_offset_s", [7200, -7200])
def test_restored_fence_keeps_its_expiry_whatever_the_local_clock(ctl, monkeypatch, clock_offset_s):
    client_option = f"--client clock{clock_offset_s}"
    apply_alone(ctl, f"blocklist add {client_option} --instance-id 1 --ttl 1h")
    expected_ms = ctl.get_json(f"blocklist list {client_option}")["items"][0]["expires_at_ms"]
    log_index = apply_alone(ctl, f"blocklist remove {client_option} --instance-id 1")
    start_time = time.monotonic()
    with monkeypatch.context() as patches:
        patches.setenv("CLUSTERMAP_CONFIG", str(ctl.cluster.client_config_file))
        patches.setattr(time, "time", lambda: time.time_ns() / 1e9 + clock_offset_s)
        undo.undo_command(parse_command_line(f"undo {log_index} --yes".split()))
    delay_ms = ctl.get_json(f"blocklist list {client_option}")["items"][0]["expires_at_ms"] - expected_ms
    assert 0 <= delay_ms / 1000 <= time.monotonic() - start_time + 1


@pytest.mark.parametrize(
    "daemon_id, creation, removal",
    [
        (50, "attribute set daemon:50 serial 7", "attribute remove daemon:50 serial"),
        (51, "attribute set host:host51 serial 7", "attribute remove host:host51 serial"),
        (52, "flag set noin host:host52", "flag unset noin host:host52"),
        (53, "flag set noin rack:rack53", "flag unset noin rack:rack53"),
        (54, "override set volumes 3 0 54 --force", "override remove volumes 3"),
    ],
)
def test_record_is_not_restored_for_a_reused_id_or_name(ctl, daemon_id, creation, removal):
    location = f"--host host{daemon_id} --rack rack{daemon_id} --weight 1"
    ctl.run_command(f"daemon create {daemon_id} {location}")
    apply_alone(ctl, creation)
    log_index = apply_alone(ctl, removal)
    # Neither another daemon in the scope nor a change of this one prevents the undo.
    apply_alone(ctl, f"daemon create {daemon_id + 10} {location}")
    ctl.run_command(f"daemon update {daemon_id} --device-class ssd")
    ctl.run_command(f"undo {log_index} --dry-run")
    ctl.run_command(f"daemon remove {daemon_id} {daemon_id + 10} --yes")
    ctl.run_command(f"daemon create {daemon_id} {location}")
    assert "has been removed or replaced" in ctl.run_command(f"undo {log_index} --yes", 4).stderr


@pytest.mark.parametrize(
    "pool_name, creation, removal",
    [
        ("granted", "client grant orphan --public-key key.pem --pool granted:rw", "client revoke orphan --yes"),
        ("tagged", "attribute set pool:tagged snapshot 1", "attribute remove pool:tagged snapshot"),
    ],
)
def test_record_of_a_deleted_pool_is_rejected(ctl, pool_name, creation, removal):
    ctl.run_command(f"pool create {pool_name} --pg-count 8 --size 2")
    ctl.run_command(creation)
    log_index = apply_alone(ctl, removal)
    apply_alone(ctl, f"pool delete {pool_name} --confirm {pool_name} --yes")
    ctl.run_command(f"pool create {pool_name} --pg-count 8 --size 2")
    assert "has been deleted" in ctl.run_command(f"undo {log_index} --yes", 4).stderr


def test_daemon_id_that_is_reused_after_the_last_check_gets_no_attribute(ctl, monkeypatch):
    creation = "daemon create 70 --host host70 --rack rack0 --weight 1"
    ctl.run_command(creation)
    apply_alone(ctl, "attribute set daemon:70 serial 7")
    log_index = apply_alone(ctl, "attribute remove daemon:70 serial")
    check_undo_is_rejected(ctl, monkeypatch, log_index, "submit_and_wait", ["daemon remove 70 --yes", creation])


def test_host_that_is_vacated_after_the_last_check_gets_no_flag(ctl, monkeypatch):
    ctl.run_command("daemon create 71 --host host71 --rack rack0 --weight 1")
    apply_alone(ctl, "flag set noin host:host71")
    log_index = apply_alone(ctl, "flag unset noin host:host71")
    commands = ["daemon update 71 --host host72", "daemon create 72 --host host71 --rack rack0 --weight 1"]
    check_undo_is_rejected(ctl, monkeypatch, log_index, "submit_and_wait", commands)


def test_constant_writes_of_other_attributes_do_not_prevent_an_undo(ctl, monkeypatch):
    apply_alone(ctl, "attribute set daemon:1 serial 7")
    log_index = apply_alone(ctl, "attribute remove daemon:1 serial")
    submit_and_wait = writes.submit_and_wait

    def submit_after_a_write(*arguments):
        ctl.cluster.apply_command({"type": "attribute.set", "scope": "daemon:2", "key": "serial", "value": "8"})
        return submit_and_wait(*arguments)

    monkeypatch.setattr(writes, "submit_and_wait", submit_after_a_write)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(ctl.cluster.client_config_file))
    undo.undo_command(parse_command_line(f"undo {log_index} --yes".split()))
    assert ctl.get_json("attribute list --scope daemon:1")["items"]


def test_move_of_a_host_is_undone_with_the_flag_of_its_new_rack(ctl):
    ctl.run_command("daemon create 73 --host host73 --rack rack73 --weight 1")
    ctl.run_command("flag set noin rack:rack73")
    log_index = apply_alone(ctl, "host move host73 rack74")
    apply_alone(ctl, f"undo {apply_alone(ctl, f'undo {log_index} --yes')} --yes")
    assert ctl.get_json("daemon show 73")["item"]["rack"] == "rack74"


@pytest.mark.parametrize(
    "daemon_id, scope, later_commands, exit_code",
    [
        (80, "host:host80", ["daemon update 80 --host host80"], 0),
        (81, "rack:rack81", ["host move host81 rack81", "daemon update 81 --rack rack81"], 0),
        (82, "host:host82", ["daemon update 82 --host host82 --device-class ssd"], 0),
        (83, "rack:rack83", ["daemon update 83 --host host83 --rack rack83 --device-class ssd"], 0),
        (84, "host:host84", ["daemon update 84 --host other84", "daemon update 84 --host host84"], 4),
        (85, "rack:rack85", ["host move host85 other85", "host move host85 rack85"], 4),
    ],
)
def test_command_that_repeats_a_location_does_not_replace_its_scope(ctl, daemon_id, scope, later_commands, exit_code):
    ctl.run_command(f"daemon create {daemon_id} --host host{daemon_id} --rack rack{daemon_id} --weight 1")
    apply_alone(ctl, f"flag set noin {scope}")
    log_index = apply_alone(ctl, f"flag unset noin {scope}")
    for command in later_commands:
        apply_alone(ctl, command)
    ctl.run_command(f"undo {log_index} --yes", exit_code)
    assert (scope in [item["scope"] for item in list_flags(ctl)]) == (exit_code == 0)


def test_host_that_a_batch_vacates_and_fills_again_gets_no_flag(ctl):
    ctl.run_command("daemon create 86 --host host86 --rack rack0 --weight 1")
    apply_alone(ctl, "flag set noin host:host86")
    log_index = apply_alone(ctl, "flag unset noin host:host86")
    updates = [{"type": "daemon.update", "id": 86, "host": host} for host in ("other86", "host86")]
    apply_alone(ctl, "command submit -", input_text=json.dumps(updates))
    assert "has been removed or replaced" in ctl.run_command(f"undo {log_index} --yes", 4).stderr


@pytest.mark.parametrize(
    "daemon_id, command, exit_code",
    [(87, "daemon reweight 87 2", 0), (88, "daemon update 88 --host later88", 4)],
)
def test_update_without_effect_prevents_only_the_undo_of_a_location(ctl, daemon_id, command, exit_code):
    apply_alone(ctl, f"daemon create {daemon_id} --host host{daemon_id} --rack rack0 --weight 1")
    log_index = apply_alone(ctl, command)
    host = ctl.get_json(f"daemon show {daemon_id}")["item"]["host"]
    apply_alone(ctl, f"daemon update {daemon_id} --host {host}")
    ctl.run_command(f"undo {log_index} --yes", exit_code)
    item = ctl.get_json(f"daemon show {daemon_id}")["item"]
    assert (item["host"], item["weight"]) == (host, 1)


def test_history_does_not_attribute_a_deletion_to_a_later_command_without_effect(ctl):
    ctl.run_command("daemon create 89 --host host89 --rack rack89 --weight 1")
    apply_alone(ctl, "flag set noin host:host89")
    log_index = apply_alone(ctl, "flag unset noin host:host89")
    apply_alone(ctl, "host move host89 rack89")
    row = ctl.get_json("history flag noin host:host89")["items"][0]
    assert row["log_index"] == log_index and "commands" not in row


def test_batch_that_repeats_a_location_and_changes_no_daemon_permits_the_undo(ctl):
    ctl.run_command("daemon create 90 --host host90 --rack rack0 --weight 1")
    apply_alone(ctl, "flag set noin host:host90")
    log_index = apply_alone(ctl, "flag unset noin host:host90")
    commands = [
        {"type": "daemon.update", "id": 90, "host": "host90"},
        {"type": "attribute.set", "scope": "cluster", "key": "inventory", "value": "1"},
    ]
    apply_alone(ctl, "command submit -", input_text=json.dumps(commands))
    ctl.run_command(f"undo {log_index} --yes")
    assert "host:host90" in [item["scope"] for item in list_flags(ctl)]


@pytest.mark.parametrize(
    "daemon_id, command, later_command, exit_code",
    [
        (91, "host move host91 moved91", "host move host91 moved91", 4),
        (92, "host move host92 moved92", "daemon update 92 --rack moved92", 4),
        (93, "daemon update 93 --rack moved93", "host move host93 moved93", 4),
        (94, "host move host94 moved94", "daemon update 94 --host host94", 0),
    ],
)
def test_later_command_that_repeats_a_rack_prevents_the_undo(ctl, daemon_id, command, later_command, exit_code):
    apply_alone(ctl, f"daemon create {daemon_id} --host host{daemon_id} --rack rack0 --weight 1")
    log_index = apply_alone(ctl, command)
    apply_alone(ctl, later_command)
    ctl.run_command(f"undo {log_index} --yes", exit_code)
    expected_rack = f"moved{daemon_id}" if exit_code else "rack0"
    assert ctl.get_json(f"daemon show {daemon_id}")["item"]["rack"] == expected_rack
