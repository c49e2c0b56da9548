"""clustermapctl as a process, on a running cluster."""

import base64
import json
import os
import pty
import re

import pytest
from cryptography.hazmat.primitives import serialization

from harness import wait_until
from harness.clustermapctl import Clustermapctl
from harness.poison import make_poison
from harness.subscribers import create_daemon, expect_event, grant_client, send_hello


@pytest.fixture(scope="module")
def ctl(open_cluster):
    """Daemons 0 to 7 are in, on eight hosts in two racks, with the pool `volumes`."""
    with open_cluster("clustermapd-faults", member_count=3) as cluster:
        tool = Clustermapctl(cluster)
        rows = "".join(f"{index},host{index},rack{index % 2},2\n" for index in range(8))
        tool.run_command("import -", input_text="id,host,rack,weight\n" + rows)
        tool.run_command("daemon mark_in 0-7")
        tool.run_command("pool create volumes --pg_count 32 --size 3")
        tool.run_command("key generate key.pem")
        yield tool


def test_daemon_lifecycle(ctl):
    ctl.run_command("daemon create 20 --host spare --rack rack0 --weight 512GiB --device-class ssd")
    for command in ["daemon replace 20 --public-key key.pem -y", "host move spare rack9", "daemon mark-in 20"]:
        assert ctl.run_command(command).stdout.startswith("applied in epoch")
    daemon = ctl.get_json("daemon show 20")["item"]
    assert (daemon["weight"], daemon["rack"], daemon["in"]) == (0.5, "rack9", True)
    assert daemon["public_key"] == ctl.get_json("key show key.pem")["public_key"]
    tree = ctl.run_command("daemon tree --rack rack9").stdout
    assert re.search(r"rack rack9 .*\n +host spare .*\n +daemon 20 +0.5 +ssd +down, in\n$", tree)
    assert "rack0" not in tree
    assert "version_mismatch" in ctl.run_command(f"daemon reweight 20 1 --if-version {daemon['version'] - 1}", 4).stderr
    ctl.run_command(f"daemon reweight 20 1 --if-version {daemon['version']}")
    ctl.run_command("daemon mark-down 20 --force")
    ctl.run_command("daemon mark-out 20")
    assert [item["id"] for item in ctl.get_json("daemon list --out")["items"]] == [20]
    ctl.run_command("daemon remove 20 --yes")
    ctl.run_command("daemon show 20", 7)


@pytest.mark.parametrize(
    "creation, expected_row, deletion",
    [
        ("pool create ec --pg-count 8 --erasure 4+2 --quota 1K", r"ec .* k=4,m=2 .* 1024 ", "pool delete ec"),
        ("override set volumes 5 3,1 2", r"volumes +5 +3,1,2 ", "override remove volumes 5"),
        ("client grant vm --public-key key.pem --pool volumes:rw", r"vm .* volumes=rw", "client revoke vm"),
        ("client grant ro --public-key key.pem --pool volumes=r", r"ro .* volumes=r", "pool revoke-grants volumes"),
        ("blocklist add --ttl 1h 192.0.2.0/24", r"192.0.2.0/24 .* 20\d\d-", "blocklist remove 192.0.2.0/24"),
        ("flag set noout", r"noout +cluster", "flag unset noout"),
        ("flag set --force noin rack:rack1", r"noin +rack:rack1", "flag unset noin -o json rack:rack1"),
        ("relay add edge 127.0.0.1:1", r"edge +127.0.0.1:1 ", "relay remove edge"),
        (f"token create ci --role operator --token-sha256 {'a' * 64}", r"ci +operator", "token revoke ci"),
    ],
)
def test_record_is_created_listed_and_deleted(ctl, creation, expected_row, deletion):
    listing = f"{creation.split()[0]} list"
    ctl.run_command(creation)
    assert re.search(expected_row, ctl.run_command(listing).stdout)
    ctl.run_command(f"--yes {deletion}")
    assert not re.search(expected_row, ctl.run_command(listing).stdout)


@pytest.mark.parametrize(
    "command, expected_text, expected_key",
    [
        ("status", "8 total, 0 up, 8 in, 16.00 TiB", "members"),
        ("placement volumes --object 'a b&c'", "primary:", "daemons"),
        ("epoch list --since 1 --limit 1", "CHANGE_COUNT", "items"),
        ("epoch show 1", "put member id=1", "parent_hash"),
        ("watch --since 1 --count 1", "put member id=1", "changes"),
        ("audit --principal admin --since 0", '"type":"pool.create"', "items"),
        ("upgrade status", "can_finalize:", "active_module"),
        ("metrics", "# TYPE", "metrics"),
    ],
)
def test_read_has_both_formats(ctl, command, expected_text, expected_key):
    assert expected_text in ctl.run_command(command).stdout
    assert expected_key in ctl.get_json(command)


