"""Maps a CRUSH rule to the fields of a pool, and lists each property of the rule that those do not keep."""

import math
from typing import Any, NamedTuple

from clustermapctl.ceph_topology import Topology

_DOMAINS = ("host", "rack", "site")


class _Segment(NamedTuple):
    """The steps of a rule from `take` to `emit`. `choices` has the positive count and the bucket type of each."""

    daemon_ids: set[int]
    device_class: str | None
    choices: list[tuple[int, str]]
    copy_count: int


def find_rule(crush_dump: Any, pool: Any) -> Any:
    """Before Luminous, a pool names a rule set, and uses the first of its rules that fits its type and size."""
    for rule in crush_dump["rules"]:
        if "crush_rule" in pool:
            if rule["rule_id"] == pool["crush_rule"]:
                return rule
        elif (rule.get("ruleset"), rule.get("type")) == (pool["crush_ruleset"], pool["type"]):
            if rule["min_size"] <= pool["size"] <= rule["max_size"]:
                return rule
    raise ValueError(f"the CRUSH dump has no rule for pool {pool['pool_name']}; take all three dumps at the same time")


class _RuleConverter:
    def __init__(self, topology: Topology, size: int) -> None:
        self._topology, self._size = topology, size
        self.problems: list[str] = []

    def _split_segments(self, rule: Any) -> list[_Segment]:
        """Omits those that add no copy, because the earlier ones have filled the list."""
        segments, remaining_count = [], self._size
        taken_name, choices = "", list[tuple[int, str]]()
        for step in [*rule["steps"], {"op": "emit"}]:
            if step["op"] == "take":
                taken_name, choices = self._topology.get_taken_name(step), []
            elif step["op"].startswith("choose"):
                # A count that is not positive is relative to the size.
                choices.append((max(0, step["num"] + self._size * (step["num"] <= 0)), step["type"]))
            elif step["op"] == "emit":
                if taken_name and (copy_count := min(remaining_count, math.prod(count for count, _ in choices))):
                    segments.append(self._make_segment(taken_name, choices, copy_count))
                    remaining_count -= copy_count
                taken_name = ""
            elif not step["op"].startswith("set_") and step["op"] != "noop":
                raise ValueError(f"the rule {rule['rule_name']} has the unknown step {step['op']!r}")
        if not segments:
            raise ValueError(f"the rule {rule['rule_name']} emits no OSD")
        if remaining_count:
            self.problems.append(f"it places only {self._size - remaining_count} of {self._size} copies")
        return segments

    def _make_segment(self, taken_name: str, choices: list[tuple[int, str]], copy_count: int) -> _Segment:
        item_name, _, ceph_class = taken_name.partition("~")
        device_class = self._topology.class_names.get(ceph_class, ceph_class) or None
        ids = self._topology.list_daemons(item_name, {type_name for _, type_name in choices})
        ids = {item for item in ids if device_class in (None, self._topology.classes[item])}
        return _Segment(ids, device_class, choices, copy_count)

    def _list_sites(self, daemon_ids: set[int]) -> set[str | None]:
        return {self._topology.locations[daemon_id].site for daemon_id in daemon_ids}

    def _convert_domain(self, type_name: str) -> str:
        """A type that has no level gets the highest one below it."""
        topology = self._topology
        domains = {topology.site_type: "site", topology.rack_type: "rack", topology.host_type: "host"}
        if type_name in domains:
            return domains[type_name]
        domain = next((domains[name] for name in domains if topology.is_above(type_name, name)), "host")
        self.problems.append(f"its failure domain {type_name} becomes {domain}")
        return domain

    def _convert_choices(self, segment: _Segment) -> tuple[str, int | None]:
        """Returns the failure domain, and the most copies in a site if that is above 1."""
        copies_per_site = None
        for index, (_, type_name) in enumerate(segment.choices):
            inner_count = math.prod(count for count, _ in segment.choices[index + 1:])
            # One copy from each chosen bucket makes that bucket the failure domain.
            if min(inner_count, segment.copy_count) == 1:
                return self._convert_domain(type_name), copies_per_site
            bucket_count = math.ceil(segment.copy_count / inner_count)
            if type_name != self._topology.site_type:
                limit = min(inner_count, segment.copy_count)
                self.problems.append(f"its grouping of {limit} copies in each {type_name} is dropped")
                continue
            copies_per_site = inner_count if bucket_count > 1 else None
            if len(self._list_sites(segment.daemon_ids)) > bucket_count:
                self.problems.append(f"a PG may span more sites than {bucket_count}")
        return "host", copies_per_site

    def _convert_placement(self, segments: list[_Segment]) -> tuple[str, int | None]:
        """As _convert_choices(), for the whole rule."""
        if len(segments) == 1:
            return self._convert_choices(segments[0])
        domains = {self._convert_choices(segment)[0] for segment in segments if segment.copy_count > 1}
        domain = min(domains, key=_DOMAINS.index, default="host")
        if len(domains) > 1:
            self.problems.append(f"its different failure domains become {domain}")
        site_sets = [self._list_sites(segment.daemon_ids) for segment in segments]
        sites = [site for site_set in site_sets if len(site_set) == 1 for site in site_set if site]
        if len(set(sites)) < len(segments):
            self.problems.append("its steps, which give particular copies their own daemons, become one")
        if len(sites) < len(segments):
            return domain, None
        counts = dict.fromkeys(sites, 0)
        for site, segment in zip(sites, segments):
            counts[site] += segment.copy_count
        if len(counts) == 1:
            return domain, None
        if len(set(counts.values())) > 1:
            text = ", ".join(f"{count} in {site}" for site, count in counts.items())
            self.problems.append(f"its counts of copies ({text}) become at most {max(counts.values())} in each site")
        self.problems.append(f"its primary need not be in {sites[0]}")
        return domain, max(counts.values())

    def _select_daemons(self, segments: list[_Segment], has_site_rule: bool) -> dict[str, Any]:
        """A rule is converted by the OSDs that it takes, so a root for each class becomes a device class."""
        topology = self._topology
        daemon_ids = set[int]().union(*(segment.daemon_ids for segment in segments))
        sites = self._list_sites(daemon_ids)

        def select_class(device_class: str | None) -> tuple[dict[str, Any], int]:
            fields: dict[str, Any] = {"device_class": device_class}
            ids = {item for item in topology.weights if device_class in (None, topology.classes[item])}
            # A pool with a site rule uses no daemon without a site.
            ids = {item for item in ids if topology.locations[item].site or not has_site_rule}
            if sites and None not in sites and sites != self._list_sites(ids):
                fields["sites"] = sorted(filter(None, sites))
                ids = {item for item in ids if topology.locations[item].site in sites}
            return fields, len(ids - daemon_ids)

        named_classes = {segment.device_class for segment in segments}
        candidates = [named_classes.pop() if len(named_classes) == 1 else None]
        if candidates == [None] and len(classes := {topology.classes[item] for item in daemon_ids}) == 1:
            candidates += classes
        fields, other_count = min(map(select_class, candidates), key=lambda pair: pair[1])
        if other_count:
            self.problems.append(f"it may use {other_count} daemons outside the buckets that it takes")
        return fields

    def convert_rule(self, rule: Any) -> dict[str, Any]:
        segments = self._split_segments(rule)
        domain, copies_per_site = self._convert_placement(segments)
        fields = {"failure_domain": domain} | self._select_daemons(segments, bool(copies_per_site) or domain == "site")
        return fields | ({"copies_per_site": copies_per_site} if copies_per_site else {})


def convert_rule(topology: Topology, rule: Any, size: int, pool_name: str, notes: list[str]) -> dict[str, Any]:
    """Returns the fields of a pool of `size` copies or shards."""
    converter = _RuleConverter(topology, size)
    fields = converter.convert_rule(rule)
    notes += [f"pool {pool_name}, rule {rule['rule_name']}: {text}" for text in dict.fromkeys(converter.problems)]
    return fields
