"""Who else may hold a socket, besides the block and the sockets that it has given to the program."""

from __future__ import annotations

import contextlib
import functools
import os
import socket
import weakref
from typing import Any

from . import _kernel

_forks = 0
_by_inode: weakref.WeakValueDictionary[int, Sharing] = weakref.WeakValueDictionary()


class Sharing:
    def __init__(self, s: socket.socket) -> None:
        self.inode = os.fstat(s.fileno()).st_ino
        self.handed_out = False  # The descriptor has gone to a user whose reads and writes the block cannot see.
        self.sent_away = False  # It has been sent to another process.
        self._earlier_forks = _forks
        self._earlier_children = _kernel.children()
        self._earlier_reaped = _kernel.reaped()
        _by_inode[self.inode] = self

    @property
    def was_forked(self) -> bool:
        return _forks > self._earlier_forks

    def has_descriptor(self, descriptor: int) -> bool:
        try:
            return os.fstat(descriptor).st_ino == self.inode
        except OSError:
            return False

    def may_have_other_users(self, ours: int = 1) -> bool:
        """Is asked once the program has closed its sockets. The block and their files still have so many descriptors."""
        try:
            return bool(
                self.sent_away
                or (self.handed_out and _kernel.descriptors()[self.inode] > ours)
                or ((self.handed_out or self.was_forked) and self._may_be_inherited())
            )
        except OSError:
            return True

    def _may_be_inherited(self) -> bool:
        """A child that has ended may have left a worker behind, which is no longer this process's descendant."""
        if _kernel.children() - self._earlier_children:
            return True
        return _kernel.reaped() != self._earlier_reaped and _kernel.is_held_elsewhere(self.inode)


def _count_fork() -> None:
    global _forks
    _forks += 1


def _watch_sendmsg(sockets: Any) -> None:
    """This call is how a descriptor reaches a process that is already running."""
    usual = sockets.sendmsg

    @functools.wraps(usual)
    def sendmsg(s: socket.socket, buffers: Any, ancillary: Any = (), /, *args: Any) -> Any:
        ancillary = list(ancillary)
        for level, kind, data in ancillary:
            if (level, kind) == (socket.SOL_SOCKET, socket.SCM_RIGHTS):
                with contextlib.suppress(OSError, TypeError):  # The call itself refuses those.
                    for descriptor in memoryview(bytes(data)).cast("i"):
                        if sharing := _by_inode.get(os.fstat(descriptor).st_ino):
                            sharing.sent_away = True
        return usual(s, buffers, ancillary, *args)

    sockets.sendmsg = sendmsg


os.register_at_fork(before=_count_fork)
_watch_sendmsg(socket.socket)
