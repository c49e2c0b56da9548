"""The archives in tests/fixtures.

As a program, writes a member's files, a backup and a subscriber cache of this build, with every record kind, to one.
"""

import contextlib
import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.agents import create_key_file
from harness.cluster import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, Cluster, Member
from harness.clustermapctl import Clustermapctl
from harness.library import LineProcess
from harness.load import list_items
from harness.restores import restore_cluster
from harness.tokens import create_token, hash_token
from harness.upgrades import LIST_PATHS
from harness.waiting import wait_until

ALL_LIST_PATHS = (*LIST_PATHS, "overrides", "attributes", "agents", "revocations", "acting-sets", "features")
# The lists that release 0.5 lacks.
ADDED_LIST_PATHS = (
    "namespaces", "racks", "tombstones", "location-fences", "capacity-thresholds", "snapshot-counters",
    "removed-snapshots", "checkpoints", "witnesses",
)
OBJECT_NAMES = "abcdefgh"
DAEMON_COUNT = 5
CLEAN = 2


def extract_fixture(file_name: str, directory: Path) -> Any:
    """Returns the contents of the archive's expected.json."""
    with tarfile.open(REPOSITORY_DIRECTORY / "tests/fixtures" / file_name) as archive:
        archive.extractall(directory)
    return json.loads((directory / "expected.json").read_text())


def replace_cluster_id(cluster: Cluster, cluster_id: str) -> None:
    for config_file in (cluster.client_config_file, *(member.config_file for member in cluster.members)):
        config_file.write_text(config_file.read_text().replace(cluster.cluster_id, cluster_id))
    cluster.cluster_id = cluster_id


def list_all_records(member: Member, paths: Iterable[str] = ALL_LIST_PATHS) -> dict[str, list[Any]]:
    records = {path: list_items(member, f"/v1/{path}") for path in paths}
    # Only the read of one daemon has its alive_through_epoch.
    records["daemons"] = [member.get(f"/v1/daemons/{item['id']}").json["item"] for item in records["daemons"]]
    return records


def list_epochs(member: Member) -> list[Any]:
    oldest_epoch = member.get("/v1/epochs").json["oldest_epoch"]
    return member.read_epochs(oldest_epoch, "previous_items=true")


def locate_objects(driver: LineProcess) -> list[Any]:
    return [driver.call_method("locate_object", pool="volumes", object=name) for name in OBJECT_NAMES]


