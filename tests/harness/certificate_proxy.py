"""A TLS proxy that lets a real member appear with a certificate that it would refuse to load."""

import asyncio
import contextlib
import ssl
import threading
from collections.abc import Iterator
from pathlib import Path


@contextlib.contextmanager
def run_certificate_proxy(
    port: int, identity_file: Path, ca_file: Path, target_port: int, target_contexts: dict[str, ssl.SSLContext]
) -> Iterator[None]:
    """Accepts on `port` with `identity_file`, and forwards with the context for the client's certificate name."""

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()

    async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            name = dict(field for (field,) in writer.get_extra_info("peercert")["subject"])["commonName"]
            streams = await asyncio.open_connection("127.0.0.1", target_port, ssl=target_contexts[name])
            await asyncio.gather(copy_bytes(reader, streams[1]), copy_bytes(streams[0], writer))

    async def serve_connections() -> None:
        server = await asyncio.start_server(forward_connection, "127.0.0.1", port, ssl=context)
        await asyncio.to_thread(is_done.wait)
        server.close()

    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=ca_file)
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_cert_chain(identity_file)
    is_done = threading.Event()
    thread = threading.Thread(target=lambda: asyncio.run(serve_connections()))
    thread.start()
    try:
        yield
    finally:
        is_done.set()
        thread.join()
