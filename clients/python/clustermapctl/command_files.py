"""Reads commands from JSON lines, a JSON array, or a CSV table of daemons."""

import contextlib
import csv
import difflib
import io
import itertools
import json
import math
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple, TypeVar

from clustermap import RequestError
from clustermapctl.operation import UsageError
from clustermapctl.output import print_diagnostic
from clustermapctl.values import MAX_BATCH_SIZE, parse_integer, parse_weight

_REQUIRED_COLUMNS: dict[str, Callable[[str], object]] = {
    "id": parse_integer,
    "host": str,
    "rack": str,
    "weight": parse_weight,
}
_COLUMNS = _REQUIRED_COLUMNS | {"site": str, "device_class": str, "public_key": str}
_HEADER_DESCRIPTION = "id, host, rack, weight and optionally site, device_class and public_key"
_NON_WHITESPACE = re.compile(r"\S")
# Keeps a batch below the server's limits of 1 MiB and 150,000 JSON values.
_MAX_BATCH_TEXT_LENGTH = 256 << 10
_Item = TypeVar("_Item")


class Entry(NamedTuple):
    line_number: int
    command: dict[str, Any]


def read_text(path: str) -> str:
    """The path "-" is standard input."""
    try:
        with open(sys.stdin.fileno() if path == "-" else path, encoding="utf-8-sig", closefd=path != "-") as file:
            return file.read()
    except OSError as error:
        raise UsageError(f"cannot read {path}: {error.strerror}") from error
    except UnicodeError as error:
        raise UsageError(f"{path} is not UTF-8 text; save it as UTF-8") from error


def read_commands(path: str) -> list[Entry]:
    """Parses the whole file, so that a syntax error is found before anything is sent."""
    text = read_text(path)
    try:
        is_json = text.startswith(("{", "["), _skip_whitespace(text, 0)) or not text.strip()
        entries = list(_parse_json(text) if is_json else _parse_csv(text))
    except (ValueError, csv.Error) as error:
        raise UsageError(f"{path}: {error}") from error
    if not entries:
        raise UsageError(f"{path} contains no commands")
    return entries


def flatten_commands(commands: Iterable[Any]) -> Iterator[Any]:
    """Replaces each batch with its commands."""
    for command in commands:
        yield from command["commands"] if command["type"] == "batch" else [command]


def split_requests(
    items: Iterable[_Item], get_command: Callable[[_Item], Any], max_count: int = MAX_BATCH_SIZE
) -> list[list[_Item]]:
    """Divides `items` into consecutive groups whose commands fit into one batch. A batch is alone in its group."""
    requests: list[list[_Item]] = []
    text_length = 0
    for item in items:
        command = get_command(item)
        length = _MAX_BATCH_TEXT_LENGTH + 1 if command["type"] == "batch" else len(json.dumps(command))
        text_length += length
        if not requests or len(requests[-1]) >= max_count or text_length > _MAX_BATCH_TEXT_LENGTH:
            requests.append([])
            text_length = length
        requests[-1].append(item)
    return requests


def sum_deleted_overrides(results: list[Any]) -> dict[str, Any]:
    """Returns these fields of a result for all `results` together."""
    return {
        "deleted_overrides": [item for result in results for item in result.get("deleted_overrides", [])],
        "deleted_override_count": sum(result.get("deleted_override_count", 0) for result in results),
    }


def _skip_whitespace(text: str, offset: int) -> int:
    match = _NON_WHITESPACE.search(text, offset)
    return match.start() if match else len(text)


def _build_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    if len(fields := dict(pairs)) < len(pairs):
        names = sorted(name for name, _ in pairs)
        raise ValueError(f"duplicate key {next(name for name, other in zip(names, names[1:]) if name == other)!r}")
    return fields


def _parse_finite_number(text: str) -> float:
    if not math.isfinite(number := float(text)):
        raise ValueError(f"{text} is not a finite number")
    return number


JSON_DECODER = json.JSONDecoder(
    object_pairs_hook=_build_object, parse_float=_parse_finite_number, parse_constant=_parse_finite_number
)


def _check_command(command: Any) -> None:
    if not isinstance(command, dict) or not isinstance(command.get("type"), str):
        raise ValueError('expected a command: a JSON object with the string field "type"')
    if command["type"] == "batch":
        if not isinstance(command.get("commands"), list):
            raise ValueError('expected the array "commands" in a batch')
        for part in command["commands"]:
            _check_command(part)


def _parse_json(text: str) -> Iterator[Entry]:
    """Decodes one command at a time, to know the line of each. A comma after a command is optional."""
    offset = _skip_whitespace(text, 0)
    if text.startswith("[", offset):
        if not text.rstrip().endswith("]"):
            raise ValueError("expected ']' at the end of the JSON array")
        text, offset = text.rstrip()[:-1], _skip_whitespace(text, offset + 1)
    line_number = text.count("\n", 0, offset) + 1
    while offset < len(text):
        try:
            command, end_offset = JSON_DECODER.raw_decode(text, offset)
            _check_command(command)
        except (ValueError, RecursionError) as error:
            raise ValueError(f"command at line {line_number}: {error}") from error
        yield Entry(line_number, command)
        end_offset = _skip_whitespace(text, end_offset)
        if text.startswith(",", end_offset):
            end_offset = _skip_whitespace(text, end_offset + 1)
        line_number += text.count("\n", offset, end_offset)
        offset = end_offset


