"""`export`, `diff` and `apply`."""

import copy
import json
import os

import pytest

from clustermap.subscriber import Credentials
from harness.clustermapctl import Clustermapctl
from harness.subscribers import encode_public_key
from harness.tokens import create_token


def generate_key():
    return encode_public_key(Credentials(os.urandom(32), client_name="any"))


KEY = generate_key()
STATE = {
    "racks": [{"rack": f"rack{index}", "site": f"site{index}"} for index in range(3)],
    "daemons": [
        {"id": index, "host": f"host{index // 2}", "rack": f"rack{index // 4}", "weight": 6.82, "in": True}
        for index in range(12)
    ],
    "pools": [
        {"name": "volumes", "pg_count": 16, "size": 3, "failure_domain": "host"},
        {"name": "archive", "pg_count": 8, "erasure": {"k": 2, "m": 1}},
    ],
    "overrides": [{"pool": "volumes", "pg": 1, "daemons": [0, 4, 8]}],
    "flags": [{"flag": "noout", "scope": "host:host1"}],
    "attributes": [{"scope": "pool:volumes", "key": "comment", "value": "größe 007"}],
    "relays": [{"name": "edge", "address": "127.0.0.1:1", "rack": "rack0"}],
    "agents": [{"host": "compute1", "public_key": KEY, "rack": "rack1"}],
    "clients": [{"name": "backup", "public_keys": [KEY], "pools": {"volumes": "r"}, "sections": ["topology", "pools"]}],
}


def run_with_state(ctl, arguments, state, exit_code=0):
    return ctl.run_command(f"{arguments} -", exit_code, json.dumps(state))


def export_state(ctl):
    return json.loads(ctl.run_command("export").stdout)


