"""Acting sets, alive confirmations, lost daemons and splits, with real daemons on a running cluster."""

import contextlib

import pytest
from jsonschema import Draft202012Validator

from clustermap.peering import DaemonProcess, Tombstone, get_object_mapping, get_pg_mapping, is_daemon_lost
from clustermap.peering import list_tombstones
from clustermap.records import ActingGroup, AliveGroup, select_records
from clustermap.subscriber import Subscriber, SubscriptionError
from harness import wait_until
from harness.agents import Host, create_key_file
from harness.clustermapctl import Clustermapctl
from harness.floods import make_fences
from harness.library import ClientError, start_program  # noqa: F401
from harness.subscribers import create_daemon

POOL_ID = 1
REQUIRE_FEATURE = {"type": "feature.require", "feature": "acting_sets"}


class Daemons(contextlib.ExitStack):
    """Four booted daemons on the Python library, and a pool whose PG 0 is on the daemons 0, 1 and 2."""

    def __init__(self, cluster, pg_count=8):
        super().__init__()
        self.cluster = cluster
        self.subscribers = [
            self.enter_context(Subscriber(cluster.client_config_file, create_daemon(cluster, daemon_id)))
            for daemon_id in range(4)
        ]
        self.processes = [DaemonProcess(subscriber) for subscriber in self.subscribers]
        for daemon_id, process in enumerate(self.processes):
            process.start_boot([f"10.0.0.{daemon_id + 1}:6800"])
        self.run_until(lambda: len(self.read("/v1/daemons?up=true")["items"]) == 4, "the boots")
        self.apply_command({"type": "pool.create", "name": "volumes", "pg_count": pg_count, "size": 3})
        self.apply_command({"type": "override.set", "pool": "volumes", "pg": 0, "daemons": [0, 1, 2]})

    def read(self, target):
        return self.cluster.wait_for_leader().get(target).json

    def run_until(self, condition, description):
        def poll_and_check():
            for subscriber in self.subscribers:
                while subscriber.receive_update(0.002):
                    pass
            return condition()

        wait_until(poll_and_check, description)

    def apply_command(self, command):
        epoch = self.cluster.apply_command(command)["epoch"]
        self.run_until(lambda: all(item.state.epoch >= epoch for item in self.subscribers), f"epoch {epoch}")
        return epoch

    def wait_for_acting(self, acting):
        self.run_until(
            lambda: all(get_pg_mapping(item, POOL_ID, 0).acting == acting for item in self.subscribers), f"{acting}"
        )

    def list_acting_sets(self):
        return [group["acting_sets"] for group in self.read("/v1/acting-sets")["items"]]


def test_a_drained_daemon_serves_its_pg_until_the_set_is_cleared_or_redundant(create_cluster):
    cluster = create_cluster(member_count=3)
    with Daemons(cluster) as daemons:
        with pytest.raises(SubscriptionError, match="failed_precondition.*feature.require"):
            daemons.processes[0].request_acting_set(POOL_ID, 0, [1, 2])
        daemons.apply_command(REQUIRE_FEATURE)
        with pytest.raises(SubscriptionError, match="forbidden"):
            daemons.processes[3].request_acting_set(POOL_ID, 0, [3])

        daemons.apply_command({"type": "daemon.mark_out", "id": 0})
        daemons.processes[3].request_acting_set(POOL_ID, 0, [0, 1, 2])
        daemons.wait_for_acting([0, 1, 2])
        placement = daemons.read("/v1/placement?pool=volumes&pg=0&consistency=linearizable")
        assert [placement[name] for name in ("up", "acting", "primary")] == [[3, 1, 2], [0, 1, 2], 0]
        (group,) = select_records(daemons.subscribers[0].state.records, ActingGroup)
        assert group.get_acting_sets() == {0: (0, 1, 2)}
        (item,) = daemons.read("/v1/acting-sets?daemon=0")["items"]
        Draft202012Validator(daemons.read("/v1/openapi.json")["components"]["schemas"]["ActingGroup"]).validate(item)
        rows = Clustermapctl(cluster).run_command("acting-set list --pool volumes").stdout.splitlines()
        assert [row.split() for row in rows] == [["POOL", "PG", "DAEMONS"], ["volumes", "0", "0,1,2"]]

        daemons.processes[0].clear_acting_set(POOL_ID, 0)
        daemons.wait_for_acting([3, 1, 2])
        daemons.processes[1].request_acting_set(POOL_ID, 0, [0, 1, 2])
        daemons.wait_for_acting([0, 1, 2])
        daemons.apply_command({"type": "daemon.mark_in", "id": 0})
        daemons.run_until(lambda: not daemons.list_acting_sets(), "the removal of the redundant set")


