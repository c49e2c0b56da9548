"""Maps Ceph's CRUSH hierarchy to hosts, racks and sites."""

import collections
import itertools
import re
from typing import Any, NamedTuple

from clustermapctl import output

# In order of preference, among the bucket types that the rules do not decide between.
_SITE_TYPES = ("datacenter", "zone", "region", "room")
_RACK_TYPES = ("rack", "row", "pdu", "pod", "chassis", "room")
_WEIGHT_SCALE = 0x10000
_MAX_NAME_LENGTH = 120


class NameConverter:
    """Gives each Ceph name a valid and distinct name, and appends each change to `notes`."""

    def __init__(self, noun: str, ceph_names: set[str], notes: list[str]) -> None:
        self.names = {}
        used_names = set(ceph_names)
        for ceph_name in sorted(ceph_names):
            name = re.sub(r"^\W|[^\w.:@+-]", "_", ceph_name, flags=re.ASCII)[:_MAX_NAME_LENGTH]
            if name != ceph_name:
                while name in used_names:
                    name += "_"
                used_names.add(name)
                notes.append(f"the {noun} {ceph_name!r} is renamed to {name}")
            self.names[ceph_name] = name


class Location(NamedTuple):
    host: str
    rack: str
    site: str | None


class _Path(NamedTuple):
    """From a root down to an OSD. `buckets` has the type of each bucket by its name, in that order."""

    buckets: dict[str, str]
    weight: float

    def find_bucket(self, type_name: str | None) -> str | None:
        return next((name for name in reversed(self.buckets) if self.buckets[name] == type_name), None)


