"""Untyped requests to a cluster. `Client` adds a typed method for each route."""

import copy
import json
import os
import re
from collections.abc import Mapping, Sequence
from typing import Any, Self
from urllib.parse import quote, unquote, urlencode

from clustermap.config import ClientConfig, FilePath, load_config, load_token, parse_address
from clustermap.errors import ConfigError, RefusedError, RequestError, UnknownOutcomeError
from clustermap.failover import Failover
from clustermap.gateway_connection import Gateway, Request
from clustermap.member_choice import MemberChoice
from clustermap.trust import Trust

DEFAULT_TIMEOUT_S = 15.0
_MAX_RECORD_PAGE_SIZE = 10_000
MAX_HISTORY_PAGE_SIZE = 1_000
_SMALL_PAGE_PATHS = {"/v1/commands", "/v1/epochs", "/v1/faults", "/v1/pgs"}
_RESULT_PATH_PREFIX = "/v1/commands/"

Parameters = Mapping[str, object]


def generate_request_id() -> str:
    return os.urandom(16).hex()


def validate_request_id(request_id: str) -> str:
    if not re.fullmatch(r"[ -~]{1,128}", request_id) or request_id != request_id.strip():
        raise ValueError(f"request id {request_id!r} must be 1 to 128 printable ASCII characters, without outer spaces")
    return request_id


def quote_segment(value: object) -> str:
    return quote(str(value), safe="")


class Transport:
    """Connects to the cluster of `config_file` (client.toml; by default $CLUSTERMAP_CONFIG). Thread-safe.

    Without `token`, `config.load_token` supplies it. `members` (peer addresses) replaces those of the file. A request
    is retried for `timeout_s`. With `linearizable` or `min_epoch`, a read fails instead of returning older data.
    A child of fork() opens its own connections.
    """

    def __init__(
        self,
        config_file: FilePath | ClientConfig | None = None,
        *,
        token: str | None = None,
        token_file: FilePath | None = None,
        members: Sequence[str] | None = None,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        linearizable: bool = False,
        min_epoch: int | None = None,
    ) -> None:
        self.config = config_file if isinstance(config_file, ClientConfig) else load_config(config_file)
        self.timeout_s = timeout_s
        self.linearizable = linearizable
        self.min_epoch = min_epoch
        token = (load_token(self.config, token_file) if token is None else token).strip()
        if not re.fullmatch(r"[ -~]+", token):
            raise ConfigError("the token must be one nonempty line of printable ASCII characters")
        self._token = token
        self._trust = Trust(self.config)
        self._addresses = [parse_address(member) for member in members] if members else self.config.members
        self._connect_process()
        self._unresolved_request_ids: set[str] = set()
        self._unsent_request_ids: set[str] = set()

    def _connect_process(self) -> None:
        """Creates the connection pools and locks of this process. Those of a parent process must not be used."""
        gateways = [Gateway(address, self._trust, self._token, self.config.cluster_id) for address in self._addresses]
        self._members = MemberChoice(gateways)
        self._process_id = os.getpid()

    def copy_for_members(self, members: Sequence[str]) -> Self:
        """Returns a client with the same token and settings, and its own connections to `members` (peer addresses)."""
        client = copy.copy(self)
        client._addresses = [parse_address(member) for member in members]
        client._connect_process()
        return client

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        for gateway in self._members.gateways:
            gateway.close()

    def reserve_request_id(self) -> str:
        """Returns a new request id, whose first write is known to have no earlier attempt."""
        request_id = generate_request_id()
        self._unsent_request_ids.add(request_id)
        return request_id

    def send_request(self, request: Request, may_be_committed: bool = False, may_be_retry: bool = False) -> Any:
        """Returns the decoded body, or raises a RequestError."""
        if self._process_id != os.getpid():
            # Closing a descriptor sends no TLS alert, so the parent's connections stay usable.
            inherited_gateways = self._members.gateways
            self._connect_process()
            for gateway in inherited_gateways:
                gateway.close()
        failover = Failover(request, self._members, self.timeout_s, may_be_committed, may_be_retry)
        status, body = failover.find_response()
        failover.check_response(status, body)
        return body

    def send_write(self, method: str, path: str, body: object = None, request_id: str | None = None) -> Any:
        """Every attempt has the same request id and the same bytes, so the write takes effect at most once."""
        may_be_retry = request_id is not None and request_id not in self._unsent_request_ids
        request_id = generate_request_id() if request_id is None else validate_request_id(request_id)
        self._unsent_request_ids.discard(request_id)
        request = Request(method, path, b"" if body is None else encode_body(body), request_id)
        was_unresolved = request_id in self._unresolved_request_ids
        self._unresolved_request_ids.add(request_id)
        try:
            result = self.send_request(request, was_unresolved, may_be_retry)
        except RequestError as error:
            if not isinstance(error, UnknownOutcomeError):
                self._unresolved_request_ids.discard(request_id)
            raise
        self._unresolved_request_ids.discard(request_id)
        return result

    def make_read_target(self, path: str, parameters: Parameters | None = None) -> str:
        """Adds the client's consistency parameters, and omits the parameters whose value is None."""
        consistency = "linearizable" if self.linearizable else None
        defaults: Parameters = {"consistency": consistency, "min_epoch": self.min_epoch}
        query = urlencode(
            {
                name: json.dumps(value) if isinstance(value, bool) else value
                for name, value in {**defaults, **(parameters or {})}.items()
                if value is not None
            },
            doseq=True,
            quote_via=quote,
        )
        return f"{path}?{query}" if query else path

    def read_json(self, path: str, parameters: Parameters | None = None, wait_s: float = 0) -> Any:
        """Omits the parameters whose value is None, and repeats one for each element of a list."""
        if path.endswith("/"):  # A member ignores that slash, so the request would reach the route of the list.
            raise RefusedError({"error": {"code": "invalid_argument", "message": f"the name after {path} is empty"}})
        queried_id = unquote(path.removeprefix(_RESULT_PATH_PREFIX)) if path.startswith(_RESULT_PATH_PREFIX) else None
        target = self.make_read_target(path, parameters)
        return self.send_request(Request("GET", target, wait_s=wait_s, queried_request_id=queried_id))

    def read_bytes(self, path: str) -> bytes:
        return bytes(self.send_request(Request("GET", path, expects_json=False)))

    def read_list(self, path: str, parameters: Parameters | None = None, limit: int | None = None) -> Any:
        """Joins pages up to `limit` items. `epoch` and `hash` are the first page's; later pages may be newer."""
        max_page_size = MAX_HISTORY_PAGE_SIZE if path in _SMALL_PAGE_PATHS else _MAX_RECORD_PAGE_SIZE

        def read_page(cursor: str | None, item_count: int) -> Any:
            page_size = max_page_size if limit is None else min(limit - item_count, max_page_size)
            return self.read_json(path, {**(parameters or {}), "cursor": cursor, "limit": page_size})

        result = read_page(None, 0)
        while result["next_cursor"] is not None and (limit is None or len(result["items"]) < limit):
            page = read_page(result["next_cursor"], len(result["items"]))
            if page["next_cursor"] == result["next_cursor"]:  # The cursor of /v1/epochs is never null.
                break
            result["items"] += page["items"]
            result["stale"] |= page["stale"]
            result["next_cursor"] = page["next_cursor"]
        return result


def encode_body(body: object) -> bytes:
    return json.dumps(body, separators=(",", ":"), allow_nan=False).encode()
