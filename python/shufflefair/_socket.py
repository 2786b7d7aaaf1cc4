"""The program's socket and its files, which tell their stream how each write and close has gone."""

from __future__ import annotations

import contextlib
import functools
import io
import os
import queue
import socket
import struct
import threading
import weakref
from collections.abc import Callable, Iterator
from multiprocessing import reduction
from typing import TYPE_CHECKING, Any, ClassVar, cast

from ._asyncio import watch_loops, watch_transport
from ._stream import State, Stream, current_failure

if TYPE_CHECKING:
    from typing_extensions import Self

# Besides files whose `sendfile` can go on, these are what a stream may have left unsent.
REST_OF_SEND = "the program knows how much, and may send it later"
FAILED_SEND = "none of it has left, and the program may try again"
UNKNOWN_REST = "nobody knows how much"

BAD_ARGUMENT = (TypeError, ValueError, BufferError)  # These are raised before a byte is sent.


class Watched(socket.socket):
    """What a plain socket and one of TLS have in common."""

    _io_refs: int  # socket.socket counts its open files in this, and closes only after the last.
    _closed: bool

    def _join(self, stream: Stream, family: list[Watched], descriptor: int) -> None:
        self.descriptor = descriptor  # It outlasts `detach`.
        self.detached = False
        self.in_its_with = False
        self.is_closing = False  # Its descriptor may be gone, and its stream has yet to hear of that.
        self.files: weakref.WeakKeyDictionary[Any, FileEnd] = weakref.WeakKeyDictionary()
        self._later_files: list[Any] = []  # They outlive the socket's close. Kept here, no finalizer can close them.
        self._was_handed_out = False  # before the last call of `fileno`
        self._stream = stream
        self._family = family  # all the sockets of the stream
        family.append(self)

    def __repr__(self) -> str:
        return f"<shufflefair {type(self).__name__} fd={super().fileno()}>"  # The usual one would hand the descriptor out.

    @property
    def is_open(self) -> bool:
        return super().fileno() >= 0

    @property
    def is_open_for_its_files(self) -> bool:
        return self._closed and self.is_open

    def fileno(self) -> int:
        if self.is_open and threading.get_ident() not in self._stream.writers:
            self._was_handed_out = self._stream.sharing.handed_out
            self._stream.sharing.handed_out = True
        return super().fileno()

    def detach(self) -> int:
        if self.is_open and not self.detached:
            self.detached = True
            self._stream.sharing.handed_out = True
        return super().detach()

    def setsockopt(self, level: int, option: int, /, *value: Any) -> None:
        if (level, option) == (socket.SOL_SOCKET, socket.SO_LINGER):
            enabled, seconds = struct.unpack("ii", value[0])
            self._stream.abortive = bool(enabled) and not seconds
        else:
            super().setsockopt(level, option, *value)

    @contextlib.contextmanager
    def _writing(self, rest: object) -> Iterator[None]:
        if rest is not None:
            self._stream.answered = False
        self._stream.writers.append(threading.get_ident())
        try:
            yield
        except BaseException as error:  # A signal's handler can raise anything in the middle of a write.
            if rest is not None and not isinstance(error, BAD_ARGUMENT):
                self._stream.unsent.add(rest)
            raise
        finally:
            self._stream.writers.remove(threading.get_ident())

    def _send_some(self, send: Callable[..., int], size: int, *args: Any) -> int:
        self._stream.answered = False
        self._stream.unsent.add(REST_OF_SEND)
        try:
            sent = send(*args)
        except BaseException as error:
            if not isinstance(error, (BlockingIOError, *BAD_ARGUMENT)):
                self._stream.unsent.add(FAILED_SEND)
            raise
        self._stream.unsent.discard(FAILED_SEND)
        if sent == size:
            self._stream.unsent.discard(REST_OF_SEND)
        return sent

    def send(self, data: Any, /, *args: Any) -> int:
        return self._send_some(super().send, memoryview(data).nbytes, data, *args)

    def sendmsg(self, buffers: Any, /, *args: Any) -> int:
        buffers = list(buffers)
        return self._send_some(super().sendmsg, sum(memoryview(data).nbytes for data in buffers), buffers, *args)

    def sendall(self, data: Any, /, *args: Any) -> None:
        with self._writing(UNKNOWN_REST):
            super().sendall(data, *args)
            self._stream.unsent.difference_update((REST_OF_SEND, FAILED_SEND))

    def sendfile(self, file: Any, offset: int = 0, count: int | None = None) -> int:
        with self._writing(file):
            sent = super().sendfile(file, offset, count)
            self._stream.unsent.difference_update((file, REST_OF_SEND, FAILED_SEND))
        return sent

    def makefile(self, mode: Any = "r", *args: Any, **settings: Any) -> Any:
        with self._writing(None):  # A file of text may ask for the descriptor, to choose an encoding.
            if "w" not in mode:
                return super().makefile(mode, *args, **settings)
            end: Any = FileEnd(self, self._stream)
            file = socket.socket.makefile(end, mode, *args, **settings)
        file.seekable = end.note_wrapper
        if isinstance(file, io.RawIOBase):
            setattr(file, "tell", end.note_buffer)  # noqa: B010
        self.files[file] = end
        return file

    def _may_end(self) -> bool:
        """Resets the stream unless it is being ended in good order. Many programs end theirs whatever has happened."""
        if self.is_open or self.detached:
            self._stream.reset_if_failing(current_failure())
            self._stream.unsent.discard(REST_OF_SEND)
            self._stream.reset_if_cut_short()
        return self._stream.state is not State.RESET

    def shutdown(self, how: int, /) -> None:
        """This works also once another object has taken the descriptor over."""
        if how == socket.SHUT_RD:
            super().shutdown(how)
        elif self._may_end():
            self._stream.shut_down(self._stream.kept.shutdown if self.detached else super().shutdown, how)

    def __enter__(self) -> Self:
        self.in_its_with = True
        return self

    def __exit__(self, *exception: object) -> None:
        if self.is_open or self.detached:
            self._stream.reset_if_failing(cast("BaseException | None", exception[1]) or current_failure())
        self.close()
        if self.detached:  # This speaks for the object that has taken it over, if that has been closed.
            self._note_close()
        self.in_its_with = False

    def close(self) -> None:
        if self.is_open:
            error = current_failure()
            # If the program had closed it already, a file that only reads cuts nothing short.
            if not self._closed or self._later_files or self._stream.sharing.handed_out:
                was_idle = self._stream.undecided and self._stream.answered
                self._stream.reset_if_failing(error)
                # urllib3 closes a spare connection while it handles its pool's refusal. A job's own queue looks the same.
                self._stream.spare |= was_idle and not self._stream.undecided and isinstance(error, queue.Full)
            self._later_files = list(self.files)
            self.is_closing = True
            try:
                super().close()  # While it has files that are open, this waits for the last of them to call it again.
                self._note_close()
            finally:
                self.is_closing = False

    def _note_close(self) -> None:
        if not any(self._stream.sharing.has_descriptor(s.descriptor) for s in self._family):
            self._stream.close()

    def leave(self) -> None:
        """The connection is over, and the socket and its files are the program's alone."""
        self._later_files = []
        self._family.remove(self)


