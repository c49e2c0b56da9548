"""Converts the dumps of a Ceph cluster to a file for `apply`, in which every PG keeps its daemons."""

import datetime
import ipaddress
import sys
from typing import Any

from clustermapctl import output
from clustermapctl.ceph_dumps import NO_OSD, PG_DUMP_COMMANDS, Mappings, read_dump, read_pg_dump, report_format_errors
from clustermapctl.ceph_rules import convert_rule, find_rule
from clustermapctl.ceph_topology import NameConverter, Topology
from clustermapctl.operation import Argument, Invocation, Operation, UsageError
from clustermapctl.record_names import format_record_name
from clustermapctl.state_file import format_state

# Placement fills it by the pool's rule and the weights.
_OVERRIDE_GAP = -1
_ERASURE_POOL_TYPE = 3
_RJENKINS_HASH = 2
_PLACEMENT_VERSION = 2
_MIN_WEIGHT = 0.00001
_FLAGS = {name: name for name in ("noout", "nodown", "noup", "noin", "nobackfill", "norecover")}
_FLAGS |= {"pauserd": "pause", "pausewr": "pause"}
# They describe Ceph's own formats.
_INTERNAL_FLAGS = {"sortbitwise", "recovery_deletes", "purged_snapdirs", "pglog_hardlimit", "hashpspool", "creating"}
_INTERNAL_FLAGS |= {"require_jewel_osds", "require_kraken_osds", "require_luminous_osds"}
_UNCONVERTED_POOL_FIELDS = ("quota_max_objects", "pool_snaps", "tiers", "options", "application_metadata", "fast_read")
# Any k shards of these codes are readable.
_MDS_PLUGINS = ("jerasure", "isa", "clay")
# The field and its default, by Ceph's name.
_THRESHOLDS = {
    "full_ratio": ("full_percent", 95),
    "backfillfull_ratio": ("move_limit_percent", 90),
    "nearfull_ratio": ("nearly_full_percent", 85),
}
_MIN_THRESHOLD_PERCENT = 10
_WESTERNMOST_TIME_ZONE = datetime.timezone(datetime.timedelta(hours=-12))
_NAMESPACE_NOTE = (
    "for an object in a RADOS namespace or with a locator key, pass the namespace, the byte 0x1f and the key or name "
    "as its name, as Ceph hashes them"
)


def _parse_expiry_ms(text: str) -> int:
    """Before Octopus, it is in the monitor's time zone, which the dump omits. A fence must not end early."""
    time = datetime.datetime.fromisoformat(text)
    return round(time.replace(tzinfo=time.tzinfo or _WESTERNMOST_TIME_ZONE).timestamp() * 1000)


def _convert_fenced_address(text: str, is_range: bool) -> str | None:
    """`text` is [TYPE:]IP:PORT/NONCE, and a range has its prefix length as the nonce. Returns None for one process."""
    endpoint, _, nonce = text.removeprefix("v1:").removeprefix("v2:").removeprefix("cidr:").rpartition("/")
    host, _, port = endpoint.rpartition(":")
    if not is_range and (port, nonce) != ("0", "0"):
        return None
    return str(ipaddress.ip_network(host.strip("[]") + (f"/{nonce}" if is_range else ""), strict=False))


