"""Makes each of Dask's P2P shuffles a coflow: `dask scheduler --preload shufflefair.dask`.

docs/connectors.md is the guide, and journal/decisions/connectors.md has the reasons.
"""

from __future__ import annotations

from distributed import Scheduler

from ._scheduler import Coflows


async def dask_setup(scheduler: Scheduler) -> None:
    coflows = Coflows(scheduler)
    await coflows.greet()
    scheduler.add_plugin(coflows, name="shufflefair")