class Socket(Watched):
    _by_descriptor: ClassVar[weakref.WeakValueDictionary[int, Socket]] = weakref.WeakValueDictionary()

    def __init__(self, stream: Stream, family: list[Watched]) -> None:
        super().__init__(fileno=os.dup(stream.kept.fileno()))
        self._join(stream, family, socket.socket.fileno(self))
        self._by_descriptor[self.descriptor] = self

    @classmethod
    def with_descriptor(cls, descriptor: int) -> Socket | None:
        found = cls._by_descriptor.get(descriptor)
        return found if found is not None and found.is_open else None

    def pass_to_tls(self, successor: Watched) -> None:
        """Says that the descriptor, which has just been asked for and is about to be detached, stays watched."""
        self._stream.sharing.handed_out = self._was_handed_out
        self._stream.has_tls = True
        self.detached = True
        successor._join(self._stream, self._family, self.descriptor)

    def recv(self, size: int, /, *args: Any) -> bytes:
        data = super().recv(size, *args)
        if size:
            self._stream.note_read(len(data))
        self._note_short(len(data) < size, *args)
        return data

    def _note_short(self, is_short: bool, flags: int = 0) -> None:
        self._stream.read_the_end |= is_short and bool(flags & socket.MSG_WAITALL)

    def _read_unseen(self, name: str, *args: Any, **settings: Any) -> Any:
        """Only the kernel is asked what these rarer calls have read."""
        self._stream.reads_unseen = True
        return getattr(super(), name)(*args, **settings)

    recvfrom = functools.partialmethod(_read_unseen, "recvfrom")
    recvfrom_into = functools.partialmethod(_read_unseen, "recvfrom_into")
    recvmsg = functools.partialmethod(_read_unseen, "recvmsg")
    recvmsg_into = functools.partialmethod(_read_unseen, "recvmsg_into")

    def recv_into(self, buffer: Any, nbytes: int = 0, flags: int = 0) -> int:
        count = super().recv_into(buffer, nbytes, flags)
        self._note_short(count < (nbytes or memoryview(buffer).nbytes), flags)
        if count or memoryview(buffer).nbytes:
            self._stream.note_read(count)
        return count

    def dup(self) -> Socket:
        os.fstat(socket.socket.fileno(self))  # A closed socket has no duplicate.
        copy = Socket(self._stream, self._family)
        copy.settimeout(self.gettimeout())
        return copy

    def settimeout(self, value: float | None, /) -> None:
        super().settimeout(value)
        watch_loops()

    def setblocking(self, flag: bool, /) -> None:
        super().setblocking(flag)
        if not flag:  # asyncio does this just before it makes a transport.
            watch_transport(self._stream, self.descriptor)


