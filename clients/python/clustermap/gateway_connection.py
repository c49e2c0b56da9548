"""HTTPS requests to one member, without retry."""

import http.client
import json
import selectors
import socket
import ssl
import time
import urllib.parse
from typing import Any, NamedTuple

from clustermap.config import Address
from clustermap.connector import Connector, LookupTimeoutError
from clustermap.trust import DeniedKeyError, Trust

PROBE_INTERVAL_S = 0.1
_MIN_PROBE_TIMEOUT_S = 0.15
# A probe may need a handshake before its own round trip.
_PROBE_TIMEOUT_HANDSHAKES = 3
_HTTPS_PORT_OFFSET = 1
_PORT_HINT = "check that the member address has the peer port, which is the HTTPS port minus 1"


class Request(NamedTuple):
    """`request_id` is set only if the request can enter the log. The server may hold the request for `wait_s`.

    `queried_request_id` is set for the read of a recorded result. With `is_streamed`, the decoded body of a success has
    the unread `response`, which owns its connection, and the `stale` and `epoch` of its headers.
    """

    method: str
    target: str
    body: bytes | None = None
    request_id: str | None = None
    wait_s: float = 0
    expects_json: bool = True
    queried_request_id: str | None = None
    is_streamed: bool = False


class AttemptError(Exception):
    """No valid response arrived. If `may_be_sent`, the member may have received the request."""

    def __init__(self, cause: Exception, may_be_sent: bool) -> None:
        super().__init__(_describe_failure(cause, may_be_sent))
        self.may_be_sent = may_be_sent
        self.is_timeout = isinstance(cause, TimeoutError)


def _describe_failure(error: Exception, is_connected: bool) -> str:
    if isinstance(error, LookupTimeoutError):
        return "timeout resolving the host name"
    if isinstance(error, DeniedKeyError):
        return str(error)
    if isinstance(error, TimeoutError):
        return "timeout waiting for the response" if is_connected else "timeout in the TCP or TLS handshake"
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"TLS certificate verification failed ({error.verify_message}); check ca_file and the member address"
    if isinstance(error, ssl.SSLError):
        return f"TLS error ({error.reason or error}); {_PORT_HINT}"
    if isinstance(error, socket.gaierror):
        return f"cannot resolve the host name ({error.strerror})"
    if isinstance(error, OSError):
        return (error.strerror or str(error)).lower()
    return f"invalid response ({error!r:.200}); {_PORT_HINT}"


def _is_closed_by_peer(connection: http.client.HTTPSConnection) -> bool:
    # Unlike epoll, poll needs no descriptor, of which the process may have none left.
    with selectors.PollSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


def _decode_body(status: int, data: bytes) -> Any:
    match body := json.loads(data):
        case {"error": {"code": str(), "message": str()}}:
            return body
        case dict() if status == 200:
            return body
    raise ValueError(f"HTTP {status} with an unexpected body")


def _read_body(request: Request, response: http.client.HTTPResponse) -> Any:
    if request.is_streamed and response.status == 200:
        is_stale = response.getheader("Clustermap-Stale") == "true"
        return {"response": response, "stale": is_stale, "epoch": int(response.getheader("Clustermap-Min-Epoch", 0))}
    data = response.read()
    return _decode_body(response.status, data) if request.expects_json or response.status != 200 else data


def _check_request_id(request: Request, status: int, body: Any) -> None:
    """A result must name the request id. A refusal may omit it, because it can precede the parsing of the headers."""
    expected_id = request.request_id or request.queried_request_id
    if expected_id is None:
        return
    actual_id = body.get("request_id")
    if actual_id != expected_id and (actual_id or status == 200 or body.get("status") == "rejected"):
        raise ValueError(f"the response has request_id {actual_id!r}, expected {expected_id!r}")


def _is_proxied(response: http.client.HTTPResponse, body: Any, channel_binding: bytes | None) -> bool:
    """Whether the member has sent an error on another TLS connection than that with `channel_binding`."""
    member_binding = response.getheader("Clustermap-Channel-Binding")
    if member_binding is None:
        # Release 0.5 sends neither the header nor `final`. With `final`, a proxy has removed the header.
        return "final" in body
    return channel_binding is None or member_binding != channel_binding.hex()


