"""A background stream of valid commands."""

import http.client
import itertools
import json
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from harness.cluster import Cluster, Member

ANSWER_TIMEOUT_S = 120


class CommandSender:
    """Sends commands on one persistent connection, and moves to the next member after an error or a 5xx status."""

    def __init__(self, cluster: Cluster, member_index: int, token: str) -> None:
        self._cluster = cluster
        self._token = token
        self._members = itertools.islice(itertools.cycle(cluster.members), member_index, None)
        self._connection = self._create_connection()

    def __enter__(self) -> "CommandSender":
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._connection.close()

    def resolve_command(self, command: Any) -> Any:
        """Returns the final answer."""
        headers = {"Authorization": f"Bearer {self._token}", "Idempotency-Key": os.urandom(8).hex()}
        deadline = time.monotonic() + ANSWER_TIMEOUT_S
        while time.monotonic() < deadline:
            try:
                self._connection.request("POST", "/v1/commands", json.dumps(command).encode(), headers)
                response = self._connection.getresponse()
                if response.status < 500:
                    return json.load(response)
            except (OSError, http.client.HTTPException):
                pass
            self._connection.close()
            self._connection = self._create_connection()
            time.sleep(0.01)
        raise TimeoutError(f"no final answer within {ANSWER_TIMEOUT_S} s for {command}")

    def _create_connection(self) -> http.client.HTTPSConnection:
        port = next(self._members).https_port
        return http.client.HTTPSConnection("127.0.0.1", port, context=self._cluster.tls_context, timeout=30)


@dataclass
class Sample:
    instance_id: str
    answer: Any
    latency_s: float  # From the scheduled send time.


class BackgroundLoad:
    """Within a `with` block, fences `rate` new instances of one client per second, through all members."""

    def __init__(self, cluster: Cluster, rate: float, connection_count: int = 10) -> None:
        self.samples: list[Sample] = []
        self._cluster = cluster
        self._rate = rate
        self._connection_count = connection_count
        self._client_name = f"load-{os.urandom(4).hex()}"
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(connection_count)

    def __enter__(self) -> "BackgroundLoad":
        self._start_time = time.monotonic()
        self._futures = [self._executor.submit(self._send_commands, index) for index in range(self._connection_count)]
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._stop_event.set()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def get_failures(self) -> list[Any]:
        return [sample.answer for sample in self.samples if sample.answer["status"] != "applied"]

    def check_writes(self, member: Member) -> None:
        """Asserts that `member` holds exactly the entries whose commands were acknowledged."""
        expected = {sample.instance_id for sample in self.samples if sample.answer["status"] == "applied"}
        entries = list_items(member, "/v1/blocklist")
        assert expected and expected == {item["instance_id"] for item in entries if item["client"] == self._client_name}

    def _send_commands(self, first_index: int) -> None:
        with CommandSender(self._cluster, first_index, self._cluster.admin_token) as sender:
            for index in itertools.count(first_index, self._connection_count):
                scheduled_time = self._start_time + index / self._rate
                if self._stop_event.wait(scheduled_time - time.monotonic()):
                    return
                command = {"type": "blocklist.add", "client": self._client_name, "instance_id": str(index)}
                answer = sender.resolve_command(command)
                self.samples.append(Sample(str(index), answer, time.monotonic() - scheduled_time))


def list_items(member: Member, path: str) -> list[Any]:
    """Returns the items of every page of a list."""
    page = member.get(f"{path}?limit=1000").json
    items: list[Any] = page["items"]
    while page["next_cursor"] is not None:
        page = member.get(f"{path}?limit=1000&cursor={page['next_cursor']}").json
        items += page["items"]
    return items
