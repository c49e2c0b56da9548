"""Ordinary mistakes, made with clustermapctl on a running cluster, lose no data and report no false success."""

import base64
import itertools
import re

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.subscribers import create_daemon, encode_public_key, expect_event, grant_client, send_hello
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


@pytest.fixture(scope="module")
def filled_ctl(open_cluster):
    """Daemons 0 to 11 are in, on a host each in four racks, with the pool `volumes`."""
    with open_cluster(member_count=3) as cluster:
        tool = Clustermapctl(cluster)
        rows = "".join(f"{index},host{index},rack{index % 4},6.82,ssd\n" for index in range(12))
        tool.run_command("import -", input_text="id,host,rack,weight,device_class\n" + rows)
        tool.run_command("daemon mark-in 0-11")
        tool.run_command("pool create volumes --pg-count 64 --size 3")
        yield tool


RETIREMENT = "".join(
    f'{{"type": "daemon.{verb}", "id": {daemon_id}}}'
    for daemon_id in (0, 1, 2)
    for verb in ("mark_down", "mark_out", "remove")
)


@pytest.mark.parametrize(
    "command, expected_text",
    [
        ("pool update volumes --size 2", "lowering size"),
        ("pool update volumes --min-size 1", "lowering min_size"),
        ("daemon reweight 0 6820", "more than 10 times the largest other weight, 6.82 TiB"),
        ("daemon reweight 0-8 0.000001", "only 25% of the weight"),
        ("command submit - --yes", "daemon 0 was in before this batch"),
        ("daemon create 20 --host host20 --rack Rack1 --weight 1", "from the existing rack rack1"),
    ],
)
def test_mistake_needs_force(filled_ctl, command, expected_text):
    for option in ("--dry-run", ""):
        assert expected_text in filled_ctl.run_command(f"{command} {option}", 4, RETIREMENT).stderr
    filled_ctl.run_command(f"{command} --dry-run --force", 0, RETIREMENT)


def test_unquoted_decimal_comma_creates_no_daemon(filled_ctl):
    text = "id,host,rack,weight,device_class\n30,h,r,6,82\n"
    assert "write 6.82" in filled_ctl.run_command("import -", 2, text).stderr
    filled_ctl.run_command("daemon show 30", 7)


def test_daemons_without_data_do_not_block_a_mark_out(filled_ctl):
    rows = "".join(f"{index},new{index},rack0,6.82\n" for index in range(100, 150))
    filled_ctl.run_command("import -", input_text="id,host,rack,weight\n" + rows)
    filled_ctl.run_command("daemon mark-out 0 --dry-run")


def test_answer_and_its_retry_name_the_deleted_overrides(filled_ctl):
    filled_ctl.run_command("pool create images --pg-count 8 --size 3")
    filled_ctl.run_command("override set images 5 3,1,2")
    command = "pool update images --size 4 --request-id resize"
    results = [filled_ctl.get_json(f"{command} --dry-run"), filled_ctl.get_json(command)]
    for result in [*results, filled_ctl.get_json("command show resize")]:
        assert [(item["pool"], item["pg"], item["daemons"]) for item in result["deleted_overrides"]] == [
            ("images", 5, [3, 1, 2])
        ]
    assert re.search(r"deleted 1 override:\n.*\nimages +5 +3,1,2\n", filled_ctl.run_command(command).stdout)


def test_shorter_ttl_keeps_the_later_expiry(filled_ctl):
    def add_fence(options):
        filled_ctl.run_command(f"blocklist add 192.0.2.1 {options}")
        return filled_ctl.get_json("blocklist list --address 192.0.2.1")["items"][0]["expires_at_ms"]

    expires_at_ms = add_fence("--ttl 1d")
    assert add_fence("--ttl 1h") == expires_at_ms
    assert add_fence("--ttl 1h --force") < expires_at_ms


