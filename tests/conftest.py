import contextlib
import re
import shutil

import pytest

from harness import Cluster
from harness.library import key_file, open_client, public_key, remove_mark_copies, start_program  # noqa: F401
from harness.scheduling import pytest_addoption, pytest_collection_modifyitems, pytest_configure  # noqa: F401

LOG_TAIL_LINE_COUNT = 40
# The supervisor restarts a role that ends with such a report, so a test would not notice it.
SANITIZER_REPORT_PATTERN = re.compile(r"ERROR: \w+Sanitizer|: runtime error: |: violated invariant: ")


def print_logs(directory):
    """Prints the end of each log, which pytest shows only for a failed test. Returns the sanitizers' reports."""
    reports = []
    for log_file in sorted(directory.glob("*.log")):
        text = log_file.read_text(errors="replace")
        print(f"--- {log_file.name}", *text.splitlines()[-LOG_TAIL_LINE_COUNT:], sep="\n")
        if match := SANITIZER_REPORT_PATTERN.search(text):
            reports.append(f"{log_file.name}: {text[max(0, match.start() - 200):match.end() + 4000]}")
    return reports


@pytest.fixture(scope="session")
def open_cluster(tmp_path_factory):
    """A context manager for a cluster, for fixtures of any scope. Takes the arguments of Cluster, and `start`."""

    @contextlib.contextmanager
    def manage_cluster(program="clustermapd", *, start=True, settings=None, **options):
        directory = tmp_path_factory.mktemp("cluster")
        try:
            settings = {"relay": {"process_count": 1}} | (settings or {})
            with Cluster(directory, program, settings=settings, **options) as cluster:
                if start:
                    cluster.start()
                yield cluster
        finally:
            sanitizer_reports = print_logs(directory)
            shutil.rmtree(directory)
        assert not sanitizer_reports, "\n".join(sanitizer_reports)

    return manage_cluster


@pytest.fixture
def create_cluster(open_cluster):
    """A function with the arguments of open_cluster, whose clusters last until the test ends."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(open_cluster(*arguments, **options))


@pytest.fixture
def cluster(create_cluster):
    """Five running members of the production build."""
    return create_cluster()


@pytest.fixture
def faults_cluster(create_cluster):
    """Five running members that accept `inject`."""
    return create_cluster("clustermapd-faults")
