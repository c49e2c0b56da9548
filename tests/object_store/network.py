"""The data network of the store: one proxy for each daemon, which can hold, answer or alter its requests.

A proxy ends each TLS connection and opens another, which has another channel binding. It therefore signs both proofs
again, with the private keys that it finds in the cluster's directory.
"""

import asyncio
import contextlib
import json
import socket
import subprocess
import threading

from clustermap.subscriber import load_private_key
from harness.identity_proofs import PUBLIC_KEY_BYTES, SIGNATURE_BYTES, sign_statement
from harness.relay_connection import get_public_key
from object_store.connection import open_tls_context

MAX_LINE_BYTES = 1 << 24


class DataNetwork:
    """The rules take each request after the hello. A peer's has `sender_id`, and the proxy adds `receiver_id`."""

    def __init__(self, cluster):
        self.reset_rules()
        self.held_count = 0
        self._cluster = cluster
        self._private_keys = {}  # By public key.
        self._certificate_file = cluster.directory / "proxy.crt"
        command = ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", "/CN=proxy", "-keyout", "-"]
        self._certificate_file.write_bytes(subprocess.run(command, check=True, capture_output=True).stdout)
        self._loop = asyncio.new_event_loop()
        self._listeners = []
        self._tasks = set()
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        asyncio.run_coroutine_threadsafe(self._close_proxies(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    def reset_rules(self):
        """Held requests are then delivered, although their senders have given up."""
        self.is_held = lambda request: False
        self.is_acknowledged_and_dropped = lambda request: False
        self.alter_response = lambda request, response: None
        self.hello_delay_s = 0
        self.replace_daemon_proof = lambda proof, channel_binding: proof

    def isolate_daemons(self, daemon_ids):
        """Clients still reach both sides."""
        self.is_held = lambda request: (
            "sender_id" in request and (request["sender_id"] in daemon_ids) != (request["receiver_id"] in daemon_ids)
        )

    def add_proxy(self, daemon_id, public_port, daemon_port):
        listener = socket.create_server(("127.0.0.1", public_port))
        listener.setblocking(False)
        self._listeners.append(listener)
        self._loop.call_soon_threadsafe(self._start_task, self._accept_connections(listener, daemon_id, daemon_port))

    def _start_task(self, coroutine):
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)

    async def _accept_connections(self, listener, daemon_id, daemon_port):
        while True:
            caller_socket, _ = await self._loop.sock_accept(listener)
            self._start_task(self._forward_connection(caller_socket, daemon_id, daemon_port))

    async def _forward_connection(self, caller_socket, daemon_id, daemon_port):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.ExitStack() as stack:
            # The transport closes its duplicate.
            stack.enter_context(caller_socket).setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with open_tls_context(self._certificate_file) as (context, get_channel_binding):
                reader = asyncio.StreamReader(MAX_LINE_BYTES)
                transport, _ = await self._loop.connect_accepted_socket(
                    lambda: asyncio.StreamReaderProtocol(reader), caller_socket.dup(), ssl=context
                )
                stack.callback(transport.abort)
                caller_binding = get_channel_binding()
            hello = json.loads(await reader.readuntil())
            # A caller that has given up by now costs no second handshake, so a backlog drains.
            with open_tls_context() as (context, get_channel_binding):
                daemon = await asyncio.open_connection("127.0.0.1", daemon_port, limit=MAX_LINE_BYTES, ssl=context)
                stack.callback(daemon[1].transport.abort)
                daemon_binding = get_channel_binding()
            await asyncio.sleep(self.hello_delay_s)
            hello["proof"] = list(self._sign_proof(bytes(hello["proof"]), daemon_binding))
            response = await _call_daemon(*daemon, json.dumps(hello).encode() + b"\n")
            if "result" in response:
                proof = self._sign_proof(bytes(response["result"]["proof"]), caller_binding)
                response["result"]["proof"] = list(self.replace_daemon_proof(proof, caller_binding))
            while True:
                transport.write(json.dumps(response).encode() + b"\n")
                response = await self._forward_request(await reader.readuntil(), daemon_id, daemon)

    async def _forward_request(self, line, daemon_id, daemon):
        request = json.loads(line) | {"receiver_id": daemon_id}
        if self.is_acknowledged_and_dropped(request):
            return {"result": 0}
        self.held_count += self.is_held(request)
        while self.is_held(request):
            await asyncio.sleep(0.2)
        response = await _call_daemon(*daemon, line)
        self.alter_response(request, response)
        return response

    def _sign_proof(self, proof, channel_binding):
        statement = proof[:-SIGNATURE_BYTES]
        public_key = statement[-PUBLIC_KEY_BYTES:]
        if public_key not in self._private_keys:
            for key_file in self._cluster.directory.glob("*.pem"):
                with contextlib.suppress(ValueError):  # A certificate, or a file that is being written.
                    private_key = load_private_key(key_file)
                    self._private_keys[get_public_key(private_key)] = private_key
        return sign_statement(self._private_keys[public_key], self._cluster.cluster_id, channel_binding, statement)

    async def _close_proxies(self):
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.gather(*self._tasks, return_exceptions=True)
            await asyncio.sleep(0)
        for listener in self._listeners:
            listener.close()


async def _call_daemon(reader, writer, line):
    writer.write(line)
    return json.loads(await reader.readuntil())
