"""Backups over REST: the role, interrupted transfers, retention and the recorded time."""

import configparser
import io
import json
import os
import shlex
import subprocess
import time

import pytest

from clustermap import Client, UnavailableError
from harness import REPOSITORY_DIRECTORY, wait_until
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons, list_daemon_ids
from harness.restores import restore_cluster
from harness.tokens import create_token

HOUR_MS = 3600 * 1000


def inspect_backup(cluster, file):
    return json.loads(cluster.run_program("backup", "inspect", file))


def list_warning_codes(member):
    return [warning["code"] for warning in member.get("/v1/health").json["warnings"]]


def get_backup_time_ms(member):
    return member.get("/v1/health").json.get("last_backup_ms")


def fill_history(cluster):
    """Makes a backup much larger than one part and the socket buffers."""
    for _ in range(40):
        cluster.apply_command(b'{"type": "blocklist.add", "address": "192.0.2.1"}'.ljust(1 << 20))


@pytest.mark.parametrize("target", ["map.backup", "-"])
def test_backup_of_the_role_backup_restores_the_cluster(create_cluster, target):
    cluster = create_cluster(member_count=3)
    environment = {"CLUSTERMAP_TOKEN": create_token(cluster, "backups", "backup")}
    epoch = create_daemons(cluster, range(10))["epoch"]
    file = cluster.directory / "map.backup"
    with open(file if target == "-" else os.devnull, "wb") as stdout:
        process = Clustermapctl(cluster).run_command(f"backup save {target}", env=environment, stdout=stdout)
    assert process.stderr == "" and (target == "-" or file.stat().st_mode & 0o777 == 0o600)
    summary = inspect_backup(cluster, file)
    assert (summary["epoch"], summary["stale"]) == (epoch, False)
    assert [get_backup_time_ms(member) for member in cluster.members] == [summary["created_ms"]] * 3
    assert cluster.wait_for_convergence()[0] == epoch

    create_daemons(cluster, [10])
    restore_cluster(cluster, "--file", file)
    assert list_daemon_ids(cluster.members[1]) == list(range(10))


def test_only_the_roles_backup_and_admin_back_up_and_the_first_changes_nothing(create_cluster):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    for role in ("reader", "orchestrator", "operator", "enroller"):
        token = create_token(cluster, role, role)
        assert member.get("/v1/backup", token=token).status == 403
        assert member.send_command({"type": "backup.record"}, token=token).status == 403
    assert member.get("/v1/backup", token="").status == 401
    token = create_token(cluster, "backups", "backup")
    for command in [
        {"type": "blocklist.add", "address": "192.0.2.1"},
        {"type": "flag.set", "flag": "pause", "scope": "cluster"},
        {"type": "agent.add", "host": "host1", "public_key": "00" * 32},
        {"type": "token.revoke", "name": "reader"},
        {"type": "batch", "commands": [{"type": "backup.record"}]},
    ]:
        assert member.send_command(command, token=token).status == 403, command
    for path in ("/v1/leader/transfer", "/v1/commands/1/cancel"):
        assert member.send_request("POST", path, token=token).status == 403
    assert member.get("/v1/health", token=token).status == 200


def test_recorded_time_decides_the_warning_and_survives_a_restart(create_cluster):
    cluster = create_cluster(member_count=3)
    first_member = cluster.members[0]
    assert get_backup_time_ms(first_member) is None and "backup_overdue" not in list_warning_codes(first_member)
    now_ms = int(time.time() * 1000)
    for age_hours in (49, 60):
        cluster.apply_command({"type": "backup.record", "created_ms": now_ms - age_hours * HOUR_MS})
    cluster.kill_nodes()
    cluster.start()
    cluster.wait_for_convergence()
    for member in cluster.members:
        assert get_backup_time_ms(member) == now_ms - 49 * HOUR_MS and "backup_overdue" in list_warning_codes(member)
        assert cluster.sum_metric("last_backup_timestamp_seconds", [member]) == pytest.approx(
            now_ms / 1000 - 49 * 3600, abs=1
        )
    cluster.apply_command({"type": "backup.record", "created_ms": now_ms - 47 * HOUR_MS})
    assert not any("backup_overdue" in list_warning_codes(member) for member in cluster.members)
    cluster.apply_command({"type": "backup.record", "created_ms": now_ms + HOUR_MS})
    assert now_ms <= get_backup_time_ms(first_member) < now_ms + HOUR_MS


