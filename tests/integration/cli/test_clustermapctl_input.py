"""clustermapctl uses what was typed or refuses it, and does not lose what it must print."""

import hashlib
import json
import shlex
import signal
import threading

import pytest

from clustermapctl.command_line import parse_command_line
from clustermapctl.operation import UsageError
from harness.clustermapctl import Clustermapctl
from harness.scripted_gateway import serve_responses


@pytest.fixture(scope="module")
def ctl(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield Clustermapctl(cluster)


@pytest.mark.parametrize(
    "line, field, expected_value",
    [
        ("attribute set cluster k '--data_dir /srv/disk_1'", "value", "--data_dir /srv/disk_1"),
        ("attribute set cluster k -- --log_level=3", "value", "--log_level=3"),
        ("attribute set cluster k -- --dry_run", "value", "--dry_run"),
        ("attribute set -- cluster k --force", "value", "--force"),
        ("attribute set cluster k -- --value", "value", "--value"),
        ("attribute set cluster k -- --", "value", "--"),
        ("attribute set cluster k --value=--a_b", "value", "--a_b"),
        ("attribute set cluster k --value=--", "value", "--"),
        ("placement show p --object '--a_b c'", "object", "--a_b c"),
        ("blocklist add 192.0.2.1 --wait-timeout 30", "wait", True),
        ("blocklist add 192.0.2.1", "wait", False),
        ("blocklist add 192.0.2.1 --ttl 1.1h", "ttl_seconds", 3960),
        ("daemon mark-out 100,101,102", "id", [100, 101, 102]),
        ("daemon mark-out 001,024", "id", [1, 24]),
        ("-o json daemon list -o json", "output", "json"),
    ],
)
def test_value_is_used_as_typed(line, field, expected_value):
    assert getattr(parse_command_line(shlex.split(line)).options, field) == expected_value


@pytest.mark.parametrize(
    "line, expected_message",
    [
        ("safe-to-stop --host a --host b", "--host is repeated"),
        ("blocklist add --client vm --instance-id a --instance_id b", "--instance-id is repeated"),
        ("-c a.toml status --config b.toml", "-c and --config exclude each other"),
        ("daemon list --up --down", "--up and --down exclude each other"),
        ("daemon update 1 --device-class ssd --no-device-class", "exclude each other"),
        ("daemon mark-out 1,024", "ambiguous"),
        ("blocklist add 192.0.2.1 --ttl 1.4", "whole number of seconds"),
        ("daemon fill 1 --weight 0.0000001", "WEIGHT is 0"),
        ("status -- extra", "unrecognized arguments: extra"),
    ],
)
def test_input_that_would_be_dropped_or_altered_is_refused(line, expected_message):
    with pytest.raises(UsageError, match=expected_message):
        parse_command_line(shlex.split(line))


@pytest.mark.parametrize("output_format", ["table", "json"])
def test_preview_of_an_import_escapes_control_characters(ctl, output_format):
    text = "\x1b[2J\x9b\r\u202e"
    command = {"type": "attribute.set", "scope": "cluster", "key": "a", "value": text}
    for input_text, exit_code in [
        (json.dumps(command), 0),
        (json.dumps(command | {text: 1}), 3),
        ("id,host,rack,weight,\x1b[2J\n1,h\x1b[2J,r,1,x\n", 3),
    ]:
        result = ctl.run_command(f"import - --dry-run -o {output_format}", exit_code, input_text)
        assert (result.stdout + result.stderr).replace("\n", "").isprintable()


@pytest.mark.parametrize("signal_number, output_format", [(signal.SIGINT, "table"), (signal.SIGTERM, "json")])
def test_interrupted_rotation_prints_the_secret(ctl, signal_number, output_format):
    bodies, has_request, has_exited = [], threading.Event(), threading.Event()

    def hold_request(request_id, body):
        bodies.append(body)
        has_request.set()
        has_exited.wait(60)

    def restore_default_handler():
        signal.signal(signal_number, signal.SIG_DFL)

    with serve_responses(ctl.cluster, hold_request) as address:
        arguments = f"token rotate admin --yes --member {address} -o {output_format}"
        process = ctl.start_process(arguments, preexec_fn=restore_default_handler)
        assert has_request.wait(60)
        process.send_signal(signal_number)
        stdout, stderr = process.communicate()
        has_exited.set()
    token = json.loads(stdout)["token"] if output_format == "json" else stdout.strip()
    assert hashlib.sha256(token.encode()).hexdigest() == json.loads(bodies[0])["token_sha256"]
    assert process.returncode == 128 + signal_number and "command cancel" in stderr
