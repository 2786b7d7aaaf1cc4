"""Finds the exception under which the calling thread is cleaning up."""

from __future__ import annotations

import contextlib
import inspect
import sys

_UNWINDING = (contextlib.ExitStack.__exit__.__code__, contextlib.AsyncExitStack.__aexit__.__code__)


def current_failure() -> BaseException | None:
    """An `ExitStack` keeps one callback's exception out of `sys.exc_info` while it runs the others."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code in _UNWINDING and (held := frame.f_locals).get("pending_raise"):
            return held.get("exc") or held["exc_details"][1]  # The first is its name from Python 3.13 on.
    return sys.exc_info()[1]
