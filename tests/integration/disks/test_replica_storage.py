"""Members with old, empty, copied, corrupt and full disks."""

import resource
import shutil

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.releases import OLD_PROGRAM, requires_release
from harness.replica_connection import (
    create_daemons,
    list_daemon_ids,
    list_warning_codes,
    make_daemon_command,
    read_replica_status,
    wait_for_warning,
)
from harness.upgrades import start_first_store, wait_for_conversion

SHORT_LOG = {"replica": {"retained_log_bytes": 2000}}


def check_member_is_complete(cluster, member, daemon_count):
    """Checks the records, the history and, with `member` as the leader, the request ids."""
    cluster.wait_for_leader()
    assert list_daemon_ids(member) == list(range(daemon_count))
    assert member.get("/v1/epochs/2").json["changes"]
    first_result = member.get("/v1/commands/create-0").json

    def transfer_leadership():
        member.send_request("POST", "/v1/leader/transfer", {"member_id": member.id})
        return cluster.wait_for_leader() is member

    wait_until(transfer_leadership, f"member {member.id} to lead")
    assert create_daemons(cluster, [0])["log_index"] == first_result["log_index"]
    cluster.wait_for_convergence()


@pytest.mark.parametrize("is_disk_lost", [False, True])
def test_snapshot_brings_records_history_and_request_ids(create_cluster, is_disk_lost):
    cluster = create_cluster(member_count=3, settings=SHORT_LOG)
    member = cluster.members[2]
    create_daemons(cluster, range(5))
    member.kill()
    if is_disk_lost:
        shutil.rmtree(member.data_directory)
    create_daemons(cluster, range(5, 40))
    member.start()
    check_member_is_complete(cluster, member, 40)
    assert read_replica_status(member).metrics["replica_installed_snapshots_total"] >= 1


@pytest.mark.parametrize("disk", ["empty", "old data directory", "old member directory"])
def test_suspect_member_and_two_lagging_members_form_no_quorum(cluster, tmp_path, disk):
    holders, suspect, lagging = cluster.members[:2], cluster.members[2], cluster.members[3:]
    replaced_directory = suspect.directory if disk == "old member directory" else suspect.data_directory
    suspect.kill()
    shutil.copytree(replaced_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("run"))
    cluster.start()
    cluster.kill_nodes(lagging)
    create_daemons(cluster, [0])
    cluster.kill_nodes()
    shutil.rmtree(replaced_directory)
    if disk != "empty":
        shutil.copytree(tmp_path / "copy", replaced_directory)

    for member in [suspect, *lagging]:
        member.start()
    wait_for_warning(suspect, "disk_suspect")
    with pytest.raises(AssertionError, match="timeout"):
        wait_until(lambda: any(read_replica_status(member).quorum for member in lagging), "a quorum", timeout_s=5)
    assert suspect.get("/v1/daemons").status == 503

    for member in holders:
        member.start()
    check_member_is_complete(cluster, suspect, 1)


@pytest.mark.parametrize("pattern", ["*.log", "*.sst", "MANIFEST-*"])
def test_corrupt_member_keeps_its_files_and_recovers(create_cluster, pattern):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_daemons(cluster, range(10))
    member.kill()
    cluster.start()
    create_daemons(cluster, range(10, 20))
    member.kill()
    file = max((member.data_directory / "store").glob(pattern), key=lambda path: path.stat().st_size)
    contents = bytearray(file.read_bytes())
    for offset in range(10, len(contents), 101):
        contents[offset] ^= 0xFF
    file.write_bytes(contents)

    member.start()
    wait_for_warning(member, "store_damaged")
    check_member_is_complete(cluster, member, 20)
    assert contents in [path.read_bytes() for path in member.data_directory.glob(f"damaged-*/{file.name}")]


def start_with_unreadable_file(member, file, link):
    """Reads of `file` fail with EIO until `link` is deleted."""
    link.hardlink_to(file)
    library = BINARY_DIRECTORY.parent / "test-bin/libunreadable_file.so"
    environment = [f"LD_PRELOAD={library}", f"UNREADABLE_FILE={link}", "ASAN_OPTIONS=verify_asan_link_order=0"]
    member.start(command_prefix=["env", *environment])


@pytest.mark.parametrize("name", ["journal.bin", "members.bin"])
def test_member_replaces_an_unreadable_file_beside_its_store(create_cluster, tmp_path, name):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_daemons(cluster, range(3))
    member.kill()
    start_with_unreadable_file(member, member.directory / name, tmp_path / "unreadable")
    check_member_is_complete(cluster, member, 3)
    assert not (member.directory / name).samefile(tmp_path / "unreadable")


@requires_release
def test_upgraded_member_replaces_an_unreadable_progress_file(create_cluster, tmp_path):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    member = cluster.members[0]
    create_daemons(cluster, range(3))
    cluster.kill_nodes()
    for other in cluster.members[1:]:
        other.start("clustermapd")
    member.program = "clustermapd"
    start_with_unreadable_file(member, member.directory / "progress.bin", tmp_path / "unreadable")
    wait_for_conversion(member)
    check_member_is_complete(cluster, member, 3)
    wait_until(lambda: not (member.directory / "progress.bin").exists(), "the switch to the journal")


