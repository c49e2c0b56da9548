"""Snapshots over slow links."""

import base64
import contextlib
import os
import shutil
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.load import CommandSender
from harness.known_issues import is_reached_within
from harness.replica_connection import list_warning_codes
from harness.subscribers import grant_client
from harness.tokens import hash_token
from harness.upgrades import replace_program
from integration.consensus.support import (
    download_from_second_sender,
    make_attribute_command,
    send_batch,
    set_attributes,
    start_behind_links,
)


def create_lagging_cluster(create_cluster, is_upgrade_pending=False):
    """Returns a cluster of which only member 2 runs, and the answers to the batches that member 1 has missed."""
    cluster = create_cluster(member_count=3, settings={"replica": {"retained_log_bytes": 2000}})
    lagging, current = cluster.members[:2]
    if is_upgrade_pending:
        for member in cluster.members:
            replace_program(member, "clustermapd-next")
    cluster.wait_for_convergence()
    lagging.terminate()

    # The history has 45 MB, which take about a minute at 300 kB/s even if compressed.
    answers = [send_batch(cluster, number) for number in range(150)]
    cluster.wait_for_convergence(cluster.members[1:])
    cluster.kill_nodes()
    current.start()
    # After a failed connection through the link, member 1 would try the address in the log.
    wait_until(lambda: socket.create_connection(("127.0.0.1", current.port)), "the peer port of member 2").close()
    return cluster, answers


def test_restarted_majority_writes_over_a_link_that_needs_seconds_for_the_map(create_cluster):
    cluster, _ = create_lagging_cluster(create_cluster)
    command = make_attribute_command("after", "restart")
    with contextlib.ExitStack() as stack:
        start_behind_links(cluster, stack, 30_000)
        assert is_reached_within(lambda: cluster.members[1].send_command(command).status == 200, 30)
        assert "history_incomplete" in list_warning_codes(cluster.members[0])


@pytest.mark.parametrize("is_upgrade_pending", [False, True])
def test_restarted_majority_writes_before_its_lagging_member_has_the_history(create_cluster, is_upgrade_pending):
    cluster, answers = create_lagging_cluster(create_cluster, is_upgrade_pending)
    lagging, current = cluster.members[:2]
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 300_000)
        set_attributes(cluster, {"after": "restart"}, "after-restart")
        assert send_batch(cluster, 100)["log_index"] == answers[100]["log_index"]
        assert "history_incomplete" in list_warning_codes(lagging)
        assert ("upgrade_pending" in list_warning_codes(lagging)) == is_upgrade_pending
        paths = [f"/v1/epochs/{answers[140]['epoch']}", "/v1/commands?limit=3"]
        assert [lagging.get(path).status for path in paths] == [503, 503]
        deferred_paths = [f"/v1/barrier?epoch={answers[140]['epoch']}", "/v1/epochs?limit=20"]
        assert [lagging.get(path).json.get("error", {}).get("code") for path in deferred_paths] == ["recovering"] * 2
        assert lagging.get("/v1/barrier?epoch=0").status == 200

        for link in links:
            link.bytes_per_second = None
        wait_until(lambda: "history_incomplete" not in list_warning_codes(lagging), "the download of the history")
        cluster.wait_for_convergence()
        assert lagging.get(paths[0]).json["changes"] == current.get(paths[0]).json["changes"]

        def get_full_page(member):
            """A slow read ends its page early."""
            items = member.get(paths[1]).json["items"]
            return items if len(items) == 3 else None

        pages = [wait_until(lambda: get_full_page(member), "a page of three results") for member in (lagging, current)]
        assert pages[0] == pages[1]
        assert [lagging.get(path).status for path in deferred_paths] == [200, 200]


def test_member_without_old_results_gives_a_retry_no_final_refusal(create_cluster):
    settings = {"retained_log_bytes": 2000, "max_unresolved_commands": 16}
    cluster = create_cluster(member_count=3, settings={"replica": settings})
    lagging, current = cluster.members[:2]
    for name in ("first", "second"):
        cluster.apply_command({"type": "pool.create", "name": name, "pg_count": 1, "size": 3})
    token_fields = {"name": "scoped", "role": "orchestrator", "pools": ["first"], "token_sha256": hash_token("secret")}
    cluster.apply_command({"type": "token.create"} | token_fields)
    grant_client(cluster, "vm", {"first": "rw"})
    cluster.wait_for_convergence()
    lagging.terminate()

    def send_revocation(member):
        return member.send_command({"type": "client.revoke", "name": "vm"}, token="secret", request_id="revoke-vm")

    def append_results(key):
        with CommandSender(cluster, 1, cluster.admin_token) as sender:
            for index in range(1500):
                sender.resolve_command(make_attribute_command(key, str(index)))

    wait_until(lambda: send_revocation(current).status == 200, "the revocation")
    # The dry run of a retry now finds the client outside the token's scope.
    grant_client(cluster, "vm", {"second": "rw"})
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(append_results, "abcdefgh"))
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 100_000)
        wait_until(lambda: "history_incomplete" in list_warning_codes(lagging), "the installation of the snapshot")

        def find_refusal_with_quorum():
            response = send_revocation(lagging)
            return response if "outside" in response.json["error"]["message"] else None

        response = wait_until(find_refusal_with_quorum, "a dry run of the retry")
        assert (response.status, response.json["error"]["code"]) == (503, "recovering"), response.body
        assert response.json["error"]["retryable"]
        for link in links:
            link.bytes_per_second = None
        wait_until(lambda: "history_incomplete" not in list_warning_codes(lagging), "the download of the history")
        assert send_revocation(lagging).json == send_revocation(current).json


def test_snapshot_finishes_on_a_link_that_needs_seconds_for_each_megabyte(create_cluster):
    retention = {"retained_log_bytes": 2000, "retained_epochs": 1, "retained_command_bytes": 1000}
    cluster = create_cluster(member_count=3, settings={"replica": retention})
    member = cluster.members[0]
    member.terminate()
    shutil.rmtree(member.data_directory)
    for pool_index in range(5):
        commands = [{"type": "pool.create", "name": f"pool-{pool_index}", "pg_count": 1, "size": 3}]
        for index in range(200):
            value = base64.b64encode(os.urandom(3000)).decode()
            commands.append(make_attribute_command(f"key-{index}", value, f"pool:pool-{pool_index}"))
        epoch = cluster.apply_command({"type": "batch", "commands": commands})["epoch"]

    def is_history_trimmed():
        cluster.apply_command(make_attribute_command("counter", os.urandom(500).hex()))
        return all(peer.get(f"/v1/epochs/{epoch}").status == 410 for peer in cluster.members[1:])

    wait_until(is_history_trimmed, "the trimming of the history")
    with contextlib.ExitStack() as stack:
        links = start_behind_links(cluster, stack, 500_000)
        cluster.wait_for_convergence()
        assert sum(link.forwarded_bytes for link in links) >= 5 * 200 * 3000, "the snapshot bypassed the links"


def test_empty_member_continues_its_download_from_another_sender(create_cluster):
    download_from_second_sender(create_cluster(settings={"replica": {"retained_log_bytes": 2000}}), "clustermapd")