@pytest.mark.parametrize(
    "command, exit_code, expected_message",
    [
        ("demon list", 2, "unknown command 'demon'"),
        ("daemon mark-out x", 2, "expected an id"),
        ("member remove 1 --yes --dry-run", 2, "unrecognized arguments: --dry-run"),
        ("member remove 1", 2, "pass --yes"),
        ("pool delete volumes --force", 2, "pass --yes"),
        ("pool delete volumes --confirm images --yes", 2, "differs from the pool name"),
        ("pool delete absent --confirm absent", 4, "not_found"),
        ("pool delete images --name volumes --yes", 2, "unrecognized arguments: images"),
        ("pool volumes", 2, "unknown verb 'volumes'"),
        ("blocklist add --client vm", 2, "--instance-id"),
        ("status --config ''", 2, "the value is empty"),
        ("status --config absent.toml", 2, "absent.toml: No such file"),
        ("--config member-1/config.toml status", 2, "unknown key"),
        ("status --token-file ca.pem", 2, "one nonempty line"),
        ("key generate key.pem", 1, "File exists"),
        ("key show ca.pem", 2, "not an unencrypted Ed25519 key"),
        ("pool update volumes --pg-count 0", 3, "refused: invalid_argument"),
        ("pool update volumes --size 1", 4, "--force"),
        ("pool update absent --size 2 --dry-run", 4, "would be rejected: not_found"),
        ("status --min-epoch 99999 --timeout 1", 5, "epoch_not_reached"),
        ("command show absent", 7, "not_found"),
    ],
)
def test_failure_has_its_exit_code_and_cause(ctl, command, exit_code, expected_message):
    result = ctl.run_command(command, exit_code)
    assert expected_message in result.stderr and not result.stdout


def test_dry_run_counts_moved_pgs_and_commits_nothing(ctl):
    member = ctl.cluster.members[0]
    placements = [member.get(f"/v1/placement?pool=volumes&pg={pg}").json["daemons"] for pg in range(32)]
    expected_count = sum(3 in daemons for daemons in placements)
    assert f" {expected_count} PGs would move" in ctl.run_command("--dry-run daemon mark-out 3").stdout
    assert "delete pool" in ctl.run_command("pool delete volumes --force --dry-run").stdout
    assert ctl.get_json("daemon show 3")["item"]["in"] and ctl.get_json("pool show volumes")


@pytest.mark.parametrize("answer, exit_code, show_exit_code", [("y\n", 0, 7), ("\n", 2, 0)])
def test_destructive_command_prompts_on_a_terminal(ctl, answer, exit_code, show_exit_code):
    name = f"scratch{exit_code}"
    ctl.run_command(f"pool create {name} --pg-count 1 --size 2")
    controller, terminal = pty.openpty()
    with ctl.start_process(f"pool delete {name}", stdin=terminal, stderr=terminal) as process:
        os.close(terminal)
        assert name.encode() in os.read(controller, 4096)
        os.write(controller, answer.encode())
        assert process.wait() == exit_code
    os.close(controller)
    ctl.run_command(f"pool show {name}", show_exit_code)


def test_generated_token_works_from_a_variable_and_a_file(ctl):
    environment = {"CLUSTERMAP_TOKEN": ctl.run_command("token create viewer --role reader").stdout}
    ctl.run_command("pool list", env=environment)
    assert "forbidden" in ctl.run_command("daemon mark-in 0", 3, env=environment).stderr
    ctl.run_command("token create robot --role operator --secret-file robot.token")
    assert (ctl.cluster.directory / "robot.token").stat().st_mode & 0o777 == 0o600
    ctl.run_command("daemon mark-in 0 --token-file robot.token", env=environment)
    ctl.run_command("token create robot --role operator --secret-file unused.token", 4)
    assert not (ctl.cluster.directory / "unused.token").exists()
    ctl.run_command("token revoke viewer --yes")
    assert "token is unknown" in ctl.run_command("pool list", 3, env=environment).stderr


def test_generated_key_is_private_and_matches_the_printed_public_key(ctl, tmp_path):
    path = tmp_path / "key.pem"
    printed_key = base64.b64decode(ctl.run_command(f"key generate {path}").stdout)
    public_key = serialization.load_pem_private_key(path.read_bytes(), None).public_key()
    assert public_key.public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw) == printed_key
    assert path.stat().st_mode & 0o777 == 0o600


