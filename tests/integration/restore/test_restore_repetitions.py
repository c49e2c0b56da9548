"""A restriction that a restored cluster acknowledges without a write survives the next restore."""

import pytest

from harness.agents import create_key_file
from harness.known_issues import check_promise, mark_known_issue
from integration.restore.test_restore import list_items, save_backup, write_cache
from integration.restore.test_restore_branches import assign_client, grant_key, restore_on_new_machine
from integration.restore.test_restore_histories import FENCE, copy_member, erase_machine, list_names, restore_member
from integration.restore.test_restore_later_evidence import add_agent, trim_audit_trail

ADDRESS = "2001:db8::1"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(member_count=1)


def restore_without_lost_history(cluster, tmp_path, backup_file):
    """Returns the options that supply that history to a later restore, by their names."""
    write_cache(cluster, tmp_path / "cache")
    copy_member(cluster.members[0], tmp_path / "missed")
    erase_machine(cluster.members[0])
    restore_member(cluster, "--file", backup_file)
    cluster.start()
    return {"cache": ["--cache", tmp_path / "cache"], "store": ["--member-dir", tmp_path / "missed"]}


def list_fences(cluster):
    return [item.get("client") or item["address"].split("/")[0] for item in list_items(cluster, "blocklist")]


@pytest.mark.parametrize("input_name", ["cache", "store"])
def test_repeated_fence_survives_its_removal_in_the_lost_history(cluster, tmp_path, input_name):
    older_file = save_backup(cluster, tmp_path / "older")
    fences = [FENCE, FENCE | {"client": "lifted"}, {"type": "blocklist.add", "address": ADDRESS}]
    for fence in fences:
        cluster.apply_command(fence)
    backup_file = save_backup(cluster, tmp_path / "backup")
    for fence in fences:
        cluster.apply_command(fence | {"type": "blocklist.remove"})
    inputs = restore_without_lost_history(cluster, tmp_path, backup_file)
    cluster.apply_command(FENCE)
    cluster.apply_command({"type": "batch", "commands": [{"type": "blocklist.add", "address": "2001:DB8:0::1"}]})

    options = ["--file", backup_file if input_name == "cache" else older_file, *inputs[input_name]]
    for _ in range(2):
        restore_member(cluster, *options)
        cluster.start()
        assert sorted(list_fences(cluster)) == [ADDRESS, "other"]
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})
    restore_member(cluster, *options)
    cluster.start()
    assert list_fences(cluster) == [ADDRESS]


@pytest.mark.parametrize("source_name, input_name", [("backup", "cache"), ("backup", "store"), ("survivor", "store")])
def test_repeated_client_restriction_conflicts_with_the_lost_history(cluster, tmp_path, source_name, input_name):
    def set_key(name, key):
        cluster.apply_command({"type": "client.set_keys", "name": name, "public_keys": [key]})

    keys = [create_key_file(tmp_path / f"key-{index}.pem") for index in range(3)]
    for name in ("assigned", "keyed", "other-field"):
        grant_key(cluster, name, keys[0])
        assign_client(cluster, name, "a")
    backup_file = save_backup(cluster, tmp_path / "backup")
    assign_client(cluster, "assigned", "b")
    for name in ("keyed", "other-field"):
        set_key(name, keys[1])
    inputs = restore_without_lost_history(cluster, tmp_path, backup_file)
    for name in ("assigned", "other-field"):
        assign_client(cluster, name, "a")
    set_key("keyed", keys[0])

    source = ["--file", backup_file] if source_name == "backup" else ["--from-survivor"]
    assert "grant again (2): assigned, keyed" in restore_member(cluster, *source, *inputs[input_name]).stderr
    cluster.start()
    clients = {item["name"]: item["public_keys"] for item in list_items(cluster, "clients") if item["name"] != "cache"}
    assert clients == {"other-field": [keys[1]]}

    grant_key(cluster, "keyed", keys[2])
    restore_member(cluster, "--from-survivor", *inputs["store"])
    cluster.start()
    assert set(list_names(cluster, "clients")) - {"cache"} == {"keyed", "other-field"}


@pytest.mark.parametrize("source_name, input_name", [("backup", "cache"), ("survivor", "store")])
def test_repeated_agent_key_survives_its_replacement_in_the_lost_history(cluster, tmp_path, source_name, input_name):
    kept_key, lost_key, later_key = (create_key_file(tmp_path / f"key-{index}.pem") for index in range(3))
    add_agent(cluster, kept_key)
    backup_file = save_backup(cluster, tmp_path / "backup")
    add_agent(cluster, lost_key)
    inputs = restore_without_lost_history(cluster, tmp_path, backup_file)
    add_agent(cluster, kept_key)
    source = ["--file", backup_file] if source_name == "backup" else ["--from-survivor"]
    for expected_key in (kept_key, kept_key, later_key):
        if expected_key == later_key:
            add_agent(cluster, later_key)
        restore_member(cluster, *source, *inputs[input_name])
        cluster.start()
        assert [item["public_key"] for item in list_items(cluster, "agents")] == [expected_key]


