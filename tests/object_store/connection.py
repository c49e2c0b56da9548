"""The store's TLS connections."""

import contextlib
import json
import socket
import ssl
import tempfile

from harness.relay_connection import expand_label


@contextlib.contextmanager
def open_tls_context(certificate_file=None):
    """Yields the context of one connection, which is a server's with `certificate_file`, and a function that returns
    its channel binding after the handshake. The ssl module has no exporter, so that function reads the key log."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if certificate_file else ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificate_file:
        context.load_cert_chain(certificate_file)
        context.num_tickets = 0

    def get_channel_binding():
        secret = next(line.split()[2] for line in key_log if line.startswith("EXPORTER_SECRET"))
        return expand_label(expand_label(bytes.fromhex(secret), b"EXPORTER-Channel-Binding"), b"exporter")

    with tempfile.NamedTemporaryFile("r") as key_log:
        context.keylog_filename = key_log.name
        try:
            yield context, get_channel_binding
        finally:
            context.keylog_filename = None


class Connection(contextlib.ExitStack):
    """A TLS connection to the daemon at `port`, before the hello. Raises OSError."""

    def __init__(self, port, timeout_s=60):
        super().__init__()
        with open_tls_context() as (context, get_channel_binding):
            with socket.create_connection(("127.0.0.1", port), timeout_s) as plain_socket:
                plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._socket = self.enter_context(context.wrap_socket(plain_socket))
            self.channel_binding = get_channel_binding()
        self._input = self.enter_context(self._socket.makefile("rb"))

    def send_request(self, **fields):
        """Returns the response, or {} if the daemon has closed the connection."""
        self._socket.sendall(json.dumps(fields).encode() + b"\n")
        return json.loads(self._input.readline() or "{}")

    def send_hello(self, proof):
        return self.send_request(type="hello", proof=list(proof))
