"""A block's sockets, and how they end.

A server must never take part of a stream for the whole. So every socket is set to be reset when it is closed, which
holds also if the process is killed, and the block keeps a second descriptor of it. Only the block ends it cleanly, once
the program has shown that it has sent everything.
"""

from __future__ import annotations

import contextlib
import functools
import glob
import os
import select
import socket
import struct
import sys
import threading
import time
import weakref
from collections.abc import Callable
from multiprocessing import reduction
from typing import Any

from ._agent import ANSWER_TIMEOUT, Agent, Answer, Deadline, Error
from ._wrappers import caller, current_exceptions, in_a_finalizer, intercept, stand_in

RESET = struct.pack("ii", 1, 0)  # The values of SO_LINGER.
CLEAN = struct.pack("ii", 0, 0)

# Of Linux's struct tcp_info: the state, the milliseconds since data was last sent and received, and the bytes received.
TCP_INFO = struct.Struct("B43xI4xI72xQ")
CLOSE_WAIT = 8

# A socket's end waits this long for another thread's write, which may have sent everything and be about to return.
WRITE_PATIENCE = 1.0

# These ask for a socket's descriptor, and neither copy it nor pass it to the program. Looking for copies takes a pass over
# all of the process's descriptors, which is too much for each of an event loop's thousands of sockets.
MAKE_NO_COPIES = (__name__, "asyncio.selector_events", "asyncio.unix_events")


def _in_a_task_of_asyncio() -> bool:
    asyncio = sys.modules.get("asyncio")
    try:
        return asyncio is not None and asyncio.current_task() is not None
    except RuntimeError:  # No loop is running.
        return False


def _a_writing_file_is_closing() -> bool:
    return bool(getattr(caller("socket", "SocketIO"), "_writing", False))


def _was_closed_by_the_program(file: Any) -> bool:
    try:
        return file.closed and not getattr(file, "_finalizing", False)
    except ValueError:  # It has been detached from its buffer.
        return False


def _holds(process: int, inode: int) -> bool | None:
    """Gives None if the descriptors are hidden, as are those of another user's process or of one that is not dumpable."""
    try:
        for descriptor in os.listdir(f"/proc/{process}/fd"):
            with contextlib.suppress(FileNotFoundError):  # It has been closed since.
                if os.readlink(f"/proc/{process}/fd/{descriptor}") == f"socket:[{inode}]":
                    return True
    except OSError:
        return False if _has_ended(process) else None
    return False


def _status(process: int) -> list[bytes]:
    """Gives the fields of /proc/PID/stat that follow the name, or none."""
    with contextlib.suppress(OSError), open(f"/proc/{process}/stat", "rb") as file:
        return file.read().rpartition(b") ")[2].split()
    return []


def _has_ended(process: int) -> bool:
    if status := _status(process):
        return status[0] in (b"Z", b"X")
    try:
        os.kill(process, 0)  # /proc may hide it altogether.
    except OSError as error:
        return isinstance(error, ProcessLookupError)
    return False


def _has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    except AttributeError:  # This system cannot tell.
        pass
    return True


def _children(process: int | str) -> list[int]:
    children: list[int] = []
    for path in glob.glob(f"/proc/{process}/task/*/children"):
        with contextlib.suppress(OSError), open(path) as file:  # A thread or a child may end at any time.
            children += map(int, file.read().split())
    return children


class _Elders:
    """The children that this process has now. Neither they nor their descendants can inherit a socket that is made later."""

    def __init__(self) -> None:
        self._children = set(_children("self")) if _has_children() else set()
        self._tick = time.clock_gettime(time.CLOCK_BOOTTIME) * os.sysconf("SC_CLK_TCK") if self._children else 0

    def __contains__(self, child: int) -> bool:
        started = _status(child)[19:20] if child in self._children else []
        return bool(started) and int(started[0]) <= self._tick  # A later child may have been given the same number.


def _a_descendant_holds(inode: int, elders: _Elders | None) -> bool:
    """Reports whether a child of this process, or a child of that, has a descriptor of a socket.

    One whose descriptors are hidden may have, unless it is one of the elders or descends from one.
    """
    if not _has_children():
        return False
    if not os.path.exists("/proc/thread-self/children"):
        return True
    for child in _children("self"):
        family = [child]
        for process in family:  # It grows by the children of each.
            holds = _holds(process, inode)
            if holds or holds is None and (elders is None or child not in elders):
                return True
            family += _children(process)
    return False


