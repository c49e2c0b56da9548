"""The PG list and /v1/metrics, with scripted daemons."""

import contextlib
import json
import re
import subprocess
import time

import pytest

from clustermap import Client
from harness import wait_until
from harness.cluster import REPOSITORY_DIRECTORY
from harness.clustermapctl import Clustermapctl
from harness.metrics import read_samples
from harness.reporting_fleet import ReportingFleet
from harness.tokens import create_token, hash_token

DOCS_DIRECTORY = REPOSITORY_DIRECTORY / "docs"
CAPACITY_BYTES = 10_000
# Daemon 9 is down and out, and daemons 10 and 11 are down.
PLACEMENTS = [[0, 1, 2], [0, 1, 3], [4, 5, 6], [4, 5, 10], [7, 10, 11], [6, 7, 8]]
REPORTS = [
    {"pg": 0, "state": "CLEAN", "complete_daemon_ids": [0, 1, 2], "byte_count": 100},
    {"pg": 1, "state": "DEGRADED", "complete_daemon_ids": [0, 1], "byte_count": 20, "last_clean_epoch": 3},
    {"pg": 2, "state": "INACTIVE", "blocker_ids": [9, 99]},
    {"pg": 3, "state": "DEGRADED", "complete_daemon_ids": [4, 5]},
    {"pg": 4, "state": "INACTIVE"},
]


@pytest.fixture(scope="module")
def fleet(open_cluster):
    """Pool `b` has PLACEMENTS and REPORTS. Pool `a` has one clean PG, and `empty` two that have no daemons."""
    with open_cluster(member_count=3) as cluster, contextlib.closing(ReportingFleet(cluster)) as fleet:
        cluster.apply_command({"type": "pool.create", "name": "b", "pg_count": 6, "size": 3, "min_size": 2})
        pool = {"name": "empty", "pg_count": 2, "size": 3, "device_class": "tape", "quota_bytes": 5, "force": True}
        cluster.apply_command({"type": "pool.create"} | pool)
        for pg, daemon_ids in enumerate(PLACEMENTS):
            cluster.apply_command({"type": "override.set", "pool": "b", "pg": pg, "daemons": daemon_ids, "force": True})
        for command_type, daemon_id in [("mark_down", 9), ("mark_down", 10), ("mark_down", 11), ("mark_out", 9)]:
            cluster.apply_command({"type": f"daemon.{command_type}", "id": daemon_id, "force": True})
        fleet.pgs += [report | {"pool_id": 2} for report in REPORTS]
        fleet.used_bytes, fleet.capacity_bytes = 500, CAPACITY_BYTES
        fleet.start_reports()
        yield fleet


def get_response(member, target):
    """Repeats a request that fails during a change of the leader."""
    return wait_until(lambda: (response := member.get(target)).status < 500 and response, f"an answer to {target}")


def list_pgs(member, query=""):
    return member.get(f"/v1/pgs?{query}").json.get("items", [])


def wait_for_reports(fleet):
    """Returns a follower, once it lists every report. A change of the leader would discard them for a moment."""
    states = ["clean", "clean", "degraded", "inactive", "degraded", "inactive", "unreported", "unplaced", "unplaced"]
    wait_until(lambda: [item["state"] for item in list_pgs(fleet.followers[0])] == states, "the reported states")
    return fleet.followers[0]


def wait_for_pgs(member, query, expected_pgs):
    """`expected_pgs` are those of pool `b`."""
    expected_names = [("b", pg) for pg in expected_pgs]
    wait_until(lambda: [(item["pool"], item["pg"]) for item in list_pgs(member, query)] == expected_names, query)


def test_each_pg_names_what_blocks_it(fleet):
    member = wait_for_reports(fleet)
    expected_rows = [
        ("clean", False, [], [0, 1, 2], None),
        ("degraded", False, [3], [0, 1], "daemon 3 lacks data"),
        ("inactive", False, [9, 99], [], "daemon 9 is down and out; daemon 99 is not in the map"),
        ("degraded", False, [10], [4, 5], "daemon 10 is down"),
        ("inactive", True, [10, 11], [], "daemon 10 is down; daemon 11 is down; min_size is 2, with 1 up"),
        ("unreported", False, [6], [], "daemon 6 is the primary, and has no current report of it"),
    ]
    names = ("state", "below_min_size", "blocked_by", "complete_daemons", "reason")

    def find_items():
        items = list_pgs(member, "pool=b")
        return items if [tuple(item[name] for name in names) for item in items] == expected_rows else None

    items = wait_until(find_items, "the descriptions")
    assert [item["daemons"] for item in items] == PLACEMENTS and items[3]["acting"] == [4, 5, None]
    assert (items[1]["used_bytes"], items[1]["last_clean_epoch"]) == (20, 3)


@pytest.mark.parametrize(
    "query, expected_pgs",
    [
        ("state=inactive", [2, 4]),
        ("state=unreported,below_min_size", [4, 5]),
        ("daemon=9", [2]),
        ("daemon=10&state=degraded", [3]),
        ("pool=b&daemon=0", [0, 1]),
        ("pool=b&pg=3", [3]),
    ],
)
def test_filters_select_pgs(fleet, query, expected_pgs):
    wait_for_pgs(wait_for_reports(fleet), query, expected_pgs)


