"""Converts the dumps of a Ceph cluster to a file for `apply`, in which every PG keeps its daemons."""

import contextlib
import json
import re
import sys
from collections.abc import Iterator
from typing import Any

from clustermapctl import output
from clustermapctl.ceph_topology import NameConverter, Topology
from clustermapctl.command_files import read_text
from clustermapctl.operation import Argument, Invocation, Operation, UsageError
from clustermapctl.record_names import format_record_name
from clustermapctl.state_file import format_state

_NO_DAEMON = 2**31 - 1
_ERASURE_POOL_TYPE = 3
_RJENKINS_HASH = 2
_PLACEMENT_VERSION = 2
_MIN_WEIGHT = 0.00001
_FLAGS = {name: name for name in ("noout", "nodown", "noup", "noin", "nobackfill", "norecover")}
_FLAGS |= {"pauserd": "pause", "pausewr": "pause"}
# They describe Ceph's own formats.
_INTERNAL_FLAGS = {"sortbitwise", "recovery_deletes", "purged_snapdirs", "pglog_hardlimit", "hashpspool", "creating"}
_UNCONVERTED_POOL_FIELDS = ("quota_max_objects", "snap_seq", "pool_snaps", "tiers", "options", "application_metadata")
_PG_DUMP_COMMANDS = "`ceph pg dump -f json` or `osdmaptool --test-map-pgs-dump`"
_MAPPING_PATTERN = re.compile(r"^(\d+\.[0-9a-f]+)\s+(\[[\d,]*\])\s+(-?\d+)\s*$", re.MULTILINE)

# By pool id and PG: the daemons, and the primary.
Mappings = dict[tuple[int, int], tuple[list[int], int]]


@contextlib.contextmanager
def _report_format_errors(description: str) -> Iterator[None]:
    try:
        yield
    except (KeyError, IndexError, TypeError, AttributeError, ValueError, RecursionError) as error:
        cause = f"the key {error} is missing" if isinstance(error, KeyError) else str(error)
        raise UsageError(f"{description}: {cause}") from error


def _parse_pg_id(text: str) -> tuple[int, int]:
    pool_id, pg = text.split(".")
    return int(pool_id), int(pg, 16)


def _read_json(path: str, command: str, key: str) -> Any:
    with _report_format_errors(f"{path} is not the output of `{command} -f json`"):
        document = json.loads(read_text(path))
        document[key]
    return document


def _read_mappings(path: str, notes: list[str]) -> Mappings:
    text = read_text(path)
    with _report_format_errors(f"{path} is not the output of {_PG_DUMP_COMMANDS}"):
        # Ceph prints "dumped all" on standard error, which is often saved with the dump.
        if not (match := re.search(r"^\s*[{\[]", text, re.MULTILINE)):
            if not (rows := _MAPPING_PATTERN.findall(text.replace("NONE", str(_NO_DAEMON)))):
                raise ValueError("it lists no PG")
            return {_parse_pg_id(pg_id): (json.loads(ids), int(primary)) for pg_id, ids, primary in rows}
        document = json.JSONDecoder().raw_decode(text, match.end() - 1)[0]
        pgs = document if isinstance(document, list) else document.get("pg_map", document)["pg_stats"]
        if moving_ids := [pg["pgid"] for pg in pgs if pg["up"] != pg["acting"]]:
            notes.append(f"these PGs are being moved, and stay on their acting sets: {output.format_names(moving_ids)}")
        return {_parse_pg_id(pg["pgid"]): (pg["acting"], pg["acting_primary"]) for pg in pgs}


