"""libclustermap.so and its examples against real clusters."""

import base64
import re
import shutil
import subprocess

import pytest
from cryptography.hazmat.primitives import serialization

from harness.relay_connection import Credentials
from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from harness.library import ClientError, wait_for_updates
from harness.restores import restore_cluster, save_backup
from harness.scripted_replica import ScriptedReplica, make_identity_record
from harness.subscribers import create_daemon


def create_pool(cluster, name, **fields):
    command = {"type": "pool.create", "name": name, "pg_count": 100} | (fields or {"size": 2})
    return cluster.apply_command(command)["epoch"]


def get_epoch_identity(cluster, epoch):
    return {"epoch": epoch, "hash": cluster.wait_for_leader().get(f"/v1/epochs/{epoch}").json["hash"]}


def test_examples_boot_locate_fence_and_report(cluster, start_program, key_file, public_key, tmp_path):
    def start_example(program, name, argument):
        return start_program(program, cluster.client_config_file, key_file, tmp_path / str(name), name, argument)

    def is_daemon_up(daemon_id):
        return cluster.members[0].get(f"/v1/daemons/{daemon_id}").json["item"]["up"]

    for daemon_id in range(6):
        create_daemon(cluster, daemon_id, public_key=public_key)
    daemons = [start_example("example-daemon", daemon_id, f"10.0.0.1:680{daemon_id}") for daemon_id in range(6)]
    assert [daemon.stdout.readline() for daemon in daemons] == ["up\n"] * 6
    create_pool(cluster, "volumes")
    grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {"volumes": "rw"}}
    epoch = cluster.apply_command(grant)["epoch"]

    vm_client = start_example("example-vm-client", "vm", "volumes")
    placement = cluster.members[0].get("/v1/placement?pool=volumes&object=disk.7").json
    epoch_field, location = vm_client.exchange_line("disk.7").split(" ", 1)
    assert location == "pg={pg} primary={primary} address=10.0.0.1:680{primary}".format(**placement)
    # The controller's choice of witnesses can make a further epoch at any time.
    assert epoch_field in [f"epoch={number}" for number in range(epoch, cluster.wait_for_convergence()[0] + 1)]
    vm_client.expect_clean_exit()

    assert daemons[0].exchange_line(f"write 1 {epoch} vm old {public_key} 10.1.0.1") == "allowed"
    epoch = cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": "old"})["epoch"]
    assert cluster.members[0].get(f"/v1/barrier?epoch={epoch}").status == 200
    assert daemons[0].exchange_line(f"write 1 1 vm old {public_key} 10.1.0.1") == "denied"
    assert daemons[0].exchange_line(f"write 1 {epoch} vm new {public_key} 10.1.0.1") == "allowed"

    daemons[5].kill_and_wait()
    assert [daemons[0].exchange_line(line) for line in ("failed 4", "recovered 4")] == ["reported", "withdrawn"]
    assert [daemon.exchange_line("failed 5") for daemon in daemons[:2]] == ["reported"] * 2
    wait_until(lambda: not is_daemon_up(5), "daemon 5 down")
    # The second report of daemon 4 precedes those of daemon 3, so it has been handled once daemon 3 is down.
    daemons[3].kill_and_wait()
    daemon_record = cluster.members[0].get("/v1/daemons/4").json["item"]
    for reporter_id, target_id in [(1, 4), (1, 3), (2, 3)]:
        assert daemons[reporter_id].exchange_line(f"failed {target_id}") == "reported"
    wait_until(lambda: not is_daemon_up(3), "daemon 3 down")
    assert cluster.members[0].get("/v1/daemons/4").json["item"] == daemon_record
    daemons[4].expect_clean_exit()
    assert not is_daemon_up(4)