class _Converter:
    def __init__(self, osd_dump: Any, crush_dump: Any, notes: list[str]) -> None:
        self._dump, self._notes = osd_dump, notes
        self._osds = {osd["osd"]: osd for osd in osd_dump["osds"]}
        self._rules = {pool["pool"]: find_rule(crush_dump, pool) for pool in osd_dump["pools"]}
        self._topology = Topology(crush_dump, list(self._rules.values()), set(self._osds), notes)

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
        if len(pause_names := {"pauserd", "pausewr"}.intersection(flags_by_scope["cluster"])) == 1:
            self._notes.append(f"the flag {pause_names.pop()} becomes pause, which stops both reads and writes")
        return [
            {"flag": _FLAGS[name], "scope": scope}
            for scope, names in flags_by_scope.items()
            for name in names
            if name in _FLAGS
        ]

    def convert_blocklist(self) -> list[Any]:
        fences: list[Any] = []
        dropped_entries: list[str] = []
        for key in ("blacklist", "blocklist", "range_blocklist"):
            entries = self._dump.get(key, {})
            if isinstance(entries, list):  # Old releases print only the expiry times.
                dropped_entries += [f"an unknown address until {expiry}" for expiry in entries]
                continue
            for text, expiry in entries.items():
                if address := _convert_fenced_address(text, key == "range_blocklist"):
                    fences.append({"address": address, "expires_at_ms": _parse_expiry_ms(expiry)})
                else:
                    dropped_entries.append(text)
        text = "these blocklist entries name no whole address and are dropped, so stop or fence their processes"
        self._add_note(f"{text} before the daemons boot", dropped_entries)
        # Of two entries for one address, the state keeps the last.
        return sorted(fences, key=lambda fence: int(fence["expires_at_ms"]))

    def convert_thresholds(self, pg_dump_ratios: dict[str, float]) -> list[Any]:
        ratios = {name: ratio for name in _THRESHOLDS if (ratio := self._dump.get(name) or pg_dump_ratios.get(name))}
        if not ratios:
            self._notes.append("the dumps have no full ratios, so the default capacity thresholds apply")
            return []
        item: dict[str, int] = {}
        for name, (field, default_percent) in _THRESHOLDS.items():
            percent = ratios[name] * 100 if name in ratios else default_percent
            item[field] = max(_MIN_THRESHOLD_PERCENT, min(round(percent), item.get("full_percent", 100)))
            if name in ratios and abs(item[field] - percent) > 0.001:
                self._notes.append(f"the {name} {ratios[name]:.4g} becomes {item[field]}%")
        return [item]

    def convert_pools(self) -> list[Any]:
        names = NameConverter("pool", {pool["pool_name"] for pool in self._dump["pools"]}, self._notes).names
        return [self._convert_pool(pool, names[pool["pool_name"]]) for pool in self._dump["pools"]]

    def _convert_pool(self, pool: Any, name: str) -> Any:
        if pool["object_hash"] != _RJENKINS_HASH:
            raise UsageError(f"pool {name} has the object_hash {pool['object_hash']}; only rjenkins (2) is supported")
        item = {"name": name, "id": pool["pool"], "pg_count": pool["pg_num"], "size": pool["size"]}
        item |= {"min_size": pool["min_size"], "quota_bytes": pool["quota_max_bytes"]}
        if pool["type"] == _ERASURE_POOL_TYPE:
            item["erasure"] = self._convert_erasure_code(pool, name)
            item["min_size"] = max(item["min_size"], item["erasure"]["k"])
        dropped_names = [field for field in _UNCONVERTED_POOL_FIELDS if pool.get(field)]
        dropped_names += [flag for flag in pool["flags_names"].split(",") if flag and flag not in _INTERNAL_FLAGS]
        dropped_names += ["pg_autoscale_mode"] if pool.get("pg_autoscale_mode") == "on" else []
        dropped_names += ["pg_num_target"] if pool.get("pg_num_target", pool["pg_num"]) != pool["pg_num"] else []
        self._add_note(f"pool {name}: these settings are dropped", dropped_names)
        self._note_pool_state(pool, name)
        item |= convert_rule(self._topology, self._rules[pool["pool"]], pool["size"], name, self._notes)
        return item | {"placement_version": _PLACEMENT_VERSION, "object_hash": "rjenkins"}

    def _convert_erasure_code(self, pool: Any, name: str) -> dict[str, int]:
        """The guards take any k shards for readable, so m is the number of losses that the code always tolerates."""
        profile = self._dump["erasure_code_profiles"][pool["erasure_code_profile"]]
        plugin, size = profile.get("plugin", "jerasure"), pool["size"]
        if plugin in _MDS_PLUGINS:
            # `erasure-code-profile set --force` changes a profile, but not the pools that were created from it.
            if int(profile["k"]) + int(profile["m"]) != size:
                raise UsageError(f"pool {name} has {size} shards, which differs from k + m of its erasure code profile")
            return {"k": int(profile["k"]), "m": int(profile["m"])}
        if (field := {"shec": "c", "lrc": "m"}.get(plugin)) not in profile:
            raise UsageError(
                f"pool {name} has the erasure code plugin {plugin}, and its profile does not tell how many lost shards "
                f"it tolerates; expected {', '.join(_MDS_PLUGINS)}, shec with c, or lrc with m"
            )
        loss_count = int(profile[field])
        self._notes.append(
            f"pool {name}: {plugin} tolerates the loss of any {loss_count} shards, so it becomes "
            f"{size - loss_count}+{loss_count}; its daemons must decode by Ceph's profile, not by that k"
        )
        return {"k": size - loss_count, "m": loss_count}

    def _note_pool_state(self, pool: Any, name: str) -> None:
        is_stretched = self._dump.get("stretch_mode", {}).get("stretch_mode_enabled")
        if is_stretched or pool.get("peering_crush_bucket_count"):
            self._notes.append(
                f"pool {name}: stretch mode's peering rule is dropped, so {pool['min_size']} copies in one site may "
                "acknowledge a write; a min_size above the copies in a site prevents that"
            )
        if pool.get("tier_of", -1) >= 0:
            self._notes.append(f"pool {name}: it is no longer a cache tier, so flush its objects to the base pool")
        queues = [item["snaps"] for item in self._dump.get("removed_snaps_queue", []) if item["pool"] == pool["pool"]]
        if any(queues) or pool.get("removed_snaps", "[]") != "[]":
            self._notes.append(f"pool {name}: repeat `snapshot remove` for the snapshots that Ceph has not trimmed yet")

    def pin_pgs(self, pool: Any, mappings: Mappings) -> list[Any]:
        overrides, degraded_ids = [], []
        for pg in range(pool["pg_count"]):
            pg_id = f"{pool['id']}.{pg:x}"
            if (pool["id"], pg) not in mappings:
                raise UsageError(f"the PG dump lacks PG {pg_id}; take all three dumps at the same time")
            daemon_ids, primary_id = mappings[pool["id"], pg]
            if unknown_ids := set(daemon_ids) - self._osds.keys() - {NO_OSD}:
                raise UsageError(f"PG {pg_id} is on osd.{min(unknown_ids)}, which the OSD dump lacks")
            if "erasure" not in pool:
                daemon_ids = sorted(daemon_ids, key=lambda daemon_id: daemon_id != primary_id)
            daemon_ids = [*daemon_ids, *[NO_OSD] * pool["size"]][:pool["size"]]
            if (required_count := pool.get("erasure", {"k": 1})["k"]) > pool["size"] - daemon_ids.count(NO_OSD):
                raise UsageError(f"PG {pg_id} has fewer than {required_count} daemons; start its OSDs and dump again")
            degraded_ids += [pg_id] if NO_OSD in daemon_ids else []
            daemon_ids = [_OVERRIDE_GAP if daemon_id == NO_OSD else daemon_id for daemon_id in daemon_ids]
            overrides.append({"pool": pool["name"], "pg": pg, "daemons": daemon_ids, "pinned": True})
        self._add_note("these PGs lack a copy or a shard, which gets a new daemon by the pool's rule", degraded_ids)
        return overrides


