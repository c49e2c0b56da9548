"""A finalization waits for the standalone relays."""

import contextlib
import ctypes
import os

from harness import wait_until
from harness.signed_hello import SignedConnection
from harness.upgrades import finalize_upgrade, replace_program


def hash_name(name):
    hash_bytes = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    hash_bytes.restype = ctypes.c_uint64
    return hash_bytes(name.encode(), ctypes.c_size_t(len(name)))


def test_finalization_is_refused_while_a_relay_of_an_earlier_release_is_connected(create_cluster):
    cluster = create_cluster(member_count=1)
    member, relay = cluster.members[0], cluster.create_relay("edge")
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": f"127.0.0.1:{relay.port}"})
    replace_program(member, "clustermapd-next")
    connection = SignedConnection(cluster, member.subscriber_port, None, relay.directory / "identity.pem")

    def report_and_read_upgrade(**fields):
        """Release 0.2 reports no `release`."""
        status = {"name_hash": hash_name("edge"), "certificate_day_count": 1000} | fields
        connection.send_request(report={"fleet_status": {"relays": [status]}})
        return member.get("/v1/upgrade").json

    with contextlib.closing(connection):
        connection.send_request(signed_hello=connection.sign_hello(os.urandom(32), relay_name="edge"))
        wait_until(lambda: report_and_read_upgrade().get("outdated_relays") == ["edge"], "the outdated relay")
        assert not report_and_read_upgrade()["can_finalize"]
        error = finalize_upgrade(member)["error"]
        assert error["code"] == "upgrade_blocked" and "edge" in error["message"]

    relay.start()
    wait_until(lambda: member.get("/v1/upgrade").json["can_finalize"], "the upgraded relay")
    assert finalize_upgrade(member)["status"] == "applied"
