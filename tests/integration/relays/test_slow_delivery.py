"""The warning about a rack whose daemons get epochs late. publication_control_test.cc has the effect on writers."""

import contextlib
import itertools
import threading
import time

from harness import wait_until
from harness.subscribers import create_daemon, send_hello

RACKS = ("fast0", "fast1", "fast2", "slow")
HOSTS_PER_RACK = 2
SLOW_ANSWER_DELAY_S = 0.5
CONFIRMATION_INTERVAL_S = 0.5


def answer_probes(connection, delay_s, stop_event):
    epoch = confirmation_time = 0
    while not stop_event.is_set():
        event = connection.receive_event()
        epoch = max(epoch, event.delta.epoch)
        if event.report_delivery:
            time.sleep(delay_s)
            connection.send_request(delivered_epoch=epoch)
        if time.monotonic() > confirmation_time + CONFIRMATION_INTERVAL_S:
            confirmation_time = time.monotonic()
            connection.send_request(confirmation_request={"nonce": 1})


def test_every_member_names_a_rack_whose_daemons_answer_late(create_cluster):
    cluster = create_cluster(member_count=3)
    leader = cluster.wait_for_leader()
    stop_event = threading.Event()
    values = map(str, itertools.count())

    def write_and_check(member):
        cluster.apply_command({"type": "attribute.set", "scope": "cluster", "key": "load", "value": next(values)})
        messages = {warning["code"]: warning["message"] for warning in member.get("/v1/health").json["warnings"]}
        return "behind rack slow get" in messages.get("slow_delivery", "")

    with contextlib.ExitStack() as stack:
        for daemon_id, rack in enumerate(RACKS * HOSTS_PER_RACK):
            credentials = create_daemon(cluster, daemon_id, rack=rack)
            connection = send_hello(cluster, leader.subscriber_port, credentials, reports_delivery=True)
            stack.callback(connection.close)
            delay_s = SLOW_ANSWER_DELAY_S if rack == "slow" else 0
            thread = threading.Thread(target=answer_probes, args=(connection, delay_s, stop_event))
            thread.start()
            stack.callback(thread.join)
            stack.callback(stop_event.set)
        for member in cluster.members:
            wait_until(lambda: write_and_check(member), f"slow_delivery on member {member.id}")
