"""HTTP and TLS: ordinary clients work, and oversized, slow and malformed requests get an error."""

import contextlib
import email.utils
import http.client
import json
import re
import socket
import ssl
import subprocess
import time

import pytest

from harness import wait_until

COMMAND = b'{"type": "blocklist.add", "address": "192.0.2.1"}'
MAX_BODY_BYTES = 1 << 20
MAX_CONNECTIONS = 16


@pytest.fixture(scope="module")
def member(open_cluster):
    settings = {"gateway": {"request_timeout_ms": 3000, "max_connections": MAX_CONNECTIONS}}
    with open_cluster(member_count=3, settings=settings) as cluster:
        yield cluster.members[0]


def connect_tcp(member):
    return socket.create_connection(("127.0.0.1", member.https_port), timeout=60)


def connect_tls(member):
    return member.cluster.tls_context.wrap_socket(connect_tcp(member), server_hostname="127.0.0.1")


def read_response(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, json.loads(response.read().decode())


def read_error(connection):
    status, body = read_response(connection)
    return status, body["error"]["code"]


def make_header(member, request_line, *header_lines):
    authorization = f"authorization: bearer  {member.cluster.admin_token}".encode()
    return b"\r\n".join([request_line + b" HTTP/1.1", authorization, *header_lines, b"", b""])


@pytest.mark.parametrize(
    "options",
    [
        [],
        ["--header", "Expect: 100-continue", "--expect100-timeout", "100"],
        ["--header", "Transfer-Encoding: chunked"],
        ["--http1.0"],
        ["--http2"],
        ["--tls-max", "1.2"],
    ],
)
def test_curl_sends_a_command(member, options):
    command = ["curl", "--silent", "--show-error", "--noproxy", "*", "--cacert", member.cluster.ca_file, *options]
    command += ["--header", f"Authorization: Bearer {member.cluster.admin_token}", "--data", COMMAND]
    output = subprocess.check_output([*command, f"https://127.0.0.1:{member.https_port}/v1/commands/"])
    assert json.loads(output)["status"] == "applied"


def test_plain_http_gets_an_explanation(member):
    with connect_tcp(member) as connection:
        connection.sendall(b"GET /v1/status HTTP/1.1\r\n\r\n")
        assert read_error(connection) == (400, "tls_required")


def test_pipelined_requests_are_answered_in_order(member):
    command = make_header(member, b"POST /v1/commands", b"Content-Length: %d" % len(COMMAND)) + COMMAND
    with connect_tls(member) as connection:
        connection.sendall(2 * command + make_header(member, b"HEAD /livez", b"Connection: close"))
        responses = connection.makefile("rb").read().split(b"HTTP/1.1 200 OK")[1:]
    assert [b"applied" in response for response in responses] == [True, True, False]
    assert responses[2].endswith(b"\r\n\r\n")


def test_the_body_limit_is_exact(member):
    assert member.send_command(COMMAND.ljust(MAX_BODY_BYTES)).status == 200
    for size in (MAX_BODY_BYTES + 1, 16 * MAX_BODY_BYTES):
        response = member.send_command(COMMAND.ljust(size), request_id="large")
        assert (response.status, response.json["status"], response.json["request_id"]) == (413, "refused", "large")


def test_a_deeply_nested_body_is_refused_without_a_fault(member):
    response = member.send_command(b"[" * MAX_BODY_BYTES)
    assert response.status == 422 and "nested" in response.json["error"]["message"]
    assert member.get("/v1/faults").json["items"] == []


@pytest.mark.parametrize(
    "header_line, body, expected",
    [
        (b"Transfer-Encoding: chunked", 300 * (b"1000\r\n" + b" " * 4096 + b"\r\n"), (413, "body_too_large")),
        (b"Transfer-Encoding: chunked", b"1;" + b"x" * 100_000, (400, "malformed_request")),
        (b"Content-Length: -1", b"", (400, "malformed_request")),
        (b"Padding: " + b"x" * 100_000, b"", (431, "header_too_large")),
        (b"\r\n".join([b"Padding: x"] * 10_000), b"", (431, "header_too_large")),
        (b"Idempotency-Key: \xff\xfe", b"", (400, "invalid_request_id")),
        (b"Content-Length: 0", b"", (400, "malformed_json")),
        (b"Content-Length: 100", b"{", (408, "request_timeout")),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_a_bad_request_gets_an_error_that_names_the_cause(member, header_line, body, expected):
    with connect_tls(member) as connection:
        connection.sendall(make_header(member, b"POST /v1/commands", header_line) + body)
        assert read_error(connection) == expected


@pytest.mark.parametrize(
    "header_lines",
    [
        [b"Transfer-Encoding: gzip"],
        [b"Transfer-Encoding: identity"],
        [b"Transfer-Encoding:"],
        [b"Transfer-Encoding: gzip, chunked"],
        [b"Transfer-Encoding: chunked, gzip"],
        [b"Transfer-Encoding: gzip", b"Transfer-Encoding: chunked"],
        [b"Transfer-Encoding: gzip", b"Content-Length: 0"],
        [b"Transfer-Encoding: chunked", b"Content-Length: 0"],
        [b"Content-Length: 0", b"Content-Length: 40"],
    ],
    ids=repr,
)
def test_a_body_of_ambiguous_length_never_runs_as_a_request(member, header_lines):
    body = make_header(member, b"GET /livez", b"Connection: close")
    with connect_tls(member) as connection:
        connection.sendall(make_header(member, b"POST /v1/commands", *header_lines) + body)
        output = connection.makefile("rb").read()
    assert output.startswith(b"HTTP/1.1 400 ") and output.count(b"Content-Length:") == 1
    assert b"malformed_request" in output and b"Connection: close" in output


def test_the_header_limit_covers_fields_that_arrive_one_by_one(member):
    with connect_tls(member) as connection:
        connection.sendall(b"GET /livez HTTP/1.1\r\nP")
        for _ in range(1000):
            connection.sendall(b"adding: " + b"x" * 200 + b"\r\nP")
        connection.sendall(b"adding: x\r\n\r\n")
        assert read_error(connection) == (431, "header_too_large")


def test_stalled_handshakes_and_headers_time_out_but_an_idle_connection_does_not(member):
    with connect_tls(member) as idle, connect_tcp(member) as silent, connect_tls(member) as slow:
        slow.sendall(b"GET /liv")
        assert read_error(slow) == (408, "request_timeout")
        assert silent.recv(1) == b""
        idle.sendall(make_header(member, b"GET /livez"))
        assert read_response(idle) == (200, {"live": True})


@pytest.mark.parametrize("text", [b"\xff\xc3", b"%ff%00%22", b"%"])
def test_invalid_text_never_breaks_a_response(member, text):
    prefixes = [b"/", b"/v1/pools/", b"/v1/pools?", b"/v1/commands/", b"/v1/epochs/", b"/v1/faults/", b"/v1/status?"]
    requests = [make_header(member, b"GET " + prefix + text) for prefix in prefixes]
    for target in (b"/v1/commands", b"/v1/members"):
        body = b'{"%s": "%s"}' % (text, text)
        requests.append(make_header(member, b"POST " + target, b"Content-Length: %d" % len(body)) + body)
    with connect_tls(member) as connection:
        for request in requests:
            connection.sendall(request)
            assert read_error(connection)[0] in (400, 404, 422), request


def test_excess_connections_are_closed_and_exclude_nobody(member):
    with contextlib.ExitStack() as stack:
        established = stack.enter_context(connect_tls(member))
        established.sendall(make_header(member, b"GET /v1/flags"))
        assert read_response(established)[0] == 200
        unused = [stack.enter_context(connect_tls(member)) for _ in range(2 * MAX_CONNECTIONS)]
        for _ in range(400):
            stack.enter_context(connect_tcp(member))
        assert member.send_command(COMMAND).status == 200
        assert read_error(unused[0]) == (503, "too_many_connections")
        established.sendall(make_header(member, b"GET /v1/flags"))
        assert read_response(established)[0] == 200


def test_a_new_certificate_is_used_without_a_restart(member):
    with connect_tls(member) as old_connection:
        member.cluster.run_program(
            "certificate", "issue", "--dir", member.cluster.directory, "--node", "member-1", "--days", "3"
        )
        wait_until(lambda: "certificate_expiring" in str(member.get_status()["health"]), "the expiry warning")
        with connect_tls(member) as new_connection:
            assert new_connection.getpeercert() != old_connection.getpeercert()
        old_connection.sendall(make_header(member, b"GET /v1/status"))
        assert read_response(old_connection)[1]["restart_counts"]["gateway"] == 0


def test_every_response_names_its_member_and_the_leader(member):
    def get_member_ids(target):
        headers = member.get(target).headers
        return int(headers["Clustermap-Member"]), int(headers["Clustermap-Leader"])

    for target in ("/v1/status", "/livez", "/no-such-route"):
        wait_until(
            lambda: get_member_ids(target) == (member.id, member.cluster.wait_for_leader().id),
            f"the ids in the headers of {target}",
        )


def send_and_read_to_end(member, request):
    """Raises ssl.SSLError unless the response ends with close_notify."""
    context = ssl.create_default_context(cafile=member.cluster.ca_file)
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    tcp_socket = connect_tcp(member)
    with context.wrap_socket(tcp_socket, server_hostname="127.0.0.1", suppress_ragged_eofs=False) as connection:
        connection.sendall(request)
        return b"".join(iter(lambda: connection.recv(1 << 16), b""))


@pytest.mark.parametrize(
    "header_line, body, expected_status",
    [
        (b"Content-Length: 2000000", b" " * 100_000, 413),
        (b"Content-Length: 2000000", b" " * 2_000_000, 413),
        (b"Content-Length: -1", b"", 400),
        (b"Padding: " + b"x" * 100_000, b"", 431),
        (b"Content-Length: 100", b"{", 408),
    ],
    ids=lambda value: repr(value)[:30],
)
def test_a_refusal_ends_with_close_notify(member, header_line, body, expected_status):
    output = send_and_read_to_end(member, make_header(member, b"POST /v1/commands", header_line) + body)
    assert output.startswith(b"HTTP/1.1 %d " % expected_status)


def test_the_idle_timeout_after_a_refusal_ends_with_close_notify(create_cluster):
    member = create_cluster(member_count=1, settings={"gateway": {"idle_timeout_ms": 1000}}).members[0]
    assert send_and_read_to_end(member, b"GET /v1/pools HTTP/1.1\r\n\r\n").startswith(b"HTTP/1.1 401 ")


@pytest.mark.parametrize("request_line", [b"GET /livez", b"GET /unknown", b"GET /v1/backup", b"malformed"])
def test_every_response_has_the_date(member, request_line):
    start_time = int(time.time())
    output = send_and_read_to_end(member, make_header(member, request_line, b"Connection: close"))
    date = re.search(rb"\r\nDate: (\w{3}, \d\d \w{3} \d{4} \d\d:\d\d:\d\d GMT)\r\n", output)[1].decode()
    assert start_time - 1 <= email.utils.parsedate_to_datetime(date).timestamp() <= time.time()


@pytest.mark.parametrize(
    "target, expected_text",
    [(b"https://localhost:1/v1/pools?limit=1", b'"items"'), (b"HTTP://localhost/livez", b'"live"'),
     (b"https://localhost", b"<html"), (b"https://localhost?next=/livez", b"<html")],
)
def test_an_absolute_target_names_the_same_route_as_its_path(member, target, expected_text):
    output = send_and_read_to_end(member, make_header(member, b"GET " + target, b"Connection: close"))
    assert output.startswith(b"HTTP/1.1 200 ") and expected_text in output


def test_options_passes_the_default_health_check_of_haproxy(member):
    output = send_and_read_to_end(member, b"OPTIONS / HTTP/1.0\r\n\r\n")
    assert output.startswith(b"HTTP/1.1 200 ") and b"\r\nAllow: GET\r\n" in output
    assert b"\r\nAllow: POST, GET\r\n" in send_and_read_to_end(member, b"OPTIONS /v1/commands HTTP/1.0\r\n\r\n")
    assert send_and_read_to_end(member, b"OPTIONS /unknown HTTP/1.0\r\n\r\n").startswith(b"HTTP/1.1 404 ")


def test_options_reports_readiness(create_cluster):
    first_member, *other_members = create_cluster(member_count=3).members

    def get_status_code():
        return int(send_and_read_to_end(first_member, b"OPTIONS /readyz HTTP/1.0\r\n\r\n").split()[1])

    wait_until(lambda: get_status_code() == 200, "readiness")
    for other_member in other_members:
        other_member.kill()
    wait_until(lambda: get_status_code() == 503, "the loss of quorum")