class FixtureWriter(contextlib.ExitStack):
    """Fills the map of a cluster of one member."""

    def __init__(self, cluster: Cluster) -> None:
        super().__init__()
        self.cluster = cluster
        self.member = cluster.members[0]
        self.key_file = cluster.directory / "key.pem"
        self.public_key = create_key_file(self.key_file)
        self.daemons: list[LineProcess] = []

    def open_driver(self, **options: Any) -> LineProcess:
        program = BINARY_DIRECTORY / "client-driver"
        driver = self.enter_context(LineProcess(program, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.callback(driver.kill)
        options |= {"config_file": self.cluster.client_config_file, "key_file": self.key_file}
        driver.call_method("open_client", **options)
        return driver

    def apply_command(self, command_type: str, **fields: Any) -> None:
        epoch = self.cluster.apply_command({"type": command_type} | fields)["epoch"]
        for daemon in self.daemons:
            daemon.call_method("wait_for_epoch", epoch=epoch)

    def get_item(self, path: str) -> Any:
        return self.member.get(f"/v1/{path}").json["item"]

    def restore_own_store(self) -> None:
        """A restore adds the record of the skipped pool ids, and makes epochs and versions exceed 32 bits."""
        self.cluster.start()
        self.apply_command("pool.create", name="archive", pg_count=4, erasure={"k": 2, "m": 1})
        self.member.terminate()
        restore_cluster(self.cluster, kept_members=[self.member])
        self.apply_command("flag.unset", flag="pause", scope="cluster")

    def add_daemons(self) -> None:
        for daemon_id in range(DAEMON_COUNT):
            location = {"host": f"host{daemon_id}", "rack": f"rack{daemon_id}", "device_class": "ssd"}
            self.apply_command("daemon.create", id=daemon_id, weight=1, public_key=self.public_key, **location)
            self.daemons.append(self.open_driver(daemon_id=daemon_id))
            self.daemons[-1].call_method("enable_namespaces")
            self.daemons[-1].call_method("boot_daemon", addresses=[f"192.0.2.{daemon_id + 1}:6800"])
        # With these flags, no timer changes the map when a test opens it.
        for flag in ("nodown", "noout"):
            self.apply_command("flag.set", flag=flag, scope="cluster")
        self.daemons.pop().call_method("shut_down_daemon")
        self.apply_command("daemon.mark_lost", id=DAEMON_COUNT - 1, force=True)

    def add_pools(self) -> None:
        self.apply_command("pool.create", name="volumes", pg_count=1, size=3, quota_bytes=1000)
        self.apply_command("override.set", pool="volumes", pg=0, daemons=[0, 1, 2])
        self.apply_command("feature.require", feature="acting_sets")
        pool_id = self.get_item("pools/volumes")["id"]

        def report_and_check() -> bool:
            epoch = self.daemons[0].call_method("get_map")["epoch"]
            pgs = [[pool_id, 0, CLEAN, [0, 1, 2], 1000]]
            self.daemons[0].call_method("report_status", epoch=epoch, pgs=pgs, used_bytes=99, capacity_bytes=100)
            return bool(self.get_item("pools/volumes").get("full") and self.get_item("daemons/0").get("full"))

        wait_until(report_and_check, "the full flags")
        self.daemons[0].call_method("request_acting_set", pool_id=pool_id, pg=0, daemons=[2, 1, 3])
        wait_until(lambda: list_items(self.member, "/v1/acting-sets"), "the acting set")
        self.apply_command("pool.update", name="volumes", pg_count=3)
        self.confirm_alive(1)

    def confirm_alive(self, daemon_id: int) -> None:
        daemon = self.daemons[daemon_id]
        daemon.call_method("confirm_alive", epoch=daemon.call_method("get_map")["epoch"])
        wait_until(lambda: self.get_item(f"daemons/{daemon_id}").get("alive_through_epoch"), "the confirmation")

    def add_access_records(self) -> None:
        keys = {"public_keys": [self.public_key]}
        self.apply_command("client.grant", name="vm", pools={"volumes": "rw"}, **keys)
        owned_client = {"type": "client.grant", "name": "owned", "pools": {}, "sections": ["topology"]} | keys
        self.cluster.apply_command(owned_client, token=create_token(self.cluster, "nova", "orchestrator"))
        self.apply_command("client.assign", name="owned", instance_ids=["source", "target"])
        scope = {"client_prefix": "tenant-", "pools": ["volumes"], "ttl_seconds": 315_360_000}
        self.apply_command("token.create", name="scoped", role="orchestrator", token_sha256=hash_token("a"), **scope)
        self.apply_command("blocklist.add", client="vm", instance_id="old")
        self.apply_command("blocklist.add", address="203.0.113.0/28")
        self.apply_command("agent.add", host="host0", public_key=self.public_key)
        self.apply_command("agent.add", host="compute", public_key=self.public_key, rack="rack0")
        self.apply_command("relay.add", name="rack0-a", address="127.0.0.1:2", rack="rack0")
        self.apply_command("token.create", name="enroller", role="enroller", token_sha256=hash_token("b"))
        self.apply_command("token.rotate", name="enroller", token_sha256=hash_token("c"))
        self.apply_command("maintenance.enter", scope="host:host3", force=True)
        self.apply_command("relay.add", name="removed", address="127.0.0.1:1")
        self.apply_command("relay.remove", name="removed")
        for path, body in (("revocations", {"key_sha256": "ab" * 32}), ("budget", {"max_records": 123_456})):
            assert self.member.send_request("POST", f"/v1/{path}", body).json["status"] == "applied"

    def add_site_and_tenant_records(self) -> None:
        self.apply_command("rack.move", rack="rack0", site="east", force=True)
        self.apply_command("client.grant", name="tenant-1", pools={}, public_keys=[self.public_key])
        instance_keys = {"a": create_key_file(self.cluster.directory / "instance.pem")}
        assignment = {"instance_ids": ["a"], "host": "compute", "instance_keys": instance_keys}
        self.apply_command("client.assign", name="tenant-1", **assignment)
        self.apply_command("host.fence", host="compute")
        attachment = {"pool": "volumes", "namespace": "disk-1", "client": "tenant-1"}
        self.apply_command("namespace.attach", access="rw", exclusive=True, **attachment)
        scope = {"client_prefix": "tenant-", "scoped_reads": True}
        self.apply_command("token.create", name="tenant", role="reader", token_sha256=hash_token("d"), **scope)
        self.apply_command("snapshot.allocate", pool="volumes")
        [counter] = list_items(self.member, "/v1/snapshot-counters")
        self.apply_command("snapshot.remove", pool="volumes", id=counter["last_id"])
        self.apply_command("capacity_threshold.set", nearly_full_percent=80, move_limit_percent=88, full_percent=96)
        self.apply_command("daemon.create", id=9, host="host9", rack="rack0", weight=1, public_key=self.public_key)
        daemon = self.open_driver(daemon_id=9)
        daemon.call_method("enable_namespaces")
        daemon.call_method("boot_daemon", addresses=["192.0.2.10:6800"])
        daemon.call_method("shut_down_daemon")
        self.apply_command("daemon.remove", id=9, force=True)
        command = {"type": "flag.set", "flag": "nobackfill", "scope": "site:east"}
        (self.cluster.directory / "import.jsonl").write_text(json.dumps(command))
        Clustermapctl(self.cluster).run_command("import import.jsonl")
        wait_until(lambda: list_items(self.member, "/v1/witnesses"), "the witnesses")

    def list_records(self) -> dict[str, list[Any]]:
        records = list_all_records(self.member, ALL_LIST_PATHS + ADDED_LIST_PATHS)
        assert all(records.values()), [path for path, items in records.items() if not items]
        return records

    def set_attributes(self, value: str) -> None:
        for scope in "cluster pool:volumes host:host0 daemon:0 site:east rack:rack0 device_class:ssd".split():
            self.apply_command("attribute.set", scope=scope, key="stage", value=value)

    def write_files(self, directory: Path) -> None:
        self.restore_own_store()
        self.add_daemons()
        self.add_pools()
        self.add_access_records()
        self.add_site_and_tenant_records()
        self.set_attributes("backup")
        rejected_command = {"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 3}
        expected = {
            "rejected_command": rejected_command,
            "rejected_answer": self.cluster.resolve_command(rejected_command, "rejected").json,
            "backup_records": self.list_records(),
        }
        self.cluster.run_program("backup", "save", "--config", self.member.config_file, directory / "backup")

        # The cache gets a snapshot and then deltas. The restart moves the earlier rows from the log to table files.
        self.member.terminate()
        self.cluster.start()
        client = self.open_driver(client_name="vm", cache_directory=directory / "cache")
        client.call_method("wait_until_fresh")
        self.set_attributes("cache")
        self.confirm_alive(2)
        self.apply_command("client.assign", name="owned", instance_ids=["target"])
        status = self.member.get("/v1/pools?consistency=linearizable").json
        expected |= {
            "cluster_id": self.cluster.cluster_id,
            "admin_token": self.cluster.admin_token,
            "module": self.member.get_status()["active_module"],
            "map": client.call_method("wait_for_epoch", epoch=status["epoch"]),
            "locations": locate_objects(client),
            "cache_records": self.list_records(),
            "commands": list_items(self.member, "/v1/commands"),
            "epochs": list_epochs(self.member),
        }
        client.expect_clean_exit()
        assert expected["epochs"][-1]["hash"] == expected["map"]["hash"]
        self.member.kill()
        (directory / "expected.json").write_text(json.dumps(expected, indent=1))
        # data/modules holds only native code, without which a later build interprets the module.
        ignore = shutil.ignore_patterns("modules", "before-restore-*", "LOG*")
        shutil.copytree(self.member.data_directory, directory / "member/data", ignore=ignore)
        for file in self.member.directory.glob("*.bin"):
            shutil.copy(file, directory / "member")


def write_archive(archive_file: Path) -> None:
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = Path(temporary_directory, "output")
        output_directory.mkdir()
        with Cluster(Path(temporary_directory, "cluster"), member_count=1) as cluster, FixtureWriter(cluster) as writer:
            writer.write_files(output_directory)
        with tarfile.open(archive_file, "w:xz") as archive:
            for path in sorted(output_directory.iterdir()):
                archive.add(path, path.name)


if __name__ == "__main__":
    write_archive(Path(sys.argv[1]))
