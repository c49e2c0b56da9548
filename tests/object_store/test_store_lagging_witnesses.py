"""A daemon that answers heartbeats but gets no epochs goes down, however many witnesses are in its state."""

import time

import pytest

from harness import wait_until
from harness.witnesses import wait_for_witnesses
from object_store.store import SETTINGS, Store

RACK_SIZES = (2, 2, 2)
# Longer than the controller needs to mark down a daemon that reaches no majority of the witnesses.
OBSERVATION_DURATION_S = 8


@pytest.mark.parametrize("lagging_ids", [{4, 5}, {2, 3, 4, 5}], ids=["minority", "majority"])
def test_only_the_lagging_racks_go_down(create_cluster, lagging_ids):
    with Store(create_cluster(member_count=1, settings=SETTINGS)) as store:
        store.start(pg_count=1, rack_sizes=RACK_SIZES)
        wait_for_witnesses(store.cluster.members[0], len(RACK_SIZES))
        lagging_epoch = store.get_json("/v1/daemons")["epoch"]
        probed_ids = set()

        # The other daemons see an epoch that no longer advances, while all notices reach the controller.
        def freeze_epoch(request, response):
            if request["type"] != "heartbeat" or request["sender_id"] in lagging_ids:
                return
            probed_ids.add(request["receiver_id"])
            if request["receiver_id"] in lagging_ids and "result" in response:
                response["result"]["epoch"] = lagging_epoch

        store.network.alter_response = freeze_epoch
        store.apply_command("flag.set", flag="noup", scope="cluster")
        assert wait_until(store.list_down_ids, "the first mark-down") <= lagging_ids
        wait_until(lambda: store.list_down_ids() >= lagging_ids, "the mark-down of all lagging daemons")
        time.sleep(OBSERVATION_DURATION_S / 2)
        probed_ids.clear()
        time.sleep(OBSERVATION_DURATION_S / 2)
        assert store.list_down_ids() == lagging_ids
        assert probed_ids >= lagging_ids, "the daemons of a witness get heartbeats also while they are down"
