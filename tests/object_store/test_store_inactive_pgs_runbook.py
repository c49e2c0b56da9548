"""The runbook for inactive PGs finds the daemons that peering waits for, although they have left the placement."""

import re
import subprocess

from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from harness.clustermapctl import Clustermapctl
from object_store.store import POOL_NAME, SETTINGS, Store


def mark_daemons(store, command_type, daemons):
    commands = [{"type": command_type, "id": daemon.id, "force": True} for daemon in daemons]
    store.apply_command("batch", commands=commands)


def run_runbook(cluster, daemon_id):
    text = (REPOSITORY_DIRECTORY / "docs/runbooks/inactive-pgs.md").read_text()
    assignments, *blocks = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    environment = Clustermapctl(cluster).environment
    environment["PATH"] = f"{BINARY_DIRECTORY.resolve()}:{environment['PATH']}"
    script = "\n".join([assignments, f"pool={POOL_NAME} pg=0 id={daemon_id}", *blocks])
    return subprocess.check_output(["bash", "-euc", script], cwd=cluster.directory, env=environment, text=True)


def test_runbook_leads_from_an_inactive_pg_to_served_requests(create_cluster):
    cluster = create_cluster(member_count=1, settings=SETTINGS)
    with Store(cluster) as store:
        store.start(pg_count=1, flags=["nodown"])
        surviving_value = store.client.write_object("object0")
        first, *others = [store.daemons[daemon_id] for daemon_id in store.get_placement("object0")["acting"]]
        first.kill()
        mark_daemons(store, "daemon.mark_down", [first])
        store.client.write_object("object0")
        for daemon in others:
            daemon.kill()
        mark_daemons(store, "daemon.mark_down", others)
        mark_daemons(store, "daemon.mark_out", others)
        store.start_daemons([first])

        remaining_ids = sorted(daemon.id for daemon in others)
        while remaining_ids:

            def find_blocked_pgs():
                items = store.get_json("/v1/pgs?state=inactive")["items"]
                return [item for item in items if item["blocked_by"] == remaining_ids]

            (item,) = wait_until(find_blocked_pgs, f"a PG that is blocked by {remaining_ids}")
            assert not set(item["daemons"]) & set(remaining_ids)
            assert f"daemon {remaining_ids[0]} is down and out" in item["reason"]
            run_runbook(cluster, remaining_ids.pop(0))
        assert store.client.read_object("object0") == surviving_value
