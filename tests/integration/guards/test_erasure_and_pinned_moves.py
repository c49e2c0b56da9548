"""What a mark-out moves in an erasure pool, and a drain of pinned PGs that are splitting."""

import contextlib
import json

from clustermap.peering import get_pg_mapping
from clustermap.subscriber import Subscriber
from harness.clustermapctl import Clustermapctl
from harness.floods import make_batch
from harness.known_issues import check_promise, mark_known_issue
from harness.pools import get_pool_id
from harness.subscribers import grant_client


@mark_known_issue("S48", "the guard of a pin looks for the PG's own earlier pin, not the one of its parent")
def test_daemon_is_drained_while_a_pool_with_pins_against_its_rule_splits(create_cluster):
    cluster = create_cluster(member_count=1)
    ctl = Clustermapctl(cluster)
    daemons = [{"id": id, "host": f"host{id // 2}", "rack": f"rack{id // 4}"} for id in range(16)]
    # As after `convert ceph`. Each pin has two copies in one rack.
    pins = [[(4 * pg + offset) % 16 for offset in (0, 2, 5)] for pg in range(64)]
    state = {
        "daemons": [daemon | {"weight": 1, "in": True} for daemon in daemons],
        "pools": [{"name": "volumes", "pg_count": 64, "size": 3, "failure_domain": "rack", "placement_version": 2}],
        "overrides": [{"pool": "volumes", "pg": pg, "daemons": ids, "pinned": True} for pg, ids in enumerate(pins)],
    }
    (cluster.directory / "state.json").write_text(json.dumps(state))
    for arguments in ("apply state.json", "feature require gradual_splits --yes", "pool update volumes --pg-count 128"):
        ctl.run_command(arguments)
    process = ctl.start_process("daemon drain 5 --yes")
    error = process.communicate()[1]
    assert process.returncode == 0 or "the pin breaks the rule" in error, error
    check_promise(process.returncode == 0, error)


@mark_known_issue("S50", "a shard that moves displaces others of its PG from their sites")
def test_mark_out_of_a_host_moves_few_other_shards_of_a_pool_over_three_sites(create_cluster):
    cluster, pg_count = create_cluster(member_count=1), 4096
    # Each site has four racks of four hosts.
    locations = [(f"host{id // 2}", f"rack{id // 8}", f"site{id // 32}") for id in range(96)]
    daemons = [
        {"type": "daemon.create", "id": id, "weight": 1, "host": host, "rack": rack, "site": site}
        for id, (host, rack, site) in enumerate(locations)
    ]
    pool = {"type": "pool.create", "name": "archive", "pg_count": pg_count, "erasure": {"k": 5, "m": 4}}
    rule = {"failure_domain": "rack", "copies_per_site": 3, "placement_version": 2}
    marks = [{"type": "daemon.mark_in", "id": daemon["id"]} for daemon in daemons]
    epoch = cluster.apply_command(make_batch([*daemons, *marks, pool | rule]) | {"force": True})["epoch"]
    pool_id = get_pool_id(cluster, "archive")
    with contextlib.closing(Subscriber(cluster.client_config_file, grant_client(cluster, "vm"))) as subscriber:

        def list_shard_daemons(epoch):
            subscriber.wait_for_epoch(epoch)
            return [id for pg in range(pg_count) for id in get_pg_mapping(subscriber, pool_id, pg).daemons]

        old_ids = list_shard_daemons(epoch)
        marks = [{"type": "daemon.mark_out", "id": id, "force": True} for id in (0, 1)]
        new_ids = list_shard_daemons(cluster.apply_command(make_batch(marks))["epoch"])
    ratio = sum(old != new for old, new in zip(old_ids, new_ids)) / sum(id in (0, 1) for id in old_ids)
    check_promise(ratio <= 1.7, f"{ratio:.2f} shards move for each that must")
