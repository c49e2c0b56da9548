"""Executes the command blocks of docs/runbooks/ on real members, with simulated_hosts.sh for SSH, apt and systemd."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import tomllib

import pytest

from clustermap.subscriber import Credentials, Subscriber, SubscriptionError
from harness.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from harness.external_ca import create_external_authority
from harness.ports import PortRange
from harness.subscribers import encode_public_key, fill_cache
from harness.waiting import wait_until

RUNBOOK_DIRECTORY = REPOSITORY_DIRECTORY / "docs/runbooks"


class Site:
    """An admin machine, hosts 1 to 6 for members, and a host for a relay."""

    prelude = f"source '{REPOSITORY_DIRECTORY}/tests/harness/simulated_hosts.sh'"
    hosts = {member_id: f"127.0.1.{member_id}" for member_id in range(1, 7)}
    relay_host = "127.0.1.7"

    def __init__(self, directory, port):
        self.directory = directory
        self.port = port
        self.cluster_directory = directory / "cluster"
        for host in [*self.hosts.values(), self.relay_host]:
            self.get_state_directory(host).mkdir(parents=True, exist_ok=True)
        for program in ["clustermapd", "clustermapd-faults", "clustermapd-next"]:
            (directory / program).mkdir()
            agent_file = BINARY_DIRECTORY.resolve() / "clustermap-agent"
            (directory / program / "clustermap-agent_1.deb").write_text(str(agent_file))
            (directory / program / "clustermap-server_1.deb").write_text(str(BINARY_DIRECTORY.resolve() / program))

    def get_state_directory(self, host):
        return self.directory / "hosts" / host

    def format_hosts(self, *member_ids):
        return "(" + " ".join(f"[{member_id}]={self.hosts[member_id]}" for member_id in member_ids) + ")"

    def run_script(self, *lines):
        environment = os.environ | {
            "PATH": f"{BINARY_DIRECTORY.resolve()}:{os.environ['PATH']}",
            "HOSTS_DIRECTORY": str(self.directory / "hosts"),
        }
        script = "\n".join([self.prelude, *read_blocks("README"), *lines])
        return subprocess.check_output(["bash", "-euc", script], cwd=self.directory, env=environment, text=True)

    def run_runbook(self, runbook_name, blocks=slice(None), **variables):
        """Runs `blocks` of those after the first, whose assignments `variables` override."""
        assignments, *commands = read_blocks(runbook_name)
        variables = {"port": self.port, "packages": "clustermapd"} | variables
        overrides = [f"{name}={value}" for name, value in variables.items()]
        return self.run_script(assignments, *overrides, *commands[blocks])

    def run_clustermapctl(self, arguments):
        return json.loads(self.run_script(f"clustermapctl -o json {arguments}"))

    def list_values(self, noun, field):
        return [item[field] for item in self.run_clustermapctl(f"{noun} list")["items"]]

    def install_cluster(self, program="clustermapd"):
        self.run_runbook("install", hosts=self.format_hosts(1, 2, 3, 4, 5), packages=program)

    def connect_subscriber(self, host):
        credentials = Credentials(os.urandom(32), client_name="vm-17")
        command = "client grant vm-17 --pool volumes:rw"
        if host == self.relay_host:  # It serves only its rack.
            daemon_id = len(self.list_values("daemon", "id"))
            credentials = Credentials(os.urandom(32), daemon_id=daemon_id)
            command = f"daemon create {daemon_id} --host storage-17 --rack rack7 --weight 1"
        epoch = self.run_clustermapctl(f"{command} --public-key {encode_public_key(credentials)}")["epoch"]
        subscriber = Subscriber(self.cluster_directory / "client.toml", credentials, addresses=[(host, self.port + 2)])
        subscriber.wait_for_epoch(epoch)
        return subscriber

    def erase_disk(self, member_id):
        data_directory = self.get_state_directory(self.hosts[member_id]) / "member/data"
        shutil.rmtree(data_directory)
        return data_directory

    def replace_member_2(self, relay_hosts="()"):
        hosts = self.format_hosts(1, 3, 4, 5, 6)
        self.run_runbook("replace-member", old_host=self.hosts[2], hosts=hosts, relay_hosts=relay_hosts)


def read_blocks(runbook_name):
    return re.findall(r"```sh\n(.*?)```", (RUNBOOK_DIRECTORY / f"{runbook_name}.md").read_text(), re.DOTALL)


@pytest.fixture
def site(tmp_path):
    with contextlib.closing(PortRange()) as ports:
        yield Site(tmp_path, ports.allocate_ports(3))
        for pid_file in tmp_path.glob("hosts/*/pid"):
            with contextlib.suppress(ProcessLookupError):
                os.killpg(int(pid_file.read_text()), signal.SIGKILL)
    for log_file in sorted(tmp_path.glob("hosts/*/log")):
        print(f"--- {log_file}", *log_file.read_text().splitlines()[-20:], sep="\n")
    shutil.rmtree(tmp_path, ignore_errors=True)


def test_agents_are_added_given_new_keys_and_removed(site):
    site.install_cluster()
    hosts = [site.hosts[6], site.relay_host]
    (site.directory / "agents.txt").write_text(f"compute-1 {hosts[0]} rack1\r\n\nstorage-17 {hosts[1]}")
    keys = []
    _, loop, install, create_keys, start, remove = read_blocks("add-agent")
    for blocks in ([install, create_keys, start], [create_keys, start]):
        site.run_script("agents=agents.txt packages=clustermapd", loop, *blocks)
        old_keys, keys = keys, site.list_values("agent", "public_key")
        assert len(keys) == 2 and not set(keys) & set(old_keys)
        for host, key in zip(hosts, keys):
            log_file = site.get_state_directory(host) / "log"
            wait_until(lambda: "feed_started" in log_file.read_text().partition(key)[2], "a connection with that key")
    site.run_script(f"name=storage-17 host={hosts[1]}", remove)
    assert site.list_values("agent", "rack") == ["rack1"]

    (site.directory / "agents.txt").write_text("absent 127.0.1.99\n")
    with pytest.raises(subprocess.CalledProcessError):
        site.run_script("agents=agents.txt packages=clustermapd", loop, install)
    assert (site.directory / "failed.txt").read_text().split() == ["absent", "127.0.1.99"]


def test_relay_follows_a_member_replacement_and_is_removed(site):
    site.install_cluster()
    relay_variables = {"host": site.relay_host, "port": site.port + 2}
    site.run_runbook("add-relay", slice(0, -1), **relay_variables)
    site.connect_subscriber(site.relay_host).close()

    site.replace_member_2(f"([edge1]={site.relay_host})")
    assert site.list_values("member", "id") == [1, 3, 4, 5, 6]
    addresses = site.list_values("member", "address")
    assert tomllib.loads((site.cluster_directory / "client.toml").read_text())["members"] == addresses
    for host, node in [(site.hosts[1], "member"), (site.hosts[6], "member"), (site.relay_host, "relay")]:
        config = tomllib.loads((site.get_state_directory(host) / node / "config.toml").read_text())
        assert list(config["members"].values()) == addresses
        site.connect_subscriber(host).close()

    site.run_runbook("add-relay", slice(-1, None), **relay_variables)
    assert site.list_values("relay", "name") == []


def test_all_members_move_at_once(site):
    site.install_cluster()
    site.run_runbook("add-relay", slice(0, -1), host=site.relay_host, port=site.port + 2)
    new_hosts = {member_id: f"127.0.2.{member_id}" for member_id in range(1, 6)}
    for member_id, host in new_hosts.items():
        (site.get_state_directory(host) / "member").mkdir(parents=True)
        program_link = site.get_state_directory(site.hosts[member_id]) / "program"
        shutil.copy(program_link, site.get_state_directory(host), follow_symlinks=False)
    source_host, source_hosts = site.hosts[5], site.format_hosts(*new_hosts)
    site.hosts = new_hosts
    variables = {"hosts": site.format_hosts(*new_hosts), "relay_hosts": f"([edge1]={site.relay_host})"}
    site.run_runbook("move-member", moved_ids="(1 2 3 4 5)", source_hosts=source_hosts, **variables)
    site.run_script(f"ssh {source_host} systemctl start clustermap-member")
    source_log = site.get_state_directory(source_host) / "log"
    wait_until(lambda: "was retired" in source_log.read_text(), "the refusal to start the source of member 5")

    addresses = [f"{host}:{site.port}" for host in new_hosts.values()]
    assert site.list_values("member", "address") == addresses
    assert [member["address"] for member in site.run_clustermapctl("status")["members"]] == addresses
    for host in [new_hosts[3], site.relay_host]:
        site.connect_subscriber(host).close()


def test_move_by_copy_stops_unless_a_quorum_can_form(site):
    site.install_cluster()
    site.run_script(f"ssh {site.hosts[5]} systemctl stop clustermap-member")

    def run_move(blocks, moved_ids, copied_ids):
        variables = {"moved_ids": f"({moved_ids})", "source_hosts": site.format_hosts(*copied_ids)}
        site.run_runbook("move-member", blocks, hosts=site.format_hosts(1, 2, 3, 4), **variables)

    with pytest.raises(subprocess.CalledProcessError):
        run_move(slice(0, 2), "1 2", [1, 2])
    assert all((site.get_state_directory(site.hosts[member_id]) / "pid").exists() for member_id in (1, 2))
    for moved_ids, copied_ids in [("1", [1]), ("1 2 3 4", [1]), ("1 2 5", [1, 2, 5])]:
        run_move(slice(0, 1), moved_ids, copied_ids)


def test_disk_that_the_quorum_needs_is_not_replaced(site):
    site.install_cluster()
    site.run_script(*(f"ssh {site.hosts[member_id]} systemctl stop clustermap-member" for member_id in (4, 5)))

    def has_bare_majority():
        status = json.loads(site.run_script("clustermapctl -o json status || true"))
        return status["quorum"] and sum(member["reachable"] for member in status["members"]) == 3

    wait_until(has_bare_majority, "a quorum of three members")
    with pytest.raises(subprocess.CalledProcessError):
        site.run_runbook("replace-disk", slice(2, 3), host=site.hosts[3])
    assert (site.get_state_directory(site.hosts[3]) / "pid").exists()
    site.run_runbook("replace-disk", slice(2, 3), host=site.hosts[4])


def test_disks_are_replaced(site):
    site.install_cluster()
    site.run_clustermapctl("daemon create 17 --host h --rack r --weight 1")
    # The runbook that added the daemon has left this file.
    site.run_clustermapctl("key generate daemon-17.pem")
    site.run_runbook("replace-disk", slice(0, 1))
    site.run_runbook("replace-disk", slice(2, -1), host=site.hosts[3])
    site.run_script(f"ssh {site.hosts[3]} 'reboot_host && ! systemctl is-active --quiet clustermap-member'")
    site.erase_disk(3).mkdir()
    site.run_runbook("replace-disk", slice(-1, None), host=site.hosts[3])
    daemon = site.run_clustermapctl(f"--member {site.hosts[3]}:{site.port} daemon show 17")["item"]
    assert daemon["public_key"] == site.run_clustermapctl("key show daemon-17-*.pem")["public_key"]


def test_command_is_found_and_undone(site):
    site.install_cluster()
    site.run_clustermapctl("daemon create 7 --host h --rack r --weight 1")
    # The read waits for the seal, so the next command has an epoch of its own.
    assert site.run_clustermapctl("daemon show 7")["item"]["weight"] == 1
    log_index = site.run_clustermapctl("daemon reweight 7 2")["log_index"]
    assert re.search(rf"{log_index} .* admin .*weight=\(1 -> 2\)", site.run_runbook("undo", log_index=log_index))
    assert site.run_clustermapctl("daemon show 7")["item"]["weight"] == 1


def test_vm_is_fenced(site):
    site.install_cluster()
    with site.connect_subscriber(site.hosts[1]) as subscriber:
        (instance_id,) = site.list_values("session", "instance_id")
        assert instance_id in site.run_runbook("fence-vm", slice(0, -1), instance_id=instance_id)
        with pytest.raises(SubscriptionError, match="blocklist"):
            subscriber.wait_for_epoch(site.run_clustermapctl("status")["epoch"])
    site.run_runbook("fence-vm", slice(-1, None), instance_id=instance_id)
    assert site.list_values("blocklist", "version") == []


def test_volume_is_handed_over(site):
    site.install_cluster()
    public_key = encode_public_key(Credentials(os.urandom(32), client_name="vm"))
    for name in ("vm-17", "vm-18"):
        site.run_clustermapctl(f"client grant {name} --no-pools --public-key {public_key}")
        site.run_clustermapctl(f"client assign {name} boot1")
    assert "vm-18=rw" in site.run_runbook("hand-over-volume")
    assert site.list_values("namespace", "attachments") == [[{"client": "vm-18", "access": "rw", "exclusive": True}]]


def test_fault_is_reproduced_and_its_sender_is_revoked(site):
    site.install_cluster("clustermapd-faults")
    command = {"type": "blocklist.add", "address": "10.0.0.1", "inject": {"kind": "abort", "stage": "apply"}}
    site.run_script(f"! clustermapctl --token-file orchestrator.token command submit - <<<'{json.dumps(command)}'")
    (fault_id,) = site.list_values("fault", "id")
    assert re.search(r"reproduced:? +yes", site.run_runbook("handle-fault", fault_id=fault_id))
    assert site.list_values("token", "name") == ["admin"]


def test_record_that_holds_the_feed_is_repaired(site):
    site.install_cluster("clustermapd-faults")
    name = "unchecked.index.abort"
    site.run_clustermapctl(f"pool create {name} --pg-count 8 --size 3")
    wait_until(lambda: "feed_held" in site.run_script("clustermapctl status || true"), "the hold")
    assert "p/pool/" in site.run_runbook("repair-record", repair=f"(pool delete {name} --confirm {name} --yes)")
    wait_until(lambda: "feed_held" not in site.run_script("clustermapctl status || true"), "the end of the hold")


def test_upgrade_is_finalized_and_rolled_back(site):
    site.install_cluster()
    with pytest.raises(subprocess.CalledProcessError):
        site.run_runbook("upgrade", slice(0, 1), hosts="(unreachable)")
    for program in ["clustermapd-next", "clustermapd"]:
        site.run_runbook("upgrade", hosts=site.format_hosts(1, 2, 3, 4, 5), packages=program)
        module_hash = subprocess.check_output([BINARY_DIRECTORY / program, "--version"], text=True).split()[-1]
        assert site.run_clustermapctl("upgrade status")["active_module"] == module_hash


def test_backup_from_before_a_member_replacement_is_restored_without_any_store(site):
    site.install_cluster()
    variables = {"host": site.hosts[1], "backup": "map.backup", "members": "1,3,4,5,6"}
    site.run_runbook("backup-and-restore", slice(0, 1), **variables)
    site.replace_member_2()
    site.run_clustermapctl("pool create later --pg-count 8 --size 3")
    cache_directory = site.directory / "vm-18"

    def grant_key(key):
        return site.run_clustermapctl(f"client grant vm-18 --pool later:rw --public-key {key}")["epoch"]

    fill_cache(site.cluster_directory / "client.toml", cache_directory, grant_key)
    hosts = [site.hosts[member_id] for member_id in (1, 3, 4, 5, 6)]
    site.run_script(*(f"ssh {host} systemctl stop clustermap-member" for host in hosts))
    for member_id in (1, 3, 4, 5, 6):
        site.erase_disk(member_id)
    site.run_script(*(f"ssh {host} systemctl start clustermap-member" for host in hosts))

    previous_token = (site.cluster_directory / "admin.token").read_text()
    (site.directory / "truncated.backup").write_bytes((site.directory / "map.backup").read_bytes()[:-10])
    assignments, _, restore, reissue = read_blocks("backup-and-restore")
    # No daemon is up that could confirm the restored map.
    restore = restore.replace("restore finish", "restore finish --accept-loss --wait-timeout 1s")
    stop, *other_commands = restore.splitlines()
    prelude = [assignments, *(f"{name}={value}" for name, value in variables.items())]
    site.run_script(*prelude, stop)
    with pytest.raises(subprocess.CalledProcessError):
        site.run_script(*prelude, f"options=(--file {site.directory}/truncated.backup)", *other_commands[:2])
    assert (site.cluster_directory / "admin.token").read_text() == previous_token
    options = f"options=(--file {site.directory}/map.backup --cache {cache_directory})"
    site.run_script(*prelude, options, *other_commands, reissue)
    assert site.list_values("member", "id") == [1, 3, 4, 5, 6]
    assert (site.list_values("pool", "name"), site.list_values("flag", "flag")) == (["volumes", "later"], [])
    site.run_script("clustermapctl --token-file new-tokens/orchestrator.token pool list")


def test_stopped_majority_is_started_again(site):
    site.install_cluster()
    site.run_script(*(f"ssh {site.hosts[member_id]} systemctl stop clustermap-member" for member_id in (1, 2, 3)))
    wait_until(lambda: "backup restore --members" in site.run_script("clustermapctl health || true"), "the remedy")
    hosts = f"({' '.join(site.hosts[member_id] for member_id in range(1, 6))})"
    assert site.hosts[5] in site.run_runbook("no-quorum", hosts=hosts)


def test_ca_is_rotated_and_a_leaked_certificate_is_revoked(site):
    site.install_cluster()
    site.run_runbook("add-relay", slice(0, -1), host=site.relay_host, port=site.port + 2)
    old_context = ssl.create_default_context(cafile=site.cluster_directory / "ca.pem")
    variables = {"hosts": site.format_hosts(1, 2, 3, 4, 5), "relay_hosts": f"([edge1]={site.relay_host})"}
    site.run_runbook("rotate-ca", **variables)
    for host in (site.hosts[5], site.relay_host):
        site.connect_subscriber(host).close()
        old_context.wrap_socket(socket.create_connection((host, site.port + 2)), server_hostname=host).close()

    site.run_runbook("revoke-certificate", host=site.hosts[1], **variables)
    (key_sha256,) = site.list_values("revocation", "subject")
    assert key_sha256 in (site.get_state_directory(site.relay_host) / "relay/denied_keys.txt").read_text()
    site.run_clustermapctl("member wait")


def test_running_cluster_moves_to_an_external_ca_and_gets_a_load_balancers_name(site):
    site.install_cluster()
    create_external_authority(site.directory)
    site.run_runbook("external-ca")
    for member_id in range(1, 6):
        shutil.copy(site.cluster_directory / "ca.pem", site.get_state_directory(site.hosts[member_id]) / "member")
    site.run_runbook("rotate-ca", slice(1, None), hosts=site.format_hosts(1, 2, 3, 4, 5), relay_hosts="()")

    root_file = site.directory / "corporate-root.pem"
    endorser = (site.cluster_directory / "ca.pem").read_text().removeprefix(root_file.read_text())
    assert endorser.count("BEGIN CERTIFICATE") == 1
    assert "clustermap endorser" in subprocess.check_output(["openssl", "x509", "-subject"], input=endorser, text=True)
    site.connect_subscriber(site.hosts[5]).close()
    connection = socket.create_connection((site.hosts[1], site.port + 1))
    ssl.create_default_context(cafile=root_file).wrap_socket(connection, server_hostname="map.example.com").close()


def test_ceph_cluster_is_moved_in(site):
    site.run_runbook("install", slice(0, -1), hosts=site.format_hosts(1, 2, 3, 4, 5))
    dumps = shutil.copytree(REPOSITORY_DIRECTORY / "tests/fixtures/ceph-72", site.directory / "ceph-dumps")
    (dumps / "pg-mappings.txt").rename(dumps / "pg-dump")
    site.run_runbook("move-from-ceph")
    assert site.run_clustermapctl("placement archive --pg 0")["daemons"] == [13, 20, 50, 70, 30, 32, 40, 1, 46]


def test_certificate_is_renewed_and_admin_token_is_recovered(site):
    site.install_cluster()
    assert "member-1" in site.run_runbook("renew-certificate", host=site.hosts[1], port=site.port + 2)
    identity = (site.cluster_directory / "member-1/identity.pem").read_text()
    assert ssl.get_server_certificate((site.hosts[1], site.port + 1)) in identity

    (site.cluster_directory / "admin.token").unlink()
    site.run_runbook("recover-admin-token", host=site.hosts[1])
    assert sorted(name.split("-")[0] for name in site.list_values("token", "name")) == ["orchestrator", "recovered"]