@pytest.mark.parametrize("host", ["control", "unchecked.controller.abort"])
def test_set_is_not_redundant_because_the_controller_cannot_decode_a_daemon(create_cluster, host):
    """Without daemon 0, the PG's placement would equal the set."""
    cluster = create_cluster("clustermapd-faults", member_count=1)
    with Daemons(cluster) as daemons:
        daemons.apply_command(REQUIRE_FEATURE)
        daemons.processes[0].request_acting_set(POOL_ID, 0, [3, 1, 2])
        daemons.wait_for_acting([3, 1, 2])
        for next_host in (host, "host0"):
            epoch = daemons.apply_command({"type": "daemon.update", "id": 0, "host": next_host, "force": True})
            if next_host.startswith("unchecked"):
                daemons.run_until(lambda: "record_quarantined" in str(daemons.read("/v1/health")), "the quarantine")
            # A new controller looks for redundant sets before it submits its first confirmation.
            daemons.processes[1].confirm_alive(epoch)
            daemons.run_until(lambda: daemons.subscribers[0].state.epoch > epoch, "the confirmation")
            assert daemons.list_acting_sets() == [{"0": [3, 1, 2]}]
        daemons.apply_command({"type": "daemon.mark_out", "id": 0, "force": True})
        daemons.run_until(lambda: not daemons.list_acting_sets(), "the removal of the redundant set")


def test_requests_survive_the_loss_of_the_leader(create_cluster):
    cluster = create_cluster(member_count=3)
    with Daemons(cluster) as daemons:
        epoch = daemons.apply_command(REQUIRE_FEATURE)
        cluster.wait_for_leader().kill()
        daemons.processes[0].request_acting_set(POOL_ID, 0, [2, 1])
        daemons.processes[2].confirm_alive(epoch)
        daemons.wait_for_acting([2, 1])

        def list_alive_epochs():
            return [group.epochs for group in select_records(daemons.subscribers[0].state.records, AliveGroup)]

        daemons.run_until(lambda: list_alive_epochs() == [(0, 0, epoch)], "the confirmation")


def test_acting_sets_count_in_the_budget_and_leave_its_reserve_to_fences(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]

    def set_record_budget(max_records):
        assert member.send_request("POST", "/v1/budget", {"max_records": max_records}).json["status"] == "applied"

    def has_warning():
        return "acting_sets_rejected" in [warning["code"] for warning in daemons.read("/v1/health")["warnings"]]

    with Daemons(cluster, pg_count=512) as daemons:
        epoch = daemons.apply_command(REQUIRE_FEATURE)
        daemons.processes[0].request_acting_set(POOL_ID, 0, [2, 1])
        daemons.wait_for_acting([2, 1])
        daemons.apply_command(make_fences(0, 1000))
        set_record_budget(1000)

        def get_other_mapping():
            return get_pg_mapping(daemons.subscribers[0], POOL_ID, 300)

        other_ids = get_other_mapping().up[::-1]
        daemons.processes[other_ids[0]].request_acting_set(POOL_ID, 300, other_ids)
        daemons.run_until(has_warning, "the warning")
        assert get_other_mapping().acting != other_ids
        daemons.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})
        daemons.processes[1].confirm_alive(epoch)
        daemons.processes[2].clear_acting_set(POOL_ID, 0)
        daemons.wait_for_acting([0, 1, 2])
        daemons.run_until(lambda: daemons.read("/v1/daemons/1")["item"].get("alive_through_epoch") == epoch, "alive")

        set_record_budget(2000)
        daemons.run_until(lambda: get_other_mapping().acting == other_ids and not has_warning(), "the acting set")


def test_a_daemon_peers_through_its_agent(create_cluster, start_program):  # noqa: F811
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    with Host(cluster, "host0") as host:
        create_daemon(cluster, 0, public_key=host.public_key)
        create_daemon(cluster, 1)
        cluster.apply_command({"type": "daemon.mark_in", "id": 1})
        cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 600, "size": 2})
        cluster.apply_command(REQUIRE_FEATURE)
        driver = start_program("client-driver")
        options = {"config_file": cluster.client_config_file, "agent_socket": host.agent.socket_path}
        driver.call_method("open_client", daemon_id=0, key_file=host.key_file, has_on_epoch=False, **options)
        wait_until(lambda: driver.call_method("uses_agent"), "the attachment")
        epoch = driver.call_method("boot_daemon", addresses=["10.0.0.1:6800"])["epoch"]
        with pytest.raises(ClientError, match="invalid_argument"):
            driver.call_method("confirm_alive", epoch=epoch + 1000)
        driver.call_method("confirm_alive", epoch=epoch)
        for pg in range(600):
            driver.call_method("request_acting_set", pool_id=POOL_ID, pg=pg, daemons=[0])

        def count_acting_sets():
            return sum(len(group["acting_sets"]) for group in member.get("/v1/acting-sets").json["items"])

        wait_until(lambda: count_acting_sets() == 600, "the acting sets")
        wait_until(lambda: member.get("/v1/daemons/0").json["item"].get("alive_through_epoch") == epoch, "alive")
        driver.call_method("shut_down_daemon")
        wait_until(lambda: count_acting_sets() == 0, "the removal of the sets without an up daemon")

    lost = {"type": "daemon.mark_lost", "id": 0}
    assert cluster.resolve_command(lost).json["error"]["code"] == "unsafe_change"
    lost_epoch = cluster.apply_command(lost | {"force": True})["epoch"]
    assert epoch < member.get(f"/v1/daemons/0?min_epoch={lost_epoch}").json["item"]["lost_epoch"] <= lost_epoch


