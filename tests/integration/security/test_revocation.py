"""Removed nodes, denied keys and CA rotation."""

import contextlib
import hashlib
import shutil
import socket
import ssl
import subprocess

import pytest

import clustermap
from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.pools import create_pool, delete_pool
from harness.relay_connection import FrameStream
from harness.replica_connection import ReplicaConnection, create_daemons, wait_for_warning
from harness.restores import restore_cluster
from harness.scripted_replica import get_message_type
from harness.signed_hello import send_relay_hello
from harness.subscribers import grant_client, send_hello

CONNECTION_ERRORS = (OSError, EOFError)


def copy_identity(node):
    return shutil.copy(node.directory / "identity.pem", node.cluster.directory / f"{node.directory.name}-copy.pem")


def compute_key_sha256(identity_file):
    command = ["openssl", "pkey", "-in", identity_file, "-pubout", "-outform", "DER"]
    return hashlib.sha256(subprocess.check_output(command)).hexdigest()


def list_key_hashes(member):
    return {entry["id"]: entry["key_sha256"] for entry in member.get_status()["members"]}


def renew_certificate(member):
    cluster = member.cluster
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", f"member-{member.id}")
    key_sha256 = compute_key_sha256(member.directory / "identity.pem")
    for other in cluster.get_running_members():
        wait_until(lambda: list_key_hashes(other)[member.id] == key_sha256, "the new key in the status")


def find_peer_refusal(member, identity_file):
    """Returns the code with which `member` refuses a replica's Hello, or None if it sends another message first."""
    with ReplicaConnection(member, "REPLICA", identity_file) as connection:
        try:
            return get_message_type("PeerMessage").FromString(connection.stream.receive_frame(2)).hello_refusal.code
        except CONNECTION_ERRORS:
            return None


def wait_for_peer_refusal(members, identity_file):
    for member in members:
        wait_until(lambda: find_peer_refusal(member, identity_file) == b"revoked", "the refusal", 20)


def expect_close(stream):
    def is_closed():
        try:
            stream.receive_frame(1)
        except TimeoutError:
            return False
        except CONNECTION_ERRORS:
            return True

    wait_until(is_closed, "the end of the connection", 20)


def deny_key(member, identity_file):
    return member.send_request("POST", "/v1/revocations", {"key_sha256": compute_key_sha256(identity_file)})


def connect_as_relay(member, identity_file):
    return contextlib.closing(send_relay_hello(member.cluster, member.subscriber_port, "edge", identity_file))


def is_admitted(cluster, port, credentials):
    connection = send_hello(cluster, port, credentials)
    try:
        return not connection.receive_event().HasField("disconnect")
    except CONNECTION_ERRORS:
        return False
    finally:
        connection.close()


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


@pytest.mark.parametrize("removes_leader", [False, True])
def test_removed_member_is_disconnected_and_refused(cluster, removes_leader):
    leader = cluster.wait_for_leader()
    removed = next(member for member in cluster.members if (member is leader) == removes_leader)
    others = [member for member in cluster.members if member is not removed]
    Clustermapctl(cluster).run_command(f"member remove {removed.id} --yes")
    cluster.wait_for_leader(others)
    wait_for_peer_refusal(others, removed.directory / "identity.pem")

    epoch = create_daemons(cluster, [1])["epoch"]
    recovery = subprocess.run([BINARY_DIRECTORY / "clustermapd", "token", "recover", "--config", removed.config_file])
    assert recovery.returncode == 1 and removed.get_status()["epoch"] < epoch
    assert [item["subject"] for item in others[0].get("/v1/revocations").json["items"]] == [f"member-{removed.id}"]
    assert others[0].send_request("DELETE", f"/v1/revocations/member-{removed.id}").status == 422


def test_removed_relay_neither_reads_nor_serves_the_map_until_it_is_added_again(cluster):
    relay = cluster.add_relay("edge")
    relay.start()
    credentials = grant_client(cluster, "vm")
    wait_until(lambda: is_admitted(cluster, relay.port, credentials), "service by the relay")
    subscriber = send_hello(cluster, relay.port, credentials)
    with connect_as_relay(cluster.members[0], relay.directory / "identity.pem") as connection:
        connection.wait_for_event("heartbeat")
        cluster.apply_command({"type": "relay.remove", "name": "edge"})
        expect_close(connection)
    expect_close(subscriber)
    assert not is_admitted(cluster, relay.port, credentials)
    cluster.wait_for_convergence()
    for member in cluster.members:
        with connect_as_relay(member, relay.directory / "identity.pem") as connection:
            assert connection.receive_event().disconnect.code == "revoked"

    cluster.apply_command({"type": "relay.add", "name": "edge", "address": relay.address})
    wait_until(lambda: is_admitted(cluster, relay.port, credentials), "service by the relay")


