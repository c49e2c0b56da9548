"""The state that the clients share, and their connections."""

import copy
import http.client
import json
import random
import secrets
import select
import ssl
import threading
import tomllib

from harness.relay_connection import RelayConnection
from harness import wait_until
from harness.tokens import hash_token

PRINCIPAL = "fault-test"
CONNECT_TIMEOUT_S = 2
ANSWER_TIMEOUT_S = 10
# As in the client library. A relay queues connections while a large fleet reconnects.
HANDSHAKE_TIMEOUT_S = 12
FINAL_STATUSES = ("applied", "rejected")


def parse_endpoint(address, port_offset=0):
    host, _, port = address.rpartition(":")
    return host, int(port) + port_offset


def is_closed_by_peer(connected_socket):
    """Unread bytes alone do not count, so that an unsolicited response is not discarded."""
    poller = select.poll()
    poller.register(connected_socket, select.POLLRDHUP)
    return bool(poller.poll(0))


class Context:
    def __init__(self, config_file, recorder):
        config = tomllib.loads(config_file.read_text())
        self.config_file = config_file
        self.record_event = recorder.record_event
        self.token = (config_file.parent / config["token_file"]).read_text().strip()
        self.addresses = dict(enumerate(config["members"], 1))
        self.member_ids = tuple(self.addresses)
        self.retried_statuses = (0, 429, 503, 504)
        self._cluster_id = config["cluster_id"]
        self._ca_file = config_file.parent / config["ca_file"]
        self._tls_context = ssl.create_default_context(cafile=self._ca_file)
        self._thread_state = threading.local()

    def choose_member(self):
        return random.choice(self.member_ids)

    def send_request(self, member_id, method, target, body=None, request_id=None, parse_payload=json.loads):
        """Returns the HTTP status and the answer. Without one, they are 0 and the status `not_sent` or `no_answer`."""
        connection = self._get_connection(member_id)
        # A request on an idle connection whose process has ended would not reach the member.
        if connection.sock and is_closed_by_peer(connection.sock):
            connection.close()
        headers = {"Authorization": f"Bearer {self.token}"} | ({"Idempotency-Key": request_id} if request_id else {})
        failure_status = "not_sent"
        try:
            if connection.sock is None:
                connection.connect()
                connection.sock.settimeout(ANSWER_TIMEOUT_S)
            failure_status = "no_answer"
            connection.request(method, target, None if body is None else json.dumps(body).encode(), headers)
            response = connection.getresponse()
            payload = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, {"status": failure_status}
        return response.status, parse_payload(payload)

    def get_socket(self, member_id):
        """Returns the socket of this thread's last request to the member."""
        return self._get_connection(member_id).sock

    def read_current(self, target, member_id=None):
        """Repeats a read until it succeeds and is not stale."""

        def try_read():
            http_status, answer = self.send_request(member_id or self.choose_member(), "GET", target)
            return http_status == 200 and not answer["stale"] and answer

        return wait_until(try_read, f"a current answer to {target} from member {member_id or 'any'}")

    def resolve_request(self, method, target, body=None):
        """Repeats a write, with one request id, until it is applied, rejected or refused as not retryable."""
        request_id = f"setup-{secrets.token_hex(8)}"

        def try_request():
            http_status, answer = self.send_request(self.choose_member(), method, target, body, request_id)
            return http_status not in self.retried_statuses and answer

        return wait_until(try_request, f"the outcome of {method} {target}", 120)

    def apply_request(self, method, target, body=None):
        """As resolve_request, but uses a new request id after a retryable rejection. The write must be applied."""

        def try_request():
            answer = self.resolve_request(method, target, body)
            assert answer["status"] == "applied" or answer["error"]["retryable"], (target, body, answer)
            return answer["status"] == "applied" and answer

        return wait_until(try_request, f"{method} {target} to be applied", 120)

    def apply_command(self, command):
        return self.apply_request("POST", "/v1/commands", command)

    def create_principal(self, name):
        """Returns a copy of this context with a new admin token."""
        context = copy.copy(self)
        context.token = secrets.token_hex()
        token = {"name": name, "role": "admin", "token_sha256": hash_token(context.token)}
        self.apply_command({"type": "token.create"} | token)
        return context

    def open_subscription(self, relay, credentials, **hello_fields):
        """`relay` is a member's id, or the address of a standalone relay."""
        endpoint = parse_endpoint(relay) if isinstance(relay, str) else parse_endpoint(self.addresses[relay], 2)
        connection = RelayConnection(endpoint, self._ca_file, self._cluster_id, HANDSHAKE_TIMEOUT_S)
        connection.send_hello(credentials, **hello_fields)
        return connection

    def _get_connection(self, member_id):
        connections = vars(self._thread_state).setdefault("connections", {})
        if member_id not in connections:
            connections[member_id] = http.client.HTTPSConnection(
                *parse_endpoint(self.addresses[member_id], 1), context=self._tls_context, timeout=CONNECT_TIMEOUT_S
            )
        return connections[member_id]
