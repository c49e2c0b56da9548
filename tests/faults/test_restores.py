"""Repeated restores under load, then each check of a restore on corrupted copies of that history."""

import shutil
import subprocess
from pathlib import Path

import pytest

from faults.checker import CHECKS, NO_EVIDENCE, RESTORE_CHECKS, run_check
from faults.checker.history import History, load_events
from faults.restore_corruptions import RESTORE_CORRUPTIONS

pytestmark = pytest.mark.timeout(600)

OWN_CHECK_NAMES = sorted(set(RESTORE_CHECKS) - set(CHECKS))


@pytest.fixture(scope="module")
def directory(tmp_path_factory, request):
    """Has the history of a run that passes every check. It remains after a failure."""
    path = tmp_path_factory.mktemp("restores")
    command = [Path(__file__).with_name("fault-test"), "run", path, "--restores", "--network", "loopback"]
    subprocess.run(command, check=True)
    yield path
    if not request.session.testsfailed:
        shutil.rmtree(path)


@pytest.mark.parametrize("check_name, corrupt_history", RESTORE_CORRUPTIONS)
def test_check_detects_corruption(directory, check_name, corrupt_history):
    events = load_events(directory)
    corrupt_history(History(events))
    assert run_check(check_name, History(events)).violations not in ([], [NO_EVIDENCE])


def test_every_check_has_a_corruption():
    assert sorted({check_name for check_name, _ in RESTORE_CORRUPTIONS}) == OWN_CHECK_NAMES


@pytest.mark.parametrize("check_name", OWN_CHECK_NAMES)
def test_check_fails_without_evidence(check_name):
    assert run_check(check_name, History([])).violations == [NO_EVIDENCE]