def test_renewal_revokes_nothing_and_a_denied_key_is_refused_until_its_entry_is_removed(cluster):
    relay = cluster.add_relay("edge")
    leaked_file = copy_identity(relay)
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "relay-edge")
    tool = Clustermapctl(cluster)
    with connect_as_relay(cluster.members[0], leaked_file) as connection:
        connection.wait_for_event("heartbeat")
        tool.run_command(f"revocation add {leaked_file} --reason leaked --yes")
        expect_close(connection)
    with connect_as_relay(cluster.members[0], leaked_file) as connection:
        assert "deny list" in connection.receive_event().disconnect.message
    with connect_as_relay(cluster.members[0], relay.directory / "identity.pem") as connection:
        connection.wait_for_event("heartbeat")

    (item,) = tool.get_json("revocation list --consistency linearizable")["items"]
    assert (item["subject"], item["reason"]) == (compute_key_sha256(leaked_file), "leaked")
    tool.run_command(f"revocation remove {item['subject']} --yes")
    cluster.wait_for_convergence()
    with connect_as_relay(cluster.members[0], leaked_file) as connection:
        connection.wait_for_event("heartbeat")


def test_denial_that_would_lose_quorum_is_refused(cluster):
    leader = cluster.wait_for_leader()
    first, second = (member for member in cluster.members if member is not leader)
    first_file, second_file = copy_identity(first), copy_identity(second)
    wait_until(lambda: deny_key(leader, first_file).status == 200, "the first denial")
    for identity_file in (second_file, leader.directory / "identity.pem"):
        response = deny_key(leader, identity_file)
        assert (response.status, response.json["error"]["code"]) == (422, "would_lose_quorum")
    wait_for_peer_refusal([leader, second], first_file)
    wait_until(lambda: not first.get_status()["quorum"], "the isolation of the member with the denied key")

    renew_certificate(first)
    renew_certificate(second)
    cluster.wait_for_leader()
    wait_until(lambda: deny_key(leader, second_file).status == 200, "the second denial")
    create_daemons(cluster, [1])
    cluster.wait_for_convergence()


def test_local_deny_list_works_without_quorum(cluster):
    member, leaked, _ = cluster.members
    leaked_file = copy_identity(leaked)
    cluster.kill_nodes(cluster.members[1:])
    with ReplicaConnection(member, "REPLICA", leaked_file) as connection:
        connection.stream.receive_frame(60)
        output = cluster.run_program("certificate", "deny", "--dir", cluster.directory, leaked_file)
        expect_close(connection.stream)
    assert output.strip() == compute_key_sha256(leaked_file)
    wait_for_peer_refusal([member], leaked_file)

    leaked.start()
    with clustermap.Client(cluster.client_config_file, members=[leaked.address], timeout_s=1) as client:
        def is_denied():
            with pytest.raises(clustermap.UnavailableError) as failure:
                client.get_status()
            return "denied_keys.txt" in str(failure.value)

        wait_until(is_denied, "the REST client's refusal")


def copy_client_config(cluster, directory):
    shutil.copy(cluster.ca_file, directory)
    return shutil.copy(cluster.client_config_file, directory)


def test_subscriber_leaves_a_relay_that_is_on_its_local_deny_list(cluster, open_client, tmp_path):
    def is_connected_to_relay():
        return bool(subprocess.check_output(["ss", "-Htn", "state", "established", "dport", str(relay.port)]))

    relay = cluster.create_relay("edge")
    relay.start()
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": relay.address})
    wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
    cluster.wait_for_convergence()
    driver = open_client(config_file=copy_client_config(cluster, tmp_path))
    driver.call_method("wait_until_fresh")
    assert is_connected_to_relay()
    key_sha256 = compute_key_sha256(relay.directory / "identity.pem")
    (tmp_path / "denied_keys.txt").write_text(f"# Leaked.\r\n{key_sha256.upper()}\r\n")
    wait_until(lambda: not is_connected_to_relay(), "the end of the connection")
    driver.call_method("wait_for_epoch", epoch=create_daemons(cluster, [1])["epoch"])


