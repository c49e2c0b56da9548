"""Maps Ceph's CRUSH hierarchy to hosts, racks and sites, and its rules to the fields of a pool."""

import collections
import re
from typing import Any, NamedTuple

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


class Segment(NamedTuple):
    """The steps of a rule from `take` to `emit`. `choices` has the count and the bucket type of each."""

    daemon_ids: set[int]
    device_class: str | None
    choices: list[tuple[int, str]]


class Topology:
    """`crush_dump` is the output of `ceph osd crush dump`. What cannot be expressed is appended to `notes`."""

    def __init__(self, crush_dump: Any, daemon_ids: set[int], notes: list[str]) -> None:
        self._notes = notes
        self._rules = {rule["rule_id"]: rule for rule in crush_dump["rules"]}
        self.classes: dict[int, str | None] = {device["id"]: device.get("class") for device in crush_dump["devices"]}
        self.weights: dict[int, float] = {}
        # For each daemon, the name of its bucket of each type.
        self._ancestors: dict[int, dict[str, str]] = {daemon_id: {} for daemon_id in daemon_ids}
        self._ids_by_bucket: dict[str, set[int]] = collections.defaultdict(set)
        self._index_buckets([bucket for bucket in crush_dump["buckets"] if "~" not in bucket["name"]])
        self._site_type = self._select_type(_SITE_TYPES, None)
        self._rack_type = self._select_type(_RACK_TYPES, self._site_type)
        ceph_names = {name for ancestors in self._ancestors.values() for name in ancestors.values()}
        self._names = NameConverter("bucket", ceph_names, notes).names
        self.locations = {daemon_id: self._locate_daemon(daemon_id) for daemon_id in sorted(daemon_ids)}

    def _index_buckets(self, buckets: list[Any]) -> None:
        buckets_by_id = {bucket["id"]: bucket for bucket in buckets}
        child_ids = {item["id"] for bucket in buckets for item in bucket["items"]}
        pending: list[tuple[Any, list[Any]]] = [(bucket, []) for bucket in buckets if bucket["id"] not in child_ids]
        while pending:
            bucket, path = pending.pop(0)
            if any(ancestor is bucket for ancestor in path):
                raise ValueError(f"the bucket {bucket['name']} contains itself")
            path = [*path, bucket]
            for item in bucket["items"]:
                if item["id"] < 0:
                    pending.append((buckets_by_id[item["id"]], path))
                elif item["id"] in self._ancestors:
                    for ancestor in path:
                        self._ids_by_bucket[ancestor["name"]].add(item["id"])
                    # A daemon may be under several roots, and keeps its first location.
                    if item["id"] not in self.weights:
                        self.weights[item["id"]] = item["weight"] / _WEIGHT_SCALE
                        self._ancestors[item["id"]] = {ancestor["type_name"]: ancestor["name"] for ancestor in path}

    def _select_type(self, candidates: tuple[str, ...], excluded_type: str | None) -> str | None:
        """Prefers a type that a rule chooses, and then one that has several buckets."""
        chosen_types = {step.get("type") for rule in self._rules.values() for step in rule["steps"]}
        names_by_type = collections.defaultdict(set)
        for ancestors in self._ancestors.values():
            for type_name, name in ancestors.items():
                names_by_type[type_name].add(name)
        types = [name for name in candidates if name in names_by_type and name != excluded_type]
        types.sort(key=lambda name: (name not in chosen_types, len(names_by_type[name]) < 2))
        return types[0] if types else None

    def _locate_daemon(self, daemon_id: int) -> Location:
        names = {type_name: self._names[name] for type_name, name in self._ancestors[daemon_id].items()}
        if "host" not in names:
            self._notes.append(f"osd.{daemon_id} is in no host, and gets the host osd-{daemon_id}")
        site = names.get(self._site_type or "")
        # A rack is in one site, so the hosts without one share a rack for each site.
        rack = names.get(self._rack_type or "") or f"{site or 'default'}-rack"
        return Location(names.get("host", f"osd-{daemon_id}"), rack, site)

    def find_scope(self, bucket_name: str) -> str | None:
        """Returns the scope of a flag on that bucket, or None if it is no host, rack or site."""
        for daemon_id in self._ids_by_bucket[bucket_name]:
            for level, name in self.locations[daemon_id]._asdict().items():
                if name == self._names.get(bucket_name):
                    return f"{level}:{name}"
        return None

    def _split_segments(self, rule: Any) -> list[Segment]:
        segments = []
        for step in rule["steps"]:
            if step["op"] == "take":
                bucket_name, _, device_class = step["item_name"].partition("~")
                ids = {item for item in self._ids_by_bucket[bucket_name] if device_class in ("", self.classes[item])}
                segments.append(Segment(ids, device_class or None, []))
            elif step["op"].startswith("choose"):
                segments[-1].choices.append((step["num"], step["type"]))
        return segments

    def _list_sites(self, daemon_ids: set[int]) -> set[str | None]:
        return {self.locations[daemon_id].site for daemon_id in daemon_ids}

    def _convert_choices(self, choices: list[tuple[int, str]], problems: list[str]) -> tuple[str, int | None]:
        """Returns the failure domain, and the most copies in a site if that is above 1."""
        # One copy from each chosen bucket makes that bucket the failure domain.
        while len(choices) > 1 and choices[-1][0] == 1:
            choices = choices[:-1]
        domains = {"host": "host", self._rack_type: "rack", self._site_type: "site"}
        *outer_choices, (count, type_name) = choices
        if type_name not in domains:
            problems.append(f"its failure domain {type_name} becomes host")
        is_limited_by_site = [name for _, name in outer_choices] == [self._site_type] and count > 0
        if outer_choices and not is_limited_by_site:
            problems.append(f"its limit of copies in each {outer_choices[0][1]} is dropped")
        return domains.get(type_name, "host"), count if is_limited_by_site else None

    def convert_rule(self, rule_id: int, size: int, pool_name: str) -> dict[str, Any]:
        """Returns the fields of a pool of `size` copies or shards."""
        rule = self._rules[rule_id]
        segments, problems = self._split_segments(rule), list[str]()
        conversions = [self._convert_choices(segment.choices, problems) for segment in segments]
        failure_domain = min((domain for domain, _ in conversions), key=("host", "rack", "site").index)
        fields: dict[str, Any] = {"failure_domain": failure_domain}

        daemon_ids = set().union(*(segment.daemon_ids for segment in segments))
        classes = {self.classes[daemon_id] for daemon_id in daemon_ids}
        is_everything = daemon_ids == self.weights.keys() and not segments[0].device_class
        fields["device_class"] = classes.pop() if len(classes) == 1 and not is_everything else None
        class_ids = {item for item in self.weights if fields["device_class"] in (None, self.classes[item])}
        sites = self._list_sites(daemon_ids)
        if sites != self._list_sites(class_ids) and None not in sites:
            fields["sites"] = sorted(site for site in sites if site)
            class_ids = {item for item in class_ids if self.locations[item].site in sites}
        if class_ids != daemon_ids:
            problems.append(f"it may use {len(class_ids - daemon_ids)} daemons outside the buckets that it takes")

        segment_sites = [self._list_sites(segment.daemon_ids) for segment in segments]
        if len(segments) == 1:
            copies_per_site = conversions[0][1]
        elif len(sites) == len(segments) and all(len(item) == 1 and None not in item for item in segment_sites):
            counts = [segment.choices[0][0] for segment in segments]
            # A count that is not positive is relative to the size, and the last segment only fills the list.
            counts = [count if count > 0 else size + count for count in counts]
            copies_per_site = max(*counts[:-1], min(counts[-1], size - sum(counts[:-1])))
        else:
            copies_per_site = None
            problems.append("its steps, which give particular copies their own daemons, become one")
        fields |= {"copies_per_site": copies_per_site} if copies_per_site else {}
        self._notes += [f"pool {pool_name}, rule {rule['rule_name']}: {text}" for text in dict.fromkeys(problems)]
        return fields
