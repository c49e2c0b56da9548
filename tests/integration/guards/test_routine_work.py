"""Selection, draining, filling, balancing and maintenance with clustermapctl, by the commands of their runbooks."""

import collections
import re

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.runbooks import run_runbook
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello

DAEMON_COUNT = 24
PG_COUNT = 256


@pytest.fixture
def ctl(create_cluster):
    """Two daemons to a host, and three hosts to a rack."""
    tool = Clustermapctl(create_cluster(member_count=1))
    rows = "".join(f"{index},host{index // 2},rack{index // 6},2\n" for index in range(DAEMON_COUNT))
    tool.run_command("import -", input_text="id,host,rack,weight\n" + rows)
    tool.run_command(f"daemon mark-in 0-{DAEMON_COUNT - 1}")
    tool.run_command(f"pool create volumes --pg-count {PG_COUNT} --size 3 --failure-domain rack")
    return tool


def count_pgs(ctl):
    member = ctl.cluster.members[0]
    placements = [member.get(f"/v1/placement?pool=volumes&pg={pg}").json["daemons"] for pg in range(PG_COUNT)]
    return collections.Counter(daemon_id for daemons in placements for daemon_id in daemons)


def list_weights(ctl, selection):
    return [item["weight"] for item in ctl.get_json(f"daemon list {selection}")["items"]]


class ReportingDaemons:
    """Daemons 0 to 2, each with a copy of the one PG. They report only when the test polls."""

    def __init__(self, cluster, features=0):
        self.member = cluster.members[0]
        self.features = features
        self.connections = []
        for daemon_id in range(3):
            self.connections.append(send_hello(cluster, self.member.subscriber_port, create_daemon(cluster, daemon_id)))
            expect_event(self.connections[-1], "heartbeat")
        self.boot_daemons()
        cluster.apply_command({"type": "pool.create", "name": "a", "pg_count": 1, "size": 3})
        self.pool_id = self.member.get("/v1/pools/a").json["item"]["id"]

    def boot_daemons(self):
        def are_up():
            records = self.member.get("/v1/daemons").json["items"]
            for record, connection in zip(records, self.connections):
                boot = {"addresses": ["192.0.2.1:6800"], "previous_up_from_epoch": record["up_from_epoch"]}
                boot["features"] = self.features
                connection.send_request(notice={"beacon": True} if record["up"] else {"boot": boot})
            return all(record["up"] for record in records)

        wait_until(are_up, "the boots")

    def report_until(self, state, get_value, description):
        def report_and_check():
            pg = {"pool_id": self.pool_id, "state": state, "complete_daemon_ids": [0, 1, 2]}
            report = {"epoch": self.member.get_status()["epoch"], "pgs": [pg]}
            for connection in self.connections:
                connection.send_request(notice={"status_report": report})
            return get_value()

        wait_until(report_and_check, description)

    def report_state(self, state):
        field = f"{state.lower()}_pg_count"
        self.report_until(state, lambda: self.member.get("/v1/usage").json["pools"][0][field] == 1, state)


def test_daemons_are_selected_by_host_or_rack(ctl):
    ctl.run_command("daemon mark-out --host host1")
    assert [item["id"] for item in ctl.get_json("daemon list --out")["items"]] == [2, 3]
    ctl.run_command("daemon reweight --rack rack1 3")
    assert list_weights(ctl, "") == [2] * 6 + [3] * 6 + [2] * 12
    assert "has no daemon" in ctl.run_command("daemon mark-in --host Host1", 2).stderr
    for selection in ("", "1 --host host1", "--host host1 --rack rack0"):
        assert "either" in ctl.run_command(f"daemon mark-in {selection}", 2).stderr


def test_balancer_reaches_the_mean_in_bounded_steps(ctl):
    before = count_pgs(ctl)
    assert "--yes" in ctl.run_command("balance run", 2).stderr
    plan = ctl.get_json("balance run --dry-run --step 1%")
    assert plan["step_count"] > 2 and count_pgs(ctl) == before
    assert ctl.get_json("balance run --step 1 --steps 1 --yes")["move_count"] == 3 * PG_COUNT // 100
    assert (count_pgs(ctl) - before).total() == 3 * PG_COUNT // 100
    run_runbook(ctl, "balance", step_percent=2)
    after = count_pgs(ctl)
    assert all(abs(count - 3 * PG_COUNT / DAEMON_COUNT) <= 1 for count in after.values())
    assert (after - before).total() == plan["move_count"]
    assert ctl.get_json("balance run")["move_count"] == 0