def test_placement_matches_rest_api(cluster, open_client):
    driver = open_client(access=False)
    for daemon_id in range(16):
        fields = {"host": f"h{daemon_id // 2}", "rack": f"r{daemon_id // 4}", "weight": 1.82 + daemon_id}
        create_daemon(cluster, daemon_id, device_class="hdd" if daemon_id % 3 else "ssd", **fields)
        if daemon_id % 5:
            cluster.apply_command({"type": "daemon.mark_in", "id": daemon_id})
    create_pool(cluster, "fast", size=3, device_class="ssd", failure_domain="host")
    create_pool(cluster, "erasure", erasure={"k": 4, "m": 2})
    create_pool(cluster, "unsatisfiable", erasure={"k": 4, "m": 2}, failure_domain="rack")
    create_pool(cluster, "overridden", size=2, pg_count=2, failure_domain="host")
    cluster.apply_command({"type": "override.set", "pool": "overridden", "pg": 1, "daemons": [1, 2]})
    epoch = cluster.apply_command({"type": "flag.set", "flag": "pause", "scope": "cluster"})["epoch"]
    assert driver.call_method("wait_for_epoch", epoch=epoch) == get_epoch_identity(cluster, epoch)
    assert driver.call_method("has_flag", flag="pause")
    for pool in ("fast", "erasure", "unsatisfiable", "overridden"):
        for name in ("a" * length for length in range(1, 80, 7)):
            expected = cluster.members[0].get(f"/v1/placement?pool={pool}&object={name}").json
            assert driver.call_method("locate_object", pool=pool, object=name).items() <= expected.items()


def test_follows_every_epoch_through_full_restart(cluster, open_client):
    driver = open_client()
    first_epoch = driver.call_method("wait_until_fresh")["epoch"]
    create_pool(cluster, "before")
    cluster.kill_nodes()
    wait_until(lambda: driver.call_method("get_status")["is_stale"], "a stale map")
    with pytest.raises(ClientError, match="^timeout: .*disconnected"):
        driver.call_method("wait_until_fresh", timeout_ms=100)
    cluster.start()
    last_epoch = create_pool(cluster, "after")
    expected = [[0, first_epoch, True]] + [[epoch, epoch + 1, False] for epoch in range(first_epoch, last_epoch)]
    assert wait_for_updates(driver, last_epoch) == expected


class HistoryWithholdingReplica(ScriptedReplica):
    """While it ignores get_epochs, its relay sends no snapshot, as if other subscribers held all transfer slots."""

    withholds_history = False

    def _handle_request(self, request):
        if not (self.withholds_history and request.HasField("get_epochs")):
            super()._handle_request(request)


def test_is_stale_while_waiting_for_a_snapshot(create_cluster, start_program, key_file, public_key):
    replica = HistoryWithholdingReplica(create_cluster(start=False))
    private_key = serialization.load_pem_private_key(key_file.read_bytes(), None)
    seed = private_key.private_bytes(
        serialization.Encoding.Raw, serialization.PrivateFormat.Raw, serialization.NoEncryption()
    )
    first_epoch = replica.publish_epoch(make_identity_record(Credentials(seed, client_name="vm")))
    replica.start_relay()
    try:
        driver = start_program("client-driver")
        config_file = replica.cluster.client_config_file
        driver.call_method("open_client", config_file=config_file, key_file=key_file, client_name="vm")
        driver.call_method("wait_until_fresh")
        replica.withholds_history = True
        announced_epoch = replica.publish_epoch({b"p/x": b"1"}, as_snapshot=True)
        wait_until(lambda: driver.call_method("get_status")["is_stale"], "a stale map")
        assert driver.call_method("get_map")["epoch"] == first_epoch
        replica.withholds_history = False
        replica.publish_epoch({b"p/x": b"2"}, as_snapshot=True)
        assert driver.call_method("wait_until_fresh")["epoch"] >= announced_epoch
    finally:
        replica.stop_relay()


def test_running_daemon_boots_again_after_a_restore_that_predates_its_boot(cluster, open_client, public_key, tmp_path):
    create_daemon(cluster, 0, public_key=public_key)
    backup_file = save_backup(cluster, tmp_path / "backup")
    driver = open_client(client_name="", daemon_id=0)
    driver.call_method("boot_daemon", addresses=["10.0.0.1:6800"])
    # A reconnection makes the session examine its own record at once.
    cluster.kill_nodes()
    wait_until(lambda: driver.call_method("get_status")["is_stale"], "a stale map")
    cluster.start()
    driver.call_method("wait_until_fresh")

    restore_cluster(cluster, "--file", backup_file)
    wait_until(lambda: cluster.members[0].get("/v1/daemons/0").json["item"]["up"], "daemon 0 up")


