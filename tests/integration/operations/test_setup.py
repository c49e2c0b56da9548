"""`clustermapd init`, configuration errors, and the commands on a member's own host."""

import base64
import json
import os
import re
import shutil
import signal
import ssl
import subprocess
import time
import tomllib

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.certificate_proxy import run_certificate_proxy
from harness.cluster import REPOSITORY_DIRECTORY
from harness.ports import PortRange
from harness.replica_connection import ReplicaConnection
from harness.rest import send_request
from harness.scripted_replica import get_message_type


def run_clustermapd(*arguments, input_text=""):
    command = [BINARY_DIRECTORY / "clustermapd", *arguments]
    return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=60)


def test_init_keeps_secrets_private_and_refuses_to_overwrite(tmp_path):
    arguments = ["init", "--dir", tmp_path, "--members", "a.example:7100, b.example:7100,[::1]:7100"]
    assert run_clustermapd(*arguments).returncode == 0
    token = (tmp_path / "admin.token").read_text().strip()
    for name in ["ca.key", "admin.token", "member-3", "member-3/identity.pem"]:
        assert (tmp_path / name).stat().st_mode & 0o077 == 0, name
    assert all(token not in file.read_text() for file in (tmp_path / "member-1").iterdir())
    assert "already holds a cluster" in run_clustermapd(*arguments).stderr
    assert (tmp_path / "admin.token").read_text().strip() == token


@pytest.mark.parametrize(
    "members, expected_error",
    [
        ("host", "HOST:PORT"),
        ("host:65534", "1 to 65533"),
        ("host:7100,host:7102", "overlap"),
        ("a b:1", "HOST:PORT"),
        ("host:7100,0.0.0.0:7100", "wildcard"),
        ("[::]:7100", "wildcard"),
    ],
)
def test_init_names_a_bad_address_and_writes_nothing(tmp_path, members, expected_error):
    result = run_clustermapd("init", "--dir", tmp_path, "--members", members)
    assert (result.returncode, list(tmp_path.iterdir())) == (1, [])
    assert expected_error in result.stderr


@pytest.mark.parametrize(
    "line, expected_error",
    [
        ("lisen = 1", "lisen: unknown key; expected cluster_id, member_id, listen"),
        ("relay.proces_count = 1", "relay.proces_count: unknown key"),
        ("controller.down_out_seconds = 0", "controller.down_out_seconds: 0 is outside"),
        ("replica.entry_interval_ms = '50'", "replica.entry_interval_ms: expected an integer"),
        ("[unclosed", "line 1"),
    ],
)
def test_run_names_a_bad_setting(create_cluster, line, expected_error):
    config_file = create_cluster(start=False, settings={"relay": {}}).members[0].config_file
    config_file.write_text(f"{line}\n{config_file.read_text()}")
    result = run_clustermapd("run", "--config", config_file)
    assert result.returncode == 1
    assert expected_error in result.stderr


def test_every_subcommand_is_documented():
    subcommands = re.findall(r"^  ([a-z-]+) ", run_clustermapd("--help").stdout.split("Subcommands:")[1], re.MULTILINE)
    section = (REPOSITORY_DIRECTORY / "docs/configuration.md").read_text().split("## Subcommands")[1].split("##")[0]
    assert set(re.findall(r"^\| `([a-z-]+) ", section, re.MULTILINE)) == set(subcommands)


