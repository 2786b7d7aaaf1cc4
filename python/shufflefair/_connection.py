"""One connection of a block, from the request for its tunnel to the agent's word on how it has ended."""

from __future__ import annotations

import contextlib
import select
import socket
from typing import Any

from . import _kernel
from ._agent import ACCEPT_TIMEOUT, Agent, Answer, BrokenAtOnce, Deadline, Error
from ._socket import Socket, Watched
from ._stream import LEFT_BEHIND, LEFT_OPEN, ServersEnd, State, Stream

with contextlib.suppress(ImportError):  # Python can be built without TLS.
    from ._tls import watch_tls

    watch_tls()

LEFT_UNREAD = "its answer was left unread: read it, and wait for any thread or child that does, within the block"
# This allows for one lost SYN.
DIRECT_PATIENCE = 2.0


class LeftBehind(Error):
    """The block has reset a stream that the program may take for sent, so `accept_broken` does not cover it."""


class Spare(Error):
    """The block has reset a connection that had its answer, and was closed for want of room in a queue."""


class NotDirect(Exception):
    """The server has not seen the connection, so a tunnel may be tried."""


class Connection:
    """A socket, in place or through a tunnel of its own, and the events with which the agent tells how it ends."""

    @classmethod
    def open(cls, agent: Agent, request: dict[str, Any], deadline: Deadline) -> Connection:
        """Leaves the choice of the way to the agent."""
        try:
            return cls(agent, {**request, "direct": True}, deadline)
        except NotDirect:
            pass
        except BrokenAtOnce as error:
            if error.code != "stale":
                raise
        return cls(agent, request, deadline)

    def __init__(self, agent: Agent, request: dict[str, Any], deadline: Deadline) -> None:
        self.target = f"{request['host']}:{request['port']}"
        self.servers_end = ServersEnd.UNREAD  # This is known once it has finished.
        with contextlib.ExitStack() as undo:
            self._events: Answer = agent.open("/v1/tunnel", request, timeout=deadline.limit())
            undo.callback(self._events.close)
            entrance = self._events.next(deadline.limit())
            kept = socket.socket(socket.AF_INET6 if ":" in entrance["host"] else socket.AF_INET)
            undo.callback(kept.close)
            kept.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _kernel.RESET)
            self._connect(kept, entrance, deadline)
            self._await_acceptance(kept, deadline)
            kept.settimeout(None)
            self._stream = Stream(kept)
            self._sockets: list[Watched] = []
            Socket(self._stream, self._sockets)
            undo.pop_all()

    def _connect(self, kept: socket.socket, entrance: dict[str, Any], deadline: Deadline) -> None:
        direct = entrance["event"] == "direct"
        kept.settimeout(min(DIRECT_PATIENCE, deadline.limit() / 2) if direct else deadline.limit())
        try:
            if direct:
                _kernel.bind_to_reserved(kept, entrance["from"])
            kept.connect((entrance["host"], entrance["port"]))
        except (ConnectionResetError, BrokenPipeError) as error:
            kept.close()
            raise self._why_broken(error, deadline) from error
        except OSError as error:
            kept.close()
            if direct and isinstance(error, socket.timeout):  # It may have been made just then. The agent says `stale` if not.
                self._events.hang_up()
                raise self._why_broken(error, deadline) from error
            if direct:
                raise NotDirect from error
            kind = BrokenAtOnce if isinstance(error, socket.timeout) else Error
            raise kind("no_agent", f"the agent's port for {self.target} is gone ({error})") from error

    def _await_acceptance(self, kept: socket.socket, deadline: Deadline) -> None:
        """Only the agent's word shows that the port was still this request's when the socket reached it."""
        ip, port = kept.getsockname()[:2]
        own = f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
        try:
            event = self._events.next(deadline.limit(ACCEPT_TIMEOUT), own=own)
        except Error as error:
            raise BrokenAtOnce(error.code, self._broke(error.message)) from None
        if (event.get("event"), event.get("from")) != ("accepted", own):
            raise BrokenAtOnce("client_failed", self._broke("another connection has taken its port"))

    def stop_keep_alive_after_end(self) -> None:
        _kernel.stop_keep_alive_after_end(self._stream.kept)

    def first_socket(self) -> socket.socket:
        return self._sockets[0]

    def _why_broken(self, symptom: OSError, deadline: Deadline) -> BrokenAtOnce:
        try:
            for _ in range(2):  # The agent may first say that it has accepted the connection.
                self._events.next(deadline.limit())
        except Error as error:
            return BrokenAtOnce(error.code, self._broke(error.message))
        return BrokenAtOnce("target_failed", self._broke(symptom))

    def _broke(self, why: object) -> str:
        return f"the connection to {self.target} broke: {why}"

    def reset(self) -> None:
        self._stream.reset()
        self._let_go()

    def _let_go(self) -> None:
        """The program's descriptors stay open: TLS, a loop or a thread may still use their numbers."""
        self._stream.let_go()
        self._events.close()
        for s in list(self._sockets):
            s.leave()

    @property
    def is_finished(self) -> bool:
        return not self._sockets

    def is_in_use(self) -> bool:
        return any(self._stream.sharing.has_descriptor(s.descriptor) or s.in_its_with or s.is_closing for s in self._sockets)

    def _has_verdict(self, timeout: float | None = 0, or_bytes: bool = False) -> bool:
        poll = select.poll()
        poll.register(self._events, select.POLLIN)
        if or_bytes and (descriptor := self._stream.kept.fileno()) >= 0:
            poll.register(descriptor, select.POLLIN)
        return self._events.fileno() in dict(poll.poll(timeout and 1000 * timeout))

    def is_over(self) -> bool:
        """Reports whether the program is done with the connection, and the agent has said how it ended."""
        if self.is_in_use():  # A server that has hung up may still be reading.
            return False
        self._end_what_is_left()
        if self._stream.state is State.WHOLE and _kernel.has_unread(self._stream.kept):
            self._stream.clear_unread()
        return self._has_verdict()

    def check(self, deadline: Deadline) -> None:
        """Raises if, at the end of the block, the connection is known to have failed or the program has not ended it."""
        stream = self._stream
        stream.reset_if_cut_short()
        self._end_what_is_left()
        if stream.state is State.RESET or self._has_verdict() or (stream.kept.fileno() >= 0 and not _kernel.is_connected(stream.kept)):
            self.finish(deadline)
        else:
            self._clear_unread()
            self._raise_if_discarded()

    def _end_what_is_left(self) -> None:
        """Resets a stream that is still open, unless the program has closed its sockets and only files that read are left."""
        stream = self._stream
        if not stream.undecided or not _kernel.can_send(stream.kept):  # It may have been shut down through a bare descriptor.
            return
        files = [end for s in self._sockets for file, end in s.files.items() if not file.closed]
        closed = [s.is_open_for_its_files for s in self._sockets if s.is_open]
        if closed and all(closed) and not (files or stream.dropped or stream.sharing.may_have_other_users(1 + len(closed))):
            stream.send_end()
        elif stream.sharing.handed_out or any(end.wrapped for end in files):
            stream.refuse_end(LEFT_BEHIND)
        else:
            stream.refuse_end(LEFT_OPEN, unnoticed=not stream.answered or bool(files))

    def _clear_unread(self) -> bool:
        """Bytes that somebody could still read would hold the block up for ever. Reports whether there were any."""
        stream = self._stream
        if not _kernel.has_unread(stream.kept):
            return False
        if self.is_in_use() or not stream.clear_unread():
            self.reset()
            raise (Error if stream.answered else LeftBehind)("client_failed", self._broke(LEFT_UNREAD))
        return True

    def _raise_if_discarded(self) -> None:
        if self._stream.discarded:
            advice = "read them, or call confirm_received() if they are only TLS's own"
            raise Error("client_failed", self._broke(f"it was closed with {self._stream.discarded} bytes unread: {advice}"))

    def finish(self, deadline: Deadline) -> None:
        """Waits until the server has closed too, and raises if the connection broke."""
        waiting_for = f"the connection to {self.target} has not ended"
        was_reset = self._stream.state is State.RESET  # In place, the agent cannot tell by which end.
        more_may_come = True
        while not self._has_verdict(deadline.remaining(waiting_for), or_bytes=more_may_come):
            more_may_come = self._clear_unread()
        try:
            self._events.next(deadline.limit())
        except Error as error:
            self.reset()
            why = f"{self._stream.why_reset} ({error.message})" if self._stream.why_reset else error.message
            code = "client_failed" if was_reset and error.code == "target_failed" else error.code
            kind = LeftBehind if self._stream.unnoticed else Spare if self._stream.spare else Error
            raise kind(code, self._broke(why)) from None
        self.servers_end = self._stream.servers_end()
        self._let_go()
        self._raise_if_discarded()
