"""The restore runbook leads from two of five members back to serving I/O."""

import re
import subprocess

from harness import BINARY_DIRECTORY
from harness.cluster import REPOSITORY_DIRECTORY
from harness.clustermapctl import Clustermapctl
from harness.replica_connection import wait_for_warning
from harness.restores import erase_member
from object_store.store import SETTINGS, Client, Store

MAX_COMMAND_COUNT = 5
# The members run on this machine, and the test controls their processes.
PRELUDE = 'ssh() { shift; "$@"; }; sudo() { "$@"; }'


def read_runbook():
    """Returns the assignments, and the commands of the restore."""
    text = (REPOSITORY_DIRECTORY / "docs/runbooks/backup-and-restore.md").read_text()
    assignments, _, restore, _ = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    return assignments, restore.replace("\\\n", "").splitlines()


def run_runbook(member, members):
    cluster = member.cluster
    assignments, commands = read_runbook()
    assert sum(command.count("clustermap") for command in commands) <= MAX_COMMAND_COUNT
    environment = Clustermapctl(cluster).environment
    environment["PATH"] = f"{BINARY_DIRECTORY.resolve()}:{environment['PATH']}"
    directory = cluster.directory / "admin-machine"
    directory.mkdir()
    (directory / "cluster").symlink_to(cluster.directory)
    for command in commands:
        if "systemctl" in command:
            (member.terminate if " stop " in command else member.start)()
            continue
        script = "\n".join([PRELUDE, assignments, f"config={member.config_file} members={members}", command])
        subprocess.run(["bash", "-euc", script], cwd=directory, env=environment, check=True)
    cluster.admin_token = (cluster.directory / "admin.token").read_text().strip()


def test_every_acknowledged_object_is_served_and_the_fence_stays(create_cluster):
    cluster = create_cluster(member_count=5, settings=SETTINGS)
    with Store(cluster) as store:
        store.start(pg_count=4, object_count=20)
        Clustermapctl(cluster).run_command(f"blocklist add --client vm --instance-id {store.client.instance_id} --wait")
        store.client = Client(store)
        store.wait_until_clean()
        cluster.wait_for_convergence()
        lost_members, remaining_members = cluster.members[:3], cluster.members[3:]
        with store.run_workload([f"in-flight{index}" for index in range(5)]):
            cluster.kill_nodes(lost_members)
            for member in lost_members:
                erase_member(member)
            wait_for_warning(remaining_members[0], "no_quorum")
            # The daemons serve by peering during the outage.
            values = [store.client.write_object(name) for name in store.names]
            run_runbook(max(remaining_members, key=lambda member: member.get_status()["epoch"]), "4,5")
        assert store.get_json("/v1/restore")["outcome"] == "complete"
        assert [store.client.read_object(name) for name in store.names] == values
        store.client.write_object("object0")
        assert len(store.get_json("/v1/blocklist")["items"]) == 1
        store.check_history()
