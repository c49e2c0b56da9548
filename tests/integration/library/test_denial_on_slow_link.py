"""The end of a denial while the client is still downloading the map."""

import base64
import contextlib
import os

from harness.agents import Host
from harness.cluster import MEMBER_PORT_COUNT
from harness.floods import make_batch
from harness.slow_link import SlowLink


def test_denial_ends_at_the_admission_before_the_client_has_caught_up(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    port = cluster.ports.allocate_ports(MEMBER_PORT_COUNT)
    link = SlowLink(port + member.subscriber_port - member.port, member.subscriber_port, bytes_per_second=10_000)
    # The library also uses the members' addresses in the map, so the relay's first snapshot must have this one.
    assert member.send_request("POST", "/v1/members/1", {"address": f"127.0.0.1:{port}"}).status == 200
    with contextlib.closing(link), Host(cluster, "host0") as host:
        host.agent.stop()
        config_file = cluster.directory / "slow-client.toml"
        config_file.write_text(cluster.client_config_file.read_text().replace(member.address, f"127.0.0.1:{port}"))
        # The link needs 72 s for these values.
        attribute = {"type": "attribute.set", "scope": "cluster"}
        for batch_index in range(8):
            values = {f"key-{batch_index}-{index}": base64.b64encode(os.urandom(3000)).decode() for index in range(30)}
            commands = [attribute | {"key": key, "value": value} for key, value in values.items()]
            cluster.apply_command(make_batch(commands))
        host.grant_client("vm")
        fence = {"client": "vm", "instance_id": "old"}
        cluster.apply_command({"type": "blocklist.add"} | fence)
        client = host.start_reader(client_name="vm", instance_id="old", config_file=config_file)
        client.wait_for_status(is_denied=True)

        epoch = cluster.apply_command({"type": "blocklist.remove"} | fence)["epoch"]
        client.wait_for_status(is_denied=False)
        assert client.get_epoch() == 0
        link.bytes_per_second = None
        client.wait_for_epoch(epoch)
