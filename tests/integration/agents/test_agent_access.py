"""What an agent admits, fences and reports, on real processes."""

import contextlib
import hashlib
import itertools
import mmap
import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from harness import wait_until
from harness.agents import Agent, Host
from harness.subscribers import create_daemon

NUMBERS = itertools.count(1)


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=3) as cluster:
        yield cluster


@pytest.fixture
def host(cluster):
    with Host(cluster, f"host{next(NUMBERS)}") as host:
        yield host


@pytest.fixture
def name():
    return f"vm{next(NUMBERS)}"


def advance_epoch(host):
    return host.grant_client(f"other{next(NUMBERS)}")


def fence_instance(cluster, name, instance_id):
    return cluster.apply_command({"type": "blocklist.add", "client": name, "instance_id": instance_id})["epoch"]


def list_store_mappings(process_id):
    return [line for line in Path(f"/proc/{process_id}/maps").read_text().splitlines() if "memfd:" in line]


def test_client_reads_epochs_without_a_wakeup_and_is_listed(cluster, host, name):
    reader = host.attach_client(name, instance_id="first")
    reader.call_method("set_processing", is_enabled=False)
    for _ in range(20):
        reader.wait_for_epoch(advance_epoch(host))
    wakeup_count = reader.call_method("get_status")["wakeup_count"]
    reader.call_method("set_processing", is_enabled=True)
    for _ in range(100):
        reader.wait_for_epoch(advance_epoch(host))
    assert reader.call_method("get_status")["wakeup_count"] - wakeup_count < 50

    def list_instances():
        return [item["instance_id"] for item in cluster.members[0].get(f"/v1/sessions?client={name}").json["items"]]

    wait_until(lambda: list_instances() == ["first"], "the session")
    reader.process.kill()
    wait_until(lambda: not list_instances(), "the end of the session")


def test_callbacks_see_every_epoch_across_fences_and_past_maps_are_served(cluster, host, name):
    reader = host.attach_client(name, queues_updates=True)
    first_epoch = wait_until(lambda: reader.call_method("get_updates"), "the first update")[0]["epoch"]
    for index in range(3):
        host.start_reader(client_name=name, instance_id=f"fenced{index}").wait_until_attached()
        last_epoch = fence_instance(cluster, name, f"fenced{index}")
        reader.wait_for_epoch(last_epoch)
    wait_until(lambda: reader.call_method("get_updates")[-1]["epoch"] == last_epoch, "the last update")
    updates = reader.call_method("get_updates")[1:]
    assert [(update["epoch"], update["has_gap"]) for update in updates] == [
        (epoch, False) for epoch in range(first_epoch + 1, last_epoch + 1)
    ]
    assert updates[-1]["keys"] == [f"a/block/instance/{name}/fenced2"]
    assert wait_until(lambda: reader.call_method("fetch_past_map", epoch=first_epoch - 1), "a map") == first_epoch - 1


@pytest.mark.parametrize("kind", ["instance", "address", "revocation"])
def test_fenced_reader_never_sees_its_fence_although_it_ignores_the_agent(cluster, host, name, kind):
    address = f"127.9.0.{next(NUMBERS)}"
    fenced = host.attach_client(name, instance_id="old", source_address=address)
    survivor = host.attach_client(f"{name}-survivor")
    fenced.call_method("set_processing", is_enabled=False)
    command = {
        "instance": {"type": "blocklist.add", "client": name, "instance_id": "old"},
        "address": {"type": "blocklist.add", "address": address},
        "revocation": {"type": "client.revoke", "name": name},
    }[kind]
    fence_epoch = cluster.apply_command(command)["epoch"]
    survivor.wait_for_epoch(advance_epoch(host))
    assert fenced.get_epoch() == fence_epoch - 1
    fenced.call_method("set_processing", is_enabled=True)
    fenced.wait_for_status(is_denied=True, is_stale=True)
    assert fenced.get_epoch() == fence_epoch - 1
    assert survivor.call_method("get_status")["error_count"] == 0