class _Converter:
    def __init__(self, osd_dump: Any, crush_dump: Any, notes: list[str]) -> None:
        self._dump, self._notes = osd_dump, notes
        self._osds = {osd["osd"]: osd for osd in osd_dump["osds"]}
        self._topology = Topology(crush_dump, set(self._osds), notes)

    def _add_note(self, text: str, names: list[str]) -> None:
        self._notes += [f"{text}: {output.format_names(names)}"] if names else []

    def convert_racks(self) -> list[Any]:
        sites = {location.rack: location.site for location in self._topology.locations.values()}
        return [{"rack": rack, "site": site} for rack, site in sorted(sites.items()) if site]

    def convert_daemons(self) -> list[Any]:
        osds = {f"osd.{daemon_id}": osd for daemon_id, osd in self._osds.items()}
        self._add_note("the reweight scales the weight", [name for name in osds if 0 < osds[name]["weight"] < 1])
        self._add_note("the primary affinity is dropped", [name for name in osds if osds[name]["primary_affinity"] < 1])
        self._add_note("these OSDs' flags are dropped", [name for name in osds if _FLAGS.keys() & osds[name]["state"]])
        return [
            {
                "id": daemon_id,
                "host": location.host,
                "rack": location.rack,
                "weight": round(self._topology.weights.get(daemon_id, 0) * (self._osds[daemon_id]["weight"] or 1), 5),
                "device_class": self._topology.classes.get(daemon_id),
                "in": bool(self._osds[daemon_id]["in"]),
            }
            for daemon_id, location in self._topology.locations.items()
        ]

    def activate_holders(self, daemons: list[Any], overrides: list[Any]) -> None:
        """Placement replaces a pinned daemon that is out or has weight 0, although it may hold a PG's only copy."""
        holder_ids = {daemon_id for override in overrides for daemon_id in override["daemons"]}
        holders = [item for item in daemons if item["id"] in holder_ids and not (item["in"] and item["weight"])]
        for item in holders:
            item |= {"in": True, "weight": _MIN_WEIGHT}
        text = f"these OSDs are out or have weight 0 but hold PGs, so they are in with weight {_MIN_WEIGHT:.5f}"
        self._add_note(f"{text} until you drain them", [f"osd.{item['id']}" for item in holders])

    def replace_pool_id_0(self, pools: list[Any]) -> None:
        """The first pool of a cluster that is older than Ceph 12 has that id. No object's PG depends on it."""
        for pool in pools:
            if pool["id"] == 0:
                pool["id"] = max(self._dump.get("pool_max", 0), *(other["id"] for other in pools)) + 1
                self._notes.append(f"pool {pool['name']}: ids start at 1, so its id 0 becomes {pool['id']}")

    def convert_flags(self) -> list[Any]:
        flags_by_scope = {"cluster": self._dump["flags"].split(",")}
        for bucket_name, names in self._dump.get("crush_node_flags", {}).items():
            if scope := self._topology.find_scope(bucket_name):
                flags_by_scope[scope] = names
            else:
                self._add_note(f"the flags of {bucket_name} are dropped", names)
        unknown_names = {name for names in flags_by_scope.values() for name in names} - _FLAGS.keys() - _INTERNAL_FLAGS
        self._add_note("these flags are dropped", sorted(unknown_names - {""}))
        self._add_note("the flags of these device classes are dropped", list(self._dump.get("device_class_flags", [])))
        fences = [entry for key in ("blacklist", "blocklist", "range_blocklist") for entry in self._dump.get(key, [])]
        self._add_note("the blocklist is dropped, so stop or fence these clients before the daemons boot", fences)
        return [
            {"flag": _FLAGS[name], "scope": scope}
            for scope, names in flags_by_scope.items()
            for name in names
            if name in _FLAGS
        ]

    def convert_pools(self) -> list[Any]:
        names = NameConverter("pool", {pool["pool_name"] for pool in self._dump["pools"]}, self._notes).names
        return [self._convert_pool(pool, names[pool["pool_name"]]) for pool in self._dump["pools"]]

    def _convert_pool(self, pool: Any, name: str) -> Any:
        if pool["object_hash"] != _RJENKINS_HASH:
            raise UsageError(f"pool {name} has the object_hash {pool['object_hash']}; only rjenkins (2) is supported")
        item = {"name": name, "id": pool["pool"], "pg_count": pool["pg_num"], "size": pool["size"]}
        item |= {"min_size": pool["min_size"], "quota_bytes": pool["quota_max_bytes"]}
        if pool["type"] == _ERASURE_POOL_TYPE:
            data_shard_count = int(self._dump["erasure_code_profiles"][pool["erasure_code_profile"]]["k"])
            item["erasure"] = {"k": data_shard_count, "m": pool["size"] - data_shard_count}
        dropped_names = [field for field in _UNCONVERTED_POOL_FIELDS if pool.get(field)]
        dropped_names += [flag for flag in pool["flags_names"].split(",") if flag and flag not in _INTERNAL_FLAGS]
        self._add_note(f"pool {name}: these settings are dropped", dropped_names)
        item |= self._topology.convert_rule(pool["crush_rule"], pool["size"], name)
        return item | {"placement_version": _PLACEMENT_VERSION, "object_hash": "rjenkins"}

    def pin_pgs(self, pool: Any, mappings: Mappings) -> list[Any]:
        overrides, degraded_ids = [], []
        for pg in range(pool["pg_count"]):
            pg_id = f"{pool['id']}.{pg:x}"
            if (pool["id"], pg) not in mappings:
                raise UsageError(f"the PG dump lacks PG {pg_id}; take all three dumps at the same time")
            daemon_ids, primary_id = mappings[pool["id"], pg]
            if unknown_ids := set(daemon_ids) - self._osds.keys() - {_NO_DAEMON}:
                raise UsageError(f"PG {pg_id} is on osd.{min(unknown_ids)}, which the OSD dump lacks")
            if "erasure" not in pool:
                daemon_ids = sorted(daemon_ids, key=lambda daemon_id: daemon_id != primary_id)
            daemon_ids = [*daemon_ids, *[_NO_DAEMON] * pool["size"]][:pool["size"]]
            if _NO_DAEMON in daemon_ids:
                self._fill_gaps(pool, pg_id, daemon_ids)
                degraded_ids.append(pg_id)
            overrides.append({"pool": pool["name"], "pg": pg, "daemons": daemon_ids, "pinned": True})
        self._add_note("these PGs lack a copy or a shard, which gets a new daemon", degraded_ids)
        return overrides

    def _fill_gaps(self, pool: Any, pg_id: str, daemon_ids: list[int]) -> None:
        """Takes daemons that are in, of the pool's class and on other hosts, starting at another one for each PG."""
        if (required_count := pool.get("erasure", {"k": 1})["k"]) > len(daemon_ids) - daemon_ids.count(_NO_DAEMON):
            raise UsageError(f"PG {pg_id} has fewer than {required_count} daemons; start its OSDs and dump again")
        all_ids, locations = list(self._osds), self._topology.locations
        used_hosts = {locations[daemon_id].host for daemon_id in daemon_ids if daemon_id != _NO_DAEMON}
        for offset in range(len(all_ids)):
            candidate = all_ids[(int(pg_id.replace(".", ""), 16) + offset) % len(all_ids)]
            has_class = pool["device_class"] in (None, self._topology.classes.get(candidate))
            if has_class and self._osds[candidate]["in"] and locations[candidate].host not in used_hosts:
                daemon_ids[daemon_ids.index(_NO_DAEMON)] = candidate
                used_hosts.add(locations[candidate].host)
                if _NO_DAEMON not in daemon_ids:
                    return
        raise UsageError(f"PG {pg_id} lacks a copy or a shard, and no other host can take it")


