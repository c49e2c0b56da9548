"""A load and a slow link with which to test the freshness promise."""

import contextlib
import os
import re
import time
from concurrent.futures import ThreadPoolExecutor

from harness.relay_connection import MAX_FRESH_AGE_S, Credentials
from harness.slow_link import SlowLink
from harness.subscribers import encode_public_key

SLOW_DURATION_S = 8


class EpochLog:
    """Applies large commands through `member` and records when each epoch was acknowledged."""

    def __init__(self, member):
        self.member = member
        self.acknowledgements = []

    def apply_commands(self, duration_s):
        deadline = time.monotonic() + duration_s
        keys = [encode_public_key(Credentials(os.urandom(32), client_name="load")) for _ in range(2)]
        while time.monotonic() < deadline:
            grant = {"type": "client.grant", "public_keys": keys, "pools": {}}
            commands = [grant | {"name": os.urandom(50).hex()} for _ in range(40)]
            response = self.member.send_command({"type": "batch", "commands": commands})
            assert response.status == 200 or response.json["error"]["retryable"], response.body
            if response.status == 200:
                self.acknowledgements.append((time.monotonic(), response.json["epoch"]))
            time.sleep(0.02)

    def get_required_epoch(self):
        limit = time.monotonic() - MAX_FRESH_AGE_S
        return max((epoch for ack_time, epoch in self.acknowledgements if ack_time <= limit), default=0)

    def check_under_load(self, *checks):
        """Calls each of `checks` repeatedly, with the epoch that a fresh node must have."""
        with ThreadPoolExecutor() as pool:
            load = pool.submit(self.apply_commands, SLOW_DURATION_S)
            while not load.done():
                for check in checks:
                    check(self.get_required_epoch())
                time.sleep(0.1)
            load.result()
        assert self.get_required_epoch() > 0


def move_listeners(cluster, member):
    """From its next start, `member` listens on new ports that its peers do not know. Returns the peer port."""
    port = cluster.ports.allocate_ports(3)
    config = re.sub(r"(?m)^listen = .*", f'listen = "127.0.0.1:{port}"', member.config_file.read_text())
    member.config_file.write_text(config)
    member.https_port, member.subscriber_port = port + 1, port + 2
    return port


def move_behind_link(cluster, member, stack):
    """A new link takes over the stopped member's peer address, so that no one can bypass it."""
    return stack.enter_context(contextlib.closing(SlowLink(member.port, move_listeners(cluster, member))))


def restart_behind_link(cluster, member, stack):
    member.kill()
    link = move_behind_link(cluster, member, stack)
    cluster.start()
    return link
