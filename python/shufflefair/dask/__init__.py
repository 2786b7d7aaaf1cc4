"""Makes each of Dask's P2P shuffles a coflow: `dask scheduler --preload shufflefair.dask`.

docs/connectors.md is the guide, and journal/decisions/connectors.md has the reasons.
"""

from __future__ import annotations

from distributed import Scheduler

from ._scheduler import Coflows


def dask_setup(scheduler: Scheduler) -> None:
    """Dask only logs a preload's errors, so whatever can fail is left to the plugin's start."""
    scheduler.add_plugin(Coflows(scheduler), name="shufflefair")
