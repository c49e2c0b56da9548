"""Where hosts and daemons are, and which copy of a PG is nearest. Each function uses the map of `subscriber.state`."""

import ctypes
from dataclasses import astuple, dataclass

from clustermap import native
from clustermap.peering import PgMapping
from clustermap.subscriber import Subscriber, check_result

__all__ = ["Locality", "find_host_locality", "find_nearest_daemon", "get_daemon_locality"]


@dataclass(frozen=True)
class Locality:
    """None is unknown."""

    host: str | None = None
    rack: str | None = None
    site: str | None = None


def _read_locality(subscriber: Subscriber, function_name: str, argument: object) -> Locality:
    locality, function = native.Locality(), getattr(native.load_library(), function_name)
    check_result(function(ctypes.byref(subscriber.get_native_map()), argument, ctypes.byref(locality)))
    return Locality(*(name.decode() or None for name in (locality.host, locality.rack, locality.site)))


def get_daemon_locality(subscriber: Subscriber, daemon_id: int) -> Locality:
    """Raises SubscriptionError `not_found`."""
    return _read_locality(subscriber, "clustermap_find_daemon_locality", ctypes.c_uint32(daemon_id))


def find_host_locality(subscriber: Subscriber, host: str) -> Locality:
    """The rack is that of the host's daemons or, without any, of its agent. Scans the daemons, so keep the result."""
    return _read_locality(subscriber, "clustermap_find_host_locality", host.encode())


def find_nearest_daemon(subscriber: Subscriber, mapping: PgMapping, origin: Locality) -> int | None:
    """Returns the daemon of `mapping.acting` on the host, in the rack or in the site of `origin`, or else the primary.

    Returns None if none is up.
    """
    ids = [daemon_id for daemon_id in mapping.acting if daemon_id is not None]
    native_mapping, nearest_id = native.PgMapping(acting_count=len(ids), acting=tuple(ids)), ctypes.c_uint32()
    locality = native.Locality(*((name or "").encode() for name in astuple(origin)))
    arguments = map(ctypes.byref, (subscriber.get_native_map(), native_mapping, locality, nearest_id))
    check_result(native.load_library().clustermap_find_nearest_daemon(*arguments))
    return None if nearest_id.value == native.NO_DAEMON else nearest_id.value
