"""Reads the Prometheus text format."""

from typing import Any

from harness.cluster import Member


def read_samples(member: Member, path: str = "/v1/metrics", **options: Any) -> dict[str, float]:
    """Each key is a metric's name with its labels. `options` are those of Member.send_request."""
    lines = member.get(path, **options).body.decode().splitlines()
    return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))}
