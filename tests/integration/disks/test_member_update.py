"""Changes of a member's address, site and leader priority."""

from clustermap import Client
from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.cluster import MEMBER_PORT_COUNT, Member
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons
from harness.restores import restore_cluster
from harness.subscribers import grant_client
from harness.upgrades import get_warning_codes


def test_members_and_a_subscriber_follow_moves_without_new_configuration_files(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    old_config_file = cluster.client_config_file.with_name("old-client.toml")
    old_config_file.write_text(cluster.client_config_file.read_text())
    with Subscriber(old_config_file, grant_client(cluster, "vm")) as subscriber:
        for index, member in enumerate(cluster.members):
            member.kill()
            port = cluster.ports.allocate_ports(MEMBER_PORT_COUNT)
            member.write_settings({})
            config_text = member.config_file.read_text()
            member.config_file.write_text(config_text.replace(member.address, f"127.0.0.1:{port}", 1))
            cluster.members[index] = moved = Member(cluster, member.id, port)
            cluster.start()
            arguments = f"--member {moved.address} member update {moved.id} {moved.address}"
            subscriber.wait_for_epoch(Clustermapctl(cluster).get_json(arguments)["epoch"])
        cluster.kill_nodes()
        leader = cluster.start()
        subscriber.wait_for_epoch(create_daemons(cluster, [1])["epoch"])
    addresses = [member.address for member in cluster.members]
    assert [item["address"] for item in leader.get("/v1/members").json["items"]] == addresses
    assert [item["address"] for item in leader.get_status()["members"]] == addresses


def test_invalid_update_is_refused_and_changes_nothing(create_cluster):
    cluster = create_cluster(member_count=3)
    first, second, _ = cluster.members
    members = first.get("/v1/members").json["items"]
    for member_id, address, code in [
        (9, "127.0.0.1:1", "not_found"),
        (1, second.address, "already_exists"),
        (1, "no-port", "invalid_argument"),
    ]:
        answer = first.send_request("POST", f"/v1/members/{member_id}", {"address": address}).json
        assert (answer["status"], answer["error"]["code"]) == ("refused", code)
    assert first.get("/v1/members").json["items"] == members


def test_update_needs_no_finalization(create_cluster):
    cluster = create_cluster(member_count=3)
    cluster.kill_nodes()
    for member in cluster.members:
        member.start("clustermapd-next")
    leader = cluster.wait_for_leader()
    assert leader.send_request("POST", "/v1/members/1", {"address": "127.0.0.1:1"}).json["status"] == "applied"
    assert leader.get("/v1/members").json["items"][0]["address"] == "127.0.0.1:1"
    cluster.wait_for_convergence()


def list_member_settings(member):
    return [(item["site"], item["leader_priority"]) for item in member.get("/v1/members").json["items"]]


def test_each_update_keeps_the_other_fields_and_a_restore_keeps_all(create_cluster):
    cluster = create_cluster(member_count=3)
    first, second, third = cluster.members
    clustermapctl = Clustermapctl(cluster)
    assert list_member_settings(first) == [(None, 1)] * 3
    clustermapctl.run_command("member update 1 --site north --leader-priority 0")
    clustermapctl.run_command("member update 2 --leader-priority 7")
    clustermapctl.run_command("member update 2 --site south")
    clustermapctl.run_command("member update 3 --site west")
    with Client(cluster.client_config_file, timeout_s=60) as client:
        epoch = client.update_member(3, site="")["epoch"]
        assert client.update_member(2, second.address)["epoch"] == epoch
    expected_settings = [("north", 0), ("south", 7), (None, 1)]
    assert list_member_settings(third) == expected_settings
    assert "south" in clustermapctl.run_command("member list").stdout

    cluster.wait_for_convergence()
    restore_cluster(cluster, kept_members=[first])
    assert list_member_settings(first) == expected_settings


def test_invalid_site_or_priority_changes_nothing(create_cluster):
    [member] = create_cluster(member_count=1).members
    for fields, field in [
        ({}, "address"),
        ({"site": "a/b"}, "site"),
        ({"site": None}, "site"),
        ({"leader_priority": -1}, "leader_priority"),
        ({"leader_priority": 1001}, "leader_priority"),
        ({"leader_priority": "2"}, "leader_priority"),
    ]:
        error = member.send_request("POST", "/v1/members/1", fields).json["error"]
        assert (error["code"], error["field"]) == ("invalid_argument", field)
    assert member.send_request("POST", "/v1/members/9", {"site": "north"}).json["error"]["code"] == "not_found"
    assert list_member_settings(member) == [(None, 1)]


def test_health_warns_while_one_site_holds_a_majority(create_cluster):
    cluster = create_cluster(member_count=3)
    clustermapctl = Clustermapctl(cluster)
    for arguments, is_warning_expected in [
        ("1 --site north", False), ("2 --site north", True), ("2 --site south", False), ("3 --site south", True),
        ("3 --no-site", False),
    ]:
        clustermapctl.run_command(f"member update {arguments}")
        assert ("site_holds_majority" in get_warning_codes(cluster.members[0])) == is_warning_expected


def test_highest_priority_leads_also_after_its_restart(create_cluster):
    cluster = create_cluster(member_count=3)
    first_leader = cluster.wait_for_leader()
    preferred, spare = set(cluster.members) - {first_leader}
    clustermapctl = Clustermapctl(cluster)
    clustermapctl.run_command(f"member update {first_leader.id} --leader-priority 0 --timeout 60")
    clustermapctl.run_command(f"member update {preferred.id} --leader-priority 2 --timeout 60")
    wait_until(lambda: cluster.wait_for_leader() is preferred, "the highest priority to lead")
    preferred.kill()
    wait_until(lambda: cluster.wait_for_leader() is spare, "the priority 1 to lead")
    preferred.start()
    wait_until(lambda: cluster.wait_for_leader() is preferred, "the highest priority to lead again")
