"""The library's choice of relays, and its staleness on the way."""

import contextlib
import socket
import ssl
import time

import pytest

from harness import wait_until
from harness.load import BackgroundLoad
from harness.slow_link import SlowLink
from harness.subscribers import create_daemon

MAX_FRESH_AGE_S = 3


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


def add_relay(cluster, name, port):
    return cluster.apply_command({"type": "relay.add", "name": name, "address": f"127.0.0.1:{port}"})["epoch"]


def fill_cache(cluster, driver, cache_directory, epoch):
    driver.call_method("wait_for_epoch", epoch=epoch)
    wait_until((cache_directory / cluster.cluster_id / "snapshot").exists, "the snapshot")
    driver.expect_clean_exit()


@pytest.mark.parametrize("are_removed", [False, True])
def test_silent_relays_do_not_hide_the_members(cluster, open_client, tmp_path, are_removed):
    with contextlib.ExitStack() as stack:
        driver = open_client(cache_directory=tmp_path)
        driver.call_method("wait_until_fresh")
        for index in range(24):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            epoch = add_relay(cluster, f"silent{index}", listener.getsockname()[1])
        fill_cache(cluster, driver, tmp_path, epoch)
        for index in range(24 if are_removed else 0):
            cluster.apply_command({"type": "relay.remove", "name": f"silent{index}"})
        open_client(cache_directory=tmp_path).call_method("wait_until_fresh", timeout_ms=15_000)


@pytest.mark.parametrize("identity", [{}, {"client_name": "", "daemon_id": 0}], ids=["client", "daemon"])
def test_subscriber_behind_a_slow_link_turns_stale_and_moves(cluster, open_client, public_key, tmp_path, identity):
    create_daemon(cluster, 0, public_key=public_key)
    link = SlowLink(cluster.ports.allocate_ports(), cluster.members[0].subscriber_port)
    with contextlib.closing(link):
        # With this relay in its cache, a subscriber connects through the link.
        epoch = add_relay(cluster, "slow", link.port)
        fill_cache(cluster, open_client(cache_directory=tmp_path, **identity), tmp_path, epoch)
        driver = open_client(cache_directory=tmp_path, **identity)
        driver.call_method("wait_until_fresh")
        link.bytes_per_second = 1000
        with BackgroundLoad(cluster, rate=100) as load:
            acknowledged_epochs = []

            def check_promise():
                """Returns whether the subscriber is fresh, and was compared with an epoch of the slow period."""
                now = time.monotonic()
                acknowledged_epochs.append((now, max((sample.answer["epoch"] for sample in load.samples), default=0)))
                old_epochs = [number for ack_time, number in acknowledged_epochs if ack_time < now - MAX_FRESH_AGE_S]
                required_epoch = max(old_epochs, default=0)
                if driver.call_method("get_status")["is_stale"]:
                    return False
                assert driver.call_method("get_map")["epoch"] >= required_epoch
                return required_epoch > epoch + 200

            wait_until(check_promise, "a fresh map from another relay")


def test_a_stale_relay_declines_a_probe_before_the_handshake(cluster):
    survivor = cluster.members[0]

    def completes_handshake(*protocols):
        context = ssl.create_default_context(cafile=cluster.ca_file)
        context.set_alpn_protocols(protocols)
        with socket.create_connection(("127.0.0.1", survivor.subscriber_port)) as connection:
            try:
                context.wrap_socket(connection, server_hostname="127.0.0.1").close()
            except (ConnectionResetError, ssl.SSLEOFError):
                return False
        return True

    wait_until(lambda: completes_handshake("clustermap-daemon", "clustermap-probe"), "an accepted probe")
    cluster.kill_nodes(cluster.members[1:])
    wait_until(lambda: not completes_handshake("clustermap-probe"), "a declined probe")
    wait_until(lambda: not completes_handshake("clustermap-daemon", "clustermap-probe"), "a daemon's declined probe")
    assert completes_handshake("clustermap-daemon")