def test_first_map_is_current_although_snapshot_is_older(cluster, open_client):
    open_client().call_method("wait_until_fresh")
    create_pool(cluster, "volumes")
    epoch, _ = cluster.wait_for_convergence()
    # Each client chooses a relay at random, and one relay reuses the snapshot of the first client.
    for driver in [open_client() for _ in range(20)]:
        assert wait_for_updates(driver, epoch) == [[0, epoch, True]]


def test_cache_serves_offline_and_never_goes_backwards(cluster, open_client, tmp_path):
    driver = open_client(cache_directory=tmp_path)
    driver.call_method("wait_until_fresh")
    wait_until((tmp_path / cluster.cluster_id / "snapshot").exists, "the snapshot")
    cluster.wait_for_convergence()
    lagging_member = cluster.members[0]
    lagging_member.terminate()
    newest_map = driver.call_method("wait_for_epoch", epoch=create_pool(cluster, "volumes"))
    driver.kill_and_wait()
    cluster.kill_nodes()

    driver = open_client(cache_directory=tmp_path)
    assert driver.call_method("get_map") == newest_map
    assert driver.call_method("get_status")["is_stale"]
    with pytest.raises(ClientError, match="^cache_locked"):
        open_client(cache_directory=tmp_path)
    driver.kill_and_wait()

    next(tmp_path.glob("*/deltas-*")).write_bytes(b"corrupt")
    lagging_member.start()
    driver = open_client(cache_directory=tmp_path)
    wait_until(lambda: driver.call_method("get_status")["is_connected"], "a connection to the lagging member")
    assert driver.call_method("get_map")["epoch"] == 0
    cluster.start()
    assert driver.call_method("wait_for_epoch", epoch=1) == newest_map


def test_cache_recovers_from_write_error(cluster, open_client, tmp_path):
    driver = open_client(cache_directory=tmp_path)
    next_epoch = driver.call_method("wait_until_fresh")["epoch"] + 1
    segment_path = tmp_path / cluster.cluster_id / f"deltas-{next_epoch:020}"
    segment_path.mkdir()
    driver.call_method("wait_for_epoch", epoch=create_pool(cluster, "volumes"))
    assert str(segment_path) in driver.call_method("get_status")["cache_error"]

    def update_quota():
        quota_bytes = driver.call_method("get_map")["epoch"]
        epoch = cluster.apply_command({"type": "pool.update", "name": "volumes", "quota_bytes": quota_bytes})["epoch"]
        return driver.call_method("wait_for_epoch", epoch=epoch)

    wait_until(lambda: update_quota() and not driver.call_method("get_status")["cache_error"], "the cache's retry")
    newest_map = update_quota()
    driver.expect_clean_exit()
    cluster.kill_nodes()
    assert open_client(cache_directory=tmp_path).call_method("get_map") == newest_map


@pytest.mark.parametrize("access", [True, False])
def test_fetches_past_maps(cluster, open_client, access):
    for index in range(20):
        last_epoch = create_pool(cluster, f"pool{index}")
    driver = open_client(access=access)
    for epoch in (last_epoch - 1, 1, last_epoch):
        assert driver.call_method("fetch_past_map", epoch=epoch) == get_epoch_identity(cluster, epoch)


def test_reports_fence_and_revocation(cluster, open_client, public_key):
    fenced_driver, driver = open_client(), open_client()
    fenced_driver.call_method("wait_until_fresh")
    fence = {"type": "blocklist.add", "client": "vm", "instance_id": fenced_driver.instance_id}
    epoch = cluster.apply_command(fence)["epoch"]
    with pytest.raises(ClientError, match="^blocklisted"):
        fenced_driver.call_method("wait_for_epoch", epoch=epoch + 1)
    driver.call_method("wait_for_epoch", epoch=epoch)

    def list_denials():
        return [status["error_code"] for status in driver.call_method("get_events")["statuses"] if status["is_denied"]]

    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    assert wait_until(list_denials, "on_status_change")[0] == "revoked"
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}})
    wait_until(lambda: not driver.call_method("get_status")["is_denied"], "the new grant")


