"""Certificates from the operator's own CA, and alternative names."""

import socket
import ssl
import subprocess

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.external_ca import create_external_authority

LOAD_BALANCER_NAME = "map.example.com"


def run_clustermapd(*arguments):
    return subprocess.run([BINARY_DIRECTORY / "clustermapd", *arguments], capture_output=True, text=True)


@pytest.fixture
def directory(tmp_path):
    """Has an external CA, and `cluster` with the request of one member."""
    create_external_authority(tmp_path)
    options = ["--external-ca", tmp_path / "corporate-root.pem", "--alternative-names", f"{LOAD_BALANCER_NAME}, ::2"]
    assert run_clustermapd("init", "--dir", tmp_path / "cluster", "--members", "map1:7100", *options).returncode == 0
    return tmp_path


def sign_request(directory, *options, extensions=""):
    (directory / "extensions.cnf").write_text(extensions)
    command = ["openssl", "x509", "-req", "-in", "cluster/member-1/request.csr", "-copy_extensions", "copy"]
    command += ["-CA", "issuing.pem", "-CAkey", "issuing.key", "-extfile", "extensions.cnf", *options]
    return subprocess.check_output(command, cwd=directory)


def install_certificate(directory, bundle):
    (directory / "node.crt").write_bytes(bundle)
    arguments = ["--dir", directory / "cluster", "--node", "member-1", directory / "node.crt"]
    return run_clustermapd("certificate", "install", *arguments)


def test_bundle_in_any_order_and_saved_on_windows_is_installed(directory):
    assert not list((directory / "cluster").rglob("ca.key")) and not list(directory.rglob("identity.pem"))
    certificate, issuing = sign_request(directory), (directory / "issuing.pem").read_bytes()
    # A repeated request keeps the key that the CA has signed.
    assert run_clustermapd("certificate", "issue", "--dir", directory / "cluster", "--node", "member-1").returncode == 0
    bundle = (directory / "corporate-root.pem").read_bytes() + b"Bag Attributes\n" + issuing + certificate
    result = install_certificate(directory, b"\xef\xbb\xbf" + bundle.replace(b"\n", b"\r\n"))
    assert result.returncode == 0, result.stderr
    identity = (directory / "cluster/member-1/identity.pem").read_bytes()
    endorsement, _, key = identity.removeprefix(certificate + issuing).partition(b"-----END CERTIFICATE-----\n")
    assert endorsement.startswith(b"-----BEGIN CERTIFICATE") and key.startswith(b"-----BEGIN PRIVATE KEY")
    assert "no pending request" in install_certificate(directory, bundle).stderr


def test_certificate_in_der_from_the_root_is_installed(directory):
    options = ["-CA", "corporate-root.pem", "-CAkey", "corporate-root.key", "-outform", "DER"]
    assert install_certificate(directory, sign_request(directory, *options)).returncode == 0


@pytest.mark.parametrize(
    "options, extensions, expected_error",
    [
        (["-subj", "/CN=map1"], "", "common name 'map1'; expected 'member-1'"),
        ([], "subjectAltName=DNS:map1", f"lacks the alternative name {LOAD_BALANCER_NAME}"),
        ([], "extendedKeyUsage=serverAuth", "for clientAuth"),
        (["-days", "-1"], "", "certificate has expired"),
    ],
)
def test_unusable_certificate_is_refused_and_the_request_remains(directory, options, extensions, expected_error):
    issuing = (directory / "issuing.pem").read_bytes()
    result = install_certificate(directory, sign_request(directory, *options, extensions=extensions) + issuing)
    assert result.returncode == 1 and expected_error in result.stderr
    assert install_certificate(directory, sign_request(directory) + issuing).returncode == 0


def test_wrong_files_and_names_are_refused(directory):
    assert "unable to get local issuer" in install_certificate(directory, sign_request(directory)).stderr
    assert "key of the request" in install_certificate(directory, (directory / "issuing.pem").read_bytes()).stderr
    assert "PEM or DER" in install_certificate(directory, b"").stderr
    assert "no certificate yet" in run_clustermapd("ca", "retire", "--dir", directory / "cluster").stderr
    init = ["init", "--dir", directory / "other", "--members", "map1:7100"]
    assert "not a self-signed CA" in run_clustermapd(*init, "--external-ca", directory / "issuing.pem").stderr
    assert "not a DNS name" in run_clustermapd(*init, "--alternative-names", "map.example.com:443").stderr
    assert not (directory / "other").exists()


def test_running_and_joining_members_get_the_alternative_names(create_cluster):
    cluster = create_cluster(member_count=1)

    def connect_by_name():
        with socket.create_connection(("127.0.0.1", cluster.members[0].https_port)) as connection:
            cluster.tls_context.wrap_socket(connection, server_hostname=LOAD_BALANCER_NAME).close()
        return True

    with pytest.raises(ssl.SSLCertVerificationError):
        connect_by_name()
    cluster.run_program("certificate", "set-names", "--dir", cluster.directory, LOAD_BALANCER_NAME)
    wait_until(connect_by_name, "a certificate with the load balancer's name")
    for node, has_name in [(cluster.create_member(), True), (cluster.create_relay("edge1"), False)]:
        text = subprocess.check_output(["openssl", "x509", "-in", node.directory / "identity.pem", "-text"], text=True)
        assert (LOAD_BALANCER_NAME in text) == has_name
