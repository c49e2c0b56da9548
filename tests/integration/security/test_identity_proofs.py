"""Identity proofs of the library, and instances that are bound to keys, on a real cluster."""

import contextlib
import dataclasses
import os

import pytest

from clustermap import records
from clustermap.identity import PeerIdentity, check_identity, prove_identity, verify_identity, verify_proof_signature
from clustermap.subscriber import Sections, Subscriber, SubscriptionError
from harness import wait_until
from harness.agents import Host, Reader, create_key_file
from harness.clustermapctl import Clustermapctl
from harness.identity_proofs import make_proof
from harness.releases import RELEASE_DIRECTORY, requires_release
from harness.subscribers import create_daemon, encode_public_key, grant_client

BINDING = b"b" * 32
ADDRESS = "192.0.2.7:6800"


@pytest.fixture(scope="module")
def cluster(open_cluster):
    with open_cluster(member_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def daemon_credentials(cluster):
    return [create_daemon(cluster, daemon_id) for daemon_id in range(2)]


@pytest.fixture
def subscribe(cluster):
    """Returns a function that opens a subscriber which holds the newest epoch."""
    with contextlib.ExitStack() as stack:

        def open_subscriber(credentials, sections=Sections.ALL):
            subscriber = stack.enter_context(Subscriber(cluster.client_config_file, credentials, sections))
            subscriber.wait_for_epoch(cluster.members[0].get("/v1/daemons?consistency=linearizable").json["epoch"])
            return subscriber

        yield open_subscriber


def expect_error(pattern):
    return pytest.raises(SubscriptionError, match=pattern)


def test_client_and_daemons_prove_their_identities_to_each_other(cluster, daemon_credentials, subscribe):
    credentials = grant_client(cluster, "mutual")
    vm = subscribe(credentials, Sections.TOPOLOGY)
    first, second = map(subscribe, daemon_credentials)
    proof = prove_identity(vm, BINDING, daemon_id=0)
    arguments = credentials.private_key, cluster.cluster_id, BINDING, "daemon/0", "client/mutual"
    assert proof == make_proof(*arguments, credentials.instance_id)
    expected = PeerIdentity(None, "mutual", credentials.instance_id, encode_public_key(credentials), ADDRESS)
    assert verify_identity(first, proof, BINDING, ADDRESS) == expected
    assert verify_identity(vm, prove_identity(first, BINDING, client_name="mutual"), BINDING, ADDRESS).daemon_id == 0
    peer = verify_identity(second, prove_identity(first, BINDING, daemon_id=1), BINDING, ADDRESS)
    assert (peer.daemon_id, peer.client_name, peer.instance_id) == (0, None, daemon_credentials[0].instance_id)


def test_proof_is_valid_only_for_its_channel_verifier_and_cluster(cluster, daemon_credentials, subscribe):
    credentials = grant_client(cluster, "bound")
    first, second = map(subscribe, daemon_credentials)
    proof = prove_identity(subscribe(credentials), BINDING, daemon_id=0)
    assert verify_identity(first, proof, BINDING, ADDRESS).client_name == "bound"
    with expect_error("unauthenticated: the signature of client/bound is not valid"):
        verify_identity(first, proof, b"c" * 32, ADDRESS)
    with expect_error("unauthenticated: the proof is for daemon/0, but this process is daemon/1"):
        verify_identity(second, proof, BINDING, ADDRESS)
    with expect_error("unauthenticated: the signature"):
        verify_identity(second, proof.replace(b"daemon/0", b"daemon/1"), BINDING, ADDRESS)
    with expect_error("unauthenticated: the proof names this process"):
        verify_identity(first, prove_identity(first, BINDING, daemon_id=0), BINDING, ADDRESS)
    parties = BINDING, "daemon/0", "client/bound", "1"
    with expect_error("unauthenticated: the signature"):
        verify_identity(first, make_proof(credentials.private_key, "another", *parties), BINDING, ADDRESS)
    unlisted_proof = make_proof(os.urandom(32), cluster.cluster_id, *parties)
    assert verify_proof_signature(first, unlisted_proof, BINDING, ADDRESS).client_name == "bound"
    with expect_error("unauthenticated: epoch .* does not list the key"):
        verify_identity(first, unlisted_proof, BINDING, ADDRESS)
    for prover in ("daemon/1", "daemon/7"):
        forged_proof = make_proof(credentials.private_key, cluster.cluster_id, BINDING, "daemon/0", prover, "1")
        with expect_error("unauthenticated: epoch .* does not list the key"):
            verify_identity(first, forged_proof, BINDING, ADDRESS)


def test_bad_input_gets_an_error(cluster, daemon_credentials, subscribe):
    first, second = map(subscribe, daemon_credentials)
    proof = prove_identity(second, BINDING, daemon_id=0)
    for index in range(len(proof)):
        with expect_error("malformed: the proof is truncated"):
            verify_proof_signature(first, proof[:index], BINDING, ADDRESS)
        altered_proof = proof[:index] + bytes([proof[index] ^ 1]) + proof[index + 1:]
        with expect_error("malformed|unauthenticated"):
            verify_proof_signature(first, altered_proof, BINDING, ADDRESS)
    with expect_error("malformed: the proof has 1 trailing bytes"):
        verify_identity(first, proof + b"\0", BINDING, ADDRESS)
    for prover, instance_id in [("daemon/01", "1"), ("daemon/4294967295", "1"), ("client/", "1"), ("daemon/1", "a/b")]:
        arguments = cluster.cluster_id, BINDING, "daemon/0", prover, instance_id
        with expect_error("malformed: the proof has an invalid principal or instance_id"):
            verify_identity(first, make_proof(daemon_credentials[1].private_key, *arguments), BINDING, ADDRESS)
    for binding in (b"", b"b" * 15, b"b" * 256):
        with expect_error("invalid_argument: channel_binding has"):
            prove_identity(second, binding, daemon_id=0)
        with expect_error("invalid_argument: channel_binding has"):
            verify_identity(first, proof, binding, ADDRESS)
    with expect_error("invalid_argument: .*address"):
        verify_proof_signature(first, proof, BINDING, "host0")


def test_later_maps_end_a_verified_identity(cluster, daemon_credentials, subscribe):
    verifier = subscribe(daemon_credentials[0])
    other_key = encode_public_key(daemon_credentials[1])
    cases = [
        ({"type": "blocklist.add", "client": "later0", "instance_id": "1"}, "blocklisted"),
        ({"type": "client.assign", "name": "later1", "instance_ids": ["2"]}, "blocklisted"),
        ({"type": "client.set_keys", "name": "later2", "public_keys": [other_key]}, "unauthenticated"),
        ({"type": "client.revoke", "name": "later3"}, "unauthenticated"),
        ({"type": "daemon.set_key", "id": 4}, "unauthenticated"),
        ({"type": "blocklist.add", "address": "198.51.100.5"}, "blocklisted"),
        ({"type": "blocklist.add", "address": "198.51.100.6"}, "blocklisted"),
    ]
    for index, (command, code) in enumerate(cases):
        credentials = create_daemon(cluster, index) if index in (4, 5) else grant_client(cluster, f"later{index}")
        prover = subscribe(dataclasses.replace(credentials, instance_id="1"))
        verifier.wait_for_epoch(prover.state.epoch)
        peer = verify_identity(verifier, prove_identity(prover, BINDING, daemon_id=0), BINDING, f"198.51.100.{index}")
        verifier.wait_for_epoch(cluster.apply_command(command)["epoch"])
        with expect_error(code):
            check_identity(verifier, peer)


def test_fenced_process_cannot_subscribe_or_prove_as_its_successor(cluster, daemon_credentials, subscribe):
    ctl = Clustermapctl(cluster)
    shared = grant_client(cluster, "migrated")
    source, target = (
        dataclasses.replace(shared, instance_id=name, private_key=os.urandom(32)) for name in ("source", "target")
    )
    ctl.get_json(f"client assign migrated source --instance-key source={encode_public_key(source)}")
    source_subscriber = subscribe(source)
    ctl.get_json(f"client assign migrated source target --instance-key target={encode_public_key(target)}")
    verifier = subscribe(daemon_credentials[0])
    source_peer = verify_identity(verifier, prove_identity(source_subscriber, BINDING, daemon_id=0), BINDING, ADDRESS)
    keys = {"source": encode_public_key(source), "target": encode_public_key(target)}
    assert ctl.get_json("client show migrated")["item"]["instance_keys"] == keys

    epoch = ctl.get_json("client assign migrated target --wait")["epoch"]
    with expect_error("revoked|unauthenticated"):
        source_subscriber.wait_for_epoch(epoch)
    verifier.wait_for_epoch(epoch)
    with expect_error("unauthenticated"):
        check_identity(verifier, source_peer)
    for private_key in (source.private_key, shared.private_key):
        with expect_error("unauthenticated"):
            subscribe(dataclasses.replace(target, private_key=private_key))
        proof = make_proof(private_key, cluster.cluster_id, BINDING, "daemon/0", "client/migrated", "target")
        with expect_error("unauthenticated"):
            verify_identity(verifier, proof, BINDING, ADDRESS)
    proof = prove_identity(subscribe(target), BINDING, daemon_id=0)
    assert verify_identity(verifier, proof, BINDING, ADDRESS).instance_id == "target"
    client = records.decode_record(b"a/client/migrated", verifier.state.records[b"a/client/migrated"])
    assert client.instance_keys == (records.InstanceKey("target", target.get_public_key()),)


@pytest.mark.parametrize("sections", [Sections.ALL, Sections.TOPOLOGY | Sections.POOLS], ids=["whole", "filtered"])
def test_agent_admits_a_bound_instance_only_with_its_key(cluster, sections):
    name = f"attached{sections.value}"
    with Host(cluster, name) as host:

        def start_reader(key_file):
            options = {"client_name": name, "instance_id": "1", "sections": sections.value}
            return host.enter_context(Reader(host.agent, key_file=key_file, **options))

        host.grant_client(name)
        unbound_reader = start_reader(host.key_file).wait_until_attached()
        key_file = host.agent.directory / "instance.pem"
        command = {"type": "client.assign", "name": name, "instance_ids": ["1"]}
        epoch = cluster.apply_command(command | {"instance_keys": {"1": create_key_file(key_file)}})["epoch"]
        unbound_reader.wait_for_status(is_denied=True)
        start_reader(key_file).wait_until_attached().wait_for_epoch(epoch)
        claiming_reader = start_reader(host.key_file)
        claiming_reader.wait_for_status(is_denied=True)
        assert claiming_reader.get_epoch() == 0


def test_undo_reverts_each_change_of_a_binding(cluster):
    ctl = Clustermapctl(cluster)
    credentials = grant_client(cluster, "undone")
    first_key, second_key = (
        encode_public_key(dataclasses.replace(credentials, private_key=os.urandom(32))) for _ in range(2)
    )
    ctl.get_json(f"client assign undone a b --instance-key a={first_key}")
    for arguments in (f"a b --instance-key b={second_key}", "a b --instance-key a=", "b"):
        log_index = ctl.get_json(f"client assign undone {arguments}")["log_index"]
        assert ctl.get_json("client show undone")["item"].get("instance_keys") != {"a": first_key}
        ctl.get_json(f"undo {log_index} --yes")
        assert ctl.get_json("client show undone")["item"]["instance_keys"] == {"a": first_key}


@requires_release
def test_library_of_the_previous_release_works_until_an_instance_is_bound(create_cluster):
    cluster = create_cluster(member_count=1)
    with Host(cluster, "host0") as host:
        old_program = str(RELEASE_DIRECTORY / "bin/agent-reader")
        host.grant_client("vm")
        create_daemon(cluster, 0, public_key=host.public_key)
        old_daemon = host.start_reader(daemon_id=0, program=old_program).wait_until_attached()
        old_daemon.call_method("boot_daemon")
        old_daemon.wait_for_status(is_up=True)
        command = {"type": "client.assign", "name": "vm", "instance_ids": ["1"]}
        old_daemon.wait_for_epoch(cluster.apply_command(command)["epoch"])

        command |= {"instance_keys": {"1": create_key_file(cluster.directory / "instance.pem")}, "force": True}
        error = cluster.members[0].send_command(command).json["error"]
        assert "daemon 0 is up, and booted without the feature instance_keys" in error["message"]
        old_daemon.process.kill()
        cluster.apply_command({"type": "daemon.mark_down", "id": 0, "force": True})
        cluster.apply_command(command)
        host.attach_client("later")  # The agent then holds the requirement.
        restarted = host.start_reader(daemon_id=0, program=old_program)
        wait_until(lambda: "instance_keys" in str(restarted.call_method("get_status")), "the refusal")
        assert restarted.get_epoch() == 0
