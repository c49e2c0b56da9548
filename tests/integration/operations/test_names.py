"""Members with DNS names. Each test runs again in namespaces of its own, with its own name servers."""

import functools
import json
import os
import subprocess
import sys
import time

import pytest

from faults.injection.network import UNSHARE_COMMAND
from harness import BINARY_DIRECTORY, wait_until
from harness.agents import create_key_file
from harness.library import LineProcess
from harness.name_server import TYPE_AAAA, NameServer

NAMESPACE_VARIABLE = "CLUSTERMAP_TEST_IN_NAMESPACE"
SILENT_ADDRESS = "198.51.100.1"
# A lookup that blocks anything for this long makes the test fail by a timeout.
LONG_LOOKUP_OPTIONS = "options timeout:30 attempts:5\n"


def run_in_namespace(test):
    @functools.wraps(test)
    def run_test(site):
        if site is not None:
            return test(site)
        command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", f"{__file__}::{test.__name__}"]
        subprocess.run([*UNSHARE_COMMAND, *command], env=os.environ | {NAMESPACE_VARIABLE: "1"}, check=True)

    return run_test


class Site:
    """Five members named m1.test to m5.test. The end of the PID namespace ends every process."""

    def __init__(self, directory):
        self.directory = directory
        self.resolver_file = directory / "resolv.conf"
        self.resolver_file.touch()
        for command in ["ip link set lo up", f"ip route add {SILENT_ADDRESS} dev lo"]:
            subprocess.run(command.split(), check=True)
        subprocess.run(["mount", "--bind", self.resolver_file, "/etc/resolv.conf"], check=True)
        NameServer("127.0.0.2").is_silent = lambda name, record_type: True
        self.name_server = NameServer("127.0.0.3")
        self.set_addresses("127.0.0.1")
        self.configure_resolver("127.0.0.3")
        self.members = {}
        addresses = ",".join(f"m{member_id}.test:{7000 + 10 * member_id}" for member_id in range(1, 6))
        subprocess.check_call([BINARY_DIRECTORY / "clustermapd", "init", "--dir", directory, "--members", addresses])

    def set_addresses(self, *addresses):
        self.name_server.addresses_by_name = {f"m{member_id}.test": addresses for member_id in range(1, 6)}

    def configure_resolver(self, *servers):
        self.resolver_file.write_text("".join(f"nameserver {server}\n" for server in servers) + LONG_LOOKUP_OPTIONS)

    def start_members(self, *member_ids):
        for member_id in member_ids or range(1, 6):
            command = [BINARY_DIRECTORY / "clustermapd", "run", "--config", f"member-{member_id}/config.toml"]
            self.members[member_id] = subprocess.Popen(command, cwd=self.directory)

    def stop_members(self, *member_ids):
        for member_id in member_ids or list(self.members):
            self.members[member_id].terminate()
            self.members.pop(member_id).wait()

    def run_clustermapctl(self, arguments):
        command = [BINARY_DIRECTORY / "clustermapctl", "--config", "client.toml", "-o", "json", *arguments.split()]
        environment = os.environ | {"RES_OPTIONS": "timeout:1"}
        return json.loads(subprocess.check_output(command, cwd=self.directory, env=environment, timeout=60))

    def start_cluster(self):
        self.start_members()
        self.run_clustermapctl("member wait --wait-timeout 50s")

    def wait_for_local_commit(self):
        command = [BINARY_DIRECTORY / "clustermapd", "token", "recover", "--config", "member-1/config.toml"]
        wait_until(lambda: subprocess.run(command, cwd=self.directory).returncode == 0, "a committed command", 25)

    def commit_epoch(self):
        return self.run_clustermapctl(f"client grant other --pools volumes:r --public-key {self.public_key}")["epoch"]

    def start_subscriber(self):
        options = {"cwd": self.directory, "stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        self.subscriber = LineProcess([BINARY_DIRECTORY / "client-driver"], **options)
        self.public_key = self.subscriber.call_method("generate_key", key_file="key.pem")
        self.run_clustermapctl("pool create volumes --pg-count 8 --size 3")
        self.run_clustermapctl(f"client grant vm --pools volumes:r --public-key {self.public_key}")
        self.subscriber.call_method("open_client", config_file="client.toml", key_file="key.pem", client_name="vm")

    def expect_propagation(self):
        self.subscriber.call_method("wait_for_epoch", epoch=self.commit_epoch(), timeout_ms=25_000)


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path) if NAMESPACE_VARIABLE in os.environ else None


