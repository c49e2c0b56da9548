"""An agent's standby connection."""

import re
import signal
import time

import pytest

from harness import wait_until
from harness.agents import Host

SUSPECT_AGE_S = 1.75
# The timeout of a silent feed, less the time between its heartbeats.
MIN_SILENCE_TIMEOUT_S = 12


@pytest.mark.parametrize(
    ("signal_number", "expected_cause"), [(signal.SIGKILL, "connection_lost"), (signal.SIGSTOP, "lag")]
)
def test_agent_switches_to_its_standby(create_cluster, signal_number, expected_cause):
    cluster = create_cluster(member_count=3)
    with Host(cluster, "host") as host:
        reader = host.attach_client("vm")

        def list_feeds():
            return re.findall(r"feed_started epoch=\d+ relay=\S+:(\d+) cause=(\w+)", host.agent.log_file.read_text())

        wait_until(lambda: cluster.sum_metric("relay_admissions_total") >= 2, "the standby's admission")
        feed_count = len(feeds := list_feeds())
        (member,) = [member for member in cluster.members if member.subscriber_port == int(feeds[-1][0])]
        member.send_signal(signal_number)
        other_member = cluster.wait_for_leader(set(cluster.members) - {member})
        grant = {"type": "client.grant", "name": "other", "public_keys": [host.public_key], "pools": {}}
        reader.wait_for_epoch(other_member.send_command(grant).json["epoch"])
        assert wait_until(lambda: list_feeds()[feed_count:], "the switch")[0][1] == expected_cause
        assert "relay_disconnected" not in host.agent.log_file.read_text().partition("feed_started")[2]


def test_agent_takes_the_last_epoch_from_its_standby_without_quorum(create_cluster):
    cluster = create_cluster(member_count=3)
    with Host(cluster, "host") as host:
        reader = host.attach_client("vm")

        def find_member(metric):
            return next((member for member in cluster.members if cluster.sum_metric(metric, [member])), None)

        standby_member = wait_until(lambda: find_member("relay_standby_connections"), "the standby's admission")
        feeding_member = wait_until(lambda: find_member("relay_agents"), "the agent's feed")
        host.agent.send_signal(signal.SIGSTOP)
        start_time = time.monotonic()
        log_size = len(host.agent.log_file.read_text())
        feeding_member.send_signal(signal.SIGSTOP)
        (third_member,) = set(cluster.members) - {standby_member, feeding_member}
        leader = cluster.wait_for_leader([standby_member, third_member])
        epoch = leader.send_command({"type": "blocklist.add", "client": "vm", "instance_id": "other"}).json["epoch"]
        wait_until(lambda: standby_member.get_status()["epoch"] >= epoch, "the epoch at the standby's member")
        third_member.kill()
        time.sleep(SUSPECT_AGE_S)  # No confirmation of the standby is then a reason to switch.
        host.agent.send_signal(signal.SIGCONT)
        is_near_timeout = time.monotonic() - start_time > MIN_SILENCE_TIMEOUT_S / 2
        reader.wait_for_epoch(epoch)
        assert is_near_timeout or "feed_started" not in host.agent.log_file.read_text()[log_size:]
