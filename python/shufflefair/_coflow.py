from __future__ import annotations

import contextlib
import os
import socket
import threading
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from ._agent import Agent, Deadline, Error, persist
from ._connection import Connection
from ._wrappers import files_of

# After an exception the coflow is cancelled if that can be done in this time. Otherwise it expires.
CANCEL_PATIENCE = 5.0
# This bounds the sockets that a program has closed, and whose clean ends wait for the end of the block.
MAX_WITHHELD = 4096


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
        admitted = self._register(name, Deadline(timeout))
        coflow = Coflow(self, name, admitted["id"], admitted["ticket"])
        owner = os.getpid()  # A forked process that leaves the block does not end it.
        try:
            yield coflow
            if os.getpid() == owner:
                coflow._finish(Deadline(timeout))
        except BaseException as error:
            if os.getpid() == owner:
                coflow._cancel(error)
            raise

    def _register(self, name: str, deadline: Deadline) -> dict[str, Any]:
        try:
            return self._call("/v1/register", {"name": name}, deadline)
        except BaseException as error:
            # Unless it was refused, it may be queued. It would be admitted later, and hold its tenant's place.
            if not isinstance(error, Error):
                with contextlib.suppress(Error, OSError):  # Or the cancel could overtake a request that is still on its way.
                    self._call("/v1/register", {"name": name}, Deadline(0))
                self._cancel({"name": name, "reason": "the job gave up waiting"})
            raise

    def _cancel(self, request: dict[str, Any]) -> None:
        with contextlib.suppress(Error, OSError):
            self._call("/v1/cancel", request, Deadline(CANCEL_PATIENCE))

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
        self._connections: list[Connection] = []
        self._failure: Error | None = None  # of a connection that has been forgotten
        self._ended = False
        self._accept_broken = False

    def connect(self, host: str, port: int, *, timeout: float | None = None) -> socket.socket:
        """Returns a connection to a port on another host, whose bytes in both directions belong to the coflow.

        If the server refuses, this call or the first read or write fails. `timeout` becomes the socket's.
        """
        self._check_open()
        self._forget_finished()
        request = {"ticket": self._ticket, "host": host, "port": port, "once": True}
        connection = persist(lambda: Connection(self._client._agent, request), Deadline(timeout))
        connection.socket.settimeout(timeout)
        with self._lock:
            if self._ended:
                connection.reset()
            self._check_open()
            self._connections.append(connection)
        return connection.socket

    def accept_broken(self) -> None:
        """Says that the job has its answers, or has retried what broke.

        Connections that have broken, or break later, then fail neither the block nor the coflow. A job that speaks TLS
        needs this: TLS's closing message to a peer that has already closed cannot be told from a lost upload.
        """
        # This is off until called, because complete then no longer proves that every byte was taken. How many
        # failures it spares was not measured. See journal/bugs/clients/https-failed-after-a-whole-exchange.md.
        self._accept_broken = True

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
            if sum(c.withheld for c in self._connections) >= MAX_WITHHELD:
                advice = "call shutdown(SHUT_WR) on each that is whole"
                raise Error("agent_full", f"{MAX_WITHHELD} closed sockets wait for the end of the block: {advice}")

    def _end(self) -> list[Connection]:
        with self._lock:
            self._ended = True
            return self._connections

    def _finish(self, deadline: Deadline) -> None:
        connections = self._end()
        if self._failure and not self._accept_broken:
            raise self._failure
        if unsure := [connection for connection in connections if connection.may_have_unknown_files()]:
            files = files_of({connection.inode for connection in unsure})
            for connection in unsure:
                connection.adopt(files)
        for step in Connection.half_close, Connection.finish:
            for connection in connections:
                try:
                    step(connection, deadline)
                except Error:
                    if not self._accept_broken:
                        raise
        # The agent adds its own host, and the coordinators add every other that registered the name.
        try:
            self._client._call("/v1/seal", {"id": self.id, "hosts": [], "accept_broken": self._accept_broken}, deadline)
        except Error as error:
            if error.code != "coflow_closed":  # Another block with this name may have sealed it. The wait will tell.
                raise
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
        self._client._cancel({"id": self.id, "reason": f"the job raised {type(why).__name__}"})
