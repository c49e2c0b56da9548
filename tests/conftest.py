import contextlib
import shutil

import pytest

from harness import Cluster
from harness.library import key_file, open_client, public_key, remove_mark_copies, start_program  # noqa: F401
from harness.scheduling import pytest_addoption, pytest_collection_modifyitems, pytest_configure  # noqa: F401

LOG_TAIL_LINE_COUNT = 40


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
            # pytest shows this output only for a failed test.
            for log_file in sorted(directory.glob("*.log")):
                lines = log_file.read_text(errors="replace").splitlines()
                print(f"--- {log_file.name}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")
            shutil.rmtree(directory)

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
