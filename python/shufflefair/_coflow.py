from __future__ import annotations

import contextlib
import os
import select
import socket
import struct
import threading
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ._agent import ANSWER_TIMEOUT, Agent, Answer, Deadline, Error, persist

# After an exception the coflow is cancelled if that can be done in this time. Otherwise it expires.
CANCEL_PATIENCE = 5.0


class Client:
    """One tenant's way to the cluster, through the agent on this host. Threads may share it."""

    def __init__(
        self,
        *,
        token: str | None = None,
        token_file: str | os.PathLike[str] | None = None,
        agent: str | None = None,
    ) -> None:
        if token is None and token_file is None:
            token_file = os.environ.get("SHUFFLEFAIR_TOKEN_FILE")
            token = os.environ.get("SHUFFLEFAIR_TOKEN")
        if not token and not token_file:
            raise Error("bad_token", "no token: pass token_file, or set SHUFFLEFAIR_TOKEN_FILE or SHUFFLEFAIR_TOKEN")
        self._token = token or ""
        self._token_file = token_file
        self._agent = Agent(agent)

    @contextlib.contextmanager
    def coflow(self, name: str | None = None, *, timeout: float | None = None) -> Iterator[Coflow]:
        """Registers a coflow for the block, and at its end seals it and waits until it is complete.

        If the block raises or one of its connections breaks, the coflow is cancelled.
        `timeout` bounds the wait for admission and the wait at the end, each in seconds.
        """
        name = name or uuid.uuid4().hex
        admitted = self._call("/v1/register", {"name": name}, Deadline(timeout))
        coflow = Coflow(self, name, admitted["id"], admitted["ticket"])
        try:
            yield coflow
            coflow._finish(Deadline(timeout))
        except BaseException as error:
            coflow._cancel(error)
            raise

    def _call(self, path: str, body: dict[str, Any], deadline: Deadline) -> dict[str, Any]:
        def attempt() -> dict[str, Any]:
            token = Path(self._token_file).read_text() if self._token_file else self._token
            return self._agent.call(path, body, token.strip())

        return persist(attempt, deadline)


class Coflow:
    """An admitted coflow, which `Client.coflow` makes."""

    def __init__(self, client: Client, name: str, id: int, ticket: str) -> None:
        self.name = name
        self.id = id
        self.delivered_bytes: int | None = None
        """All that the coflow carried, once it is complete."""
        self._client = client
        self._ticket = ticket
        self._lock = threading.Lock()
        self._connections: list[_Connection] = []
        self._failure: Error | None = None  # of a connection that has been forgotten
        self._ended = False

    def connect(self, host: str, port: int, *, timeout: float | None = None) -> socket.socket:
        """Returns a connection to a port on another host, whose bytes in both directions belong to the coflow.

        If the server refuses, the first read or write fails. `timeout` becomes the socket's.
        """
        self._check_open()
        self._forget_finished()
        request = {"ticket": self._ticket, "host": host, "port": port, "once": True}
        connection = persist(lambda: _Connection(self._client._agent, request), Deadline(timeout))
        connection.socket.settimeout(timeout)
        with self._lock:
            if self._ended:
                connection.reset()
            self._check_open()
            self._connections.append(connection)
        return connection.socket

    def _check_open(self) -> None:
        if self._ended:
            raise Error("coflow_closed", f"the block of coflow {self.name} has been left")

    def _forget_finished(self) -> None:
        """Lets go of the connections that are over, or a long job would run out of files."""
        with self._lock:
            for connection in [c for c in self._connections if c.is_over()]:
                self._connections.remove(connection)
                try:
                    connection.finish(Deadline(None))
                except Error as error:
                    self._failure = self._failure or error

    def _end(self) -> list[_Connection]:
        with self._lock:
            self._ended = True
            return self._connections

    def _finish(self, deadline: Deadline) -> None:
        connections = self._end()
        if self._failure:
            raise self._failure
        for connection in connections:
            connection.half_close()
        for connection in connections:
            connection.finish(deadline)
        # The agent adds its own host, and the coordinators add every other that registered the name.
        self._client._call("/v1/seal", {"id": self.id, "hosts": []}, deadline)
        while True:
            found = self._client._call("/v1/wait", {"id": self.id}, deadline)
            if found["state"] == "complete":
                self.delivered_bytes = found["service_bytes"]
                return
            if found["state"] != "active":
                raise Error(found["state"], f"coflow {self.name} did not complete: {found['reason']}")
            deadline.remaining(f"coflow {self.name} is sealed, and still active")

    def _cancel(self, why: BaseException) -> None:
        for connection in self._end():
            connection.reset()
        reason = f"the job raised {type(why).__name__}"
        with contextlib.suppress(Error, OSError):
            self._client._call("/v1/cancel", {"id": self.id, "reason": reason}, Deadline(CANCEL_PATIENCE))


class _Connection:
    """A socket through a tunnel of its own, and the events with which the agent tells how it ends."""

    def __init__(self, agent: Agent, request: dict[str, Any]) -> None:
        self._target = f"{request['host']}:{request['port']}"
        with contextlib.ExitStack() as undo:
            self._events: Answer = agent.open("/v1/tunnel", request)
            undo.callback(self._events.close)
            entrance = self._events.next()
            try:
                self.socket = socket.create_connection((entrance["host"], entrance["port"]), ANSWER_TIMEOUT)
            except OSError as error:
                raise Error("no_agent", f"the agent's port for {self._target} is gone ({error})") from error
            undo.callback(self.socket.close)
            # Until it has accepted, the agent could not tell whose a closed socket was.
            self._events.next()
            undo.pop_all()

    def is_over(self) -> bool:
        """Reports whether the program has closed the socket, and the agent has said how the connection ended."""
        if self.socket.fileno() >= 0:
            return False
        poll = select.poll()
        poll.register(self._events, select.POLLIN)
        return bool(poll.poll(0))

    def half_close(self) -> None:
        with contextlib.suppress(OSError):  # It may be closed, or broken, which the agent will tell.
            self.socket.shutdown(socket.SHUT_WR)

    def finish(self, deadline: Deadline) -> None:
        """Waits until the server has closed too, and raises if the connection broke."""
        waiting_for = f"the connection to {self._target} has not ended"
        try:
            self._drain(deadline, waiting_for)
            self._events.next(deadline.remaining(waiting_for))
        except Error as error:
            deadline.remaining(waiting_for)
            raise Error(error.code, f"the connection to {self._target} broke: {error.message}") from None
        finally:
            self._events.close()
        self.socket.close()

    def _drain(self, deadline: Deadline, waiting_for: str) -> None:
        while True:
            timeout = deadline.remaining(waiting_for)
            try:
                self.socket.settimeout(timeout)
                if not self.socket.recv(1 << 16):
                    return
            except OSError:  # The agent tells what became of a socket that is closed or broken.
                return

    def reset(self) -> None:
        with contextlib.suppress(OSError):
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.socket.close()
        self._events.close()
