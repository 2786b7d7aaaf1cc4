from __future__ import annotations

import asyncio
from typing import Any


def answer_only_what_is_stored(run: Any) -> None:
    """Holds each answer of a run back until all shards that came earlier have been stored.

    A sender repeats its shards if their connection breaks. Dask answers the repeat at once, even while it still works on the
    first copy. The barrier could then pass, and the output be read without them.
    """
    receive = run._receive
    storing: set[asyncio.Event] = set()

    async def receive_after_earlier(shards: Any) -> None:
        earlier, stored = list(storing), asyncio.Event()
        storing.add(stored)
        try:
            await receive(shards)
        finally:
            storing.remove(stored)
            stored.set()
        for other in earlier:
            await other.wait()
        if run._exception:
            raise run._exception

    run._receive = receive_after_earlier
