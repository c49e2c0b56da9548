"""The loss, the fence and the return of one of three sites, each of which has one copy of every PG."""

import contextlib
import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.runbooks import run_runbook
from harness.witnesses import wait_for_witnesses
from object_store.fencing_support import cut_off_from_map
from object_store.store import SETTINGS, Store

DAEMON_IDS_BY_SITE = {"east": {0, 1}, "west": {2, 3}, "north": {4, 5}}
ACKNOWLEDGED = {"result": {}}
DENIED = {"result": {"denied": True}}


@pytest.fixture
def store(create_cluster):
    """Each site has an instance of client `vm` that is named after it. The store's own readers run in the north."""
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=4, object_count=6, has_only_agents=True, rack_sizes=[2] * 3, sites=DAEMON_IDS_BY_SITE)
        wait_for_witnesses(store.cluster.members[0], 3)
        for instance_id in (store.client.instance_id, "outdated"):
            assign_instances(store, [instance_id], "north")
        for site in DAEMON_IDS_BY_SITE:
            assign_instances(store, [site], site)
        store.wait_until_clean()
        yield store


def assign_instances(store, instance_ids, site):
    previous_ids = store.get_json("/v1/clients/vm")["item"].get("instance_ids", [])
    host = f"host{min(DAEMON_IDS_BY_SITE[site])}"
    return store.apply_command("client.assign", name="vm", instance_ids=previous_ids + instance_ids, host=host)


def write_every_object(store, instance_id):
    for name in store.names:
        wait_until(lambda: store.get_primary(name).write_object(name, instance_id) == ACKNOWLEDGED, f"{name}'s write")


@contextlib.contextmanager
def keep_writing(store, instance_id):
    """The instance writes to the first primaries, as it would without further maps."""
    stop_event = threading.Event()
    primaries = {name: store.get_primary(name) for name in store.names}

    def write_objects():
        for name in itertools.cycle(store.names):
            if stop_event.wait(0.02):
                return
            primaries[name].write_object(name, instance_id)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(write_objects)
        try:
            yield
        finally:
            stop_event.set()
    future.result()


def send_fenced_writes(store, instance_id):
    """Returns every daemon's response for every object. The history lacks the value, so a read of it is a violation."""

    def send_write(daemon, name):
        fields = {"name": name, "value": "fenced", "request_number": next(store.value_numbers) + 1}
        return daemon.send_request(type="put", instance_id=instance_id, **fields)

    with ThreadPoolExecutor(len(store.daemons) * len(store.names)) as executor:
        return list(executor.map(send_write, *zip(*itertools.product(store.daemons, store.names))))


def fence_site(store, site):
    result = Clustermapctl(store.cluster).get_json(f"site fence {site} --wait --wait-timeout 60s")
    assert result["barrier"]["reached"] and result["coverage"][f"site:{site}"]["fenced_count"] == 1
    assert ACKNOWLEDGED not in send_fenced_writes(store, site)
    for name in store.names:
        store.client.read_object(name)


def check_site_return(store, site):
    """The fenced instance is still assigned, so only the site's fence denies it."""
    epoch = assign_instances(store, ["new"], site)
    wait_until(lambda: not store.list_down_ids(), "the boots")
    store.wait_until_clean()
    Clustermapctl(store.cluster).run_command(f"barrier wait {epoch} --wait-timeout 60s")

    def count_denials():
        responses = send_fenced_writes(store, site)
        assert ACKNOWLEDGED not in responses
        return responses.count(DENIED)

    wait_until(lambda: count_denials() == len(store.names), "a denial by each object's primary")
    for name in store.names:
        store.client.read_object(name)
    write_every_object(store, "new")
    for name in store.names:
        store.client.read_object(name)
    store.check_history()


def test_site_that_is_cut_off_and_keeps_running(store):
    lost_ids = DAEMON_IDS_BY_SITE["east"]
    write_every_object(store, "east")
    with contextlib.ExitStack() as outage:
        with keep_writing(store, "east"):
            outage.enter_context(cut_off_from_map([store.daemons[daemon_id] for daemon_id in lost_ids]))
            store.network.isolate_daemons(lost_ids)
            wait_until(lambda: store.list_down_ids() == lost_ids, "the mark-down of exactly that site")
            fence_site(store, "east")
        write_every_object(store, "west")
        store.network.reset_rules()
    check_site_return(store, "east")


def test_two_sites_that_lose_each_other_and_reach_the_third(store):
    east_ids, west_ids = DAEMON_IDS_BY_SITE["east"], DAEMON_IDS_BY_SITE["west"]
    write_every_object(store, "east")
    with keep_writing(store, "east"), keep_writing(store, "west"):
        store.network.is_held = lambda request: all(
            {request.get("sender_id"), request["receiver_id"]} & ids for ids in (east_ids, west_ids)
        )
        down_ids = wait_until(lambda: (ids := store.list_down_ids()) in (east_ids, west_ids) and ids, "one site down")
        lost_site, other_site = ("east", "west") if down_ids == east_ids else ("west", "east")
        fence_site(store, lost_site)
    write_every_object(store, other_site)
    store.network.reset_rules()
    check_site_return(store, lost_site)


def test_runbook_evacuates_a_site_that_lost_power_and_brings_it_back(store):
    lost_ids = DAEMON_IDS_BY_SITE["east"]
    write_every_object(store, "east")
    for daemon_id in lost_ids:
        store.daemons[daemon_id].kill()
    wait_until(lambda: store.list_down_ids() == lost_ids, "the mark-down of exactly that site")
    instance_ids = store.get_json("/v1/clients/vm")["item"]["instance_ids"]
    instance_ids[instance_ids.index("east")] = "successor"
    assignment = {"type": "client.assign", "name": "vm", "instance_ids": instance_ids, "host": "host2"}
    (store.cluster.directory / "evacuation.json").write_text(json.dumps(assignment) + "\n")

    ctl = Clustermapctl(store.cluster)

    def is_host_listed_as_down():
        return "host0" in run_runbook(ctl, "site-loss", slice(-1, None)).stdout

    run_runbook(ctl, "site-loss", slice(0, -1))
    assert ACKNOWLEDGED not in send_fenced_writes(store, "east")
    write_every_object(store, "successor")
    assert is_host_listed_as_down()

    store.start_daemons()
    wait_until(lambda: not is_host_listed_as_down(), "a list without host0")
    # The site's fence alone denies the old instance again.
    assign_instances(store, ["east"], "west")
    check_site_return(store, "east")
