"""A connection of Dask's through a tunnel of its own."""

from __future__ import annotations

import asyncio
import contextlib
import functools
from typing import Any

from distributed.comm import Comm, parse_address, unparse_host_port
from distributed.comm.registry import get_backend
from distributed.core import ConnectionPool

from .._agent import ACCEPT_TIMEOUT, Agent, Error
from ._patience import ENDING_THREADS, PATIENCE, off_the_loop


class Tunnel:
    def __init__(self, agent: Agent, request: dict[str, Any]) -> None:
        """Blocks until the agent has opened the port."""
        with contextlib.ExitStack() as undo:
            self._events = agent.open("/v1/tunnel?despite_drain=true", {**request, "once": True})
            undo.callback(self._events.close)
            entrance = self._events.next()
            self._entrance: str = unparse_host_port(entrance["host"], entrance["port"])
            undo.pop_all()

    async def dial(self, peer: str, stock: ConnectionPool) -> Comm:
        """Tries only once. Dask's own `connect` would go on trying a port that has closed, and take whatever answers there."""
        with contextlib.ExitStack() as undo:
            undo.callback(off_the_loop, self._events.close, ENDING_THREADS)  # A thread may still read them.
            connector = get_backend(parse_address(peer)[0]).get_connector()
            try:
                comm = await asyncio.wait_for(connector.connect(self._entrance, deserialize=stock.deserialize, **stock.connection_args), PATIENCE)
            except ValueError as error:  # Tornado raises this if the connection has closed just before TLS starts.
                raise ConnectionResetError(f"the tunnel to {peer} broke: {error}") from error
            undo.callback(comm.abort)
            await off_the_loop(functools.partial(self._await_acceptance, parse_address(comm.local_address)[1], peer))
            comm.local_info = comm.handshake_info()
            await comm.write(comm.local_info)
            comm.remote_info = await comm.read()
            comm.handshake_options = comm.handshake_configuration(comm.local_info, comm.remote_info)
            undo.pop_all()
            return comm

    def _await_acceptance(self, own: str, peer: str) -> None:
        """Raises the kind of error after which Dask sends again."""
        try:
            event = self._events.next(ACCEPT_TIMEOUT, own=own)
        except Error as error:
            raise ConnectionResetError(f"the tunnel to {peer} broke: {error}") from error
        if (event["event"], event.get("from")) != ("accepted", own):
            raise ConnectionResetError(f"the tunnel to {peer} has not taken the connection from {own}: {event}")

    def await_end(self) -> None:
        with contextlib.closing(self._events), contextlib.suppress(Error):
            while self._events.next()["event"] != "finished":
                pass
