"""A member whose wall clock is wrong."""

import contextlib
import datetime
import hashlib
import http.client
import json
import struct
import time

import pytest

from harness import wait_until
from harness.cluster import REPOSITORY_DIRECTORY
from harness.replica_connection import wait_for_warning
from harness.reporting_fleet import pause_process
from harness.upgrades import transfer_leadership

SHIFT_LIBRARY = REPOSITORY_DIRECTORY / "build/release/test-bin/libshifted_clock.so"


def shift_clock(member, shift_seconds):
    member.terminate()
    member.start(command_prefix=["env", f"LD_PRELOAD={SHIFT_LIBRARY}", f"CLOCK_SHIFT_SECONDS={shift_seconds}"])


@pytest.mark.parametrize("shift_seconds", [7200, -7200])
def test_wrong_clock_neither_shortens_nor_keeps_a_fence(create_cluster, shift_seconds):
    cluster = create_cluster(member_count=3)
    skewed, correct = cluster.members[:2]
    shift_clock(skewed, shift_seconds)

    def list_entries():
        return correct.get("/v1/blocklist").json["items"]

    for index, (first_leader, second_leader) in enumerate([(skewed, correct), (correct, skewed)]):
        transfer_leadership(first_leader)
        cluster.apply_command({"type": "blocklist.add", "address": f"192.0.2.{index}", "ttl_seconds": 3600})
        cluster.apply_command({"type": "blocklist.add", "address": "198.51.100.1", "ttl_seconds": 2})
        transfer_leadership(second_leader)
        wait_until(lambda: all(entry["address"] != "198.51.100.1" for entry in list_entries()), "the short expiry")
        assert len(list_entries()) == index + 1

    for entry in list_entries():
        assert 3400 < entry["expires_at_ms"] / 1000 - time.time() < 3605
    for member in cluster.members:
        warnings = [item for item in member.get("/v1/health").json["warnings"] if item["code"] == "clock_skew"]
        assert [f"member {skewed.id} " in item["message"] for item in warnings] == [True]


@pytest.mark.parametrize("shift_seconds", [7200, -7200])
def test_wrong_clock_neither_shortens_nor_keeps_a_token(create_cluster, shift_seconds):
    cluster = create_cluster(member_count=3)
    skewed = cluster.members[0]
    shift_clock(skewed, shift_seconds)
    wait_for_warning(skewed, "clock_skew")
    cluster.wait_for_leader()
    for name, ttl_seconds in [("long-lived", 3600), ("short-lived", 2)]:
        fields = {"name": name, "role": "orchestrator", "token_sha256": hashlib.sha256(name.encode()).hexdigest()}
        cluster.apply_command({"type": "token.create", "ttl_seconds": ttl_seconds} | fields)

    wait_until(lambda: skewed.get("/v1/pools", token="short-lived").status == 401, "the short expiry", 20)
    fence = {"type": "blocklist.add", "address": "192.0.2.1"}
    wait_until(lambda: skewed.send_command(fence, token="long-lived").status == 200, "the applied fence", 20)

    # A gateway is equally stale after a pause, while its current requests still pass their read barriers.
    for member in cluster.members[1:]:
        member.kill()
    wait_until(lambda: skewed.get("/readyz").status == 503, "the loss of quorum")
    assert skewed.get("/v1/pools", token="short-lived").status in (401, 503)
    assert skewed.get("/v1/pools", token="long-lived").status == 200


def test_fast_clock_in_bare_majority_causes_no_final_refusal(create_cluster):
    cluster = create_cluster(member_count=3)
    fields = {"name": "valid", "role": "reader", "token_sha256": hashlib.sha256(b"valid").hexdigest()}
    cluster.apply_command({"type": "token.create", "ttl_seconds": 3600} | fields)
    correct, skewed, stopped = cluster.members
    stopped.terminate()
    shift_clock(correct, 0)
    shift_clock(skewed, 7200)
    wait_for_warning(correct, "clock_skew")
    wait_until(lambda: correct.get("/readyz").status == 200, "quorum")

    assert correct.get("/v1/pools", token="valid").status == 503
    rotation = {"type": "token.rotate", "name": "valid", "token_sha256": "0" * 64, "overlap_seconds": 3}
    assert correct.send_command(rotation).json["error"]["code"] == "unavailable"
    stopped.start()
    wait_until(lambda: correct.get("/v1/pools", token="valid").status == 200, "the accepted token")