def _check_pg_ids(pools: list[Any], mappings: Mappings) -> None:
    """A split or a new pool after the OSD dump adds PGs, whose objects the converted map would not locate."""
    pg_counts = {pool["id"]: pool["pg_count"] for pool in pools}
    for pool_id, pg in mappings:
        if pg >= pg_counts.get(pool_id, 0):
            raise UsageError(f"the OSD dump lacks PG {pool_id}.{pg:x}; take all three dumps at the same time")


def convert_cluster(invocation: Invocation) -> None:
    options, notes = invocation.options, [_NAMESPACE_NOTE]
    osd_dump = read_dump(options.osd_dump, "ceph osd dump", "osds")
    crush_dump = read_dump(options.crush_dump, "ceph osd crush dump", "buckets")
    mappings, ratios = read_pg_dump(options.pg_dump, notes)
    with report_format_errors(f"cannot convert {options.osd_dump} with {options.crush_dump}"):
        converter = _Converter(osd_dump, crush_dump, notes)
        items = {"rack": converter.convert_racks(), "daemon": converter.convert_daemons()}
        items |= {"pool": converter.convert_pools(), "flag": converter.convert_flags()}
        items["blocklist"] = converter.convert_blocklist()
        items["capacity_threshold"] = converter.convert_thresholds(ratios)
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
                ("--pg-dump", PG_DUMP_COMMANDS),
            ]
        ],
        convert_cluster, lambda _: [],
    )
]
