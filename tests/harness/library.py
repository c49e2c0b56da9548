"""Programs that use libclustermap, and the fixtures that start them."""

import contextlib
import json
import subprocess
from pathlib import Path

import pytest

from harness.cluster import BINARY_DIRECTORY
from harness.waiting import wait_until


class ClientError(Exception):
    pass


class LineProcess(subprocess.Popen):
    def exchange_line(self, line):
        print(line, file=self.stdin, flush=True)
        return self.stdout.readline().strip()

    def call_method(self, method, **arguments):
        """For client-driver."""
        print(json.dumps({"method": method} | arguments, default=str), file=self.stdin, flush=True)
        return self.read_result()

    def read_result(self):
        response = json.loads(self.stdout.readline())
        if "error" in response:
            raise ClientError(response["error"])
        return response["result"]

    def expect_clean_exit(self):
        self.stdin.close()
        assert self.wait(60) == 0

    def kill_and_wait(self):
        self.kill()
        self.wait()


def list_mark_copies(directory: Path) -> list[Path]:
    """Lists the files in /dev/shm with the high-water marks of the caches below `directory`."""
    paths = []
    for path in Path("/dev/shm").glob("clustermap-mark-*"):
        with contextlib.suppress(FileNotFoundError, PermissionError):
            if bytes(directory.resolve()) + b"/" in path.read_bytes():
                paths.append(path)
    return paths


@pytest.fixture(scope="session", autouse=True)
def remove_mark_copies(tmp_path_factory):
    """Removes the copies that this session's killed subscribers have left."""
    yield
    for path in list_mark_copies(tmp_path_factory.getbasetemp()):
        path.unlink(missing_ok=True)


@pytest.fixture
def start_program():
    with contextlib.ExitStack() as stack:

        def start_process(program, *arguments, wrapper_command=()):
            command = [*wrapper_command, BINARY_DIRECTORY / program, *map(str, arguments)]
            process = LineProcess(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start_process


@pytest.fixture
def key_file(tmp_path):
    return tmp_path / "key.pem"


@pytest.fixture
def public_key(start_program, key_file):
    return start_program("client-driver").call_method("generate_key", key_file=key_file)


@pytest.fixture
def open_client(cluster, start_program, key_file, public_key):
    """Grants the client "vm", and returns a function that starts a driver with that identity."""
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}})

    def start_driver(**options):
        driver = start_program("client-driver")
        defaults = {"config_file": cluster.client_config_file, "key_file": key_file, "client_name": "vm"}
        driver.instance_id = driver.call_method("open_client", **defaults | options)
        return driver

    return start_driver


def wait_for_updates(driver, last_epoch):
    """Returns [previous epoch, epoch, has_gap] for each call of on_epoch."""
    wait_until(lambda: last_epoch in (update[1] for update in driver.call_method("get_events")["epochs"]), "on_epoch")
    return driver.call_method("get_events")["epochs"]
