"""Retries a request across members and classifies its outcome."""

import contextlib
import functools
import http.client
import queue
import time
from typing import Any
from urllib.parse import quote

from clustermap import errors, workers
from clustermap.gateway_connection import PROBE_INTERVAL_S, AttemptError, Gateway, Request
from clustermap.member_choice import MemberChoice

# Both timeouts grow when they expire, so a hung member costs little and a slow network still works.
_INITIAL_CONNECT_TIMEOUT_S = 0.25
_INITIAL_RESPONSE_TIMEOUT_S = 3.0
# An attempt that is cut short by the deadline would turn a certain refusal into an unknown outcome.
_MIN_RESPONSE_TIMEOUT_S = 2.0
_INITIAL_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 1.0
# How long a stale response or a 410 is withheld while a slow or overloaded member may still have a better one.
_FALLBACK_DELAY_S = 3.0
_HTTP_GONE = 410
_HTTP_UNAVAILABLE = 503
_PROXIED_CAUSE = "a proxy that terminates TLS may have repeated the request, and one attempt failed"
_RETRYABLE_STATUSES = {408, 429, 502, 503, 504}
_FINAL_ERRORS_BY_CODE = {"barrier_timeout": errors.BarrierTimeoutError, "fault_rate_limited": errors.RefusedError}
_ERRORS_BY_STATUS = {404: errors.NotFoundError, 409: errors.RejectedError, 410: errors.NotFoundError}

Response = tuple[int, Any]


def _is_recorded(response: Response) -> bool:
    return response[0] == 200 or response[1].get("status") == "rejected"


def _rank_fallback(response: Response) -> tuple[bool, int, bool]:
    """A current member's 410 is preferred to a stale response, which could hide that the epochs are trimmed."""
    status, body = response
    return status == _HTTP_GONE and not body.get("stale"), body.get("epoch", 0), status == 200


