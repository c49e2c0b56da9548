"""The attributes that a daemon inherits in the map of `subscriber.state`. See include/clustermap/attributes.h."""

import ctypes
from dataclasses import dataclass
from typing import Any

from clustermap import native
from clustermap.map_tracker import MapTracker, read_native_list
from clustermap.subscriber import Subscriber, check_result

__all__ = [
    "AttributeChange", "AttributeTracker", "EffectiveAttribute", "find_effective_attribute", "list_effective_attributes"
]


@dataclass(frozen=True)
class EffectiveAttribute:
    """`scope` is where the value is set, such as "rack:r1"."""

    key: str
    value: str
    scope: str
    version: int


@dataclass(frozen=True)
class AttributeChange:
    """None is an absent attribute."""

    key: str
    previous_attribute: EffectiveAttribute | None
    attribute: EffectiveAttribute | None


class _NativeAttribute(ctypes.Structure):
    _fields_ = [
        ("key", ctypes.c_char_p),
        ("value", ctypes.c_void_p),
        ("value_size", ctypes.c_size_t),
        ("version", ctypes.c_uint64),
        ("scope", ctypes.c_char_p),
    ]


class _NativeChange(ctypes.Structure):
    _fields_ = [("key", ctypes.c_char_p), ("previous", _NativeAttribute), ("current", _NativeAttribute)]


def _convert_attribute(item: Any) -> EffectiveAttribute:
    value = ctypes.string_at(item.value, item.value_size).decode()
    return EffectiveAttribute(item.key.decode(), value, item.scope.decode(), item.version)


def _convert_change(item: Any) -> AttributeChange:
    previous, current = (_convert_attribute(side) if side.key else None for side in (item.previous, item.current))
    return AttributeChange(item.key.decode(), previous, current)


def find_effective_attribute(subscriber: Subscriber, daemon_id: int, key: str) -> EffectiveAttribute | None:
    if "\0" in key:
        return None
    item, current_map = _NativeAttribute(), ctypes.byref(subscriber.get_native_map())
    arguments = ctypes.c_uint32(daemon_id), key.encode(), ctypes.byref(item)
    error = native.load_library().clustermap_find_effective_attribute(current_map, *arguments)
    if native.get_error_name(error) == "not_found":
        return None
    check_result(error)
    return _convert_attribute(item)


def list_effective_attributes(subscriber: Subscriber, daemon_id: int) -> list[EffectiveAttribute]:
    """In key order."""
    arguments = ctypes.byref(subscriber.get_native_map()), ctypes.c_uint32(daemon_id)
    items = read_native_list("clustermap_list_effective_attributes", _NativeAttribute, *arguments)
    return list(map(_convert_attribute, items))


class AttributeTracker(MapTracker):
    def __init__(self, subscriber: Subscriber, daemon_id: int) -> None:
        super().__init__(subscriber)
        self._daemon_id = ctypes.c_uint32(daemon_id)

    def take_changes(self) -> list[AttributeChange]:
        """Returns the keys whose effective value has changed since the previous call. The first call lists all."""

        def compare_maps(*maps: object) -> list[AttributeChange]:
            items = read_native_list("clustermap_list_attribute_changes", _NativeChange, *maps, self._daemon_id)
            return list(map(_convert_change, items))

        return self._advance_map(compare_maps)
