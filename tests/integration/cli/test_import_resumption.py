"""A repeated import applies no command twice, whatever the options of each run."""

import contextlib
import hashlib
import itertools
import json
import os
import re

import pytest

from clustermap import Client
from clustermap.config import load_config
from clustermap.transport import encode_body
from clustermapctl import bulk_import
from clustermapctl.command_line import parse_command_line
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.scripted_gateway import serve_responses
from harness.tokens import create_token
from integration.restore.test_restore_limits import requires_release, select_release
from integration.cli.test_undo_exactness import apply_alone

# Fails without `force`.
UNSAFE_COMMAND = {"type": "blocklist.add", "address": "10.0.0.0/8"}
PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield Clustermapctl(cluster)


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
    options = {"env": {"XDG_STATE_HOME": str(tmp_path)}}
    assert ctl.get_json(f"{command} --force --batch-size {batch_size}", **options)["resumed_count"] == 4
    assert list_values(ctl, prefix) == ["later"] * 4 + ["imported"]
    assert ctl.get_json(f"{command} --batch-size 3", **options)["resumed_count"] == 6
    ctl.run_command(f"blocklist remove {UNSAFE_COMMAND['address']}")


def test_rerun_with_another_token(ctl, tmp_path, prefix):
    command = f"import {write_commands(tmp_path, [*make_attributes(prefix, 2), UNSAFE_COMMAND])} --batch-size 2"
    ctl.run_command(command, 4, env={"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "importer", "operator")})
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(f"{command} --force")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2
    ctl.run_command(f"blocklist remove {UNSAFE_COMMAND['address']}")


def test_rerun_stops_if_the_cluster_lacks_a_logged_batch(ctl, tmp_path, prefix):
    command = f"import {write_commands(tmp_path, [*make_attributes(prefix, 2), UNSAFE_COMMAND])} --batch-size 2"
    environment = {"XDG_STATE_HOME": str(tmp_path)}
    ctl.run_command(command, 4, env=environment)
    # As after a restore, the logged index has no such command, and the rerun's principal has no result.
    (log_file,) = tmp_path.glob("clustermapctl/progress-*")
    log_file.write_text(re.sub(r"(applied \S+) \d+", r"\1 1", log_file.read_text()))
    environment["CLUSTERMAP_TOKEN"] = create_token(ctl.cluster, "successor", "operator")
    assert "commands from line 1," in ctl.run_command(f"{command} --force", 2, env=environment).stderr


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


@pytest.mark.parametrize("force", [{}, {"force": True}])
def test_import_that_release_0_4_began_is_resumed(ctl, tmp_path, prefix, force):
    """That release started again at the first line if the batch size differed."""
    commands = make_attributes(prefix, 7)
    for index, start, end in [(0, 0, 1), (0, 0, 3), (1, 3, 6)]:
        batch = {"type": "batch", "commands": commands[start:end]} | force
        digest = hashlib.sha256(encode_body([prefix, index, batch])).hexdigest()
        ctl.cluster.apply_command(batch, request_id=f"import-{digest[:24]}-0")
    overwrite_attributes(ctl, prefix, 6)
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)} --request-id {prefix}")["resumed_count"] == 6
    assert list_values(ctl, prefix) == ["later"] * 6 + ["imported"]


def test_rerun_cancels_a_delayed_batch(ctl, tmp_path, prefix):
    command = f"import {write_commands(tmp_path, make_attributes(prefix, 2))}"
    delayed_request = run_import_without_response(ctl, command)
    ctl.run_command(f"{command} --batch-size 1")
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.cluster.resolve_command(*delayed_request).json["error"]["code"] == "cancelled"
    assert list_values(ctl, prefix) == ["later"] * 2


def run_import_without_response(ctl, command, **options):
    """Returns the body and the request id of the first batch, which does not reach the cluster."""
    requests = []

    def drop_write(request_id, body):
        if request_id is None:
            return 404, {"error": {"code": "not_found", "message": "no result"}}
        requests.append((body, request_id))

    with serve_responses(ctl.cluster, drop_write) as address:
        ctl.run_command(f"{command} --member {address} --timeout 1", 6, **options)
    return requests[0]


def test_rerun_with_another_token_finds_the_batch_that_was_in_flight(ctl, tmp_path, prefix):
    command = f"import {write_commands(tmp_path, make_attributes(prefix, 3))} --batch-size 2"
    token = create_token(ctl.cluster, "interrupted", "operator")
    request = run_import_without_response(ctl, command, env={"CLUSTERMAP_TOKEN": token})
    assert ctl.cluster.resolve_command(*request, token=token).status == 200
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(command)["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"]