class Topology:
    """`crush_dump` is the output of `ceph osd crush dump`, and `rules` are those of its rules that a pool uses.

    What cannot be expressed is appended to `notes`.
    """

    def __init__(self, crush_dump: Any, rules: list[Any], daemon_ids: set[int], notes: list[str]) -> None:
        self._notes = notes
        ceph_classes = {device["id"]: device.get("class") for device in crush_dump["devices"]}
        self.class_names = NameConverter("device class", set(filter(None, ceph_classes.values())), notes).names
        self.classes = {item: self.class_names.get(ceph_classes.get(item) or "") for item in daemon_ids}
        self._item_names = {item["id"]: item.get("name", f"osd.{item['id']}") for item in crush_dump["devices"]}
        self._item_names |= {bucket["id"]: bucket["name"] for bucket in crush_dump["buckets"]}
        # An OSD may be below several roots.
        self._paths: dict[int, list[_Path]] = {daemon_id: [] for daemon_id in sorted(daemon_ids)}
        self._index_buckets([bucket for bucket in crush_dump["buckets"] if "~" not in bucket["name"]])
        all_paths = [path for paths in self._paths.values() for path in paths]
        self._bucket_types = {name: type_name for path in all_paths for name, type_name in path.buckets.items()}
        self._type_orders = {tuple(path.buckets.values()) for path in all_paths}
        steps = [step for rule in rules for step in rule["steps"]]
        self._taken_names = {self.get_taken_name(step).partition("~")[0] for step in steps if step["op"] == "take"}
        self._chosen_types = {step["type"] for step in steps if step["op"].startswith("choose")}
        self.host_type = self._select_host_type()
        self.rack_type, self.site_type = self._select_upper_types()
        self._note_types()
        self._names = NameConverter("bucket", set(self._bucket_types), notes).names
        self._used_names = set(self._names.values())
        self.weights: dict[int, float] = {}
        self.locations: dict[int, Location] = {}
        self._locate_daemons()
        if crush_dump.get("choose_args"):
            notes.append("the weight sets of the CRUSH map are dropped")

    def get_taken_name(self, step: Any) -> str:
        """Returns the name of the bucket or OSD of a step `take`, with "~CLASS" if it has a device class."""
        return str(step.get("item_name") or self._item_names[step["item"]])

    def _index_buckets(self, buckets: list[Any]) -> None:
        buckets_by_id = {bucket["id"]: bucket for bucket in buckets}
        child_ids = {item["id"] for bucket in buckets for item in bucket["items"]}
        pending: collections.deque[tuple[Any, dict[str, str]]]
        pending = collections.deque((bucket, {}) for bucket in buckets if bucket["id"] not in child_ids)
        while pending:
            bucket, ancestors = pending.popleft()
            if bucket["name"] in ancestors:
                raise ValueError(f"the bucket {bucket['name']} contains itself")
            ancestors = ancestors | {bucket["name"]: bucket["type_name"]}
            for item in bucket["items"]:
                if item["id"] >= 0:
                    self._paths.get(item["id"], []).append(_Path(ancestors, item["weight"] / _WEIGHT_SCALE))
                elif item["id"] in buckets_by_id:
                    pending.append((buckets_by_id[item["id"]], ancestors))
                else:
                    raise ValueError(f"the bucket {bucket['name']} contains the unknown bucket {item['id']}")

    def is_above(self, upper_type: str | None, lower_type: str | None) -> bool:
        """Only the tree orders the types: CRUSH lets any type contain any other."""
        return any(
            types.index(upper_type) < types.index(lower_type)
            for types in self._type_orders
            if upper_type in types and lower_type in types
        )

    def _select_host_type(self) -> str:
        """A map may have renamed its types."""
        if "host" in self._bucket_types.values():
            return "host"
        parent_types = collections.Counter(types[-1] for types in self._type_orders if len(types) > 1)
        return next((name for name, _ in parent_types.most_common() if name not in _SITE_TYPES + _RACK_TYPES), "host")

    def _select_upper_types(self) -> tuple[str | None, str | None]:
        """Returns the types of racks and sites. Prefers those that the rules use, and then the conventional ones."""
        counts = collections.Counter(self._bucket_types.values())
        taken_types = {self._bucket_types.get(name) for name in self._taken_names} - {"root"}
        taken_types = {name for name in taken_types if name and counts[name] > 1}
        candidates = [name for name in sorted(counts) if name != self.host_type]
        candidates = [name for name in candidates if not self.is_above(self.host_type, name)]
        used_types = self._chosen_types | taken_types
        rack_types = [name for name in candidates if name in _RACK_TYPES or name in self._chosen_types]
        site_types = [name for name in candidates if name in _SITE_TYPES or name in used_types]

        def score_types(pair: tuple[str | None, str | None]) -> tuple[int, ...]:
            levels = [(name, names) for name, names in zip(pair, (_RACK_TYPES, _SITE_TYPES)) if name]
            ranks = [names.index(name) if name in names else len(names) for name, names in levels]
            conventional_types = [name for name, names in levels if name in names]
            return (
                len(self._chosen_types.intersection(pair)),
                sum(counts[name] > 1 for name in conventional_types),
                len(taken_types.intersection(pair)),
                len(conventional_types) - sum(name not in conventional_types for name, _ in levels),
                len(levels),
                -sum(ranks),
            )

        pairs = itertools.product([*rack_types, None], [*site_types, None])
        return max(
            (pair for pair in pairs if None in pair or (pair[0] != pair[1] and not self.is_above(*pair))),
            key=score_types,
        )

    def _note_types(self) -> None:
        levels = [("hosts", self.host_type, "host"), ("racks", self.rack_type, "rack")]
        levels += [("sites", self.site_type, "datacenter")]
        for plural, type_name, usual_type in levels:
            if type_name not in (None, usual_type):
                self._notes.append(f"the buckets of type {type_name} become {plural}")
        dropped_types = set(self._bucket_types.values()) - {"root", *(type_name for _, type_name, _ in levels)}
        self._add_note("the buckets of these types are dropped", sorted(dropped_types))

    def _add_note(self, text: str, names: list[str]) -> None:
        self._notes += [f"{text}: {output.format_names(names)}"] if names else []

    def _make_unused_name(self, name: str) -> str:
        return self._make_unused_name(f"{name}_") if name in self._used_names else name

    def _locate_daemons(self) -> None:
        """A host is in one rack and a rack in one site, so the first daemon that has a level decides for the others."""
        level_types = (self.host_type, self.rack_type, self.site_type)
        # For each daemon and level, the names of its buckets, from the most specific path on.
        candidates: dict[int, list[list[str]]] = {}
        for daemon_id, paths in self._paths.items():
            paths.sort(key=lambda path: (
                -len(set(level_types).intersection(path.buckets.values())), self._taken_names.isdisjoint(path.buckets)
            ))
            levels = [[path.find_bucket(type_name) for path in paths] for type_name in level_types]
            candidates[daemon_id] = [[self._names[name] for name in names if name] for names in levels]
            if used_paths := [path for path in paths if not self._taken_names.isdisjoint(path.buckets)] or paths:
                self.weights[daemon_id] = max(path.weight for path in used_paths)
        hosts = {key: (names[0] or [self._make_unused_name(f"osd-{key}")])[0] for key, names in candidates.items()}
        racks_by_host = {hosts[key]: names[1][0] for key, names in reversed(candidates.items()) if names[1]}
        sites_by_host = {hosts[key]: names[2][0] for key, names in reversed(candidates.items()) if names[2]}
        sites_by_rack: dict[str, str] = {}
        for host in dict.fromkeys(hosts.values()):
            site = sites_by_host.get(host)
            # The hosts without a rack share one for each site.
            rack = racks_by_host.setdefault(host, self._make_unused_name(f"{site or 'default'}-rack"))
            sites_by_rack |= {rack: site} if site and rack not in sites_by_rack else {}
        for daemon_id, host in hosts.items():
            self.locations[daemon_id] = Location(host, racks_by_host[host], sites_by_rack.get(racks_by_host[host]))

        hostless_names = [f"osd.{key}" for key, names in candidates.items() if not names[0]]
        self._add_note("these OSDs are in no host, and each gets its own", hostless_names)
        for index, level in enumerate(Location._fields):
            ids = [key for key, names in candidates.items() if set(names[index]) - {self.locations[key][index]}]
            texts = [f"osd.{key} in {self.locations[key][index]}" for key in ids]
            self._add_note(f"these OSDs, or their hosts or racks, are in several {level}s, and stay in one", texts)
        names = [f"osd.{key}" for key, paths in self._paths.items() if len({path.weight for path in paths}) > 1]
        self._add_note("these OSDs have several weights, and keep the highest below a bucket that a pool uses", names)

    def list_daemons(self, item_name: str, type_names: set[str]) -> set[int]:
        """Returns the daemons that CRUSH reaches from a bucket or an OSD through a bucket of each of `type_names`."""
        if item_name not in self._bucket_types:
            return {key for key in self._paths if self._item_names.get(key) == item_name}
        type_names = type_names.intersection(self._bucket_types.values())
        return {
            daemon_id
            for daemon_id, paths in self._paths.items()
            if any(item_name in path.buckets and type_names.issubset(path.buckets.values()) for path in paths)
        }

    def find_scope(self, bucket_name: str) -> str | None:
        """Returns the scope of a flag on that bucket, or None if it is no host, rack or site."""
        for daemon_id in self.list_daemons(bucket_name, set()):
            for level, name in self.locations[daemon_id]._asdict().items():
                if name and name == self._names.get(bucket_name):
                    return f"{level}:{name}"
        return None