class Failover:
    """The attempts of one request. `may_be_committed` says that an earlier attempt has an unknown outcome.

    `may_be_retry` says that the caller chose the request id, so another process may have sent the request before.
    The attempt at a silent member stays open while the others are tried, so a wrong suspicion changes no outcome.
    """

    def __init__(
        self, request: Request, members: MemberChoice, timeout_s: float, may_be_committed: bool, may_be_retry: bool
    ) -> None:
        self._request = request
        self._members = members
        self._is_write = request.request_id is not None
        self._deadline = time.monotonic() + timeout_s + request.wait_s
        self._may_be_committed = may_be_committed
        self._may_be_retry = may_be_retry
        self._connect_timeout_s = _INITIAL_CONNECT_TIMEOUT_S
        self._response_timeout_s = _INITIAL_RESPONSE_TIMEOUT_S
        self._causes: dict[Gateway, str] = {}
        self._error_code = "unreachable"
        self._fallback_responses: list[Response] = []
        self._slow_gateways: set[Gateway] = set()
        self._is_retryable = may_be_committed
        self._open_attempts: set[Gateway] = set()
        self._outcomes: queue.SimpleQueue[tuple[Gateway, Response | Exception]] = queue.SimpleQueue()

    def find_response(self) -> Response:
        """Returns a final response: a stale one only if no member has a current one, and then the newest."""
        response = self._try_members()
        # Only a recorded result makes the open attempts of a write irrelevant.
        while self._open_attempts and not (response and (not self._is_write or _is_recorded(response))):
            if self._fallback_responses:
                break
            response = self._receive_outcome(None) or response
        if response is None and self._fallback_responses:
            return max(self._fallback_responses, key=_rank_fallback)
        if response is None:
            raise self._make_error(self._error_code, self._describe_causes())
        if self._is_write and not self._may_be_retry and response[1].get("proxied") and not _is_recorded(response):
            return self._cancel_request(response)
        return response

    def _cancel_request(self, refusal: Response) -> Response:
        """Returns the result of an attempt that a proxy has made, or else `refusal`, which is final once cancelled."""
        request_id = self._request.request_id or ""
        request = Request("POST", f"/v1/commands/{quote(request_id, safe='')}/cancel", b"", request_id)
        with contextlib.suppress(errors.UnknownOutcomeError):
            response = Failover(request, self._members, self._deadline - time.monotonic(), True, True).find_response()
            if _is_recorded(response):
                self._may_be_committed = False
                is_cancelled = response[0] != 200 and response[1]["error"]["code"] == "cancelled"
                return refusal if is_cancelled else response
        return refusal

    def _try_members(self) -> Response | None:
        gateways = self._members.order_gateways(self._is_write)
        retry_delay_s = _INITIAL_RETRY_DELAY_S
        while True:
            for gateway in gateways:
                if response := self._run_attempt(gateway):
                    return response
                self._members.avoid_gateway(gateway)
                if time.monotonic() >= self._deadline:
                    break
            if self._fallback_responses:
                self._deadline = min(self._deadline, time.monotonic() + _FALLBACK_DELAY_S)
                gateways = [item for item in gateways if item in self._slow_gateways | self._open_attempts]
                if not gateways:
                    return None
            if not (self._is_retryable or self._open_attempts) or time.monotonic() + retry_delay_s >= self._deadline:
                return None
            time.sleep(retry_delay_s)
            retry_delay_s = min(2 * retry_delay_s, _MAX_RETRY_DELAY_S)
            self._connect_timeout_s = min(2 * self._connect_timeout_s, self._response_timeout_s)

    def check_response(self, status: int, body: Any) -> None:
        """Raises the RequestError for a final response other than HTTP 200."""
        if status == 200:
            return
        code = body["error"]["code"]
        if self._may_be_committed and body.get("status") != "rejected":
            cause = _PROXIED_CAUSE if body.get("proxied") else "an attempt has no result, and the retry failed"
            raise self._make_error(code, f"{cause}: {body['error']['message']}")
        if body.get("status") == "refused":
            # Only this client knows whether every attempt with the request id is refused or cancelled.
            raise errors.RefusedError(body | {"final": not self._may_be_retry})
        raise _FINAL_ERRORS_BY_CODE.get(code, _ERRORS_BY_STATUS.get(status, errors.RefusedError))(body)

    def _run_attempt(self, gateway: Gateway) -> Response | None:
        """Returns None once the attempt has failed, or `gateway` is silent."""
        is_repeated = gateway in self._open_attempts
        was_leader = gateway.leader_id is not None and gateway.leader_id == gateway.member_id
        if not is_repeated:
            self._slow_gateways.discard(gateway)
            self._start_attempt(gateway)
        while gateway in self._open_attempts:
            if response := self._receive_outcome(PROBE_INTERVAL_S):
                return response
            may_leave = gateway in self._open_attempts and len(self._members.gateways) > 1
            # The leader's gateway names no leader once its own replica is silent.
            is_silent = may_leave and (gateway.is_silent() or (was_leader and gateway.leader_id is None))
            if is_silent and (is_repeated or self._members.take_retry_token()):
                self._causes[gateway] = "timeout waiting for the response"
                break
        return None

    def _start_attempt(self, gateway: Gateway) -> None:
        remaining_s = max(self._deadline - time.monotonic(), _MIN_RESPONSE_TIMEOUT_S)
        response_timeout_s = min(self._response_timeout_s, remaining_s) + self._request.wait_s

        def send_request(connection: http.client.HTTPSConnection) -> None:
            try:
                self._outcomes.put((gateway, gateway.send_request(connection, self._request, response_timeout_s)))
            except Exception as error:
                self._outcomes.put((gateway, error))

        try:
            connection = gateway.take_connection(min(self._connect_timeout_s, remaining_s))
        except AttemptError as error:
            self._record_failure(gateway, error)
            return
        try:
            workers.start_task(functools.partial(send_request, connection))
        except BlockingIOError as error:
            connection.close()
            self._record_failure(gateway, AttemptError(error, may_be_sent=False))
            return
        self._open_attempts.add(gateway)

    def _record_failure(self, gateway: Gateway, error: AttemptError) -> None:
        self._causes[gateway] = str(error)
        self._may_be_committed |= self._is_write and error.may_be_sent
        self._is_retryable |= error.may_be_sent or error.is_timeout
        if error.is_timeout:
            self._slow_gateways.add(gateway)
        if error.may_be_sent and error.is_timeout:
            self._response_timeout_s *= 2

    def _receive_outcome(self, timeout_s: float | None) -> Response | None:
        """Waits for the end of any open attempt, and returns its response if that is final."""
        try:
            gateway, outcome = self._outcomes.get(timeout=timeout_s)
        except queue.Empty:
            return None
        self._open_attempts.remove(gateway)
        if isinstance(outcome, AttemptError):
            self._record_failure(gateway, outcome)
            return None
        if isinstance(outcome, Exception):
            raise outcome
        status, body = outcome
        if self._is_write and status != 200 and body.get("status") not in ("refused", "rejected"):
            self._may_be_committed |= status >= 500 and status != _HTTP_UNAVAILABLE
        if self._is_write and not _is_recorded(outcome):
            # A proxy may have sent the request more than once, and the response describes only one of those attempts.
            self._may_be_committed |= body.get("proxied", False)
        if status in _RETRYABLE_STATUSES and body["error"]["code"] not in _FINAL_ERRORS_BY_CODE:
            self._error_code, self._causes[gateway] = body["error"]["code"], body["error"]["message"]
            self._is_retryable = True
            if status != _HTTP_UNAVAILABLE:
                self._slow_gateways.add(gateway)
            return None
        # Members trim independently, and one that has installed a snapshot lacks the earlier epochs.
        if isinstance(body, dict) and (body.get("stale") or status == _HTTP_GONE) and not self._is_write:
            self._fallback_responses.append(outcome)
            return None
        self._members.record_response(gateway)
        return outcome

    def _describe_causes(self) -> str:
        addresses_by_cause: dict[str, list[str]] = {}
        for gateway, cause in self._causes.items():
            addresses_by_cause.setdefault(cause, []).append(str(gateway))
        return "; ".join(f"{cause} ({', '.join(sorted(addresses))})" for cause, addresses in addresses_by_cause.items())

    def _make_error(self, code: str, message: str) -> errors.RequestError:
        response: dict[str, Any] = {}
        is_unknown = self._may_be_committed or self._may_be_retry
        if self._request.request_id is not None:
            response["status"] = "unknown" if is_unknown else "refused"
            response["request_id"] = self._request.request_id
            response["final"] = not is_unknown
        response["error"] = {"code": code, "message": message, "retryable": True}
        return (errors.UnknownOutcomeError if is_unknown else errors.UnavailableError)(response)