@pytest.mark.parametrize("is_index_retained", [True, False])
def test_rerun_searches_the_audit_trail_from_the_logged_index(ctl, tmp_path, prefix, is_index_retained):
    command = f"import {write_commands(tmp_path, [UNSAFE_COMMAND])}"
    environment = {"XDG_STATE_HOME": str(tmp_path)}
    last_index = ctl.cluster.apply_command(make_attributes(prefix, 1)[0])["log_index"]
    ctl.cluster.members[0].get("/v1/flags?consistency=linearizable")
    ctl.run_command(command, 4, env=environment)
    (log_file,) = tmp_path.glob("clustermapctl/progress-*")
    # As if the run had been killed before the response.
    log_file.write_text(re.sub(r"failed \w+\n", "", log_file.read_text()))
    assert log_file.read_text().endswith(f" {last_index}\n")
    if not is_index_retained:
        log_file.write_text(log_file.read_text().replace(f" {last_index}\n", " 1000000\n"))
    environment["CLUSTERMAP_TOKEN"] = create_token(ctl.cluster, f"search-{int(is_index_retained)}", "operator")
    error = ctl.run_command(command, 4 if is_index_retained else 2, env=environment).stderr
    assert ("may have applied" in error) != is_index_retained


def test_batch_that_a_rerun_found_by_its_result_is_skipped_with_another_token(ctl, tmp_path, prefix):
    path = write_commands(tmp_path, [*make_attributes(prefix, 2), UNSAFE_COMMAND])
    command = f"import {path} --batch-size 2 --request-id {prefix}"
    ctl.run_command(command, 4)
    environment = {"XDG_STATE_HOME": str(tmp_path)}
    ctl.run_command(command, 4, env=environment)
    overwrite_attributes(ctl, prefix, 2)
    environment["CLUSTERMAP_TOKEN"] = create_token(ctl.cluster, "third-run", "operator")
    ctl.run_command(command, 4, env=environment)
    assert list_values(ctl, prefix) == ["later"] * 2


@pytest.mark.parametrize("batch_size", [1, 1000])
def test_rerun_on_another_machine_with_another_token(ctl, tmp_path, prefix, batch_size):
    commands = make_attributes(prefix, 3)
    path = write_commands(tmp_path, [*commands, UNSAFE_COMMAND])
    environment = {"CLUSTERMAP_TOKEN": create_token(ctl.cluster, prefix, "operator")}
    ctl.run_command(f"import {path} --request-id {prefix} --batch-size 2", 4, env=environment)
    overwrite_attributes(ctl, prefix, 2)
    command = f"import {write_commands(tmp_path, commands)} --request-id {prefix} --batch-size {batch_size}"
    assert ctl.get_json(command, env={"XDG_STATE_HOME": str(tmp_path)})["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"]


def test_delayed_batch_of_another_token_is_rejected_after_the_rerun(ctl, tmp_path, prefix):
    command = f"import {write_commands(tmp_path, make_attributes(prefix, 2))}"
    token = create_token(ctl.cluster, "delayed", "operator")
    delayed_request = run_import_without_response(ctl, command, env={"CLUSTERMAP_TOKEN": token})
    ctl.run_command(command)
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.cluster.resolve_command(*delayed_request, token=token).status == 409
    assert list_values(ctl, prefix) == ["later"] * 2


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


@requires_release
def test_import_and_undo_work_with_the_module_of_an_earlier_release(create_cluster, tmp_path, prefix):
    cluster = create_cluster(member_count=1, start=False)
    select_release(cluster.members[0])
    cluster.start()
    ctl = Clustermapctl(cluster)
    ctl.run_command(f"import {write_commands(tmp_path, make_attributes(prefix, 2))} --batch-size 1")
    log_index = apply_alone(ctl, f"attribute set cluster {prefix}/0 later")
    ctl.run_command(f"undo {log_index} --yes")
    assert list_values(ctl, prefix) == ["imported"] * 2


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


@pytest.mark.parametrize("common_count", [0, 1, 2])
def test_imports_from_one_path_keep_separate_progress(ctl, tmp_path, prefix, common_count):
    """Both files begin with the same `common_count` commands."""
    header = make_attributes(f"{prefix}-header", common_count)
    commands = [*header, *make_attributes(prefix, 4 - common_count)]
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 2", 4)
    path = write_commands(tmp_path, [*header, *make_attributes(prefix, 4 - common_count, "later")])
    ctl.run_command(f"import {path}")
    assert ctl.get_json(f"import {path}")["resumed_count"] == 0
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 4
    assert set(list_values(ctl, prefix)) == {"later"}
    assert ctl.get_json(f"import {path}")["resumed_count"] == 0