def test_repeated_fence_survives_if_only_a_copy_of_its_store_does(cluster, tmp_path):
    cluster.apply_command(FENCE)
    backup_file = save_backup(cluster, tmp_path / "backup")
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})
    inputs = restore_without_lost_history(cluster, tmp_path, backup_file)
    cluster.apply_command(FENCE)
    repeating_directory = copy_member(cluster.members[0], tmp_path / "repeating")
    erase_machine(cluster.members[0])
    restore_member(cluster, "--file", backup_file, "--member-dir", repeating_directory)
    restore_member(cluster, "--file", backup_file, *inputs["cache"])
    cluster.start()
    assert list_fences(cluster) == ["other"]
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})
    restore_member(cluster, "--file", backup_file, *inputs["cache"])
    cluster.start()
    assert list_fences(cluster) == []


@pytest.mark.parametrize("evidence", ["cache", "cached_restore", "trimmed_trail", "trimmed_copy", "earlier_history"])
def test_lost_history_overrides_no_repetition_that_the_last_audit_trail_lacks(create_cluster, tmp_path, evidence):
    is_trimmed = evidence.startswith("trimmed")
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 3}} if is_trimmed else {})
    member = cluster.members[0]
    kept_key, lost_key = (create_key_file(tmp_path / f"{name}.pem") for name in ("kept", "lost"))

    def set_credentials(key, instance_id):
        assign_client(cluster, "assigned", instance_id)
        grant_key(cluster, "keyed", key)
        add_agent(cluster, key)

    for name in ("assigned", "untouched"):
        grant_key(cluster, name, kept_key)
    set_credentials(kept_key, "a")
    cluster.apply_command(FENCE)
    backup_file = save_backup(cluster, tmp_path / "backup")
    set_credentials(lost_key, "b")
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})
    later_file = save_backup(cluster, tmp_path / "later")
    inputs = restore_without_lost_history(cluster, tmp_path, backup_file)
    set_credentials(kept_key, "a")
    cluster.apply_command(FENCE)

    options = ["--file", later_file]
    if is_trimmed:
        trim_audit_trail(cluster)
    if evidence.startswith("cache"):
        write_cache(cluster, tmp_path / "repeating")
        source = ["--file", backup_file, "--cache", tmp_path / "repeating"]
    elif evidence == "trimmed_copy":
        source = ["--file", backup_file, "--member-dir", copy_member(member, tmp_path / "repeating")]
    elif evidence == "earlier_history":
        source = ["--file", save_backup(cluster, tmp_path / "repeating")]
    if evidence != "trimmed_trail":
        erase_machine(member)
    if evidence == "cache":
        options = source + inputs["store"]
    elif evidence != "trimmed_trail":
        restore_member(cluster, *source)

    assert "grant again (2): assigned, keyed" in restore_member(cluster, *options).stderr
    cluster.start()
    assert set(list_names(cluster, "clients")) - {"repeating"} == {"untouched"}
    expected_keys = [kept_key] if evidence == "earlier_history" else []
    assert [item["public_key"] for item in list_items(cluster, "agents")] == expected_keys
    assert list_fences(cluster) == ["other"]

    grant_key(cluster, "keyed", lost_key)
    add_agent(cluster, lost_key)
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})
    restore_member(cluster, "--from-survivor", *inputs["store"])
    cluster.start()
    assert "keyed" in list_names(cluster, "clients") and len(list_items(cluster, "agents")) == 1
    assert list_fences(cluster) == []


@pytest.mark.parametrize(
    "evidence",
    [
        "audit_trail",
        "copied_audit_trail",
        "lineage",
        pytest.param("cache", marks=mark_known_issue("a cache does not show which history has lifted a fence")),
    ],
)
def test_trimmed_store_revives_no_fence_that_a_later_history_has_lifted(create_cluster, tmp_path, evidence):
    cluster = create_cluster(member_count=1, settings={"replica": {"retained_results": 3}})
    member = cluster.members[0]
    older_file = save_backup(cluster, tmp_path / "older")
    cluster.apply_command(FENCE)
    backup_file = save_backup(cluster, tmp_path / "backup")
    # The lineage of a later backup does not show in which history the fence was lifted.
    cluster.apply_command({"type": "flag.set", "flag": "noin", "scope": "cluster"})
    later_file = save_backup(cluster, tmp_path / "later")
    restore_on_new_machine(cluster, "--file", backup_file)
    trim_audit_trail(cluster)
    missed_directory = copy_member(member, tmp_path / "missed")
    if evidence != "lineage":
        config_text = member.config_file.read_text()
        assert "retained_results = 3\n" in config_text
        member.config_file.write_text(config_text.replace("retained_results = 3\n", "retained_results = 1000\n"))
    restore_on_new_machine(cluster, "--file", backup_file if evidence == "lineage" else later_file)
    cluster.apply_command(FENCE | {"type": "blocklist.remove"})
    source = ["--from-survivor"]
    if evidence == "lineage":
        trim_audit_trail(cluster)
    elif evidence == "copied_audit_trail":
        source = ["--file", older_file]
        restore_on_new_machine(cluster, *source, "--member-dir", copy_member(member, tmp_path / "lifting"))
    elif evidence == "cache":
        write_cache(cluster, tmp_path / "cache")
        source = ["--file", later_file, "--cache", tmp_path / "cache"]
        erase_machine(member)
    warnings = restore_member(cluster, *source, "--member-dir", missed_directory).stderr
    cluster.start()
    check_promise(list_fences(cluster) == [], f"the lifted fence is restored: {warnings}")