@pytest.fixture
def ctl(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    run_with_state(ctl, "apply", STATE)
    return ctl


def test_export_recreates_the_map_in_another_cluster(ctl, create_cluster):
    assert run_with_state(ctl, "diff --prune", STATE).stdout == "no changes\n"
    text = ctl.run_command("export").stdout
    other = Clustermapctl(create_cluster(member_count=1))
    (other.cluster.directory / "state.json").write_text("\ufeff" + text.replace("\n", "\r\n"))
    other.run_command("diff state.json", 12)
    other.run_command("apply state.json")
    assert other.run_command("export").stdout == text
    assert other.run_command("apply state.json --prune").stdout == "no changes\n"
    for arguments in ("placement volumes --pg 1", "placement volumes --pg 2", "placement archive --pg 3"):
        assert other.get_json(arguments)["daemons"] == ctl.get_json(arguments)["daemons"]


def test_edits_of_every_kind_are_applied(ctl):
    state = export_state(ctl)
    state["racks"].append({"rack": "rack3", "site": "site2"})
    for daemon in state["daemons"][10:]:
        daemon["rack"] = "rack3"
    state["daemons"][1] |= {"weight": 7, "device_class": "ssd", "public_key": generate_key()}
    state["daemons"][3] |= {"host": "host0"}
    state["daemons"][5] |= {"in": False}
    state["pools"][0] |= {"name": "disks", "size": 4, "quota_bytes": 1 << 40}
    state["overrides"] = [state["overrides"][0] | {"pool": "disks", "daemons": [0, 4, 8, 10]}]
    state["attributes"][0]["scope"] = "pool:disks"
    state["clients"][0] |= {"pools": {"disks": "rw"}, "sections": None}
    state["relays"][0]["rack"] = None
    assert 'pool.update name="volumes" new_name="disks"' in run_with_state(ctl, "diff --prune", state, 12).stdout
    run_with_state(ctl, "apply --prune --yes", state)
    del state["clients"][0]["sections"], state["relays"][0]["rack"]
    assert export_state(ctl) == state


def test_records_that_a_change_deletes_are_written_again(ctl):
    state = export_state(ctl)
    # host1 is without a daemon in between, and so loses its flag.
    for index, host in [(2, "host0"), (3, "host0")]:
        state["daemons"][index]["host"] = host
    state["daemons"].append(state["daemons"][0] | {"id": 12, "host": "host1"})
    run_with_state(ctl, "apply", state)
    assert export_state(ctl) == state


def test_prune_deletes_only_what_a_section_lacks_and_nobody_else_owns(ctl):
    token = create_token(ctl.cluster, "orchestrator", "orchestrator")
    ctl.run_command(f"client grant vm --public-key {KEY} --pool volumes:rw", env={"CLUSTERMAP_TOKEN": token})
    ctl.run_command("maintenance enter --host host2 --force")
    state = {"flags": [], "clients": [], "pools": STATE["pools"][:1]}
    run_with_state(ctl, "diff", state)
    assert "needs --force" in run_with_state(ctl, "apply --prune --yes", state, 2).stderr
    assert "--yes" in run_with_state(ctl, "apply --prune --force", state, 2).stderr
    run_with_state(ctl, "apply --prune --force --yes", state)
    assert [item["name"] for item in ctl.get_json("client list")["items"]] == ["vm"]
    assert [item["scope"] for item in ctl.get_json("flag list")["items"]] == ["host:host2"]
    assert [item["name"] for item in ctl.get_json("pool list")["items"]] == ["volumes"]
    assert len(export_state(ctl)["daemons"]) == 12


def test_invalid_file_names_its_cause_and_changes_nothing(ctl):
    expected = export_state(ctl)
    for section, fields, exit_code, expected_error in [
        ("daemons", {"wieght": 1}, 2, "daemons[0]: unknown field 'wieght'; expected weight"),
        ("daemons", {"weight": "6,82"}, 2, 'weight is "6,82"'),
        ("daemons", {"id": 1}, 2, "daemon 1 is listed twice"),
        ("daemons", {"rack": "rack1"}, 2, "host0 in the racks rack1 and rack0"),
        ("pools", {"erasure": {"k": 2, "m": 1}}, 2, "cannot be changed"),
        ("pools", {"pg_count": None}, 2, "'pg_count' is missing"),
        ("pools", {"pg_count": 4}, 4, "pool volumes: "),
        ("relays", {"address": "nowhere"}, 3, "relay edge: "),
    ]:
        state = copy.deepcopy(STATE)
        state["attributes"][0]["value"] = "changed"
        state[section][0] |= fields
        assert expected_error in run_with_state(ctl, "apply", state, exit_code).stderr
    assert "expected pools" in run_with_state(ctl, "apply", {"pool": []}, 2).stderr
    assert "line 1 column 1" in ctl.run_command("apply - --prune", 2).stderr
    assert export_state(ctl) == expected


def test_file_larger_than_a_batch_is_applied(ctl):
    daemons = [{"id": index, "host": f"big{index // 20}", "rack": "big", "weight": 1} for index in range(100, 2600)]
    run_with_state(ctl, "apply", {"daemons": daemons})
    assert len(json.loads(ctl.run_command("export --kind daemon").stdout)["daemons"]) == 2512


def test_host_is_not_moved_with_a_daemon_that_the_file_omits(ctl):
    expected = export_state(ctl)
    daemon = {"id": 12, "host": "host0", "rack": "rack2", "weight": 1}
    assert "omits its daemon 0" in run_with_state(ctl, "apply", {"daemons": [daemon]}, 2).stderr
    assert export_state(ctl) == expected
    run_with_state(ctl, "apply", {"daemons": [daemon | {"rack": "rack0"}]})


def test_duplicate_pool_id_does_not_rename_the_pool(ctl):
    pools = export_state(ctl)["pools"]
    state = {"pools": [*pools, pools[0] | {"name": "copy"}]}
    assert "pool copy has the id 1 of pool volumes" in run_with_state(ctl, "diff", state, 2).stderr


def test_empty_device_class_equals_null(ctl):
    state = {"daemons": [STATE["daemons"][0] | {"device_class": ""}]}
    assert run_with_state(ctl, "apply", state).stdout == "no changes\n"


def test_overrides_that_a_change_of_their_pool_deletes_are_announced_and_listed(ctl):
    pool = STATE["pools"][0]
    assert "warning" not in run_with_state(ctl, "diff", {"pools": [pool | {"pg_count": 32}]}, 12).stdout
    state = {"pools": [pool | {"failure_domain": "rack"}]}
    assert "deletes each that breaks it among 1 override of" in run_with_state(ctl, "diff", state, 12).stdout
    state = {"pools": [pool | {"size": 4}]}
    overrides = [STATE["overrides"][0] | {"daemons": [0, 4, 8, 10]}]
    assert "warning" not in run_with_state(ctl, "diff", state | {"overrides": overrides}, 12).stdout
    expected_warning = "the new size deletes 1 override of pool volumes"
    assert expected_warning in run_with_state(ctl, "diff", state, 12).stdout
    result = run_with_state(ctl, "apply", state)
    assert expected_warning in result.stderr and "deleted 1 override:" in result.stdout


def test_client_of_an_orchestrator_is_replaced_only_after_a_confirmation(ctl):
    token = create_token(ctl.cluster, "nova", "orchestrator")
    ctl.run_command(f"client grant vm --public-key {KEY} --pool volumes:rw", env={"CLUSTERMAP_TOKEN": token})
    expected = ctl.get_json("client show vm")["item"]
    client = {"name": "vm", "public_keys": [KEY], "pools": {"volumes": "rw"}}
    assert run_with_state(ctl, "apply", {"clients": [client]}).stdout == "no changes\n"
    state = {"clients": [client | {"pools": {"archive": "r"}}]}
    assert "client vm belongs to the orchestrator nova" in run_with_state(ctl, "diff", state, 12).stdout
    assert "--yes" in run_with_state(ctl, "apply --force", state, 2).stderr
    assert ctl.get_json("client show vm")["item"] == expected
    run_with_state(ctl, "apply --yes", state)
    assert ctl.get_json("client show vm")["item"]["pools"] == {"archive": "r"}


def test_only_an_unused_pool_id_is_forced(ctl):
    pool = {"name": "new", "pg_count": 8, "size": 3}
    ctl.run_command("pool delete archive --confirm archive --yes")
    assert "deleted pool" in run_with_state(ctl, "apply", {"pools": [pool | {"id": 2}]}, 4).stderr
    assert "pool new: size 1" in run_with_state(ctl, "apply", {"pools": [pool | {"id": 7, "size": 1}]}, 4).stderr
    run_with_state(ctl, "apply", {"pools": [pool | {"id": 7}]})
    assert ctl.get_json("pool show new")["item"]["id"] == 7


def test_flag_and_maintenance_of_one_host_end_independently(ctl):
    def list_flags():
        return [(item["scope"], item.get("maintenance", False)) for item in ctl.get_json("flag list")["items"]]

    for host in ("host1", "host2"):
        ctl.run_command(f"maintenance enter --host {host} --force")
    assert export_state(ctl)["flags"] == STATE["flags"]
    state = {"flags": [{"flag": "noout", "scope": "host:host2"}]}
    run_with_state(ctl, "apply --prune --yes", state)
    assert list_flags() == [("host:host1", True), ("host:host2", True)]
    for host in ("host1", "host2"):
        log_index = ctl.get_json(f"maintenance exit --host {host} --force")["log_index"]
    assert list_flags() == [("host:host2", False)]
    ctl.run_command(f"undo {log_index} --yes --force")
    assert list_flags() == [("host:host2", True)]
    ctl.run_command("maintenance exit --host host2 --force")
    run_with_state(ctl, "diff --prune", state)
