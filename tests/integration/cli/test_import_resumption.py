"""A repeated import applies no command twice, whatever the options of each run."""

import contextlib
import itertools
import json
import re

import pytest

from clustermap import Client, UnknownOutcomeError
from clustermapctl import bulk_import
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.releases import OLD_PROGRAM, requires_release
from harness.tokens import create_token
from harness.upgrades import wait_for_conversion

# Fails without `force`.
UNSAFE_COMMAND = {"type": "blocklist.add", "address": "10.0.0.0/8"}
PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield Clustermapctl(cluster)


@pytest.fixture(autouse=True)
def close_imports(ctl):
    yield
    for item in ctl.get_json("checkpoint list")["items"]:
        if not item["closed"] or item["file_digest"]:
            ctl.run_command(f"checkpoint close {item['id']}")


@pytest.fixture(autouse=True)
def remove_attributes(ctl):
    """A scope has at most 256."""
    yield
    items = ctl.cluster.members[0].get("/v1/attributes?scope=cluster").json["items"]
    if removals := [{"type": "attribute.remove", "scope": "cluster", "key": item["key"]} for item in items]:
        ctl.cluster.apply_command({"type": "batch", "commands": removals})


@pytest.fixture
def prefix(tmp_path):
    """Separates the records of the tests."""
    return tmp_path.name


def make_attributes(prefix, count, value="imported"):
    command = {"type": "attribute.set", "scope": "cluster", "value": value}
    return [command | {"key": f"{prefix}/{index}"} for index in range(count)]


def write_commands(directory, commands):
    path = directory / "commands.jsonl"
    path.write_text("".join(json.dumps(command) + "\n" for command in commands))
    return path


def overwrite_attributes(ctl, prefix, count):
    ctl.cluster.apply_command({"type": "batch", "commands": make_attributes(prefix, count, "later")})


def list_values(ctl, prefix):
    return [item["value"] for item in ctl.get_json(f"attribute list --scope cluster --prefix {prefix}/")["items"]]


@pytest.mark.parametrize("batch_size", [1, 2, 1000])
def test_rerun_on_another_machine_with_force_and_any_batch_size(ctl, tmp_path, prefix, batch_size):
    command = f"import {write_commands(tmp_path, [*make_attributes(prefix, 5), UNSAFE_COMMAND])} --request-id {prefix}"
    assert "--force" in ctl.run_command(f"{command} --batch-size 2", 4).stderr
    overwrite_attributes(ctl, prefix, 4)
    assert ctl.get_json(f"{command} --force --batch-size {batch_size}")["resumed_count"] == 4
    assert list_values(ctl, prefix) == ["later"] * 4 + ["imported"]
    assert ctl.get_json(f"{command} --batch-size 3")["resumed_count"] == 6
    ctl.run_command(f"blocklist remove {UNSAFE_COMMAND['address']}")


