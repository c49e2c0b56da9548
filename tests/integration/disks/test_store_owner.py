"""A member votes only on its own store, and a permit works only where and as often as it was issued for."""

import contextlib
import shutil
import subprocess

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.known_issues import check_promise, mark_known_issue
from harness.power_loss import cut_power, mount_loop_disk, requires_root
from harness.releases import PREVIOUS_PROGRAM, requires_release
from harness.replica_connection import create_daemons, list_daemon_ids, make_daemon_command, wait_for_warning


def run_clustermapd(*arguments, archive=b"", exit_code=0):
    """Returns the standard output, or after a failure the standard error."""
    result = subprocess.run([BINARY_DIRECTORY / "clustermapd", *arguments], input=archive, capture_output=True)
    assert result.returncode == exit_code, result
    return (result.stderr if exit_code else result.stdout).decode().strip()


def create_archive(directory, *names):
    return subprocess.check_output(["tar", "-cC", directory, *(names or ["."])])


def set_directory(member, directory):
    member.directory, member.config_file = directory, directory / "config.toml"
    member.data_directory = directory / "data"


def stop_members(cluster):
    for member in cluster.members:
        member.terminate()


def rotate_data_directories(members):
    first_directory = members[0].data_directory.rename(members[0].directory / "moved")
    for member, next_member in zip(members, members[1:]):
        next_member.data_directory.rename(member.data_directory)
    first_directory.rename(members[-1].data_directory)


def export_member(member, destination_directory):
    """Returns the archive of the export."""
    destination_directory.mkdir(exist_ok=True)
    destination = run_clustermapd("member", "prepare", destination_directory)
    output_directory = member.cluster.directory / "export"
    run_clustermapd("member", "export", "--config", member.config_file, "--destination", destination, output_directory)
    archive = create_archive(output_directory)
    shutil.rmtree(output_directory)
    return archive


def test_members_refuse_rotated_data_disks_and_continue_on_their_own(create_cluster):
    cluster = create_cluster(member_count=3)
    create_daemons(cluster, [0])
    stop_members(cluster)
    rotate_data_directories(cluster.members)
    for member in cluster.members:
        for command in (["run"], ["member", "adopt"]):
            message = run_clustermapd(*command, "--config", member.config_file, exit_code=1)
            assert f"belongs to member {member.id % 3 + 1} of cluster" in message
    rotate_data_directories(cluster.members[::-1])
    assert list_daemon_ids(cluster.start()) == [0]


def test_member_is_not_installed_over_the_store_of_another(create_cluster):
    cluster = create_cluster(member_count=3)
    first, second, _ = cluster.members
    stop_members(cluster)
    archive = create_archive(second.directory, "config.toml", "identity.pem")
    config = first.config_file.read_text()
    assert "belongs to member 1" in run_clustermapd("install", first.directory, archive=archive, exit_code=1)
    assert "is not retired" in run_clustermapd("member", "prepare", first.directory, exit_code=1)
    assert first.config_file.read_text() == config


def test_bad_archive_replaces_no_file(create_cluster):
    (member,) = create_cluster(member_count=1, start=False).members
    files = {file: file.read_bytes() for file in member.directory.iterdir()}
    archive = create_archive(member.directory, "identity.pem", "ca.pem")
    for bad_archive in (b"", archive[:600], bytes(10240)):
        assert "archive" in run_clustermapd("install", member.directory, archive=bad_archive, exit_code=1)
    assert {file: file.read_bytes() for file in member.directory.iterdir()} == files


