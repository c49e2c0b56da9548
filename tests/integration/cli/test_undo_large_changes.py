"""`undo` of commands whose effects exceed one request or one preview."""

import json

import pytest

from clustermapctl.command_line import parse_command_line
from clustermapctl.operation import UsageError
from clustermapctl.undo_plan import plan_undo
from clustermapctl.undo_result import check_restored_items
from harness.clustermapctl import Clustermapctl

PUBLIC_KEY = "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo="


def test_overrides_that_the_controller_has_deleted_for_the_command_are_restored(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    pg_count, sites = 32768, ["east", "east", "west", "west"]
    location = {"weight": 1, "in": True}
    state = {
        "racks": [{"rack": f"rack{index}", "site": site} for index, site in enumerate(sites)],
        "daemons": [location | {"id": index, "host": f"host{index}", "rack": f"rack{index}"} for index in range(4)],
        "pools": [{"name": "volumes", "pg_count": pg_count, "size": 2, "copies_per_site": 1}],
        # The move breaks the rule for each 512th.
        "overrides": [{"pool": "volumes", "pg": pg, "daemons": [int(pg % 512 > 0), 2]} for pg in range(pg_count)],
    }
    ctl.run_command("apply -", input_text=json.dumps(state))
    expected = ctl.run_command("export").stdout
    result = ctl.get_json("rack move rack0 west --force")
    assert 0 < result["deleted_override_count"] < pg_count // 512
    assert len(ctl.get_json(f"undo {result['log_index']} --yes --force")["commands"]) == 1 + pg_count // 512
    assert ctl.run_command("export").stdout == expected


def test_record_that_a_truncated_preview_omits_is_checked(create_cluster):
    ctl = Clustermapctl(create_cluster(member_count=1))
    ctl.run_command("daemon create 0 --host host --rack rack --weight 1")
    ctl.cluster.apply_command({"type": "agent.add", "host": "host", "public_key": PUBLIC_KEY})
    ctl.run_command("flag list --consistency linearizable")
    command = {"type": "agent.add", "host": "host", "public_key": PUBLIC_KEY, "needs_session_proofs": True}
    log_index = ctl.cluster.apply_command(command)["log_index"]
    config_file = str(ctl.cluster.client_config_file)
    client = parse_command_line(["undo", str(log_index), "--config", config_file]).client
    plan = plan_undo(client, log_index)
    with pytest.raises(UsageError, match="no command reverts its needs_session_proofs"):
        check_restored_items(
            plan,
            {"changes": [], "change_count": 1},
            lambda commands: client.preview_command({"type": "batch", "commands": commands}),
        )
