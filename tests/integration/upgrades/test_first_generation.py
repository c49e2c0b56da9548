"""The finalization gives a cluster of release 0.5 its generation, and that release's agents follow a restore."""

from harness import wait_until
from harness.agents import Host
from harness.clustermapctl import Clustermapctl
from harness.releases import OLD_PROGRAM, requires_release
from harness.restores import restore_cluster, save_backup
from harness.upgrades import check_equal_results, replace_program, wait_for_conversion

pytestmark = requires_release


def test_finalization_gives_every_member_one_generation(create_cluster):
    cluster = create_cluster(OLD_PROGRAM, member_count=3)
    with Host(cluster, "host-1", OLD_PROGRAM) as host:
        reader = host.attach_client("vm")
        cluster.kill_nodes()
        for member in cluster.members:
            member.start("clustermapd")
        wait_for_conversion(cluster.wait_for_leader())
        check_equal_results(cluster)
        replace_program(cluster.members[2], "clustermapd", erase_disk=True)
        epoch, _ = cluster.wait_for_convergence()
        generations = [member.get_status()["generation"] for member in cluster.members]
        assert generations[0] and generations == generations[:1] * 3
        reader.wait_for_epoch(epoch)


def test_old_agent_exposes_a_later_epoch_and_confirms_no_daemon(create_cluster):
    cluster = create_cluster(member_count=1)
    member = cluster.members[0]
    with Host(cluster, "host-1", OLD_PROGRAM) as host:
        daemon = host.boot_daemon(0)
        backup_file = save_backup(cluster, cluster.directory / "backup")
        epoch = cluster.apply_command({"type": "blocklist.add", "address": "192.0.2.1"})["epoch"]
        daemon.wait_for_epoch(epoch)
        restore_cluster(cluster, "--file", backup_file, finishes=False)
        [conflict] = wait_until(lambda: member.get("/v1/restore").json["conflicts"], "the agent's answer")
        assert (conflict["epoch"], conflict["generation"]) == (epoch, None)
        assert member.get("/v1/restore").json["missing_daemons"] == [0]
        options = f"--discard-through {epoch} --accept-loss --wait-timeout 1ms"
        daemon.wait_for_epoch(Clustermapctl(cluster).get_json(f"restore finish {options}")["epoch"])
