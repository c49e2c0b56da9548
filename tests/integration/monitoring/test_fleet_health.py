"""Health about relays and agents, and the cause that a stale subscriber gives."""

import contextlib
import signal

import pytest

from clustermap.subscriber import Subscriber
from harness import wait_until
from harness.agents import Agent, Host
from harness.signed_hello import SignedConnection, add_agent, hash_name
from harness.subscribers import expect_event, grant_client, send_hello

FLEET_CODES = {"agents_unavailable", "certificate_expiring", "relay_stale", "relay_unreachable"}


def list_fleet_messages(member):
    return [item["message"] for item in member.get("/v1/health").json["warnings"] if item["code"] in FLEET_CODES]


def wait_for_messages(cluster, expected_messages, before_poll=lambda: None):
    def are_shown_everywhere():
        before_poll()
        return all(list_fleet_messages(member) == expected_messages for member in cluster.members)

    wait_until(are_shown_everywhere, f"{expected_messages} on every member")


def test_failed_relays_and_agents_are_named_at_any_depth(create_cluster):
    cluster = create_cluster(member_count=3)
    top = cluster.add_relay("top")
    middle = cluster.add_relay("middle", "--upstream", top.address)
    leaf = cluster.add_relay("leaf", "--upstream", middle.address)
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "relay-leaf", "--days", "5")
    expiry = "the certificate of relay leaf expires in 4 days"
    for relay in (top, middle, leaf):
        relay.start()
    with contextlib.ExitStack() as stack:
        agents = [stack.enter_context(Agent(cluster, f"host{index}")) for index in range(8)]
        for agent in agents:
            agent.add_to_map()
        for agent in agents[1:]:
            agent.start()
        wait_for_messages(cluster, ["1 of 8 agents are not connected, silent or stale: host0", expiry])

        client = grant_client(cluster, "vm")
        with contextlib.closing(send_hello(cluster, leaf.port, client)) as connection:
            expect_event(connection, "heartbeat")
            sessions = wait_until(lambda: cluster.members[1].get("/v1/sessions?client=vm").json["items"], "the session")
            assert sessions[0]["relay"] == "leaf"

        agents[0].start()
        agents[3].send_signal(signal.SIGSTOP)
        agents[5].stop(signal.SIGKILL)
        leaf.send_signal(signal.SIGSTOP)
        failures = ["2 of 8 agents are not connected, silent or stale: host3, host5"]
        wait_for_messages(cluster, [*failures, "relay leaf is not connected or is silent"])

        agents[3].send_signal(signal.SIGCONT)
        cluster.apply_command({"type": "agent.remove", "host": "host5"})
        leaf.send_signal(signal.SIGCONT)
        wait_for_messages(cluster, [expiry])


def test_stale_relay_and_stale_agent_are_named_among_22000_listed_agents(create_cluster):
    cluster = create_cluster(member_count=1)
    parent = cluster.add_relay("parent", "--upstream", f"127.0.0.1:{cluster.members[0].subscriber_port}")
    child = cluster.add_relay("child", "--upstream", parent.address)
    keys = {host: add_agent(cluster, host) for host in ("absent", "first", "last", "stale")}
    hashes = [hash_name("first"), *range(1, 22_000), hash_name("last")]
    status = {
        "relays": [{"name_hash": hash_name("child"), "stale": True, "certificate_day_count": 100}],
    }
    parent.start()

    def connect_child():
        connection = SignedConnection(cluster, parent.port, None, child.directory / "identity.pem")
        connection.send_request(signed_hello=connection.sign_hello(bytes(32), relay_name="child"))
        return connection if connection.receive_event().HasField("heartbeat") else connection.close()

    with (
        contextlib.closing(wait_until(connect_child, "the admission of the child")) as connection,
        contextlib.closing(SignedConnection(cluster, cluster.members[0].subscriber_port)) as agent,
    ):
        agent.send_request(signed_hello=agent.sign_hello(keys["stale"], agent_host="stale"))
        agent.wait_for_event("heartbeat")
        for start in range(0, len(hashes), 5000):
            connection.send_request(report={"agent_hashes": hashes[start:][:5000]})
        connection.send_request(report={"ends_agent_list": True})

        def send_reports():
            connection.send_request(report={"fleet_status": status})
            agent.send_request(report={"metrics": {"agent_stale": 1}})

        agent_message = "2 of 4 agents are not connected, silent or stale: absent, stale"
        wait_for_messages(cluster, [agent_message, "relay child is connected, but stale"], send_reports)


def test_stale_subscribers_name_their_relay_or_agent_and_health_only_the_quorum(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    cluster.add_relay("stopped")
    with Host(cluster, "host") as host:
        attached = host.attach_client("vm")
        direct = host.start_reader(client_name="vm", instance_id="direct", socket_path=tmp_path / "absent.sock")
        direct.wait_for_status(is_stale=False, error_message="")
        wait_for_messages(cluster, ["relay stopped is not connected or is silent"])
        survivor = cluster.members[0]
        relay_address = f"127.0.0.1:{survivor.subscriber_port}"
        cluster.kill_nodes(cluster.members[1:])
        for reader, source, cause in (
            (attached, f"agent {host.agent.socket_path}", "the agent has no relay with quorum, or it is slow"),
            (direct, f"relay {relay_address}", "the relay has no quorum, or it or the network is slow"),
        ):
            message = f"{source}: no epoch was confirmed in the last 3 s; {cause}"
            reader.wait_for_status(is_connected=True, is_stale=True, error="ok", error_message=message)
        wait_until(lambda: not list_fleet_messages(survivor), "no warning about relays without quorum")
        wait_until(lambda: cluster.sum_metric("agent_stale") == 1, "the report of the stale agent")
        cluster.members[1].start()
        for reader in (attached, direct):
            reader.wait_for_status(is_stale=False, error_message="")
        wait_until(lambda: cluster.sum_metric("agent_stale") == 0, "the withdrawal of that report")


def test_timeout_of_a_stale_python_subscriber_names_its_relay(create_cluster):
    cluster = create_cluster(member_count=3)
    credentials = grant_client(cluster, "vm")
    epoch, _ = cluster.wait_for_convergence()
    port = cluster.members[0].subscriber_port
    with Subscriber(cluster.client_config_file, credentials, addresses=[("127.0.0.1", port)]) as subscriber:
        subscriber.wait_for_epoch(epoch)
        cluster.kill_nodes(cluster.members[1:])

        def is_cause_given():
            with pytest.raises(TimeoutError) as failure:
                subscriber.wait_for_epoch(epoch + 1000, 0.2)
            return f"(relay 127.0.0.1:{port}: no epoch was confirmed" in str(failure.value)

        wait_until(is_cause_given, "the cause in the timeout")
