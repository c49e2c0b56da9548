"""The scenarios with restores and with bulk writes, then each of their own checks on corrupted copies of a history."""

import shutil
import subprocess
from pathlib import Path

import pytest

from faults.checker import ALL_CHECKS, CHECKS, NO_EVIDENCE, run_check
from faults.checker.history import History, load_events
from faults.injection.network import require_network_namespaces
from faults.pacing_corruptions import PACING_CORRUPTIONS
from faults.restore_corruptions import RESTORE_CORRUPTIONS

pytestmark = pytest.mark.timeout(600)

OWN_CHECK_NAMES = sorted(set(ALL_CHECKS) - set(CHECKS))


def record_scenario(path, request, *options):
    """Yields `path` with the history of a run that passes every check. It remains after a failure."""
    subprocess.run([Path(__file__).with_name("fault-test"), "run", path, *options], check=True)
    yield path
    if not request.session.testsfailed:
        shutil.rmtree(path)


@pytest.fixture(scope="module")
def restore_directory(tmp_path_factory, request):
    yield from record_scenario(tmp_path_factory.mktemp("restores"), request, "--restores", "--network", "loopback")


@pytest.fixture(scope="module")
def pacing_directory(tmp_path_factory, request):
    require_network_namespaces()
    yield from record_scenario(tmp_path_factory.mktemp("pacing"), request, "--pacing")


def expect_detection(directory, check_name, corrupt_history):
    events = load_events(directory)
    corrupt_history(History(events))
    assert run_check(check_name, History(events)).violations not in ([], [NO_EVIDENCE])


@pytest.mark.parametrize("check_name, corrupt_history", RESTORE_CORRUPTIONS)
def test_restore_check_detects_corruption(restore_directory, check_name, corrupt_history):
    expect_detection(restore_directory, check_name, corrupt_history)


@pytest.mark.parametrize("check_name, corrupt_history", PACING_CORRUPTIONS)
def test_pacing_check_detects_corruption(pacing_directory, check_name, corrupt_history):
    expect_detection(pacing_directory, check_name, corrupt_history)


def test_every_check_has_a_corruption():
    assert {check_name for check_name, _ in RESTORE_CORRUPTIONS + PACING_CORRUPTIONS} >= set(OWN_CHECK_NAMES)


@pytest.mark.parametrize("check_name", OWN_CHECK_NAMES)
def test_check_fails_without_evidence(check_name):
    assert run_check(check_name, History([])).violations == [NO_EVIDENCE]