def test_request_id_has_no_outer_spaces_in_a_url_either(filled_ctl):
    member = filled_ctl.cluster.members[0]
    result = member.send_command({"type": "daemon.mark_in", "id": 0}, request_id="job7 ").json
    assert result["status"] == "applied"
    for response in (member.send_request("POST", "/v1/commands/job7%20/cancel"), member.get("/v1/commands/%20job7")):
        assert (response.json["status"], response.json["log_index"]) == ("applied", result["log_index"])


def test_reader_cannot_add_a_result_by_cancelling(filled_ctl):
    token = create_token(filled_ctl.cluster, "dashboard", "reader")
    assert filled_ctl.cluster.members[0].send_request("POST", "/v1/commands/a/cancel", token=token).status == 403
    assert filled_ctl.get_json("command list --principal dashboard")["items"] == []


def test_flood_of_cancellations_displaces_no_request_id_of_another_principal(create_cluster):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 20}})
    (member,) = cluster.members
    flood_token = create_token(cluster, "flood", "orchestrator")
    public_key = encode_public_key(grant_client(cluster, "vm"))
    grant = {"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}}
    result = cluster.apply_command(grant, request_id="grant")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    request_ids = itertools.count()

    def cancel_until_trimmed():
        for request_id in itertools.islice(request_ids, 100):
            assert member.send_request("POST", f"/v1/commands/{request_id}/cancel", token=flood_token).status == 409
        return member.get("/v1/commands?limit=1").json["items"][0]["log_index"] > 1

    wait_until(cancel_until_trimmed, "the trimming of the bootstrap's result")
    assert cluster.apply_command(grant, request_id="grant") == result
    assert member.get("/v1/clients/vm").status == 404


def test_range_with_the_source_address_of_a_daemon_needs_force(ctl):
    cluster = ctl.cluster
    daemon = send_hello(cluster, cluster.members[0].subscriber_port, create_daemon(cluster, 1), "127.9.3.4")
    expect_event(daemon, "heartbeat")

    def boot_daemon():
        daemon.send_request(notice={"boot": {"addresses": ["192.0.2.1:6800"]}})
        return ctl.get_json("daemon show 1")["item"]["up"]

    wait_until(boot_daemon, "daemon 1 up")
    assert "127.9.3.4, from which daemon 1 connects" in ctl.run_command("blocklist add 127.9.0.0/16", 4).stderr
    ctl.run_command("blocklist add 127.10.0.0/16")


def test_waiting_fence_fails_for_an_unknown_target_but_not_for_a_dead_one(ctl):
    cluster = ctl.cluster
    connection = send_hello(cluster, cluster.members[0].subscriber_port, grant_client(cluster, "vm"), instance_id="a1")
    expect_event(connection, "heartbeat")
    for client, instance_id, expected_text in [("vn", "a1", "no record of client 'vn'"), ("vm", "a2", "instance 'a2'")]:
        fence = ctl.run_command(f"blocklist add --client {client} --instance-id {instance_id} --wait", 10)
        assert expected_text in fence.stderr
        assert ctl.get_json(f"blocklist list --client {client}")["items"][0]["instance_id"] == instance_id

    # The instance dies with its relay, which stays down, and the other members restart.
    target = "/v1/instances?client=vm&instance_id=a1"
    wait_until(lambda: cluster.members[1].get(target).json["seen"], "the report of the instance")
    cluster.kill_nodes()
    for member in cluster.members[1:]:
        member.start()
    cluster.wait_for_leader()
    ctl.run_command("blocklist add --client vm --instance-id a1 --wait")


def test_removal_of_the_second_last_member_needs_force(ctl):
    options = f"--yes --timeout 60 --member {ctl.cluster.members[0].address}"
    ctl.run_command(f"member remove 3 {options}")
    assert "only copy of the map" in ctl.run_command(f"member remove 2 {options}", 3).stderr
    ctl.run_command(f"member remove 2 --force {options}")
    assert [item["id"] for item in ctl.get_json(f"member list {options}")["items"]] == [1]