class FileEnd:
    """Stands in for the socket under a file of `makefile` that writes."""

    def __init__(self, s: Watched, stream: Stream) -> None:
        self.wrapped = False  # Another file is around this one, and may hold bytes that the block cannot flush.
        self.recv_into = s.recv_into
        self.fileno = s.fileno
        self._socket = s
        self._stream = stream
        self._earlier_error = current_failure()

    @property
    def _io_refs(self) -> int:
        return self._socket._io_refs

    @_io_refs.setter
    def _io_refs(self, count: int) -> None:
        self._socket._io_refs = count

    def note_wrapper(self) -> bool:
        """Answers `seekable`, which `io.TextIOWrapper` asks of the file that it is put around."""
        self.wrapped = True
        return False

    def note_buffer(self) -> int:
        """Answers `tell`, which `io.BufferedWriter` asks of the file that it is put around."""
        self.wrapped = True
        raise io.UnsupportedOperation("seek")

    def send(self, data: Any) -> int:
        try:
            return self._socket.send(data)
        except BaseException as error:
            if not isinstance(error, (BlockingIOError, *BAD_ARGUMENT)):
                self._stream.unsent.add(UNKNOWN_REST)
            raise

    def _decref_socketios(self) -> None:
        """The file calls this once it is closed, and the socket's own close speaks for any file that went before it."""
        if (error := current_failure()) is not self._earlier_error:
            self._stream.reset_if_failing(error)
        if self._socket._closed:
            self._stream.dropped |= self.wrapped
        self._socket._decref_socketios()  # type: ignore[attr-defined]


def _take_over(descriptor: Any) -> socket.socket:
    return socket.socket(fileno=descriptor.detach())


def _hand_over(s: Socket) -> tuple[Any, ...]:
    s._stream.sharing.sent_away = True
    return _take_over, (reduction.DupFd(s.fileno()),)


reduction.register(Socket, _hand_over)  # multiprocessing passes only plain sockets by itself.