def test_rerun_with_another_token(ctl, tmp_path, prefix):
    command = f"import {write_commands(tmp_path, [*make_attributes(prefix, 2), UNSAFE_COMMAND])} --batch-size 2"
    ctl.run_command(command, 4, env={"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "importer", "operator")})
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(f"{command} --force")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2
    ctl.run_command(f"blocklist remove {UNSAFE_COMMAND['address']}")


def test_rerun_finds_a_batch_after_one_that_was_not_sent(ctl, tmp_path, prefix):
    daemons = [{"type": "daemon.create", "id": index, "host": "h", "rack": "r", "weight": 1} for index in range(4)]
    ctl.cluster.apply_command({"type": "batch", "commands": daemons})
    commands = [*daemons, *make_attributes(prefix, 2), {"type": "daemon.mark_in", "id": 99}]
    ctl.run_command(f"import {write_commands(tmp_path, commands)} --batch-size 2", 4)
    overwrite_attributes(ctl, prefix, 2)
    ctl.run_command(f"import {write_commands(tmp_path, commands[:-1])}")
    assert list_values(ctl, prefix) == ["later"] * 2


def test_correction_that_moves_the_boundary_of_a_batch(ctl, tmp_path, prefix):
    """The first batch ends at the limit on the text's length, and has room for the corrected line."""
    commands = make_attributes(prefix, 65, "x" * 3950)
    ctl.run_command(f"import {write_commands(tmp_path, [*commands[:64], commands[64] | {'value': 'x' * 5000}])}", 3)
    overwrite_attributes(ctl, prefix, 64)
    path = write_commands(tmp_path, [*commands[:64], commands[64] | {"value": "x"}])
    assert ctl.get_json(f"import {path}")["resumed_count"] == 64
    assert list_values(ctl, prefix).count("later") == 64


@pytest.mark.parametrize("batch_size", [1, 1000])
def test_rerun_on_another_machine_with_another_token(ctl, tmp_path, prefix, batch_size):
    commands = make_attributes(prefix, 3)
    path = write_commands(tmp_path, [*commands, UNSAFE_COMMAND])
    environment = {"CLUSTERMAP_TOKEN": create_token(ctl.cluster, prefix, "operator")}
    ctl.run_command(f"import {path} --request-id {prefix} --batch-size 2", 4, env=environment)
    overwrite_attributes(ctl, prefix, 2)
    command = f"import {write_commands(tmp_path, commands)} --request-id {prefix} --batch-size {batch_size}"
    assert ctl.get_json(command)["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"]


def test_checkpoint_of_other_commands_skips_nothing(ctl, tmp_path, prefix):
    for value in ("first", "second"):
        ctl.run_command(f"import {write_commands(tmp_path, make_attributes(prefix, 2, value))} --request-id {prefix}")
        assert list_values(ctl, prefix) == [value] * 2


def test_no_repetition_of_an_incomplete_import_restores_a_credential(ctl, tmp_path):
    key = ctl.get_json(f"key generate {tmp_path / 'key.pem'}")["public_key"]
    grant = {"type": "client.grant", "name": "vm", "public_keys": [key], "pools": {}}
    daemon = {"type": "daemon.create", "id": 50, "host": "h", "rack": "r", "weight": 1, "public_key": key}
    ctl.run_command(f"import {write_commands(tmp_path, [grant, daemon, UNSAFE_COMMAND])} --batch-size 2", 4)
    ctl.run_command("client revoke vm --yes")
    ctl.run_command("daemon remove 50 --yes")
    path = write_commands(tmp_path, [grant, daemon])
    for _ in range(2):
        assert ctl.get_json(f"import {path}", 11)["missing_records"] == ["daemon 50", "client vm"]


def test_batch_with_its_own_checkpoint_is_refused(ctl, tmp_path, prefix):
    batch = {"type": "batch", "commands": make_attributes(prefix, 1), "checkpoint": "own:2"}
    for command in (batch, batch | {"if_checkpoint": "own:1"}):
        assert "line 1 has checkpoint" in ctl.run_command(f"import {write_commands(tmp_path, [command])}", 2).stderr
    assert list_values(ctl, prefix) == []


def test_checkpoint_does_not_block_an_import_on_a_full_map(create_cluster, tmp_path):
    ctl = Clustermapctl(create_cluster(member_count=1))
    fences = [{"type": "blocklist.add", "client": f"vm{index}", "instance_id": "1"} for index in range(999)]
    ctl.cluster.apply_command({"type": "batch", "commands": fences + make_attributes("full", 1)})
    ctl.run_command(f"budget set --max-records {ctl.get_json('budget show')['records']}")
    ctl.run_command(f"import {write_commands(tmp_path, make_attributes('full', 1, 'changed'))}")
    assert list_values(ctl, "full")[0] == "changed"
    path = write_commands(tmp_path, make_attributes("new", 1))
    assert "limit_exceeded" in ctl.run_command(f"import {path}", 4).stderr


def test_rerun_does_not_restore_the_key_of_a_replacement(ctl, tmp_path):
    key = ctl.get_json(f"key generate {tmp_path / 'key.pem'}")["public_key"]
    commands = [
        {"type": "daemon.create", "id": 51, "host": "h", "rack": "r", "weight": 1},
        {"type": "daemon.replace", "id": 51, "public_key": key},
    ]
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 2 --yes", 4)
    ctl.run_command("daemon remove 51 --yes")
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)} --yes", 11)["missing_records"] == ["daemon 51"]


def make_dependent_records(name, daemon_id):
    """Returns commands that create a daemon, a host and a pool called `name`, and records that depend on them."""
    scopes = (f"pool:{name}", f"host:{name}", f"daemon:{daemon_id}")
    return [
        {"type": "daemon.create", "id": daemon_id, "host": name, "rack": "r", "weight": 1},
        {"type": "pool.create", "name": name, "pg_count": 1, "size": 1},
        {"type": "override.set", "pool": name, "pg": 0, "daemons": [daemon_id]},
        {"type": "maintenance.enter", "scope": f"host:{name}"},
        *({"type": "attribute.set", "scope": scope, "key": "k", "value": "v"} for scope in scopes),
    ]


