"""The data network of the store: one TCP proxy for each daemon, which can hold, answer or alter its requests."""

import asyncio
import contextlib
import json
import threading

MAX_LINE_BYTES = 1 << 24


class DataNetwork:
    """The three functions take the request; a peer's has `sender_id`, and the proxy adds `receiver_id`."""

    def __init__(self):
        self.reset_rules()
        self.held_count = 0
        self._loop = asyncio.new_event_loop()
        self._servers = []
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

    def isolate_daemons(self, daemon_ids):
        """Clients still reach both sides."""
        self.is_held = lambda request: (
            "sender_id" in request and (request["sender_id"] in daemon_ids) != (request["receiver_id"] in daemon_ids)
        )

    def add_proxy(self, daemon_id, public_port, daemon_port):
        def accept_connection(reader, writer):
            task = self._loop.create_task(self._forward_calls(daemon_id, daemon_port, reader, writer))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

        server = asyncio.start_server(accept_connection, "127.0.0.1", public_port, limit=MAX_LINE_BYTES)
        self._servers.append(asyncio.run_coroutine_threadsafe(server, self._loop).result())

    async def _forward_calls(self, daemon_id, daemon_port, reader, writer):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
            daemon_reader, daemon_writer = await asyncio.open_connection("127.0.0.1", daemon_port, limit=MAX_LINE_BYTES)
            with contextlib.closing(daemon_writer):
                while True:
                    line = await reader.readuntil()
                    request = json.loads(line) | {"receiver_id": daemon_id}
                    response = {"result": 0}
                    if not self.is_acknowledged_and_dropped(request):
                        self.held_count += self.is_held(request)
                        while self.is_held(request):
                            await asyncio.sleep(0.2)
                        daemon_writer.write(line)
                        response = json.loads(await daemon_reader.readuntil())
                        self.alter_response(request, response)
                    writer.write(json.dumps(response).encode() + b"\n")

    async def _close_proxies(self):
        for server in self._servers:
            server.close()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
