"""A member's identity file is replaced by one that it must not use."""

import shutil
import ssl

from harness import wait_until
from harness.replica_connection import ReplicaConnection


def list_reload_messages(member):
    return [item["message"] for item in member.get_status()["health"] if item["code"] == "certificate_reload_failed"]


def test_member_neither_reloads_nor_starts_with_another_members_certificate(create_cluster):
    observer, member, other = create_cluster(member_count=3).members
    identity = (member.directory / "identity.pem").read_text()
    shutil.copy(other.directory / "identity.pem", member.directory)
    cause = 'has the name "member-3", expected "member-2"'
    (message,) = wait_until(lambda: list_reload_messages(observer), "the warning")
    assert message.startswith("member 2: ") and cause in message
    for port in (member.port, member.https_port, member.subscriber_port):
        assert ssl.get_server_certificate(("127.0.0.1", port)) in identity

    member.terminate()
    log_length = len(member.log_file.read_text())
    member.start()
    assert member.process.wait(60) == 1
    assert cause in member.log_file.read_text()[log_length:]


def test_truncated_identity_file_is_reported_and_does_not_keep_a_ca_trusted(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    identity_file, ca_file = member.directory / "identity.pem", member.directory / "ca.pem"
    identity, authority = identity_file.read_bytes(), ca_file.read_bytes()
    relay_identity_file = cluster.create_relay("edge").directory / "identity.pem"

    def is_certificate_refused():
        """After a successful handshake, the peer port answers a relay's Hello with an error."""
        try:
            with ReplicaConnection(member, "RELAY", relay_identity_file) as connection:
                connection.receive_event("error")
        except (OSError, EOFError):
            return True
        return False

    identity_file.write_bytes(b"")
    (message,) = wait_until(lambda: list_reload_messages(member), "the warning")
    assert str(identity_file) in message
    assert not is_certificate_refused()
    ca_file.write_bytes(create_cluster(start=False).ca_file.read_bytes())
    wait_until(is_certificate_refused, "the refusal of the previous CA")

    identity_file.write_bytes(identity)
    ca_file.write_bytes(authority)
    wait_until(lambda: not list_reload_messages(member) and not is_certificate_refused(), "the reload")


def test_member_keeps_its_certificate_if_its_ca_did_not_issue_the_new_one(create_cluster):
    (member,) = create_cluster(member_count=1).members
    identity = (member.directory / "identity.pem").read_text()
    ports = (member.port, member.https_port, member.subscriber_port)
    wait_until(lambda: all(ssl.get_server_certificate(("127.0.0.1", port)) for port in ports), "the start of each role")
    (create_cluster(start=False).members[0].directory / "identity.pem").replace(member.directory / "identity.pem")
    (message,) = wait_until(lambda: list_reload_messages(member), "the warning")
    assert "does not verify against" in message
    for port in ports:
        assert ssl.get_server_certificate(("127.0.0.1", port)) in identity


def test_member_keeps_its_certificate_if_the_new_one_is_for_another_host(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    # Both hosts' certificates have this name.
    cluster.run_program("certificate", "set-names", "--dir", cluster.directory, "map.example.com")
    inventory_file = cluster.directory / "nodes.toml"
    inventory = inventory_file.read_text()

    def issue_certificate(host):
        inventory_file.write_text(inventory.replace("127.0.0.1", host))
        cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "member-1")
        return (member.directory / "identity.pem").read_text()

    def is_presented(identity):
        ports = (member.port, member.https_port, member.subscriber_port)
        return all(ssl.get_server_certificate(("127.0.0.1", port)) in identity for port in ports)

    identity = issue_certificate("127.0.0.1")
    wait_until(lambda: is_presented(identity), "the renewal")
    other_identity = issue_certificate("other.example")
    (message,) = wait_until(lambda: list_reload_messages(member), "the warning")
    assert "another host" in message and is_presented(identity)

    member.terminate()
    member.start()
    wait_until(lambda: is_presented(other_identity), "the start of each role")
    identity = issue_certificate("127.0.0.1")
    wait_until(lambda: is_presented(identity), "the return to the configured host")


def test_relay_keeps_its_certificate_if_the_new_one_is_another_relays(create_cluster):
    cluster = create_cluster(member_count=1)
    relay = cluster.add_relay("edge")
    relay.write_settings({"relay": {"process_count": 1}})
    relay.start()
    certificate = wait_until(lambda: ssl.get_server_certificate(("127.0.0.1", relay.port)), "the start of the relay")
    (cluster.create_relay("other").directory / "identity.pem").replace(relay.directory / "identity.pem")
    wait_until(lambda: list_reload_messages(cluster.members[0]), "the warning")
    assert ssl.get_server_certificate(("127.0.0.1", relay.port)) == certificate
