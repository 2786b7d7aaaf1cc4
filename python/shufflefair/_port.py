"""Connects to the agent's port only if the kernel shows that no stranger has it.

internal/net/sock/agentport.go has the same rule. See journal/decisions/knowing-the-agent.md.
"""

from __future__ import annotations

import contextlib
import errno
import ipaddress
import os
import socket
import struct
import sys
from pathlib import Path

USUAL_HOME = Path("/var/lib/shufflefair")
UNMAPPED_USER = 65534  # In a user namespace, this stands for everyone outside.

# These are from sock_diag(7).
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, LOOPBACK_INDEX, ANY = 4, 20, 1, 1, 0xFFFFFFFF
REQUEST = struct.Struct("=IHH8x BB2xI H2x16s16xIII")  # the header; family, protocol and states; port, address, interface and cookie
ANSWER = struct.Struct("=80xII")  # the user and the inode
ERROR = struct.Struct("=4xH10xi")  # the kind of any answer, and the number of an error


def connect(host: str, port: int, timeout: float, agent_socket: Path) -> socket.socket:
    """Raises ConnectionRefusedError if a stranger has the port."""
    *earlier, last = (str(found[4][0]) for found in socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
    for ip in earlier:
        with contextlib.suppress(OSError):
            return _connect(ip, port, timeout, agent_socket)
    return _connect(last, port, timeout, agent_socket)


def _connect(ip: str, port: int, timeout: float, agent_socket: Path) -> socket.socket:
    if os.environ.get("SHUFFLEFAIR_AGENT_UID") == "any":
        return socket.create_connection((ip, port), timeout)
    address = ipaddress.ip_address(ip)
    address = getattr(address, "ipv4_mapped", None) or address
    if address.is_unspecified:  # That leads to loopback.
        address = ipaddress.ip_address("127.0.0.1" if address.version == 4 else "::1")
    ip = str(address)
    if sys.platform != "linux" or not address.is_loopback:
        advice = "if no other user can take that port, set SHUFFLEFAIR_AGENT_UID=any"
        raise ConnectionRefusedError(f"nothing was sent, since only Linux's loopback shows who listens; {advice}")
    user, inode = _listener_at(address.packed, port)
    if not _is_trusted(user, agent_socket):
        advice = f"if the agent runs as that user, set SHUFFLEFAIR_AGENT_UID={user}"
        raise ConnectionRefusedError(f"user {user} has the port, and was sent nothing; {advice}")
    with contextlib.ExitStack() as undo:
        s = undo.enter_context(socket.create_connection((ip, port), timeout))
        if _listener_at(address.packed, port) != (user, inode):
            raise ConnectionRefusedError("the port has changed hands")
        undo.pop_all()
    return s


def _listener_at(ip: bytes, port: int) -> tuple[int, ...]:
    family = socket.AF_INET if len(ip) == 4 else socket.AF_INET6
    header = REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(REQUEST.pack(*header, family, socket.IPPROTO_TCP, ANY, socket.htons(port), ip, LOOPBACK_INDEX, ANY, ANY))
        answer = kernel.recv(1024)
    kind, error = ERROR.unpack_from(answer)
    if kind != SOCK_DIAG_BY_FAMILY:
        code = errno.ECONNREFUSED if -error == errno.ENOENT else -error
        raise OSError(code, os.strerror(code))
    return ANSWER.unpack_from(answer)


def _is_trusted(user: int, agent_socket: Path) -> bool:
    if user in (0, os.geteuid()) or os.environ.get("SHUFFLEFAIR_AGENT_UID") == str(user):
        return True
    for home in USUAL_HOME, agent_socket.parent:
        with contextlib.suppress(OSError):
            if home.stat().st_uid == user != UNMAPPED_USER:
                return True
    return False
