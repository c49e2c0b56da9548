"""The library in a process that can allocate no memory, or start no thread."""

import subprocess
import time

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host
from harness.epochs import advance_epoch

UNLIMITED = 1 << 62


@pytest.fixture
def host(create_cluster):
    with Host(create_cluster(member_count=1), "host0") as host:
        host.attach_client("vm")
        yield host


@pytest.fixture
def start_driver(host, start_program):
    def start_process(cache_directory="", agent_socket="", **options):
        arguments = (host.cluster.client_config_file, host.key_file, cache_directory, agent_socket)
        return start_program("allocation-driver", *arguments, **options)

    return start_process


def wait_for_update(driver, epoch, main_budget=UNLIMITED, other_budget=UNLIMITED):
    def has_epoch():
        response = driver.exchange_line(f"{main_budget} {other_budget}")
        assert response, f"the driver ended with status {driver.wait()}"
        return int(response) >= epoch

    wait_until(has_epoch, f"epoch {epoch}")


@pytest.mark.parametrize("uses_agent", [True, False], ids=["attached", "direct"])
def test_client_recovers_after_all_allocations_have_failed(host, start_driver, tmp_path, uses_agent):
    agent_socket = host.agent.socket_path if uses_agent else ""
    drivers = [start_driver(tmp_path / f"cache{index}", agent_socket) for index in range(16)]
    epoch = advance_epoch(host.cluster)
    for index, driver in enumerate(drivers):
        wait_for_update(driver, epoch)
        wait_for_update(driver, epoch, main_budget=max(0, index - 1))
    drivers.pop(0).expect_clean_exit()
    for _ in range(3):
        epoch = advance_epoch(host.cluster)
    wait_for_update(start_driver(agent_socket=agent_socket), epoch)
    for driver in drivers:
        wait_for_update(driver, 0)
    epoch = advance_epoch(host.cluster)
    for driver in drivers:
        wait_for_update(driver, epoch)
        driver.expect_clean_exit()


@pytest.mark.parametrize(("allocator", "stride"), [("calloc", 1), ("new", 1), ("malloc", 20)])
def test_first_connection_survives_failed_allocations(host, allocator, stride):
    for agent_socket in ("", host.agent.socket_path):
        arguments = (host.cluster.client_config_file, host.key_file, agent_socket, allocator, str(stride))
        subprocess.run([BINARY_DIRECTORY / "first-connection-driver", *arguments], check=True)


def start_drivers_after_an_epoch(host, start_driver, driver_count):
    """Returns an epoch and drivers whose first map is later."""
    old_epoch = advance_epoch(host.cluster)
    epoch = advance_epoch(host.cluster)
    drivers = [start_driver() for _ in range(driver_count)]
    for driver in drivers:
        wait_for_update(driver, epoch)
    return old_epoch, drivers


def wait_for_past_maps(drivers, old_epoch):
    # The library would replace a lost request at its deadline, 30 s after its start.
    deadline = time.monotonic() + 20
    for driver in drivers:
        timeout_s = max(1, deadline - time.monotonic())
        wait_until(lambda: fetch_past_map(driver, old_epoch) == "ok", "the past map", timeout_s)


def test_past_map_request_is_answered_after_failed_allocations(host, start_driver):
    """Each driver runs out of memory at another allocation for the pages of its request."""
    old_epoch, drivers = start_drivers_after_an_epoch(host, start_driver, 32)
    for index, driver in enumerate(drivers):
        assert driver.exchange_line(f"fetch-and-fail {old_epoch} {3 * index}") == "pending"
    wait_for_past_maps(drivers, old_epoch)


def test_client_recovers_from_failed_allocations_within_a_fetch(host, start_driver):
    """Each driver runs out of memory at another allocation of clustermap_fetch_past_map(), except for the last."""
    old_epoch, drivers = start_drivers_after_an_epoch(host, start_driver, 40)
    responses = [driver.exchange_line(f"fail-and-fetch {old_epoch} {budget}") for budget, driver in enumerate(drivers)]
    epoch = advance_epoch(host.cluster)
    wait_for_past_maps(drivers, old_epoch)
    for driver in drivers:
        wait_for_update(driver, epoch)
    assert set(responses) == {"io_error", "pending"} and responses[-1] == "pending"


def fetch_past_map(driver, epoch):
    response = driver.exchange_line(f"fetch {epoch}")
    assert response in ("ok", "pending", "io_error")
    return response


def test_past_map_query_is_repeated_after_all_allocations_have_failed(create_cluster, start_program):
    """Each driver runs out of memory at another allocation, such as that of the timer for a postponed query."""
    cluster = create_cluster(member_count=1)
    relay = cluster.add_relay("core")
    relay.start()
    wait_until(lambda: "map_received" in relay.log_file.read_text(), "the relay's map")
    old_epoch = advance_epoch(cluster)
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        wait_until(lambda: f"relay={relay.address}" in host.agent.log_file.read_text(), "a feed from the relay", 120)
        arguments = (cluster.client_config_file, host.key_file, "", host.agent.socket_path)
        drivers = [start_program("allocation-driver", *arguments) for _ in range(48)]
        epoch = advance_epoch(cluster)
        for driver in drivers:
            wait_for_update(driver, epoch)
        cluster.members[0].kill()

        def wait_for_failed_read():
            offset, message = len(relay.log_file.read_text()), f"cannot read epoch {old_epoch}:"
            wait_until(lambda: message in relay.log_file.read_text()[offset:], "a failed read")
            time.sleep(0.5)  # Lets the page reach the drivers. A shorter time can only hide the bug.

        for budget, driver in enumerate(drivers):
            assert driver.exchange_line(f"fetch {old_epoch}").strip() == "pending"
            wait_for_update(driver, epoch, main_budget=budget)
        wait_for_failed_read()
        for driver in drivers:
            wait_for_update(driver, epoch)
            driver.exchange_line(f"fetch {epoch}")  # Abandons the first request, which the failure may have dropped.
            assert driver.exchange_line(f"fetch {old_epoch}").strip() == "pending"
        wait_for_failed_read()
        cluster.start()
        # The library would replace a lost query at its deadline, about 20 s from now.
        for driver in drivers:
            wait_until(lambda: driver.exchange_line(f"fetch {old_epoch}").strip() == "ok", "the past map", 15)


def test_cache_has_the_epochs_for_which_its_thread_lacked_memory(host, start_driver, tmp_path):
    driver = start_driver(tmp_path)
    wait_for_update(driver, advance_epoch(host.cluster))
    driver.expect_clean_exit()
    # Only the first delta of a process needs memory, for the segment's path.
    driver = start_driver(tmp_path)
    wait_for_update(driver, 1, other_budget=0)
    epoch = advance_epoch(host.cluster)
    wait_for_update(driver, epoch, other_budget=0)
    wait_for_update(driver, epoch)
    driver.expect_clean_exit()
    host.cluster.kill_nodes()
    wait_for_update(start_driver(tmp_path), epoch)


def test_cache_works_while_no_thread_can_be_started(host, start_driver, tmp_path):
    # RLIMIT_NPROC does not apply to root. A thread's stack has the size of RLIMIT_STACK, and counts as data.
    without_threads = ["prlimit", f"--stack={1 << 30}", f"--data={1 << 29}"]
    for wrapper_command in ([], without_threads):
        driver = start_driver(tmp_path, wrapper_command=wrapper_command)
        epoch = advance_epoch(host.cluster)
        wait_for_update(driver, epoch)
        driver.expect_clean_exit()
    host.cluster.kill_nodes()
    wait_for_update(start_driver(tmp_path), epoch)
