"""Keeps the known issues in README.md and the expected failures in step."""

import re
from pathlib import Path

TESTS_DIRECTORY = Path(__file__).resolve().parent
NO_TEST = "(no test)"


def read_rows():
    """Returns (id, trigger) for each row that is not a heading."""
    readme = (TESTS_DIRECTORY.parent / "README.md").read_text()
    lines = readme.split("\n## Known issues\n")[1].split("\n## ")[0].splitlines()
    rows = [[cell.strip() for cell in line.split("|")[1:3]] for line in lines if line.startswith("|")]
    return [(issue_id, trigger) for issue_id, trigger in rows[2:] if issue_id or not trigger.startswith("**")]


def list_cpp_issue_ids(file):
    """Each EXPECT_NONFATAL_FAILURE must follow its own comment `Known issue ID`."""
    matches = re.findall(r"// Known issue (\w+)|EXPECT_NONFATAL_FAILURE\(", file.read_text())
    issue_ids = matches[::2]
    assert all(issue_ids) and matches[1::2] == [""] * len(issue_ids), f"{file}: comments and failures do not alternate"
    return issue_ids


def list_python_issue_ids(file):
    text = file.read_text()
    assert not re.search(r"\.xfail\(", text), f"{file} must use mark_known_issue()"
    return re.findall(r'mark_known_issue\(\s*"(\w+)"', text)


def test_each_row_has_a_unique_id():
    issue_ids = [issue_id for issue_id, _ in read_rows()]
    assert [issue_id for issue_id in issue_ids if not re.fullmatch(r"[KNSART]\d+", issue_id)] == []
    assert len(set(issue_ids)) == len(issue_ids)


def test_rows_and_expected_failures_have_the_same_ids():
    tested_ids = {issue_id for file in TESTS_DIRECTORY.rglob("*.cc") for issue_id in list_cpp_issue_ids(file)}
    tested_ids |= {issue_id for file in TESTS_DIRECTORY.rglob("test_*.py") for issue_id in list_python_issue_ids(file)}
    assert tested_ids == {issue_id for issue_id, trigger in read_rows() if NO_TEST not in trigger}