def test_rerun_names_missing_records_of_every_kind(ctl, tmp_path):
    fence = {"type": "blocklist.add", "address": "192.0.2.1"}
    commands = [*make_dependent_records("kept", 52), fence, fence | {"address": "192.0.2.2", "ttl_seconds": 3600}]
    command = f"import {write_commands(tmp_path, commands)} --request-id every-kind --force"
    for _ in range(2):
        ctl.run_command(command)
    removals_by_name = {
        "override kept 0": "override remove kept 0",
        "blocklist 192.0.2.1/32": "blocklist remove 192.0.2.1",
        "blocklist 192.0.2.2/32": "blocklist remove 192.0.2.2",
        "flag noout host:kept": "maintenance exit host:kept",
        "attribute pool:kept k": "attribute remove pool:kept k",
    }
    for removal in removals_by_name.values():
        ctl.run_command(removal)
    assert ctl.get_json(command, 11)["missing_records"] == list(removals_by_name)


def test_record_that_the_file_deletes_indirectly_or_that_expires_is_not_missing(ctl, tmp_path):
    commands = [
        *make_dependent_records("temporary", 53),
        {"type": "pool.update", "name": "temporary", "new_name": "renamed"},
        {"type": "daemon.remove", "id": 53},
        {"type": "blocklist.add", "client": "expiring", "instance_id": 1, "ttl_seconds": 1},
    ]
    command = f"import {write_commands(tmp_path, commands)} --request-id indirect --force --yes"
    ctl.run_command(command)
    wait_until(lambda: not ctl.get_json("blocklist list --client expiring")["items"], "the expiry of the fence")
    assert ctl.get_json(command)["resumed_count"] == len(commands)


@pytest.mark.parametrize("shares_later_batches", [False, True])
def test_rerun_resumes_the_import_that_has_applied_its_first_batch(ctl, tmp_path, prefix, shares_later_batches):
    commands = [*make_attributes(prefix, 2), *make_attributes(f"{prefix}-footer", 4)]
    ctl.run_command(f"import {write_commands(tmp_path, [*commands[:2], UNSAFE_COMMAND])} --batch-size 2", 4)
    if shares_later_batches:
        other_commands = [*make_attributes(prefix, 2, "other"), *commands[2:], UNSAFE_COMMAND]
        ctl.run_command(f"import {write_commands(tmp_path, other_commands)} --batch-size 2", 4)
    else:
        (tmp_path / "token").write_text(create_token(ctl.cluster, prefix, "reader"))
        ctl.run_command(f"import {write_commands(tmp_path, commands[2:])} --token-file {tmp_path / 'token'}", 3)
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2


def test_fence_that_has_expired_since_its_batch_is_not_missing(ctl, tmp_path, prefix):
    commands = [{"type": "blocklist.add", "client": prefix, "instance_id": 1, "ttl_seconds": 1}]
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 1", 4)
    wait_until(lambda: not ctl.get_json(f"blocklist list --client {prefix}")["items"], "the expiry of the fence")
    path = write_commands(tmp_path, [*commands, *make_attributes(prefix, 1)])
    assert ctl.get_json(f"import {path}")["resumed_count"] == 1


def run_import_with_interruption(ctl, monkeypatch, command, batch_count, is_last_batch_sent=False, interrupt=None):
    """Calls `interrupt` with the body of the write after `batch_count` batches, or raises KeyboardInterrupt."""
    send_write, write_numbers = Client.send_write, itertools.count()

    def send_or_interrupt(*arguments, **options):
        if next(write_numbers) != batch_count:
            return send_write(*arguments, **options)
        if interrupt:
            interrupt(arguments[3])
            return send_write(*arguments, **options)
        if is_last_batch_sent:
            send_write(*arguments, **options)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, contextlib.nullcontext() if interrupt else pytest.raises(KeyboardInterrupt):
        patch.setenv("CLUSTERMAP_CONFIG", ctl.environment["CLUSTERMAP_CONFIG"])
        patch.setattr(Client, "send_write", send_or_interrupt)
        return bulk_import.import_file(parse_command_line(command.split()))


@pytest.mark.parametrize("is_committed", [False, True])
def test_import_succeeds_if_only_its_closing_has_an_unknown_outcome(ctl, tmp_path, prefix, monkeypatch, is_committed):
    def lose_response(body):
        if is_committed:
            ctl.cluster.apply_command(body)
        raise UnknownOutcomeError({"error": {"code": "timeout", "message": "no answer"}})

    command = f"import {write_commands(tmp_path, make_attributes(prefix, 2))}"
    summary = run_import_with_interruption(ctl, monkeypatch, command, 1, interrupt=lose_response)
    assert summary["status"] == "applied"
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(f"{command} --request-id {summary['request_id']}")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2


