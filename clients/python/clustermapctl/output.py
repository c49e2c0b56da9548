"""All text reaches the terminal through this module, which escapes control characters."""

import json
import sys
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

_TIME_LABELS = {
    "timestamp_ms": "time",
    "down_since_ms": "down_since",
    "since_ms": "since",
    "expires_at_ms": "expires_at",
    "connected_at_ms": "connected_at",
}
_HASH_COLUMNS = {"hash", "offered_module"}
SHORT_HASH_LENGTH = 12
_MAX_CELL_LENGTH = 140
_MAX_NAME_COUNT = 10


def escape_text(text: str) -> str:
    if text.isprintable():
        return text
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def print_lines(lines: Iterable[str]) -> None:
    sys.stdout.writelines(escape_text(line) + "\n" for line in lines)
    sys.stdout.flush()


def print_json(document: object, is_compact: bool = False) -> None:
    print(json.dumps(document, indent=2 if sys.stdout.isatty() and not is_compact else None), flush=True)


def print_diagnostic(message: str, end: str = "\n") -> None:
    print(f"clustermapctl: {escape_text(message)}", end=end, file=sys.stderr, flush=True)


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}" if count == 1 else f"{count} {noun}s"


def format_names(names: Sequence[str]) -> str:
    remainder = f" and {len(names) - _MAX_NAME_COUNT} more" if len(names) > _MAX_NAME_COUNT else ""
    return ", ".join(names[:_MAX_NAME_COUNT]) + remainder


def format_value(value: Any, name: str = "") -> str:
    if name == "instance_ids" and not value:
        # A client without the field permits every instance, and one with an empty list permits none.
        return "<all>" if value is None else "<none>"
    if isinstance(value, str):
        return value or "-"
    if value is None:
        return "-"
    if isinstance(value, bool):
        return "yes" if value else "no"
    if isinstance(value, list):
        return ",".join(map(format_value, value)) or "-"
    if isinstance(value, dict):
        return ",".join([f"{key}={format_value(member, key)}" for key, member in value.items()]) or "-"
    if name in _TIME_LABELS:
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(value // 1000))
    return str(value)


def get_label(name: str) -> str:
    return _TIME_LABELS.get(name, name)


def format_fields(fields: Mapping[str, Any]) -> list[str]:
    width = max(len(get_label(name)) for name in fields) + 1
    return [f"{get_label(name) + ':':{width}}  {format_value(value, name)}" for name, value in fields.items()]


def format_table(items: Sequence[Mapping[str, Any]], column_names: str) -> list[str]:
    """Returns a header and one line per item, for the fields in the space-separated `column_names`."""
    columns = [_format_column(items, name) for name in column_names.split()]
    template = "  ".join([f"%-{max(map(len, column))}s" for column in columns[:-1]] + ["%s"])
    return [template % row for row in zip(*columns)]


def _format_column(items: Sequence[Mapping[str, Any]], name: str) -> list[str]:
    cells = [escape_text(format_value(item.get(name), name)) for item in items]
    if name in _HASH_COLUMNS:
        cells = [cell[:SHORT_HASH_LENGTH] for cell in cells]
    cells = [cell if len(cell) <= _MAX_CELL_LENGTH else cell[:_MAX_CELL_LENGTH] + "..." for cell in cells]
    return [get_label(name).upper(), *cells]
