"""With an epoch's proof, every subscriber can expose a rollback, and without one none can stop the members."""

import contextlib
import shutil

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.agents import Host
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.replica_connection import create_daemons, list_warning_codes, wait_for_warning
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello
from harness.upgrades import replace_program, switch_module
from integration.disks.test_rollback_claims import Rollback, make_position, send_claim, wait_for_claims

TOPOLOGY_AND_POOLS = 3
ALL_FEATURES = 0x1FF


def require_proofs(cluster):
    """Only a claim with a proof counts from now on."""
    cluster.apply_command({"type": "feature.require", "feature": "epoch_proofs", "force": True})


def delete_cached_map(cache_directory):
    files = [file for name in ("snapshot*", "deltas*") for file in cache_directory.rglob(name)]
    assert files
    for file in files:
        file.unlink()


def list_claimants(rollback, run_subscriber=lambda: None):
    rollback.check_stop(run_subscriber)
    return [subscriber for subscriber, _, _ in wait_for_claims(rollback.victim)]


@pytest.fixture
def rollback(create_cluster):
    """The members listen without a time limit, so no test depends on when its subscriber reconnects."""
    cluster = create_cluster(member_count=3, settings={"replica": {"wait_for_further_member": 1}})
    require_proofs(cluster)
    return Rollback(cluster)


@pytest.mark.parametrize("is_granted_in_a_lost_epoch", [False, True])
def test_client_exposes_a_rollback(rollback, is_granted_in_a_lost_epoch):
    cluster = rollback.cluster
    credentials = None if is_granted_in_a_lost_epoch else grant_client(cluster, "vm")
    epoch = rollback.write_lost_epochs()
    with Subscriber(cluster.client_config_file, credentials or grant_client(cluster, "vm")) as client:
        client.wait_for_epoch(epoch)
        rollback.boot_from_snapshot()
        assert list_claimants(rollback, lambda: client.receive_update(0.05)) == ["client:vm"]
        rollback.check_return_of_holders()


def test_high_water_mark_of_a_killed_daemon_exposes_a_rollback(rollback, tmp_path):
    with Host(rollback.cluster, "host7") as host:
        host.agent.stop()
        create_daemon(rollback.cluster, 0, public_key=host.public_key)
        options = {"daemon_id": 0, "cache_directory": tmp_path / "cache"}
        with host.start_reader(**options) as daemon:
            daemon.wait_for_epoch(rollback.write_lost_epochs())
            wait_until(lambda: list(options["cache_directory"].rglob("snapshot")), "the cached map")
        rollback.cluster.kill_nodes()
        delete_cached_map(options["cache_directory"])
        host.start_reader(**options)
        rollback.boot_from_snapshot()
        assert list_claimants(rollback) == ["daemon:0"]


def test_high_water_mark_that_is_deferred_to_an_agent_exposes_a_rollback(rollback, tmp_path):
    with Host(rollback.cluster, "host7") as host:
        host.grant_client("vm")
        epoch = rollback.write_lost_epochs()
        options = {"client_name": "vm", "cache_directory": tmp_path / "cache"}
        with host.start_reader(client_name="vm") as other_client:
            other_client.wait_until_attached().wait_for_epoch(epoch)
            with host.start_reader(**options) as client:
                client.wait_until_attached()
        rollback.cluster.kill_nodes()
        host.agent.stop()
        shutil.rmtree(host.agent.state_directory)
        host.start_reader(**options)
        rollback.boot_from_snapshot()
        assert list_claimants(rollback) == ["client:vm"]


@pytest.mark.parametrize("keeps_map", [False, True])
def test_cache_of_a_filtered_agent_exposes_a_rollback(rollback, keeps_map):
    with Host(rollback.cluster, "host7") as host:
        with host.attach_client("vm", sections=TOPOLOGY_AND_POOLS) as client:
            wait_until(lambda: "is_filtered=true" in host.agent.log_file.read_text(), "the filter")
            client.wait_for_epoch(rollback.write_lost_epochs())
        rollback.cluster.kill_nodes()
        host.agent.stop()
        if not keeps_map:
            delete_cached_map(host.agent.state_directory)
        host.agent.start()
        rollback.boot_from_snapshot()
        assert list_claimants(rollback) == ["agent:host7"]


def test_daemon_has_the_proof_of_an_epoch_from_its_agent_through_a_relay(rollback):
    relay = rollback.cluster.add_relay("edge")
    relay.start()
    with Host(rollback.cluster, "host7") as host:
        daemon = host.boot_daemon(0)
        daemon.wait_for_epoch(rollback.write_lost_epochs())
        rollback.cluster.kill_nodes([*rollback.cluster.members, relay])
        host.agent.stop()
        shutil.rmtree(host.agent.state_directory)
        rollback.boot_from_snapshot()
        relay.start()
        assert list_claimants(rollback) == ["daemon:0"]


def read_proof(member, credentials):
    connection = send_hello(member.cluster, member.subscriber_port, credentials, features=ALL_FEATURES)
    with contextlib.closing(connection):
        expect_event(connection, "heartbeat")
        return expect_event(connection, "snapshot_chunk").proof


def test_invented_claims_stop_nothing_once_proofs_are_required(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    credentials = create_daemon(cluster, 0)
    require_proofs(cluster)
    epoch, proof = member.get_status()["epoch"], read_proof(member, credentials)
    assert len(proof) == 12

    for fields in ({}, {"proof": bytes(12)}, {"proof": proof}, {"proof": proof, "epoch": epoch}):
        position = make_position(member, **fields)
        hello = {"features": ALL_FEATURES, "epoch": position["epoch"], "hash": position["hash"], "position": position}
        with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials, **hello)) as connection:
            connection.receive_event()
        assert not is_reached_within(lambda: "data_lost" in list_warning_codes(member), timeout_s=1)
    create_daemons(cluster, [9])


@mark_known_issue("T30", "a new cluster does not require epoch_proofs")
def test_invented_claim_does_not_stop_a_new_cluster(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    credentials, position = create_daemon(cluster, 0), make_position(member)

    def is_stopped_by_claim():
        send_claim(cluster, member.subscriber_port, credentials, position)
        return is_reached_within(lambda: "data_lost" in list_warning_codes(member), timeout_s=2)

    check_promise(not is_reached_within(is_stopped_by_claim, timeout_s=60), "a daemon's key has stopped the members")


@requires_release
def test_upgraded_cluster_gets_a_key_and_a_rollback_ends_the_requirement(create_cluster):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=1)
    (member,) = cluster.members
    credentials = create_daemon(cluster, 0)
    replace_program(member, "clustermapd")
    switch_module(member)
    require_proofs(cluster)
    wait_until(lambda: read_proof(member, credentials), "an epoch with a proof")

    switch_module(member, rollback=True)
    replace_program(member, PREVIOUS_PROGRAM)
    assert member.get("/v1/features").json["items"] == []
    send_claim(cluster, member.subscriber_port, credentials, make_position(member))
    wait_for_warning(member, "data_lost")