def test_interrupted_import_resumes_after_a_file_that_has_all_its_applied_batches(ctl, tmp_path, prefix, monkeypatch):
    commands = make_attributes(prefix, 4)
    command = f"import {write_commands(tmp_path, commands)} --batch-size 2"
    run_import_with_interruption(ctl, monkeypatch, command, 1)
    other_commands = [*commands[:2], *make_attributes(f"{prefix}-other", 1)]
    ctl.run_command(f"import {write_commands(tmp_path, other_commands)}")
    assert ctl.get_json(command)["resumed_count"] == 0
    overwrite_attributes(ctl, prefix, 2)
    write_commands(tmp_path, commands)
    assert ctl.get_json(command)["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"] * 2
    assert ctl.get_json(command)["resumed_count"] == 0


def test_each_incomplete_file_skips_what_any_file_of_its_import_has_applied(ctl, tmp_path, prefix):
    commands = make_attributes(prefix, 3)
    for count in (1, 2):
        ctl.run_command(f"import {write_commands(tmp_path, [*commands[:count], UNSAFE_COMMAND])} --batch-size 1", 4)
    ctl.run_command(f"import {write_commands(tmp_path, commands)}")
    overwrite_attributes(ctl, prefix, 3)
    for count in (2, 1):
        path = write_commands(tmp_path, [*commands[:count], UNSAFE_COMMAND])
        assert ctl.get_json(f"import {path} --force")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 3
    ctl.run_command(f"blocklist remove {UNSAFE_COMMAND['address']}")


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_incomplete_file_resumes_until_it_is_completed_or_abandoned(ctl, tmp_path, prefix, monkeypatch, is_abandoned):
    commands = make_attributes(prefix, 3)
    command = f"import {write_commands(tmp_path, commands[:2])} --batch-size 1"
    run_import_with_interruption(ctl, monkeypatch, command, 1)
    import_id = ctl.get_json(f"import {write_commands(tmp_path, commands)}")["request_id"]
    write_commands(tmp_path, commands[:2])
    if is_abandoned:
        ctl.run_command(f"checkpoint close {import_id}")
    else:
        assert ctl.get_json(command)["resumed_count"] == 2
    assert ctl.get_json(command)["resumed_count"] == 0


def test_original_file_resumes_after_more_corrections_than_the_checkpoint_lists(ctl, tmp_path, prefix, monkeypatch):
    commands = make_attributes(prefix, 35)
    command = f"import {tmp_path / 'commands.jsonl'} --batch-size 1"
    for count in range(2, 35):
        write_commands(tmp_path, commands[:count])
        run_import_with_interruption(ctl, monkeypatch, command, 1)
    ctl.run_command(f"import {write_commands(tmp_path, commands)}")
    for count in (2, 6, 34):
        assert ctl.get_json(f"import {write_commands(tmp_path, commands[:count])}")["resumed_count"] == count
    for count in range(7, 34):
        assert ctl.get_json(f"import {write_commands(tmp_path, commands[:count])}")["resumed_count"] == count
    # Every listed file is complete now, and the file with 3 commands is neither listed nor complete.
    overwrite_attributes(ctl, prefix, 35)
    assert "--request-id" in ctl.run_command(f"import {write_commands(tmp_path, commands[:3])}", 2).stderr
    assert set(list_values(ctl, prefix)) == {"later"}


def complete_import_with_another_file(ctl, directory, applied_commands, other_commands):
    """Returns the id of the import."""
    path = write_commands(directory, [*applied_commands, UNSAFE_COMMAND])
    ctl.run_command(f"import {path} --batch-size {len(applied_commands)}", 4)
    return ctl.get_json(f"import {write_commands(directory, [*applied_commands, *other_commands])}")["request_id"]


@pytest.mark.parametrize("edit_index", [0, 1, 3])
def test_edit_of_a_file_whose_import_another_has_completed_reverts_no_later_change(ctl, tmp_path, prefix, edit_index):
    commands = make_attributes(prefix, 3)
    import_id = complete_import_with_another_file(ctl, tmp_path, commands, make_attributes(f"{prefix}-other", 1))
    overwrite_attributes(ctl, prefix, 3)
    commands.insert(edit_index, make_attributes(f"{prefix}-edit", 1)[0])
    path = write_commands(tmp_path, commands)
    assert f"--request-id {import_id}" in ctl.run_command(f"import {path}", 2).stderr
    assert ctl.get_json(f"import {path} --request-id {import_id}")["resumed_count"] == 3
    assert list_values(ctl, prefix) == ["later"] * 3
    assert list_values(ctl, f"{prefix}-edit") == ["imported"]


