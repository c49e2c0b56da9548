"""Members and subscribers under the resource limits of a process."""

import contextlib
import http.client
import itertools
import re
import resource
import signal
from pathlib import Path

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host, create_key_file
from harness.floods import make_batch
from harness.poison import list_helper_ids

MIB = 1 << 20
LIMIT_COMMAND = ["prlimit", f"--data={512 * MIB}"]

pytestmark = pytest.mark.skipif(
    b"__asan_init" in (BINARY_DIRECTORY / "client-driver").read_bytes(),
    reason="the sanitizer's shadow memory exceeds every limit",
)


def read_status_bytes(process_id, field):
    return int(re.search(rf"{field}:\s*(\d+) kB", Path(f"/proc/{process_id}/status").read_text())[1]) << 10


def fill_access_section(cluster, mebibytes):
    fence = {"type": "blocklist.add", "client": "c" * 128}
    for first_index in range(0, mebibytes * 1750, 1000):
        fences = [fence | {"instance_id": f"{first_index + index:0128}"} for index in range(1000)]
        cluster.apply_command(make_batch(fences))


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=1) as cluster:
        fill_access_section(cluster, 66)
        yield cluster


@pytest.fixture
def driver(cluster, start_program, key_file):
    public_key = create_key_file(key_file)
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": [public_key], "pools": {}})
    return start_program("client-driver")


def limit_address_space(process, additional_bytes):
    limit = read_status_bytes(process.pid, "VmSize") + additional_bytes
    resource.prlimit(process.pid, resource.RLIMIT_AS, (limit, resource.RLIM_INFINITY))


def test_a_member_restarts_with_a_map_of_an_eighth_of_its_data_limit(cluster):
    (member,) = cluster.members
    expected = cluster.wait_for_convergence()
    member.terminate()
    member.start(command_prefix=LIMIT_COMMAND)
    cluster.wait_for_leader(timeout_s=30)
    assert cluster.wait_for_convergence() == expected
    warnings = {warning["code"]: warning["message"] for warning in member.get("/v1/health").json["warnings"]}
    assert "RLIMIT_DATA allows this member 512 MiB" in warnings["memory_limit_low"]


def test_another_member_shows_a_low_memory_limit(create_cluster):
    observer, _, member = create_cluster(member_count=3).members
    member.terminate()
    member.start(command_prefix=LIMIT_COMMAND)

    def list_limited_member_ids():
        return [item["member_id"] for item in observer.get_status()["health"] if item["code"] == "memory_limit_low"]

    wait_until(lambda: member.id in list_limited_member_ids(), "the warning memory_limit_low")


def test_open_connections_count_towards_the_memory_limit(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    member.terminate()
    # It suffices for the default budget, within the check's tolerance, and about 90 connections.
    member.start(command_prefix=["prlimit", f"--data={1850 * MIB}"])
    cluster.wait_for_leader(timeout_s=30)

    def list_messages():
        return [item["message"] for item in member.get_status()["health"] if item["code"] == "memory_limit_low"]

    assert list_messages() == []
    with contextlib.ExitStack() as stack:
        for _ in range(120):
            connection = http.client.HTTPSConnection("127.0.0.1", member.https_port, context=cluster.tls_context)
            stack.callback(connection.close)
            # After a request, the timeout of an idle connection applies instead of that of a request.
            connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {cluster.admin_token}"})
            connection.getresponse().read()
        wait_until(lambda: any("HTTPS connections" in text for text in list_messages()), "memory_limit_low")
    wait_until(lambda: not list_messages(), "the end of memory_limit_low")


def test_a_client_needs_address_space_of_a_few_times_its_map(cluster, driver, key_file):
    limit_address_space(driver, 560 * MIB)
    driver.call_method("open_client", config_file=cluster.client_config_file, key_file=key_file, client_name="vm")
    assert driver.call_method("wait_until_fresh")["epoch"] > 0


def test_readers_copy_no_map_when_their_agent_dies(cluster):
    with Host(cluster, "host") as host:
        readers = [host.attach_client(f"reader{index}") for index in range(2)]
        initial_sizes = [read_status_bytes(reader.process.pid, "RssAnon") for reader in readers]
        host.agent.stop(signal.SIGKILL)
        epoch = host.grant_client("later")
        for reader, initial_size in zip(readers, initial_sizes):
            reader.wait_for_epoch(epoch)
            assert read_status_bytes(reader.process.pid, "RssAnon") < initial_size + 16 * MIB
            (helper_id,) = list_helper_ids(reader.process)
            assert read_status_bytes(helper_id, "RssAnon") < 16 * MIB
        host.agent.start()
        for reader in readers:
            reader.wait_until_attached()


def test_a_client_without_address_space_reports_it_and_recovers(cluster, driver, key_file):
    limit_address_space(driver, 100 * MIB)
    driver.call_method("open_client", config_file=cluster.client_config_file, key_file=key_file, client_name="vm")
    wait_until(lambda: driver.call_method("get_status")["error_code"] == "io_error", "the error")
    resource.prlimit(driver.pid, resource.RLIMIT_AS, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    assert driver.call_method("wait_until_fresh")["epoch"] > 0


def test_a_budget_is_not_raised_beyond_the_memory_limit_of_any_member(create_cluster):
    cluster = create_cluster(member_count=3)
    member, _, limited_member = cluster.members

    def set_budget(mebibytes):
        return member.send_request("POST", "/v1/budget", {"max_records": 10_000, "max_bytes": mebibytes * MIB}).json

    assert set_budget(200)["status"] == "applied"
    limited_member.terminate()
    limited_member.start(command_prefix=LIMIT_COMMAND)
    cluster.wait_for_leader(timeout_s=30)
    sizes = itertools.count(201)
    error = wait_until(lambda: set_budget(next(sizes)).get("error"), "the refusal of a larger budget")
    assert error["code"] == "failed_precondition" and "member 3: RLIMIT_DATA allows" in error["message"]
    for mebibytes in (150, 40, 80):
        assert set_budget(mebibytes)["status"] == "applied"
    assert set_budget(100)["error"]["code"] == "failed_precondition"
    response = member.send_request("POST", "/v1/budget", {"max_records": 10_000, "max_bytes": 100 * MIB})
    assert (response.status, response.json["status"]) == (422, "refused")
    assert member.get("/v1/budget").json["max_bytes"] == 80 * MIB
