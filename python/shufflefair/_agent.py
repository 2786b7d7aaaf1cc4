"""The HTTP API of the agent on this host, as docs/reference/agent-api.md describes it."""

from __future__ import annotations

import contextlib
import http.client
import json
import os
import random
import socket
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from . import _port

T = TypeVar("T")

# The range of protocols that this release speaks. The agent refuses one that it does not share.
PROTOCOLS = "15"
# The agent answers every call within a few seconds, even when no coordinator does.
ANSWER_TIMEOUT = 15.0
# It may wait for 45 s for a far agent that is alive but overloaded, before it accepts a connection.
ACCEPT_TIMEOUT = 60.0
# An agent that refuses connections for this long is not merely restarting.
RESTART_PATIENCE = 5.0
TRANSIENT = frozenset({"no_coordinator", "not_admitted", "agent_full", "no_agent"})


class Error(Exception):
    """A refusal, a broken connection or a coflow that did not complete. `code` says which."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class BrokenAtOnce(Error, ConnectionResetError):
    """A connection broke as it was made. It may have reached its server, so it is not repeated."""


class Deadline:
    """The moment at which a wait is given up, if there is one. A timeout of 0 allows one try."""

    def __init__(self, timeout: float | None) -> None:
        self._at = None if timeout is None else time.monotonic() + timeout
        self._cuts_tries = bool(timeout)

    def limit(self, longest: float = ANSWER_TIMEOUT) -> float:
        """Returns the seconds that the next step of a try may take."""
        if self._at is None or not self._cuts_tries:
            return longest
        return min(max(self._at - time.monotonic(), 0.001), longest)  # With 0, a socket would not block at all.

    def remaining(self, waiting_for: object) -> float | None:
        """Returns the seconds that are left, or raises TimeoutError."""
        if self._at is None:
            return None
        left = self._at - time.monotonic()
        if left <= 0:
            raise TimeoutError(f"gave up waiting: {waiting_for}")
        return left


def persist(attempt: Callable[[], T], deadline: Deadline) -> T:
    """Repeats a call that is safe to repeat, for as long as its failure may pass."""
    pause = 0.01
    answered_at = time.monotonic()
    while True:
        try:
            return attempt()
        except Error as error:
            if error.code != "no_agent":
                answered_at = time.monotonic()
            if error.code not in TRANSIENT:
                raise
            deadline.remaining(error)
            if isinstance(error, BrokenAtOnce) or time.monotonic() - answered_at > RESTART_PATIENCE:
                raise
            time.sleep(min(random.uniform(pause / 2, pause), deadline.limit()))
            deadline.remaining(error)
        pause = min(2 * pause, 1.0)


def _agent_socket() -> Path:
    config = Path(os.environ.get("SHUFFLEFAIR_CONFIG") or _port.USUAL_HOME / "shufflefair.toml")
    return Path(os.environ.get("SHUFFLEFAIR_AGENT") or config.with_name("agent.sock"))


class Agent:
    def __init__(self, address: str | None) -> None:
        self._given = address or os.environ.get("SHUFFLEFAIR_TUNNEL_API")

    def address(self) -> str:
        """Looks afresh each time, since an agent that shares its machine draws a new port when it restarts."""
        if self._given:
            return self._given
        try:
            return Path(f"{_agent_socket()}.tunnel-api").read_text().strip()
        except OSError:
            return "127.0.0.1:7404"

    def open(self, path: str, body: dict[str, Any], token: str | None = None, timeout: float = ANSWER_TIMEOUT) -> Answer:
        address = self.address()
        headers = {"Connection": "close", "Shufflefair-Protocol": PROTOCOLS}
        if token is not None:
            headers["Authorization"] = f"Bearer {token}"
        connection = http.client.HTTPConnection(address, timeout=timeout)
        try:
            connection.sock = _port.connect(connection.host, connection.port, timeout, _agent_socket())
            connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            connection.request("POST", path, json.dumps(body), headers)
            answer = Answer(connection)
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            is_slow = isinstance(error, socket.timeout)
            advice = "check that it runs, and that " + ("it reaches a leader" if is_slow else "tunnel_ports is set in its configuration")
            raise Error("no_agent", f"no agent answers at {address} ({error}): {advice}") from error
        if answer.protocol is None:
            answer.close()
            raise Error("bad_request", f"{address} is no agent, or one of a release before 0.2.0: upgrade the agent")
        return answer

    def call(self, path: str, body: dict[str, Any], token: str | None = None, timeout: float = ANSWER_TIMEOUT) -> dict[str, Any]:
        deadline = Deadline(timeout)
        answer = self.open(path, body, token, timeout)
        try:
            return answer.next(deadline.limit())
        finally:
            answer.close()


class Answer:
    """The lines of JSON with which the agent answers one request."""

    def __init__(self, connection: http.client.HTTPConnection) -> None:
        self._socket = connection.sock
        self._response = connection.getresponse()
        self.protocol = self._response.getheader("Shufflefair-Protocol")

    def next(self, timeout: float | None = ANSWER_TIMEOUT, own: str | None = None) -> dict[str, Any]:
        """Returns the next line, or raises the error that it tells of.

        Given the address of the caller's own connection, it passes over the refusals of other users' connections.
        """
        try:
            self._socket.settimeout(timeout)
            line: dict[str, Any] = json.loads(self._response.readline())
            while own and line.get("event") == "refused" and line.get("from") != own:
                line = json.loads(self._response.readline())
        except (OSError, ValueError, http.client.HTTPException) as error:
            raise Error("no_agent", f"lost the agent ({error})") from error
        if "error" in line:
            raise Error(line["error"], line.get("message", ""))
        return line

    def hang_up(self) -> None:
        """Ends the request. The agent still tells its last events."""
        with contextlib.suppress(OSError):
            self._socket.shutdown(socket.SHUT_WR)

    def close(self) -> None:
        self._response.close()

    def fileno(self) -> int:
        return self._response.fileno()
