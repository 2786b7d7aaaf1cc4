"""Tells a stream how its asyncio transport ends.

A transport closes its socket later, in a callback that looks the same after a success, a failure and an abort.
The task that closes it may not be the one that has failed, and asyncio itself closes it when the server half-closes.
So only `write_eof` ends its stream, or under TLS, which has none, the program's `close`.
"""

from __future__ import annotations

import functools
import importlib
import inspect
import sys
from collections.abc import Callable
from typing import Any

from ._stream import State, Stream, current_failure

TRANSPORT = "shufflefair.transport"  # the key of `get_extra_info` that gives a watched transport, also from above TLS
STREAM = "shufflefair.stream"  # and the one that gives its stream
NO_EOF = (
    "it was reset, since its transport was closed before it was ended: "
    "call write_eof() on each writer that is whole, or confirm_received() once all answers are in"
)


def watch_loops() -> None:
    if "asyncio" in sys.modules:  # A program that has no use for it need not import it.
        _watch_sends(importlib.import_module("asyncio"))  # This waits if another thread is importing it.


def watch_transport(stream: Stream, descriptor: int) -> None:
    """Watches the transport that the running loop is about to make. Any other counts as a user that the block cannot see."""
    watch_loops()
    try:
        loop = sys.modules["asyncio"].get_running_loop()
    except (KeyError, RuntimeError):
        return

    was_handed_out = stream.sharing.handed_out

    def find() -> None:
        transport = getattr(loop, "_transports", {}).get(descriptor)
        if getattr(getattr(transport, "_sock", None), "_stream", None) is not stream:  # An older one may have had the number.
            return
        if "close" not in vars(transport):
            _watch(stream, transport)
            stream.sharing.handed_out = False  # The transport has asked for the descriptor, but writes through the socket.
        stream.sharing.handed_out |= was_handed_out

    loop.call_soon(find)


def _watch(stream: Stream, transport: Any) -> None:
    is_ended = False

    def end() -> None:
        nonlocal is_ended
        stream.reset_if_failing(current_failure())
        is_ended = True
        drop_buffer()

    def close() -> None:
        if not is_ended:
            stream.reset_if_failing(current_failure())
            stream.refuse_end(NO_EOF, unnoticed=not stream.answered)
        drop_buffer()

    def drop_buffer() -> None:
        if stream.state is State.RESET and transport.get_write_buffer_size():
            transport.abort()  # Sending those bytes would fail, and hide the job's own exception.

    def abort(error: BaseException | None) -> None:
        if stream.state is State.OPEN or transport.get_write_buffer_size():
            stream.reset("" if error else "it was reset, since its transport was aborted")

    def watch_protocol(protocol: Any) -> None:
        if above_tls := getattr(protocol, "_app_transport", None):
            stream.has_tls, protocol = True, protocol._app_protocol
            _precede(above_tls, "close", end)
        reader = getattr(protocol, "_stream_reader", None)
        if reader is None:  # No read of the socket shows TLS's closing message, so the program may have had that.
            stream.reads_ahead, stream.read_the_end = False, stream.read_the_end or stream.has_tls
        elif not stream.reads_ahead:
            _watch_reader(stream, reader)

    stream.buffers.append(transport.get_write_buffer_size)
    _precede(transport, "close", close)
    _precede(transport, "write_eof", end)
    _precede(transport, "_force_close", abort)
    _precede(transport, "set_protocol", watch_protocol)
    watch_protocol(transport.get_protocol())
    transport._extra.update({TRANSPORT: transport, STREAM: stream})
    _watch_finalizers(sys.modules["asyncio"].StreamWriter)


def _watch_reader(stream: Stream, reader: Any) -> None:
    """A transport reads the server's end as soon as that comes. What counts is whether the program's reads get so far."""
    read, at_eof = reader.read, reader.at_eof

    async def read_noting_end(n: int = -1) -> Any:
        data = await read(n)
        stream.read_the_end |= n < 0 or (n > 0 and not data)
        return data

    async def read_whole(read_some: Any, *args: Any, **settings: Any) -> Any:
        try:
            return await read_some(*args, **settings)
        except EOFError:
            stream.read_the_end = True
            raise

    def at_eof_noting_end() -> bool:
        is_over: bool = at_eof()
        stream.read_the_end |= is_over
        return is_over

    stream.reads_ahead = True
    reader.read, reader.at_eof = read_noting_end, at_eof_noting_end
    reader.readuntil = functools.partial(read_whole, reader.readuntil)  # `readline` and iteration come here too.
    reader.readexactly = functools.partial(read_whole, reader.readexactly)


@functools.cache
def _watch_finalizers(writers: Any) -> None:
    """Keeps a writer's finalizer from calling `close` as the program would, and from sending TLS's closing message."""
    if usual := getattr(writers, "__del__", None):

        def finalize(writer: Any) -> None:
            transport = None if writer.is_closing() else writer.get_extra_info(TRANSPORT)
            if transport is None:
                usual(writer)
            elif not transport.is_closing() and not transport._loop.is_closed():
                transport.close()

        writers.__del__ = finalize


@functools.cache
def _watch_sends(asyncio: Any) -> None:
    """A loop's write is cancelled between two calls of the socket, or uses the bare descriptor. The socket sees neither fail."""

    def watched(send: Any, stream_of: Callable[[Any], object], *, resumable: bool) -> Any:
        _, target_name, source_name, *_ = inspect.signature(send).parameters

        @functools.wraps(send)
        async def send_whole(loop: Any, *args: Any, **settings: Any) -> Any:
            given = dict(zip((target_name, source_name), args), **settings)
            stream = stream_of(given.get(target_name))
            unsent = stream.unsent if isinstance(stream, Stream) else set()
            rest = given.get(source_name) if resumable else object()  # A file's position shows how much has left.
            unsent.add(rest)
            sent = await send(loop, *args, **settings)
            unsent.discard(rest)
            return sent

        return send_whole

    def of_socket(s: object) -> object:
        return getattr(s, "_stream", None)

    loops, selectors = asyncio.BaseEventLoop, asyncio.selector_events.BaseSelectorEventLoop
    loops.sendfile = watched(loops.sendfile, lambda transport: transport.get_extra_info(STREAM), resumable=True)
    loops.sock_sendfile = watched(loops.sock_sendfile, of_socket, resumable=True)
    selectors.sock_sendall = watched(selectors.sock_sendall, of_socket, resumable=False)


def _precede(owner: object, name: str, note: Callable[..., None]) -> None:
    """Has one object's method, if it has it, call `note` first."""
    if method := getattr(owner, name, None):

        def both(*args: Any) -> Any:
            note(*args)
            return method(*args)

        setattr(owner, name, both)
