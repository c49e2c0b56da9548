"""The Python REST client reloads ca.pem and denied_keys.txt."""

import shutil

import pytest

import clustermap


@pytest.fixture
def config_directory(cluster, tmp_path):
    directory = tmp_path / "application"
    directory.mkdir()
    for name in ("client.toml", "ca.pem", "admin.token"):
        shutil.copy(cluster.directory / name, directory)
    return directory


def test_deny_list_holds_after_a_change_of_directory_and_while_it_is_inaccessible(
    cluster, config_directory, monkeypatch
):
    def expect_denial():
        with pytest.raises(clustermap.UnavailableError, match="denied_keys.txt"):
            client.get_status()

    deny_file = config_directory / "denied_keys.txt"
    deny_file.write_text("\n".join(member["key_sha256"] for member in cluster.members[0].get_status()["members"]))
    monkeypatch.chdir(config_directory)
    with clustermap.Client("client.toml", timeout_s=1) as client:
        monkeypatch.chdir("/")
        expect_denial()
        # Unlike a missing permission, a loop of links fails stat() for root too.
        deny_file.unlink()
        deny_file.symlink_to(deny_file)
        expect_denial()


def test_malformed_deny_list_does_not_keep_a_retired_ca(cluster, config_directory, tmp_path):
    rotated_directory = tmp_path / "rotated"
    shutil.copytree(cluster.directory, rotated_directory, ignore=shutil.ignore_patterns("data", "run", "*.bin*"))
    for action in ("rotate", "retire"):
        cluster.run_program("ca", action, "--dir", rotated_directory)
    with clustermap.Client(config_directory / "client.toml", timeout_s=1) as client:
        (config_directory / "denied_keys.txt").write_text("0" * 63)
        shutil.copy(rotated_directory / "ca.pem", config_directory)
        with pytest.raises(clustermap.UnavailableError, match="certificate"):
            client.get_status()
