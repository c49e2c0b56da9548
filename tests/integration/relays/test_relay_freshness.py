"""A member or a relay that reports fresh has every epoch that was acknowledged more than 3 s ago."""

import contextlib
import dataclasses
import os
import re
import signal
from functools import partial

import pytest

from harness import wait_until
from harness.epochs import advance_epoch
from harness.freshness import MAX_FRESH_AGE_S, EpochLog, restart_behind_link
from harness.relay_connection import is_stale
from harness.slow_link import SlowLink
from harness.subscribers import grant_client, send_hello


def check_relay(cluster, port, credentials, required_epoch):
    with contextlib.closing(send_hello(cluster, port, credentials, nonce=1)) as connection:
        confirmation = connection.wait_for_event("confirmation")
    assert (connection.greeting.stale and is_stale(confirmation)) or confirmation.epoch >= required_epoch
    return confirmation


def start_relay_behind_links(cluster, stack):
    """Returns the fresh relay, its links, and check_relay() for it. Nobody can bypass the links."""
    credentials = grant_client(cluster, "vm")
    links = []
    for member in cluster.members:
        subscriber_port = member.subscriber_port
        restart_behind_link(cluster, member, stack)
        links.append(stack.enter_context(contextlib.closing(SlowLink(subscriber_port, member.subscriber_port))))
    relay = cluster.add_relay("edge")
    relay.start()
    wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
    wait_until(lambda: not is_stale(check_relay(cluster, relay.port, credentials, 0)), "a fresh relay")
    return relay, links, partial(check_relay, cluster, relay.port, credentials)


@pytest.fixture
def stack():
    with contextlib.ExitStack() as exit_stack:
        yield exit_stack


@pytest.fixture
def small_cluster(create_cluster):
    return create_cluster(member_count=3)


def test_follower_behind_a_slow_link_is_stale(small_cluster, stack):
    cluster = small_cluster
    credentials = grant_client(cluster, "vm")
    follower = cluster.members[-1]
    follower.kill()
    log = EpochLog(cluster.wait_for_leader())
    link = restart_behind_link(cluster, follower, stack)

    def check_readiness(required_epoch):
        is_ready = follower.get("/readyz").status == 200
        epoch = int(re.search(rb"^clustermap_epoch (\d+)", follower.get("/metrics").body, re.MULTILINE)[1])
        assert not is_ready or epoch >= required_epoch

    def is_unready_after_load():
        """On a busy machine, one round may not send enough to put the follower 3 s behind."""
        log.check_under_load(check_readiness, partial(check_relay, cluster, follower.subscriber_port, credentials))
        return follower.get("/readyz").status == 503

    link.bytes_per_second = 30_000
    wait_until(is_unready_after_load, "the follower to fall behind")
    link.bytes_per_second = None
    wait_until(lambda: follower.get("/readyz").status == 200, "the follower's readiness")


def test_standalone_relay_behind_a_slow_link_is_stale(small_cluster, stack):
    _, links, check_freshness = start_relay_behind_links(small_cluster, stack)
    for link in links:
        link.bytes_per_second = 20_000
    EpochLog(small_cluster.members[0]).check_under_load(check_freshness)


def test_standalone_relay_receives_a_delta_that_outlasts_its_timeouts(create_cluster, stack):
    cluster = create_cluster(member_count=1)
    _, [link], check_freshness = start_relay_behind_links(cluster, stack)
    link.bytes_per_second = 20_000
    fences = [{"type": "blocklist.add", "client": "vm", "instance_id": os.urandom(60).hex()} for _ in range(300)]
    epoch = cluster.apply_command({"type": "batch", "commands": fences})["epoch"]
    wait_until(lambda: check_freshness(0).epoch >= epoch, "the large epoch", 30)


def test_relay_is_stale_when_it_resumes_from_a_pause(small_cluster, stack):
    relay, links, check_freshness = start_relay_behind_links(small_cluster, stack)
    relay.send_signal(signal.SIGSTOP)
    # The epochs of the pause are still in transit when it ends.
    for link in links:
        link.bytes_per_second = 20_000
    log = EpochLog(small_cluster.members[0])
    log.apply_commands(MAX_FRESH_AGE_S + 2)
    required_epoch = log.get_required_epoch()
    relay.send_signal(signal.SIGCONT)
    check_freshness(required_epoch)


def test_client_is_refused_as_soon_as_its_fence_is_acknowledged(create_cluster):
    cluster = create_cluster(member_count=3, settings={"replica": {"entry_interval_ms": 100}})
    client = grant_client(cluster, "vm")
    for index, member in enumerate(cluster.members * 3):
        advance_epoch(cluster)
        credentials = dataclasses.replace(client, instance_id=f"boot{index}")
        cluster.apply_command({"type": "blocklist.add", "client": "vm", "instance_id": credentials.instance_id})
        with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials)) as connection:
            assert connection.receive_event().disconnect.code == "blocklisted"
