"""A client that is revoked, and granted again with its old key."""

import contextlib

from harness import wait_until
from harness.known_issues import check_promise, mark_known_issue
from harness.subscribers import encode_public_key, grant_client, send_hello


@mark_known_issue("T4", "client.revoke deletes the assignment, which is the only record of this fence")
def test_instance_that_an_assignment_has_fenced_stays_denied(create_cluster):
    cluster = create_cluster(member_count=1)
    credentials = grant_client(cluster, "vm")

    def is_admitted(instance_id):
        port = cluster.members[0].subscriber_port
        connection = send_hello(cluster, port, credentials, instance_id=instance_id, features=255)
        with contextlib.closing(connection):
            return not connection.receive_event().HasField("disconnect")

    cluster.apply_command({"type": "client.assign", "name": "vm", "instance_ids": ["successor"]})
    wait_until(lambda: is_admitted("successor") and not is_admitted("fenced"), "the assignment")
    cluster.apply_command({"type": "client.revoke", "name": "vm"})
    wait_until(lambda: not is_admitted("successor"), "the revocation")
    keys = [encode_public_key(credentials)]
    cluster.apply_command({"type": "client.grant", "name": "vm", "public_keys": keys, "pools": {}})
    wait_until(lambda: is_admitted("successor"), "the new grant")
    check_promise(not is_admitted("fenced"), "the fenced instance is admitted")