def test_packaged_command_keeps_the_newest_and_a_stale_backup_displaces_none(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    tool, directory = Clustermapctl(cluster), tmp_path / "backups"
    directory.mkdir()
    (directory / "other.backup").touch()
    tool.run_command("token create backups --role backup --secret-file backup.token")
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(REPOSITORY_DIRECTORY / "debian/clustermapctl.clustermap-backup.service")
    command = unit["Service"]["ExecStart"].replace("\\\n", "").replace("${KEEP}", "2").replace("/etc/clustermap/", "")
    arguments = shlex.join(command.replace("/var/lib/clustermap-backups", str(directory)).split()[1:])

    def list_files():
        return {str(file) for file in directory.iterdir() if file.name != "other.backup"}

    files = [tool.get_json(arguments)["file"] for _ in range(3)]
    assert list_files() == set(files[1:]) and (directory / "other.backup").exists()
    backup_time_ms = get_backup_time_ms(cluster.members[0])
    cluster.kill_nodes(cluster.members[1:])
    wait_until(lambda: cluster.members[0].get("/readyz").status == 503, "the loss of quorum")
    backup = tool.get_json(arguments)
    assert backup["stale"] and inspect_backup(cluster, backup["file"])["stale"]
    assert "replaces no file" in tool.run_command(f"backup save {files[2]}", exit_code=1).stderr
    assert get_backup_time_ms(cluster.members[0]) == backup_time_ms

    cluster.kill_nodes()
    tool.run_command(arguments, exit_code=5)
    assert list_files() == {*files[1:], backup["file"]} and not inspect_backup(cluster, files[2])["stale"]


class InterruptingOutput(io.BytesIO):
    """Calls `on_first_write` once."""

    def __init__(self, on_first_write):
        super().__init__()
        self.on_first_write = on_first_write

    def write(self, block):
        if self.tell() == 0:
            self.on_first_write()
        return super().write(block)


def test_commits_continue_during_a_stalled_download_which_a_revocation_ends(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    fill_history(cluster)
    with Client(cluster.client_config_file, token=create_token(cluster, "backups", "backup")) as client:
        output = InterruptingOutput(lambda: create_daemons(cluster, range(10)))
        assert client.stream_backup(output)["size_bytes"] > 32 << 20
        (tmp_path / "backup").write_bytes(output.getvalue())
        assert inspect_backup(cluster, tmp_path / "backup")["epoch"] == cluster.wait_for_convergence()[0]
        with pytest.raises(UnavailableError, match="interrupted"):
            revocation = {"type": "token.revoke", "name": "backups"}
            client.stream_backup(InterruptingOutput(lambda: cluster.apply_command(revocation)))


def test_interrupted_download_replaces_no_file_and_is_not_recorded(create_cluster, tmp_path, monkeypatch):
    cluster = create_cluster(member_count=1)
    fill_history(cluster)
    file = tmp_path / "backups/map.backup"
    file.parent.mkdir()
    with Client(cluster.client_config_file, token=cluster.admin_token) as client:
        backup = client.save_backup(file)
        send_request = client.send_request

        def kill_member_after_header(request):
            body = send_request(request)
            cluster.kill_nodes()
            return body

        monkeypatch.setattr(client, "send_request", kill_member_after_header)
        with pytest.raises(UnavailableError, match="interrupted"):
            client.save_backup(file)
    assert list(file.parent.iterdir()) == [file]
    assert inspect_backup(cluster, file)["created_ms"] == backup["created_ms"]
    assert get_backup_time_ms(cluster.start()) == backup["created_ms"]


@pytest.mark.parametrize("version_option", ["--http1.0", "--http1.1"])
def test_curl_downloads_a_backup(create_cluster, tmp_path, version_option):
    cluster = create_cluster(member_count=1)
    epoch = create_daemons(cluster, range(3))["epoch"]
    command = ["curl", "--silent", "--show-error", "--fail", "--noproxy", "*", "--cacert", cluster.ca_file]
    command += [version_option, "--header", f"Authorization: Bearer {cluster.admin_token}"]
    command += ["--output", tmp_path / "backup", f"https://127.0.0.1:{cluster.members[0].https_port}/v1/backup"]
    subprocess.run(command, check=True)
    assert inspect_backup(cluster, tmp_path / "backup")["epoch"] == epoch


def test_stale_backups_do_not_count_toward_the_retention(create_cluster):
    cluster = create_cluster(member_count=3)
    tool, directory = Clustermapctl(cluster), cluster.directory / "backups"
    directory.mkdir()

    def save_backups(count):
        return [tool.get_json("backup save backups --keep 3") for _ in range(count)]

    backups = save_backups(2)
    cluster.kill_nodes(cluster.members[1:])
    wait_until(lambda: cluster.members[0].get("/readyz").status == 503, "the loss of quorum")
    backups += save_backups(2)
    cluster.start()
    backups += save_backups(1)
    assert [backup["stale"] for backup in backups] == [False, False, True, True, False]
    assert len(list(directory.iterdir())) == 5
    backups += save_backups(2)
    assert {f"backups/{file.name}" for file in directory.iterdir()} == {backup["file"] for backup in backups[-3:]}


def test_concurrent_runs_do_not_delete_each_others_backups(create_cluster):
    cluster = create_cluster(member_count=1)
    tool, directory = Clustermapctl(cluster), cluster.directory / "backups"
    directory.mkdir()
    for _ in range(10):
        processes = [tool.start_process("backup save backups --keep 1") for _ in range(2)]
        outputs = [process.communicate() for process in processes]
        assert [process.returncode for process in processes] == [0, 0], outputs
        assert len(list(directory.iterdir())) in (1, 2)


def test_restore_of_a_stale_backup_dates_the_possible_loss_from_its_last_command(create_cluster):
    cluster = create_cluster(member_count=3)
    tool, lagging_member = Clustermapctl(cluster), cluster.members[0]
    cluster.wait_for_convergence()
    lagging_member.terminate()
    cluster.apply_command({"type": "blocklist.add", "address": "10.0.0.1"})
    fence_time_ms = time.time() * 1000
    cluster.kill_nodes()
    lagging_member.start()
    wait_until(lambda: lagging_member.get_status()["epoch"], "the stale map")
    assert tool.get_json("backup save map.backup")["stale"]
    summary = restore_cluster(cluster, "--file", cluster.directory / "map.backup", finishes=False)
    assert "saved without quorum" in summary["warnings"]
    assert 0 < tool.get_json("restore status")["source"]["time_ms"] <= fence_time_ms
