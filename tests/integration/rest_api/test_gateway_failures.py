"""The gateway while quorum, its replica or its workers are unavailable."""

import contextlib
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness import wait_until
from harness.agents import Host
from harness.subscribers import grant_client, send_hello
from harness.tokens import create_token

COMMAND = {"type": "blocklist.add", "address": "192.0.2.1"}


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=3)


def test_without_quorum_writes_are_refused_and_reads_are_stale(cluster):
    member = cluster.members[0]
    result = cluster.apply_command(COMMAND)
    epoch = result["epoch"]
    assert member.get(f"/v1/blocklist?min_epoch={epoch}").status == 200
    cluster.kill_nodes(cluster.members[1:])
    wait_until(lambda: member.get("/readyz").status == 503, "loss of quorum")

    response = member.send_command(COMMAND, request_id="refused")
    assert (response.status, response.json["status"], response.json["error"]["code"]) == (503, "refused", "no_quorum")
    assert member.send_command(COMMAND, request_id=result["request_id"]).json == result
    for target in ("/v1/blocklist", "/v1/status", f"/v1/epochs/{epoch}", "/v1/commands", "/v1/upgrade"):
        read = member.get(target).json
        assert (read["epoch"], read["stale"]) == (epoch, True)
        assert member.get(f"{target}?consistency=linearizable").status == 503
    assert member.get(f"/v1/barrier?epoch={epoch}").status == 503
    assert member.get("/v1/blocklist", token="wrong").json["error"]["code"] == "no_quorum"
    assert member.get("/livez", token="").status == 200
    assert b"\nclustermap_quorum 0\n" in member.get("/metrics", token="").body

    cluster.start()
    assert member.get("/v1/commands/refused").status == 404


def test_nodes_without_quorum_do_not_deny_a_credential_of_a_later_epoch(cluster):
    lagging, *others = cluster.members
    with Host(cluster, "host0") as host:
        host.attach_client("witness")
        assert lagging.get("/v1/flags?consistency=linearizable").status == 200
        host.agent.stop()
        lagging.terminate()
        cluster.wait_for_leader()
        token, credentials = create_token(cluster, "later", "reader"), grant_client(cluster, "direct")
        host.grant_client("attached")
        cluster.kill_nodes(others)
        lagging.start()
        wait_until(lambda: lagging.get("/v1/flags").status == 200, "a stale read")

        error = lagging.get("/v1/flags", token=token).json["error"]
        assert (error["code"], error["retryable"]) == ("no_quorum", True)
        with contextlib.closing(send_hello(cluster, lagging.subscriber_port, credentials)) as connection:
            assert connection.receive_event().disconnect.code == "unavailable"
        host.agent.start()
        client = host.start_reader(client_name="attached")

        def count_refusals():
            assert not client.call_method("get_status")["is_denied"]
            return host.agent.log_file.read_text().count("the agent's map is stale")

        wait_until(lambda: count_refusals() >= 2, "two refusals by the agent")

        cluster.start()
        client.wait_until_attached()
        wait_until(lambda: lagging.get("/v1/flags", token=token).status == 200, "a read with the token")


def test_a_restarted_minority_refuses_writes_and_serves_stale_reads(create_cluster):
    cluster = create_cluster()
    cluster.apply_command(COMMAND)
    epoch, epoch_hash = cluster.wait_for_convergence()
    survivors = cluster.members[:2]
    cluster.kill_nodes(cluster.members[2:])
    wait_until(lambda: all(member.get("/readyz").status == 503 for member in survivors), "loss of quorum")
    cluster.kill_nodes(survivors)
    for member in survivors:
        member.start()
    for member in survivors:
        wait_until(lambda: member.get("/v1/blocklist").status == 200, "a read after the restart")
        read = member.get("/v1/blocklist").json
        assert (read["epoch"], read["hash"], read["stale"], len(read["items"])) == (epoch, epoch_hash, True, 1)
        answer = member.send_command(COMMAND, request_id="refused").json
        assert (answer["status"], answer["error"]["code"]) == ("refused", "no_quorum")
    cluster.start()
    assert cluster.wait_for_convergence() == (epoch, epoch_hash)
    assert survivors[0].get("/v1/commands/refused").status == 404


def test_an_added_member_has_the_log_index_as_its_version(cluster):
    member = cluster.create_member()
    fields = {"id": member.id, "address": f"127.0.0.1:{member.https_port - 1}"}
    member.start()
    answer = cluster.members[0].send_request("POST", "/v1/members", fields).json
    defaults = {"site": None, "leader_priority": 1, "version": answer["log_index"]}
    assert cluster.members[0].get("/v1/members").json["items"][-1] == fields | defaults


