"""Bulk import: file formats, batching and resumption."""

import json

import pytest

from clustermapctl.command_files import read_commands
from clustermapctl.operation import UsageError
from harness.clustermapctl import Clustermapctl

DAEMON = {"type": "daemon.create", "id": 0, "host": "007", "rack": "r", "weight": 6.82}


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=3) as cluster:
        yield Clustermapctl(cluster)


def make_daemons(host, ids):
    return [DAEMON | {"id": daemon_id, "host": host} for daemon_id in ids]


def write_commands(directory, commands):
    path = directory / "commands.jsonl"
    path.write_text("".join(json.dumps(command) + "\n" for command in commands))
    return path


@pytest.mark.parametrize(
    "text",
    [
        f"\n{json.dumps(DAEMON)}\r\n\r\n",
        "\ufeff" + json.dumps([DAEMON], indent=2),
        "id,host,rack,weight,device_class,remarks\n0, 007 ,r,6.82,,spare\n,,,,,\n",
        '\ufeffInventory\r\n\r\nRack;Host;ID;Weight\r\nr;"007";0;6,82\r\n',
        "id\thost\track\tweight\n0.0\t007\tr\t6.82",
    ],
)
def test_formats_give_the_same_command(text, tmp_path):
    (tmp_path / "input").write_text(text)
    assert [entry.command for entry in read_commands(str(tmp_path / "input"))] == [DAEMON]


@pytest.mark.parametrize(
    "data, expected_message",
    [
        (b"", "no commands"),
        (b"\xff\xfe{\0", "not UTF-8"),
        (b'{"type": "a"}\n{"type": ', "line 2"),
        (b'[{"type": "a"},', "expected ']'"),
        (b'{"type": "a", "id": 1, "id": 2}', "duplicate key 'id'"),
        (b'{"type": "a", "weight": 1e999}', "not a finite number"),
        (b'{"type": "batch", "commands": [1]}', "expected a command"),
        pytest.param(b'{"a":' * 100_000, "recursion", id="deep_nesting"),
        (b"id,host,weight\n", "missing column 'rack'"),
        (b"id,host,rack,weight,pubkey\n", "rename it to 'public_key'"),
        (b"id,host,rack,weight\n1,h,r,6,82\n", "line 2: value '82'"),
        (b"id,host,rack,weight,device_class\n10,h,r,6,82\n", "line 2: '6,82' is either"),
        (b'id,host,rack,weight,notes\n1,h,r,6.8,"spare\n2,h,r,6.8,\n', "line 3: a quoted cell"),
        (b"1,h,r,6.8\nid,host,rack,weight\n2,h,r,6.8\n", "line 1: a daemon precedes the header"),
        (b"id,weight,notes,host,rack\n10,7,5TB,h,r\n", "line 2: '7,5TB' is either"),
    ],
)
def test_invalid_file_is_reported_with_its_cause(data, expected_message, tmp_path):
    (tmp_path / "input").write_bytes(data)
    with pytest.raises(UsageError, match=expected_message):
        read_commands(str(tmp_path / "input"))


def test_killed_import_resumes_and_lists_span_pages(ctl, tmp_path):
    ids = list(range(1000, 11_500))
    command = f"import {write_commands(tmp_path, make_daemons('killed', ids))} --batch-size 50"
    with ctl.start_process(command) as process:
        assert "imported 50/10500" in process.stderr.readline()
        process.kill()
    assert 50 <= ctl.get_json(command)["resumed_count"] < len(ids)
    assert [item["id"] for item in ctl.get_json("daemon list --host killed")["items"]] == ids
    assert len(ctl.get_json("daemon list --limit 10001")["items"]) == 10_001


def test_rejected_import_resumes_after_the_cause_is_fixed(ctl, tmp_path):
    commands = [*make_daemons("rejected", range(3)), {"type": "daemon.mark_in", "id": 3}]
    command = f"import {write_commands(tmp_path, commands)} --batch-size 2"
    failure = ctl.get_json(command, 4)
    assert (failure["error"]["line"], failure["applied_count"]) == (4, 2)
    ctl.run_command("daemon create 3 --host rejected --rack r --weight 1")
    assert ctl.get_json(command)["resumed_count"] == 2
    assert ctl.get_json("daemon show 3")["item"]["in"]


def test_completed_import_is_applied_again_unless_its_request_id_is_repeated(ctl, tmp_path):
    path = write_commands(tmp_path, [{"type": "flag.set", "flag": "noout", "scope": "cluster"}])
    for options in ("", "", "--request-id once"):
        ctl.run_command(f"import {path} {options}")
        ctl.run_command("flag unset noout")
    assert ctl.get_json(f"import {path} --request-id once", 11)["resumed_count"] == 1
    assert not ctl.get_json("flag list")["items"]


def test_destructive_command_in_a_batch_needs_confirmation(ctl, tmp_path):
    batch = {"type": "batch", "commands": [{"type": "daemon.remove", "id": 50}]}
    path = write_commands(tmp_path, [*make_daemons("removed", [50, 51]), batch])
    assert "daemon.remove of 50" in ctl.run_command(f"import {path}", 2).stderr
    ctl.run_command(f"import {path} --yes")
    assert [item["id"] for item in ctl.get_json("daemon list --host removed")["items"]] == [51]


def test_new_import_creates_the_daemons_that_the_map_lacks_and_a_resumed_one_does_not(ctl, tmp_path):
    commands = [*make_daemons("repeated", range(60, 64)), {"type": "daemon.mark_in", "id": 64}]
    command = f"import {write_commands(tmp_path, commands)} --batch-size 2"
    ctl.run_command(command, 4)
    ctl.run_command("daemon create 64 --host repeated --rack r --weight 1")
    ctl.run_command("daemon remove 61 --yes")
    for option in ("--dry-run", ""):
        result = ctl.get_json(f"{command} {option}", 11)
        assert result["missing_records"] == ["daemon 61"]
    ctl.run_command(f"checkpoint close {result['request_id']}")
    assert ctl.get_json(command)["resumed_count"] == 3
    assert [item["id"] for item in ctl.get_json("daemon list --host repeated")["items"]] == list(range(60, 65))
    ctl.run_command("daemon reweight 60 5")
    assert "already_exists" in ctl.run_command(command, 4).stderr


def test_repeated_import_names_a_missing_record_that_it_must_not_restore(ctl, tmp_path):
    grant = {"type": "client.grant", "name": "vm", "public_keys": [ctl.get_json("key generate vm.pem")["public_key"]]}
    command = f"import {write_commands(tmp_path, [grant | {'pools': {}}, *make_daemons('gone', [70])])} --request-id a"
    ctl.run_command(command)
    ctl.run_command("client revoke vm --yes")
    ctl.run_command("daemon remove 70 --yes")
    assert ctl.get_json(command, 11)["missing_records"] == ["daemon 70", "client vm"]
    ctl.run_command("client show vm", 7)


def test_submit_names_the_line_of_an_invalid_command(ctl):
    lines = '{"type": "flag.set", "flag": "noin", "scope": "cluster"}\n\n{"type": "flag.set", "flag": "noin"}\n'
    assert "line 3" in ctl.run_command("command submit -", 3, lines).stderr