@run_in_namespace
def test_cluster_works_while_the_first_name_server_is_silent(site):
    site.configure_resolver("127.0.0.2", "127.0.0.3")
    site.start_cluster()
    site.start_subscriber()
    site.expect_propagation()


@run_in_namespace
def test_names_of_dead_members_that_time_out_delay_nothing(site):
    site.start_cluster()
    site.stop_members()
    site.name_server.is_silent = lambda name, record_type: name in ("m1.test", "m2.test")
    site.start_members(3, 4, 5)
    site.start_subscriber()
    for member_id in (3, 4, 5):
        site.expect_propagation()
        site.stop_members(member_id)
        site.start_members(member_id)


@run_in_namespace
def test_search_continues_after_a_domain_whose_servers_fail(site):
    site.resolver_file.write_text("nameserver 127.0.0.3\nsearch broken.example absent.example site.example\n")
    site.name_server.addresses_by_name = {f"m{member_id}.test.site.example": ["127.0.0.1"] for member_id in range(1, 6)}
    site.name_server.is_failing = lambda name: name.endswith(".broken.example")
    site.start_members()
    site.wait_for_local_commit()


@run_in_namespace
def test_slow_name_server_overrides_a_later_one_without_the_zone(site):
    NameServer("127.0.0.4")
    site.configure_resolver("127.0.0.3", "127.0.0.4")
    site.name_server.delay_s = 1
    site.start_members()
    site.wait_for_local_commit()


@run_in_namespace
def test_slow_answer_over_tcp_is_accepted(site):
    site.name_server.delay_s, site.name_server.is_udp_truncated = 0.45, True
    site.start_members()
    site.wait_for_local_commit()


@run_in_namespace
def test_option_use_vc_selects_tcp(site):
    site.resolver_file.write_text("nameserver 127.0.0.3\noptions use-vc\n")
    site.name_server.is_udp_dropped = True
    site.start_members()
    site.wait_for_local_commit()


@run_in_namespace
def test_reset_by_a_name_server_raises_no_sigpipe(site):
    site.resolver_file.write_text("nameserver 127.0.0.3\noptions use-vc\n")
    site.name_server.resets_connections = True
    create_key_file(site.directory / "key.pem")
    command = [BINARY_DIRECTORY / "allocation-driver", "client.toml", "key.pem", "", ""]
    drivers = [LineProcess(command, cwd=site.directory, stdin=subprocess.PIPE) for _ in range(10)]
    server = site.name_server
    wait_until(lambda: server.reset_count >= 1000 or any(driver.poll() for driver in drivers), "1000 resets", 90)
    for driver in drivers:
        driver.expect_clean_exit()


@run_in_namespace
def test_last_good_addresses_outlast_dns(site):
    site.start_cluster()
    site.name_server.addresses_by_name = {}
    for is_silent in (False, True):
        site.name_server.is_silent = lambda name, record_type: is_silent
        time.sleep(6)  # Longer than the lifetime of an answer.
        site.stop_members(3, 4, 5)
        site.start_members(3, 4, 5)
        site.wait_for_local_commit()


@run_in_namespace
def test_every_address_of_both_families_is_tried(site):
    site.set_addresses(SILENT_ADDRESS, "192.0.2.9", "::1")
    site.start_cluster()
    site.start_subscriber()
    site.expect_propagation()
    assert site.run_clustermapctl("session list")["items"][0]["address"].startswith("[::1]:")


@run_in_namespace
def test_members_need_no_answer_for_the_other_family(site):
    site.name_server.is_silent = lambda name, record_type: record_type == TYPE_AAAA
    site.start_members()
    site.wait_for_local_commit()


@run_in_namespace
def test_ipv4_fence_applies_on_a_listener_for_both_families(site):
    site.start_cluster()
    site.start_subscriber()
    site.expect_propagation()
    assert site.run_clustermapctl("session list")["items"][0]["address"].startswith("127.0.0.1:")
    site.run_clustermapctl("blocklist add 127.0.0.1")
    wait_until(lambda: site.subscriber.call_method("get_status")["error_code"] == "blocklisted", "the fence")