@pytest.mark.parametrize("step_s", [1, 7200])
def test_audit_trail_since_a_time_lists_the_commands_before_a_backward_step(create_cluster, tmp_path, step_s):
    cluster = create_cluster(member_count=1)
    [member] = cluster.members
    step_file = tmp_path / "clock-step"
    step_file.write_bytes(struct.pack("q", step_s))
    member.terminate()
    member.start(command_prefix=["env", f"LD_PRELOAD={SHIFT_LIBRARY}", f"CLOCK_STEP_FILE={step_file}"])
    cluster.wait_for_leader()
    flag = {"type": "flag.set", "flag": "noout", "scope": "cluster"}
    log_index = cluster.apply_command(flag)["log_index"]
    with step_file.open("r+b") as file:
        file.write(bytes(8))
    for _ in range(2 * log_index + 2):
        cluster.apply_command(flag)

    items = member.get(f"/v1/commands?since={log_index}").json["items"]
    since = datetime.datetime(1970, 1, 1) + datetime.timedelta(milliseconds=items[0]["timestamp_ms"])
    for order in ("asc", "desc"):
        assert items[0] in member.get(f"/v1/commands?since={since.isoformat()}&order={order}").json["items"]


def test_short_pause_refuses_no_valid_token(create_cluster):
    cluster = create_cluster(member_count=1)
    [member] = cluster.members
    fields = {"name": "valid", "role": "reader", "token_sha256": hashlib.sha256(b"valid").hexdigest()}
    cluster.apply_command({"type": "token.create", "ttl_seconds": 3600} | fields)
    wait_until(lambda: member.get("/v1/flags", token="valid").status == 200, "the accepted token")
    for _ in range(3):
        with pause_process(member, "replica"):
            time.sleep(0.55)
        for _ in range(5):
            assert b"clocks" not in member.get("/v1/flags", token="valid").body


@pytest.fixture
def member_with_disputed_clock(create_cluster):
    cluster = create_cluster(member_count=3)
    token = {"type": "token.create", "role": "reader"}
    cluster.apply_command(token | {"name": "permanent", "token_sha256": "1" * 64})
    cluster.apply_command(token | {"name": "expiring", "token_sha256": "2" * 64, "ttl_seconds": 3600})
    correct, skewed, stopped = cluster.members
    stopped.terminate()
    shift_clock(correct, 0)
    shift_clock(skewed, 7200)
    for member in (correct, skewed):
        wait_for_warning(member, "clock_skew")
    wait_until(lambda: correct.get("/readyz").status == 200, "quorum")
    return correct


def test_disputed_clock_refuses_exactly_the_lifetimes_of_tokens(member_with_disputed_clock):
    member = member_with_disputed_clock
    rotation = {"type": "token.rotate", "name": "permanent", "token_sha256": "3" * 64}
    fence = {"type": "blocklist.add", "address": "192.0.2.1", "ttl_seconds": 60}
    batch = {"type": "batch", "commands": [rotation, fence]}
    wait_until(lambda: member.send_command(batch, request_id="batch").status == 200, "the applied batch", 10)

    escaped_body = json.dumps(rotation | {"token_sha256": "4" * 64, "overlap_seconds": 3}).replace("_", r"\u005f")
    assert member.send_command(escaped_body.encode()).status == 503


def test_disputed_clock_rejects_no_rotation_of_a_valid_token(member_with_disputed_clock):
    rotation = {"type": "token.rotate", "name": "expiring", "token_sha256": "3" * 64}
    assert member_with_disputed_clock.send_command(rotation).status == 503


def test_paused_gateway_without_a_certain_time_accepts_no_expired_token(create_cluster):
    cluster = create_cluster(member_count=3)
    token = {"type": "token.create", "name": "expired", "role": "admin", "ttl_seconds": 1}
    cluster.apply_command(token | {"token_sha256": hashlib.sha256(b"expired").hexdigest()})
    correct, skewed, stopped = cluster.members
    wait_until(lambda: correct.get("/v1/pools", token="expired").status == 401, "the expiry")
    stopped.terminate()
    shift_clock(skewed, -7200)
    wait_for_warning(skewed, "clock_skew")
    wait_until(lambda: skewed.get("/readyz").status == 200, "quorum")

    # On an open connection, the gateway authenticates the command before its next read barrier has passed.
    connection = http.client.HTTPSConnection("127.0.0.1", skewed.https_port, context=cluster.tls_context, timeout=60)
    headers = {"Authorization": "Bearer expired"}
    with contextlib.closing(connection):
        connection.request("GET", "/readyz")
        connection.getresponse().read()
        with pause_process(skewed, "gateway"):
            body = json.dumps({"type": "flag.set", "flag": "noout", "scope": "cluster"})
            connection.request("POST", "/v1/commands", body, headers)
            time.sleep(2.5)
        assert json.load(connection.getresponse())["status"] == "refused"


