"""Retries a request across members and classifies its outcome."""

import time
from collections.abc import Sequence
from typing import Any

from clustermap import errors
from clustermap.gateway_connection import AttemptError, Gateway, Request

# Both timeouts grow when they expire, so a hung member costs little and a slow network still works.
_INITIAL_CONNECT_TIMEOUT_S = 0.5
_INITIAL_RESPONSE_TIMEOUT_S = 3.0
# An attempt that is cut short by the deadline would turn a certain refusal into an unknown outcome.
_MIN_RESPONSE_TIMEOUT_S = 2.0
_INITIAL_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 1.0
_RETRYABLE_STATUSES = {408, 429, 502, 503, 504}
_FINAL_ERRORS_BY_CODE = {"barrier_timeout": errors.BarrierTimeoutError, "fault_rate_limited": errors.RefusedError}
_ERRORS_BY_STATUS = {404: errors.NotFoundError, 409: errors.RejectedError, 410: errors.NotFoundError}


class Failover:
    """The attempts of one request. `may_be_committed` says that an earlier attempt has an unknown outcome."""

    def __init__(self, request: Request, timeout_s: float, may_be_committed: bool) -> None:
        self._request = request
        self._deadline = time.monotonic() + timeout_s + request.wait_s
        self._may_be_committed = may_be_committed
        self._connect_timeout_s = _INITIAL_CONNECT_TIMEOUT_S
        self._response_timeout_s = _INITIAL_RESPONSE_TIMEOUT_S
        self._causes: dict[Gateway, str] = {}
        self._error_code = "unreachable"
        self._stale_responses: list[tuple[Gateway, int, Any]] = []
        self._is_retryable = may_be_committed

    def find_response(self, gateways: Sequence[Gateway]) -> tuple[Gateway, int, Any]:
        """Returns a final response: a stale one only if no member has a current one, and then the newest."""
        retry_delay_s = _INITIAL_RETRY_DELAY_S
        while True:
            for gateway in gateways:
                if response := self._send_attempt(gateway):
                    return response
                if time.monotonic() >= self._deadline:
                    break
            if self._stale_responses:
                return max(self._stale_responses, key=lambda stale: (stale[2].get("epoch", 0), stale[1] == 200))
            if not self._is_retryable or time.monotonic() + retry_delay_s >= self._deadline:
                raise self._make_error(self._error_code, self._describe_causes())
            time.sleep(retry_delay_s)
            retry_delay_s = min(2 * retry_delay_s, _MAX_RETRY_DELAY_S)
            self._connect_timeout_s = min(2 * self._connect_timeout_s, self._response_timeout_s)

    def check_response(self, status: int, body: Any) -> None:
        """Raises the RequestError for a final response other than HTTP 200."""
        if status == 200:
            return
        code = body["error"]["code"]
        if self._may_be_committed and body.get("status") != "rejected":
            raise self._make_error(code, f"an attempt has no result, and the retry failed: {body['error']['message']}")
        if body.get("status") == "refused":
            raise errors.RefusedError(body)
        raise _FINAL_ERRORS_BY_CODE.get(code, _ERRORS_BY_STATUS.get(status, errors.RefusedError))(body)

    def _send_attempt(self, gateway: Gateway) -> tuple[Gateway, int, Any] | None:
        is_write = self._request.request_id is not None
        remaining_s = max(self._deadline - time.monotonic(), _MIN_RESPONSE_TIMEOUT_S)
        response_timeout_s = min(self._response_timeout_s, remaining_s) + self._request.wait_s
        try:
            status, body = gateway.send_request(
                self._request, min(self._connect_timeout_s, remaining_s), response_timeout_s
            )
        except AttemptError as error:
            self._causes[gateway] = str(error)
            self._may_be_committed |= is_write and error.may_be_sent
            self._is_retryable |= error.may_be_sent or error.is_timeout
            if error.may_be_sent and error.is_timeout:
                self._response_timeout_s *= 2
            return None
        if is_write and status != 200 and body.get("status") not in ("refused", "rejected"):
            self._may_be_committed |= status >= 500 and status != 503
        if status in _RETRYABLE_STATUSES and body["error"]["code"] not in _FINAL_ERRORS_BY_CODE:
            self._error_code, self._causes[gateway] = body["error"]["code"], body["error"]["message"]
            self._is_retryable = True
            return None
        if isinstance(body, dict) and body.get("stale") and not is_write:
            self._stale_responses.append((gateway, status, body))
            return None
        return gateway, status, body

    def _describe_causes(self) -> str:
        addresses_by_cause: dict[str, list[str]] = {}
        for gateway, cause in self._causes.items():
            addresses_by_cause.setdefault(cause, []).append(str(gateway))
        return "; ".join(f"{cause} ({', '.join(sorted(addresses))})" for cause, addresses in addresses_by_cause.items())

    def _make_error(self, code: str, message: str) -> errors.RequestError:
        response: dict[str, Any] = {}
        if self._request.request_id is not None:
            response["status"] = "unknown" if self._may_be_committed else "refused"
            response["request_id"] = self._request.request_id
        response["error"] = {"code": code, "message": message, "retryable": True}
        return (errors.UnknownOutcomeError if self._may_be_committed else errors.UnavailableError)(response)