class Gateway:
    """The REST endpoint of the member at `peer_address`, with a pool of idle connections. Thread-safe."""

    def __init__(self, peer_address: Address, trust: Trust, token: str, cluster_id: str) -> None:
        self._host, self._port = peer_address[0], peer_address[1] + _HTTPS_PORT_OFFSET
        self._connector = Connector(self._host, self._port)
        self._trust = trust
        self._headers = {
            "Authorization": f"Bearer {token}",
            "Clustermap-Cluster-Id": urllib.parse.quote(cluster_id),
            "Content-Type": "application/json",
        }
        self._idle_connections: list[http.client.HTTPSConnection] = []
        self._busy_connections: set[http.client.HTTPSConnection] = set()
        self._handshake_duration_s = 0.0
        self._last_response_time = 0.0
        # As of the last response.
        self.member_id: int | None = None
        self.leader_id: int | None = None

    @property
    def request_count(self) -> int:
        return len(self._busy_connections)

    def __str__(self) -> str:
        return f"[{self._host}]:{self._port}" if ":" in self._host else f"{self._host}:{self._port}"

    def close(self) -> None:
        while connection := self._take_idle_connection():
            connection.close()

    def is_silent(self) -> bool:
        """A slow request is no evidence, so this sends one that a live gateway answers at once."""
        start_time = time.monotonic()
        if start_time - self._last_response_time < PROBE_INTERVAL_S:
            return False
        timeout_s = max(_MIN_PROBE_TIMEOUT_S, _PROBE_TIMEOUT_HANDSHAKES * self._handshake_duration_s)
        try:
            self.send_request(self.take_connection(timeout_s), Request("GET", "/livez"), timeout_s)
        except AttemptError as error:
            return error.is_timeout and self._last_response_time < start_time
        return False

    def take_connection(self, timeout_s: float) -> http.client.HTTPSConnection:
        """Returns a connection for `send_request`, or raises AttemptError."""
        return self._take_idle_connection() or self._open_connection(timeout_s)

    def send_request(
        self, connection: http.client.HTTPSConnection, request: Request, response_timeout_s: float
    ) -> tuple[int, Any]:
        """Returns the HTTP status and the decoded body, or raises AttemptError.

        The body of a write's error gets `proxied` if a proxy has terminated TLS.
        """
        headers = dict(self._headers)
        if request.request_id is not None:
            headers["Idempotency-Key"] = request.request_id
        if request.is_streamed:
            headers["Connection"] = "close"
        self._busy_connections.add(connection)
        is_reusable = False
        try:
            self._trust.check_server(connection.sock)
            connection.sock.settimeout(response_timeout_s)
            channel_binding = connection.sock.get_channel_binding()
            connection.request(request.method, request.target, request.body, headers)
            response = connection.getresponse()
            body = _read_body(request, response)
            _check_request_id(request, response.status, body)
            if request.request_id and response.status != 200 and _is_proxied(response, body, channel_binding):
                body["proxied"] = True
            self._last_response_time = time.monotonic()
            self.member_id = int(response.getheader("Clustermap-Member", 0)) or None
            self.leader_id = int(response.getheader("Clustermap-Leader", 0)) or None
            is_reusable = connection.sock is not None
            return response.status, body
        except DeniedKeyError as error:
            raise AttemptError(error, may_be_sent=False) from error
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise AttemptError(error, may_be_sent=True) from error
        finally:
            self._busy_connections.remove(connection)
            if is_reusable:
                self._idle_connections.append(connection)
            else:
                connection.close()

    def _open_connection(self, timeout_s: float) -> http.client.HTTPSConnection:
        context = self._trust.get_context()
        connection = http.client.HTTPSConnection(self._host, self._port, context=context)
        try:
            with self._connector.open_socket(timeout_s) as tcp_socket:
                start_time = time.monotonic()
                connection.sock = context.wrap_socket(tcp_socket, server_hostname=self._host)
                self._handshake_duration_s = time.monotonic() - start_time
        except OSError as error:
            raise AttemptError(error, may_be_sent=False) from error
        return connection

    def _take_idle_connection(self) -> http.client.HTTPSConnection | None:
        while True:
            try:
                connection = self._idle_connections.pop()
            except IndexError:
                return None
            if not _is_closed_by_peer(connection):
                return connection
            connection.close()
