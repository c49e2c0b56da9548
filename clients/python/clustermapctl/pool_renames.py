"""Commands and items name pools, so the name of an override or an attribute changes with that of its pool."""

from collections.abc import Iterable
from typing import Any

_POOL_NAME_PREFIXES = ("override ", "attribute pool:")


def has_pool_name(record_name: str) -> bool:
    return record_name.startswith(_POOL_NAME_PREFIXES)


def is_pool_rename(command: Any) -> bool:
    return command["type"] == "pool.update" and "new_name" in command


def apply_renames(record_name: str, renames: Iterable[Any]) -> str:
    """Returns the name that the record has after the commands in `renames`."""
    for rename in renames:
        for prefix in _POOL_NAME_PREFIXES:
            if record_name.startswith(old_prefix := f"{prefix}{rename['name']} "):
                record_name = f"{prefix}{rename['new_name']} {record_name.removeprefix(old_prefix)}"
    return record_name
