"""The capacity check of a drain waits for the status reports that a new leader lacks."""

import contextlib
import time
from types import SimpleNamespace

import pytest

from clustermap import Client, RejectedError
from clustermapctl import capacity, steps
from clustermapctl.command_line import parse_command_line
from harness.reporting_fleet import ReportingFleet

MOVEMENT = [{"pool": "volumes", "copy_count": 3, "copy_changes": [{"id": 1, "count": 1}, {"id": 2, "count": -1}]}]
DAEMON_USAGE = {"id": 1, "used_bytes": 85, "capacity_bytes": 100}
POOL_USAGE = {"name": "volumes", "used_bytes": 80, "clean_pg_count": 1, "degraded_pg_count": 0, "inactive_pg_count": 0}


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    clock.sleep = lambda duration_s: setattr(clock, "now_s", clock.now_s + duration_s)
    monkeypatch.setattr(capacity, "time", clock)
    return clock


def make_reader(clock, report_time_s, has_reports=True):
    def get_usage():
        daemons = [DAEMON_USAGE] if clock.now_s >= report_time_s else []
        return {"has_reports": has_reports, "pools": [POOL_USAGE], "daemons": daemons}

    return capacity.UsageReader(get_usage)


def test_check_uses_a_report_that_arrives_within_the_report_interval(clock):
    with pytest.raises(RejectedError, match="daemon 1 would be 165% full"):
        capacity.check_capacity(make_reader(clock, report_time_s=5).read_usage(MOVEMENT), MOVEMENT)


def test_silent_daemon_delays_only_the_first_step(clock):
    reader = make_reader(clock, report_time_s=1000)
    assert reader.read_usage(MOVEMENT)["daemons"] == []
    first_step_time_s = clock.now_s
    reader.read_usage(MOVEMENT)
    assert 5 < first_step_time_s == clock.now_s < 10


def test_storage_system_without_reports_does_not_wait(clock):
    make_reader(clock, report_time_s=1000, has_reports=False).read_usage(MOVEMENT)
    assert clock.now_s == 0


def test_drain_is_rejected_by_reports_that_follow_its_start(create_cluster, monkeypatch):
    cluster = create_cluster(member_count=1)
    with contextlib.closing(ReportingFleet(cluster)):
        report_time_s = time.monotonic() + 3

        def get_usage(client):
            is_reported = time.monotonic() >= report_time_s
            daemons = [DAEMON_USAGE | {"id": daemon_id} for daemon_id in range(12) if is_reported]
            return client.read_json("/v1/usage") | {"has_reports": True, "daemons": daemons}

        monkeypatch.setattr(Client, "get_usage", get_usage)
        monkeypatch.setenv("CLUSTERMAP_CONFIG", str(cluster.client_config_file))
        invocation = parse_command_line("daemon drain 2 --dry-run".split())
        with pytest.raises(RejectedError, match="% full"):
            steps.reweight_in_steps(invocation)
