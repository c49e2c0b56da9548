"""One principal's reads do not stop the fences, barriers or plans of another."""

import contextlib

import pytest

from harness import wait_until
from harness.open_requests import list_arrived_statuses, open_connection, start_request
from harness.replica_connection import make_daemon_command
from harness.reporting_fleet import pause_process
from harness.subscribers import boot_daemon, connect_daemon
from harness.tokens import create_token

RESULT_READER_COUNT = 200


@pytest.fixture
def member(create_cluster):
    return create_cluster(member_count=1).members[0]


@pytest.mark.parametrize("target", ["/v1/commands/large", "/v1/commands?since=2000-01-01T00:00:00Z&limit=1"])
def test_reads_of_large_command_do_not_disconnect_gateway(member, target):
    token = create_token(member.cluster, "importer", "operator")
    body = b'{"type": "flag.set", "flag": "noout", "scope": "cluster"}'.ljust(1 << 20)
    assert member.send_command(body, token=token, request_id="large").status == 200
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(open_connection(member))) for _ in range(RESULT_READER_COUNT)]
        for round_index in range(3):
            for reader in readers:
                reader.request("GET", target, headers={"Authorization": f"Bearer {token}"})
            fence = {"type": "blocklist.add", "client": "vm-1", "instance_id": f"a{round_index}"}
            assert member.send_command(fence).status == 200
            for reader in readers:
                response = reader.getresponse()
                assert response.status == 200, response.read()
                response.read()
    assert "role_disconnected" not in member.log_file.read_text()


def test_waiting_barriers_take_no_slots_of_other_barriers_or_of_session_lists(member):
    cluster = member.cluster
    daemon = connect_daemon(member, 0)
    boot_daemon(member, daemon, 0)
    # The daemon acknowledges nothing, so these barriers wait.
    epoch = cluster.apply_command({"type": "blocklist.add", "client": "vm-1", "instance_id": "a"})["epoch"]
    with contextlib.ExitStack() as stack:
        connections = []
        for name in ("dashboard1", "dashboard2"):
            token = create_token(cluster, name, "reader")
            target = f"/v1/barrier?epoch={epoch}&timeout_ms=60000"
            for _ in range(150):
                connections.append(start_request(member, target, token))
                stack.callback(connections[-1].close)
            assert member.get("/v1/sessions?client=vm-1", token=token).status == 200
        assert member.get(f"/v1/barrier?epoch={epoch}&timeout_ms=1").json["error"]["code"] == "barrier_timeout"
        cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})
        assert {connection.getresponse().status for connection in connections} == {200}


def test_waiting_session_lists_leave_slots_for_other_principals(create_cluster):
    (member,) = create_cluster(member_count=1, settings={"relay": {"process_count": 1}}).members
    tokens = [create_token(member.cluster, name, "reader") for name in ("dashboard1", "dashboard2")]
    target = "/v1/sessions?client=vm-1"

    def is_each_token_limited():
        with contextlib.ExitStack() as stack:
            # All handshakes precede the first request, so that the requests arrive within the timeout of a list.
            requests = [(token, open_connection(member)) for token in tokens for _ in range(80)]
            # A list waits for this relay's answer until its timeout.
            stack.enter_context(pause_process(member, "relay"))
            for token, connection in requests:
                stack.callback(connection.close)
                connection.request("GET", target, headers={"Authorization": f"Bearer {token}"})
            assert member.get(target).status == 200
            return {token for token, connection in requests if connection.getresponse().status == 429} == set(tokens)

    wait_until(lambda: member.get(target).json.get("complete"), "the relay's answer")
    wait_until(is_each_token_limited, "the limit of each token")


def test_slow_plan_yields_to_waiting_plan(member):
    cluster = member.cluster
    names = [f"pool{index}" for index in range(100)]
    commands = [make_daemon_command(id) for id in range(40)]
    commands += [{"type": "daemon.mark_in", "id": id} for id in range(40)]
    creation = {"type": "pool.create", "pg_count": 1 << 20, "erasure": {"k": 24, "m": 8}}
    commands += [creation | {"name": name} for name in names]
    cluster.apply_command({"type": "batch", "commands": commands, "force": True})
    token = create_token(cluster, "dashboard", "reader")
    with contextlib.ExitStack() as stack:
        target = "/v1/reweight?daemons=3&weight=0"
        # The member may read the connections in any order, so any of the five requests can be the one above the limit.
        connections = [stack.enter_context(contextlib.closing(start_request(member, target, token))) for _ in range(5)]
        assert wait_until(lambda: list_arrived_statuses(connections), "the limit of plans") == [429]
        deletions = [{"type": "pool.delete", "name": name, "confirm": name} for name in names]
        cluster.apply_command({"type": "batch", "commands": deletions})
        assert member.get("/v1/balance", timeout_s=120).status == 200