@pytest.mark.parametrize("edit_index", [0, 1, 3])
def test_next_version_of_a_corrected_file_needs_no_id_if_its_applied_lines_have_no_effect(
    ctl, tmp_path, prefix, edit_index
):
    commands = make_attributes(prefix, 3)
    complete_import_with_another_file(ctl, tmp_path, commands[:2], commands[2:])
    commands.insert(edit_index, make_attributes(f"{prefix}-edit", 1)[0])
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 3
    assert list_values(ctl, f"{prefix}-edit") == ["imported"]


def test_applied_line_that_overwrites_a_new_line_is_not_skipped_without_an_id(ctl, tmp_path, prefix):
    commands = make_attributes(prefix, 2)
    import_id = complete_import_with_another_file(ctl, tmp_path, commands[:1], commands[1:])
    path = write_commands(tmp_path, [*make_attributes(prefix, 1, "new"), *commands])
    ctl.run_command(f"import {path}", 2)
    ctl.run_command(f"checkpoint close {import_id}")
    assert ctl.get_json(f"import {path}")["resumed_count"] == 0
    assert list_values(ctl, prefix) == ["imported"] * 2


@pytest.mark.parametrize("common_index", [0, 1])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_common_batch_overwrites_a_later_value_only_on_request(ctl, tmp_path, prefix, common_index, is_resumed):
    commands = make_attributes(prefix, 2)
    command = f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 1"
    ctl.run_command(command, 4)
    overwrite_attributes(ctl, prefix, 2)
    commands[1 - common_index]["value"] = "other"
    write_commands(tmp_path, commands)
    import_id = re.search(r"--request-id (\S+)", ctl.run_command(command, 2).stderr)[1]
    assert list_values(ctl, prefix) == ["later"] * 2
    result = ctl.get_json(f"{command} --request-id {import_id if is_resumed else prefix}")
    assert result["resumed_count"] == is_resumed
    commands[common_index]["value"] = "later" if is_resumed else "imported"
    assert list_values(ctl, prefix) == [command["value"] for command in commands]


@pytest.mark.parametrize("daemon_id, kind", list(enumerate(["flag", "override", "maintenance", "move", "removal"], 60)))
def test_edit_of_an_applied_line_reverts_no_later_change(ctl, tmp_path, prefix, daemon_id, kind):
    host = f"edited-{kind}"
    ctl.run_command(f"daemon create {daemon_id} --host {host} --rack r --weight 1")
    ctl.run_command(f"pool create {host} --pg-count 1 --size 1 --force")
    flag, pg = {"flag": "noin", "scope": f"host:{host}"}, {"pool": host, "pg": 0}
    move, attribute = {"type": "host.move", "host": host}, {"scope": f"host:{host}", "key": "k"}
    ctl.cluster.apply_command(attribute | {"type": "attribute.set", "value": "earlier"})
    common_command, later_command = {
        "flag": (flag | {"type": "flag.set"}, flag | {"type": "flag.unset"}),
        "override": (pg | {"type": "override.set", "daemons": [daemon_id]}, pg | {"type": "override.remove"}),
        "maintenance": tuple({"type": f"maintenance.{verb}", "scope": f"host:{host}"} for verb in ("enter", "exit")),
        "move": (move | {"rack": "imported"}, move | {"rack": "later"}),
        "removal": (attribute | {"type": "attribute.remove"}, attribute | {"type": "attribute.set", "value": "later"}),
    }[kind]
    path = write_commands(tmp_path, [common_command, *make_attributes(prefix, 1), UNSAFE_COMMAND])
    assert "line 3" in ctl.run_command(f"import {path} --batch-size 1", 4).stderr
    later_index = ctl.cluster.apply_command(later_command)["log_index"]
    write_commands(tmp_path, [common_command, *make_attributes(prefix, 1, "edited")])
    assert "--request-id" in ctl.run_command(f"import {path} --batch-size 1", 2).stderr
    results = ctl.get_json(f"command list --since {later_index}")["items"]
    assert not [result for result in results if '"import"' in result["body"]]


