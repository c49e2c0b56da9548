"""A cluster with the reference map, and timed requests on a keep-alive connection."""

import contextlib
import http.client
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from harness import BINARY_DIRECTORY, Cluster, Member, Response


class TimedConnection:
    def __init__(self, member: Member, token: str) -> None:
        context = member.cluster.tls_context
        self.connection = http.client.HTTPSConnection("127.0.0.1", member.https_port, context=context)
        self.headers = {"Authorization": f"Bearer {token}"}
        self.last_duration_ms = 0.0

    def send_request(self, target: str, body: str | None = None) -> Response:
        """Sends a GET, or a POST if there is a `body`."""
        start_time = time.perf_counter()
        self.connection.request("GET" if body is None else "POST", target, body, self.headers)
        response = self.connection.getresponse()
        response_body = response.read()
        self.last_duration_ms = (time.perf_counter() - start_time) * 1000
        return Response(response.status, response_body, response.headers)


def run_valid_load(cluster: Cluster, *arguments: object) -> None:
    """Loads the reference map if it is absent, then sends valid commands. Connects no fleet."""
    command = [BINARY_DIRECTORY / "clustermap-sim", "--config", cluster.client_config_file, "--load-only", *arguments]
    command += ["--daemons", 4000, "--clients", 60_000, "--malformed-percent", 0, "--poison-percent", 0]
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"clustermap-sim failed:\n{result.stdout}{result.stderr}")


@contextlib.contextmanager
def start_loaded_cluster(map_scale: int, worker_count: int | None = None) -> Iterator[Cluster]:
    settings = {"gateway": {"worker_count": worker_count}} if worker_count else {}
    with tempfile.TemporaryDirectory() as directory:
        with Cluster(Path(directory), "clustermapd-faults", settings=settings) as cluster:
            cluster.start()
            run_valid_load(cluster, "--map-scale", map_scale, "--duration", 6)
            yield cluster
