"""A standalone relay's identity file is replaced by one that does not load."""

import ssl

from harness import wait_until


def test_health_reports_a_failed_certificate_reload_of_a_standalone_relay(create_cluster):
    cluster = create_cluster(member_count=1)
    relay = cluster.add_relay("edge")
    relay.start()
    wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
    (relay.directory / "identity.pem").write_bytes(b"")

    def has_logged_failure():
        ssl.get_server_certificate(("127.0.0.1", relay.port))  # A handshake triggers the reload.
        return "certificate_reload_failed" in relay.log_file.read_text()

    def has_warning():
        warnings = cluster.members[0].get("/v1/health").json["warnings"]
        return any(item["code"] == "certificate_reload_failed" and "edge" in item["message"] for item in warnings)

    wait_until(has_logged_failure, "the failure in the relay's log")
    wait_until(has_warning, "the warning certificate_reload_failed for relay edge")