@pytest.mark.parametrize("is_removed", [False, True])
def test_subscriber_answers_the_certificate_of_a_member_only_until_its_removal(cluster, open_client, is_removed):
    """The server is this test, because a real relay stops serving by itself."""
    member = cluster.members[2]
    if is_removed:
        Clustermapctl(cluster).run_command(f"member remove {member.id} --yes")
    open_client().call_method("wait_for_epoch", epoch=create_daemons(cluster, [1])["epoch"])
    cluster.kill_nodes()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(member.directory / "identity.pem")
    with socket.create_server(("127.0.0.1", member.subscriber_port)) as listener:
        listener.settimeout(60)
        with context.wrap_socket(listener.accept()[0], server_side=True) as connection:
            greeting = get_message_type("RelayEvent")(greeting={"protocol_version": 2})
            stream = FrameStream(connection)
            with pytest.raises(CONNECTION_ERRORS) if is_removed else contextlib.nullcontext():
                stream.send_frame(greeting.SerializeToString())
                assert b"vm" in stream.receive_frame(60)


def list_agent_connections(agent):
    """Returns the local and the remote address of each TCP connection."""
    lines = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True).splitlines()
    return {tuple(line.split()[2:4]) for line in lines if f"pid={agent.process.pid}," in line}


def test_agent_closes_the_connections_that_a_denied_key_authenticated(create_cluster):
    """The relay has a new certificate and keeps serving, so only the agent can close them."""
    cluster = create_cluster(member_count=1)
    relay = cluster.create_relay("edge")
    relay.start()
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": relay.address})
    with Host(cluster, "host1") as host:

        def list_relay_connections():
            return {addresses for addresses in list_agent_connections(host.agent) if addresses[1] == relay.address}

        reader = host.attach_client("vm-1")
        old_connections = wait_until(list_relay_connections, "the agent's connection to the relay")
        leaked_file = copy_identity(relay)
        cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "relay-edge")
        identity = (relay.directory / "identity.pem").read_text()
        wait_until(lambda: ssl.get_server_certificate(("127.0.0.1", relay.port)) in identity, "the new certificate")
        assert deny_key(cluster.members[0], leaked_file).status == 200
        wait_until(lambda: not old_connections & list_relay_connections(), "the end of the old connections", 20)
        host.attach_client("vm-2")

        wait_until(list_relay_connections, "a connection with the new certificate")
        epoch = cluster.apply_command({"type": "relay.remove", "name": "edge"})["epoch"]
        reader.wait_for_epoch(epoch)
        wait_until(lambda: not list_relay_connections(), "the end of the connections to the removed relay", 20)
        host.attach_client("vm-3")


def test_a_key_that_is_denied_during_a_hold_is_refused_by_every_relay_and_agent(create_cluster):
    """Both relays have new certificates and keep serving, so only their peers can refuse the leaked keys."""
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    relay, stopped_relay = cluster.add_relay("edge"), cluster.add_relay("stopped", rack="north")
    relay.start()
    with Host(cluster, "host1", "clustermapd-faults") as host, contextlib.ExitStack() as cleanup:

        def list_relay_connections():
            return {addresses for addresses in list_agent_connections(host.agent) if addresses[1] == relay.address}

        def connect_with_key(port, identity_file):
            return cleanup.enter_context(contextlib.closing(send_relay_hello(cluster, port, "stopped", identity_file)))

        reader = host.attach_client("vm", program="agent-reader-faults")
        wait_until(list_relay_connections, "the agent's connection to the relay")
        leaked_server_file, leaked_client_file = copy_identity(relay), copy_identity(stopped_relay)
        for node_name in ("relay-edge", "relay-stopped"):
            cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", node_name)
        identity = (relay.directory / "identity.pem").read_text()
        wait_until(lambda: ssl.get_server_certificate(("127.0.0.1", relay.port)) in identity, "the new certificate")
        old_connections = list_relay_connections()
        assert old_connections
        ports = [member.subscriber_port, relay.port]
        leaked_connections = [connect_with_key(port, leaked_client_file) for port in ports]
        for connection in leaked_connections:
            connection.wait_for_event("heartbeat")

        bad_epoch = create_pool(cluster, "unchecked.index.abort")
        wait_until(lambda: "feed_held" in [warning["code"] for warning in member.get_status()["health"]], "the hold")
        assert deny_key(member, leaked_client_file).status == 200
        for port, connection in zip(ports, leaked_connections):
            refusal = connect_with_key(port, leaked_client_file).receive_event()
            assert "deny list" in refusal.disconnect.message, refusal
            expect_close(connection)
            connect_with_key(port, stopped_relay.directory / "identity.pem").wait_for_event("heartbeat")
        assert deny_key(member, leaked_server_file).status == 200
        wait_until(lambda: not old_connections & list_relay_connections(), "the end of the old connections")
        assert reader.get_epoch() < bad_epoch
        reader.wait_for_epoch(delete_pool(cluster, "unchecked.index.abort"))


