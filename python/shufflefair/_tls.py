"""Keeps a block's socket watched once the standard library's TLS has taken it over."""

from __future__ import annotations

import socket
import ssl
from typing import Any

from ._socket import Socket, Watched


class TLSSocket(Watched, ssl.SSLSocket):  # type: ignore[misc]
    def unwrap(self) -> socket.socket:
        return super().unwrap() if self._may_end() else self


class _Chooser(ssl.SSLSocket):
    """Gives a block's socket the class above, and any other the usual one."""

    def __new__(cls, **settings: Any) -> Any:
        plain = Socket.with_descriptor(settings["fileno"])
        if plain is None:
            return ssl.SSLSocket.__new__(ssl.SSLSocket, **settings)
        secure = TLSSocket.__new__(TLSSocket, **settings)
        plain.pass_to(secure)
        return secure


def watch_tls() -> None:
    """Uses the library's hook for the class of `wrap_socket`. A program that has its own hands its sockets out."""
    if ssl.SSLContext.sslsocket_class is ssl.SSLSocket:
        ssl.SSLContext.sslsocket_class = _Chooser
