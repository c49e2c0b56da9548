"""Repeated restores under load. The standalone relay, the agents and the subscribers keep running across each."""

import copy
import json
import shutil
import signal
import subprocess

from faults.injection.subscriber_faults import fence_clients
from faults.recorder import get_time
from faults.workload.barriers import request_barrier
from faults.workload.subscribers import FencedSubscribers
from faults.workload.workload import PRINCIPAL
from harness import BINARY_DIRECTORY, wait_until
from harness.tokens import hash_token

COMMANDS_PER_GENERATION = 50
FENCE_KIND_COUNT = 3


def run_backup_command(member, verb, *arguments):
    command = [BINARY_DIRECTORY / member.program, "backup", verb, "--config", member.config_file, *arguments]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def save_backup(injector, name):
    """Returns the file and a time before the backup began. Later commands are acknowledged before this returns."""
    member, file, start_time = injector.choose_member(), injector.cluster.directory / name, get_time()
    run_backup_command(member, "save", file)
    injector.workload.wait_for_applied_commands(COMMANDS_PER_GENERATION)
    return file, start_time


def finish_restore(injector, token_file):
    """Gives the clients' tokens their previous secrets, and accepts the loss of every later epoch."""
    context = copy.copy(injector.context)
    context.token = token_file.read_text().strip()
    admin_secret = (injector.cluster.directory / "admin.token").read_text().strip()
    for name, secret in (("admin", admin_secret), (PRINCIPAL, injector.context.token)):
        context.apply_command({"type": "token.rotate", "name": name, "token_sha256": hash_token(secret)})
    context.apply_request("POST", "/v1/restore/finish", {"discard_through": 1 << 52, "incomplete": "loss_accepted"})


def restore_cluster(injector, backup=None, cache_directory=None, erased_names=()):
    """Kills every member, and restores on one: from `backup`, or else from its own store."""
    cluster = injector.cluster
    restoring_member = injector.choose_member()
    last_epoch = injector.context.read_current("/v1/status")["epoch"]
    cluster.kill_members(cluster.members)
    stop_time = get_time()
    for member in cluster.members:
        if backup or member is not restoring_member:
            shutil.rmtree(member.data_directory)
        for name in erased_names:
            (member.directory / name).unlink(missing_ok=True)
    backup_file, backup_start_time = backup or (None, 0)
    arguments = ["--file", backup_file] if backup else ["--pending-entries", "apply"]
    arguments += ["--cache", cache_directory, "--source", cache_directory] if cache_directory else []
    summary = run_backup_command(restoring_member, "restore", *arguments)
    injector.context.record_event(
        "restore",
        stop_time=stop_time,
        epoch=summary["epoch"],
        source_epoch=summary["source_epoch"],
        backup_start_time=0 if cache_directory else backup_start_time,
        survivor_id=None if backup else restoring_member.id,
    )
    cluster.start_members(cluster.members)
    finish_restore(injector, restoring_member.directory / "admin.token")
    injector.wait_for_members(cluster.members)
    injector.workload.wait_for_applied_commands(COMMANDS_PER_GENERATION)
    request_barrier(injector.context, last_epoch)


def fence_subscribers(injector, fenced_subscribers, host):
    """Requires running hosts. A restore may discard a grant or a fence, so these begin and end in one generation."""
    injector.wait_for_hosts()
    wait_until(lambda: request_barrier(injector.context) == 200, "a barrier in the new generation")
    for _ in range(FENCE_KIND_COUNT):
        fenced_subscribers.fence_subscriber()
    fence_clients(injector.random, host)


def restore_repeatedly(injector):
    direct_host, paused_host, *_, agent_host = injector.hosts
    fenced_subscribers = FencedSubscribers(injector.context)
    first_backup = save_backup(injector, "first.backup")
    restore_cluster(injector, first_backup)
    fence_subscribers(injector, fenced_subscribers, direct_host)
    second_backup = save_backup(injector, "second.backup")

    # The paused processes miss two generations, and only the clock separates the numbers of the second from the first.
    for process in paused_host.processes + agent_host.processes:
        process.send_signal(signal.SIGSTOP)
    restore_cluster(injector, first_backup)
    restore_cluster(injector, second_backup, erased_names=("journal.bin", "members.bin"))
    injector.start_processes()
    restore_cluster(injector)
    fence_subscribers(injector, fenced_subscribers, agent_host)

    for process, directory in [
        (direct_host.daemon, direct_host.directory / direct_host.daemon.name),
        (agent_host.agent, agent_host.agent.state_directory),
    ]:
        injector.wait_for_hosts()
        process.stop()
        restore_cluster(injector, first_backup, directory)
        injector.start_processes()
    fence_subscribers(injector, fenced_subscribers, agent_host)
