"""Health on every member, its metrics, the log of failed authentications, and the readiness message."""

import os
import re
import signal
import socket

from harness import wait_until
from harness.subscribers import boot_daemon, connect_daemon, create_daemon


def get_metric(member, name):
    values = re.findall(rf"^clustermap_{re.escape(name)} (\S+)", member.get("/metrics").body.decode(), re.MULTILINE)
    return float(values[0]) if values else None


def test_warning_about_one_member_appears_on_all(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[2]
    cluster.run_program("certificate", "issue", "--dir", cluster.directory, "--node", "member-3", "--days", "5")

    def get_common_warnings():
        answers = [item.get("/v1/health").json["warnings"] for item in cluster.members]
        is_common = all(answer == answers[0] for answer in answers)
        return [item for item in answers[0] if is_common and item["code"] == "certificate_expiring"]

    (warning,) = wait_until(get_common_warnings, "the same warnings on every member")
    assert warning["member_id"] == member.id and warning["message"].startswith(f"member {member.id}: ")
    assert get_metric(cluster.members[0], 'health_warnings{code="certificate_expiring",severity="warning"}') == 1


def test_pause_is_critical_and_first_among_many_warnings(create_cluster):
    cluster = create_cluster(member_count=1)
    creations = [{"type": "daemon.create", "id": n, "host": f"h{n}", "rack": "r", "weight": 1} for n in range(120)]
    flags = [{"type": "flag.set", "flag": "noout", "scope": f"host:h{index}"} for index in range(120)]
    cluster.apply_command({"type": "batch", "commands": creations + flags})
    assert cluster.members[0].get("/v1/health").json["severity"] == "warning"
    cluster.apply_command({"type": "flag.set", "flag": "pause", "scope": "cluster"})
    health = cluster.members[0].get("/v1/health").json
    assert health["severity"] == health["warnings"][0]["severity"] == "critical"
    assert "`clustermapctl flag unset pause cluster`" in health["warnings"][0]["remedy"]
    wait_until(lambda: get_metric(cluster.members[0], "health_severity") == 2, "the metric")


def test_daemons_are_counted_and_relay_counters_outlast_their_process(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    create_daemon(cluster, 1, rack="rack1")
    connection = connect_daemon(member, 0)
    boot_daemon(member, connection, 0)
    labels = [f'{{rack="{rack}",state="{state}"}}' for rack in ("rack0", "rack1") for state in ("up_in", "down_out")]
    assert [get_metric(member, f"daemons{label}") for label in labels] == [1, 0, 0, 1]

    wait_until(lambda: get_metric(member, "relay_admissions_total") == 1, "the first admission")
    for process_id in member.find_process_ids("relay"):
        os.kill(process_id, signal.SIGKILL)
    connection.close()

    def is_forgotten():
        assert get_metric(member, "relay_admissions_total") == 1
        return not get_metric(member, "relay_subscribers")

    wait_until(is_forgotten, "the end of the killed process's gauges")
    wait_until(lambda: socket.create_connection(("127.0.0.1", member.subscriber_port)), "the new relay").close()
    connect_daemon(member, 2).close()
    wait_until(lambda: get_metric(member, "relay_admissions_total") == 2, "the second admission")


def test_failed_authentications_are_logged_at_a_limited_rate_and_without_the_token(create_cluster):
    (member,) = create_cluster(member_count=1).members
    for _ in range(500):
        assert member.get("/v1/daemons", token="wrong-secret").status == 401

    def is_summarized():
        member.get("/v1/daemons", token="wrong-secret")
        pattern = r"authentication_failed address=\S*127\.0\.0\.1 .*/v1/daemons.* unlogged_count=[1-9]"
        return re.search(pattern, member.log_file.read_text())

    wait_until(is_summarized, "a line that counts the omitted ones")
    log = member.log_file.read_text()
    assert log.count("authentication_failed") < 500 and "wrong-secret" not in log


def test_readiness_message_follows_the_ports(create_cluster, tmp_path, monkeypatch):
    (member,) = create_cluster(member_count=1).members
    member.terminate()
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        name = f"clustermap-{os.urandom(8).hex()}"
        manager.bind(f"\0{name}")
        manager.settimeout(60)
        monkeypatch.setenv("NOTIFY_SOCKET", f"@{name}")
        member.start()
        while (message := manager.recv(100)) != b"READY=1":
            assert message.startswith(b"EXTEND_TIMEOUT_USEC=")
        for port in (member.port, member.https_port, member.subscriber_port):
            socket.create_connection(("127.0.0.1", port)).close()