def test_client_that_attaches_just_after_its_fence_is_refused(cluster, host, name):
    host.attach_client(name)
    for index in range(10):
        fence_instance(cluster, name, f"late{index}")
        with host.start_reader(client_name=name, instance_id=f"late{index}") as reader:
            status = reader.wait_for_status(is_denied=True, error="blocklisted")
            assert str(host.agent.socket_path) in status["error_message"]
            assert reader.get_epoch() == 0


def test_fence_of_the_hosts_address_spares_the_agent_and_declared_addresses(cluster, host, name):
    undeclared = host.attach_client(name)
    declared = host.start_reader(client_name=name, source_address="127.8.0.1").wait_until_attached()
    epoch = cluster.apply_command({"type": "blocklist.add", "address": "127.0.0.1"})["epoch"]
    try:
        undeclared.wait_for_status(is_denied=True, error="blocklisted")
        declared.wait_for_epoch(advance_epoch(host))
        assert undeclared.get_epoch() < epoch
    finally:
        cluster.apply_command({"type": "blocklist.remove", "address": "127.0.0.1"})
    undeclared.wait_until_attached()


def test_grant_restricts_the_mapped_sections(host, name):
    reader = host.attach_client(name)
    reader.call_method("save_map")
    assert f"a/client/{name}" in reader.call_method("read_saved_map", prefix="a/")
    reader.wait_for_epoch(host.grant_client(name, sections=["topology", "pools"]))
    restricted = host.start_reader(client_name=name).wait_until_attached()
    for subscriber in (reader, restricted):
        subscriber.call_method("save_map")
        assert subscriber.call_method("read_saved_map", prefix="t/")
        assert subscriber.call_method("read_saved_map", prefix="a/") == {}
    unrestricted = host.attach_client(f"{name}-unrestricted")
    assert len(list_store_mappings(restricted.process.pid)) < len(list_store_mappings(unrestricted.process.pid))
    host.start_reader(client_name=name, sections=4).wait_for_status(error="forbidden")


def test_reader_cannot_write_the_store(host, name):
    reader = host.attach_client(name)
    assert {line.split()[1] for line in list_store_mappings(reader.process.pid)} == {"r--s", "---s"}
    # The agent's own descriptors are the ones that it passes on.
    descriptors = Path(f"/proc/{host.agent.process.pid}/fd").iterdir()
    store_files = [path for path in descriptors if "memfd:" in os.readlink(path)]
    assert store_files
    for path in store_files:
        with open(path, "r+b", buffering=0) as file:
            for change_file in (
                lambda: file.write(b"x"),
                lambda: file.truncate(0),
                lambda: mmap.mmap(file.fileno(), mmap.PAGESIZE),
            ):
                with pytest.raises(PermissionError):
                    change_file()
    reader.wait_for_epoch(advance_epoch(host))


def test_agent_does_not_serve_the_daemon_of_another_host(cluster, host, name):
    host.attach_client(name)
    daemon_id = next(NUMBERS)
    create_daemon(cluster, daemon_id, host="elsewhere", public_key=host.public_key)
    reader = host.start_reader(daemon_id=daemon_id)
    reader.wait_for_status(is_stale=False, uses_agent=False)
    assert f"the map does not place daemon {daemon_id} on host" in host.agent.log_file.read_text()
    assert not list_store_mappings(reader.process.pid)


def test_removed_agent_releases_its_subscribers_and_serves_again_when_added(cluster, host, name):
    reader = host.attach_client(name)
    cluster.apply_command({"type": "agent.remove", "host": host.agent.host})
    reader.wait_for_status(uses_agent=False, is_stale=False)
    reader.wait_for_epoch(advance_epoch(host))
    host.agent.add_to_map()
    reader.wait_until_attached()