@pytest.mark.parametrize("choice", ["resume", "new_id", "close"])
def test_edit_of_an_applied_line_grants_a_revoked_client_only_on_request(ctl, tmp_path, prefix, choice):
    name = f"edited-{choice}"
    grant = {"type": "client.grant", "name": name, "public_keys": [PUBLIC_KEY], "pools": {}}
    commands = [grant, *make_attributes(prefix, 1)]
    command = f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 1"
    ctl.run_command(command, 4)
    ctl.cluster.apply_command({"type": "client.revoke", "name": name})
    write_commands(tmp_path, [grant, *make_attributes(prefix, 1, "edited")])
    message = ctl.run_command(command, 2).stderr
    ctl.run_command(f"client show {name}", 7)
    assert list_values(ctl, prefix) == ["imported"]
    import_id = re.search(r"--request-id (\S+)", message)[1]
    if choice == "close":
        ctl.run_command(f"checkpoint close {import_id}")
    else:
        command += f" --request-id {import_id if choice == 'resume' else prefix}"
    ctl.run_command(command, 11 if choice == "resume" else 0)
    ctl.run_command(f"client show {name}", 7 if choice == "resume" else 0)
    assert list_values(ctl, prefix) == ["edited"]


@pytest.mark.parametrize("is_last_batch_sent", [False, True])
def test_edit_before_a_batch_that_was_in_flight_does_not_repeat_it(
    ctl, tmp_path, prefix, monkeypatch, is_last_batch_sent
):
    commands = make_attributes(prefix, 2)
    command = f"import {write_commands(tmp_path, commands)} --batch-size 1"
    run_import_with_interruption(ctl, monkeypatch, command, 1, is_last_batch_sent)
    overwrite_attributes(ctl, prefix, 2)
    write_commands(tmp_path, [commands[0] | {"value": "edited"}, commands[1]])
    ctl.run_command(command, 2 if is_last_batch_sent else 0)
    assert list_values(ctl, prefix) == (["later"] * 2 if is_last_batch_sent else ["edited", "imported"])


@pytest.mark.parametrize("edit", ["change", "insertion", "deletion", "order"])
@pytest.mark.parametrize("is_one_batch", [False, True])
def test_edited_and_renamed_file_repeats_no_applied_line(ctl, tmp_path, prefix, edit, is_one_batch):
    def write_file(directory, commands):
        return write_commands(directory, [{"type": "batch", "commands": commands}] if is_one_batch else commands)

    commands = make_attributes(prefix, 5)
    with write_file(tmp_path, commands[:3]).open("a") as file:
        file.write(json.dumps(UNSAFE_COMMAND))
    ctl.run_command(f"import {file.name} --batch-size 3", 4)
    overwrite_attributes(ctl, prefix, 3)
    edited_commands = {
        "change": [commands[0], commands[1] | {"value": "edited"}, *commands[2:]],
        "insertion": [commands[4], *commands[:4]],
        "deletion": commands[1:],
        "order": commands[::-1],
    }[edit]
    path = write_file(tmp_path, edited_commands).rename(tmp_path / "corrected.jsonl")
    message = ctl.run_command(f"import {path}", 2).stderr
    assert ctl.run_command(f"import {path} --dry-run", 2).stderr == message
    ctl.run_command(f"import {path} {re.search(r'--request-id [^ ]+', message)[0]}")
    assert list_values(ctl, prefix) == ["later", "edited" if edit == "change" else "later", "later", *["imported"] * 2]


def test_file_whose_numbers_another_program_has_rewritten_repeats_no_applied_line(ctl, tmp_path):
    ctl.run_command("daemon create 990 --host rewritten --rack rewritten --weight 1")
    reweight = {"type": "daemon.reweight", "id": 990}
    path = write_commands(tmp_path, [reweight | {"weight": 2.0}, UNSAFE_COMMAND])
    ctl.run_command(f"import {path} --batch-size 1", 4)
    ctl.run_command("daemon reweight 990 3")
    assert ctl.get_json(f"import {write_commands(tmp_path, [reweight | {'weight': 2}])}")["resumed_count"] == 1
    assert ctl.get_json("daemon show 990")["item"]["weight"] == 3


def test_line_that_the_file_repeats_is_applied_each_time(ctl, tmp_path, prefix):
    commands = [*make_attributes(prefix, 1), *make_attributes(prefix, 1, "other")]
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 2", 4)
    assert ctl.get_json(f"import {write_commands(tmp_path, [*commands, commands[0]])}")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["imported"]


def test_unrelated_file_with_the_same_name_keeps_the_progress_of_both(ctl, tmp_path, prefix):
    commands = make_attributes(prefix, 4)
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 2", 4)
    path = write_commands(tmp_path, make_attributes(prefix, 4, "later"))
    for _ in range(2):
        assert ctl.get_json(f"import {path}")["resumed_count"] == 0
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 4
    assert set(list_values(ctl, prefix)) == {"later"}


