"""One HTTPS request, without failover or retry."""

import http.client
import json
import ssl
from dataclasses import dataclass
from functools import cached_property
from typing import Any


@dataclass
class Response:
    status: int
    body: bytes
    headers: http.client.HTTPMessage

    @cached_property
    def json(self) -> Any:
        return json.loads(self.body)


def send_request(
    context: ssl.SSLContext, port: int, method: str, target: str, body: Any, headers: dict[str, str], timeout_s: float
) -> Response:
    """Sends `body` unchanged if it is bytes or None, and otherwise as JSON. Raises OSError if no response arrives."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
    connection = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=timeout_s)
    try:
        connection.request(method, target, body, headers)
        response = connection.getresponse()
        return Response(response.status, response.read(), response.headers)
    except http.client.HTTPException as error:
        raise ConnectionError(f"incomplete response from port {port}") from error
    finally:
        connection.close()