def test_members_move_onto_each_others_retired_stores(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    first_directories = [member.directory for member in cluster.members]
    # The stores' file numbers and sync positions then differ.
    for member in cluster.members[1:] * 2:
        member.terminate()
        cluster.start()
    temporary_directories = [tmp_path / f"machine-{member.id}" for member in cluster.members]
    for daemon_id, directories in enumerate([temporary_directories, first_directories[1:] + first_directories[:1]]):
        create_daemons(cluster, [daemon_id])
        stop_members(cluster)
        for member, directory in zip(cluster.members, directories):
            run_clustermapd("install", directory, archive=export_member(member, directory))
            set_directory(member, directory)
        assert list_daemon_ids(cluster.start()) == list(range(daemon_id + 1))


@requires_release
@requires_root
def test_members_that_the_previous_release_has_moved_are_protected(create_cluster, tmp_path):
    cluster = create_cluster(PREVIOUS_PROGRAM, member_count=3)
    first_directories = [member.directory for member in cluster.members]
    for member in cluster.members[1:] * 2:
        member.terminate()
        cluster.start()
    create_daemons(cluster, [0])
    stop_members(cluster)
    with contextlib.ExitStack() as stack:
        disks = []
        for member in cluster.members:
            cluster.run_program("member", "export", "--config", member.config_file, tmp_path / f"export-{member.id}")
            set_directory(member, tmp_path / f"machine-{member.id}")
            disks.append(stack.enter_context(mount_loop_disk(member.directory, tmp_path / f"{member.id}.img")))
            shutil.copytree(tmp_path / f"export-{member.id}", member.directory, dirs_exist_ok=True)
        stack.callback(cluster.kill_nodes)
        cluster.start()
        stop_members(cluster)

        own_directory = cluster.members[0].data_directory.rename(cluster.members[0].directory / "own")
        shutil.copytree(cluster.members[1].data_directory, cluster.members[0].data_directory)
        assert "belongs to member 2," in run_clustermapd("run", "--config", cluster.members[0].config_file, exit_code=1)
        shutil.rmtree(cluster.members[0].data_directory)
        own_directory.rename(cluster.members[0].data_directory)

        for member in cluster.members:
            member.start("clustermapd")
        create_daemons(cluster, [1])
        cut_power(cluster.members, disks)
        assert list_daemon_ids(cluster.start()) == [0, 1]

        stop_members(cluster)
        for member, directory in zip(cluster.members, first_directories[1:] + first_directories[:1]):
            run_clustermapd("install", directory, archive=export_member(member, directory))
            set_directory(member, directory)
        assert list_daemon_ids(cluster.start()) == [0, 1]


def test_export_does_not_start_twice(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    member.terminate()
    directory = tmp_path / "machine"
    archive = export_member(member, directory)
    # The step may be repeated until the member has started.
    for _ in range(2):
        run_clustermapd("install", directory, archive=archive)
    set_directory(member, directory)
    cluster.start()
    create_daemons(cluster, [0])

    member.kill()
    member.delete_memory_files()
    shutil.rmtree(directory)
    directory.mkdir()
    run_clustermapd("member", "prepare", directory)
    assert "has no permit" in run_clustermapd("install", directory, archive=archive, exit_code=1)
    subprocess.run(["tar", "-xC", directory], input=archive, check=True)
    member.start()
    wait_for_warning(member, "data_lost")
    assert wait_until(lambda: member.send_command(make_daemon_command(9)), "an answer").status == 503


def test_export_does_not_replace_the_installed_export_of_another_member(create_cluster, tmp_path):
    cluster = create_cluster(member_count=3)
    stop_members(cluster)
    directory = tmp_path / "machine"
    archives = [export_member(member, directory) for member in cluster.members[:2]]
    run_clustermapd("install", directory, archive=archives[0])
    assert "belongs to member 1" in run_clustermapd("install", directory, archive=archives[1], exit_code=1)
    assert (directory / "config.toml").read_text() == cluster.members[0].config_file.read_text()
    assert not list(directory.glob("data/retired-*"))


@requires_release
@mark_known_issue("T34", "a store of release 0.6 does not name its cluster")
def test_first_start_after_the_upgrade_refuses_the_store_of_another_cluster(create_cluster):
    clusters = [create_cluster(PREVIOUS_PROGRAM, member_count=1) for _ in range(2)]
    for daemon_id, cluster in enumerate(clusters):
        create_daemons(cluster, [daemon_id])
        stop_members(cluster)
    member, other_member = (cluster.members[0] for cluster in clusters)
    rotate_data_directories([member, other_member])
    member.start("clustermapd")
    wait_until(lambda: member.process.poll() is not None or "replica_started" in read_last_start(member), "the start")
    check_promise(member.process.poll() is not None, "the member runs on the store of another cluster")


def read_last_start(member):
    return member.log_file.read_text().rpartition('"message":"stopping"')[2]


def test_early_copy_of_the_cluster_directory_creates_no_second_cluster(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    (member,) = cluster.members
    early_copy = shutil.copytree(cluster.directory, tmp_path / "early-copy", ignore=shutil.ignore_patterns("early-*"))
    set_directory(member, shutil.copytree(member.directory, tmp_path / "machine"))
    run_clustermapd("consume-permit", "--dir", cluster.directory)
    cluster.start()

    member.kill()
    shutil.rmtree(member.directory)
    shutil.copytree(early_copy / "member-1", member.directory)
    for directory in (cluster.directory, early_copy):
        assert "has no permit" in run_clustermapd("consume-permit", "--dir", directory, exit_code=1)
    member.start()
    wait_for_warning(member, "start_not_permitted")
    assert wait_until(lambda: member.send_command(make_daemon_command(9)), "an answer").status == 503


@requires_root
@pytest.mark.parametrize("is_unmounted_lazily", [False, True])
def test_data_disk_is_mounted_over_a_running_member(create_cluster, tmp_path, is_unmounted_lazily):
    cluster = create_cluster(member_count=1, start=False)
    (member,) = cluster.members
    second_mount_point = tmp_path / "disk"
    with mount_loop_disk(second_mount_point, tmp_path / "disk.img"):
        member.data_directory.mkdir()
        mount_command = ["mount", "--bind", second_mount_point, member.data_directory]
        unmount_command = ["umount", "--lazy", member.data_directory]
        subprocess.run(mount_command, check=True)
        try:
            # Each start adds table files.
            for daemon_id in range(3):
                member.terminate()
                cluster.start()
                create_daemons(cluster, [daemon_id])
            if not is_unmounted_lazily:
                member.terminate()
            subprocess.run(unmount_command, check=True)
            if not is_unmounted_lazily:
                member.start()
            wait_for_warning(member, "data_lost")
            subprocess.run(mount_command, check=True)
            assert list_daemon_ids(cluster.wait_for_leader()) == [0, 1, 2]
            member.terminate()
            assert list_daemon_ids(cluster.start()) == [0, 1, 2]
        finally:
            member.kill()
            subprocess.run(unmount_command, check=False)


def start_on_machine(member, network_directory, address):
    """In the member's own mount namespace, sysfs shows no disk, and one network adapter with `address`."""
    adapter = network_directory / "eth0"
    adapter.mkdir(parents=True, exist_ok=True)
    for name, value in {"device": "", "addr_assign_type": "0", "address": address}.items():
        (adapter / name).write_text(value + "\n")
    script = 'mount --bind "$0" /sys/class/net && mount -t tmpfs tmpfs /sys/dev && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, str(network_directory)]
    member.start(command_prefix=prefix)
    return prefix


@requires_root
def test_images_of_a_majority_take_no_write_until_they_are_adopted(create_cluster, tmp_path):
    """The files keep their inodes, as in an image, and only the machines differ."""
    cluster = create_cluster(member_count=3, start=False)
    for member in cluster.members:
        start_on_machine(member, tmp_path / f"source-{member.id}", f"02:00:00:00:00:0{member.id}")
    create_daemons(cluster, [0])
    cluster.wait_for_leader()
    cluster.kill_nodes()
    prefixes = {}
    for member in cluster.members:
        member.delete_memory_files()
        prefixes[member] = start_on_machine(member, tmp_path / f"clone-{member.id}", f"02:00:00:00:01:0{member.id}")
    for member in cluster.members:
        wait_for_warning(member, "store_copied")
        wait_for_warning(member, "data_lost")
        assert wait_until(lambda: member.send_command(make_daemon_command(9)), "an answer").status == 503

    stop_members(cluster)
    for member, prefix in prefixes.items():
        adopt_command = [BINARY_DIRECTORY / "clustermapd", "member", "adopt", "--config", member.config_file]
        subprocess.run([*prefix, *adopt_command], check=True)
        member.start(command_prefix=prefix)
    assert list_daemon_ids(cluster.wait_for_leader()) == [0]
