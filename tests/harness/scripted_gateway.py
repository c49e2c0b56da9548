"""An HTTPS server with a member's certificate and scripted responses."""

import contextlib
import http.server
import json
import ssl
import threading


@contextlib.contextmanager
def serve_responses(cluster, respond):
    """Yields a peer address. `respond(request_id, body)` returns (status, document), or None to disconnect.

    A third element has the response's headers.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if response := respond(self.headers["Idempotency-Key"], body):
                self.send_response(response[0])
                for name, value in dict(*response[2:]).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(json.dumps(response[1]).encode())

        do_GET = do_POST

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.members[0].directory / "identity.pem")
    port = cluster.ports.allocate_ports(2)
    with http.server.HTTPServer(("127.0.0.1", port + 1), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.05,)).start()
        try:
            yield f"127.0.0.1:{port}"
        finally:
            server.shutdown()
