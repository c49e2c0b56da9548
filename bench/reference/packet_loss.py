"""Silent packet loss on the loopback device of the benchmark's own network namespace."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterable, Iterator

NAMESPACE_VARIABLE = "CLUSTERMAP_BENCH_NAMESPACE"
DROP_ACTION = "action mirred egress redirect dev sink"


def run_batch(program: str, commands: Iterable[str]) -> None:
    subprocess.run([program, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def enter_network_namespace() -> None:
    """Restarts this program in a new namespace, which needs no privileges. Returns in the restarted program."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", *sys.orig_argv])
    run_batch("/bin/ip", ["link set lo up", "link add sink up type veth peer name sink-peer", "link set sink-peer up"])


@contextlib.contextmanager
def drop_packets(ports: Iterable[int]) -> Iterator[None]:
    """Drops every packet from or to `ports` on its arrival, so its sender sees no error."""
    filters = [
        f"filter add dev lo ingress protocol ip u32 match ip {field} {port} 0xffff {DROP_ACTION}"
        for port in ports
        for field in ("sport", "dport")
    ]
    run_batch("/sbin/tc", ["qdisc add dev lo ingress", *filters])
    yield
    run_batch("/sbin/tc", ["qdisc delete dev lo ingress"])
