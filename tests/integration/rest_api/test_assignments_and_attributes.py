"""client.assign, attributes and updates of locations, from clustermapctl to direct and attached subscribers."""

import dataclasses

import pytest

from clustermap import Client, records
from clustermap.subscriber import Subscriber, SubscriptionError
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.subscribers import create_daemon, grant_client


@pytest.fixture(scope="module")
def cluster(open_cluster):
    """Daemons 0 to 5 are in and down, each on a host of its own, in three racks."""
    with open_cluster(member_count=3) as cluster:
        for daemon_id in range(6):
            create_daemon(cluster, daemon_id, rack=f"rack{daemon_id % 3}", device_class="hdd")
            cluster.apply_command({"type": "daemon.mark_in", "id": daemon_id})
        yield cluster


@pytest.fixture
def ctl(cluster):
    return Clustermapctl(cluster)


def subscribe(cluster, credentials, instance_id="any"):
    return Subscriber(cluster.client_config_file, dataclasses.replace(credentials, instance_id=instance_id))


def expect_fence(subscriber, epoch):
    with pytest.raises(SubscriptionError, match="blocklisted: .* is not assigned to instance"):
        subscriber.wait_for_epoch(epoch)
    assert subscriber.state.epoch < epoch


def test_live_migration_of_a_direct_client(cluster, ctl):
    credentials = grant_client(cluster, "vm")
    with subscribe(cluster, credentials, "source") as source, subscribe(cluster, credentials, "unknown") as unknown:
        for subscriber in (source, unknown):
            subscriber.wait_for_epoch(ctl.get_json("status")["epoch"])
        result = ctl.get_json("client assign vm source target --wait")
        assert result["barrier"]["reached"]
        expect_fence(unknown, result["epoch"])
        source.wait_for_epoch(result["epoch"])
        with subscribe(cluster, credentials, "target") as target:
            target.wait_for_epoch(result["epoch"])
            epoch = ctl.get_json("client assign vm target")["epoch"]
            expect_fence(source, epoch)
            target.wait_for_epoch(epoch)
            client = records.decode_record(b"a/client/vm", target.state.records[b"a/client/vm"])
            assert client.admits_instance("target") and not client.admits_instance("source")

            assert "--none" in ctl.run_command("client assign vm", 2).stderr
            epoch = ctl.get_json("client assign vm --none")["epoch"]
            expect_fence(target, epoch)
    assert ctl.get_json("client show vm")["item"]["instance_ids"] == []
    with subscribe(cluster, credentials, "late") as late:
        expect_fence(late, epoch)


def test_agent_fences_an_instance_that_ignores_it_and_admits_it_after_an_assignment(cluster, ctl):
    with Host(cluster, "hypervisor") as host:
        old = host.attach_client("guest", instance_id="old")
        new = host.start_reader(client_name="guest", instance_id="new").wait_until_attached()
        old.call_method("set_processing", is_enabled=False)
        fence_epoch = ctl.get_json("client assign guest new")["epoch"]
        new.wait_for_epoch(host.grant_client("guest"))
        assert old.get_epoch() == fence_epoch - 1
        old.call_method("set_processing", is_enabled=True)
        old.wait_for_status(is_denied=True)
        assert old.get_epoch() == fence_epoch - 1
        epoch = ctl.get_json("client unassign guest --yes")["epoch"]
        old.wait_until_attached().wait_for_epoch(epoch)


def test_attributes_reach_subscribers_and_end_with_their_pool(cluster, ctl):
    ctl.run_command("pool create images --pg-count 8 --size 2")
    pool_id = ctl.get_json("pool show images")["item"]["id"]
    value = 'line 1\n"é" <b>'
    result = ctl.get_json(f"attribute set pool:images snapshot/name '{value}' --if-version 0")
    ctl.run_command("attribute set pool:images snapshot/name other --if-version 0", 4)
    ctl.run_command("attribute set cluster motd hello")
    assert "snapshot/name" not in ctl.run_command("attributes --scope cluster").stdout
    with Client(cluster.client_config_file) as client:
        expected_item = {"scope": "pool:images", "key": "snapshot/name", "value": value, "version": result["log_index"]}
        assert client.list_attributes("pool:images")["items"] == [expected_item]
    with subscribe(cluster, grant_client(cluster, "reader")) as subscriber:

        def list_attributes(epoch):
            subscriber.wait_for_epoch(epoch)
            return list(records.select_records(subscriber.state.records, records.Attribute))

        epoch = ctl.get_json("attribute remove cluster motd")["epoch"]
        expected_record = records.Attribute(result["log_index"], f"pool:{pool_id}", "snapshot/name", value)
        assert list_attributes(epoch) == [expected_record]
        assert list_attributes(ctl.get_json("pool delete images --yes")["epoch"]) == []
    ctl.run_command("attribute list --scope pool:images", 7)


def test_pool_and_daemons_change_their_class_and_failure_domain(cluster, ctl):
    def list_placements():
        return [cluster.members[0].get(f"/v1/placement?pool=volumes&pg={pg}").json["daemons"] for pg in range(16)]

    ctl.run_command("pool create volumes --pg-count 16 --size 3 --failure-domain host")
    placements = list_placements()
    ctl.run_command("daemon update 0-2 --device-class ssd")
    assert list_placements() == placements
    moved_count = ctl.get_json("pool update volumes --failure-domain rack --dry-run")["moved_pg_count"]
    assert moved_count == sum(len({daemon_id % 3 for daemon_id in daemons}) < 3 for daemons in placements) > 0
    ctl.run_command("pool update volumes --failure-domain rack --device-class ssd")
    assert all(sorted(daemons) == [0, 1, 2] for daemons in list_placements())
    assert "needs 3 racks" in ctl.run_command("daemon update 0 --no-device-class", 4).stderr
    ctl.run_command("pool update volumes --any-device-class")
    ctl.run_command("daemon update 0 --no-device-class --host host1")
    daemon = ctl.get_json("daemon show 0")["item"]
    assert (daemon["device_class"], daemon["host"], daemon["rack"]) == (None, "host1", "rack1")