@pytest.fixture
def steppable_cluster(create_cluster, tmp_path):
    """Returns a cluster with the tokens `valid` and `expired`, and a function that steps its first member's clock."""
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    step_file = tmp_path / "clock-step"
    step_file.write_bytes(bytes(8))
    member.terminate()
    member.start(command_prefix=["env", f"LD_PRELOAD={SHIFT_LIBRARY}", f"CLOCK_STEP_FILE={step_file}"])
    cluster.wait_for_leader()
    for name, ttl_seconds in [("valid", 3600), ("expired", 1)]:
        fields = {"name": name, "role": "reader", "token_sha256": hashlib.sha256(name.encode()).hexdigest()}
        cluster.apply_command({"type": "token.create", "ttl_seconds": ttl_seconds} | fields)
    wait_until(lambda: member.get("/v1/pools", token="valid").status == 200, "the accepted token")
    wait_until(lambda: member.get("/v1/pools", token="expired").status == 401, "the expiry")

    def set_clock_offset(offset_s):
        with step_file.open("r+b") as file:
            file.write(struct.pack("q", offset_s))

    return cluster, set_clock_offset


def test_clock_step_without_quorum_changes_no_expiry_of_a_token(steppable_cluster):
    cluster, set_clock_offset = steppable_cluster
    member = cluster.members[0]
    for peer in cluster.members[1:]:
        peer.kill()
    wait_until(lambda: member.get("/readyz").status == 503, "the loss of quorum")
    for offset_s in (7200, -7200):
        set_clock_offset(offset_s)
        assert member.get("/v1/pools", token="valid").status == 200
        assert member.get("/v1/pools", token="expired").status in (401, 503)


def test_clock_step_with_quorum_admits_no_expired_token(steppable_cluster):
    cluster, set_clock_offset = steppable_cluster
    member = cluster.members[0]
    time.sleep(3)  # The lower bound of the cluster time is up to 2 s behind it.
    for offset_s in (-7200, 7200, 0):
        set_clock_offset(offset_s)
        # The gateway learns the new offset only from its replica's next status.
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            assert member.get("/v1/pools", token="expired").status in (401, 503)
            assert member.get("/v1/pools", token="valid").status in (200, 503)


def test_clock_step_does_not_delay_the_expiry_of_a_token(steppable_cluster):
    cluster, set_clock_offset = steppable_cluster
    member = cluster.members[0]
    for name in ("first", "second", "third"):
        fields = {"name": name, "role": "reader", "token_sha256": hashlib.sha256(name.encode()).hexdigest()}
        cluster.apply_command({"type": "token.create", "ttl_seconds": 1} | fields)
        wait_until(lambda: member.get("/v1/pools", token=name).status == 401, "the expiry")
        # The lower bound of the cluster time has not reached the expiry yet.
        set_clock_offset(-7200)
        assert member.get("/v1/pools", token=name).status in (401, 503)
        set_clock_offset(0)


def test_member_that_starts_without_quorum_serves_only_tokens_without_an_expiry(steppable_cluster):
    cluster, _ = steppable_cluster
    member = cluster.members[0]
    for peer in cluster.members[1:]:
        peer.kill()
    shift_clock(member, -7200)
    wait_until(lambda: member.get("/v1/pools").json.get("stale"), "the stale map")
    for token in ("expired", "valid"):
        response = member.get("/v1/pools", token=token)
        assert response.status == 503 and "a token without an expiry" in response.json["error"]["message"]

    for peer in cluster.members[1:]:
        peer.start()
    wait_until(lambda: member.get("/v1/pools", token="valid").status == 200, "the accepted token")
    # The member can turn stale again while its peers start, and then answers 503.
    assert wait_until(lambda: {member.get("/v1/pools", token="expired").status} - {503}, "a final answer") == {401}


def test_leader_with_a_disputed_clock_does_not_reject_a_valid_token(create_cluster):
    cluster = create_cluster(member_count=3)
    skewed, correct, stopped = cluster.members
    fields = {"name": "nova", "role": "orchestrator", "token_sha256": hashlib.sha256(b"secret").hexdigest()}
    cluster.apply_command({"type": "token.create", "ttl_seconds": 3600} | fields)
    # Only `correct` keeps a reading of the stopped member's clock, so it sees no dispute.
    transfer_leadership(stopped)
    transfer_leadership(correct)
    stopped.kill()
    shift_clock(skewed, 7200)
    wait_until(lambda: all(member.get("/readyz").status == 200 for member in (skewed, correct)), "quorum")
    transfer_leadership(skewed)
    fence = {"type": "blocklist.add", "client": "vm", "instance_id": "7"}

    def send_fence():
        return correct.send_command(fence, token="secret", request_id="fence").status

    assert send_fence() in (200, 503, 504)
    stopped.start()
    wait_until(lambda: send_fence() == 200, "the applied fence")
