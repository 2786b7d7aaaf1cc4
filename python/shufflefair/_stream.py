"""How the bytes that a program sends on one connection end.

A server must never take part of a stream for the whole. So every socket is set to be reset when it is closed, which
holds also if the process is killed, and the block keeps a descriptor of its own. It ends the stream cleanly only if

- the program shuts the socket down or closes it, in good order; or
- the block succeeds, and the program could have sent no more, or the server has answered and hung up.

A socket that is merely left open may have been given up. See journal/decisions/no-switch-for-a-right-answer.md.
"""

from __future__ import annotations

import collections
import contextlib
import enum
import os
import socket
import sys
import threading
import time
from collections.abc import Callable

from . import _kernel

# A stream's end waits this long for another thread's write, which may have sent everything and be about to return.
WRITE_PATIENCE = 1.0

_forks = 0


def _count_fork() -> None:
    global _forks
    _forks += 1


os.register_at_fork(before=_count_fork)


class State(enum.Enum):
    OPEN = enum.auto()
    HELD = enum.auto()  # The program has closed it in good order, and the end waits for the block's success.
    WHOLE = enum.auto()  # The end has been sent.
    RESET = enum.auto()


class Stream:
    """The block's descriptor of a socket, and what the program's descriptors have told it."""

    def __init__(self, kept: socket.socket) -> None:
        self.kept = kept
        self.state = State.OPEN
        self.why_reset = ""
        self.handed_out = 0  # how often the descriptor has gone to a user whose writes the block cannot see
        self.shared = False  # A close does not show that its other users have succeeded.
        self.dropped = False  # A finalizer has closed it, and not the program.
        self.abortive = False  # The program has asked that a close should reset it.
        self.writers: list[int] = []  # the threads that are in a write
        self.unsent: set[object] = set()  # what has been written only in part
        self.buffers: list[Callable[[], int]] = []  # each gives the bytes that a transport has yet to send
        self._earlier_error = sys.exc_info()[1]  # A retry connects while the last try's exception is being handled.
        self._inode = os.fstat(kept.fileno()).st_ino
        self._owner = os.getpid()
        self._earlier_forks = _forks
        self._earlier_children = _kernel.children()
        self._lock = threading.RLock()  # The garbage collector may close a file at any point.

    @property
    def undecided(self) -> bool:
        return self.state in (State.OPEN, State.HELD)

    def has_descriptor(self, descriptor: int) -> bool:
        try:
            return os.fstat(descriptor).st_ino == self._inode
        except OSError:
            return False

    def reset(self, why: str = "") -> None:
        """A forked process only closes its own descriptor."""
        with self._lock:
            self.state = State.RESET
            self.why_reset = self.why_reset or why
            if os.getpid() == self._owner and self.kept.fileno() >= 0:
                _kernel.disconnect(self.kept)
            self.kept.close()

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

    def hold(self) -> None:
        with self._lock:
            if self.state is State.OPEN:
                self.state = State.HELD

    def close(self, *, drain: bool) -> None:
        """The program has closed its last socket in good order. Without `drain`, an unread answer breaks it, as in TCP."""
        if os.getpid() != self._owner:
            return
        if self.abortive:
            self.reset()
        self.reset_if_cut_short()
        if self.state is State.OPEN and self._may_have_other_users():
            self.hold()
        if self.state in (State.OPEN, State.WHOLE):
            if drain:
                self.send_end()
            else:
                self.release()

    def _may_have_other_users(self) -> bool:
        try:
            return bool(
                self.shared
                or (self.handed_out and _kernel.descriptors()[self._inode] > 1)
                or ((self.handed_out or _forks > self._earlier_forks) and bool(_kernel.children() - self._earlier_children))
            )
        except OSError:
            return True

    def is_left_behind(self, descriptors: Callable[[], collections.Counter[int]], sockets: int) -> bool:
        """Reports whether writes may have gone unseen, and the program has not said that they are over."""
        if not (self.undecided and self.handed_out and _kernel.can_send(self.kept)):
            return False
        return self.state is State.OPEN or descriptors()[self._inode] > 1 + sockets  # A bare copy is still open.

    def send_end(self) -> None:
        """Ends the stream even if another process holds the socket open."""
        with self._lock, contextlib.suppress(OSError):  # It may be closed, or broken, which the agent will tell.
            self.kept.shutdown(socket.SHUT_WR)
            self.state = State.WHOLE

    def release(self) -> None:
        """Closes the block's descriptor as TCP usually does."""
        with self._lock, contextlib.suppress(OSError), contextlib.closing(self.kept):
            self.kept.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _kernel.CLEAN)
            self.state = State.WHOLE
