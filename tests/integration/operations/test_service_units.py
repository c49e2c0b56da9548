"""What the programs and the units' helper tell systemd."""

import contextlib
import json
import os
import re
import socket
import subprocess

from harness import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, wait_until


def test_agent_feeds_the_watchdog_and_gives_the_journal_priorities(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1, start=False)
    subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", tmp_path / "key.pem"], check=True)
    command = [BINARY_DIRECTORY / "clustermap-agent", "--config", cluster.client_config_file, "--host", "host1"]
    command += ["--key", tmp_path / "key.pem", "--state-dir", tmp_path, "--socket", tmp_path / "agent.sock"]
    log_file = tmp_path / "log"
    with contextlib.ExitStack() as stack:
        manager = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        manager.bind(str(tmp_path / "notify"))
        log = stack.enter_context(log_file.open("w"))
        stream = f"{log_file.stat().st_dev}:{log_file.stat().st_ino}"
        environment = os.environ | {"NOTIFY_SOCKET": str(tmp_path / "notify"), "JOURNAL_STREAM": stream}
        stack.callback(stack.enter_context(subprocess.Popen(command, stderr=log, env=environment)).kill)
        manager.settimeout(60)
        assert "READY=1" in manager.recv(100).decode().split()
        assert "WATCHDOG=1" in manager.recv(100).decode().split()
        wait_until(lambda: '"warning"' in log_file.read_text(), "a warning about the stopped cluster")
    for priority, text in (re.fullmatch(r"<(\d)>(.*)", line).groups() for line in log_file.read_text().splitlines()):
        assert priority == {"info": "6", "warning": "4", "error": "3"}[json.loads(text)["level"]]


def test_restart_delay_doubles_while_the_agent_fails_and_ends_with_a_clean_stop(tmp_path):
    (tmp_path / "sleep").write_text('#!/bin/sh\necho "$1"\n')
    (tmp_path / "sleep").chmod(0o755)

    def get_delay_s(result):
        environment = {"PATH": f"{tmp_path}:{os.defpath}", "RUNTIME_DIRECTORY": tmp_path, "SERVICE_RESULT": result}
        return float(subprocess.check_output([REPOSITORY_DIRECTORY / "debian/delay-restart"], env=environment) or 0)

    assert [get_delay_s("exit-code") for _ in range(7)] == [0, 0.2, 0.4, 0.8, 1.6, 3.2, 3.2]
    assert [get_delay_s(result) for result in ("success", "watchdog", "signal")] == [0, 0, 0.2]
    os.utime(tmp_path / "restart-delay-ms", (0, 0))
    assert get_delay_s("signal") == 0
