"""The base of the objects that report what has changed in a subscriber's map since their previous call."""

import ctypes
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from clustermap import native
from clustermap.interrupts import run_atomically
from clustermap.subscriber import Subscriber, check_result

_Item = TypeVar("_Item")


def read_native_list(function_name: str, item_type: type[ctypes.Structure], *arguments: object) -> list[Any]:
    """Calls a C function whose last parameters are a buffer, its capacity and the count."""
    function, count = getattr(native.load_library(), function_name), ctypes.c_size_t(16)
    error = native.BUFFER_TOO_SMALL
    while error == native.BUFFER_TOO_SMALL:
        items = (item_type * count.value)()
        error = function(*arguments, items, ctypes.c_size_t(len(items)), ctypes.byref(count))
    check_result(error)
    return list(items[: count.value])


class MapTracker:
    """Holds the map of its previous call until the next one, or until `close`."""

    def __init__(self, subscriber: Subscriber) -> None:
        self._subscriber = subscriber
        self._library = native.load_library()
        self._previous_map: native.Map | None = None

    def __del__(self) -> None:
        self.close()

    def close(self) -> None:
        """A later call starts from the empty map again."""
        run_atomically(*self._list_release_steps(), partial(setattr, self, "_previous_map", None))

    def _list_release_steps(self) -> list[Callable[[], object]]:
        if self._previous_map is None:
            return []
        return [partial(self._library.clustermap_release_map, ctypes.byref(self._previous_map))]

    def _advance_map(self, compare_maps: Callable[[object, object], list[_Item]]) -> list[_Item]:
        """`compare_maps` takes pointers to the previous map, which may be null, and to that of `subscriber.state`."""
        current_map, copy = ctypes.byref(self._subscriber.get_native_map()), native.Map()
        items = compare_maps(None if self._previous_map is None else ctypes.byref(self._previous_map), current_map)
        run_atomically(
            *self._list_release_steps(),
            partial(self._library.clustermap_copy_map, current_map, ctypes.byref(copy)),
            partial(setattr, self, "_previous_map", copy),
        )
        return items