def _find_header(text: str) -> tuple[int, str, list[str]]:
    """Returns the line number, the delimiter and the column names of the header, which may follow title lines."""
    for line_number, line in enumerate(text.split("\n", 20)[:20], 1):
        for delimiter in ",;\t|":
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            names = [re.sub(r"[\s-]+", "_", cell.strip().lower()) for cell in cells]
            if len(_REQUIRED_COLUMNS.keys() & names) >= 2:
                return line_number, delimiter, names
    raise ValueError(f"expected JSON commands, or CSV with the columns {_HEADER_DESCRIPTION}")


def _check_columns(names: list[str]) -> None:
    """Other columns are ignored, unless they resemble an absent optional one and so may be misspelled."""
    for name in _COLUMNS:
        if names.count(name) > 1 or (name in _REQUIRED_COLUMNS and name not in names):
            problem = "repeated" if name in names else "missing"
            raise ValueError(f"{problem} column {name!r}; expected {_HEADER_DESCRIPTION}")
    for name in names:
        if name and name not in _COLUMNS:
            if similar_names := difflib.get_close_matches(name, list(_COLUMNS.keys() - names), cutoff=0.45):
                raise ValueError(f"unknown column {name!r}; rename it to {similar_names[0]!r} or remove it")
            print_diagnostic(f"warning: ignoring column {name!r}")


def _parse_csv(text: str) -> Iterator[Entry]:
    header_line_number, delimiter, names = _find_header(text)
    _check_columns(names)
    lines = io.StringIO(text).readlines()
    for line_number, row in enumerate(csv.reader(lines[:header_line_number - 1], delimiter=delimiter), 1):
        if sum(map(bool, row)) >= len(_REQUIRED_COLUMNS) and dict(zip(names, row)).get("id", "").strip().isdecimal():
            raise ValueError(f"line {line_number}: a daemon precedes the header in line {header_line_number}")
    reader = csv.reader(lines[header_line_number:], delimiter=delimiter, skipinitialspace=True)
    for row in reader:
        line_number = header_line_number + reader.line_num
        if any(line.count(delimiter) >= len(_REQUIRED_COLUMNS) - 1 for cell in row for line in cell.split("\n")[1:]):
            raise ValueError(f"line {line_number}: a quoted cell that ends here contains other rows; close its quote")
        if any(cells := [cell.strip() for cell in row]):
            try:
                if delimiter == ",":
                    _check_decimal_comma(names, cells)
                yield Entry(line_number, _parse_daemon(names, cells))
            except ValueError as error:
                raise ValueError(f"line {line_number}: {error}") from error


def _check_decimal_comma(names: list[str], cells: list[str]) -> None:
    """An unquoted decimal comma splits the weight, and shifts the later cells into columns that accept any text."""
    index = names.index("weight")
    if index + 1 >= min(len(names), len(cells)) or (names[index + 1] in _REQUIRED_COLUMNS and len(cells) <= len(names)):
        return
    weight, fraction = cells[index:index + 2]
    if weight.isdecimal() and re.fullmatch(r"\d+ *([kmgtp]i?b?)?", fraction, re.IGNORECASE):
        raise ValueError(
            f"'{weight},{fraction}' is either one weight with a decimal comma, or a weight and the column "
            f"{names[index + 1]!r}; write {weight}.{fraction} for the first, or {weight}.0,{fraction} for the second"
        )


def _parse_daemon(names: list[str], cells: list[str]) -> dict[str, Any]:
    command: dict[str, Any] = {"type": "daemon.create"}
    for name, cell in itertools.zip_longest(names, cells):
        if cell and not name:
            raise ValueError(f"value {cell!r} is in a column without a header")
        try:
            if cell and name in _COLUMNS:
                command[name] = _COLUMNS[name](cell)
            elif name in _REQUIRED_COLUMNS:
                raise ValueError("the value is missing")
        except ValueError as error:
            raise ValueError(f"column {name}: {error}") from error
    return command


@contextlib.contextmanager
def locate_errors(path: str, batch: list[Entry], applied_count: int) -> Iterator[None]:
    """Adds the line of the failed command and `applied_count` to a RequestError."""
    try:
        yield
    except RequestError as error:
        line_number = batch[min(error.command_index or 0, len(batch) - 1)].line_number
        message = f"{path} line {line_number}: {error.message}"
        if applied_count:
            message += f"; the commands before line {batch[0].line_number} are applied, and a rerun resumes there"
        details = {"error": error.response["error"] | {"message": message, "line": line_number}}
        raise type(error)(error.response | details | {"applied_count": applied_count}) from error