def test_request_id_is_repeated_shown_and_cancelled(ctl):
    command = "pool create once --pg-count 1 --size 2 --request-id 'job/1 a?'"
    result = ctl.get_json(command)
    for repetition in (command, "command show 'job/1 a?'", "command cancel 'job/1 a?'"):
        assert ctl.get_json(repetition) == result
    for arguments in ("command cancel late", "flag set pause --request-id late"):
        assert ctl.get_json(arguments, 4)["error"]["code"] == "cancelled"


def test_epoch_diff_shows_net_changes_with_previous_values(ctl):
    epoch = ctl.get_json("pool create resized --pg-count 8 --size 2")["epoch"]
    for command in ("pool update resized --min-size 2", "flag set noup", "flag unset noup"):
        ctl.run_command("flag list")  # A read waits for the seal, so each command has an epoch of its own.
        ctl.run_command(command)
    lines = ctl.run_command(f"epoch diff {epoch}").stdout.splitlines()
    assert len(lines) == 2 and lines[1].endswith("name=resized min_size=(1 -> 2)")
    changes = ctl.get_json(f"epoch diff {epoch} {epoch + 2} --lookback 0")["changes"]
    assert [change["kind"] for change in changes] == ["pool", "flag"]
    assert changes[0]["previous_item"]["min_size"] == 1 and changes[1]["previous_item"] is None


@pytest.mark.parametrize("stage, exit_code", [("validate", 3), ("apply", 4)])
def test_fault_is_listed_exported_and_replayed(ctl, stage, exit_code):
    ctl.run_command("command submit -", exit_code, json.dumps(make_poison("abort", stage)))
    faults = wait_until(lambda: [f for f in ctl.get_json("fault list")["items"] if f["stage"] == stage], "the fault")
    fault_id = faults[0]["id"]
    assert fault_id in ctl.run_command("fault list").stdout
    assert f"abort-{stage}" in ctl.run_command(f"fault show {fault_id}").stdout
    for source in (fault_id, ctl.get_json(f"fault export {fault_id}")["file"]):
        assert re.search("reproduced: +yes", ctl.run_command(f"fault replay {source}").stdout)
    ctl.run_command("fault replay ca.pem", 1)


def test_fence_waits_for_every_up_daemon(create_cluster):
    cluster = create_cluster(member_count=3)
    ctl, port = Clustermapctl(cluster), cluster.members[0].subscriber_port
    daemon = send_hello(cluster, port, create_daemon(cluster, 4))
    client = send_hello(cluster, port, grant_client(cluster, "vm"))
    expect_event(daemon, "heartbeat")
    expect_event(client, "heartbeat")

    def boot_daemon():
        daemon.send_request(notice={"boot": {"addresses": ["192.0.2.1:6800"]}})
        return ctl.get_json("daemon show 4")["item"]["up"]

    wait_until(boot_daemon, "daemon 4 up")
    (session,) = ctl.get_json("session list --client vm")["items"]
    command = f"blocklist add --client vm --instance-id {session['instance_id']} --request-id fence --wait"
    result = ctl.get_json(f"{command} --wait-timeout 200ms", 8)
    assert result["status"] == "applied" and result["barrier"]["pending_daemons"] == [4]
    assert "pending daemons: 4" in ctl.run_command("barrier --wait-timeout 200ms", 8).stderr
    process = ctl.start_process(f"{command} --wait-timeout 60")
    wait_until(lambda: daemon.send_request(held_epoch=result["epoch"]) or process.poll() is not None, "the barrier")
    assert f"every up daemon holds epoch {result['epoch']}" in process.communicate()[0]


def test_cluster_operations(create_cluster):
    cluster = create_cluster(member_count=3)
    ctl = Clustermapctl(cluster)
    member = cluster.create_member()
    member.start()
    ctl.run_command(f"member add 4 {member.address} --timeout 60")
    assert ctl.get_json(f"member wait --member {cluster.members[0].address}")["member_ids"] == [1, 2, 3, 4]
    ctl.run_command("leader transfer 2 --timeout 60")
    wait_until(lambda: ctl.get_json("status")["leader_id"] == 2, "member 2 as the leader")
    ctl.run_command("member remove 1 --yes --timeout 60")
    assert [item["id"] for item in ctl.get_json("member list")["items"]] == [2, 3, 4]
    assert ctl.get_json("upgrade finalize")["status"] == "applied"
