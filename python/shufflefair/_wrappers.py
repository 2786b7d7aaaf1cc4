"""Finds the objects that the standard library has put around a socket, and that write to it or end it behind its back."""

from __future__ import annotations

import contextlib
import functools
import gc
import io
import os
import socket
import stat
import sys
import threading
import traceback
import weakref
from collections.abc import Callable, Collection
from typing import Any

_asking = threading.Lock()


def files_of(inodes: Collection[int]) -> dict[int, list[tuple[socket.socket | None, Any]]]:
    """Returns the open files that write to the sockets with these inodes, each with the socket that it has, if any.

    Only the garbage collector knows of them all. A two-way file does not say what it writes to, but every file passes
    `isatty` down, so each is asked that while the sockets listen for the question.
    """
    objects = gc.get_objects()
    files: dict[int, list[tuple[socket.socket | None, Any]]] = {}
    asked: list[tuple[int, socket.socket | None]] = []
    with _asking, contextlib.ExitStack() as undo:
        for raw in objects:
            if type(raw) in (socket.SocketIO, io.FileIO):
                with contextlib.suppress(OSError, ValueError):  # It is closed.
                    status = os.fstat(raw.fileno())
                    if raw.writable() and stat.S_ISSOCK(status.st_mode) and (inode := status.st_ino) in inodes:
                        raw.isatty = functools.partial(asked.append, (inode, getattr(raw, "_sock", None)))
                        undo.callback(delattr, raw, "isatty")
        for file in objects:
            if type(file) in (io.TextIOWrapper, io.BufferedWriter):
                with contextlib.suppress(Exception):  # It is closed, or somebody else's.
                    file.isatty()
                if asked:
                    inode, owner = asked[0]
                    files.setdefault(inode, []).append((owner, file))
                    asked.clear()
    return files


def caller(module: str, kind: str) -> Any:
    """Returns the nearest object of a class whose method is running on this thread, or None."""
    wanted = getattr(sys.modules.get(module), kind, ())  # Nothing is imported, so a program pays only for what it uses.
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__", "").startswith(module) and isinstance(found := frame.f_locals.get("self"), wanted):
            return found
    return None


def current_exceptions() -> dict[int, BaseException]:
    """Returns the exceptions that this thread is raising or handling, by their `id`.

    An `ExitStack` catches what one of its callbacks raises, and keeps that to itself while it runs the others.
    """
    found = [sys.exc_info()[1]]
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__") == "contextlib" and "pending_raise" in frame.f_code.co_varnames:
            state = frame.f_locals
            if state.get("pending_raise"):  # Newer Pythons keep it in `exc`.
                found.append(state["exc"] if "exc" in state else state["exc_details"][1])
    return {id(error): error for error in found if error is not None}


def in_a_finalizer() -> bool:
    return any(frame.f_code.co_name == "__del__" for frame, _ in traceback.walk_stack(sys._getframe()))


def intercept(owner: Any, name: str, replacement: Callable[..., Any]) -> None:
    """Has one object's method call `replacement(owner, method, *arguments)` instead. It does not keep the object alive."""
    reference, function = weakref.ref(owner), getattr(type(owner), name)

    def method(*args: Any, **settings: Any) -> Any:
        return replacement(reference(), functools.partial(function, reference()), *args, **settings)

    setattr(owner, name, method)


def stand_in(owner: Any, replacements: dict[str, Callable[..., Any]]) -> None:
    """Is like `intercept`, for methods that a program may hold in place of the object. Those keep it alive, as usual."""
    owner._replacements = replacements
    owner.__class__ = _subclass(type(owner), tuple(replacements))


@functools.lru_cache(maxsize=64)
def _subclass(kind: type, names: tuple[str, ...]) -> type:
    def relay(name: str) -> Callable[..., Any]:
        def method(self: Any, *args: Any, **settings: Any) -> Any:
            return self._replacements[name](self, functools.partial(getattr(kind, name), self), *args, **settings)

        return method

    return type(kind.__name__, (kind,), {"__slots__": (), "__module__": kind.__module__, **{name: relay(name) for name in names}})
