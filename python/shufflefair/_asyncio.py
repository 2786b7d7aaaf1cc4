"""Tells a stream how its asyncio transport ends.

A transport closes its socket later, in a callback that looks the same after a success, a failure and an abort.
"""

from __future__ import annotations

import functools
import inspect
import sys
from collections.abc import Callable
from typing import Any

from ._stream import State, Stream

TRANSPORT = "shufflefair.transport"  # the key of `get_extra_info` that gives a watched transport, also from above TLS
STREAM = "shufflefair.stream"  # and the one that gives its stream


def watch_transport(stream: Stream, descriptor: int) -> None:
    """Watches the transport that the running loop is about to make. Any other counts as a user that the block cannot see."""
    try:
        asyncio = sys.modules["asyncio"]  # A program that has no use for it need not import it.
        _watch_sendfile(asyncio.BaseEventLoop)
        loop = asyncio.get_running_loop()
    except (KeyError, RuntimeError):
        return

    def find() -> None:
        transport = getattr(loop, "_transports", {}).get(descriptor)
        if transport is not None and stream.has_descriptor(descriptor) and "close" not in vars(transport):
            _watch(stream, transport)

    loop.call_soon(find)


def _watch(stream: Stream, transport: Any) -> None:
    def end() -> None:
        # A writer's finalizer closes it too, perhaps after its task has failed. So only the block's success ends the stream.
        if stream.state is State.OPEN:
            stream.reset_if_failing(sys.exc_info()[1])
            stream.hold()
        if stream.state is State.RESET and transport.get_write_buffer_size():
            transport.abort()  # Sending those bytes would fail, and hide the job's own exception.

    def abort(error: BaseException | None) -> None:
        if stream.state is State.OPEN or transport.get_write_buffer_size():
            stream.reset("" if error else "it was reset, since its transport was aborted")

    def watch_tls(protocol: object) -> None:
        _precede(protocol, "_start_shutdown", end)  # It sends TLS's closing message.

    stream.handed_out -= 1  # The transport has asked for the descriptor, and writes through the socket.
    stream.buffers.append(transport.get_write_buffer_size)
    _precede(transport, "close", end)
    _precede(transport, "write_eof", end)
    _precede(transport, "_force_close", abort)
    _precede(transport, "set_protocol", watch_tls)
    watch_tls(transport.get_protocol())
    transport._extra.update({TRANSPORT: transport, STREAM: stream})
    _watch_finalizers(sys.modules["asyncio"].StreamWriter)


@functools.cache
def _watch_finalizers(writers: Any) -> None:
    """Has a writer that is dropped close the transport under its TLS. TLS's closing message would be a clean end."""
    if usual := getattr(writers, "__del__", None):

        def finalize(writer: Any) -> None:
            transport = None if writer.is_closing() else writer.get_extra_info(TRANSPORT)
            if transport is None:
                usual(writer)
            elif not transport.is_closing() and not transport._loop.is_closed():
                stream = transport.get_extra_info(STREAM)
                stream.dropped = stream.state is State.OPEN
                transport.close()

        writers.__del__ = finalize


@functools.cache
def _watch_sendfile(loops: Any) -> None:
    """A loop sends a file through the bare descriptor, so the socket would not see that fail."""

    def watched(send: Any, stream_of: Callable[[Any], object]) -> Any:
        @functools.wraps(send)
        async def sendfile(*args: Any, **settings: Any) -> Any:
            _, target, file, *_ = inspect.signature(send).bind(*args, **settings).args
            stream = stream_of(target)
            unsent = stream.unsent if isinstance(stream, Stream) else set()
            unsent.add(file)
            sent = await send(*args, **settings)
            unsent.discard(file)
            return sent

        return sendfile

    loops.sendfile = watched(loops.sendfile, lambda transport: transport.get_extra_info(STREAM))
    loops.sock_sendfile = watched(loops.sock_sendfile, lambda s: getattr(s, "_stream", None))


def _precede(owner: object, name: str, note: Callable[..., None]) -> None:
    """Has one object's method, if it has it, call `note` first."""
    if method := getattr(owner, name, None):

        def both(*args: Any) -> Any:
            note(*args)
            return method(*args)

        setattr(owner, name, both)
