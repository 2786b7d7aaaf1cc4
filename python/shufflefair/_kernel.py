"""What the block asks the kernel about a socket, and about who else may hold it."""

from __future__ import annotations

import collections
import contextlib
import fcntl
import glob
import os
import resource
import signal
import socket
import stat
import struct
import sys
import termios

RESET = struct.pack("ii", 1, 0)  # The values of SO_LINGER.
CLEAN = struct.pack("ii", 0, 0)

KEEP_ALIVE_SECONDS = 15
CLOSE_WAIT = 8  # In this state of Linux, only the peer has ended its stream.
ENDED_BY_PEER = (6, 7, CLOSE_WAIT, 9, 11)  # So it has in TIME_WAIT, CLOSE, LAST_ACK and CLOSING, or has reset it.
TCP_INFO = struct.Struct("B127xQ")  # Linux's state of a socket, and the bytes that it has received. The peer's end is one.
SO_MEMINFO = 55  # Its first number is the memory of what waits to be read. The peer's end has some until a read takes it.
TCP_INQ = 36  # With this option of Linux, a read tells how much is left. The peer's end counts as a byte for ever.


def bind_to_reserved(s: socket.socket, address: str) -> None:
    """Binds to a port that the agent keeps. No agent stands between this socket and a host that dies, so TCP must notice."""
    ip, _, port = address.rpartition(":")
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option in socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL:
        s.setsockopt(socket.IPPROTO_TCP, option, KEEP_ALIVE_SECONDS)
    s.bind((ip.strip("[]"), int(port)))


def stop_keep_alive_after_end(s: socket.socket) -> None:
    """Spares a socket the reset with which a kernel answers once it has forgotten its own, a minute after the close."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # It may be closed.
            if s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == CLOSE_WAIT:
                s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 0)


def disconnect(s: socket.socket) -> None:
    """Resets a socket, and wakes the threads that wait in it. A close does neither while another descriptor is open.

    Where this fails, the reset comes when the socket's last user lets go of it, or when the coflow is cancelled.
    """
    if sys.platform == "linux":
        with contextlib.suppress(ImportError, OSError, AttributeError):
            import ctypes

            nowhere = bytes(16)  # an address of the family AF_UNSPEC, which Python's own `connect` refuses
            ctypes.CDLL(None).connect(s.fileno(), nowhere, len(nowhere))


def was_reset(s: socket.socket) -> bool:
    """Is asked after a read has found an end, and may have used up the report of a reset."""
    if sys.platform != "linux":
        return False
    try:
        s.setsockopt(socket.IPPROTO_TCP, TCP_INQ, 1)
        data, notes, *_ = socket.socket.recvmsg(s, 1, socket.CMSG_SPACE(4), socket.MSG_PEEK | socket.MSG_DONTWAIT)
    except OSError:
        return not is_connected(s)
    return bool(data) or not any(any(left) for _, _, left in notes)


def has_taken_end(s: socket.socket) -> bool:
    """Reports whether a read through any descriptor may have come to the peer's end."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError):
            has_ended = s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] in ENDED_BY_PEER
            return has_ended and not s.getsockopt(socket.SOL_SOCKET, SO_MEMINFO)
    return True


def has_received(s: socket.socket) -> bool:
    """Reports whether the peer may have sent a byte."""
    if sys.platform == "linux":
        with contextlib.suppress(OSError, struct.error):
            state, received = TCP_INFO.unpack(s.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO.size))
            return bool(received > (state in ENDED_BY_PEER))
    return True


def can_send(s: socket.socket) -> bool:
    """Reports whether a socket is neither broken nor shut down, through whichever of its descriptors."""
    if not is_connected(s):  # A send would use up the error, and the program's next read would find a clean end.
        return False
    try:
        s.send(b"", socket.MSG_DONTWAIT | getattr(socket, "MSG_NOSIGNAL", 0))
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return True


def is_connected(s: socket.socket) -> bool:
    """Reports whether a socket has neither been reset, nor ended in both directions."""
    try:
        s.getpeername()
    except OSError:
        return False
    return True


def has_unread(s: socket.socket) -> bool:
    try:
        return any(fcntl.ioctl(s, termios.FIONREAD, bytes(4)))
    except (OSError, ValueError):  # It is closed.
        return False


def descriptors() -> collections.Counter[int]:
    """Counts this process's descriptors of each socket, by its inode."""
    counts: collections.Counter[int] = collections.Counter()
    for descriptor in os.listdir("/proc/self/fd" if sys.platform == "linux" else "/dev/fd"):
        with contextlib.suppress(OSError):  # It has been closed since.
            status = os.fstat(int(descriptor))
            counts[status.st_ino] += stat.S_ISSOCK(status.st_mode)
    return counts


def is_held_elsewhere(inode: int) -> bool:
    """Searches the other processes whose descriptors this user may see. That is slow."""
    for process in glob.glob("/proc/[0-9]*"):
        with contextlib.suppress(OSError):
            for descriptor in [] if process == f"/proc/{os.getpid()}" else os.listdir(f"{process}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(f"{process}/fd/{descriptor}") == f"socket:[{inode}]":
                        return True
    return False


def reaped() -> object:
    """Returns a value that changes whenever this process has waited for a child."""
    if signal.getsignal(signal.SIGCHLD) == signal.SIG_IGN:  # The kernel then reaps them, and keeps no account.
        return object()
    return resource.getrusage(resource.RUSAGE_CHILDREN)


def children() -> set[object]:
    """Returns this process's children. Where they cannot be listed, each call gives one that is new."""
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return set()
    except AttributeError:  # This system cannot tell.
        pass
    lists = glob.glob("/proc/self/task/*/children")
    found: set[object] = set() if lists else {object()}
    for path in lists:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError), open(path) as file:  # A thread may end at any time.
            found.update(file.read().split())
    return found
