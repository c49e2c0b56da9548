"""A member whose wall clock is wrong."""

import time

import pytest

from harness import wait_until
from harness.cluster import REPOSITORY_DIRECTORY

SHIFT_LIBRARY = REPOSITORY_DIRECTORY / "build/release/test-bin/libshifted_clock.so"


def transfer_leadership(cluster, member):
    def is_leader():
        member.send_request("POST", "/v1/leader/transfer", {"member_id": member.id})
        return cluster.wait_for_leader() is member

    wait_until(is_leader, f"member {member.id} to lead")


@pytest.mark.parametrize("shift_seconds", [7200, -7200])
def test_wrong_clock_neither_shortens_nor_keeps_a_fence(create_cluster, shift_seconds):
    cluster = create_cluster(member_count=3)
    skewed, correct = cluster.members[:2]
    skewed.terminate()
    skewed.start(command_prefix=["env", f"LD_PRELOAD={SHIFT_LIBRARY}", f"CLOCK_SHIFT_SECONDS={shift_seconds}"])

    def list_entries():
        return correct.get("/v1/blocklist").json["items"]

    for index, (first_leader, second_leader) in enumerate([(skewed, correct), (correct, skewed)]):
        transfer_leadership(cluster, first_leader)
        cluster.apply_command({"type": "blocklist.add", "address": f"192.0.2.{index}", "ttl_seconds": 3600})
        cluster.apply_command({"type": "blocklist.add", "address": "198.51.100.1", "ttl_seconds": 2})
        transfer_leadership(cluster, second_leader)
        wait_until(lambda: all(entry["address"] != "198.51.100.1" for entry in list_entries()), "the short expiry")
        assert len(list_entries()) == index + 1

    for entry in list_entries():
        assert 3400 < entry["expires_at_ms"] / 1000 - time.time() < 3605
    for member in cluster.members:
        warnings = [item for item in member.get("/v1/health").json["warnings"] if item["code"] == "clock_skew"]
        assert [f"member {skewed.id} " in item["message"] for item in warnings] == [True]