def test_pages_cover_every_pg_once(fleet):
    names, cursor = [], ""
    for expected_count in (4, 4, 1):
        page = get_response(fleet.leader, f"/v1/pgs?limit=4{cursor}").json
        assert len(page["items"]) == expected_count
        names += [(item["pool"], item["pg"]) for item in page["items"]]
        cursor = f"&cursor={page['next_cursor']}"
    assert names == [("a", 0), *(("b", pg) for pg in range(6)), ("empty", 0), ("empty", 1)]
    assert page["next_cursor"] is None


@pytest.mark.parametrize(
    "query, status, text",
    [
        ("state=stuck", 400, "unreported, inactive, degraded, clean, unplaced and below_min_size"),
        ("state=", 400, "state"),
        ("pg=1", 400, "needs the parameter 'pool'"),
        ("daemon=x", 400, "daemon"),
        ("limit=1001", 400, "limit"),
        ("cursor=x", 400, "cursor"),
        ("pool=absent", 404, "absent"),
        ("pool=b&pg=6", 404, "its pg_count is 6"),
    ],
)
def test_bad_parameter_is_named(fleet, query, status, text):
    response = get_response(fleet.leader, f"/v1/pgs?{query}")
    assert response.status == status and text in response.json["error"]["message"]


def test_linearizable_list_shows_the_latest_placement(fleet):
    for daemon_ids in ([6, 7, 5], PLACEMENTS[5]):
        override = {"type": "override.set", "pool": "b", "pg": 5, "daemons": daemon_ids, "force": True}
        epoch = fleet.cluster.apply_command(override)["epoch"]
        page = get_response(fleet.followers[1], "/v1/pgs?pool=b&pg=5&consistency=linearizable").json
        assert page["placement_epoch"] >= epoch and page["items"][0]["daemons"] == daemon_ids


def test_since_ms_is_the_time_of_the_last_change_of_state(fleet):
    member = wait_for_reports(fleet)
    original_pgs = fleet.pgs
    start_ms = time.time_ns() // 1_000_000
    fleet.pgs = [*original_pgs[:1], original_pgs[1] | {"state": "INACTIVE"}, *original_pgs[2:]]
    try:
        (item,) = wait_until(lambda: list_pgs(member, "pool=b&pg=0&state=inactive"), "the new state")
    finally:
        fleet.pgs = original_pgs
    assert start_ms <= item["since_ms"] <= time.time_ns() // 1_000_000
    wait_for_pgs(member, "pool=b&state=clean", [0])


def test_clustermapctl_and_the_python_client_show_pgs(fleet):
    wait_for_reports(fleet)
    ctl = Clustermapctl(fleet.cluster)
    row = r"\nb +2 +inactive +\d{4}-\S+Z +9,99 +- +daemon 9 is down and out"
    wait_until(lambda: re.search(row, ctl.run_command("pg list --state inactive --state degraded").stdout), "the row")
    assert re.search(r"\ndaemons: +4,5,6\n", ctl.run_command("pg show b 2").stdout)
    assert "clustermap_usage_known" in ctl.run_command("storage-metrics").stdout
    with Client(fleet.cluster.client_config_file, token=fleet.cluster.admin_token) as client:
        assert [item["pg"] for item in client.list_pgs(pool="b", daemon=7)["items"]] == [4, 5]
        assert client.get_pg("b", 5)["item"]["daemons"] == [6, 7, 8]


def test_metrics_show_usage_and_pg_states(fleet):
    member = wait_for_reports(fleet)
    token = create_token(fleet.cluster, "prometheus", "reader")
    # Each daemon can gain 9,000 bytes until it is full, and the busiest has two of the six PGs of pool `b`.
    expected_samples = {
        "clustermap_usage_known": 1,
        'clustermap_pool_used_bytes{pool="b"}': 120,
        'clustermap_pool_available_bytes{pool="a"}': 9000,
        'clustermap_pool_available_bytes{pool="b"}': 27_000,
        'clustermap_pool_quota_bytes{pool="empty"}': 5,
        'clustermap_pgs{pool="b",state="inactive"}': 2,
        'clustermap_pgs{pool="b",state="unreported"}': 1,
        'clustermap_pgs{pool="empty",state="unplaced"}': 2,
        'clustermap_pgs_below_min_size{pool="b"}': 1,
        'clustermap_daemon_used_ratio{daemon="8"}': 0.05,
        "clustermap_raw_capacity_bytes": 9 * CAPACITY_BYTES,
    }
    wait_until(lambda: read_samples(member, token=token).items() >= expected_samples.items(), "the samples")
    assert not [name for name in read_samples(member, "/metrics", token="") if "pool=" in name]


def test_dashboard_alerts_and_manual_use_only_metrics_that_exist(fleet, tmp_path):
    member = wait_for_reports(fleet)
    token = {"name": "weekly", "role": "reader", "token_sha256": hash_token("weekly"), "ttl_seconds": 7 * 86_400}
    fleet.cluster.apply_command({"type": "token.create"} | token)
    dashboard = json.loads((DOCS_DIRECTORY / "dashboard.json").read_text())
    queries = [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    rules = [{"record": f"query{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.yml"], check=True)
    text = "".join([*queries, *((DOCS_DIRECTORY / name).read_text() for name in ("monitoring.md", "alerts.yml"))])
    used_names = set(re.findall(r"clustermap_\w+", text))

    def find_missing_names():
        exposed_text = "".join(member.get(path).body.decode() for path in ("/metrics", "/v1/metrics"))
        return used_names - set(re.findall(r"clustermap_\w+", exposed_text))

    wait_until(lambda: not find_missing_names(), f"the metrics {find_missing_names()}")
    assert len(queries) > 20