@pytest.mark.parametrize("batch_count", [0, 1])
def test_delayed_batch_is_rejected_after_the_rerun(ctl, tmp_path, prefix, monkeypatch, batch_count):
    delayed_bodies = []

    def delay_write(body):
        delayed_bodies.append(body)
        raise InterruptedError

    command = f"import {write_commands(tmp_path, make_attributes(prefix, 2))} --batch-size 1"
    with pytest.raises(InterruptedError):
        run_import_with_interruption(ctl, monkeypatch, command, batch_count, interrupt=delay_write)
    ctl.run_command(command, env={"CLUSTERMAP_TOKEN": create_token(ctl.cluster, prefix, "operator")})
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.cluster.resolve_command(delayed_bodies[0], prefix).json["error"]["code"] == "version_mismatch"
    assert list_values(ctl, prefix) == ["later"] * 2


@pytest.mark.parametrize("batch_count", [0, 1])
def test_rerun_skips_the_batch_whose_response_was_lost(ctl, tmp_path, prefix, monkeypatch, batch_count):
    command = f"import {write_commands(tmp_path, make_attributes(prefix, 2))} --batch-size 1"
    run_import_with_interruption(ctl, monkeypatch, command, batch_count, is_last_batch_sent=True)
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(command)["resumed_count"] == batch_count + 1
    assert list_values(ctl, prefix) == ["later", "later" if batch_count else "imported"]


