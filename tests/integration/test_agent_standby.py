"""An agent's standby connection."""

import re
import signal

import pytest

from harness import wait_until
from harness.agents import Host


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
        assert list_feeds()[feed_count][1] == expected_cause
        assert "relay_disconnected" not in host.agent.log_file.read_text().partition("feed_started")[2]
