from __future__ import annotations

import asyncio
import logging
import time
from collections.abc import Callable
from typing import TypeVar

from .._agent import TRANSIENT, Error

T = TypeVar("T")

logger = logging.getLogger("distributed.shufflefair")

PASSING = TRANSIENT | {"peer_down", "peer_unreachable"}
# A shuffle waits this many seconds for an agent or for admission. It then fails.
PATIENCE = 600.0


async def patiently(attempt: Callable[[], T], patience: float = PATIENCE) -> T:
    """Repeats a blocking call off the event loop, for as long as its failure may pass."""
    deadline, pause = time.monotonic() + patience, 0.01
    while True:
        try:
            return await asyncio.to_thread(attempt)
        except Error as error:
            if error.code not in PASSING or time.monotonic() > deadline:
                raise
            if pause < 1.0 <= 2 * pause:
                logger.warning("A shuffle waits for shufflefair: %s", error)
        await asyncio.sleep(pause)
        pause = min(2 * pause, 1.0)
