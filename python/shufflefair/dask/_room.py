"""What all the runs on one worker share, so that a hundred shuffles need no more files, claims or calls than a few."""

from __future__ import annotations

import asyncio
import resource
from collections.abc import Callable

from distributed.comm import Comm

# Dask's own pool has as many.
MOST_CONNECTIONS = 512
# A tunnel takes two files here and one at its peer, and Dask and the job need the rest.
FILES_PER_CONNECTION = 8
# Questions about tickets go through Dask's own pool, which the worker's heartbeats need too.
MOST_QUESTIONS = 16


def most_connections() -> int:
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return MOST_CONNECTIONS if files == resource.RLIM_INFINITY else max(1, min(MOST_CONNECTIONS, files // FILES_PER_CONNECTION))


class Room:
    """Each connection has a place from before it is opened until it is closed. An idle one gives way to any that is needed."""

    def __init__(self, places: int) -> None:
        self.questions = asyncio.Semaphore(MOST_QUESTIONS)
        self._places = asyncio.Semaphore(places)
        self._idle: dict[Comm, Callable[[], None]] = {}  # with the way to close each, the oldest first
        self._waiting = 0

    async def enter(self) -> None:
        if self._places.locked() and self._idle:
            next(iter(self._idle.values()))()
        self._waiting += 1
        try:
            await self._places.acquire()
        finally:
            self._waiting -= 1

    def leave(self) -> None:
        self._places.release()

    def rest(self, comm: Comm, close: Callable[[], None]) -> None:
        """`close` must call `wake` and `leave`."""
        self._idle[comm] = close
        if self._waiting:
            close()

    def wake(self, comm: Comm) -> None:
        self._idle.pop(comm, None)