def _disconnect(descriptor: int) -> None:
    """Resets a socket, and wakes the threads that wait in it. A close does neither while one of them holds it open.

    Where this fails, the reset comes when the socket's last user lets go of it, or when the coflow is cancelled.
    """
    if sys.platform == "linux":
        with contextlib.suppress(ImportError, OSError, AttributeError):
            import ctypes

            nowhere = bytes(16)  # an address of the family AF_UNSPEC, which Python's own `connect` refuses
            ctypes.CDLL(None).connect(descriptor, nowhere, len(nowhere))


class _Socket(socket.socket):
    """The program's descriptor. It tells its connection under what circumstances it is closed."""

    def __init__(self, *args: Any, **settings: Any) -> None:
        super().__init__(*args, **settings)
        self.connection: Connection | None = None  # It stays None in a copy that dup() makes.
        self.files: weakref.WeakSet[Any] = weakref.WeakSet()
        self._whole = False
        self._ending = False  # asyncio will end the stream once it has sent what it holds.
        self._abortive = False  # The program has asked for a reset.
        self._asynchronous = False
        self._duplicated = False
        self._exposed = False  # The program has asked for the descriptor, and so may have made a file of it.
        self._secure: Callable[[], Any] = lambda: None  # It gives the TLS socket that has taken this one over.
        self._cut_short = False  # The program has tried to send more than it has sent.
        self._half_sent: set[Any] = set()  # the files whose last `sendfile` has failed
        self._file_dropped = False  # The program has closed the socket, and then let go of a file without closing it.
        self._writes: list[None] = []  # one for each `sendall` or `sendfile` that has not returned
        self._asyncios_sendfile: Any = None  # the future of the last one
        self._copy_of: _Socket | None = None
        self._transport: Callable[[], Any] | None = None  # It gives asyncio's transport, once that has been looked for.
        self._handling = current_exceptions()  # A retry connects while an earlier exception is being handled.
        self._handling_at_makefile = self._handling

    @property
    def _original(self) -> _Socket:
        """The socket that `connect` returned, which keeps track of its copies' writes too."""
        return self._copy_of or self

    def makefile(self, *args: Any, **settings: Any) -> Any:
        file = self._original._watch_makefile(self, super().makefile, *args, **settings)
        if file.writable():
            self.files.add(file)
            binary = getattr(file, "buffer", file)
            # `io` calls this when it finalizes the file, or one that the program has put around it.
            getattr(binary, "raw", binary)._dealloc_warn = self._note_dropped_file
        return file

    def _decref_socketios(self) -> None:
        """A file of `makefile` calls this once it is closed, whether by the program or by its finalizer."""
        if _a_writing_file_is_closing():
            closed = [file for file in self.files if _was_closed_by_the_program(file)]
            self.files.difference_update(closed)
            if not closed or in_a_finalizer():
                self._note_dropped_file()
        self._original._watch_files_close(self, super()._decref_socketios)

    def _note_dropped_file(self, _: object = None) -> None:
        self._file_dropped = self._closed

    def fileno(self) -> int:
        frame = sys._getframe(1)
        self._exposed = self._exposed or frame.f_globals.get("__name__") not in MAKE_NO_COPIES
        if frame.f_code.co_name == "_sock_sendfile_native_impl":  # asyncio's `sendfile` writes to the bare descriptor.
            self._original._asyncios_sendfile = frame.f_locals.get("fut")
        elif frame.f_code.co_name == "__init__" and frame.f_globals.get("__name__") == "asyncio.selector_events":
            self._watch_transport()  # A task may fail before its first write.
        return super().fileno()

    def dup(self) -> Any:
        self._duplicated = True
        copy = super().dup()
        copy._copy_of = self._original
        return copy

    def sendall(self, *args: Any) -> None:
        self._original._watch_sendall(self, super().sendall, *args)

    def sendfile(self, *args: Any, **settings: Any) -> int:
        return self._original._watch_sendfile(self, super().sendfile, *args, **settings)

    def send(self, data: Any, *args: Any) -> int:
        original = self._original
        if not self._is_asyncios_write():
            return original._watch_send(self, super().send, data, *args)
        self._watch_asyncios_ends()
        original._cut_short = True  # asyncio keeps what the kernel does not take, and offers it again later.
        sent = super().send(data, *args)
        original._cut_short = sent < memoryview(data).nbytes
        return sent

    def sendmsg(self, buffers: Any, *args: Any) -> int:
        if not self._is_asyncios_write():
            return super().sendmsg(buffers, *args)
        buffers = list(buffers)
        self._watch_asyncios_ends()
        transport = self._transport()
        held = transport.get_write_buffer_size() if transport else 0  # It offers only so many of its buffers at a time.
        self._original._cut_short = True
        sent = super().sendmsg(buffers, *args)
        self._original._cut_short = sent < max(held, sum(memoryview(data).nbytes for data in buffers))
        return sent

    def _is_asyncios_write(self) -> bool:
        """Only `send` and `sendmsg` may ask, since this looks at their caller."""
        return self._asynchronous or sys._getframe(2).f_globals.get("__name__") == "asyncio.selector_events"

    def setblocking(self, flag: bool) -> None:
        super().setblocking(flag)
        self._asynchronous = not flag and _in_a_task_of_asyncio()
        self._transport = None

    def detach(self) -> int:
        secure = caller("ssl", "SSLSocket")
        if secure is not None and self.fileno() >= 0 and secure.fileno() == self.fileno():
            self._secure = weakref.ref(secure)
            original = self._original
            writes = {"send": original._watch_send, "sendall": original._watch_sendall, "sendfile": original._watch_sendfile}
            files = {"makefile": original._watch_makefile, "_decref_socketios": original._watch_files_close}
            stand_in(secure, {**writes, **files, "unwrap": self._end_tls, "shutdown": self._end_tls, "close": self._close_tls})
        self._exposed = True
        return super().detach()

    # A signal's handler can raise anything in the middle of a write. A bad argument raises before a byte is sent.

    def _watch_send(self, _: object, send: Callable[..., int], *args: Any, **settings: Any) -> int:
        try:
            return send(*args, **settings)
        except BaseException as error:  # A program can try again, but nobody knows how much of a file's write was sent.
            if isinstance(error, (socket.timeout, TimeoutError)) or not isinstance(error, (OSError, TypeError)):
                self._cut_short = self._cut_short or caller("socket", "SocketIO") is not None
            raise

    def _watch_sendall(self, _: object, send: Callable[..., None], *args: Any, **settings: Any) -> None:
        self._writes.append(None)
        try:
            send(*args, **settings)
        except BaseException as error:  # Nobody knows how much of it was sent.
            self._cut_short = self._cut_short or not isinstance(error, (TypeError, BufferError))
            raise
        finally:
            self._writes.pop()

    def _watch_sendfile(self, _: object, send: Callable[..., int], file: Any, *args: Any, **settings: Any) -> int:
        self._writes.append(None)
        try:
            sent = send(file, *args, **settings)
        except BaseException as error:  # The file's position says from where the program can go on.
            if isinstance(error, OSError) or not isinstance(error, (ValueError, TypeError)):
                self._half_sent.add(file)
            raise
        finally:
            self._writes.pop()
        if self._half_sent:
            self._half_sent.discard(file)
        return sent

    def _watch_makefile(self, _: object, make: Callable[..., Any], *args: Any, **settings: Any) -> Any:
        file = make(*args, **settings)
        if file.writable():
            self._handling_at_makefile = current_exceptions()
        return file

    def _watch_files_close(self, _: object, release: Callable[[], None]) -> None:
        """A file that an exception closes has not been written to its end."""
        error = self._exception()
        if id(error) not in self._handling_at_makefile and _a_writing_file_is_closing() and self._is_cut_short_by(error):
            self._cut_short = True
        release()

    def _close_tls(self, secure: socket.socket, close: Callable[[], None]) -> None:
        if secure.fileno() >= 0 and self._is_cut_short_by(self._exception()):
            self.connection.reset_socket()
        close()

    def _close_tls_at_once(self) -> None:
        """`close` would wait for its files, and after `detach` OpenSSL would go on using the descriptor's number."""
        if (secure := self._secure()) is not None:
            secure._real_close()

    def _end_tls(self, secure: socket.socket, end: Callable[..., Any], how: int | None = None) -> Any:
        """Stands in for `unwrap` and `shutdown` of the TLS socket that has taken this one over."""
        original = self._original
        if how != socket.SHUT_RD and secure.fileno() >= 0 and (self._reset_if_failing() or original.reset_if_cut_short()):
            self._close_tls_at_once()
            return secure
        result = end() if how is None else end(how)
        original._whole = original._whole or how != socket.SHUT_RD
        return result

    def _watch_asyncios_ends(self) -> None:
        """The end of the stream, or TLS's closing message, may be sent long after the task has asked for it."""
        if self._transport is None:
            self._watch_transport()
        transport = self._transport()
        protocol = transport and transport.get_protocol()  # This changes when a connection turns to TLS.
        if hasattr(protocol, "_start_shutdown") and "_start_shutdown" not in vars(protocol):
            intercept(protocol, "_start_shutdown", functools.partial(self._end_asyncios_tls, self._transport))

    def _watch_transport(self) -> None:
        found = caller("asyncio", "Transport")
        self._transport = weakref.ref(found) if found else lambda: None
        if hasattr(found, "__dict__"):
            intercept(found, "write_eof", self._end_asyncios_stream)
            intercept(found, "close", self._close_asyncios_stream)
            if hasattr(found, "_force_close"):
                intercept(found, "_force_close", self._abort_asyncios_stream)

    def _close_asyncios_stream(self, transport: Any, close: Callable[[], None]) -> None:
        if self._copy_of is None and not transport.is_closing() and not self._ending and self._is_failing():
            transport.abort()
            self.connection.reset_socket()
        else:
            close()

    def _abort_asyncios_stream(self, transport: Any, abort: Callable[..., None], error: BaseException | None) -> None:
        """`abort()` comes here, and so does an error that asyncio cannot get over."""
        cut = self.connection is not None and not (transport.is_closing() or self._ending or self._whole)
        abort(error)
        if cut:  # A server that has spoken and hung up may only have greeted, and still be reading.
            if error is None:
                self.connection.why_reset = self.connection.why_reset or "it was reset, since its transport was aborted"
            self.connection.reset_socket()

    def _end_asyncios_stream(self, transport: Any, end: Callable[[], None]) -> None:
        if not transport.is_closing() and not self._ending and self._is_failing():
            transport.abort()
            self._original.connection.reset_socket()
        else:
            self._ending = True
            end()

    def _end_asyncios_tls(self, get_transport: Callable[[], Any], _: object, end: Callable[[], None]) -> None:
        transport = get_transport()
        if transport is None or transport.is_closing():
            end()
        elif self._is_failing():
            transport.abort()
            self._original.connection.reset_socket()
        elif in_a_finalizer():  # Nothing shows whether the task has failed, so only the block may end the stream.
            transport.close()
        else:
            self._ending = True
            end()

    def setsockopt(self, level: int, option: int, *value: Any) -> None:
        if (level, option) == (socket.SOL_SOCKET, socket.SO_LINGER):
            enabled, seconds = struct.unpack("ii", value[0])
            self._abortive = bool(enabled) and not seconds
        else:
            super().setsockopt(level, option, *value)

    def shutdown(self, how: int) -> None:
        # Many programs call this on their way out, whatever has happened.
        original = self._original
        if how != socket.SHUT_RD and (self.fileno() >= 0 and self._reset_if_failing() or original.reset_if_cut_short()):
            self.close_at_once()
        else:
            super().shutdown(how)
            original._whole = original._whole or how != socket.SHUT_RD

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self._reset_for(error)
        self._asynchronous = False
        self.close()

    def close(self) -> None:
        self._reset_for(self._exception())
        was_open = self.fileno() >= 0
        super().close()  # While it has files that are open, this waits for the last of them to call it again.
        if not was_open or self.fileno() >= 0 or self.connection is None:
            return
        self._duplicated = self._duplicated or (self._exposed and self.connection.has_copy())
        if self._abortive:
            self.connection.reset_socket()
        elif self._whole:
            self.connection.close_cleanly()
        elif self.reset_if_cut_short() or self._file_dropped or (self._asynchronous and not _in_a_task_of_asyncio()):
            return  # Nothing shows whether a job has failed in a file's finalizer, or in the callback in which asyncio closes a socket.
        # Another descriptor may go on writing, and nothing shows whether that will fail. Asking the children is slow, so it comes last.
        elif not self._duplicated and not self.connection.is_inherited():
            self.connection.close_cleanly()

    def _exception(self) -> BaseException | None:
        return next((error for key, error in current_exceptions().items() if key not in self._handling), None)

    def _is_failing(self) -> bool:
        """Reports whether a new exception is cutting the stream short. A copy asks that for its original."""
        return self._original._is_cut_short_by(self._exception())

    def _reset_if_failing(self) -> bool:
        if failing := self._is_failing():
            self._original.connection.reset_socket()
        return failing

    def _reset_for(self, error: BaseException | None) -> None:
        """Resets the socket if an exception has cut its stream short. Closing a copy ends nothing, so it resets nothing."""
        if self.fileno() >= 0 and self._is_cut_short_by(error):
            self.connection.reset_socket()

    def _is_cut_short_by(self, error: BaseException | None) -> bool:
        """Reports whether an exception has cut the stream short, and if so notes that as the reason for its reset."""
        if error is None or self._whole or self.connection is None:
            return False
        self.connection.why_reset = f"it was reset, since it was ended while {type(error).__name__} was being raised or handled"
        return True

    def reset_if_cut_short(self) -> bool:
        if self._whole or self.connection is None or not self._has_sent_a_part():
            return False
        self.connection.why_reset = self.connection.why_reset or "it was reset, since its last write was cut short"
        self._close_tls_at_once()
        self.connection.reset_socket()
        return True

    def _has_sent_a_part(self) -> bool:
        until = time.monotonic() + WRITE_PATIENCE
        while self._writes and time.monotonic() < until:
            time.sleep(0.001)
        sendfile = self._asyncios_sendfile
        if sendfile is not None and (not sendfile.done() or sendfile.cancelled()):
            return True
        return bool(self._writes or self._cut_short or self._half_sent)

    def close_at_once(self) -> None:
        """Closes the descriptor even if it has files that are open. Using them then fails."""
        descriptor = super().detach()
        if descriptor >= 0:
            os.close(descriptor)


