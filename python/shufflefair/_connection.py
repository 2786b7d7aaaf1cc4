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
from ._agent import ANSWER_TIMEOUT, Agent, Answer, BrokenAtOnce, Deadline, Error
from ._socket import Socket, Watched
from ._stream import State, Stream

with contextlib.suppress(ImportError):  # Python can be built without TLS.
    from ._tls import watch_tls

    watch_tls()

LEFT_BEHIND = (
    "it was reset, since its descriptor or its file was handed out, and the block cannot tell whether all was sent: "
    "close what took it within the socket's own `with`, or flush that and call the socket's shutdown(socket.SHUT_WR)"
)
LEFT_OPEN = "it was reset, since it was left open and may have been given up: close each socket that is whole, and its files"
# This allows for one lost SYN.
DIRECT_PATIENCE = 2.0
# A server that has answered gets this long to hang up, before a socket counts as left open.
HANG_UP_PATIENCE = 1.0


class LeftBehind(Error):
    """The block has reset a stream that the program may take for sent, so `accept_broken` does not cover it."""


class NotDirect(Exception):
    """The server has not seen the connection, so a tunnel may be tried."""


class Connection:
    """A socket, in place or through a tunnel of its own, and the events with which the agent tells how it ends."""

    @classmethod
    def open(cls, agent: Agent, request: dict[str, Any]) -> Connection:
        """Leaves the choice of the way to the agent."""
        try:
            return cls(agent, {**request, "direct": True})
        except NotDirect:
            pass
        except BrokenAtOnce as error:
            if error.code != "stale":
                raise
        return cls(agent, request)

    def __init__(self, agent: Agent, request: dict[str, Any]) -> None:
        self._target = f"{request['host']}:{request['port']}"
        with contextlib.ExitStack() as undo:
            self._events: Answer = agent.open("/v1/tunnel", request)
            undo.callback(self._events.close)
            entrance = self._events.next()
            kept = socket.socket(socket.AF_INET6 if ":" in entrance["host"] else socket.AF_INET)
            undo.callback(kept.close)
            kept.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _kernel.RESET)
            direct = entrance["event"] == "direct"
            kept.settimeout(DIRECT_PATIENCE if direct else ANSWER_TIMEOUT)
            try:
                if direct:
                    _kernel.bind_to_reserved(kept, entrance["from"])
                kept.connect((entrance["host"], entrance["port"]))
            except (ConnectionResetError, BrokenPipeError) as error:
                kept.close()
                raise self._why_broken(error) from error
            except OSError as error:
                if direct:
                    raise NotDirect from error
                raise Error("no_agent", f"the agent's port for {self._target} is gone ({error})") from error
            # Until it has accepted, the agent could not tell whose a closed socket was.
            ip, port = kept.getsockname()[:2]
            try:
                self._events.next(own=f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}")
            except Error as error:
                raise BrokenAtOnce(error.code, self._broke(error.message)) from None
            kept.settimeout(None)
            self._stream = Stream(kept)
            self._sockets: list[Watched] = []
            Socket(self._stream, self._sockets)
            undo.pop_all()

    def first_socket(self) -> socket.socket:
        return self._sockets[0]

    def _why_broken(self, symptom: OSError) -> BrokenAtOnce:
        try:
            for _ in range(2):  # The agent may first say that it has accepted the connection.
                self._events.next()
        except Error as error:
            return BrokenAtOnce(error.code, self._broke(error.message))
        return BrokenAtOnce("target_failed", self._broke(symptom))

    def _broke(self, why: object) -> str:
        return f"the connection to {self._target} broke: {why}"

    @property
    def withheld(self) -> bool:
        return self._stream.state is State.HELD

    def reset(self) -> None:
        self._stream.reset()
        self._let_go()

    def _let_go(self) -> None:
        self._stream.release()
        self._events.close()
        for s in self._sockets:
            s.close_at_once()

    def is_over(self) -> bool:
        """Ends what need not wait for the block, and reports whether the agent has said how the connection ended."""
        stream = self._stream
        if any(stream.has_descriptor(s.descriptor) or s.in_its_with for s in self._sockets):
            return False
        if self.withheld:
            if stream.buffers and _kernel.has_answered(stream.kept, and_hung_up=True):
                stream.state = State.OPEN  # The server has had its last word, so only other users can still hold the end up.
                stream.close(drain=False)
        elif any(s.detached for s in self._sockets):
            self._reset_if_left_behind(_kernel.descriptors)
            with contextlib.suppress(OSError):
                stream.kept.recv(1 << 16, socket.MSG_DONTWAIT)
        poll = select.poll()
        poll.register(self._events, select.POLLIN)
        return bool(poll.poll(0))

    def _reset_if_left_behind(self, descriptors: Callable[[], collections.Counter[int]]) -> None:
        stream = self._stream
        if any(end.wrapped and not file.closed for s in self._sockets for file, end in s.files.items()):
            left_behind = stream.undecided
        else:
            closed = [s.is_open_for_its_files for s in self._sockets if s.is_open]
            if closed and all(closed):
                stream.hold()
            left_behind = stream.is_left_behind(descriptors, len(closed))
        if left_behind:
            stream.reset(LEFT_BEHIND)
            raise LeftBehind("client_failed", self._broke(LEFT_BEHIND))

    def _reset_if_left_open(self, left_at: float) -> None:
        stream = self._stream
        unclosed = stream.dropped or any(not file.closed for s in self._sockets for file in s.files)
        if not (stream.state is State.OPEN or (self.withheld and unclosed)) or not _kernel.can_send(stream.kept):
            return
        answered = _kernel.has_answered(stream.kept, and_hung_up=False)
        while not _kernel.has_answered(stream.kept, and_hung_up=True):
            if not answered or time.monotonic() > left_at + HANG_UP_PATIENCE:
                stream.reset(LEFT_OPEN)
                raise (Error if answered and not unclosed else LeftBehind)("client_failed", self._broke(LEFT_OPEN))
            time.sleep(0.001)

    def half_close(self, deadline: Deadline, descriptors: Callable[[], collections.Counter[int]], left_at: float) -> None:
        """Sends what the socket's files still hold, and then the end."""
        self._stream.reset_if_cut_short()
        self._reset_if_left_behind(descriptors)
        self._reset_if_left_open(left_at)
        if self._stream.state is State.RESET:
            return
        waiting_for = f"the connection to {self._target} does not take the last bytes"
        for s in self._sockets:
            for file in [file for file in s.files if not file.closed]:
                timeout = deadline.remaining(waiting_for)
                try:
                    s.settimeout(timeout)
                    file.flush()
                except OSError as error:
                    self._stream.reset()
                    deadline.remaining(waiting_for)
                    raise Error("client_failed", f"a file of the connection to {self._target} lost bytes: {error}") from None
        self._stream.send_end()

    def finish(self, deadline: Deadline) -> None:
        """Waits until the server has closed too, and raises if the connection broke."""
        waiting_for = f"the connection to {self._target} has not ended"
        was_reset = self._stream.state is State.RESET  # In place, the agent cannot tell by which end.
        try:
            self._drain(deadline, waiting_for)
            self._events.next(deadline.remaining(waiting_for))
        except Error as error:
            self.reset()
            deadline.remaining(waiting_for)
            why = f"{self._stream.why_reset} ({error.message})" if self._stream.why_reset else error.message
            code = "client_failed" if was_reset and error.code == "target_failed" else error.code
            raise Error(code, self._broke(why)) from None
        self._let_go()

    def _drain(self, deadline: Deadline, waiting_for: str) -> None:
        while True:
            timeout = deadline.remaining(waiting_for)
            try:
                self._stream.kept.settimeout(timeout)
                if not self._stream.kept.recv(1 << 16):
                    return
            except OSError:  # The agent tells what became of a socket that is closed or broken.
                return
