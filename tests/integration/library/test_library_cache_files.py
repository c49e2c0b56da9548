"""A cache whose files disagree with each other or with the options, or whose writes fail for a while."""

import os
import resource

import pytest

from harness import wait_until
from harness.agents import Host
from harness.epochs import advance_epoch

WITHOUT_TOPOLOGY = 6


@pytest.fixture
def host(create_cluster):
    with Host(create_cluster(member_count=1), "host0") as host:
        host.grant_client("vm")
        yield host


@pytest.fixture
def cache_path(host, tmp_path):
    return tmp_path / "cache" / host.cluster.cluster_id


@pytest.fixture
def open_driver(host, start_program, cache_path):
    def open_client(wrapper_command=(), **options):
        driver = start_program("client-driver", wrapper_command=wrapper_command)
        identity = {"config_file": host.cluster.client_config_file, "key_file": host.key_file, "client_name": "vm"}
        driver.call_method("open_client", cache_directory=cache_path.parent, agent_socket="", **identity, **options)
        return driver

    return open_client


def fill_cache(driver, epoch):
    cached_map = driver.call_method("wait_for_epoch", epoch=epoch)
    driver.expect_clean_exit()
    return cached_map


def test_cache_records_deltas_after_it_replaces_a_corrupt_snapshot(host, open_driver, cache_path):
    # The relay reuses the snapshot that it has sent to the agent, so both processes start the same segment.
    fill_cache(open_driver(), advance_epoch(host.cluster))
    (cache_path / "snapshot").write_bytes(b"corrupt")
    expected = fill_cache(open_driver(), advance_epoch(host.cluster))
    host.cluster.kill_nodes()
    assert open_driver().call_method("get_map") == expected


def test_cache_loads_although_its_permitted_sections_are_outdated(host, open_driver, cache_path):
    epoch = host.grant_client("vm", sections=["topology", "pools"])
    expected = fill_cache(open_driver(), epoch)
    host.cluster.kill_nodes()
    for sections in (7, 6):
        (cache_path / "permitted-sections").write_text(f"{sections}\n")
        assert fill_cache(open_driver(), 0) == expected


def test_fresh_map_has_the_sections_that_a_cache_of_0_4_omits(host, open_driver, cache_path):
    fill_cache(open_driver(access=False), advance_epoch(host.cluster))
    (cache_path / "permitted-sections").unlink()

    def read_fresh_records(**options):
        reader = host.start_reader(client_name="vm", socket_path=cache_path / "absent", **options)
        reader.wait_for_status(is_stale=False)
        reader.call_method("save_map")
        return reader.call_method("read_saved_map", prefix="")

    assert read_fresh_records(cache_directory=cache_path.parent) == read_fresh_records()


def test_client_that_now_requests_all_sections_ignores_its_cache(host, open_driver):
    fill_cache(open_driver(access=False), advance_epoch(host.cluster))
    host.cluster.kill_nodes()
    assert open_driver().call_method("get_map")["epoch"] == 0


def test_cached_start_survives_a_file_size_limit(host, open_driver):
    fill_cache(open_driver(), advance_epoch(host.cluster))
    driver = open_driver(["prlimit", "--core=0", "--fsize=0"])
    epoch = advance_epoch(host.cluster)
    assert driver.call_method("wait_for_epoch", epoch=epoch)["epoch"] >= epoch


@pytest.mark.parametrize("uses_agent", [True, False], ids=["attached", "direct"])
def test_failed_write_of_the_revocations_is_repeated(host, cache_path, uses_agent):
    socket_path = None if uses_agent else cache_path / "absent"
    options = {"client_name": "vm", "sections": WITHOUT_TOPOLOGY, "cache_directory": cache_path.parent}
    reader = host.start_reader(socket_path=socket_path, **options)
    reader.wait_for_status(uses_agent=uses_agent, is_stale=False)
    resource.prlimit(reader.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    os.utime(cache_path, (0, 0))
    response = host.cluster.members[0].send_request("POST", "/v1/revocations", {"key_sha256": "ab" * 32})
    assert response.status == 200
    wait_until(lambda: cache_path.stat().st_mtime > 0, "the temporary file of the failed write")
    reader.wait_for_epoch(advance_epoch(host.cluster))
    resource.prlimit(reader.process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    wait_until((cache_path / "revocations").exists, "the cached revocations")
    assert b"ab" * 32 in (cache_path / "revocations").read_bytes()