def _take_over(descriptor: Any) -> socket.socket:
    return socket.socket(fileno=descriptor.detach())


def _hand_over(s: _Socket) -> tuple[Any, ...]:
    s._duplicated = True
    return _take_over, (reduction.DupFd(s.fileno()),)


reduction.register(_Socket, _hand_over)  # multiprocessing passes only plain sockets by itself.


class Connection:
    """A socket through a tunnel of its own, and the events with which the agent tells how it ends."""

    def __init__(self, agent: Agent, request: dict[str, Any]) -> None:
        self._target = f"{request['host']}:{request['port']}"
        self._owner = os.getpid()
        self._lock = threading.RLock()  # The garbage collector may close a file at any point.
        self._found_files: list[tuple[socket.socket | None, Any]] = []
        self.why_reset = ""
        self.withheld = False
        """The program has closed the socket without showing that it had sent everything."""
        with contextlib.ExitStack() as undo:
            self._events: Answer = agent.open("/v1/tunnel", request)
            undo.callback(self._events.close)
            entrance = self._events.next()
            self._elders = _Elders()
            self._kept = socket.socket(socket.AF_INET6 if ":" in entrance["host"] else socket.AF_INET)
            undo.callback(self._kept.close)
            self._kept.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET)
            self._kept.settimeout(ANSWER_TIMEOUT)
            try:
                self._kept.connect((entrance["host"], entrance["port"]))
            except (ConnectionResetError, BrokenPipeError):
                raise  # It was made, and may have reached the server, so it must not be repeated.
            except OSError as error:
                raise Error("no_agent", f"the agent's port for {self._target} is gone ({error})") from error
            # Until it has accepted, the agent could not tell whose a closed socket was.
            ip, port = self._kept.getsockname()[:2]
            try:
                self._events.next(own=f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}")
            except Error as error:
                if error.code == "no_agent":  # The same goes for this one.
                    raise ConnectionResetError(f"the connection to {self._target} broke: {error}") from error
                raise
            self._descriptor = os.dup(self._kept.fileno())
            self._identity = os.fstat(self._descriptor)
            self.socket = _Socket(fileno=self._descriptor)
            self.socket.connection = self
            undo.pop_all()

    def close_cleanly(self) -> None:
        """Ends a socket that the program has closed. With an answer unread it breaks, as in TCP."""
        if os.getpid() != self._owner:
            return
        with self._lock, contextlib.suppress(OSError), contextlib.closing(self._kept):
            self._kept.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, CLEAN)

    def reset_socket(self) -> None:
        """A forked process only closes its own descriptors."""
        with self._lock:
            if os.getpid() == self._owner and self._kept.fileno() >= 0:
                _disconnect(self._kept.fileno())
            self._kept.close()
            self.socket.close_at_once()

    def reset(self) -> None:
        self.reset_socket()
        self._events.close()

    def is_inherited(self) -> bool:
        elders = None if self.socket._exposed else self._elders  # A program that has the descriptor can send it to any process.
        return os.getpid() == self._owner and _a_descendant_holds(self.inode, elders)

    def has_copy(self) -> bool:
        """Reports whether this process has a descriptor of the socket besides the block's. In doubt it may have."""
        try:
            descriptors = set(map(int, os.listdir("/proc/self/fd" if sys.platform == "linux" else "/dev/fd")))
        except OSError:
            return True
        for descriptor in descriptors - {self._kept.fileno()}:
            with contextlib.suppress(OSError):  # It has been closed since.
                if os.path.samestat(os.fstat(descriptor), self._identity):
                    return True
        return False

    @property
    def inode(self) -> int:
        return self._identity.st_ino

    def may_have_unknown_files(self) -> bool:
        """Reports whether a file may write to it through its descriptor, another file, a duplicate or an object that took it over."""
        shared = (self.socket.fileno() < 0 or self.socket._exposed) and not self._program_has_closed()
        return shared or self.socket._duplicated or any(not file.closed for file in self.socket.files)

    def adopt(self, files: dict[int, list[tuple[socket.socket | None, Any]]]) -> None:
        self._found_files = files.get(self.inode, [])

    def _program_has_closed(self) -> bool:
        """Asks the kernel, since another object may have taken the descriptor over, as that of TLS does."""
        try:
            return not os.path.samestat(os.fstat(self._descriptor), self._identity)
        except OSError:
            return True

    def server_has_answered_and_hung_up(self) -> bool:
        try:
            info = self._kept.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size)
            state, since_sent, since_received, received = TCP_INFO.unpack(info)
        except (OSError, AttributeError, struct.error):
            return False
        return bool(state == CLOSE_WAIT and received > 1 and since_received <= since_sent)  # The FIN counts as a byte.

    def _is_shared(self) -> bool:
        """Reports whether another descriptor may still write. It then stays so until the block ends, since asking is slow."""
        s = self.socket
        s._duplicated = s._duplicated or (s._exposed and self.has_copy()) or self.is_inherited()
        return s._duplicated and not s._whole

    def is_over(self) -> bool:
        """Reports whether the program has closed the socket, and the agent has said how the connection ended."""
        if not self._program_has_closed():
            return False
        if self.server_has_answered_and_hung_up() and not self._is_shared():
            self._send_end()
            self.close_cleanly()
        self.withheld = self._kept.fileno() >= 0
        poll = select.poll()
        poll.register(self._events, select.POLLIN)
        return bool(poll.poll(0))

    def half_close(self, deadline: Deadline) -> None:
        """Sends what the socket's files still hold, and then the end."""
        waiting_for = f"the connection to {self._target} does not take the last bytes"
        for owner, file in [(self.socket, file) for file in self.socket.files] + self._found_files:
            if file.closed:
                continue
            timeout = deadline.remaining(waiting_for)
            try:
                if owner is None:  # Such a file writes to the descriptor, where only the kernel can bound a wait.
                    self._kept.setblocking(True)
                    microseconds = 0 if timeout is None else max(int(timeout * 1e6), 1)
                    self._kept.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", *divmod(microseconds, 10**6)))
                else:
                    owner.settimeout(timeout)
                file.flush()
            except OSError as error:
                self.reset_socket()
                deadline.remaining(waiting_for)
                raise Error("client_failed", f"a file of the connection to {self._target} lost bytes: {error}") from None
        if self.socket.reset_if_cut_short():
            return
        self._send_end()
        if self._program_has_closed():
            self.close_cleanly()

    def _send_end(self) -> None:
        """Ends the stream even if a forked process holds the socket open."""
        with self._lock, contextlib.suppress(OSError):  # It may be closed, or broken, which the agent will tell.
            self._kept.shutdown(socket.SHUT_WR)

    def finish(self, deadline: Deadline) -> None:
        """Waits until the server has closed too, and raises if the connection broke."""
        waiting_for = f"the connection to {self._target} has not ended"
        try:
            self._drain(deadline, waiting_for)
            self._events.next(deadline.remaining(waiting_for))
        except Error as error:
            self.reset_socket()
            deadline.remaining(waiting_for)
            why = f"{self.why_reset} ({error.message})" if self.why_reset else error.message
            raise Error(error.code, f"the connection to {self._target} broke: {why}") from None
        finally:
            self._events.close()
        self.close_cleanly()
        self.socket.close_at_once()

    def _drain(self, deadline: Deadline, waiting_for: str) -> None:
        while True:
            timeout = deadline.remaining(waiting_for)
            try:
                self._kept.settimeout(timeout)
                if not self._kept.recv(1 << 16):
                    return
            except OSError:  # The agent tells what became of a socket that is closed or broken.
                return