def test_object_name_may_be_text(create_cluster):
    with Daemons(create_cluster(member_count=1), pg_count=64) as daemons:
        for name in (f"öbject-{index}" for index in range(10)):
            expected_mapping = get_object_mapping(daemons.subscribers[0], POOL_ID, name.encode())
            assert get_object_mapping(daemons.subscribers[0], POOL_ID, name) == expected_mapping


def test_a_split_moves_no_object_and_a_merge_is_refused(create_cluster):
    cluster = create_cluster(member_count=3)
    with Daemons(cluster, pg_count=2) as daemons:

        def list_locations():
            return [get_object_mapping(daemons.subscribers[0], POOL_ID, b"%d" % index).up for index in range(200)]

        locations = list_locations()
        daemons.apply_command({"type": "pool.update", "name": "volumes", "pg_count": 5})
        assert list_locations() == locations
        assert daemons.read("/v1/pools/volumes?consistency=linearizable")["item"]["placement_pg_count"] == 2
        merge = {"type": "pool.update", "name": "volumes", "pg_count": 2, "force": True}
        assert cluster.resolve_command(merge).json["error"]["code"] == "failed_precondition"


def test_a_split_advances_by_itself_while_the_pool_is_reported_clean(create_cluster, start_program):  # noqa: F811
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    key_file = cluster.directory / "daemon.pem"
    public_key = create_key_file(key_file)
    drivers = [start_program("client-driver") for _ in range(3)]
    for daemon_id, driver in enumerate(drivers):
        create_daemon(cluster, daemon_id, public_key=public_key)
        options = {"config_file": cluster.client_config_file, "key_file": key_file}
        driver.call_method("open_client", daemon_id=daemon_id, **options)
        driver.call_method("boot_daemon", addresses=[f"10.0.0.{daemon_id + 1}:6800"])
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 2, "size": 2})
    epoch = cluster.apply_command({"type": "pool.update", "name": "volumes", "pg_count": 5})["epoch"]

    def report_and_check():
        for driver in drivers:
            driver.call_method("report_clean_pgs")
        return "placement_pg_count" not in member.get(f"/v1/pools/volumes?min_epoch={epoch}").json["item"]

    wait_until(report_and_check, "the end of the split")
    last_epoch = member.get("/v1/pools").json["epoch"]
    epochs = [member.get(f"/v1/epochs/{number}").json for number in range(epoch, last_epoch + 1)]
    pools = [change["item"] for item in epochs for change in item["changes"] if change["kind"] == "pool"]
    assert [pool.get("placement_pg_count") for pool in pools] == [2, 3, 4, None]


def test_library_takes_a_removed_daemon_for_lost_only_after_a_declaration(create_cluster):
    with Daemons(create_cluster(member_count=1)) as daemons:
        del daemons.subscribers[1:]
        [subscriber] = daemons.subscribers
        served_epoch = subscriber.state.epoch
        commands = [{"type": "daemon.remove", "id": daemon_id} for daemon_id in (2, 3)]
        epoch = daemons.apply_command({"type": "batch", "commands": commands, "force": True})
        assert list_tombstones(subscriber) == [Tombstone(2, epoch, False), Tombstone(3, epoch, False)]
        assert not any(is_daemon_lost(subscriber, daemon_id, served_epoch) for daemon_id in range(4))
        daemons.apply_command({"type": "daemon.mark_lost", "id": 2, "force": True})
        daemons.apply_command({"type": "daemon.release_disk", "id": 3, "force": True})
        assert list_tombstones(subscriber) == [Tombstone(2, epoch, True)]
        assert [is_daemon_lost(subscriber, daemon_id, served_epoch) for daemon_id in (1, 2, 3)] == [False, True, True]
