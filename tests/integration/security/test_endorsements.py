"""With an external CA, only the certificates that the cluster directory has installed act as members."""

import ssl
import subprocess
import time

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.agents import Host
from harness.external_ca import create_external_authority
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.upgrades import replace_program

END_LINE = "-----END CERTIFICATE-----\n"


def switch_to_external_authority(cluster, directory, issuing_days=3650):
    create_external_authority(directory, issuing_days)
    install_certificates(cluster, directory)


def install_certificates(cluster, directory):
    cluster.run_program("ca", "rotate", "--dir", cluster.directory, "--external-ca", directory / "corporate-root.pem")
    for member in cluster.members:
        command = ["openssl", "x509", "-req", "-in", member.directory / "request.csr", "-days", "90"]
        command += ["-CA", "issuing.pem", "-CAkey", "issuing.key", "-copy_extensions", "copy"]
        bundle = subprocess.check_output(command, cwd=directory) + (directory / "issuing.pem").read_bytes()
        (directory / "node.crt").write_bytes(bundle)
        options = ["--dir", cluster.directory, "--node", f"member-{member.id}"]
        cluster.run_program("certificate", "install", *options, directory / "node.crt")
    cluster.run_program("ca", "retire", "--dir", cluster.directory)
    cluster.tls_context = ssl.create_default_context(cafile=cluster.ca_file)


def replace_identity(member, directory):
    """Gives `member` another key, with a certificate for its name from the same CA. Its endorsement remains."""
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
    command += ["-subj", f"/CN=member-{member.id}", "-CA", "issuing.pem", "-CAkey", "issuing.key"]
    command += ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    certificate = subprocess.check_output([*command, "-keyout", "other.key"], cwd=directory, text=True)
    file = member.directory / "identity.pem"
    chain = "".join(block + END_LINE for block in file.read_text().split(END_LINE)[1:-1])
    file.write_text(certificate + chain + (directory / "other.key").read_text())


def test_certificate_with_the_name_of_a_member_and_another_key_is_refused(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3, start=False)
    switch_to_external_authority(cluster, tmp_path)
    cluster.start()
    member = cluster.members[2]
    member.terminate()
    replace_identity(member, tmp_path)
    member.start()
    wait_until(lambda: "no endorser" in cluster.members[0].log_file.read_text(), "the refusal")
    cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
    assert member.get("/readyz").status == 503


def test_agent_credential_needs_an_endorsed_issuer(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    switch_to_external_authority(cluster, tmp_path)
    member = cluster.start()
    with Host(cluster, "host0") as host:
        host.attach_client("vm")
        # An agent that trusts only the root, like one of release 0.6, accepts the relay and stores its credential.
        host.agent.stop()
        member.terminate()
        replace_identity(member, tmp_path)
        member.start()
        config_text = cluster.client_config_file.read_text()
        cluster.client_config_file.write_text(config_text.replace("ca.pem", f"{tmp_path}/corporate-root.pem"))
        admission_file = host.agent.cache_directory / "admission"
        admission_file.unlink(missing_ok=True)
        host.agent.start()
        wait_until(admission_file.exists, "the new credential")
        cluster.client_config_file.write_text(config_text)
        reader = host.start_reader(client_name="vm")
        wait_until(lambda: reader.call_method("get_status")["error_count"] > 3, "several attempts")
        assert not reader.call_method("get_status")["uses_agent"] and reader.get_epoch() == 0


def test_member_does_not_start_with_an_external_ca_and_no_endorser(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    switch_to_external_authority(cluster, tmp_path)
    (member,) = cluster.members
    (member.directory / "ca.pem").write_text((tmp_path / "corporate-root.pem").read_text())
    command = [BINARY_DIRECTORY / "clustermapd", "run", "--config", member.config_file]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and "ca rotate --external-ca" in result.stderr


@requires_release
def test_cluster_of_release_0_6_gets_endorsements_and_upgrades(create_cluster, tmp_path):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=3, start=False)
    switch_to_external_authority(cluster, tmp_path)
    cluster.start()
    cluster.program = "clustermapd"
    install_certificates(cluster, tmp_path)
    for member in cluster.members:
        identity, address = (member.directory / "identity.pem").read_text(), ("127.0.0.1", member.https_port)
        wait_until(lambda: ssl.get_server_certificate(address) in identity, "the new certificate")
    for member in cluster.members:
        replace_program(member, "clustermapd")
        cluster.apply_command({"type": "blocklist.add", "address": f"192.0.2.{member.id}"})
        cluster.wait_for_convergence()


def test_intermediate_ca_that_expires_before_the_certificate_has_a_warning(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    switch_to_external_authority(cluster, tmp_path, issuing_days=2)
    member = cluster.start()
    messages = [warning["message"] for warning in member.get("/v1/health").json["warnings"]]
    assert any("an intermediate CA" in message for message in messages), messages
    (line,) = [line for line in member.get("/v1/metrics").body.decode().splitlines() if 'kind="member"' in line]
    assert float(line.split()[-1]) - time.time() == pytest.approx(2 * 86_400, abs=3600)