@requires_release
def test_member_keeps_the_progress_files_of_release_0_5_until_the_finalization(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=1)
    (member,) = cluster.members

    create_daemons(cluster, [0])
    # A member that has never started blocks the finalization.
    absent_member = cluster.create_member()
    assert member.send_request("POST", "/v1/members", {"id": absent_member.id, "address": absent_member.address}).status

    def restart_member(program):
        member.kill()
        log_offset = member.log_file.stat().st_size
        member.start(program)
        wait_until(lambda: member.get("/readyz").status == 200, "the quorum")
        assert b"suspect=true" not in member.log_file.read_bytes()[log_offset:]

    for program in ("clustermapd", OLD_PROGRAM, "clustermapd"):
        restart_member(program)
    assert not (member.directory / "journal.bin").exists()
    wait_until(lambda: member.send_request("DELETE", f"/v1/members/{absent_member.id}").status == 200, "the removal")
    cluster.members.remove(absent_member)
    wait_for_conversion(member)
    restart_member("clustermapd")
    create_daemons(cluster, [1])
    names = {file.name for file in member.directory.iterdir()}
    assert "journal.bin" in names and not names & {"progress.bin", "epoch.bin", "counters.bin"}


@pytest.mark.parametrize("is_persistent", [True, False])
def test_member_rebuilds_its_store_only_after_persistent_read_errors(create_cluster, tmp_path, is_persistent):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    create_daemons(cluster, range(10))
    member.kill()
    cluster.start()
    member.kill()
    file = max((member.data_directory / "store").glob("*.sst"), key=lambda path: path.stat().st_size)
    link = tmp_path / "unreadable"
    start_with_unreadable_file(member, file, link)
    if is_persistent:
        wait_for_warning(member, "store_damaged")
        assert link.samefile(*member.data_directory.glob(f"damaged-*/{file.name}"))
    else:
        wait_until(lambda: "Input/output error" in member.log_file.read_text(), "a read error")
        link.unlink()
    check_member_is_complete(cluster, member, 10)
    assert ("store_damaged" in list_warning_codes(member)) == is_persistent


def test_leader_that_cannot_write_serves_stale_data_and_rejoins(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.wait_for_leader()
    create_daemons(cluster, range(3))
    cluster.wait_for_convergence()
    [process_id] = member.find_process_ids("replica")
    limits = resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    create_daemons(cluster, range(3, 6))
    wait_for_warning(member, "storage_failed")
    assert member.get("/v1/daemons").json["stale"]
    assert list_daemon_ids(member) == [0, 1, 2]
    assert member.send_command(make_daemon_command(99)).json["status"] == "refused"

    resource.prlimit(process_id, resource.RLIMIT_FSIZE, limits)
    check_member_is_complete(cluster, member, 6)
    assert member.find_process_ids("replica") == [process_id]
    assert "store_damaged" not in list_warning_codes(member)


def test_restart_without_quorum_serves_no_older_epoch(create_cluster):
    cluster = create_cluster(member_count=3)
    for daemon_id, member in enumerate(cluster.members):
        create_daemons(cluster, [daemon_id])
        served = member.get("/v1/daemons").json
        cluster.kill_nodes()
        member.start()
        wait_until(lambda: member.get("/v1/daemons").status == 200, "a stale read")
        assert member.get("/v1/daemons").json == served | {"stale": True}
        cluster.start()


def test_cluster_that_lost_every_disk_does_not_start_again_at_epoch_one(create_cluster):
    cluster = create_cluster(member_count=3)
    cluster.kill_nodes()
    for member in cluster.members:
        shutil.rmtree(member.data_directory)
        member.start()
    for member in cluster.members:
        wait_for_warning(member, "data_lost")
        assert read_replica_status(member).epoch == 0


def test_history_is_trimmed_and_a_trimmed_request_id_stays_bound(create_cluster):
    retention = {"retained_results": 5, "retained_epochs": 5}
    cluster = create_cluster(member_count=3, settings={"replica": retention})
    answer = create_daemons(cluster, [0])
    daemon_ids = iter(range(1, 10_000))

    def is_history_trimmed():
        create_daemons(cluster, [next(daemon_ids)])
        return all(
            member.get("/v1/epochs/2").status == 410
            and "create-0" not in [item["request_id"] for item in member.get("/v1/commands").json["items"]]
            for member in cluster.members
        )

    wait_until(is_history_trimmed, "trimming on every member")
    assert cluster.apply_command(make_daemon_command(0), request_id="create-0") == answer
    cluster.kill_nodes()
    cluster.start()
    for member in cluster.members:
        assert member.get("/v1/commands/create-0").json["log_index"] == answer["log_index"]
        assert len(member.get("/v1/commands").json["items"]) >= 5


def test_store_of_format_version_one_opens_and_takes_commands(create_cluster):
    cluster = create_cluster(member_count=1, start=False)
    [member] = cluster.members
    start_first_store(member)
    epoch_hash = member.get("/v1/epochs/6").json["hash"]
    assert epoch_hash == "b44a1d0e83e552d82c85a69fee32a481003dbddd744884c0482430df309110c2"
    create_daemons(cluster, [5])
    assert list_daemon_ids(member) == list(range(6))
    assert "create-0" in [item["request_id"] for item in member.get("/v1/commands").json["items"]]
