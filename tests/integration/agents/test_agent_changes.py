"""Changes of certificates, keys and permissions under a running agent."""

import os
import shutil
import subprocess

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host, Reader, create_key_file
from harness.library import LineProcess


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def host(cluster):
    with Host(cluster, "host") as host:
        host.grant_client("vm")
        yield host


def copy_client_files(cluster, directory):
    """Returns a client.toml whose ca.pem later changes of the cluster's directory do not affect."""
    directory.mkdir()
    shutil.copy(cluster.ca_file, directory)
    return shutil.copy(cluster.client_config_file, directory)


def test_subscribers_with_the_old_ca_attach_after_two_rotations(cluster, host, tmp_path):
    old_config_file = copy_client_files(cluster, tmp_path / "old")
    (member,) = cluster.members
    reader = host.start_reader(client_name="vm", config_file=old_config_file).wait_until_attached()
    for _ in range(2):
        cluster.run_program("ca", "rotate", "--dir", cluster.directory)
        cluster.run_program("ca", "retire", "--dir", cluster.directory)
        cluster.tls_context.load_verify_locations(cluster.ca_file)
        member.terminate()
        cluster.start()
        reader.wait_for_epoch(host.grant_client("other", sections=["topology"]))
        cluster.apply_command({"type": "client.revoke", "name": "other"})
        for config_file in (cluster.client_config_file, old_config_file):
            host.start_reader(client_name="vm", config_file=config_file).wait_until_attached()

    # The agent has stored the newest credential.
    member.terminate()
    host.agent.stop()
    host.agent.start()
    host.start_reader(client_name="vm").wait_for_status(uses_agent=True)


def test_agent_gets_a_credential_of_the_renewed_certificate(cluster, host, tmp_path):
    (member,) = cluster.members
    host.start_reader(client_name="vm").wait_until_attached()
    # Only this subscriber denies the old key, so the agent keeps its connection.
    config_file = copy_client_files(cluster, tmp_path / "denying")
    (tmp_path / "denying/denied_keys.txt").write_text(member.get_status()["members"][0]["key_sha256"] + "\n")
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "member-1")
    host.start_reader(client_name="vm", config_file=config_file).wait_until_attached()


def test_agent_returns_to_the_credential_of_its_feed_when_its_standby_is_removed(create_cluster, tmp_path):
    cluster = create_cluster(member_count=2)

    def find_standby_member():
        metric = "relay_standby_connections"
        return next((member for member in cluster.members if cluster.sum_metric(metric, [member])), None)

    with Host(cluster, "host") as host:
        host.attach_client("vm")
        standby_member = wait_until(find_standby_member, "the standby's admission")
        (feeding_member,) = set(cluster.members) - {standby_member}
        key_hashes = {item["id"]: item["key_sha256"] for item in standby_member.get_status()["members"]}
        # A subscriber without a map knows of the removal only from this file.
        config_file = copy_client_files(cluster, tmp_path / "denying")
        (tmp_path / "denying/denied_keys.txt").write_text(key_hashes[standby_member.id] + "\n")
        assert feeding_member.send_request("DELETE", f"/v1/members/{standby_member.id}", {"force": True}).status == 200
        host.start_reader(client_name="vm", config_file=config_file).wait_until_attached()


def test_status_and_health_say_why_a_subscriber_is_not_attached(cluster, host):
    def find_warning():
        warnings = cluster.members[0].get("/v1/health").json["warnings"]
        return next((warning for warning in warnings if warning["code"] == "subscribers_unattached"), None)

    reader = host.start_reader(client_name="vm").wait_until_attached()
    host.start_reader(client_name="vm", socket_path=host.agent.directory / "absent").wait_for_status(
        is_stale=False, uses_agent=False, error_message=""
    )
    # The map gets a new key, and the process with the old one keeps running.
    host.agent.public_key = create_key_file(host.agent.key_file)
    host.agent.add_to_map()
    reader.wait_for_status(uses_agent=False, is_stale=False, error="ok")
    wait_until(lambda: "no relay admits the agent" in reader.call_method("get_status")["error_message"], "the cause")
    message = wait_until(find_warning, "the warning")["message"]
    assert message.startswith("1 subscribers") and "vm" in message and str(host.agent.socket_path) in message

    host.agent.stop()
    host.agent.start()
    reader.wait_for_status(uses_agent=True, is_stale=False, error_message="")
    wait_until(lambda: not find_warning(), "the end of the warning")


def test_attached_subscribers_follow_changes_of_their_keys_and_sections(cluster, host, tmp_path):
    old_reader = host.start_reader(client_name="vm").wait_until_attached()
    new_key = create_key_file(tmp_path / "new.pem")
    host.grant_client("vm", public_keys=[host.public_key, new_key])
    with Reader(host.agent, client_name="vm", key_file=tmp_path / "new.pem") as reader:
        reader.wait_until_attached()
        for sections in (["topology"], ["topology", "pools", "access"]):
            reader.wait_for_epoch(host.grant_client("vm", public_keys=[new_key], sections=sections))
            reader.call_method("save_map")
            assert bool(reader.call_method("read_saved_map", prefix="a/")) == ("access" in sections)
        assert reader.wait_for_status(uses_agent=True)["error_count"] == 0
    old_reader.wait_for_status(is_denied=True)


def test_socket_directory_is_open_to_other_users_whatever_the_umask(host):
    host.agent.stop()
    host.agent.socket_path = host.agent.directory / "run/agent.sock"
    previous_mask = os.umask(0o077)
    try:
        host.agent.start()
    finally:
        os.umask(previous_mask)
    assert host.agent.socket_path.parent.stat().st_mode & 0o777 == 0o755


def test_cache_survives_a_crash_where_the_boot_id_is_hidden(cluster, host, tmp_path):
    hide_boot_id = 'mount -t tmpfs none /proc/sys/kernel/random && exec "$0"'
    command = ["unshare", "--map-root-user", "--mount", "sh", "-c", hide_boot_id, BINARY_DIRECTORY / "client-driver"]
    options = {"config_file": cluster.client_config_file, "key_file": host.key_file, "client_name": "vm"}
    with LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
        driver.call_method("open_client", cache_directory=tmp_path, **options)
        expected = driver.call_method("wait_until_fresh")
        wait_until((tmp_path / cluster.cluster_id / "snapshot").exists, "the cache")
        driver.kill()
    cluster.kill_nodes()
    with LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as driver:
        driver.call_method("open_client", cache_directory=tmp_path, **options)
        assert driver.call_method("get_map") == expected
