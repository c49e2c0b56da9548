"""Health and the metrics show what expires, what the controller holds back, and a rare fault among frequent ones."""

import contextlib
import dataclasses
import ssl
import subprocess
import time

from harness import wait_until
from harness.clocks import DAY_S, SteppedClock
from harness.clustermapctl import Clustermapctl
from harness.metrics import read_samples
from harness.subscribers import create_daemon, expect_event, send_hello
from harness.tokens import hash_token


def find_warnings(member, code_prefix):
    warnings = member.get("/v1/health").json["warnings"]
    return {item["code"]: item["message"] for item in warnings if item["code"].startswith(code_prefix)}


def test_token_has_a_warning_for_a_fifth_of_its_lifetime_before_and_after_its_expiry(create_cluster, tmp_path):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    for name, day_count in (("nova", 30), ("rotated", 30), ("short", 1)):
        token = {"name": name, "role": "reader", "token_sha256": hash_token(name), "ttl_seconds": day_count * DAY_S}
        cluster.apply_command({"type": "token.create"} | token)
    rotation = {"name": "rotated", "token_sha256": hash_token("new"), "overlap_seconds": 30 * DAY_S}
    cluster.apply_command({"type": "token.rotate", "ttl_seconds": 90 * DAY_S} | rotation)
    assert find_warnings(member, "token") == {}
    samples = read_samples(member)
    for token in member.get("/v1/tokens").json["items"]:
        name = f'clustermap_token_expiry_timestamp_seconds{{token="{token["name"]}"}}'
        if token["name"] in ("nova", "short"):
            assert abs(samples[name] - token["expires_at_ms"] / 1000) < 0.01
    assert samples['clustermap_token_expiry_timestamp_seconds{token="rotated"}'] > time.time() + 89 * DAY_S

    clock = SteppedClock(tmp_path / "clock-step")
    for day, expected_codes in ((23, []), (25, ["token_expiring"]), (31, ["token_expired"]), (37, [])):
        member.kill()
        clock.set_day(day)
        member.start(command_prefix=clock.command_prefix)
        cluster.wait_for_leader()
        wait_until(lambda: read_samples(member)["clustermap_backup_age_seconds"] >= day * DAY_S, "the cluster's time")
        warnings = find_warnings(member, "token")
        assert list(warnings) == expected_codes
        assert all(": nova at 2" in message and "," not in message.split(": ")[1] for message in warnings.values())


def test_expiry_metrics_need_no_quorum(create_cluster):
    cluster = create_cluster(member_count=3)
    member = cluster.members[0]
    cluster.apply_command({"type": "backup.record", "created_ms": int(time.time() - 3600) * 1000})
    wait_until(lambda: read_samples(member)["clustermap_usage_known"] == 1, "the leader's answer")
    cluster.kill_nodes(cluster.members[1:])
    samples = wait_until(lambda: (found := read_samples(member))["clustermap_usage_known"] == 0 and found, "the outage")
    assert 3600 <= samples["clustermap_backup_age_seconds"] < 7200
    for labels, file in (('kind="member",name="1"', member.directory / "identity.pem"),
                         ('kind="ca",name="ca"', cluster.directory / "ca.pem")):
        text = subprocess.check_output(["openssl", "x509", "-noout", "-enddate", "-in", file], text=True)
        expected_time_s = ssl.cert_time_to_seconds(text.strip().removeprefix("notAfter="))
        assert samples[f"clustermap_certificate_expiry_timestamp_seconds{{{labels}}}"] == expected_time_s
    # A query of the leader can fail before the member has noticed the loss of its quorum.
    wait_until(lambda: member.get("/v1/pgs").json["error"]["code"] == "no_quorum", "the error no_quorum")


def test_crash_loop_that_no_peer_reports_is_named(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    credentials = create_daemon(cluster, 7)

    def restart_daemon():
        previous_epoch = member.get("/v1/daemons/7").json["item"]["up_from_epoch"] or 0
        process = dataclasses.replace(credentials, instance_id=f"after-{previous_epoch}")
        with contextlib.closing(send_hello(cluster, member.subscriber_port, process)) as connection:
            expect_event(connection, "heartbeat")

            def send_boot_and_check():
                boot = {"addresses": ["192.0.2.1:6800"], "previous_up_from_epoch": previous_epoch}
                connection.send_request(notice={"boot": boot})
                return (member.get("/v1/daemons/7").json["item"]["up_from_epoch"] or 0) > previous_epoch

            wait_until(send_boot_and_check, "the boot")

    warnings = wait_until(lambda: restart_daemon() or find_warnings(member, "daemons_restarting"), "the warning")
    assert warnings["daemons_restarting"].endswith("as in a crash loop: 7")


def test_rejected_boot_is_quoted(create_cluster):
    cluster = create_cluster(member_count=1)
    (member,) = cluster.members
    cluster.apply_command({"type": "feature.require", "feature": "acting_sets"})
    credentials = create_daemon(cluster, 7)
    with contextlib.closing(send_hello(cluster, member.subscriber_port, credentials, features=1)) as connection:
        expect_event(connection, "heartbeat")

        def send_boot(features):
            connection.send_request(notice={"boot": {"addresses": ["192.0.2.1:6800"], "features": features}})
            return find_warnings(member, "controller_commands_rejected")

        (message,) = wait_until(lambda: send_boot(0), "the warning").values()
        assert message == "the controller's daemon.boot is rejected: daemon 7 lacks the required feature acting_sets"
        wait_until(lambda: not send_boot(1), "the end of the warning")


def test_frequent_fault_hides_no_rare_one(create_cluster):
    cluster = create_cluster("clustermapd-faults", member_count=1)
    (member,) = cluster.members
    command = {"type": "blocklist.add", "address": "192.0.2.1"}
    for stage, frequent_count in (("apply", 5), ("validate", 300)):
        for kind in ["abort", *["throw"] * frequent_count]:
            cluster.resolve_command(command | {"inject": {"kind": kind, "stage": stage}})

    def list_groups():
        groups = member.get("/v1/faults?limit=3").json["groups"]
        return groups if len(groups) == 4 else None

    groups = wait_until(list_groups, "a group for each cause")
    assert sorted(group["count"] for group in groups) == [1, 1, 3, 3]
    for group in groups:
        fault = member.get(f"/v1/faults/{group['latest_id']}").json["item"]
        assert ('"abort"' in fault["body"]) == (group["count"] == 1)


def test_epoch_names_a_deleted_record(create_cluster):
    cluster = create_cluster(member_count=1)
    cluster.apply_command({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 1, "force": True})
    attribute = {"scope": "pool:volumes", "key": "owner"}
    cluster.apply_command({"type": "attribute.set", "value": "nova"} | attribute)
    epoch = cluster.apply_command({"type": "attribute.remove"} | attribute)["epoch"]
    output = Clustermapctl(cluster).run_command(f"epoch show {epoch}").stdout
    assert output.splitlines()[1:] == ["  delete attribute pool:volumes owner"]
