"""Commands, authentication, history and faults through the REST API."""

import datetime
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.subscribers import boot_daemon, create_daemon, grant_client, send_hello
from harness.tokens import create_token, hash_token


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster("clustermapd-faults", member_count=3) as running_cluster:
        yield running_cluster


@pytest.fixture
def member(cluster):
    return cluster.members[0]


def make_pool_command(name, **fields):
    return {"type": "pool.create", "name": name, "pg_count": 8, "size": 3} | fields


def assert_refused(response, status, code):
    assert (response.status, response.json["status"], response.json["error"]["code"]) == (status, "refused", code)
    assert "request_id" in response.json


def receive_until(connection, kind):
    while not (event := connection.receive_event()).HasField(kind):
        pass
    return event


def test_every_member_reads_an_acknowledged_write(cluster):
    for index in range(9):
        answer = cluster.members[index % 3].send_command(make_pool_command(f"read{index}")).json
        reader = cluster.members[index // 3]
        read = reader.get(f"/v1/pools/read{index}?consistency=linearizable&min_epoch={answer['epoch']}").json
        assert (read["item"]["version"], read["stale"]) == (answer["log_index"], False)
        assert read["hash"] == reader.get(f"/v1/epochs/{read['epoch']}").json["hash"]


def test_a_read_names_the_epoch_that_it_was_served_from(cluster, member):
    cluster.apply_command(make_pool_command("racing"))
    updates = [{"type": "pool.update", "name": "racing", "quota_bytes": quota} for quota in range(1, 100)]
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(lambda: [member.send_command(update).json["epoch"] for update in updates])
        reads = list(executor.map(lambda _: member.get("/v1/pools/racing").json, range(300)))
    for read in reads:
        assert read["item"]["quota_bytes"] == sum(epoch <= read["epoch"] for epoch in writer.result())


def test_a_retry_returns_the_recorded_result(cluster, member):
    command = make_pool_command("retried")
    answer = member.send_command(command, request_id="a/b c").json
    assert cluster.members[1].send_command(command, request_id="a/b c").json == answer
    assert cluster.members[2].get("/v1/commands/a%2Fb%20c").json == answer
    assert_refused(member.send_command(make_pool_command("other"), request_id="a/b c"), 422, "request_id_reused")
    assert_refused(member.send_command(b"{", request_id="a/b c"), 422, "request_id_reused")
    duplicate = member.send_command(command)
    assert (duplicate.status, duplicate.json["status"]) == (409, "rejected")


def test_a_retry_returns_the_recorded_result_although_the_role_now_forbids_it(cluster, member):
    command = make_pool_command("demoted")
    answer = member.send_command(command, request_id="1", token=create_token(cluster, "demoted", "operator")).json
    cluster.apply_command({"type": "token.revoke", "name": "demoted"})
    token = create_token(cluster, "demoted", "reader")
    assert member.send_command(command, request_id="1", token=token).json == answer
    assert_refused(member.send_command(command, request_id="2", token=token), 403, "forbidden")


def test_cancellation_is_final(cluster, member):
    assert member.get("/v1/commands/late").status == 404
    answer = member.send_request("POST", "/v1/commands/late/cancel").json
    assert (answer["status"], answer["request_id"], answer["error"]["code"]) == ("rejected", "late", "cancelled")
    assert cluster.members[1].send_command(make_pool_command("late"), request_id="late").json == answer
    assert member.get("/v1/pools/late").status == 404
    applied = member.send_command(make_pool_command("early"), request_id="early").json
    assert member.send_request("POST", "/v1/commands/early/cancel").json == applied


def test_a_dry_run_commits_nothing_even_if_misspelled(member):
    command = make_pool_command("preview")
    for query in ("dry_run=true", "dry_run=True", "dry_run=1", "dry_run"):
        preview = member.send_request("POST", f"/v1/commands?{query}", command).json
        assert (preview["status"], preview["changes"][0]["item"]["name"]) == ("dry_run", "preview")
    for query in ("dryrun=true", "dry_run=ture"):
        assert_refused(member.send_request("POST", f"/v1/commands?{query}", command), 400, "invalid_parameter")
    assert_refused(member.send_request("DELETE", "/v1/members/2?dry_run=true"), 400, "invalid_parameter")
    assert member.get("/v1/pools/preview").status == 404


def test_a_token_works_from_its_creation_until_its_revocation(cluster):
    for member in cluster.members:
        name = f"temporary{member.id}"
        token = create_token(cluster, name, "admin")
        assert member.send_command(make_pool_command(name), token=token).status == 200
        cluster.apply_command({"type": "token.revoke", "name": name})
        answer = member.send_command(make_pool_command("revoked"), token=token).json
        assert answer["error"]["code"] in ("unauthorized", "forbidden")
        for target in ("/v1/pools", "/v1/status", "/v1/commands"):
            assert member.get(target, token=token).status == 401
        assert_refused(member.send_request("POST", "/v1/leader/transfer", token=token), 401, "unauthorized")


@pytest.mark.parametrize(
    "body, field",
    [
        ({"address": "127.0.0.1:7000"}, "id"),
        ({"id": -1, "address": "127.0.0.1:7000"}, "id"),
        ({"id": 2**32, "address": "127.0.0.1:7000"}, "id"),
        ({"id": 9, "address": 7000}, "address"),
        ({"id": 9, "address": "127.0.0.1"}, "address"),
        ({"id": 9, "adress": "127.0.0.1:7000"}, "adress"),
        (b'{"id": 9, "id": 8}', "id"),
        pytest.param(b'{"id": ' + b"[" * 2000 + b"]" * 2000 + b"}", "id", id="nested"),
    ],
)
def test_an_invalid_member_is_refused_with_its_field(member, body, field):
    response = member.send_request("POST", "/v1/members", body)
    assert_refused(response, 422, "invalid_argument")
    assert response.json["error"]["field"] == field


def test_cluster_operations_need_the_admin_role(cluster, member):
    token = create_token(cluster, "operator", "operator")
    for target in ("/v1/members", "/v1/upgrade/finalize", "/v1/leader/transfer"):
        assert_refused(member.send_request("POST", target, token=token), 403, "forbidden")
    assert_refused(member.send_request("DELETE", "/v1/members/2", token=token), 403, "forbidden")


def test_the_audit_trail_is_filtered_and_paginated(cluster, member):
    token = create_token(cluster, "audited", "operator")
    commands = [make_pool_command(f"audited{index}") for index in range(6)]
    indexes = [member.send_command(command, token=token).json["log_index"] for command in commands]
    for order, expected in (("asc", commands[1:]), ("desc", commands[:0:-1])):
        bodies, cursor = [], ""
        while cursor is not None:
            page = member.get(f"/v1/commands?principal=audited&since={indexes[1]}&order={order}&limit=2&{cursor=!s}")
            bodies += [json.loads(item["body"]) for item in page.json["items"]]
            cursor = page.json["next_cursor"]
        assert bodies == expected


def test_the_audit_trail_starts_at_a_time(member):
    for index in range(6):
        assert member.send_command(make_pool_command(f"timed{index}")).status == 200
    items = member.get("/v1/commands?order=desc").json["items"]
    time_ms = items[3]["timestamp_ms"]
    expected = [item for item in items if item["timestamp_ms"] >= time_ms]
    since = datetime.datetime.fromisoformat("1970-01-01T02:00+02:00") + datetime.timedelta(milliseconds=time_ms)
    assert member.get(f"/v1/commands?since={since.isoformat()}").json["items"] == expected[::-1]
    assert member.get(f"/v1/commands?since={since.isoformat()}&order=desc").json["items"] == expected
    assert member.get("/v1/commands?since=2001-01-01").json["items"] == member.get("/v1/commands").json["items"]
    for text in ("2999-01-01", "2999-01-01%2014:30", "2999-01-01t14:30:00z", "2999-01-01T14:30-05:00"):
        assert member.get(f"/v1/commands?since={text}").json["items"] == []
    for text in ("yesterday", "2027-13-01", "-1", "infinite-past"):
        assert member.get(f"/v1/commands?since={text}").json["error"]["field"] == "since"


def test_a_request_for_another_cluster_is_refused(member):
    headers = {"Clustermap-Cluster-Id": "other"}
    assert_refused(member.send_command(make_pool_command("misdirected"), headers=headers), 400, "wrong_cluster")
    assert member.get("/v1/pools", headers=headers).json["error"]["code"] == "wrong_cluster"
    headers = {"Clustermap-Cluster-Id": member.get_status()["cluster_id"]}
    assert member.get("/v1/pools/misdirected", headers=headers).status == 404


def test_a_refused_cancellation_names_its_request_id(member):
    assert member.send_request("POST", "/v1/commands/named/cancel", token="wrong").json["request_id"] == "named"


def test_a_barrier_requires_an_epoch(member):
    assert member.get("/v1/barrier").json["error"]["message"] == "parameter 'epoch' is required"
    assert member.get("/v1/barrier?epoch=0").json["reached"]


def test_every_metric_has_help_text(member):
    wait_until(lambda: b"clustermap_relay_processes" in member.get("/metrics").body, "the relay metrics")
    lines = [line.split() for line in member.get("/metrics").body.decode().splitlines() if line.startswith("#")]
    assert {line[2] for line in lines if line[1] == "TYPE"} == {line[2] for line in lines if line[1] == "HELP"}


def test_only_an_admin_sees_token_hashes(cluster, member):
    token = create_token(cluster, "viewer", "reader")
    command = {"type": "token.create", "name": "faulty", "role": "reader", "token_sha256": hash_token("secret")}
    for stage in ("dry_run", "apply"):
        member.send_command(command | {"inject": {"kind": "abort", "stage": stage}})
    fault_id = member.get("/v1/faults").json["items"][0]["id"]
    for target in ("/v1/commands?order=desc", "/v1/faults", f"/v1/faults/{fault_id}", f"/v1/faults/{fault_id}/bundle"):
        assert hash_token("secret").encode() in member.get(target).body
        assert hash_token("secret").encode() not in member.get(target, token=token).body
    for target in ("/v1/commands", "/v1/epochs?since=1&changes", "/v1/tokens"):
        assert hash_token(cluster.admin_token).encode() not in member.get(target, token=token).body
    assert not any(secret in member.log_file.read_text() for secret in (token, hash_token("secret")))


def test_every_member_lists_faults_before_and_after_commit(cluster, member):
    token = create_token(cluster, "faulting", "operator")
    for stage, status in (("validate", 422), ("dry_run", 422), ("dry_run", 422), ("apply", 409)):
        command = make_pool_command("poison", inject={"kind": "divide_by_zero", "stage": stage})
        response = member.send_command(command, token=token)
        error = response.json["error"]
        assert (response.status, error["code"], error["stage"]) == (status, "fault", stage)

    def count_faults(reader):
        groups = reader.get("/v1/faults").json["groups"]
        return {group["stage"]: group["count"] for group in groups if group["principals"] == ["faulting"]}

    expected = {"validate": 1, "dry_run": 2, "apply": 1}
    wait_until(lambda: all(count_faults(reader) == expected for reader in cluster.members), "shared faults")
    assert "recent_faults" in [warning["code"] for warning in cluster.members[2].get_status()["health"]]


def test_a_worker_crash_fails_only_the_command_that_caused_it(member):
    crash = make_pool_command("crash", inject={"kind": "worker_crash", "stage": "dry_run"})
    commands = [crash if index % 4 == 0 else make_pool_command(f"beside{index}") for index in range(80)]
    with ThreadPoolExecutor(16) as executor:
        answers = [response.json for response in executor.map(member.send_command, commands)]
    outcomes = [answer["error"].get("fault") if "error" in answer else "applied" for answer in answers]
    assert outcomes == ["sandbox_failure" if command is crash else "applied" for command in commands]


def test_repeated_faults_after_commit_limit_only_their_principal(cluster, member):
    token = create_token(cluster, "repeater", "operator")
    poison = make_pool_command("poison", inject={"kind": "worker_crash", "stage": "apply"})
    first_answer = member.send_command(poison, token=token, request_id="first").json

    def send_concurrent_poison():
        with ThreadPoolExecutor(4) as executor:
            return set(executor.map(lambda _: member.send_command(poison, token=token).status, range(4)))

    wait_until(lambda: 429 in send_concurrent_poison(), "the fault rate limit")
    assert member.send_command(poison, token=token, request_id="first").json == first_answer
    assert member.send_command(make_pool_command("unlimited")).status == 200


@pytest.mark.parametrize("kind, count", [("throw", 150), ("infinite_loop", 150), ("worker_crash", 6)])
def test_faults_after_commit_never_cause_a_refusal_of_a_sequential_client(cluster, member, kind, count):
    token = create_token(cluster, f"sequential_{kind}", "operator")
    poison = make_pool_command("poison", inject={"kind": kind, "stage": "apply"})
    assert [member.send_command(poison, token=token).status for _ in range(count)] == [409] * count
    assert member.send_command(make_pool_command(f"after_{kind}"), token=token).status == 200


def test_a_long_poll_returns_the_next_epoch(cluster, member):
    latest = member.get("/v1/epochs?limit=1").json
    assert [item["epoch"] for item in latest["items"]] == [latest["epoch"]]
    target = f"/v1/epochs?changes=true&cursor={latest['next_cursor']}"
    assert member.get(f"{target}&wait_ms=50").json == latest | {"items": []}
    with ThreadPoolExecutor() as executor:
        poll = executor.submit(member.get, f"{target}&wait_ms=60000", timeout_s=50)
        assert member.get(f"/v1/epochs/{latest['epoch'] + 1}").status == 404
        assert member.get(f"/v1/pools?min_epoch={latest['epoch'] + 1}").status == 503
        cluster.apply_command(make_pool_command("watched"))
    [item] = poll.result().json["items"]
    assert (item["parent_hash"], item["changes"][0]["item"]["name"]) == (latest["hash"], "watched")


def test_sessions_include_other_members(cluster, member):
    credentials = grant_client(cluster, "vm")
    connection = send_hello(cluster, cluster.members[2].subscriber_port, credentials)
    receive_until(connection, "snapshot_chunk")
    [session] = wait_until(lambda: member.get("/v1/sessions?client=vm").json["items"], "the session")
    assert (session["client"], session["instance_id"], session["member_id"]) == ("vm", credentials.instance_id, 3)
    assert member.get("/v1/sessions?client=absent").json["items"] == []


def test_a_barrier_waits_for_every_up_daemon(cluster, member):
    connections = [send_hello(cluster, cluster.members[n].subscriber_port, create_daemon(cluster, n)) for n in (1, 2)]
    for daemon_id, connection in enumerate(connections, 1):
        receive_until(connection, "snapshot_chunk")
        boot_daemon(member, connection, daemon_id)
    epoch = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})["epoch"]
    timeout = member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=100")
    assert (timeout.status, timeout.json["pending_daemons"]) == (504, [1, 2])

    with ThreadPoolExecutor() as executor:
        barrier = executor.submit(member.get, f"/v1/barrier?epoch={epoch}&timeout_ms=50000")
        connections[0].send_request(held_epoch=epoch)
        target = f"/v1/barrier?epoch={epoch}&timeout_ms=100"
        wait_until(lambda: member.get(target).json["pending_daemons"] == [2], "the confirmation of daemon 1")
        assert not barrier.done()
        cluster.apply_command({"type": "daemon.mark_down", "id": 2, "force": True})
    assert (barrier.result().status, barrier.result().json["reached"]) == (200, True)
