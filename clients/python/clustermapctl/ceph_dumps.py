"""Reads the output of Ceph's dump commands, from Jewel on."""

import contextlib
import json
import re
from collections.abc import Iterator
from typing import Any, NamedTuple

from clustermapctl import output
from clustermapctl.command_files import read_text
from clustermapctl.operation import UsageError

NO_OSD = 2**31 - 1
PG_DUMP_COMMANDS = "`ceph pg dump -f json` or `osdmaptool --test-map-pgs-dump`"
_MAPPING_PATTERN = re.compile(r"^(\d+\.[0-9a-f]+)\s+(\[[\d,]*\])\s+(-?\d+)\s*$", re.MULTILINE)
# Ceph prints "dumped all" on standard error, which is often saved with the dump.
_JSON_START_PATTERN = re.compile(r"^\s*[{\[]", re.MULTILINE)
_NON_FINITE_PATTERN = re.compile(r'(?<!\\)(":\s*)-?(?:inf|nan)(?=\s*[,}])')

# By pool id and PG: the daemons, and the primary.
Mappings = dict[tuple[int, int], tuple[list[int], int]]


class PgDump(NamedTuple):
    """Before Luminous, `ratios` are in the PG dump. They have the names that later OSD dumps use."""

    mappings: Mappings
    ratios: dict[str, float]


@contextlib.contextmanager
def report_format_errors(description: str) -> Iterator[None]:
    try:
        yield
    except (KeyError, IndexError, TypeError, AttributeError, ValueError, RecursionError) as error:
        cause = f"the key {error} is missing" if isinstance(error, KeyError) else str(error)
        raise UsageError(f"{description}: {cause}") from error


def _parse_json(text: str) -> Any:
    """Reef prints a score that is not finite as a bare `inf` or `nan`."""
    text = _NON_FINITE_PATTERN.sub(r"\1null", text)
    match = _JSON_START_PATTERN.search(text)
    return json.JSONDecoder().raw_decode(text, match.end() - 1 if match else 0)[0]


def _parse_pg_id(text: str) -> tuple[int, int]:
    pool_id, pg = text.split(".")
    return int(pool_id), int(pg, 16)


def read_dump(path: str, command: str, required_key: str) -> Any:
    with report_format_errors(f"{path} is not the output of `{command} -f json`"):
        document = _parse_json(read_text(path))
        document[required_key]
    return document


def _is_acting_set_authoritative(state: str) -> bool:
    """Until a PG has peered and found all objects, its data may be on OSDs outside its acting set."""
    return not {"active", "peered"}.isdisjoint(state.split("+")) and "unfound" not in state


def read_pg_dump(path: str, notes: list[str]) -> PgDump:
    text = read_text(path)
    with report_format_errors(f"{path} is not the output of {PG_DUMP_COMMANDS}"):
        if not _JSON_START_PATTERN.search(text):
            if not (rows := _MAPPING_PATTERN.findall(text.replace("NONE", str(NO_OSD)))):
                raise ValueError("it lists no PG")
            notes.append("osdmaptool does not know where the data is, so convert only a cluster whose PGs are clean")
            return PgDump({_parse_pg_id(pg_id): (json.loads(ids), int(primary)) for pg_id, ids, primary in rows}, {})
        document = _parse_json(text)
        pg_map = {"pg_stats": document} if isinstance(document, list) else document.get("pg_map", document)
        pgs = pg_map["pg_stats"]
        states = {pg["pgid"]: pg.get("state", "active") for pg in pgs}
        if names := [f"{key} ({state})" for key, state in states.items() if not _is_acting_set_authoritative(state)]:
            raise UsageError(
                f"the data of these PGs may be outside their acting sets: {output.format_names(names)}; "
                "start their OSDs, wait until they are active, and dump again"
            )
        if moving_ids := [pg["pgid"] for pg in pgs if pg["up"] != pg["acting"]]:
            notes.append(f"these PGs are being moved, and stay on their acting sets: {output.format_names(moving_ids)}")
        return PgDump(
            {_parse_pg_id(pg["pgid"]): (pg["acting"], pg["acting_primary"]) for pg in pgs},
            {"nearfull_ratio": pg_map.get("near_full_ratio", 0), "full_ratio": pg_map.get("full_ratio", 0)},
        )