def test_concurrent_import_from_the_same_path_cancels_no_request(ctl, tmp_path, prefix):
    other_results = []

    def run_other_import(request_id, body):
        if request_id is None:
            return 404, {"error": {"code": "not_found", "message": "no result"}}
        if not other_results:
            other_results.append(ctl.get_json(f"import {write_commands(tmp_path, make_attributes(prefix, 1, 'b'))}"))
        response = ctl.cluster.resolve_command(body, request_id)
        return response.status, response.json

    with serve_responses(ctl.cluster, run_other_import) as address:
        result = ctl.get_json(f"import {write_commands(tmp_path, make_attributes(prefix, 1))} --member {address}")
    assert result["request_id"] != other_results[0]["request_id"] and list_values(ctl, prefix) == ["imported"]


def test_corrected_import_leaves_no_file(ctl, tmp_path, prefix):
    commands, environment = make_attributes(prefix, 2), {"XDG_STATE_HOME": str(tmp_path)}
    for contents, exit_code in [([UNSAFE_COMMAND], 4), ([commands[0], UNSAFE_COMMAND], 4), (commands, 0)]:
        ctl.run_command(f"import {write_commands(tmp_path, contents)} --batch-size 1", exit_code, env=environment)
    assert not list(tmp_path.glob("clustermapctl/*"))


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
        ctl.run_command(f"import {write_commands(tmp_path, commands[:1])} --token-file {tmp_path / 'token'}", 3)
    overwrite_attributes(ctl, prefix, 2)
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2


@pytest.mark.parametrize("has_other_principal", [False, True])
def test_age_of_an_expired_fence_counts_from_its_own_batch(ctl, tmp_path, prefix, has_other_principal):
    daemon_id = 54 + has_other_principal
    commands = [
        {"type": "daemon.create", "id": daemon_id, "host": "h", "rack": "r", "weight": 1},
        {"type": "blocklist.add", "client": prefix, "instance_id": 1, "ttl_seconds": 1},
    ]
    options = "--batch-size 2" + f" --request-id {prefix}" * has_other_principal
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} {options}", 4)
    wait_until(lambda: not ctl.get_json(f"blocklist list --client {prefix}")["items"], "the expiry of the fence")
    environment = {}
    if has_other_principal:
        (tmp_path / "token").write_text(create_token(ctl.cluster, prefix, "admin"))
        options, environment = f"{options} --token-file {tmp_path / 'token'}", {"XDG_STATE_HOME": str(tmp_path)}
    else:
        # The rerun sends the first batch again, with only this daemon.
        ctl.run_command(f"daemon remove {daemon_id} --yes --force")
    path = write_commands(tmp_path, [*commands, *make_attributes(prefix, 1)])
    assert ctl.get_json(f"import {path} {options}", env=environment)["resumed_count"] == 1 + has_other_principal


def run_import_with_interruption(ctl, monkeypatch, command, batch_count, is_last_batch_sent=False, interrupt=None):
    """Calls `interrupt`, or raises KeyboardInterrupt, at the write that follows the first `batch_count` batches."""
    send_write, write_numbers = Client.send_write, itertools.count()

    def send_or_interrupt(*arguments, **options):
        if next(write_numbers) != batch_count:
            return send_write(*arguments, **options)
        if interrupt:
            interrupt()
            return send_write(*arguments, **options)
        if is_last_batch_sent:
            send_write(*arguments, **options)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, contextlib.nullcontext() if interrupt else pytest.raises(KeyboardInterrupt):
        for name in ("CLUSTERMAP_CONFIG", "XDG_STATE_HOME"):
            patch.setenv(name, str(ctl.environment[name]))
        patch.setattr(Client, "send_write", send_or_interrupt)
        return bulk_import.import_file(parse_command_line(command.split()))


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


@pytest.mark.parametrize("common_index", [0, 1])
def test_file_that_shares_one_batch_with_an_abandoned_import_is_applied_completely(ctl, tmp_path, prefix, common_index):
    commands = make_attributes(prefix, 2)
    ctl.run_command(f"import {write_commands(tmp_path, [*commands, UNSAFE_COMMAND])} --batch-size 1", 4)
    ctl.cluster.apply_command(commands[1 - common_index] | {"value": "later"})
    commands[1 - common_index]["value"] = "other"
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)} --batch-size 1")["resumed_count"] == 0
    assert list_values(ctl, prefix) == [command["value"] for command in commands]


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
    assert not [result for result in results if result["request_id"].startswith("import-")]