def test_host_is_added_and_drained_in_steps(ctl):
    run_runbook(ctl, "add-capacity", slice(0, 1), rack="rack0")
    ctl.run_command("daemon mark-in --host host201")
    assert count_pgs(ctl)[4000] == 0
    assert "step 2 of" in run_runbook(ctl, "add-capacity", slice(1, 2), weight=2).stderr
    assert list_weights(ctl, "--host host201") == [2, 2, 2] and count_pgs(ctl)[4000] > 0

    run_runbook(ctl, "drain", slice(0, 2), host="host201")
    # These daemons have never booted.
    assert "no tombstone" in run_runbook(ctl, "drain", slice(2, 3), exit_code=2, host="host201").stderr
    assert list_weights(ctl, "--host host201") == []
    # Each small step would pass the guards.
    assert "unsafe_change" in ctl.run_command("daemon drain 0-11 --step 1 --yes", 4).stderr
    assert list_weights(ctl, "") == [2] * DAEMON_COUNT


def test_maintenance_needs_a_safe_stop_and_ends_when_the_daemons_are_up(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    daemons = ReportingDaemons(ctl.cluster)
    assert "no current status report" in run_runbook(ctl, "maintenance", slice(0, 1), 9, host="host0").stdout
    assert ctl.get_json("flag list")["items"] == []
    daemons.report_state("CLEAN")
    run_runbook(ctl, "maintenance", slice(0, 1), host="host0")
    daemons.report_state("CLEAN")
    assert "host:host0 is in maintenance" in ctl.run_command("maintenance enter --host host1", 9).stdout

    ctl.run_command("daemon mark-down --host host0 --force")
    assert "daemons 0 are down" in ctl.run_command("maintenance exit --host host0 --wait-timeout 1s", 5).stderr
    assert [flag["scope"] for flag in ctl.get_json("flag list")["items"]] == ["host:host0"]
    daemons.boot_daemons()
    run_runbook(ctl, "maintenance", slice(1, 2), host="host0")
    assert ctl.get_json("flag list")["items"] == []


def test_down_daemon_is_explained_and_marked_out(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    daemons = ReportingDaemons(ctl.cluster, features=0b111)  # The record of an older daemon names no reporters.
    create_daemon(ctl.cluster, 3)
    ctl.run_command("daemon mark-in 3")

    def report_and_check():
        target = ctl.get_json("daemon get 0")["item"]
        report = {"target_id": 0, "target_up_from_epoch": target["up_from_epoch"]}
        for connection in daemons.connections[1:]:
            connection.send_request(notice={"failure_report": report})
        return not target["up"]

    wait_until(report_and_check, "the failure of daemon 0")
    output = run_runbook(ctl, "down-daemon", id=0).stdout
    for pattern in (r"down_reason\W+reports", r"down_reporters\W+1\W+2", "down_since", "never_booted", "daemons_down"):
        assert re.search(pattern, output), output
    assert not ctl.get_json("daemon get 0")["item"]["in"]


def test_stale_client_is_traced_to_its_relay_and_its_fence(ctl):
    relay = ctl.cluster.add_relay("edge")
    relay.start()
    credentials = grant_client(ctl.cluster, "vm-42")
    ctl.run_command("blocklist add --client vm-42 --instance-id previous")

    def connect_client():
        connection = send_hello(ctl.cluster, relay.port, credentials)
        return connection if connection.receive_event().HasField("heartbeat") else connection.close()

    connection = wait_until(connect_client, "the admission")
    wait_until(lambda: ctl.get_json("session list --client vm-42")["items"], "the session")
    output = run_runbook(ctl, "stale-client").stdout
    assert re.search(rf"vm-42 .*{credentials.instance_id} .* edge ", output) and "previous" in output, output
    connection.close()


def test_leaked_credentials_are_replaced(ctl):
    ctl.run_command("token create orchestrator --role orchestrator")
    credentials = grant_client(ctl.cluster, "vm-17")
    (key,) = ctl.get_json("client show vm-17")["item"]["public_keys"]
    ctl.run_command(f"client grant vm-17 --public-key {key} --pool volumes:r --section topology,pools")
    ctl.run_command("key generate agent.pem")
    ctl.run_command("agent add host7 --public-key agent.pem")
    run_runbook(ctl, "leaked-credentials")
    assert [token["name"] for token in ctl.get_json("token list")["items"]] == ["admin", "orchestrator"]
    client = ctl.get_json("client show vm-17")["item"]
    assert (client["pools"], client["sections"]) == ({"volumes": "r"}, ["topology", "pools"])
    assert ctl.get_json("agent list")["items"] == []
    connection = send_hello(ctl.cluster, ctl.cluster.members[0].subscriber_port, credentials)
    assert expect_event(connection, "disconnect").code == "unauthenticated"
    connection.close()