def test_library_refuses_a_socket_that_forwards_to_the_agent(host, name, tmp_path):
    host.attach_client(name)
    requests = []

    def forward_handshake(listener):
        with listener.accept()[0] as subscriber, socket.socket(socket.AF_UNIX) as agent:
            agent.connect(str(host.agent.socket_path))
            agent.sendall(subscriber.recv(4096))
            subscriber.sendall(agent.recv(4096))
            requests.append(subscriber.recv(4096))

    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(tmp_path / "proxy"))
        listener.listen()
        thread = threading.Thread(target=forward_handshake, args=[listener])
        thread.start()
        reader = host.start_reader(client_name=name, socket_path=tmp_path / "proxy")
        thread.join()
    assert requests == [b""], "the library sent its hello"
    reader.wait_for_status(is_stale=False, uses_agent=False)


def test_library_refuses_the_agent_of_another_cluster(host, name, create_cluster):
    host.grant_client(name)
    with Host(create_cluster(member_count=1), "foreign") as foreign_host:
        foreign_host.attach_client(name)
        reader = host.start_reader(client_name=name, socket_path=foreign_host.agent.socket_path)
        reader.wait_for_status(is_stale=False, uses_agent=False)


def test_library_refuses_a_credential_from_a_denied_certificate(cluster, host, name, tmp_path):
    host.attach_client(name)
    for file in (cluster.client_config_file, cluster.ca_file):
        shutil.copy(file, tmp_path)
    identity_files = [member.directory / "identity.pem" for member in cluster.members]
    certificates = [x509.load_pem_x509_certificate(file.read_bytes()) for file in identity_files]
    keys = [item.public_key().public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo) for item in certificates]
    (tmp_path / "denied_keys.txt").write_text("".join(f"{hashlib.sha256(key).hexdigest()}\n" for key in keys))
    reader = host.start_reader(client_name=name, config_file=tmp_path / "client.toml")
    wait_until(lambda: reader.call_method("get_status")["error_count"] > 3, "several attempts")
    assert reader.get_epoch() == 0


def test_reader_in_another_time_namespace_judges_staleness_correctly(host, name):
    host.grant_client(name)
    if subprocess.run(["unshare", "--time", "true"], check=False).returncode != 0:
        pytest.skip("this user cannot create a time namespace")
    readers = [
        host.start_reader(client_name=name, command_prefix=["unshare", "--time", f"--boottime={offset_s}"])
        for offset_s in (-10, 1000)
    ]
    for reader in readers:
        reader.wait_until_attached().call_method("set_processing", is_enabled=False)
    host.agent.send_signal(signal.SIGSTOP)
    time.sleep(3.1)
    assert [reader.call_method("get_status")["is_stale"] for reader in readers] == [True, True]


def test_malformed_and_idle_connections_do_not_disturb_a_reader(host, name):
    reader = host.attach_client(name)
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(socket.socket(socket.AF_UNIX)) for _ in range(200)]
        for connection in connections:
            connection.connect(str(host.agent.socket_path))
        for connection, data, code in zip(
            connections, [b"\xff" * 4, b"\x01\0\0\0\xff", b"\0" * 4], [b"frame_too_large", b"malformed", b"malformed"]
        ):
            connection.sendall(data)
            assert code in connection.recv(4096)
        host.start_reader(client_name=name).wait_until_attached()
        reader.wait_for_epoch(advance_epoch(host))
        assert b"timeout" in connections[-1].recv(4096)
    assert reader.call_method("get_status")["error_count"] == 0


def test_startup_errors_name_their_cause(cluster, host):
    with Agent(cluster, f"{host.agent.host}-second") as agent:
        for option, value, message in [
            ("--socket", host.agent.socket_path, "another agent listens on"),
            ("--state-dir", host.agent.state_directory, str(host.agent.state_directory)),
            ("--key", agent.directory / "absent.pem", "absent.pem"),
            ("--host", "two words", '--host "two words" does not match'),
        ]:
            command = agent.make_command()
            command[command.index(option) + 1] = value
            result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
            assert result.returncode == 1 and message in result.stderr
        agent.start()
        wait_until(lambda: "code=unauthenticated" in agent.log_file.read_text(), "the refusal in the log")
        assert agent.stop() == 0 and not agent.socket_path.exists()
