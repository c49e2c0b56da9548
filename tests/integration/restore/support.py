"""What the tests of restores share."""

import shutil
import subprocess
import time

from harness import BINARY_DIRECTORY, wait_until
from harness.cluster import REPOSITORY_DIRECTORY
from harness.subscribers import create_daemon, fill_cache

FENCE = {"type": "blocklist.add", "address": "10.0.0.1"}
FENCE_COMMAND = "blocklist add --address 192.0.2.1 --wait"
SHIFT_LIBRARY = REPOSITORY_DIRECTORY / "build/release/test-bin/libshifted_clock.so"


def get_time_ms():
    return time.time_ns() // 1_000_000


def expect_backup_error(*arguments):
    process = subprocess.run([BINARY_DIRECTORY / "clustermapd", "backup", *arguments], capture_output=True, text=True)
    assert process.returncode == 1
    return process.stderr


def list_items(cluster, collection):
    separator = "&" if "?" in collection else "?"
    response = cluster.members[0].get(f"/v1/{collection}{separator}consistency=linearizable")
    assert response.status == 200, response.body
    return response.json["items"]


def list_values(cluster, collection, field):
    return [item[field] for item in list_items(cluster, collection)]


def create_pool(cluster, name, **fields):
    cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 8, "size": 3} | fields)
    return cluster.members[0].get(f"/v1/pools/{name}?consistency=linearizable").json["item"]


def write_cache(cluster, directory, **options):
    """Returns the cache's epoch."""

    def grant_key(key):
        grant = {"type": "client.grant", "name": directory.name, "public_keys": [key], "pools": {}}
        return cluster.apply_command(grant)["epoch"]

    return fill_cache(cluster.client_config_file, directory, grant_key, **options)


def start_direct_daemon(host, daemon_id):
    directory = host.cluster.directory
    return host.start_reader(
        daemon_id=daemon_id, socket_path=directory / "absent.sock", cache_directory=directory / f"cache-{daemon_id}"
    )


def boot_direct_daemon(host, daemon_id):
    create_daemon(host.cluster, daemon_id, host=f"direct-{daemon_id}", public_key=host.public_key)
    daemon = start_direct_daemon(host, daemon_id)
    daemon.call_method("boot_daemon")
    daemon.wait_for_status(is_up=True)
    return daemon


def wait_for_restore(cluster, field):
    """Returns /v1/restore once its `field` is true or not empty."""

    def try_read_restore():
        status = cluster.members[0].get("/v1/restore").json
        return status.get(field) and status

    return wait_until(try_read_restore, f"{field} in /v1/restore")


def copy_directory(member, directory):
    """Copies the files of the stopped member."""
    return shutil.copytree(member.directory, directory, ignore=shutil.ignore_patterns("run"))


def deny_key(cluster, key_sha256):
    """Returns once every running member has it in revocations.bin."""
    response = cluster.members[0].send_request("POST", "/v1/revocations", {"key_sha256": key_sha256})
    assert response.status == 200, response.body
    for member in cluster.get_running_members():
        wait_for_recorded_revocation(member, key_sha256)


def wait_for_recorded_revocation(member, subject, is_present=True):
    file = member.directory / "revocations.bin"
    wait_until(lambda: (subject.encode() in file.read_bytes()) == is_present, f"the change of {subject} in {file}")
