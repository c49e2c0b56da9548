"""Without quorum, committed epochs are still served, also to a reader that starts during the outage."""

from harness import wait_until
from harness.agents import Host
from harness.clocks import SteppedClock
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.tokens import hash_token

TOPOLOGY_AND_POOLS = 3


def check_map_is_served(reader, is_refused):
    wait_until(lambda: reader.get_epoch() > 0 or is_refused(), "a map or a refusal")
    check_promise(is_reached_within(lambda: reader.get_epoch() > 0, 3), "the new client gets no map")


@mark_known_issue("A21", "a member that starts without quorum has no majority's clocks")
def test_token_with_an_expiry_reads_from_a_member_that_restarts_without_quorum(create_cluster):
    cluster = create_cluster(member_count=3)
    member, token = cluster.members[0], "a" * 43
    fields = {"name": "monitor", "role": "reader", "token_sha256": hash_token(token), "ttl_seconds": 365 * 86400}
    cluster.apply_command({"type": "token.create"} | fields)
    cluster.wait_for_convergence()
    member.terminate()
    cluster.kill_nodes()
    member.start()
    wait_until(lambda: member.get("/v1/pools").status == 200, "a stale read with the admin token")
    is_served = is_reached_within(lambda: member.get("/v1/pools", token=token).status == 200, 3)
    assert is_served or member.get("/v1/pools", token=token).status == 503
    check_promise(is_served, "the read gets 503")


@mark_known_issue("A22", "a filtered agent has only the records of the clients that it has served")
def test_filtered_agent_serves_a_new_client_without_a_member(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        host.grant_client("new")
        host.attach_client("running", sections=TOPOLOGY_AND_POOLS)
        wait_until(lambda: "is_filtered=true" in host.agent.log_file.read_text(), "a filtered agent")
        cluster.kill_nodes()
        reader = host.start_reader(client_name="new", sections=TOPOLOGY_AND_POOLS)
        check_map_is_served(reader, lambda: "has not fetched the access records" in host.agent.log_file.read_text())


@mark_known_issue("A22", "only a member renews an agent's credential, which lasts 7 days")
def test_agent_serves_a_new_client_after_eight_days_without_a_member(create_cluster, tmp_path):
    cluster, clock = create_cluster(member_count=1), SteppedClock(tmp_path / "clock-step")
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        cluster.kill_nodes()
        clock.set_day(8)
        reader = host.start_reader(client_name="vm", command_prefix=clock.command_prefix)
        check_map_is_served(reader, lambda: reader.call_method("get_status")["error_count"] > 5)
