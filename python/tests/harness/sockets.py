"""Finds the process at the other end of a loopback connection."""

import contextlib
import os
import socket
import struct
from pathlib import Path

# See sock_diag(7).
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1
ALL_STATES = NO_COOKIE = -1
# `nlmsghdr` and `inet_diag_req_v2`.
REQUEST = struct.Struct("=IHH8x BB2xi 36s4xq")
# The type in `nlmsghdr`, and the inode in `inet_diag_msg`.
REPLY_TYPE, REPLY_INODE = struct.Struct("=4xH"), struct.Struct("=84xI")


def find_peer_inode(connection):
    """Return the inode of the socket at the other end of `connection`, or None if it is closed.

    `/proc/net/tcp` lists all sockets of the machine, so reading it takes seconds on a busy one.
    """
    hosts, ports = zip(connection.getpeername(), connection.getsockname(), strict=True)
    addresses = struct.pack("!HH16s16s", *ports, *map(socket.inet_aton, hosts))
    header = (REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST)
    body = (socket.AF_INET, socket.IPPROTO_TCP, ALL_STATES, addresses, NO_COOKIE)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(REQUEST.pack(*header, *body))
        reply = kernel.recv(4096)
    is_found = REPLY_TYPE.unpack_from(reply) == (SOCK_DIAG_BY_FAMILY,)
    return REPLY_INODE.unpack_from(reply)[0] if is_found else None


def is_connected_to_process(connection, pid):
    expected_target = f"socket:[{find_peer_inode(connection)}]"
    for path in Path(f"/proc/{pid}/fd").glob("*"):
        with contextlib.suppress(OSError):
            if os.readlink(path) == expected_target:
                return True
    return False
