"""`export`, `diff` and `apply`."""

import copy
import contextlib
import json
import os
import time

import pytest

from clustermap import RejectedError
from clustermap.subscriber import Credentials
from clustermapctl import epochs
from clustermapctl.command_line import parse_command_line
from clustermapctl.operation import UsageError
from harness.clustermapctl import Clustermapctl
from harness.known_issues import check_promise, mark_known_issue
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


@pytest.mark.parametrize(
    "command",
    [
        {"type": "pool.update", "name": "volumes", "sites": ["site0", "site1", "site2"]},
        {"type": "pool.update", "name": "volumes", "copies_per_site": 2},
        {"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [0, 4, 8], "pinned": True},
        {"type": "relay.add", "name": "plain", "address": "127.0.0.1:2", "rack": "rack0"},
        {"type": "agent.add", "host": "plain", "public_key": KEY, "rack": "rack0"},
        {"type": "client.grant", "name": "plain", "public_keys": [KEY], "pools": {}, "sections": ["pools"]},
    ],
    ids=lambda command: f"{command['type']}-{list(command)[-1]}",
)
def test_drift_of_a_field_that_was_unset_is_reported_and_reverted(ctl, command):
    state = {
        "relays": [{"name": "plain", "address": "127.0.0.1:2"}],
        "agents": [{"host": "plain", "public_key": KEY}],
        "clients": [{"name": "plain", "public_keys": [KEY], "pools": {}}],
    }
    run_with_state(ctl, "apply", state)
    state = export_state(ctl)
    ctl.cluster.apply_command(command | {"force": True})
    run_with_state(ctl, "diff", state, 12)
    run_with_state(ctl, "apply --force", state)
    assert export_state(ctl) == state


def test_new_size_that_contradicts_a_listed_override_changes_nothing(ctl):
    expected, state = export_state(ctl), export_state(ctl)
    state["pools"][0]["size"] = 4
    for operation in ("diff", "apply --yes"):
        assert "override volumes 1 has 3 daemons" in run_with_state(ctl, operation, state, 2).stderr
    assert export_state(ctl) == expected


def test_new_size_needs_a_confirmation_if_its_overrides_exceed_the_batch(ctl):
    pool = {"name": "large", "pg_count": 1024, "size": 2}
    overrides = [{"pool": "large", "pg": pg, "daemons": [0, 4]} for pg in range(1024)]
    run_with_state(ctl, "apply", {"pools": [pool], "overrides": overrides})
    state = {"pools": [pool | {"size": 3}], "overrides": [item | {"daemons": [0, 4, -1]} for item in overrides]}
    assert "deletes 25 overrides of pool large until a later batch" in run_with_state(ctl, "apply", state, 2).stderr
    run_with_state(ctl, "apply --yes", state)
    run_with_state(ctl, "diff", state)


def test_listed_override_that_a_new_rule_deletes_is_announced_and_listed_after_the_failure(ctl):
    ctl.run_command("override set volumes 2 0,2,4")
    state = export_state(ctl)
    state["pools"][0]["failure_domain"] = "rack"
    assert "deletes each that breaks it among 2 overrides" in run_with_state(ctl, "diff", state, 12).stdout
    assert "deleted 1 override:" in run_with_state(ctl, "apply", state, 4).stderr


@pytest.mark.parametrize("section", ["overrides", "flags", "relays", "attributes"])
def test_every_deletion_of_prune_needs_a_confirmation(ctl, section):
    expected = export_state(ctl)
    assert "--prune deletes" in run_with_state(ctl, "apply --prune", {section: []}, 2).stderr
    assert export_state(ctl) == expected


def test_no_file_admits_the_instances_that_an_assignment_has_fenced(ctl):
    ctl.run_command("client assign backup successor")
    assert "keeps client backup" in run_with_state(ctl, "apply --prune --yes", {"clients": []}).stderr
    assert ctl.get_json("client show backup")["item"]["instance_ids"] == ["successor"]
    ctl.run_command("client revoke backup --yes")
    assert "give it a new key" in run_with_state(ctl, "apply --yes --force", STATE, 2).stderr
    ctl.run_command("client show backup", 7)
    run_with_state(ctl, "apply", {"clients": [STATE["clients"][0] | {"public_keys": [generate_key()]}]})


@pytest.mark.parametrize(
    "command",
    [
        {"type": "relay.remove", "name": "edge"},
        {"type": "agent.remove", "host": "compute1"},
        {"type": "client.revoke", "name": "backup"},
        {"type": "client.set_keys", "name": "backup", "public_keys": [generate_key()]},
    ],
    ids=lambda command: command["type"],
)
def test_revoked_credential_returns_only_after_a_confirmation(ctl, command):
    state = export_state(ctl)
    ctl.cluster.apply_command(command)
    expected = export_state(ctl)
    assert "has revoked" in run_with_state(ctl, "apply", state, 2).stderr
    assert export_state(ctl) == expected
    run_with_state(ctl, "apply --yes", state)
    assert export_state(ctl) == state


def test_revocation_before_the_searched_epochs_needs_a_confirmation(ctl, monkeypatch):
    ctl.run_command("client revoke backup --yes")
    ctl.run_command("flag list --consistency linearizable")  # Seals the epoch of the revocation.
    ctl.run_command("flag set noin cluster")
    monkeypatch.setattr(epochs, "DEFAULT_LOOKBACK", 1)
    (file := ctl.cluster.directory / "state.json").write_text(json.dumps(STATE))
    invocation = parse_command_line(["apply", str(file), "--config", str(ctl.cluster.client_config_file)])
    with pytest.raises(RejectedError, match="client backup may have been revoked earlier"):
        invocation.operation.run(invocation)
    invocation.options.yes = True
    assert invocation.operation.run(invocation)["status"] == "applied"


@mark_known_issue("T25", "the map keeps nothing of a revoked client's assignment")
def test_no_file_admits_the_fenced_instances_of_a_client_revoked_before_the_searched_epochs(ctl, monkeypatch):
    ctl.run_command("client assign backup successor")
    ctl.run_command("client revoke backup --yes")
    ctl.run_command("flag list --consistency linearizable")  # Seals the epoch of the revocation.
    ctl.run_command("flag set noin cluster")
    monkeypatch.setattr(epochs, "DEFAULT_LOOKBACK", 1)
    (file := ctl.cluster.directory / "state.json").write_text(json.dumps(STATE))
    invocation = parse_command_line(["apply", str(file), "--yes", "--config", str(ctl.cluster.client_config_file)])
    with contextlib.suppress(UsageError, RejectedError):
        invocation.operation.run(invocation)
    clients = ctl.get_json("client list")["items"]
    check_promise(all("instance_ids" in item for item in clients), "the client admits every instance again")


def test_batch_that_searches_too_many_agents_for_their_racks_is_rejected_without_a_fault(ctl):
    for first_index in range(0, 5000, 1000):
        hosts = [f"compute-{index:05}.example.com" for index in range(first_index, first_index + 1000)]
        additions = [{"type": "agent.add", "host": host, "public_key": KEY, "rack": "rack1"} for host in hosts]
        ctl.cluster.apply_command({"type": "batch", "commands": additions})
    ctl.cluster.apply_command({"type": "agent.add", "host": "last", "public_key": KEY, "rack": "last"})
    batch = {"type": "batch", "commands": [{"type": "rack.move", "rack": "last", "site": ""}] * 1000}
    assert ctl.cluster.members[0].send_command(batch, timeout_s=120).json["error"]["code"] == "limit_exceeded"


def test_removed_daemon_key_counts_as_missing(ctl):
    state = {"daemons": [STATE["daemons"][0] | {"public_key": KEY}]}
    run_with_state(ctl, "apply", state)
    ctl.cluster.apply_command({"type": "daemon.set_key", "id": 0, "force": True})
    assert export_state(ctl)["daemons"][0]["public_key"] is None
    run_with_state(ctl, "apply", state)
    assert export_state(ctl)["daemons"][0]["public_key"] == KEY


def test_file_adds_fences_of_addresses_and_lifts_none(ctl):
    ctl.run_command("blocklist add 192.0.2.1")
    expiry_ms = int(time.time() * 1000) + 3_600_000
    fences = [{"address": "192.0.2.1", "expires_at_ms": expiry_ms}, {"address": "192.0.2.2", "expires_at_ms": 1}]
    run_with_state(ctl, "apply", {"blocklist": [*fences, {"address": "192.0.2.3", "expires_at_ms": expiry_ms}]})
    run_with_state(ctl, "apply --prune --yes", {"blocklist": []})
    expiries = {item["address"]: item["expires_at_ms"] for item in ctl.get_json("blocklist list")["items"]}
    assert len(expiries) == 2 and not expiries["192.0.2.1"] and expiries["192.0.2.3"] >= expiry_ms


def test_pools_exchange_their_names(ctl):
    pools = export_state(ctl)["pools"]
    state = {"pools": [pool | {"name": other["name"]} for pool, other in zip(pools, reversed(pools))]}
    run_with_state(ctl, "apply", state)
    assert export_state(ctl)["pools"] == state["pools"]


def test_capacity_is_added_before_any_is_removed(ctl):
    old_daemons = [item | {"in": False} for item in STATE["daemons"]]
    new_daemons = [item | {"id": item["id"] + 100, "host": f"new-{item['host']}"} for item in STATE["daemons"]]
    lines = run_with_state(ctl, "diff", {"daemons": old_daemons + new_daemons}, 12).stdout.splitlines()
    assert [line.startswith("daemon.mark_out") for line in lines] == [False] * 24 + [True] * 12


def test_export_after_a_host_move_applies_to_another_cluster(ctl, create_cluster):
    ctl.cluster.apply_command({"type": "agent.add", "host": "host0", "rack": "rack0", "public_key": KEY})
    ctl.cluster.apply_command({"type": "host.move", "host": "host0", "rack": "rack3", "site": "site0"})
    state = export_state(ctl)
    run_with_state(ctl, "diff", state)
    run_with_state(Clustermapctl(create_cluster(member_count=1)), "apply", state)


def test_export_omits_the_grants_of_a_pool_that_is_being_deleted(ctl):
    clients = [{"name": f"vm-{index}", "public_keys": [KEY], "pools": {"archive": "rw"}} for index in range(12_000)]
    run_with_state(ctl, "apply", {"clients": clients})
    ctl.run_command("pool delete archive --confirm archive --force")
    assert {name for item in export_state(ctl)["clients"] for name in item["pools"]} == {"volumes"}


def test_site_with_more_daemons_than_one_request_can_change(ctl):
    daemons = [
        {"id": 100 + index, "host": f"big{index // 20}", "rack": f"big{index // 200}", "weight": 1, "in": True}
        for index in range(8000)
    ]
    run_with_state(ctl, "apply", {"daemons": daemons})
    state = {"racks": [{"rack": f"big{index}", "site": "big"} for index in range(40)]}
    run_with_state(ctl, "apply", state)
    run_with_state(ctl, "diff", state)
    assert "--request-id names one request" in ctl.run_command("daemon mark-out --site big --request-id x", 2).stderr
    ctl.run_command("daemon mark-out --site big --force")
    assert [item["in"] for item in export_state(ctl)["daemons"]] == [True] * 12 + [False] * 8000
