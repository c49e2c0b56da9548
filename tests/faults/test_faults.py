"""One run of every fault, then each check on its history and on corrupted copies of that history."""

import gc
import multiprocessing
import shutil
import subprocess
from pathlib import Path

import pytest

from faults.checker import CHECKS, NO_EVIDENCE, run_check
from faults.checker.history import History, load_events
from faults.checker.records import MapHasher
from faults.corruptions import CORRUPTIONS
from faults.injection.network import require_network_namespaces

pytestmark = pytest.mark.timeout(1200)

CHECKER_PROCESS_COUNT = 4
INHERITED_EVENTS = []


@pytest.fixture(scope="module")
def events(tmp_path_factory, request):
    """The history of a run that passes every check. After a failure its directory remains, for `fault-test check`."""
    directory = tmp_path_factory.mktemp("faults")
    require_network_namespaces()
    subprocess.run([Path(__file__).with_name("fault-test"), "run", directory], check=True)
    recorded_events = sorted(load_events(directory), key=lambda event: event.time)
    # A collection in a forked child would copy every page of the history.
    gc.freeze()
    yield recorded_events
    gc.unfreeze()
    if not request.session.testsfailed:
        shutil.rmtree(directory)


@pytest.mark.parametrize("disk_loss", ["erase_disk", "restore_disk", "revert_volume", "revert_host"])
def test_lost_disk_with_two_lagging_members_loses_no_acknowledged_write(events, disk_loss):
    history = History(events)
    assert f"{disk_loss}_with_lagging_members" in [outage.name for outage in history.get_events("outage")]
    for check_name in ("no_epoch_without_quorum", "acknowledged_commands_survive"):
        assert run_check(check_name, history).violations == []


def test_slow_links_make_those_behind_them_stale(events):
    """Otherwise the links were fast enough for the load, and the freshness checks had nothing to detect."""
    history = History(events)
    claims = history.get_events("relay_claim") + history.get_events("sample")
    for link in history.get_events("slow_link"):
        stale_sources = {claim.source for claim in claims if claim.stale and link.start_time < claim.time < link.time}
        assert stale_sources >= set(link.sources)


def run_check_on_corrupted_history(check_name, corrupt_history):
    """Runs in a child process, which corrupts its own copy of the events."""
    corrupt_history(History(INHERITED_EVENTS))
    return run_check(check_name, History(INHERITED_EVENTS)).violations[:1]


@pytest.fixture(scope="module")
def corruption_results(events):
    INHERITED_EVENTS.extend(events)
    with multiprocessing.get_context("fork").Pool(CHECKER_PROCESS_COUNT, maxtasksperchild=1) as pool:
        yield {corruption: pool.apply_async(run_check_on_corrupted_history, corruption) for corruption in CORRUPTIONS}
    INHERITED_EVENTS.clear()


@pytest.mark.parametrize("check_name, corrupt_history", CORRUPTIONS)
def test_check_detects_corruption(corruption_results, check_name, corrupt_history):
    assert corruption_results[check_name, corrupt_history].get() not in ([], [NO_EVIDENCE])


def test_every_check_has_a_corruption():
    assert {check_name for check_name, _ in CORRUPTIONS} == set(CHECKS)


@pytest.mark.parametrize("check_name", CHECKS)
def test_check_fails_without_evidence(check_name):
    assert run_check(check_name, History([])).violations == [NO_EVIDENCE]


def test_hash_matches_the_vector_of_the_protocol_specification():
    hasher = MapHasher()
    hasher.apply_writes([("t/a", b"0"), ("p/x", b"3"), ("t/a", b"1"), ("t/b", b"2"), ("a/c", b""), ("p/x", None)])
    assert hasher.compute_hash(7) == "a73bb010cc51a3c8297ec94bd0d490342facbc33a6154a8de55deb3471fd8bd8"