def test_denial_of_the_leaders_key_moves_the_leadership(cluster):
    leader = cluster.wait_for_leader()
    wait_until(lambda: all(list_key_hashes(leader).values()), "every member's key")
    Clustermapctl(cluster).run_command(f"revocation add {leader.directory}/identity.pem --yes")
    cluster.wait_for_leader(member for member in cluster.members if member is not leader)
    wait_for_warning(leader, "certificate_revoked")
    renew_certificate(leader)
    cluster.wait_for_leader()


@pytest.mark.parametrize("removes_leader", [False, True])
def test_member_acknowledges_its_own_removal(cluster, removes_leader):
    leader = cluster.wait_for_leader()
    removed = next(member for member in cluster.members if (member is leader) == removes_leader)
    Clustermapctl(cluster).run_command(f"member remove {removed.id} --yes --member {removed.address}")
    for file in (member.directory / "revocations.bin" for member in cluster.members if member is not removed):
        wait_until(lambda: f"member-{removed.id}".encode() in file.read_bytes(), f"the removal in {file}")


def test_revocations_survive_the_restore_of_an_older_backup(cluster):
    restored, other, removed = cluster.members
    relay = cluster.create_relay("edge")
    cluster.apply_command({"type": "relay.add", "name": "edge", "address": relay.address})
    backup_file = cluster.directory / "map.backup"
    cluster.wait_for_convergence()
    cluster.run_program("backup", "save", "--config", restored.config_file, backup_file)
    leaked_file = copy_identity(other)
    renew_certificate(other)
    tool = Clustermapctl(cluster)
    for arguments in [f"revocation add {leaked_file}", "relay remove edge", f"member remove {removed.id}"]:
        tool.run_command(f"{arguments} --yes")
    wait_until(lambda: b"member-3" in (restored.directory / "revocations.bin").read_bytes(), "the recorded removal")
    restore_cluster(cluster, "--file", backup_file, "--members", "1,2")

    subjects = {item["subject"] for item in other.get("/v1/revocations").json["items"]}
    assert subjects == {compute_key_sha256(leaked_file), "relay-edge", "member-3"}
    assert other.get("/v1/relays").json["items"] == []
    wait_for_peer_refusal([restored], leaked_file)
    wait_for_peer_refusal([restored, other], removed.directory / "identity.pem")


def test_first_frame_of_a_peer_is_limited(cluster):
    context = ssl.create_default_context(cafile=cluster.ca_file)
    context.load_cert_chain(cluster.members[1].directory / "identity.pem")
    tcp_socket = socket.create_connection(("127.0.0.1", cluster.members[0].port), timeout=60)
    with context.wrap_socket(tcp_socket, server_hostname="127.0.0.1") as connection, pytest.raises(OSError):
        connection.sendall((64 << 20).to_bytes(4, "little") + bytes(32 << 20))


def test_clients_that_know_only_the_old_ca_work_through_two_rotations(cluster):
    credentials = grant_client(cluster, "vm")
    relay = cluster.add_relay("edge")
    old_relay_file = copy_identity(relay)
    ballot = cluster.wait_for_leader().get_status()["ballot"]
    for daemon_id in (1, 2):
        cluster.run_program("ca", "rotate", "--dir", cluster.directory)
        for member in cluster.members:
            key_sha256 = compute_key_sha256(member.directory / "identity.pem")
            wait_until(lambda: list_key_hashes(member)[member.id] == key_sha256, "the new key")
        with connect_as_relay(cluster.members[0], relay.directory / "identity.pem") as connection:
            connection.wait_for_event("heartbeat")
        cluster.run_program("ca", "retire", "--dir", cluster.directory)
        create_daemons(cluster, [daemon_id])
        for member in cluster.members:
            wait_until(lambda: is_admitted(cluster, member.subscriber_port, credentials), "admission")
    assert cluster.wait_for_leader().get_status()["ballot"] == ballot
    assert cluster.ca_file.read_text().count("BEGIN CERTIFICATE") == 1

    with pytest.raises(CONNECTION_ERRORS), connect_as_relay(cluster.members[0], old_relay_file) as connection:
        connection.wait_for_event("heartbeat")
    cluster.kill_nodes()
    cluster.start()