def _check_pg_ids(pools: list[Any], mappings: Mappings) -> None:
    """A split or a new pool after the OSD dump adds PGs, whose objects the converted map would not locate."""
    pg_counts = {pool["id"]: pool["pg_count"] for pool in pools}
    for pool_id, pg in mappings:
        if pg >= pg_counts.get(pool_id, 0):
            raise UsageError(f"the OSD dump lacks PG {pool_id}.{pg:x}; take all three dumps at the same time")


def convert_cluster(invocation: Invocation) -> None:
    options, notes = invocation.options, list[str]()
    osd_dump = _read_json(options.osd_dump, "ceph osd dump", "osds")
    crush_dump = _read_json(options.crush_dump, "ceph osd crush dump", "buckets")
    mappings = _read_mappings(options.pg_dump, notes)
    with _report_format_errors(f"cannot convert {options.osd_dump} with {options.crush_dump}"):
        converter = _Converter(osd_dump, crush_dump, notes)
        items = {"rack": converter.convert_racks(), "daemon": converter.convert_daemons()}
        items |= {"pool": converter.convert_pools(), "flag": converter.convert_flags()}
        items["override"] = [item for pool in items["pool"] for item in converter.pin_pgs(pool, mappings)]
        _check_pg_ids(items["pool"], mappings)
        converter.activate_holders(items["daemon"], items["override"])
        converter.replace_pool_id_0(items["pool"])
    state = {kind: {format_record_name(kind, item): item for item in items[kind]} for kind in items}
    sys.stdout.write(format_state(state, notes))
    for note in notes:
        output.print_diagnostic(f"note: {note}")


OPERATIONS = [
    Operation(
        "convert ceph", "Print a file for `apply` from the dumps of a Ceph cluster, which moves no data", "",
        [
            Argument(option, f"the output of {command}", is_field=False, required=True, metavar="FILE")
            for option, command in [
                ("--osd-dump", "`ceph osd dump -f json`"),
                ("--crush-dump", "`ceph osd crush dump -f json`"),
                ("--pg-dump", _PG_DUMP_COMMANDS),
            ]
        ],
        convert_cluster, lambda _: [],
    )
]
