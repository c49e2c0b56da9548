"""Known issues of `clustermapctl import` and `clustermapctl undo`."""

import contextlib
import json

import pytest

from clustermap import Client, RejectedError
from clustermapctl import undo
from clustermapctl.command_line import parse_command_line
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
from harness.tokens import create_token, hash_token
from test_import_resumption import list_values, make_attributes, overwrite_attributes, run_import_without_response
from test_import_resumption import write_commands
from test_undo_exactness import apply_alone


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield Clustermapctl(cluster)


@mark_known_issue("without its local files, an import finds only the results of its own principal")
def test_import_on_another_machine_with_another_token_repeats_no_batch(ctl, tmp_path):
    command = f"import {write_commands(tmp_path, make_attributes('moved', 2))} --request-id moved"
    ctl.run_command(command, env={"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "importer", "operator")})
    overwrite_attributes(ctl, "moved", 2)
    ctl.run_command(command, env={"XDG_STATE_HOME": str(tmp_path)})
    check_promise(list_values(ctl, "moved") == ["later"] * 2, "the batch was applied again")


@mark_known_issue("an import cannot cancel the delayed request of another principal")
def test_import_with_another_token_cancels_a_delayed_batch(ctl, tmp_path):
    command = f"import {write_commands(tmp_path, make_attributes('delayed', 2))}"
    token = create_token(ctl.cluster, "delayed", "operator")
    delayed_request = run_import_without_response(ctl, command, env={"CLUSTERMAP_TOKEN": token})
    ctl.run_command(command)
    overwrite_attributes(ctl, "delayed", 2)
    ctl.cluster.resolve_command(*delayed_request, token=token)
    check_promise(list_values(ctl, "delayed") == ["later"] * 2, "the batch was applied again")


@mark_known_issue("a redacted batch shows only the records that it has changed")
def test_undo_notices_a_redacted_batch_that_repeats_the_change(ctl):
    environment = {"CLUSTERMAP_TOKEN": create_token(ctl.cluster, "operator", "operator")}
    apply_alone(ctl, "daemon create 2 --host h2 --rack r --weight 1")
    repetition = {"type": "daemon.reweight", "id": 2, "weight": 2, "force": True}
    log_index = apply_alone(ctl, "command submit -", input_text=json.dumps(repetition))
    apply_alone(ctl, "attribute set cluster next_epoch 0")
    token = {"type": "token.create", "name": "secret", "role": "reader", "token_sha256": hash_token("secret")}
    apply_alone(ctl, "command submit -", input_text=json.dumps([repetition, token]))
    # An admin sees the body.
    assert "the later command" in ctl.run_command(f"undo {log_index} --yes", 4).stderr
    process = ctl.start_process(f"undo {log_index} --yes", env=environment)
    error = process.communicate()[1]
    assert process.returncode in (0, 4), error
    check_promise(process.returncode == 4, "undo has reverted the later command")


@mark_known_issue("no condition of a command covers the dependent records that it deletes")
def test_undo_keeps_a_dependent_record_that_is_created_after_its_dry_run(ctl, monkeypatch):
    log_index = apply_alone(ctl, "daemon create 1 --host h --rack r --weight 1")
    preview_command = Client.preview_command
    results = []

    def preview_and_set_attribute(client, command):
        preview = preview_command(client, command)
        attribute = {"type": "attribute.set", "scope": "daemon:1", "key": "serial", "value": "7"}
        results.append(ctl.cluster.apply_command(attribute))
        return preview

    monkeypatch.setattr(Client, "preview_command", preview_and_set_attribute)
    monkeypatch.setenv("CLUSTERMAP_CONFIG", str(ctl.cluster.client_config_file))
    with contextlib.suppress(RejectedError):
        undo.undo_command(parse_command_line(["undo", str(log_index), "--yes"]))
    assert results
    check_promise("serial" in [item["key"] for item in ctl.get_json("attribute list")["items"]], "undo has deleted it")
