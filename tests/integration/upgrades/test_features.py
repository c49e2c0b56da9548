"""A subscriber or a relay that lacks a required feature never receives an epoch that it would misread."""

import contextlib

import pytest

from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.signed_hello import send_relay_hello
from harness.subscribers import boot_daemon, connect_daemon, create_daemon, expect_event, grant_client, send_hello

REQUIRE = {"type": "feature.require", "feature": "acting_sets"}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


def list_features(member):
    return [item["feature"] for item in member.get("/v1/features").json["items"]]


def test_connected_old_subscriber_needs_force_and_is_disconnected_before_the_epoch(cluster):
    credentials = grant_client(cluster, "old-vm")
    member, other_member, _ = cluster.members
    with contextlib.closing(send_hello(cluster, other_member.subscriber_port, credentials)) as connection:
        expect_event(connection, "heartbeat")
        for target, status in (("/v1/commands", "refused"), ("/v1/commands?dry_run=true", "dry_run")):
            answer = member.send_request("POST", target, REQUIRE).json
            assert (answer["status"], answer["error"]["code"]) == (status, "unsafe_change")
            assert "old-vm" in answer["error"]["message"] and "acting_sets" in answer["error"]["message"]
        answer = member.send_command({"type": "client.assign", "name": "old-vm", "instance_ids": []}).json
        assert (answer["status"], answer["error"]["code"]) == ("refused", "unsafe_change")
        assert list_features(member) == []

        epoch = cluster.apply_command(REQUIRE | {"force": True})["epoch"]
        while not (event := connection.receive_event()).HasField("disconnect"):
            assert max(event.delta.epoch, event.snapshot_chunk.epoch) < epoch
        assert event.disconnect.code == "unsupported_version" and "acting_sets" in event.disconnect.message
    with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials)) as connection:
        assert expect_event(connection, "disconnect").code == "unsupported_version"
    with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials, features=1)) as connection:
        expect_event(connection, "heartbeat")
    assert list_features(member) == ["acting_sets"]


def test_up_daemon_that_booted_without_the_feature_blocks_it_even_with_force(cluster):
    member = cluster.members[0]
    with contextlib.closing(connect_daemon(member, 7)) as connection:
        boot_daemon(member, connection, 7)
    answer = member.send_command(REQUIRE | {"force": True}).json
    assert (answer["status"], answer["error"]["code"]) == ("rejected", "failed_precondition")
    assert "daemon 7" in answer["error"]["message"]
    cluster.apply_command({"type": "daemon.mark_down", "id": 7, "force": True})
    cluster.apply_command(REQUIRE | {"force": True})


def test_current_libraries_agents_and_relays_have_every_feature(cluster, open_client, public_key):
    relay = cluster.add_relay("edge")
    relay.start()
    create_daemon(cluster, 0, public_key=public_key)
    daemon = open_client(client_name="", daemon_id=0)
    daemon.call_method("boot_daemon", addresses=["192.0.2.1:6800"])
    ctl = Clustermapctl(cluster)
    with Host(cluster, "host1") as host:
        readers = [host.boot_daemon(1), host.attach_client("attached-vm")]
        for feature in ("acting_sets", "gradual_splits", "client_assignment"):
            epoch = ctl.get_json(f"feature require {feature}")["epoch"]
        for reader in readers:
            reader.wait_for_epoch(epoch)
            reader.wait_until_attached()
    daemon.call_method("wait_for_epoch", epoch=epoch)
    credentials = grant_client(cluster, "new-vm")

    def get_relay_epoch():
        with contextlib.closing(send_hello(cluster, relay.port, credentials, features=7)) as connection:
            return connection.receive_event().heartbeat.epoch

    wait_until(lambda: get_relay_epoch() >= epoch, "the epoch at the standalone relay")


def test_member_stops_feeding_an_old_standalone_relay_before_the_epoch(cluster):
    identity_file = cluster.add_relay("old").config_file.with_name("identity.pem")
    port = cluster.members[0].subscriber_port
    with contextlib.closing(send_relay_hello(cluster, port, "old", identity_file, features=0)) as connection:
        connection.wait_for_event("snapshot_chunk")
        epoch = cluster.apply_command(REQUIRE | {"force": True})["epoch"]
        while not (event := connection.receive_event()).HasField("disconnect"):
            assert event.delta.epoch < epoch
    with contextlib.closing(send_relay_hello(cluster, port, "old", identity_file, features=0)) as connection:
        refusal = connection.receive_event().disconnect
        assert refusal.code == "unsupported_version" and "acting_sets" in refusal.message
