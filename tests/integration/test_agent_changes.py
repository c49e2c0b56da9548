"""Changes of certificates, keys and permissions under a running agent."""

import shutil

import pytest

from harness.agents import Host


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


@pytest.fixture
def host(cluster):
    with Host(cluster, "host") as host:
        host.grant_client("vm")
        yield host


def copy_client_files(cluster, directory):
    """Returns a client.toml whose ca.pem later changes of the cluster's directory do not affect."""
    directory.mkdir()
    shutil.copy(cluster.ca_file, directory)
    return shutil.copy(cluster.client_config_file, directory)


def test_subscribers_with_the_old_ca_attach_after_two_rotations(cluster, host, tmp_path):
    old_config_file = copy_client_files(cluster, tmp_path / "old")
    (member,) = cluster.members
    reader = host.start_reader(client_name="vm", config_file=old_config_file).wait_until_attached()
    for _ in range(2):
        cluster.run_program("ca", "rotate", "--dir", cluster.directory)
        cluster.run_program("ca", "retire", "--dir", cluster.directory)
        cluster.tls_context.load_verify_locations(cluster.ca_file)
        member.terminate()
        cluster.start()
        reader.wait_for_epoch(host.grant_client("other", sections=["topology"]))
        cluster.apply_command({"type": "client.revoke", "name": "other"})
        for config_file in (cluster.client_config_file, old_config_file):
            host.start_reader(client_name="vm", config_file=config_file).wait_until_attached()

    # The agent has stored the newest credential.
    member.terminate()
    host.agent.stop()
    host.agent.start()
    host.start_reader(client_name="vm").wait_for_status(uses_agent=True)
