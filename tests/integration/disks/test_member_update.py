"""Changes of a member's address."""

from clustermap.subscriber import Subscriber
from harness.cluster import MEMBER_PORT_COUNT, Member
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import create_daemons
from harness.subscribers import grant_client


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
