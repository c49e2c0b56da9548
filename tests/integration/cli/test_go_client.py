"""The Go client: its tests on mock members, and those of clients/go/cluster_test.go on a real cluster."""

import os
import signal
import ssl
import subprocess

import pytest

from harness import REPOSITORY_DIRECTORY, wait_until

GO = REPOSITORY_DIRECTORY / "scripts/go"


@pytest.fixture(scope="module")
def test_program(tmp_path_factory):
    program = tmp_path_factory.mktemp("go") / "client.test"
    subprocess.run([GO, "test", "-c", "-race", "-tags", "cluster", "-o", program], check=True)
    return program


@pytest.fixture
def start_go_test(test_program, cluster, public_key):
    environment = os.environ | {"CLUSTERMAP_CONFIG": str(cluster.client_config_file), "TEST_PUBLIC_KEY": public_key}
    processes = []

    def start_test(name):
        command = [test_program, "-test.v", "-test.run", f"^{name}$"]
        processes.append(subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        return processes[-1]

    yield start_test
    for process in processes:
        process.kill()
        process.wait()


def assert_passes(process):
    output = process.communicate()[0].decode()
    assert process.returncode == 0 and "--- PASS" in output, output


def test_go_tests_on_mock_members_pass():
    subprocess.run([GO, "test", "-race", "-count=1", "./..."], check=True)


def test_each_outcome_of_a_command_has_its_class(start_go_test):
    assert_passes(start_go_test("TestClusterOutcomes"))


def test_retried_allocation_returns_the_same_snapshot_id(start_go_test):
    assert_passes(start_go_test("TestClusterSnapshots"))


def test_list_names_pools_as_one_epoch_does(start_go_test):
    assert_passes(start_go_test("TestClusterListNamesPoolsAsOneEpochDoes"))


def test_writes_apply_once_and_are_watched_once_while_leaders_fail(cluster, start_go_test):
    process = start_go_test("TestClusterWritesAndWatchUnderFaults")

    def wait_for_writes(excluded_member=None):
        member = next(member for member in cluster.members if member is not excluded_member)
        first_epoch = member.get_status()["epoch"]
        wait_until(lambda: process.poll() is not None or member.get_status()["epoch"] > first_epoch + 30, "30 epochs")

    wait_for_writes()
    leader = cluster.wait_for_leader()
    leader.kill()
    wait_for_writes(leader)
    leader = cluster.start()
    leader.send_signal(signal.SIGSTOP)
    wait_for_writes(leader)
    leader.send_signal(signal.SIGCONT)
    wait_for_writes(leader)
    assert_passes(process)


def test_example_starts_migrates_and_evacuates_a_vm_with_its_volume(create_cluster, public_key):
    cluster = create_cluster(member_count=1)
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})
    environment = os.environ | {"CLUSTERMAP_CONFIG": str(cluster.client_config_file)}
    command = [GO, "run", "./examples/move-vm", "vm-17", public_key, "volumes", "disk-1"]
    lines = subprocess.check_output(command, env=environment, text=True).splitlines()
    assert "fenced instances: 1" in lines
    assert [line.split()[1] for line in lines if line.startswith("writer:")] == ["vm-17", "vm-17-rescue"]
    (volume,) = cluster.members[0].get("/v1/namespaces?pool=volumes").json["items"]
    assert volume["attachments"] == [{"client": "vm-17-rescue", "access": "rw", "exclusive": True}]
    client = cluster.members[0].get("/v1/clients/vm-17").json["item"]
    assert client["instance_ids"] == ["boot-3"]
    # A fenced instance keeps its location.
    assert {item["instance_id"]: item["host"] for item in client["locations"]} == {"boot-2": "host2", "boot-3": "host3"}


def test_client_with_the_first_ca_follows_two_rotations(cluster, start_go_test):
    first_authority = cluster.ca_file.read_bytes()
    for _ in range(2):
        cluster.run_program("ca", "rotate", "--dir", cluster.directory)
    for member in cluster.members:
        identity = (member.directory / "identity.pem").read_text()
        address = ("127.0.0.1", member.https_port)
        wait_until(lambda: ssl.get_server_certificate(address) in identity, "the new certificate")
    cluster.ca_file.write_bytes(first_authority)
    assert_passes(start_go_test("TestClusterSnapshots"))