def test_update_members_keeps_comments_and_never_frees_an_id(tmp_path):
    run_clustermapd("init", "--dir", tmp_path, "--members", "a:7100,b:7100,c:7100")
    config_file = tmp_path / "member-1/config.toml"
    text = f"{config_file.read_text()}\n# A comment.\n[relay]\nprocess_count = 2\n"
    config_file.write_text(text)
    members = [{"id": 1, "address": "a:7100"}, {"id": 2, "address": "b:7100"}]
    status = {"cluster_id": tomllib.loads(text)["cluster_id"], "stale": False, "members": members}
    for change, message in [({"stale": True}, "stale"), ({"cluster_id": "0"}, "cluster_id"), ({"members": 1}, "json")]:
        result = run_clustermapd("update-members", "--dir", tmp_path, input_text=json.dumps(status | change))
        assert result.returncode == 1 and message in result.stderr
        assert config_file.read_text() == text
    assert run_clustermapd("update-members", "--dir", tmp_path, input_text=json.dumps(status)).returncode == 0
    assert config_file.read_text() == text.replace('3 = "c:7100"\n', "")
    assert "never reused" in run_clustermapd("join", "--dir", tmp_path, "--id", "3", "--address", "d:7100").stderr
    assert run_clustermapd("join", "--dir", tmp_path, "--address", "d:7100").stdout.endswith("member-4\n")


def test_restore_omits_a_removed_member_that_config_toml_lists(create_cluster):
    cluster = create_cluster(member_count=3)
    member, other, _ = cluster.members
    assert member.send_request("DELETE", "/v1/members/3").status == 200
    cluster.wait_for_leader([member, other])
    wait_until(lambda: len(member.get_status()["members"]) == 2, "the new membership")
    member.terminate()
    output = cluster.run_program("backup", "restore", "--config", member.config_file)
    assert json.loads(output)["members"] == {"1": member.address, "2": other.address}


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_leaves_only_files_of_the_directory_owner(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    config = ["--config", cluster.members[0].config_file]
    cluster.run_program("backup", "save", *config, tmp_path / "backup")
    cluster.kill_nodes()
    subprocess.run(["chown", "--recursive", "4321:4322", cluster.directory], check=True)
    cluster.run_program("backup", "restore", *config, "--file", tmp_path / "backup")
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "member-1")
    assert {(file.stat().st_uid, file.stat().st_gid) for file in cluster.directory.rglob("*")} == {(4321, 4322)}


def test_member_cannot_run_twice(create_cluster):
    member = create_cluster(member_count=1).members[0]
    assert "already running" in run_clustermapd("run", "--config", member.config_file).stderr
    assert member.get_status()["quorum"]


def test_dev_forms_quorum_and_leaves_no_process(tmp_path):
    ports = PortRange()
    base_port = ports.allocate_ports(50)
    command = [BINARY_DIRECTORY / "clustermapd", "dev", "--dir", tmp_path, "--base-port", str(base_port)]

    def is_ready():
        context = ssl.create_default_context(cafile=tmp_path / "ca.pem")
        return send_request(context, base_port + 41, "GET", "/readyz", None, {}, 5).status == 200

    with subprocess.Popen(command, start_new_session=True) as process:
        try:
            wait_until(is_ready, "quorum on member 5")
        finally:
            process.send_signal(signal.SIGINT)
    ports.close()
    assert process.returncode == 0
    assert subprocess.run(["pgrep", "--pgroup", str(process.pid), "--runstates", "D,S,T"]).returncode == 1


def test_lost_admin_token_is_recovered_on_a_member(create_cluster):
    cluster = create_cluster(member_count=3)
    token = cluster.run_program("token", "recover", "--config", cluster.members[1].config_file).strip()
    cluster.apply_command({"type": "token.revoke", "name": "admin"}, token=token)
    assert cluster.members[0].get("/v1/pools").status == 401
    assert all(token not in member.log_file.read_text() for member in cluster.members)


