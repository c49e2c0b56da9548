"""Filtered long polls, which the gateway serves from the recent epochs, give what a read of the history gives."""

import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.open_requests import start_request
from harness.subscribers import grant_client

FILTERS = """
    kind=client name=vm-1 prefix=vm-1 kind=client,blocklist&name=vm-1 name=vm-1%20a name=images name=volumes prefix=vol
    kind=pool&prefix=ima kind=override name=pool:volumes name=volumes&previous_items=true name=vm-1&limit=1
""".split()
COMMANDS = [
    "daemon create 7 --host host1 --rack rack1 --weight 1",
    "pool create images --pg-count 8 --size 1 --force",
    "override set images 4 7",
    *(f"client grant {name} --public-key key.pem --pool images:rw" for name in ("vm-1", "vm-10")),
    "pool update images --new-name volumes",
    "override set volumes 5 7",
    "attribute set pool:volumes snapshot/last 1",
    "blocklist add --client vm-1 --instance-id a",
    "client revoke vm-1 --yes",
    "pool delete volumes --yes --force",
]


@pytest.fixture
def member(create_cluster):
    return create_cluster(member_count=1).members[0]


def test_watches_equal_the_history_across_a_rename_and_a_deletion_of_a_pool(member):
    first_epoch, last_epochs = member.get_status()["epoch"] + 1, []

    def follow_changes(query):
        items, cursor = [], first_epoch
        while not last_epochs or cursor <= last_epochs[0]:
            page = member.get(f"/v1/epochs?since={cursor}&wait_ms=1500&{query}").json
            items, cursor = items + page["items"], int(page["next_cursor"])
        return items

    tool = Clustermapctl(member.cluster)
    tool.run_command("key generate key.pem")
    with ThreadPoolExecutor(len(FILTERS)) as executor:
        watches = executor.map(follow_changes, FILTERS)
        try:
            for command in COMMANDS:
                tool.run_command(command)
        finally:
            last_epochs.append(member.get("/v1/flags?consistency=linearizable").json["epoch"])
        watched_items = list(watches)
    # A new gateway has no recent epochs.
    member.kill()
    member.cluster.start()
    for query, items in zip(FILTERS, watched_items):
        assert items and items == member.read_epochs(first_epoch, query.split("&limit")[0])


def test_timeout_moves_the_cursor_past_other_changes_but_never_back(member):
    first_epoch = member.get_status()["epoch"] + 1
    member.get(f"/v1/epochs?since={first_epoch}&wait_ms=1&name=vm-1")
    grant_client(member.cluster, "vm-2")
    epoch = member.get("/v1/flags?consistency=linearizable").json["epoch"]
    for since, expected_cursor in [(first_epoch, epoch + 1), (epoch + 5, epoch + 5)]:
        start_time = time.monotonic()
        page = member.get(f"/v1/epochs?since={since}&wait_ms=2000&name=vm-1").json
        assert (page["items"], page["next_cursor"], page["oldest_epoch"]) == ([], str(expected_cursor), 1)
        assert time.monotonic() - start_time >= 2


def test_watch_gets_a_large_epoch_and_ignores_matches_before_its_cursor(member):
    epoch = member.get_status()["epoch"]
    target = f"/v1/epochs?since={epoch + 2}&wait_ms=60000&kind=blocklist&prefix=vm"
    with contextlib.closing(start_request(member, target, member.cluster.admin_token)) as connection:
        for count in (1, 900):
            fence = {"type": "blocklist.add", "client": f"vm{count}"}
            fences = [fence | {"instance_id": f"{index:060}"} for index in range(count)]
            member.cluster.apply_command({"type": "batch", "commands": fences})
            member.get("/v1/flags?consistency=linearizable")
        (item,) = json.load(connection.getresponse())["items"]
    assert (item["epoch"], len(item["changes"])) == (epoch + 2, 900)


def test_watch_gets_a_change_that_its_gateway_missed_while_its_replica_restarted(create_cluster):
    cluster = create_cluster(member_count=3)
    leader = cluster.wait_for_leader()
    member = next(member for member in cluster.members if member is not leader)
    since = cluster.wait_for_convergence()[0] + 1
    target = f"/v1/epochs?since={since}&wait_ms=60000&name=vm-1"
    with contextlib.closing(start_request(member, target, cluster.admin_token)) as connection:
        member.get("/v1/flags")
        os.kill(member.find_process_ids("replica")[0], signal.SIGKILL)
        for name in ("vm-2", "vm-1"):
            grant_client(cluster, name)
        page = json.load(connection.getresponse())
    if "error" in page:  # A read of the history may meet the restart.
        assert page["error"]["retryable"]
        page = {"items": [], "next_cursor": since}

    def poll_items():
        next_page = member.get(f"/v1/epochs?since={page['next_cursor']}&wait_ms=1000&name=vm-1").json
        return next_page.get("items")

    items = page["items"] or wait_until(poll_items, "the change")
    assert [change["name"] for item in items for change in item["changes"]] == ["vm-1"]
