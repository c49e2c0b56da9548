"""Version 2 of the subscriber protocol against the relays of a running cluster, frame by frame."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.epochs import advance_epoch
from harness.signed_hello import SignedConnection, add_agent
from harness.subscribers import create_daemon, encode_public_key, expect_event, grant_client, send_hello

POOLS_SECTION = 2


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=3) as shared_cluster:
        yield shared_cluster


@pytest.fixture
def connect(cluster):
    """Connects to member 1. With `private_key`, also sends a hello with `fields`."""
    with contextlib.ExitStack() as stack:

        def open_connection(private_key=None, source_host=None, identity_file=None, **fields):
            connection = SignedConnection(cluster, cluster.members[0].subscriber_port, source_host, identity_file)
            stack.callback(connection.close)
            if private_key:
                connection.send_request(signed_hello=connection.sign_hello(private_key, **fields))
            return connection

        yield open_connection


def get_cursor(cluster):
    epoch, epoch_hash = cluster.wait_for_convergence()
    return {"epoch": epoch, "hash": bytes.fromhex(epoch_hash)}


def get_metric(cluster, name):
    match = re.search(rf"^clustermap_{name} (\S+)", cluster.members[0].get("/metrics").body.decode(), re.MULTILINE)
    return float(match[1]) if match else 0


def list_sessions(cluster, query=""):
    return cluster.members[1].get(f"/v1/sessions{query}").json["items"]


def describe_daemon(credentials):
    identity = {"daemon_id": credentials.daemon_id, "public_key": credentials.get_public_key()}
    return identity | {"id": credentials.daemon_id, "instance_id": credentials.instance_id}


def wait_until_up(cluster, daemon_id, send_boot):
    def is_up():
        send_boot({"boot": {"addresses": [f"10.0.0.{daemon_id}:6800"]}})
        return cluster.members[0].get(f"/v1/daemons/{daemon_id}").json["item"]["up"]

    wait_until(is_up, f"the boot of daemon {daemon_id}")


def get_barrier(cluster, epoch, timeout_ms):
    return cluster.members[1].get(f"/v1/barrier?epoch={epoch}&timeout_ms={timeout_ms}").json


def test_signature_covers_the_tls_session_and_the_whole_hello(cluster, connect):
    key = grant_client(cluster, "signed").private_key
    first, second, third = connect(), connect(), connect()
    assert first.greeting.protocol_version == 2 and first.greeting.member_id == 1
    second.send_request(signed_hello=first.sign_hello(key, client_name="signed"))
    altered_hello = third.sign_hello(key, client_name="signed", instance_id="other")["hello"]
    third.send_request(signed_hello=third.sign_hello(key, client_name="signed") | {"hello": altered_hello})
    fourth = connect()
    fourth.send_request(signed_hello=fourth.sign_hello(key, client_name="signed") | {"signature": b""})
    for connection in (second, third, fourth):
        assert expect_event(connection, "disconnect").code == "unauthenticated"
    first.send_request(signed_hello=first.sign_hello(key, client_name="signed"))
    expect_event(first, "heartbeat")


def test_confirmations_name_an_epoch_and_its_age(cluster, connect):
    connection = connect(grant_client(cluster, "confirmed").private_key, client_name="confirmed", nonce=5)
    confirmation = connection.wait_for_event("confirmation")
    assert (confirmation.nonce, confirmation.HasField("age_us"), confirmation.age_us) == (5, True, 0)
    for nonce in range(6, 16):
        epoch = advance_epoch(cluster)
        connection.send_request(confirmation_request={"nonce": nonce, "barrier": True})
        confirmation = connection.wait_for_event("confirmation")
        assert (confirmation.nonce, confirmation.age_us) == (nonce, 0) and confirmation.epoch >= epoch
    cursor = get_cursor(cluster)
    connection.send_request(confirmation_request={"nonce": 99})
    confirmation = connection.wait_for_event("confirmation")
    assert (confirmation.nonce, confirmation.epoch, confirmation.hash) == (99, cursor["epoch"], cursor["hash"])
    assert confirmation.HasField("age_us")


def test_standby_gets_rare_announcements_until_it_starts_the_feed(cluster, connect):
    key = grant_client(cluster, "standby").private_key
    cursor = get_cursor(cluster)
    start_time = time.monotonic()
    connection = connect(key, client_name="standby", standby=True)
    epochs = [advance_epoch(cluster) for _ in range(50)]
    heartbeat_count = 1
    while expect_event(connection, "heartbeat").epoch < epochs[-1]:
        heartbeat_count += 1
    assert heartbeat_count <= 3 + (time.monotonic() - start_time) / 0.1
    assert not list_sessions(cluster, "?client=standby")
    connection.send_request(start_feed=cursor)
    assert [expect_event(connection, "delta").epoch for _ in epochs] == epochs
    assert len(list_sessions(cluster, "?client=standby")) == 1


def test_agent_outlives_an_address_fence_and_ends_with_its_record(cluster, connect):
    key = add_agent(cluster, "fenced-host")
    assert expect_event(connect(key, agent_host="other-host"), "disconnect").code == "unauthenticated"
    agent = connect(key, "127.7.7.7", agent_host="fenced-host", **get_cursor(cluster))
    admission = expect_event(agent, "agent_admission")
    assert admission.observed_address == "127.7.7.7" and admission.agent_credential
    fence_epoch = cluster.apply_command({"type": "blocklist.add", "address": "127.7.7.7"})["epoch"]
    assert expect_event(agent, "delta").epoch == fence_epoch
    standby = connect(key, "127.7.7.7", agent_host="fenced-host", standby=True)
    standby.wait_for_event("heartbeat")
    removal_epoch = cluster.apply_command({"type": "agent.remove", "host": "fenced-host"})["epoch"]
    for connection in (agent, standby):
        disconnect = expect_event(connection, "disconnect")
        assert (disconnect.code, disconnect.epoch) == ("revoked", removal_epoch)


def test_sessions_and_metrics_of_an_agent_are_aggregated(cluster, connect):
    agent = connect(add_agent(cluster, "vm-host"), agent_host="vm-host")
    agent.wait_for_event("heartbeat")
    attached = [{"id": index, "client_name": "attached", "instance_id": f"boot{index}"} for index in range(300)]
    attached[1]["address"] = "10.1.2.3"
    agent.send_request(report={"attached": attached, "detached": range(2, 300), "metrics": {"agent_readers": 2}})
    sessions = wait_until(lambda: list_sessions(cluster, "?client=attached"), "the attached sessions")
    assert [(entry["instance_id"], entry["address"], entry["agent"]) for entry in sessions] == [
        ("boot0", "127.0.0.1", "vm-host"),
        ("boot1", "10.1.2.3", "vm-host"),
    ]
    wait_until(lambda: get_metric(cluster, "agent_readers") == 2, "the agent's metric")
    assert get_metric(cluster, "relay_attached_subscribers") == 2
    agent.send_request(report={"metrics": {"relay_subscribers": 1e9}})
    assert agent.wait_for_event("disconnect").code == "malformed"
    assert not list_sessions(cluster, "?client=attached")


def test_agent_may_report_a_limited_number_of_subscribers(cluster, connect):
    agent = connect(add_agent(cluster, "full-host"), agent_host="full-host")
    agent.wait_for_event("heartbeat")
    for first_id in range(0, 5000, 1000):
        attached = [{"id": first_id + index, "client_name": "many", "instance_id": "boot"} for index in range(1000)]
        agent.send_request(report={"attached": attached})
    assert agent.wait_for_event("disconnect").code == "overloaded"


def test_only_agents_and_relays_may_report(cluster, connect):
    connection = connect(grant_client(cluster, "reporter").private_key, client_name="reporter")
    connection.wait_for_event("heartbeat")
    connection.send_request(report={"detached": [1]})
    assert connection.wait_for_event("disconnect").code == "forbidden"


def test_agent_speaks_only_for_the_daemons_of_its_host(cluster, connect):
    own_daemon, other_daemon = create_daemon(cluster, 1), create_daemon(cluster, 2)
    agents = {host: connect(add_agent(cluster, host), agent_host=host) for host in ("host1", "host2")}
    for agent in agents.values():
        agent.wait_for_event("heartbeat")
    agent = agents["host1"]
    agent.send_request(report={"attached": [describe_daemon(own_daemon), describe_daemon(other_daemon)]})
    wait_until_up(
        cluster, 1, lambda boot: agent.send_request(report={"notices": [{"id": id, "notice": boot} for id in (2, 1)]})
    )
    assert not cluster.members[0].get("/v1/daemons/2").json["item"]["up"]
    assert [entry["daemon_id"] for entry in list_sessions(cluster) if "daemon_id" in entry] == [1]

    other_agent = agents["host2"]
    other_agent.send_request(report={"attached": [describe_daemon(other_daemon)]})
    wait_until_up(cluster, 2, lambda boot: other_agent.send_request(report={"notices": [{"id": 2, "notice": boot}]}))
    epoch = advance_epoch(cluster)
    with ThreadPoolExecutor() as pool:
        barrier = pool.submit(get_barrier, cluster, epoch, 3000)
        while agent.wait_for_event("barrier_epoch") < epoch:
            pass
        agent.send_request(report={"held_epochs": [{"id": id, "epoch": epoch} for id in (1, 2)]})
        assert barrier.result()["pending_daemons"] == [2]

    # Daemon 2 may still be running when it is marked down.
    cluster.apply_command({"type": "daemon.mark_down", "id": 2, "force": True})
    barrier = get_barrier(cluster, epoch, 10_000)
    assert (barrier["reached"], barrier["unconfirmed_down_daemons"]) == (True, [2])


def test_grant_restricts_the_sections_of_the_feed_and_of_past_epochs(cluster, connect):
    credentials = grant_client(cluster, "restricted")
    unrestricted = connect(credentials.private_key, client_name="restricted")
    unrestricted.wait_for_event("heartbeat")
    grant = {"type": "client.grant", "name": "restricted", "public_keys": [encode_public_key(credentials)], "pools": {}}
    epoch = cluster.apply_command(grant | {"sections": ["pools"]})["epoch"]
    for connection in (unrestricted, connect(credentials.private_key, client_name="restricted", sections=3)):
        disconnect = connection.wait_for_event("disconnect")
        assert (disconnect.code, disconnect.permitted_sections) == ("forbidden", POOLS_SECTION)
    options = {"sections": POOLS_SECTION, **get_cursor(cluster)}
    connection = connect(credentials.private_key, client_name="restricted", **options)
    expect_event(connection, "heartbeat")
    connection.send_request(get_past_epoch=epoch)
    delta = expect_event(connection, "past_epoch").delta
    assert (delta.epoch, list(delta.writes), len(delta.omitted_digests)) == (epoch, [], 2)


def test_relay_identity_needs_its_certificate(cluster, connect):
    identity_file = cluster.add_relay("rack1").directory / "identity.pem"
    key = os.urandom(32)
    for options in ({"relay_name": "rack1"}, {"relay_name": "rack2", "identity_file": identity_file}):
        assert expect_event(connect(key, **options), "disconnect").code == "unauthenticated"
    assert connect(key, relay_name="rack1", identity_file=identity_file).wait_for_event("feed_path").member_id == 1


@pytest.mark.parametrize("epoch_offset", [10**9, 0])
def test_daemon_of_another_history_is_stale_uncounted_and_critical(create_cluster, epoch_offset):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    daemon = create_daemon(cluster, 1)
    with contextlib.closing(send_hello(cluster, member.subscriber_port, daemon)) as connection:
        expect_event(connection, "heartbeat")
        wait_until_up(cluster, 1, lambda boot: connection.send_request(notice=boot))
    epoch = advance_epoch(cluster)
    cursor = {"epoch": get_cursor(cluster)["epoch"] + epoch_offset, "hash": os.urandom(32)}
    with contextlib.closing(send_hello(cluster, member.subscriber_port, daemon, **cursor)) as connection:
        if epoch_offset:
            expect_event(connection, "heartbeat")
            assert connection.request_confirmation().epoch < cursor["epoch"]
        else:
            assert connection.receive_event().disconnect.code == "hash_mismatch"
        connection.send_request(held_epoch=cursor["epoch"])
        assert member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=500").json["pending_daemons"] == [1]

        def find_warning():
            warnings = cluster.members[1].get("/v1/health").json["warnings"]
            return next((warning for warning in warnings if warning["code"] == "subscriber_diverged"), None)

        warning = wait_until(find_warning, "the warning subscriber_diverged")
        assert warning["severity"] == "critical" and "daemon 1" in warning["message"]