def test_repair_writes_and_deletes_a_record_without_the_module(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    key = "t/daemon/0000000007"
    for arguments in (["--put", f"{key}={base64.b64encode(b'malformed').decode()}"], ["--delete", key]):
        epoch = cluster.run_program("repair", "--config", member.config_file, *arguments).split()[-1]
        assert [change["key"] for change in member.get(f"/v1/epochs/{epoch}").json["changes"]] == [key]
    assert member.get("/v1/daemons/7").status == 404
    assert set(member.get_status()["restart_counts"].values()) == {0}


def test_new_certificate_is_served_without_a_restart(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "member-1")
    identity = (member.directory / "identity.pem").read_text()
    for port in (member.port, member.https_port, member.subscriber_port):
        wait_until(lambda: ssl.get_server_certificate(("127.0.0.1", port)) in identity, f"the certificate on {port}")
    status = member.get_status()
    assert status["quorum"] and set(status["restart_counts"].values()) == {0}


@pytest.mark.parametrize(
    "mismatch, expected_log_text",
    [
        ("certificate_authority", "certificate verify failed"),
        ("cluster_id", "refused this member"),
    ],
)
def test_peer_port_refuses_a_member_with_wrong_credentials(create_cluster, mismatch, expected_log_text):
    cluster = create_cluster(member_count=3)
    *others, member = cluster.members
    member.kill()
    if mismatch == "certificate_authority":
        shutil.copy(create_cluster(start=False).members[2].directory / "identity.pem", member.directory)
    else:
        member.config_file.write_text(member.config_file.read_text().replace(cluster.cluster_id, "0" * 32))
        shutil.rmtree(member.data_directory)
        (member.directory / "journal.bin").unlink(missing_ok=True)
    member.start()
    wait_until(lambda: expected_log_text in others[0].log_file.read_text(), "the refusal in the log")
    cluster.wait_for_leader(others)

    others[1].kill()
    assert_lasting_quorum_loss(others[0])


def assert_lasting_quorum_loss(member):
    wait_until(lambda: not member.get_status()["quorum"], "loss of quorum")
    for _ in range(30):
        assert not member.get_status()["quorum"]
        time.sleep(0.1)


def test_peer_port_refuses_a_member_with_a_relays_certificate(create_cluster):
    cluster, foreign_cluster = create_cluster(member_count=3), create_cluster(member_count=3, start=False)
    first, second, member = cluster.members
    relay_identity_file = cluster.create_relay("edge").directory / "identity.pem"
    with ReplicaConnection(first, "REPLICA", relay_identity_file) as connection:
        answer = get_message_type("PeerMessage").FromString(connection.stream.receive_frame(60))
        assert answer.hello_refusal.code == b"forbidden"

    # A member does not start with that certificate, so a proxy presents it. Another CA prevents direct connections.
    member.kill()
    own_identity_file = shutil.copy(member.directory / "identity.pem", cluster.directory / "own.pem")
    foreign_member = foreign_cluster.members[2]
    for name in ("identity.pem", "ca.pem"):
        shutil.copy(foreign_member.directory / name, member.directory)
    config_text = re.sub(r"(?m)^(listen = .*:)\d+", rf"\g<1>{foreign_member.port}", member.config_file.read_text())
    member.config_file.write_text(config_text)
    contexts = {}
    for peer in foreign_cluster.members:
        contexts[f"member-{peer.id}"] = context = ssl.create_default_context(cafile=foreign_cluster.ca_file)
        context.load_cert_chain(peer.directory / "identity.pem")
    member.start()

    with run_certificate_proxy(member.port, relay_identity_file, cluster.ca_file, foreign_member.port, contexts):
        wait_until(lambda: "certificate has the name" in first.log_file.read_text(), "the refusal in the log")
        cluster.wait_for_leader([first, second])
        second.kill()
        assert_lasting_quorum_loss(first)
    with run_certificate_proxy(member.port, own_identity_file, cluster.ca_file, foreign_member.port, contexts):
        wait_until(lambda: first.get_status()["quorum"], "quorum through the proxy with the member's certificate")


def test_syntax_error_in_the_inventory_names_its_file_and_line(create_cluster):
    cluster = create_cluster(member_count=1, start=False)
    inventory_file = cluster.directory / "nodes.toml"
    inventory_file.write_text("\n\n[members\n" + inventory_file.read_text())
    command = [BINARY_DIRECTORY / "clustermapd", "join", "--dir", cluster.directory, "--address", "127.0.0.1:7100"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 1 and f"{inventory_file}: line 3: " in result.stderr
