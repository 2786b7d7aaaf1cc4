"""How the bytes that a program sends on one connection end.

A server must never take part of a stream for the whole. So every socket is set to be reset when it is closed, which
holds also if the process is killed, and the block keeps a descriptor of its own. It ends the stream cleanly only when
the program shuts the socket down, or closes the last of its descriptors, with no failure in sight. Anything else is a
reset. Either goes out at once, and none waits for the block.

The block closes no descriptor but its own, and reads only what nobody else can. A stream's lock is taken after its block's.
See journal/decisions/no-end-is-held-or-guessed.md.
"""

from __future__ import annotations

import contextlib
import enum
import os
import socket
import sys
import threading
import time
from collections.abc import Callable

from . import _kernel
from ._sharing import Sharing

# A stream's end waits for another thread's write to return, and becomes a reset after this long.
WRITE_PATIENCE = 1.0
# So many bytes that nobody can read are dropped, to let an upload finish. TLS's tickets and closing message fit.
MAX_DISCARDED = 1 << 16

LEFT_BEHIND = (
    "it was reset, since its descriptor or its file was handed out, and the block cannot tell whether all was sent: "
    "close what took it within the socket's own `with`, or flush that and call the socket's shutdown(socket.SHUT_WR)"
)
LEFT_OPEN = (
    "it was reset, since it was left open and may have been given up: "
    "close each socket that is whole, after its files, as in `with c.connect(host, port) as s: s.sendall(part)`"
)
STILL_SHARED = (
    "it was reset, since it was closed while a copy or another process may still write to it: "
    "wait for those, and then call its shutdown(socket.SHUT_WR) before you close it"
)


def current_failure() -> BaseException | None:
    """Returns the exception that the calling thread is raising or handling."""
    return sys.exc_info()[1]


class State(enum.Enum):
    OPEN = enum.auto()
    WHOLE = enum.auto()  # The end has been sent.
    RESET = enum.auto()


class ServersEnd(enum.Enum):
    """Whether the program has read to the end of the server's stream."""

    UNREAD = enum.auto()
    READ = enum.auto()
    UNKNOWN = enum.auto()  # It has read bytes, and those may hold an end that the block cannot see, as TLS's closing message.


