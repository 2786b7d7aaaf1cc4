from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from .._agent import TRANSIENT, Error

T = TypeVar("T")

logger = logging.getLogger("distributed.shufflefair")

PASSING = TRANSIENT | {"peer_down", "peer_unreachable"}
# A shuffle waits this many seconds for an agent or for admission. It then fails.
PATIENCE = 600.0

# A call can block for seconds, so none takes a thread of the loop's own pool, which Dask needs. In an outage the endings pile
# up, so their repeats have threads of their own. Each first try keeps its turn, since a seal frees the next registration's slot.
THREADS = ThreadPoolExecutor(32, thread_name_prefix="shufflefair")
ENDING_THREADS = ThreadPoolExecutor(16, thread_name_prefix="shufflefair-ending")


def off_the_loop(call: Callable[[], T], threads: ThreadPoolExecutor = THREADS) -> asyncio.Future[T]:
    return asyncio.get_running_loop().run_in_executor(threads, call)


async def patiently(attempt: Callable[[], T], patience: float = PATIENCE, threads: ThreadPoolExecutor = THREADS) -> T:
    """Repeats a blocking call off the event loop, for as long as its failure may pass. The repeats run on `threads`."""
    deadline, pause, pool = time.monotonic() + patience, 0.01, THREADS
    while True:
        try:
            return await off_the_loop(attempt, pool)
        except Error as error:
            pool = threads
            if error.code not in PASSING or time.monotonic() > deadline:
                raise
            if pause < 1.0 <= 2 * pause:
                logger.warning("A shuffle waits for shufflefair: %s", error)
        await asyncio.sleep(pause)
        pause = min(2 * pause, 1.0)
