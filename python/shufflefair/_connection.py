"""One connection of a block, from the request for its tunnel to the agent's word on how it has ended."""

from __future__ import annotations

import collections
import contextlib
import select
import socket
import time
from collections.abc import Callable
from typing import Any

from . import _kernel
from ._agent import ACCEPT_TIMEOUT, Agent, Answer, BrokenAtOnce, Deadline, Error
from ._socket import Socket, Watched
from ._stream import Heard, State, Stream

with contextlib.suppress(ImportError):  # Python can be built without TLS.
    from ._tls import watch_tls

    watch_tls()

LEFT_BEHIND = (
    "it was reset, since its descriptor or its file was handed out, and the block cannot tell whether all was sent: "
    "close what took it within the socket's own `with`, or flush that and call the socket's shutdown(socket.SHUT_WR)"
)
LEFT_OPEN = (
    "it was reset, since it was left open and may have been given up: "
    "close each socket that is whole, after its files, as in `with c.connect(host, port) as s: s.sendall(part)`"
)
LEFT_UNREAD = "its answer was left unread: read it, and wait for any thread or child that does, within the block"
UNWITNESSED = (
    "its answer may be cut short, since the server's agent needs CAP_BPF and CAP_PERFMON to see a death: "
    "check the answer, and call confirm_received()"
)
STANDOFF = (
    "it was reset, since its server was waiting for its end, and served no other: "
    "call shutdown(SHUT_WR), or asyncio's write_eof(), on each that is whole, before you close it"
)
# A server that has ended its answer is given this long to close.
CLOSE_PATIENCE = 2.0
# This allows for one lost SYN.
DIRECT_PATIENCE = 2.0


class LeftBehind(Error):
    """The block has reset a stream that the program may take for sent, so `accept_broken` does not cover it."""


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
        self._agent = agent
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
        self._handle = event.get("handle", "")

    def view_server(self, deadline: Deadline) -> dict[str, Any]:
        """Asks the far agent, since TCP does not show whether a server is "closed", "idle" or "ignoring"."""
        try:
            return self._agent.call("/v1/server", {"handle": self._handle}, timeout=deadline.limit(ACCEPT_TIMEOUT))
        except Error:
            return {}

    def _await_servers_close(self, deadline: Deadline) -> bool:
        began = time.monotonic()
        while True:
            waited = time.monotonic() - began
            view = self.view_server(deadline)
            if view.get("closed"):
                return True
            if waited > CLOSE_PATIENCE and not view.get("unheard"):
                return False
            deadline.remaining(f"the server at {self.target} has not closed")
            time.sleep(min(0.001 + waited / 4, deadline.limit()))

    def stop_keep_alive_after_end(self) -> None:
        _kernel.stop_keep_alive_after_end(self._stream.kept)

    def free_worker(self) -> LeftBehind:
        self._stream.reset(STANDOFF)
        return LeftBehind("client_failed", self._broke(STANDOFF))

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

    @property
    def withheld(self) -> bool:
        return self._stream.state is State.HELD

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
        """Ends what need not wait for the block, and reports whether the agent has said how the connection ended."""
        stream = self._stream
        if (self.withheld and stream.buffers) or self.is_in_use():  # A server that has hung up may still be reading.
            return False
        if not self.withheld and any(s.detached for s in self._sockets):
            self._reset_if_left_behind(_kernel.descriptors)
        if stream.state is State.WHOLE and _kernel.has_unread(stream.kept):
            stream.clear_unread()
        return self._has_verdict()

    def check(self, deadline: Deadline, descriptors: Callable[[], collections.Counter[int]]) -> None:
        """Raises if, at the end of the block, the connection is known to have failed or the program has not ended it."""
        stream = self._stream
        stream.reset_if_cut_short()
        self._reset_if_left_behind(descriptors)
        self._reset_if_left_open(deadline)
        if stream.state is State.RESET or self._has_verdict() or (stream.kept.fileno() >= 0 and not _kernel.is_connected(stream.kept)):
            self.finish(deadline)
        else:
            self._clear_unread()
            self._raise_if_discarded()

    def _reset_if_left_behind(self, descriptors: Callable[[], collections.Counter[int]]) -> None:
        """Writes may have gone unseen, and the program has not said that they are over."""
        stream = self._stream
        if not stream.undecided:
            return
        if not any(end.wrapped and not file.closed for s in self._sockets for file, end in s.files.items()):
            closed = [s.is_open_for_its_files for s in self._sockets if s.is_open]
            if closed and all(closed):
                stream.hold()
            if not (stream.sharing.handed_out and _kernel.can_send(stream.kept)):
                return
            if (self.withheld or stream.dropped) and descriptors()[stream.sharing.inode] <= 1 + len(closed):
                return  # No bare copy is still open.
        stream.reset(LEFT_BEHIND)
        raise LeftBehind("client_failed", self._broke(LEFT_BEHIND))

    def _reset_if_left_open(self, deadline: Deadline) -> None:
        stream = self._stream
        files = any(not file.closed for s in self._sockets for file in s.files)
        if not (stream.state is State.OPEN or (self.withheld and files)) or not _kernel.can_send(stream.kept):
            return
        if stream.heard is Heard.ANSWER_AND_END and not files and self._await_servers_close(deadline):
            return  # Nobody can see how it ends.
        stream.reset(LEFT_OPEN)
        has_answer = stream.heard is not Heard.NOTHING and not files and not stream.dropped
        raise (Error if has_answer else LeftBehind)("client_failed", self._broke(LEFT_OPEN))

    def _clear_unread(self) -> bool:
        """Bytes that somebody could still read would hold the block up for ever. Reports whether there were any."""
        stream = self._stream
        if not _kernel.has_unread(stream.kept):
            return False
        if self.is_in_use() or not stream.clear_unread():
            self.reset()
            raise (LeftBehind if stream.heard is Heard.NOTHING else Error)("client_failed", self._broke(LEFT_UNREAD))
        return True

    def _raise_if_discarded(self) -> None:
        if self._stream.discarded:
            advice = "read them, or call confirm_received() if they are only TLS's own"
            raise Error("client_failed", self._broke(f"it was closed with {self._stream.discarded} bytes unread: {advice}"))

    def send_end(self) -> None:
        self._stream.send_end()

    def finish(self, deadline: Deadline) -> None:
        """Waits until the server has closed too, and raises if the connection broke."""
        waiting_for = f"the connection to {self.target} has not ended"
        was_reset = self._stream.state is State.RESET  # In place, the agent cannot tell by which end.
        more_may_come = True
        while not self._has_verdict(deadline.remaining(waiting_for), or_bytes=more_may_come):
            more_may_come = self._clear_unread()
        try:
            verdict = self._events.next(deadline.limit())
        except Error as error:
            self.reset()
            why = f"{self._stream.why_reset} ({error.message})" if self._stream.why_reset else error.message
            code = "client_failed" if was_reset and error.code == "target_failed" else error.code
            raise Error(code, self._broke(why)) from None
        self._let_go()
        self._raise_if_discarded()
        if verdict.get("unwitnessed") and (self._stream.read_the_end or self._stream.sharing.handed_out):
            raise Error("unconfirmed", self._broke(UNWITNESSED))
