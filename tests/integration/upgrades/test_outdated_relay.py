"""A finalization waits for the standalone relays."""

import concurrent.futures
import contextlib

from harness import wait_until
from harness.signed_hello import hash_name, send_relay_hello
from harness.upgrades import finalize_upgrade, replace_program


def connect_as_relay(member, relay):
    connection = send_relay_hello(member.cluster, member.subscriber_port, "edge", relay.directory / "identity.pem")
    return connection.close() if connection.receive_event().HasField("disconnect") else connection


def check_finalization_refused(member):
    assert not member.get("/v1/upgrade").json["can_finalize"]
    error = finalize_upgrade(member)["error"]
    assert error["code"] == "upgrade_blocked" and "edge" in error["message"]


def test_finalization_is_refused_while_a_relay_of_an_earlier_release_is_connected(create_cluster):
    cluster = create_cluster(member_count=1)
    member, relay = cluster.members[0], cluster.add_relay("edge")
    replace_program(member, "clustermapd-next")

    connection = wait_until(lambda: connect_as_relay(member, relay), "the admission")

    def report_and_read_upgrade():
        status = {"name_hash": hash_name("edge"), "certificate_day_count": 1000, "release": "0.5.0"}
        connection.send_request(report={"fleet_status": {"relays": [status]}})
        return member.get("/v1/upgrade").json

    with contextlib.closing(connection):
        wait_until(lambda: report_and_read_upgrade().get("outdated_relays"), "the outdated relay")
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            refusal = executor.submit(check_finalization_refused, member)
            wait_until(lambda: report_and_read_upgrade() and refusal.done(), "the refusal")
        refusal.result()

    relay.start()
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "the upgraded relay")
    assert finalize_upgrade(member)["status"] == "applied"


def test_finalization_passes_just_after_an_outdated_relay_has_stopped(create_cluster):
    cluster = create_cluster(member_count=1)
    member, relay = cluster.members[0], cluster.add_relay("edge")
    replace_program(member, "clustermapd-next")

    with contextlib.closing(wait_until(lambda: connect_as_relay(member, relay), "the admission")) as connection:

        def report_and_list_outdated_relays():
            status = {"name_hash": hash_name("edge"), "certificate_day_count": 1000, "release": "0.5.0"}
            connection.send_request(report={"fleet_status": {"relays": [status]}})
            return member.get("/v1/upgrade").json.get("outdated_relays")

        wait_until(report_and_list_outdated_relays, "the outdated relay")
    assert finalize_upgrade(member)["status"] == "applied"
