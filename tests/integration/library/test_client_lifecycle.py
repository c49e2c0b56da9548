"""libclustermap across pauses, forks, slow callbacks, and a daemon's boots and shutdowns."""

import os
import signal
import threading
import time

import pytest

from harness import wait_until
from harness.epochs import advance_epoch
from harness.library import ClientError, wait_for_updates
from harness.subscribers import create_daemon

DOWN, BOOTING, UP, SHUTTING_DOWN, MARKED_DOWN, REPLACED = range(6)
ADDRESSES = ["10.0.0.1:6800"]


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


@pytest.fixture
def open_daemon(cluster, open_client, public_key):
    create_daemon(cluster, 0, public_key=public_key)
    return lambda: open_client(client_name="", daemon_id=0)


def get_daemon(cluster):
    return cluster.members[0].get("/v1/daemons/0").json["item"]


def test_fresh_map_after_a_pause_has_the_epochs_of_that_pause(cluster, open_client):
    drivers = [open_client() for _ in range(8)]
    for driver in drivers:
        driver.call_method("wait_until_fresh")
        driver.send_signal(signal.SIGSTOP)
    epoch = [advance_epoch(cluster) for _ in range(100)][-1]
    time.sleep(3.1)
    for driver in drivers:
        print('{"method": "wait_until_fresh"}', file=driver.stdin, flush=True)
        driver.send_signal(signal.SIGCONT)
        assert driver.read_result()["epoch"] >= epoch


def test_forked_child_has_a_stale_map_and_the_parent_is_undisturbed(cluster, open_client, tmp_path):
    driver = open_client(cache_directory=tmp_path)
    driver.call_method("wait_until_fresh")
    assert driver.call_method("fork", child_count=20) == 20
    driver.call_method("wait_for_epoch", epoch=advance_epoch(cluster))
    connected_flags = [status["is_connected"] for status in driver.call_method("get_events")["statuses"]]
    assert connected_flags == sorted(connected_flags)
    with pytest.raises(ClientError, match="^cache_locked"):
        open_client(cache_directory=tmp_path)


def test_overflowing_callback_skips_to_the_newest_epochs(cluster, open_client):
    driver = open_client(blocks_callback=True)
    wait_until(lambda: driver.call_method("get_events")["epochs"], "the first call of on_epoch")
    first_epoch = driver.call_method("get_map")["epoch"]
    while (epoch := advance_epoch(cluster)) < first_epoch + 1030:
        pass
    driver.call_method("wait_for_epoch", epoch=epoch)
    driver.call_method("release_callback")
    updates = wait_for_updates(driver, epoch)
    assert len(updates) < 20 and updates[1][2]


def test_shutdown_waits_for_a_pending_automatic_boot(cluster, open_daemon):
    driver = open_daemon()
    driver.call_method("boot_daemon", addresses=ADDRESSES)
    (controller_id,) = cluster.wait_for_leader().find_process_ids("controller")
    os.kill(controller_id, signal.SIGSTOP)
    epoch = cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})["epoch"]
    driver.call_method("wait_for_epoch", epoch=epoch)
    # The boot notice now waits for the controller.
    time.sleep(1.5)
    resumption = threading.Timer(0.5, os.kill, [controller_id, signal.SIGCONT])
    resumption.start()
    driver.call_method("shut_down_daemon")
    driver.kill_and_wait()
    resumption.join()
    time.sleep(3)
    assert not get_daemon(cluster)["up"]


def test_daemon_learns_why_its_boot_is_blocked_and_who_took_its_id(cluster, open_daemon):
    driver = open_daemon()
    cluster.apply_command({"type": "flag.set", "flag": "noup", "scope": "cluster"})
    driver.call_method("wait_until_fresh")
    with pytest.raises(ClientError, match="^timeout: .*noup"):
        driver.call_method("boot_daemon", addresses=ADDRESSES, timeout_ms=2000)
    cluster.apply_command({"type": "flag.unset", "flag": "noup", "scope": "cluster"})
    driver.call_method("boot_daemon", addresses=ADDRESSES)

    successor = open_daemon()
    successor.call_method("boot_daemon", addresses=ADDRESSES)
    status = wait_until(
        lambda: [item for item in driver.call_method("get_events")["daemon_statuses"] if item["phase"] == REPLACED],
        "on_daemon_change",
    )[0]
    assert successor.instance_id in status["message"]


def test_application_can_veto_the_automatic_boot(cluster, open_daemon):
    driver = open_daemon()
    driver.call_method("set_automatic_boot", is_enabled=False)
    driver.call_method("boot_daemon", addresses=ADDRESSES)
    cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})
    wait_until(lambda: driver.call_method("get_daemon_status")["phase"] == MARKED_DOWN, "the phase")
    time.sleep(2.5)
    assert not get_daemon(cluster)["up"]
    driver.call_method("boot_daemon", addresses=ADDRESSES)
    assert get_daemon(cluster)["up"]


def test_shutdown_cancels_a_blocked_boot_whose_notice_may_still_arrive(cluster, open_daemon):
    driver = open_daemon()
    driver.call_method("wait_until_fresh")
    (controller_id,) = cluster.wait_for_leader().find_process_ids("controller")
    os.kill(controller_id, signal.SIGSTOP)
    with pytest.raises(ClientError, match="^timeout"):
        driver.call_method("boot_daemon", addresses=ADDRESSES, timeout_ms=500)
    epoch = cluster.apply_command({"type": "flag.set", "flag": "noup", "scope": "cluster"})["epoch"]
    os.kill(controller_id, signal.SIGCONT)
    driver.call_method("wait_for_epoch", epoch=epoch)
    driver.call_method("shut_down_daemon")
    # The earlier notice names up_from_epoch 0.
    assert get_daemon(cluster)["up_from_epoch"] > epoch and not get_daemon(cluster)["up"]


@pytest.mark.parametrize("is_restricted_at_first", [True, False])
def test_client_with_default_sections_follows_a_restricted_grant(
    cluster, open_client, public_key, is_restricted_at_first
):
    grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}, "sections": ["pools"]}
    if is_restricted_at_first:
        cluster.apply_command(grant)
    driver = open_client()
    driver.call_method("wait_until_fresh")
    driver.call_method("wait_for_epoch", epoch=cluster.apply_command(grant)["epoch"])
    driver.call_method("wait_for_epoch", epoch=advance_epoch(cluster))
    with pytest.raises(ClientError, match="^missing_section"):
        driver.call_method("has_flag", flag="noout")
