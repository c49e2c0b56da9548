"""The C interface of libclustermap against a real cluster."""

import os
import shlex
import subprocess

import pytest

from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from harness.subscribers import create_daemon


@pytest.fixture
def cluster(create_cluster, public_key):
    cluster = create_cluster(member_count=3)
    for daemon_id in range(3):
        create_daemon(cluster, daemon_id, public_key=public_key)
        cluster.apply_command({"type": "daemon.mark_in", "id": daemon_id})
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 64, "size": 2})
    grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {"volumes": "r"}}
    cluster.apply_command(grant)
    return cluster


def test_every_function(cluster, key_file, public_key):
    cluster.apply_command({"type": "client.assign", "name": "vm", "instance_ids": ["1"]})
    cluster.apply_command({"type": "attribute.set", "scope": "pool:volumes", "key": "a", "value": "b\0c"})
    command = [BINARY_DIRECTORY / "c-driver", cluster.client_config_file, key_file, public_key]
    assert subprocess.check_output(command, text=True, timeout=120) == "uses_agent=0\n"


def test_example_builds_with_pkg_config_and_runs_on_one_thread(cluster, key_file, start_program, tmp_path):
    prefix, program = tmp_path / "prefix", tmp_path / "program"
    subprocess.check_call(["cmake", "--install", BINARY_DIRECTORY.parent, "--component", "client", "--prefix", prefix])
    package_file = next(prefix.rglob("clustermap.pc"))
    environment = os.environ | {"PKG_CONFIG_PATH": str(package_file.parent)}
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "clustermap"], env=environment, text=True)
    source_file = REPOSITORY_DIRECTORY / "examples/event_loop_client.c"
    subprocess.check_call(
        ["gcc", source_file, "-o", program, *shlex.split(flags), f"-Wl,-rpath,{package_file.parents[1]}"]
    )

    process = start_program(program, cluster.client_config_file, key_file, "vm", "volumes")
    placement = cluster.members[0].get("/v1/placement?pool=volumes&object=disk.7").json
    expected = f"epoch={placement['epoch']} pg={placement['pg']} daemons={','.join(map(str, placement['daemons']))}"
    assert process.exchange_line("disk.7") == expected
    assert len(os.listdir(f"/proc/{process.pid}/task")) == 1
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    assert process.wait(60) == 1
