"""After `--wait` exits with 0, no process of a daemon that serves by freshness allows the fenced instance."""

import contextlib
import json
import subprocess

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host
from harness.library import LineProcess
from harness.map_route import MapRoute
from harness.subscribers import create_daemon


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=1) as shared_cluster:
        shared_cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 3})
        yield shared_cluster


def start_daemon(host, daemon_id, config_file, cache_name, environment=None):
    command = [BINARY_DIRECTORY / "example-daemon", config_file, host.key_file, host.agent.directory / cache_name]
    command += [str(daemon_id), "192.0.2.1:6800"]
    daemon = LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment)
    host.enter_context(daemon)
    host.callback(daemon.kill)
    assert daemon.stdout.readline() == "up\n"
    return daemon


def wait_for_barrier(cluster, epoch):
    command = [BINARY_DIRECTORY / "clustermapctl", "--config", cluster.client_config_file, "--output", "json"]
    result = subprocess.run([*command, "barrier", str(epoch), "--wait-timeout", "50s"], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (0, "")
    return json.loads(result.stdout)


@pytest.mark.parametrize("daemon_id, action", enumerate(["mark_down", "boot_another_process", "replace", "remove"]))
def test_barrier_outlasts_a_process_that_is_cut_off(cluster, daemon_id, action):
    client_name = f"vm{daemon_id}"
    with Host(cluster, f"host{daemon_id}") as host, contextlib.ExitStack() as stack:
        create_daemon(cluster, daemon_id, public_key=host.public_key)
        route = MapRoute(host.agent)
        daemon = start_daemon(host, daemon_id, route.config_file, "first", host.agent.make_environment())
        request = f"write 1 {host.grant_client(client_name, pools={'volumes': 'rw'})} {client_name} old"
        request += f" {host.public_key} 192.0.2.9"
        wait_until(lambda: daemon.exchange_line(request) == "allowed", "an allowed write")

        stack.enter_context(route.cut_off())
        if action == "boot_another_process":
            successor = start_daemon(host, daemon_id, cluster.client_config_file, "second")
        else:
            cluster.apply_command({"type": "daemon.mark_down", "id": daemon_id, "force": True})
        if action == "replace":
            fields = {"id": daemon_id, "public_key": host.agent.public_key, "force": True}
            cluster.apply_command({"type": "daemon.replace"} | fields)
        if action == "remove":
            for command_type in ("daemon.mark_out", "daemon.remove"):
                cluster.apply_command({"type": command_type, "id": daemon_id, "force": True})
        epoch = cluster.apply_command({"type": "blocklist.add", "client": client_name, "instance_id": "old"})["epoch"]
        assert cluster.members[0].get(f"/v1/barrier?epoch={epoch}&timeout_ms=50000").json["reached"]
        assert daemon.exchange_line(request) == "unavailable"

        # The process is now one that stopped long ago.
        assert wait_for_barrier(cluster, epoch)["unconfirmed_down_daemons"] == []
        if action == "boot_another_process":
            successor.expect_clean_exit()
