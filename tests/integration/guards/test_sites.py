"""Sites and placement version 2, with clustermapctl and the library on a running cluster."""

import collections
import contextlib

import pytest

from clustermap.locality import Locality, find_host_locality, find_nearest_daemon, get_daemon_locality
from clustermap.peering import get_pg_mapping
from clustermap.subscriber import Subscriber, SubscriptionError
from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.reporting_fleet import PUBLIC_KEY
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello

SITES = ("east", "north", "west")
DAEMON_COUNT = 18
PG_COUNT = 16


@pytest.fixture
def ctl(create_cluster):
    """Daemon N is alone on its host, in rack N // 2 and in site N // 6. All are up and in."""
    tool = Clustermapctl(create_cluster(member_count=1))
    cluster, member = tool.cluster, tool.cluster.members[0]
    cluster.apply_command({"type": "flag.set", "flag": "nodown", "scope": "cluster"})
    with contextlib.ExitStack() as stack:
        tool.connections = []
        for daemon_id in range(DAEMON_COUNT):
            credentials = create_daemon(cluster, daemon_id, rack=f"rack{daemon_id // 2}", site=SITES[daemon_id // 6])
            connection = send_hello(cluster, member.subscriber_port, credentials)
            tool.connections.append(stack.enter_context(contextlib.closing(connection)))
            expect_event(connection, "heartbeat")

        def boot_daemons():
            down_ids = [item["id"] for item in member.get("/v1/daemons?up=false").json["items"]]
            for daemon_id in down_ids:
                tool.connections[daemon_id].send_request(notice={"boot": {"addresses": ["192.0.2.1:6800"]}})
            return not down_ids

        wait_until(boot_daemons, "the boots")
        yield tool


def list_placements(ctl, pool):
    member = ctl.cluster.members[0]
    return [member.get(f"/v1/placement?pool={pool}&pg={pg}").json["daemons"] for pg in range(PG_COUNT)]


def count_site_copies(daemons):
    return collections.Counter(SITES[daemon_id // 6] for daemon_id in daemons)


def list_warnings(ctl, code):
    warnings = ctl.cluster.members[0].get("/v1/health").json["warnings"]
    return [warning["message"] for warning in warnings if warning["code"] == code]


def test_pools_span_sites_and_a_client_finds_its_nearest_copy(ctl):
    cases = {
        "--size 3 --failure-domain site": dict.fromkeys(SITES, 1),
        "--size 4 --sites east,west --copies-per-site 2": {"east": 2, "west": 2},
        "--erasure 4+2 --copies-per-site 2 --min-size 4": dict.fromkeys(SITES, 2),
        "--size 3 --site north": {"north": 3},
    }
    for index, options in enumerate(cases):
        ctl.run_command(f"pool create pool{index} --pg-count {PG_COUNT} {options}")
    credentials = grant_client(ctl.cluster, "vm")
    ctl.cluster.apply_command({"type": "agent.add", "host": "hypervisor", "rack": "compute", "public_key": PUBLIC_KEY})
    epoch = ctl.get_json("rack move compute west")["epoch"]
    with Subscriber(ctl.cluster.client_config_file, credentials) as subscriber:
        wait_until(lambda: subscriber.receive_update(0.1) and subscriber.state.epoch >= epoch, "the map")
        origin = find_host_locality(subscriber, "hypervisor")
        assert origin == Locality("hypervisor", "compute", "west")
        assert get_daemon_locality(subscriber, 7) == Locality("host7", "rack3", "north")
        with pytest.raises(SubscriptionError, match="not_found"):
            get_daemon_locality(subscriber, DAEMON_COUNT)
        for index, expected_counts in enumerate(cases.values()):
            for pg, daemons in enumerate(list_placements(ctl, f"pool{index}")):
                mapping = get_pg_mapping(subscriber, index + 1, pg)
                assert mapping.daemons == daemons and count_site_copies(daemons) == expected_counts
                local_ids = [daemon_id for daemon_id in daemons if daemon_id // 6 == 2]
                assert find_nearest_daemon(subscriber, mapping, origin) == (local_ids or daemons)[0]
                assert find_nearest_daemon(subscriber, mapping, Locality(f"host{daemons[-1]}")) == daemons[-1]


def test_a_conversion_moves_pgs_only_while_the_pool_is_clean(ctl):
    ctl.run_command(f"pool create volumes --pg-count {PG_COUNT} --size 3 --placement-version 1")
    wait_until(lambda: list_warnings(ctl, "pool_vulnerable_to_site_loss"), "the warning about the rule")
    initial_placements = list_placements(ctl, "volumes")
    ctl.run_command("pool update volumes --placement-version 2 --failure-domain site")
    violation_count = sum(len(count_site_copies(daemons)) < 3 for daemons in initial_placements)
    prefix = f"{violation_count} of the {PG_COUNT} pinned PGs of pool volumes"
    wait_until(lambda: any(text.startswith(prefix) for text in list_warnings(ctl, "pinned_pgs_break_rule")), prefix)
    assert list_placements(ctl, "volumes") == initial_placements
    ctl.run_command("pool update volumes --pinned-pg-count 2")
    member = ctl.cluster.members[0]

    def report_clean_pgs():
        epoch, reports = member.get_status()["epoch"], collections.defaultdict(list)
        for pg, daemons in enumerate(list_placements(ctl, "volumes")):
            reports[daemons[0]].append({"pool_id": 1, "pg": pg, "state": "CLEAN", "complete_daemon_ids": daemons})
        for daemon_id, connection in enumerate(ctl.connections):
            connection.send_request(notice={"status_report": {"epoch": epoch, "pgs": reports[daemon_id]}})
        return "pinned_pg_count" not in member.get("/v1/pools/volumes").json["item"]

    wait_until(report_clean_pgs, "the release of the last PGs")
    assert all(len(count_site_copies(daemons)) == 3 for daemons in list_placements(ctl, "volumes"))
    wait_until(lambda: not list_warnings(ctl, "pinned_pgs_break_rule"), "the end of the warning")
    assert not list_warnings(ctl, "pool_vulnerable_to_site_loss")


def test_pinned_overrides_are_named_survive_a_drain_and_are_released_by_the_balancer(ctl):
    ctl.run_command(f"pool create volumes --pg-count {PG_COUNT} --size 3 --failure-domain site")
    pin = {"type": "override.set", "pool": "volumes", "daemons": [0, 1, 2], "pinned": True}
    ctl.cluster.apply_command({"type": "batch", "force": True, "commands": [pin | {"pg": pg} for pg in (1, 2, 3, 7)]})
    wait_until(lambda: any(text.endswith(": 1-3, 7") for text in list_warnings(ctl, "pinned_pgs_break_rule")), "names")
    ctl.run_command("daemon drain 0 --step 5 --yes")
    assert [list_placements(ctl, "volumes")[pg][1:] for pg in (1, 2, 3, 7)] == [[1, 2]] * 4
    ctl.run_command("balance run --step 7 --steps 1 --yes")
    assert sum("pinned" in item for item in ctl.get_json("override list")["items"]) in (2, 3)
    ctl.run_command("balance run --step 7 --yes")
    assert all(len(count_site_copies(daemons)) == 3 for daemons in list_placements(ctl, "volumes"))
    wait_until(lambda: not list_warnings(ctl, "pinned_pgs_break_rule"), "the end of the warning")


def test_the_first_pool_requires_the_feature(ctl):
    cluster, credentials = ctl.cluster, grant_client(ctl.cluster, "old")
    ctl.run_command(f"pool create volumes --pg-count {PG_COUNT} --size 3")
    assert ctl.get_json("pool show volumes")["item"]["placement_version"] == 2
    epoch = cluster.members[0].get_status()["epoch"]

    def is_refused():
        connection = send_hello(cluster, cluster.members[0].subscriber_port, credentials, has_placement_v2=False)
        with contextlib.closing(connection):
            return "placement_v2" in str(connection.receive_event().disconnect)

    wait_until(is_refused, f"the refusal from epoch {epoch} on")


def test_site_commands_select_its_daemons_and_can_be_undone(ctl):
    assert [item["id"] for item in ctl.get_json("daemon list --site north")["items"]] == list(range(6, 12))
    ctl.run_command("maintenance enter --site north")
    assert "site:north" in [item["scope"] for item in ctl.get_json("flag list")["items"]]
    ctl.run_command("maintenance exit site:north --force")
    ctl.run_command(f"pool create volumes --pg-count {PG_COUNT} --size 3 --sites east,west")
    for command in ("rack move rack3 east", "pool update volumes --any-site --copies-per-site 2"):
        placements = list_placements(ctl, "volumes")
        log_index = ctl.get_json(command)["log_index"]
        assert list_placements(ctl, "volumes") != placements
        ctl.run_command(f"undo {log_index} --yes --force")
        assert list_placements(ctl, "volumes") == placements


def test_the_controller_finishes_the_deletion_of_a_pool_with_many_grants(ctl):
    ctl.run_command(f"pool create volumes --pg-count {PG_COUNT} --size 3")
    grant = {"type": "client.grant", "public_keys": [PUBLIC_KEY], "pools": {"volumes": "rw"}}
    for first_index in range(0, 6000, 1000):
        commands = [grant | {"name": f"vm{index:04}"} for index in range(first_index, first_index + 1000)]
        ctl.cluster.apply_command({"type": "batch", "commands": commands})
    ctl.run_command("pool delete volumes --force --yes")
    wait_until(lambda: not ctl.cluster.members[0].get("/v1/clients/vm5999").json["item"]["pools"], "the last grant")
