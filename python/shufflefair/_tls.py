"""Keeps a block's socket watched once the standard library's TLS has taken it over."""

from __future__ import annotations

import errno
import os
import socket
import ssl
from typing import Any

from . import _kernel
from ._socket import Socket, Watched


class TLSSocket(Watched, ssl.SSLSocket):  # type: ignore[misc]
    suppress_ragged_eofs: bool

    def read(self, len: int = 1024, buffer: Any = None) -> Any:
        """Every read of TLS comes here. Some versions of `ssl` take a reset for an end that lacks TLS's closing message."""
        suppress, self.suppress_ragged_eofs = self.suppress_ragged_eofs, False
        try:
            result: Any = super().read(len, buffer)
        except (ssl.SSLEOFError, BrokenPipeError) as error:  # OpenSSL answers such an end with an alert, even after a half-close.
            if _kernel.was_reset(self):
                raise ConnectionResetError(errno.ECONNRESET, os.strerror(errno.ECONNRESET)) from error
            if not suppress:
                raise
            result = b"" if buffer is None else 0
        finally:
            self.suppress_ragged_eofs = suppress
        if len or result:
            self._stream.note_read(bool(result))
        return result

    def write(self, data: Any) -> int:
        return self._send_some(super().write, memoryview(data).nbytes, data)

    def unwrap(self) -> socket.socket:
        return super().unwrap() if self._may_end() else self


class _Chooser(ssl.SSLSocket):
    """Gives a block's socket the class above, and any other the usual one."""

    def __new__(cls, **settings: Any) -> Any:
        plain = Socket.with_descriptor(settings["fileno"])
        if plain is None:
            return ssl.SSLSocket.__new__(ssl.SSLSocket, **settings)
        secure = TLSSocket.__new__(TLSSocket, **settings)
        plain.pass_to_tls(secure)
        return secure


def watch_tls() -> None:
    """Uses the library's hook for the class of `wrap_socket`. A program that has its own hands its sockets out."""
    if ssl.SSLContext.sslsocket_class is ssl.SSLSocket:
        ssl.SSLContext.sslsocket_class = _Chooser