def test_a_request_that_runs_for_10_seconds_times_out_and_causes_no_fault(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=3)
    member = cluster.members[0]
    assert member.send_command(COMMAND).status == 200
    process_ids = member.find_process_ids("worker")
    body = COMMAND | {"inject": {"kind": "infinite_loop", "stage": "dry_run"}}

    def signal_workers(*signal_numbers):
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                for signal_number in signal_numbers:
                    os.kill(process_id, signal_number)

    signal_workers(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        request = executor.submit(member.send_request, "POST", "/v1/commands?dry_run=true", body, timeout_s=60)
        while wait([request], 0.25).not_done:
            # A worker that consumes any CPU time is not replaced as stalled.
            signal_workers(signal.SIGCONT, signal.SIGSTOP)
    signal_workers(signal.SIGCONT)
    assert (request.result().status, request.result().json["error"]["code"]) == (503, "worker_timeout")
    assert member.send_command(COMMAND).status == 200
    assert member.get("/v1/faults").json["items"] == []


def test_a_member_without_records_serves_only_its_status(create_cluster):
    member = create_cluster(member_count=3, start=False).members[0]
    member.start()
    status = wait_until(member.get_status, "the gateway")
    assert (status["quorum"], status["epoch"], status["stale"]) == (False, 0, True)
    wait_until(lambda: "a new cluster needs all" in str(member.get_status()["health"]), "the remedy")
    assert member.get("/v1/pools").json["error"]["code"] == "recovering"
    assert member.send_command(COMMAND).json["error"]["code"] == "no_quorum"


def test_a_stopped_replica_leaves_no_request_unanswered(cluster):
    member = cluster.members[0]
    [replica_id] = member.find_process_ids("replica")
    os.kill(replica_id, signal.SIGSTOP)
    response = member.send_command(COMMAND, request_id="interrupted")
    assert (response.status, response.json["status"]) in ((504, "unknown"), (503, "refused"))
    assert member.get("/v1/blocklist").json["stale"]
    assert "no_quorum" in [warning["code"] for warning in member.get_status()["health"]]

    os.kill(replica_id, signal.SIGKILL)
    cluster.apply_command(COMMAND, request_id="interrupted")
    wait_until(lambda: member.get_status()["restart_counts"]["replica"] == 1, "the restart count")


def test_a_stopped_worker_is_replaced_and_causes_no_fault(cluster):
    member = cluster.members[0]
    assert member.send_command(COMMAND).status == 200
    for process_id in member.find_process_ids("worker"):
        os.kill(process_id, signal.SIGSTOP)
    assert member.send_command(COMMAND).status == 200
    assert member.get("/v1/faults").json["items"] == []
    assert member.get_status()["restart_counts"]["worker"] > 0


def test_a_clean_stop_does_not_wait_for_long_polls_or_handshakes(cluster):
    member = cluster.members[0]
    [gateway_id] = member.find_process_ids("gateway")
    with socket.create_connection(("127.0.0.1", member.https_port)) as connection, ThreadPoolExecutor() as executor:
        connection.sendall(b"\x16\x03")
        poll = executor.submit(member.get, "/v1/epochs?since=100&wait_ms=60000", timeout_s=120)
        wait_until(lambda: b"\nclustermap_http_connections 3\n" in member.get("/metrics").body, "the connections")
        os.kill(gateway_id, signal.SIGTERM)
        assert isinstance(poll.exception(), OSError)
    wait_until(lambda: member.get_status()["restart_counts"]["gateway"] == 1, "the restart")
    assert "role=gateway exit_status=0" in member.log_file.read_text()


def test_a_leader_transfer_fails_no_command(cluster):
    leader = cluster.wait_for_leader()
    successor = cluster.members[leader.id % 3]
    with ThreadPoolExecutor(4) as executor:
        responses = executor.map(lambda index: cluster.members[index % 3].send_command(COMMAND), range(200))
        assert leader.send_request("POST", "/v1/leader/transfer", {"member_id": successor.id}).status == 200
        assert [response.body for response in responses if response.status != 200] == []
    wait_until(lambda: cluster.wait_for_leader() is successor, "the new leader")


def test_the_status_reflects_an_acknowledged_membership_change(create_cluster):
    cluster = create_cluster()
    for member_id in (5, 4):
        target = f"/v1/members/{member_id}"
        wait_until(lambda: cluster.members[0].send_request("DELETE", target).status == 200, "the removal")
        for member in cluster.members[:3]:
            status = member.get_status()
            assert status["stale"] or [entry["id"] for entry in status["members"]] == list(range(1, member_id))
