"""Finds the exception under which the calling thread is cleaning up."""

from __future__ import annotations

import contextlib
import inspect
import queue
import sys

_UNWINDING = (contextlib.ExitStack.__exit__.__code__, contextlib.AsyncExitStack.__aexit__.__code__)


def current_failure() -> BaseException | None:
    """An `ExitStack` keeps one callback's exception out of `sys.exc_info` while it runs the others."""
    frame = inspect.currentframe()
    while frame := frame and frame.f_back:
        if frame.f_code in _UNWINDING and (held := frame.f_locals).get("pending_raise"):
            return held.get("exc") or held["exc_details"][1]  # The first is its name from Python 3.13 on.
    error = sys.exc_info()[1]
    return error.__context__ if error is not None and _is_full_pool(error) else error


def _is_full_pool(error: BaseException) -> bool:
    """urllib3 closes a spare connection, whose request is over, while it handles its own queue's refusal."""
    if not isinstance(error, queue.Full) or error.__traceback__ is None:
        return False
    handler = error.__traceback__.tb_frame
    return handler.f_code.co_name == "_put_conn" and str(handler.f_globals.get("__name__")).endswith("urllib3.connectionpool")