class Stream:
    """The block's descriptor of a socket, and what the program's descriptors have told it."""

    def __init__(self, kept: socket.socket) -> None:
        self.kept = kept
        self.sharing = Sharing(kept)
        self.state = State.OPEN
        self.answered = False  # The program has read something since it began its last write.
        self._has_read = False
        self.read_the_end = False
        self.reads_ahead = False  # A buffer reads for the program, and sets `read_the_end` when that comes to it.
        self.reads_unseen = False
        self._took_end_in_sight = False
        self._left_to_a_reader = False  # Whoever was given the descriptor has outlasted the program's close.
        self.why_reset = ""
        self.unnoticed = False  # It was reset although the program may take it for sent.
        self.spare = False  # It was reset as a connection for which a library's pool had no room.
        self.dropped = False  # What closes it may be a finalizer, which does not speak for the program.
        self.abortive = False  # The program has asked that a close should reset it.
        self.has_tls = False
        self.left_to_tcp = False  # The program has closed it, and TCP's rule holds for bytes that are unread.
        self.discarded = 0
        self.writers: list[int] = []  # the threads that are in a write
        self.unsent: set[object] = set()  # what has been written only in part
        self.buffers: list[Callable[[], int]] = []  # each gives the bytes that a transport has yet to send
        self._earlier_error = current_failure()  # A retry connects while the last try's exception is being handled.
        self._owner = os.getpid()
        self._lock = threading.RLock()  # The garbage collector may close a file at any point.

    @property
    def undecided(self) -> bool:
        return self.state is State.OPEN

    def note_read(self, count: int) -> None:
        self.answered |= count > 0
        self._has_read |= count > 0
        self.read_the_end |= not count and not self.reads_ahead
        self._took_end_in_sight = not count or _kernel.has_taken_end(self.kept)

    def servers_end(self) -> ServersEnd:
        """Is asked once the agent has seen all bytes read. The kernel shows what has been taken out of the block's sight."""
        if self.read_the_end:
            return ServersEnd.READ
        if self.reads_unseen or self.sharing.handed_out or self.sharing.was_forked:
            if self._left_to_a_reader or (not self._took_end_in_sight and _kernel.has_taken_end(self.kept)):
                return ServersEnd.READ
            if _kernel.has_received(self.kept):
                return ServersEnd.UNKNOWN
        return ServersEnd.UNKNOWN if self._has_read else ServersEnd.UNREAD

    def reset(self, why: str = "") -> None:
        """A forked process only closes its own descriptor."""
        with self._lock:
            self.state = State.RESET
            self.why_reset = self.why_reset or why
            if os.getpid() == self._owner and self.kept.fileno() >= 0:
                _kernel.disconnect(self.kept)
            self.kept.close()

    def refuse_end(self, why: str, *, unnoticed: bool = True) -> None:
        """Resets a stream that the program has not ended, and that it has no reason to take for broken."""
        if self.undecided:
            self.unnoticed = unnoticed
            self.reset(why)

    def reset_if_failing(self, error: BaseException | None) -> None:
        """Is given the exception, if any, under which the program is ending the stream."""
        if self.undecided and error is not None and error is not self._earlier_error:
            self.reset(f"it was reset, since it was ended while {type(error).__name__} was being raised or handled")

    def reset_if_cut_short(self) -> None:
        until = time.monotonic() + WRITE_PATIENCE
        while self.undecided and self.writers and time.monotonic() < until:
            time.sleep(0.001)
        if self.undecided and (self.writers or self.unsent or any(size() for size in self.buffers)):
            self.reset("it was reset, since its last write was cut short")

    def close(self) -> None:
        """The program's last socket has been closed in good order."""
        if os.getpid() != self._owner:
            return
        if self.abortive:
            self.reset()
        self.reset_if_cut_short()
        with self._lock:
            if self.state is State.RESET:
                return
            is_shared = self.sharing.may_have_other_users()
            if self.undecided and (is_shared or self.dropped) and _kernel.can_send(self.kept):
                self.refuse_end(LEFT_OPEN if self.dropped else STILL_SHARED)
            elif is_shared:
                self.left_to_tcp, self._left_to_a_reader = True, self.sharing.handed_out
            elif self.has_tls:  # Its session tickets are often unread, which must not cost the upload.
                self.send_end()
            else:
                self._close_as_tcp_does()

    def _close_as_tcp_does(self) -> None:
        """Keeps the descriptor, since the kernel gives a closed socket only minutes to send what it holds."""
        self.left_to_tcp = True
        if not _kernel.has_unread(self.kept):
            self.send_end(socket.SHUT_RDWR)  # The kernel answers any later byte with a reset.
        if _kernel.has_unread(self.kept):
            self.reset("it was closed with an answer unread")

    def clear_unread(self) -> bool:
        """Deals with bytes that have come for sockets which the program has closed. Reports whether it could."""
        with self._lock, contextlib.suppress(OSError):
            if self.left_to_tcp:
                self.kept.close()  # This resets it, unless somebody else is there to read.
            elif self.discarded >= MAX_DISCARDED or self.sharing.may_have_other_users():
                return False
            else:
                self.discarded += len(self.kept.recv(MAX_DISCARDED, socket.MSG_DONTWAIT))
        return True

    def send_end(self, how: int = socket.SHUT_WR) -> None:
        """Ends the stream even if another process holds the socket open."""
        with contextlib.suppress(OSError):  # It may be closed, or broken, which the agent will tell.
            self.shut_down(self.kept.shutdown, how)

    def shut_down(self, shutdown: Callable[[int], None], how: int) -> None:
        with self._lock:
            shutdown(how)
            self.state = State.WHOLE
            if self.kept.fileno() >= 0:
                self.kept.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _kernel.CLEAN)

    def let_go(self) -> None:
        """The connection is over."""
        with self._lock:
            self.kept.close()
            self.buffers = []