@pytest.mark.parametrize("choice", ["resume", "new_id", "delete_link"])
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
    import_id, link_path = re.search(r"--request-id (\S+) .* delete (\S+)", message).groups()
    if choice == "delete_link":
        os.remove(link_path)
    else:
        command += f" --request-id {import_id if choice == 'resume' else prefix}"
    ctl.run_command(command, 11 if choice == "resume" else 0)
    ctl.run_command(f"client show {name}", 7 if choice == "resume" else 0)
    assert list_values(ctl, prefix) == ["edited"]


def test_file_that_begins_like_a_running_import_is_applied_completely(ctl, tmp_path, prefix, monkeypatch):
    commands = make_attributes(prefix, 2)

    def run_other_import():
        overwrite_attributes(ctl, prefix, 1)
        ctl.run_command(f"import {write_commands(tmp_path, [commands[0], *make_attributes(f'{prefix}-other', 1)])}")

    command = f"import {write_commands(tmp_path, commands)} --batch-size 1"
    run_import_with_interruption(ctl, monkeypatch, command, 1, interrupt=run_other_import)
    assert list_values(ctl, prefix) == ["imported"] * 2


def test_import_resumes_after_an_edit_of_a_batch_that_was_in_flight(ctl, tmp_path, prefix, monkeypatch):
    commands = make_attributes(prefix, 3)
    command = f"import {write_commands(tmp_path, commands)} --batch-size 1"
    run_import_with_interruption(ctl, monkeypatch, command, 1, is_last_batch_sent=True)
    commands[1]["value"] = "edited"
    write_commands(tmp_path, [*commands, UNSAFE_COMMAND])
    ctl.run_command(command, 4)
    overwrite_attributes(ctl, prefix, 3)
    write_commands(tmp_path, commands)
    ctl.run_command(command)
    assert list_values(ctl, prefix) == ["later"] * 3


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


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_trimmed_result_of_a_batch_that_the_file_lacks_does_not_stop_it(
    ctl, tmp_path, prefix, monkeypatch, is_interrupted
):
    """The file is unrelated to the interrupted import, or the correction of the failed one."""
    commands = make_attributes(prefix, 2)
    monkeypatch.setitem(ctl.environment, "XDG_STATE_HOME", str(tmp_path))
    if is_interrupted:
        run_import_with_interruption(ctl, monkeypatch, f"import {write_commands(tmp_path, [UNSAFE_COMMAND])}", 0)
    else:
        ctl.run_command(f"import {write_commands(tmp_path, [commands[0], UNSAFE_COMMAND])} --batch-size 1", 4)
    # As after trimming, the audit trail lacks the logged index.
    (log_file,) = tmp_path.glob("clustermapctl/progress-*")
    log_file.write_text(re.sub(r"(sent \S+) \d+", r"\1 1000000", log_file.read_text()))
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}")["resumed_count"] == (not is_interrupted)


@pytest.mark.parametrize("has_other_principal", [False, True])
def test_unrelated_import_keeps_the_id_that_release_0_4_has_stored(ctl, tmp_path, prefix, has_other_principal):
    commands = make_attributes(prefix, 3)
    path = write_commands(tmp_path, make_attributes(f"{prefix}-other", 1))
    key = encode_body([load_config(ctl.cluster.client_config_file).cluster_id, str(path)])
    (tmp_path / "clustermapctl").mkdir()
    (tmp_path / "clustermapctl" / f"import-{hashlib.sha256(key).hexdigest()}").symlink_to(prefix)
    batch = {"type": "batch", "commands": commands[:2]}
    digest = hashlib.sha256(encode_body([prefix, 0, batch])).hexdigest()
    options = {"token": create_token(ctl.cluster, prefix, "operator")} if has_other_principal else {}
    ctl.cluster.apply_command(batch, request_id=f"import-{digest[:24]}-0", **options)
    overwrite_attributes(ctl, prefix, 2)
    environment = {"XDG_STATE_HOME": str(tmp_path)}
    ctl.run_command(f"import {path}", env=environment)
    assert ctl.get_json(f"import {write_commands(tmp_path, commands)}", env=environment)["resumed_count"] == 2
    assert list_values(ctl, prefix) == ["later"] * 2 + ["imported"]
    assert not list(tmp_path.glob("clustermapctl/import-*"))
