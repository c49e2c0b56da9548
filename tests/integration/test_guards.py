"""Ordinary mistakes, made with clustermapctl on a running cluster, lose no data and report no false success."""

import base64

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.tokens import create_token

ZERO_KEY = base64.b64encode(bytes(32)).decode()


@pytest.fixture
def ctl(create_cluster):
    return Clustermapctl(create_cluster(member_count=3))


def test_health_exits_with_0_only_if_its_severity_is_ok(ctl):
    wait_until(lambda: not ctl.cluster.members[0].get_status()["health"], "a status without warnings")
    member_option = f"--member {ctl.cluster.members[0].address}"
    assert ctl.run_command(f"health {member_option}").stdout == "ok\n"
    ctl.run_command("flag set noout")
    assert ctl.run_command("health", 9).stdout.startswith("warning\nflag_set: flag noout is set on cluster\n  remedy:")
    ctl.run_command("flag unset noout")

    ctl.cluster.kill_nodes(ctl.cluster.members[1:])
    health = ctl.get_json(f"health {member_option} --timeout 2", 9)
    severities = {warning["code"]: warning["severity"] for warning in health["warnings"]}
    assert (health["severity"], severities["no_quorum"]) == ("critical", "critical")
    assert ctl.run_command("health --timeout 2", 9).stdout.startswith("critical\n")


def test_only_an_admin_authorizes_an_agent(ctl):
    public_key = ctl.get_json("key generate agent.pem")["public_key"]
    operator_token = create_token(ctl.cluster, "operator", "operator")
    ctl.run_command("agent add host-1 --public-key agent.pem", 3, env={"CLUSTERMAP_TOKEN": operator_token})
    ctl.run_command("agent add host-1 --public-key agent.pem")
    agents = ctl.get_json("agent list")["items"]
    assert [(agent["host"], agent["public_key"]) for agent in agents] == [("host-1", public_key)]
    ctl.run_command("agent remove host-1 --yes")
    assert ctl.get_json("agent list")["items"] == []

    ctl.run_command("pool create volumes --pg-count 8 --size 3")
    ctl.run_command("client grant vm --public-key agent.pem --pool volumes:r --sections pools,topology")
    assert ctl.get_json("client show vm")["item"]["sections"] == ["topology", "pools"]


def test_key_of_small_order_is_refused(ctl):
    creation = f"daemon create 1 --host h --rack r --weight 1 --public-key {ZERO_KEY}"
    assert "small order" in ctl.run_command(creation, 3).stderr