def test_blocked_callback_delays_neither_daemon_nor_destructor(cluster, open_client, public_key):
    create_daemon(cluster, 0, public_key=public_key)
    driver = open_client(client_name="", daemon_id=0, callback_awaits_epoch=10**9)
    for address in ("[2001:DB8::1]:6800", "10.0.0.2:6800"):
        driver.call_method("boot_daemon", addresses=[address])
        assert cluster.members[0].get("/v1/daemons/0").json["item"]["addresses"] == [address.lower()]
        driver.call_method("shut_down_daemon")
    assert len(wait_until(lambda: driver.call_method("get_events")["epochs"], "on_epoch")) == 1
    driver.expect_clean_exit()


def test_errors_name_their_cause(cluster, open_client, tmp_path):
    for options, pattern in [
        ({"daemon_id": 1}, "^invalid_argument: exactly one"),
        ({"instance_id": "a/b"}, "^invalid_argument: instance_id"),
        ({"config_file": tmp_path / "absent.toml"}, "^invalid_argument: .*absent.toml"),
        ({"key_file": tmp_path / "absent.pem"}, "^io_error: .*absent.pem"),
        ({"key_file": cluster.ca_file}, "^invalid_argument: .*ca.pem is not"),
        ({"cache_directory": cluster.ca_file}, "^io_error: .*ca.pem"),
    ]:
        with pytest.raises(ClientError, match=pattern):
            open_client(**options)
    with pytest.raises(ClientError, match="^unauthenticated"):
        open_client(client_name="unknown").call_method("wait_until_fresh")
    with pytest.raises(ClientError, match="^forbidden"):
        open_client().call_method("boot_daemon", addresses=["10.0.0.1:6800"])
    for addresses in ([], ["10.0.0.1"], ["10.0.0.1:6800"] * 9):
        with pytest.raises(ClientError, match="^invalid_argument: address"):
            open_client(client_name="", daemon_id=1).call_method("boot_daemon", addresses=addresses)


def test_key_file_is_private_standard_and_never_replaced(start_program, key_file, public_key):
    with pytest.raises(ClientError, match="^already_exists"):
        start_program("client-driver").call_method("generate_key", key_file=key_file)
    assert key_file.stat().st_mode & 0o777 == 0o600
    key = serialization.load_pem_private_key(key_file.read_bytes(), None).public_key()
    assert key.public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw) == base64.b64decode(public_key)


def test_examples_build_against_installed_package(tmp_path):
    build_directory = BINARY_DIRECTORY.parent
    prefix, output_directory = tmp_path / "prefix", tmp_path / "build"
    source_directory = shutil.copytree(REPOSITORY_DIRECTORY / "examples", tmp_path / "examples")
    # A sanitized library needs the compiler and the flags of its own build.
    cache = (build_directory / "CMakeCache.txt").read_text()
    settings = re.findall(r"^CMAKE_(?:BUILD_TYPE|C_COMPILER|CXX_COMPILER|CXX_FLAGS_RELEASE):.*", cache, re.MULTILINE)
    definitions = [f"-D{setting}" for setting in [*settings, f"CMAKE_PREFIX_PATH={prefix}"]]
    subprocess.check_call(["cmake", "--install", build_directory, "--component", "client", "--prefix", prefix])
    subprocess.check_call(["cmake", "-G", "Ninja", "-S", source_directory, "-B", output_directory, *definitions])
    subprocess.check_call(["cmake", "--build", output_directory])
    command = [output_directory / "example-vm-client", "client.toml", "absent.pem", "cache", "vm", "volumes"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1, "cannot open absent.pem: No such file or directory\n")
