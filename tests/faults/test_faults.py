"""One run of every fault, then each check on its history and on corrupted copies of that history."""

import shutil
import subprocess
from pathlib import Path

import pytest

from faults.checker import CHECKS, NO_EVIDENCE, run_check
from faults.checker.history import History, load_events
from faults.checker.records import MapHasher
from faults.corruptions import CORRUPTIONS
from faults.injection.network import UNSHARE_COMMAND

pytestmark = pytest.mark.timeout(1200)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory, request):
    """The directory remains after a failure, for `fault-test check`."""
    directory = tmp_path_factory.mktemp("faults")
    has_namespaces = subprocess.run([*UNSHARE_COMMAND, "true"]).returncode == 0
    network = "namespaces" if has_namespaces else "loopback"
    failure_count = request.session.testsfailed
    subprocess.run([Path(__file__).with_name("fault-test"), "run", directory, "--network", network], check=True)
    yield directory
    if request.session.testsfailed == failure_count:
        shutil.rmtree(directory)


def test_history_covers_the_faults_and_passes_every_check(run_directory):
    history = History(load_events(run_directory))
    assert {name: run_check(name, history).violations for name in CHECKS} == {name: [] for name in CHECKS}
    lost_disk_faults = {outage.name for outage in history.get_events("outage") if outage.suspect_ids}
    assert lost_disk_faults == {"erase_disk_with_lagging_members", "restore_disk_with_lagging_members"}


@pytest.mark.parametrize("check_name, corrupt_history", CORRUPTIONS)
def test_check_detects_corruption(run_directory, check_name, corrupt_history):
    events = load_events(run_directory)
    corrupt_history(History(events))
    violations = run_check(check_name, History(events)).violations
    assert violations and NO_EVIDENCE not in violations


def test_every_check_has_a_corruption():
    assert {check_name for check_name, _ in CORRUPTIONS} == set(CHECKS)


@pytest.mark.parametrize("check_name", CHECKS)
def test_check_fails_without_evidence(check_name):
    assert run_check(check_name, History([])).violations == [NO_EVIDENCE]


def test_hash_matches_the_vector_of_the_protocol_specification():
    hasher = MapHasher()
    hasher.apply_writes([("t/a", b"0"), ("p/x", b"3"), ("t/a", b"1"), ("t/b", b"2"), ("a/c", b""), ("p/x", None)])
    assert hasher.compute_hash(7) == "a73bb010cc51a3c8297ec94bd0d490342facbc33a6154a8de55deb3471fd8bd8"
