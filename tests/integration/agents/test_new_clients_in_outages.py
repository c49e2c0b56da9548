"""Without quorum, committed epochs are still served, also to a reader that starts during the outage."""

from harness import wait_until
from harness.agents import Host
from harness.clocks import SteppedClock
from harness.epochs import advance_epoch
from harness.known_issues import check_promise, is_reached_within, mark_known_issue
from harness.library import list_mark_copies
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


def run_direct_client(host, cache_directory):
    """Returns a reader once it has a new epoch, and its cache has a map."""
    reader = host.start_reader(client_name="vm", cache_directory=cache_directory)
    reader.wait_for_epoch(advance_epoch(host.cluster))
    wait_until((cache_directory / host.cluster.cluster_id / "snapshot").exists, "the cache's snapshot")
    return reader


def kill_reader(reader):
    reader.process.kill()
    reader.process.wait()


def check_cache_is_served(host, cache_directory):
    host.cluster.kill_nodes()
    reader = host.start_reader(client_name="vm", cache_directory=cache_directory)
    check_map_is_served(reader, lambda: reader.call_method("get_status")["error_count"] > 2)


@mark_known_issue("A22", "without the mark's copy, nothing bounds the epoch that the killed process has seen")
def test_killed_container_without_its_shared_memory_starts_from_its_cache(create_cluster, tmp_path):
    with Host(create_cluster(member_count=1), "host0") as host:
        host.agent.stop()
        host.grant_client("vm")
        kill_reader(run_direct_client(host, tmp_path / "cache"))
        (mark_copy,) = list_mark_copies(tmp_path)
        mark_copy.unlink()
        check_cache_is_served(host, tmp_path / "cache")


@mark_known_issue("S44", "the copy with the plain name counts as a lower bound for a cache that has no copy")
def test_container_starts_from_its_cache_beside_a_later_one_with_the_same_path(create_cluster, tmp_path):
    with Host(create_cluster(member_count=1), "host0") as host:
        host.agent.stop()
        host.grant_client("vm")
        # Renaming stands for the mounts of two containers that share /dev/shm.
        mount_path = tmp_path / "cache"
        first = run_direct_client(host, mount_path)
        first.process.communicate(timeout=60)
        assert first.process.returncode == 0
        mount_path.rename(tmp_path / "first")
        kill_reader(run_direct_client(host, mount_path))
        mount_path.rename(tmp_path / "second")
        (tmp_path / "first").rename(mount_path)
        check_cache_is_served(host, mount_path)
