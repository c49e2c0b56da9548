"""No command can take the cluster down."""

import contextlib
import json
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import BINARY_DIRECTORY, wait_until
from harness.load import BackgroundLoad, list_items
from harness.poison import EXPECTED_FAULTS, STAGES, flood_with_poison, make_poison, signal_apply_workers
from harness.stability import expect_stable_cluster, restart_cluster
from harness.tokens import create_token

VALID_COMMAND = {"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3}


def get_recorded_results(cluster, request_id):
    responses = [member.get(f"/v1/commands/{request_id}") for member in cluster.members]
    return [(response.status, response.json.get("log_index"), response.json["error"]) for response in responses]


def count_committed_unresolved_commands(member):
    metrics = dict(re.findall(r"^clustermap_replica_(\w+) (\S+)$", member.get("/metrics").body.decode(), re.MULTILINE))
    return float(metrics["committed_command_index"]) - float(metrics["installed_command_index"])


def test_every_kind_and_stage_is_refused_or_rejected_alike_everywhere(faults_cluster):
    cluster = faults_cluster
    initial_epoch = cluster.wait_for_convergence()
    answers = {}

    def send_all_poison():
        for kind, expected_fault in EXPECTED_FAULTS.items():
            for stage in STAGES:
                request_id = f"{kind}-{stage}"
                # One execution cannot show a divergent result, so that kind passes admission.
                is_committed = stage == "apply" or kind == "divergent_result"
                for member in cluster.members:
                    answer = member.send_command(make_poison(kind, stage), request_id=request_id).json
                    assert answer == answers.setdefault(request_id, answer)
                error = answer["error"]
                assert (error["code"], error["fault"], error["retryable"]) == ("fault", expected_fault, False)
                results = get_recorded_results(cluster, request_id)
                if is_committed:
                    assert (answer["status"], error["stage"]) == ("rejected", "apply")
                    assert results == [(200, answer["log_index"], error)] * 5
                else:
                    assert (answer["status"], error["stage"]) == ("refused", stage)
                    assert {status for status, _, _ in results} == {404}

    with expect_stable_cluster(cluster):
        send_all_poison()
    restart_cluster(cluster)
    with expect_stable_cluster(cluster):
        send_all_poison()
    assert cluster.wait_for_convergence() == initial_epoch
    epoch = cluster.apply_command(VALID_COMMAND)["epoch"]
    assert epoch == initial_epoch[0] + 1
    assert [list_items(member, "/v1/blocklist") for member in cluster.members] == [[]] * 5


def test_poison_that_is_unresolved_at_a_full_kill_gets_its_result_after_restart(faults_cluster):
    cluster = faults_cluster
    leader = cluster.wait_for_leader()
    signal_apply_workers(cluster.members, signal.SIGSTOP)

    with ThreadPoolExecutor(len(EXPECTED_FAULTS) + 1) as executor:
        commands = {kind: make_poison(kind, "apply") for kind in EXPECTED_FAULTS} | {"valid": VALID_COMMAND}
        futures = [executor.submit(leader.send_command, body, request_id=name) for name, body in commands.items()]
        wait_until(lambda: count_committed_unresolved_commands(leader) == len(commands), "the commit of all commands")
        cluster.kill_nodes()
    assert all(isinstance(future.exception(), OSError) for future in futures)

    leader = cluster.start()
    with expect_stable_cluster(cluster):
        cluster.apply_command({"type": "flag.set", "flag": "noout", "scope": "cluster"})
    for kind, expected_fault in EXPECTED_FAULTS.items():
        results = get_recorded_results(cluster, kind)
        assert results == [results[0]] * 5 and results[0][2]["fault"] == expected_fault
    assert leader.get("/v1/commands/valid").json["status"] == "applied"
    assert list_items(leader, "/v1/blocklist") == []


def test_poison_flood_on_a_starved_machine_makes_no_valid_command_a_fault(create_cluster):
    """All five members share one core with four busy loops, and the limit on a principal's faults is lifted."""
    cluster = create_cluster("clustermapd-faults", start=False, settings={"gateway": {"fault_burst": 10**9}})
    pinning = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    for member in cluster.members:
        member.start(command_prefix=pinning)
    token = create_token(cluster, "flooder", "orchestrator")

    with contextlib.ExitStack() as stack:
        answer_counts = stack.enter_context(flood_with_poison(cluster, token, connection_count=20))
        load = stack.enter_context(BackgroundLoad(cluster, rate=20))
        for _ in range(4):
            busy_loop = stack.enter_context(subprocess.Popen([*pinning, "sh", "-c", "while :; do :; done"]))
            stack.callback(busy_loop.kill)
        wait_until(lambda: len(load.samples) >= 200, "200 answers to valid commands", timeout_s=300)

    assert answer_counts["refused fault"] > 0 and answer_counts["rejected fault"] > 0
    assert answer_counts["applied None"] == 0
    assert [answer for answer in load.get_failures() if not answer["error"]["retryable"]] == []
    cluster.wait_for_leader()
    for member in cluster.members:
        assert {fault["principal"] for fault in list_items(member, "/v1/faults")} == {"flooder"}
        assert member.get_status()["restart_counts"]["replica"] == 0
        load.check_writes(member)


def replay_bundle(path):
    # The production build has another module, so it interprets the one in the bundle.
    command = [BINARY_DIRECTORY / "clustermapd", "fault", "replay", path]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def test_every_fault_is_replayed_offline_after_the_map_has_changed(faults_cluster, tmp_path):
    member = faults_cluster.members[0]
    faults_cluster.apply_command(VALID_COMMAND)
    token = create_token(faults_cluster, "sender", "orchestrator")
    for kind in EXPECTED_FAULTS:
        # No worker survives or agrees on these two kinds, so their bundles hold the current records.
        condition = {} if kind in ("worker_crash", "divergent_result") else {"if_pool_exists": "volumes"}
        for stage in STAGES:
            member.send_command(make_poison(kind, stage, **condition), token=token)
    faults_cluster.apply_command({"type": "pool.delete", "name": "volumes", "confirm": "volumes"})
    faults_cluster.apply_command({"type": "token.revoke", "name": "sender"})
    faults = list_items(member, "/v1/faults")
    assert len(faults) == len(EXPECTED_FAULTS) * len(STAGES)
    for fault in faults:
        (tmp_path / fault["id"]).write_bytes(member.get(f"/v1/faults/{fault['id']}/bundle").body)
    faults_cluster.kill_nodes()

    for fault in faults:
        replay = replay_bundle(tmp_path / fault["id"])
        assert replay.returncode == 0, (fault, replay)
        replayed = json.loads(replay.stdout)["replayed"]
        assert all(replayed[name] == fault[name] for name in ("fault", "stage", "function"))
        if fault["fault"] == "exception":
            assert replayed["function"] == "clustermap::module::throw_exception"
            assert replayed["detail"] == fault["detail"] == "injected exception"


@pytest.mark.parametrize("contents", [b"", b'{"error": "not_found"}', b"\x08\x01"])
def test_replay_names_a_file_that_is_not_a_bundle(tmp_path, contents):
    (tmp_path / "file").write_bytes(contents)
    replay = replay_bundle(tmp_path / "file")
    assert replay.returncode != 0 and replay.stdout == "" and "bundle" in replay.stderr


@pytest.mark.parametrize("stage", STAGES)
def test_a_fault_in_a_batch_names_the_command(faults_cluster, stage):
    member = faults_cluster.members[0]
    valid_command = {"type": "flag.set", "flag": "noout", "scope": "cluster"}
    for kind in EXPECTED_FAULTS.keys() - {"worker_crash", "divergent_result"}:
        poison = make_poison(kind, stage)
        error = member.send_command({"type": "batch", "commands": [valid_command, poison, valid_command]}).json["error"]
        assert (error["fault"], error["command_index"]) == (EXPECTED_FAULTS[kind], 1)
        batch = {"type": "batch", "commands": [valid_command], "inject": poison["inject"]}
        error = member.send_command(batch).json["error"]
        assert (error["fault"], error.get("command_index")) == (EXPECTED_FAULTS[kind], None)
