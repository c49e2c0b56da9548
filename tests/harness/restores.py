"""Backups and restores."""

import json
import shutil
import struct
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from harness.cluster import BINARY_DIRECTORY, Cluster, Member
from harness.clustermapctl import Clustermapctl
from harness.tokens import hash_token
from harness.waiting import wait_until

ACCEPT_EVERY_LOSS = f"--accept-loss --discard-through {1 << 52} --wait-timeout 1ms"


def save_backup(cluster: Cluster, file: Path) -> Path:
    cluster.run_program("backup", "save", "--config", cluster.get_running_members()[0].config_file, file)
    return file


def erase_member(member: Member, keeps_side_files: bool = False) -> None:
    """Kills it and deletes its data directory and, unless `keeps_side_files`, all else that it has written."""
    member.kill()
    shutil.rmtree(member.data_directory, ignore_errors=True)
    if not keeps_side_files:
        member.delete_memory_files()
        for file in member.directory.glob("*.bin"):
            file.unlink()


def wait_for_stored_epoch(member: Member, epoch: int) -> None:
    """Returns once the member has written `epoch` to its store. It can serve an epoch before that."""

    def read_stored_epoch() -> int:
        # The header of journal.bin has four numbers, and twice a progress of three strings and four numbers.
        header, offset = (member.directory / "journal.bin").read_bytes()[:512], 32
        for _ in range(2):
            for _ in range(3):
                offset += 8 + struct.unpack_from(">Q", header, offset)[0]
            offset += 32
        return int(struct.unpack_from(">Q", header, offset - 32)[0])

    wait_until(lambda: read_stored_epoch() >= epoch, f"epoch {epoch} in the journal of member {member.id}")


def run_restore(
    member: Member, *arguments: object, exit_code: int = 0, applies_pending_entries: bool = False
) -> "subprocess.CompletedProcess[str]":
    """Runs `backup restore` on the stopped member. The cluster then uses the new admin token.

    With `applies_pending_entries`, it runs again with that decision if it has listed such entries.
    """
    token_file = member.cluster.directory / "admin.token"
    command = [BINARY_DIRECTORY / member.program, "backup", "restore", "--config", member.config_file]
    command += ["--admin-token-file", token_file, *map(str, arguments)]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if applies_pending_entries and "--pending-entries discard:\n  log_index " in process.stderr:
        return run_restore(member, *arguments, "--pending-entries", "apply", exit_code=exit_code)
    assert process.returncode == exit_code, process.stderr
    member.cluster.admin_token = token_file.read_text().strip()
    return process


def finish_restore(cluster: Cluster, options: str = ACCEPT_EVERY_LOSS) -> None:
    Clustermapctl(cluster).run_command(f"restore finish {options}")


def reinstate_admin_token(cluster: Cluster, secret: str) -> None:
    """Gives the token `admin` its previous secret again, with which the cluster's running clients continue."""
    cluster.apply_command({"type": "token.rotate", "name": "admin", "token_sha256": hash_token(secret)})
    cluster.admin_token = secret
    (cluster.directory / "admin.token").write_text(f"{secret}\n")


def restore_cluster(
    cluster: Cluster,
    *arguments: object,
    kept_members: Iterable[Member] = (),
    member: Member | None = None,
    finishes: bool = True,
    decides_pending_entries: bool = True,
) -> Any:
    """Kills all members, deletes the data directories of all but `kept_members`, and restores on `member`.

    That is by default the first. Starts the new generation's members, which replace `cluster.members`, and returns the
    printed summary with the field `warnings`. With `finishes`, it then accepts every loss and reinstates the admin
    token. The flag `pause` stays set.

    A demand for `--pending-entries` fails the test, unless a store is an input and `decides_pending_entries` is true:
    a kill may interrupt any command, including the controller's. The listed entries are then applied.
    """
    previous_token = cluster.admin_token
    cluster.kill_nodes()
    for lost_member in set(cluster.members) - set(kept_members):
        erase_member(lost_member, keeps_side_files=True)
    has_store = "--member-dir" in arguments or any(other.data_directory.exists() for other in cluster.members)
    may_apply = decides_pending_entries and has_store
    process = run_restore(member or cluster.members[0], *arguments, applies_pending_entries=may_apply)
    summary = json.loads(process.stdout) | {"warnings": process.stderr}
    cluster.members = [other for other in cluster.members if str(other.id) in summary["members"]]
    cluster.start()
    if finishes:
        finish_restore(cluster)
        reinstate_admin_token(cluster, previous_token)
    return summary


def assume_hidden_boot(daemon: dict[str, Any]) -> dict[str, Any]:
    """Returns an item of /v1/daemons as a restore rewrites it, if its disk is lost or has not booted."""
    is_lost = daemon.get("lost_epoch", 0) > daemon["up_from_epoch"]
    is_unused = daemon["public_key"] and not daemon["addresses"]
    if is_unused:
        daemon = daemon | {"instance_id": "unknown"}
    if is_lost:
        daemon = daemon | {"lost_epoch": daemon["up_from_epoch"] - 1}
    return {name: value for name, value in daemon.items() if name != "version" or not (is_lost or is_unused)}
