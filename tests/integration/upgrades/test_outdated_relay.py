"""A finalization waits for the standalone relays."""

import concurrent.futures
import contextlib
import ctypes
import threading

from harness import wait_until
from harness.replica_connection import ReplicaConnection
from harness.signed_hello import send_relay_hello
from harness.upgrades import finalize_upgrade, replace_program


def hash_name(name):
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.restype = ctypes.c_uint64
    return hash_bytes(name.encode(), ctypes.c_size_t(len(name)))


def connect_as_relay(member, relay):
    connection = send_relay_hello(member.cluster, member.subscriber_port, "edge", relay.directory / "identity.pem")
    return connection.close() if connection.receive_event().HasField("disconnect") else connection


def check_finalization_refused(member):
    assert not member.get("/v1/upgrade").json["can_finalize"]
    error = finalize_upgrade(member)["error"]
    assert error["code"] == "upgrade_blocked" and "edge" in error["message"]


def test_finalization_is_refused_while_a_relay_of_release_0_2_tries_another_member(create_cluster):
    cluster = create_cluster(member_count=3)
    identity_file = cluster.add_relay("edge").directory / "identity.pem"
    for member in cluster.members:
        replace_program(member, "clustermapd-next")
    is_done = threading.Event()

    def connect_repeatedly():
        while not is_done.wait(0.1):
            with ReplicaConnection(cluster.members[1], "RELAY", identity_file) as connection:
                connection.receive_event("error")

    with concurrent.futures.ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        stack.callback(is_done.set)
        executor.submit(connect_repeatedly)
        wait_until(lambda: cluster.members[0].get("/v1/upgrade").json.get("outdated_relays"), "the outdated relay")
        check_finalization_refused(cluster.members[0])
    wait_until(lambda: cluster.members[0].get("/v1/upgrade").json["can_finalize"], "the expiry of the warning")


def test_finalization_is_refused_while_a_relay_of_an_earlier_release_is_connected(create_cluster):
    cluster = create_cluster(member_count=1)
    member, relay = cluster.members[0], cluster.add_relay("edge")
    replace_program(member, "clustermapd-next")

    connection = wait_until(lambda: connect_as_relay(member, relay), "the admission")

    def report_and_read_upgrade():
        """A relay of release 0.2 that another relay feeds reports no `release`."""
        status = {"name_hash": hash_name("edge"), "certificate_day_count": 1000}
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
            status = {"name_hash": hash_name("edge"), "certificate_day_count": 1000}
            connection.send_request(report={"fleet_status": {"relays": [status]}})
            return member.get("/v1/upgrade").json.get("outdated_relays")

        wait_until(report_and_list_outdated_relays, "the outdated relay")
    assert finalize_upgrade(member)["status"] == "applied"
