"""Addresses for the members of a cluster on one machine."""

import contextlib
import subprocess
import time
from pathlib import Path

from harness.cluster import MEMBER_PORT_COUNT
from harness.ports import PortRange

# One host is spare, for the replacement of a member.
MEMBER_HOST_COUNT = 6
SUBSCRIBER_HOST_COUNT = 4
HOST_COUNT = MEMBER_HOST_COUNT + 1 + SUBSCRIBER_HOST_COUNT
DRAIN_DURATION_S = 0.5
# Needs no privileges. All processes, mounts and links end with the command.
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]


def has_network_namespaces():
    return subprocess.run([*UNSHARE_COMMAND, "/bin/ip", "link", "add", "type", "veth"]).returncode == 0


def require_network_namespaces():
    assert has_network_namespaces(), (
        "the network faults need user namespaces and veth; `fault-test run --network loopback` runs the other faults"
    )


def run_ip_commands(commands, command_prefix=()):
    subprocess.run([*command_prefix, "/bin/ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def run_tc_commands(commands):
    subprocess.run(["/sbin/tc", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class Network:
    def __init__(self, addresses):
        self.addresses = addresses
        self.member_addresses = addresses[:MEMBER_HOST_COUNT]
        self.relay_address, *self.subscriber_addresses = addresses[MEMBER_HOST_COUNT:]


class LoopbackNetwork(Network):
    """Supports no network fault."""

    def __init__(self):
        self._ports = PortRange()
        super().__init__([f"127.0.0.1:{self._ports.allocate_ports(MEMBER_PORT_COUNT)}" for _ in range(HOST_COUNT)])

    def get_command_prefix(self, address):
        return []

    def drop_packets(self, address_pairs):
        assert not address_pairs, "a network fault needs namespaces"


class NamespaceNetwork(Network):
    """One network namespace per host. This process, which must run under UNSHARE_COMMAND, is their router."""

    def __init__(self):
        super().__init__([f"10.0.{index}.2:7100" for index in range(HOST_COUNT)])
        self._rules = set()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        # A large simulated fleet may gather on one member.
        Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("1024 65535")
        run_ip_commands(["link set lo up"])
        for index, address in enumerate(self.addresses):
            run_ip_commands([
                f"netns add host{index}",
                f"link add veth{index} up type veth peer name eth0 netns host{index}",
                f"address add 10.0.{index}.1/24 dev veth{index}",
            ])
            run_ip_commands([
                "link set lo up",
                "link set eth0 up",
                f"address add 10.0.{index}.2/24 dev eth0",
                f"route add default via 10.0.{index}.1",
            ], self.get_command_prefix(address))
        # Subscribers prefer a standalone relay. Without a route to it, every second host uses the members' relays.
        for address in self.subscriber_addresses[::2]:
            route = f"route add unreachable {self.relay_address.partition(':')[0]}"
            run_ip_commands([route], self.get_command_prefix(address))

    def get_command_prefix(self, address):
        return ["nsenter", f"--net=/run/netns/host{self.addresses.index(address)}"]

    def drop_packets(self, address_pairs):
        """Silently drops the packets of each (source, destination), and no others."""
        rules = {
            f"from {source.partition(':')[0]} to {destination.partition(':')[0]} priority 1 blackhole"
            for source, destination in address_pairs
        }
        additions = [f"rule add {rule}" for rule in rules - self._rules]
        run_ip_commands(additions + [f"rule delete {rule}" for rule in self._rules - rules])
        self._rules = rules

    @contextlib.contextmanager
    def limit_input(self, addresses, bytes_per_second):
        """Queues the packets that other hosts send to each of `addresses`, and drops none. The router's are exempt."""
        devices = [f"dev veth{self.addresses.index(address)}" for address in addresses]
        for device in devices:
            run_tc_commands([
                f"qdisc add {device} root handle 1: htb",
                f"class add {device} parent 1: classid 1:1 htb rate 10gbit quantum 65536",
                f"qdisc add {device} parent 1:1 handle 2: tbf rate {bytes_per_second}bps burst 2k limit 256m",
                # Matches the source addresses 10.0.*.2.
                f"filter add {device} parent 1: protocol ip u32 match u32 0x0a000002 0xffff00ff at 12 flowid 1:1",
            ])
        yield
        run_tc_commands(f"qdisc change {device} handle 2: tbf rate 1gbit burst 1m limit 256m" for device in devices)
        time.sleep(DRAIN_DURATION_S)
        run_tc_commands(f"qdisc delete {device} root" for device in devices)