def test_run_that_another_has_overtaken_repeats_nothing(ctl, tmp_path, prefix, monkeypatch):
    command = f"import {write_commands(tmp_path, make_attributes(prefix, 3))} --batch-size 1"

    def finish_import(_):
        ctl.run_command(command)
        overwrite_attributes(ctl, prefix, 3)

    assert run_import_with_interruption(ctl, monkeypatch, command, 1, interrupt=finish_import)["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 3


def test_concurrent_new_imports_are_both_applied(ctl, tmp_path, prefix, monkeypatch):
    def run_other_import(_):
        ctl.run_command(f"import {write_commands(tmp_path, make_attributes(f'{prefix}-other', 1))}")

    command = f"import {write_commands(tmp_path, make_attributes(prefix, 1))}"
    assert run_import_with_interruption(ctl, monkeypatch, command, 0, interrupt=run_other_import)["resumed_count"] == 0
    assert list_values(ctl, prefix) == list_values(ctl, f"{prefix}-other") == ["imported"]


def test_dry_run_skips_what_the_import_skips(ctl, tmp_path):
    daemons = [{"type": "daemon.create", "id": number, "host": "h", "rack": "r", "weight": 1} for number in (7, 8, 9)]
    pool = {"type": "pool.create", "name": "predicted", "pg_count": 1, "size": 1, "force": True}
    ctl.cluster.apply_command(daemons[0])
    ctl.run_command(f"import {write_commands(tmp_path, [pool, UNSAFE_COMMAND])} --batch-size 1", 4)
    override = {"type": "override.set", "pool": "predicted", "pg": 0, "daemons": [9]}
    command = f"import {write_commands(tmp_path, [pool, *daemons, override])} --batch-size 1"
    preview = ctl.get_json(f"{command} --dry-run")
    assert (preview["resumed_count"], preview["change_count"], preview["unverified_count"]) == (2, 3, 0)
    assert ctl.get_json(command)["resumed_count"] == 2


def test_dry_run_of_several_requests_rejects_only_what_the_import_rejects(ctl, tmp_path):
    daemons = [{"type": "daemon.create", "id": 1000 + i, "host": "h", "rack": "r", "weight": 1} for i in range(1000)]
    path = write_commands(tmp_path, [*daemons, {"type": "daemon.mark_in", "id": 2000}])
    assert ctl.get_json(f"import {path} --dry-run", 4)["error"]["line"] == 1001
    write_commands(tmp_path, [*daemons, {"type": "daemon.mark_in", "id": 1999}])
    assert ctl.get_json(f"import {path} --dry-run")["unverified_count"] == 1
    ctl.run_command(f"import {path}")


@requires_release
def test_import_that_release_0_5_has_begun_is_resumed(create_cluster, tmp_path, prefix):
    cluster = create_cluster(member_count=1, start=False)
    member, ctl = cluster.members[0], Clustermapctl(cluster)
    program, member.program = member.program, OLD_PROGRAM
    cluster.start()
    commands = make_attributes(prefix, 3)
    ctl.run_command(f"import {write_commands(tmp_path, [*commands[:2], UNSAFE_COMMAND])} --batch-size 2", 4)
    overwrite_attributes(ctl, prefix, 2)
    assert "--request-id" in ctl.run_command(f"import {write_commands(tmp_path, commands[1:])}", 2).stderr
    member.kill()
    member.program = program
    wait_for_conversion(cluster.start())
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"]
    # The first file is incomplete, and this one may be its edit.
    path = write_commands(tmp_path, [*make_attributes(prefix, 1, "next"), *commands[1:]])
    assert "--request-id" in ctl.run_command(f"import {path}", 2).stderr
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"]
    path = write_commands(tmp_path, make_attributes(prefix, 3, "next"))
    ctl.run_command(f"checkpoint close file:{path.name}")
    ctl.run_command(f"import {path}")
    assert list_values(ctl, prefix) == ["next"] * 3


@requires_release
def test_edit_after_the_finalization_repeats_no_line_that_release_0_5_has_applied(create_cluster, tmp_path, prefix):
    cluster = create_cluster(member_count=1, start=False)
    member, ctl = cluster.members[0], Clustermapctl(cluster)
    program, member.program = member.program, OLD_PROGRAM
    cluster.start()
    # A file that completes its own import leaves the name free for the next one.
    path = write_commands(tmp_path, [*make_attributes(prefix, 1, "first"), UNSAFE_COMMAND])
    ctl.run_command(f"import {path} --batch-size 1", 4)
    assert ctl.get_json(f"import {path} --force")["resumed_count"] == 1
    ctl.run_command(f"blocklist remove {UNSAFE_COMMAND['address']}")
    commands = make_attributes(prefix, 2)
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 2", 4)
    overwrite_attributes(ctl, prefix, 2)
    member.kill()
    member.program = program
    wait_for_conversion(cluster.start())
    assert "--request-id" in ctl.run_command(f"import {write_commands(tmp_path, commands[1:])}", 2).stderr
    assert list_values(ctl, prefix) == ["later"] * 2


@requires_release
def test_release_0_5_repeats_no_line_that_another_file_has_skipped(create_cluster, tmp_path, prefix):
    cluster = create_cluster(member_count=1, start=False)
    cluster.members[0].program = OLD_PROGRAM
    cluster.start()
    ctl, commands = Clustermapctl(cluster), make_attributes(prefix, 3)
    ctl.run_command(f"import {write_commands(tmp_path, [*commands[:2], UNSAFE_COMMAND])} --batch-size 2", 4)
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 2
    overwrite_attributes(ctl, prefix, 3)
    for repeated_commands in ([*commands[:2], UNSAFE_COMMAND], commands):
        path = write_commands(tmp_path, repeated_commands)
        assert "--request-id" in ctl.run_command(f"import {path} --force", 2).stderr
    assert list_values(ctl, prefix) == ["later"] * 3


@requires_release
@pytest.mark.parametrize("is_finalized", [False, True])
def test_renamed_file_repeats_no_line_that_release_0_5_has_applied(create_cluster, tmp_path, prefix, is_finalized):
    cluster = create_cluster(member_count=1, start=False)
    member, ctl = cluster.members[0], Clustermapctl(cluster)
    program, member.program = member.program, OLD_PROGRAM
    cluster.start()

    def write_file(name, commands):
        return write_commands(tmp_path, commands).rename(tmp_path / name)

    commands = [*make_attributes(prefix, 3), UNSAFE_COMMAND]
    ctl.run_command(f"import {write_file('complete', make_attributes(f'{prefix}-complete', 1))}")
    ctl.run_command(f"import {write_file('original', commands)} --batch-size 1", 4)
    overwrite_attributes(ctl, prefix, 3)
    overwrite_attributes(ctl, f"{prefix}-complete", 1)
    if is_finalized:
        member.kill()
        member.program = program
        wait_for_conversion(cluster.start())
    for edited_commands in (commands[:3], commands[2:], commands[::-1]):
        assert "file:original" in ctl.run_command(f"import {write_file('edited', edited_commands)} --force", 2).stderr
    path = write_file("repeated", make_attributes(f"{prefix}-complete", 1))
    assert "file:complete" in ctl.run_command(f"import {path}", 2).stderr
    ctl.run_command(f"import {write_file('unrelated', make_attributes(f'{prefix}-unrelated', 1))}")
    assert list_values(ctl, f"{prefix}-unrelated") == ["imported"]
    assert ctl.get_json(f"import {write_file('renamed', commands)} --force")["resumed_count"] == 3
    assert list_values(ctl, prefix) + list_values(ctl, f"{prefix}-complete") == ["later"] * 4
