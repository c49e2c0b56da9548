"""A pytest plugin that spreads the tests over the workers of `--dist loadgroup`, the longest first."""

import json
import os
from collections import defaultdict
from pathlib import Path

import pytest

DURATIONS_FILE = Path(__file__).resolve().parents[1] / "durations.json"
# The file omits shorter groups. They run last, in the order of their collection.
MIN_RECORDED_DURATION_S = 10


def get_group_name(item: pytest.Item) -> str:
    """The tests of one file that use a module's fixture form one group, so that its cluster starts only once."""
    fixture_definitions = item._fixtureinfo.name2fixturedefs.values()  # type: ignore[attr-defined]
    if any(definitions[-1].scope in ("class", "module") for definitions in fixture_definitions):
        return item.nodeid.partition("::")[0]
    return item.nodeid


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--record-durations", action="store_true", help=f"rewrite {DURATIONS_FILE.name} after a full run")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    durations_s = json.loads(DURATIONS_FILE.read_text())
    items.sort(key=lambda item: -durations_s.get(get_group_name(item), 0))
    for item in items:
        group_name = get_group_name(item)
        item.user_properties.append(("group_name", group_name))
        if group_name != item.nodeid:
            item.add_marker(pytest.mark.xdist_group(group_name))


class DurationRecorder:
    def __init__(self) -> None:
        self._durations_s: dict[str, float] = defaultdict(float)

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._durations_s[str(dict(report.user_properties)["group_name"])] += report.duration

    def pytest_terminal_summary(self) -> None:
        durations_s = {name: round(value) for name, value in self._durations_s.items()}
        recorded_durations_s = {name: value for name, value in durations_s.items() if value >= MIN_RECORDED_DURATION_S}
        DURATIONS_FILE.write_text(json.dumps(recorded_durations_s, indent=0, sort_keys=True) + "\n")


def pytest_configure(config: pytest.Config) -> None:
    if hasattr(config, "workerinput"):
        # Linux shares the CPUs equally among sessions, and each node has its own. In one session, all workers together
        # would get the share of one node, and the proxies and daemons that run in their threads would stall.
        os.setsid()
    elif config.getoption("--record-durations"):
        config.pluginmanager.register(DurationRecorder())
