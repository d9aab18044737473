"""Runs a server behind a slow user-space tunnel that shares its one core, as on a fleet.

Run it as root in a network namespace of your own (`unshare --net`), in which the server then has
the address 10.99.0.2. It prints the tunnel's counters every `--interval` seconds.
"""

import argparse
import fcntl
import os
import select
import signal
import struct
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

TUNSETIFF = 0x400454CA
TUN_WITHOUT_PACKET_INFO = 0x1001
MTU = 60_000
# How far the tunnel may catch up after it has waited for the core.
MAX_BURST_SECONDS = 0.02


def open_device(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), TUN_WITHOUT_PACKET_INFO))
    return descriptor


def configure_device(prefix: list[str], name: str, address: str, queue_length: int) -> None:
    for command in (
        f"ip address add {address}/24 dev {name}",
        f"ip link set {name} mtu {MTU} txqueuelen {queue_length} up",
    ):
        subprocess.run([*prefix, *command.split()], check=True)


def describe_server(pid: int) -> str:
    sockets = Path(f"/proc/{pid}/net/sockstat").read_text().splitlines()[1].split()
    devices = Path(f"/proc/{pid}/net/dev").read_text().splitlines()
    device = next(line.split() for line in devices if "server:" in line)
    memory_mb = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096 / 1e6
    return f"connections {sockets[2]}, dropped packets {device[12]}, memory {memory_mb:.0f} MB"


def forward_packets(
    arguments: argparse.Namespace, server: subprocess.Popen[bytes], routes: dict[int, int]
) -> None:
    start_time = report_time = free_time = time.monotonic()
    byte_count = 0
    while server.poll() is None:
        for source in select.select(list(routes), [], [], 0.1)[0]:
            with suppress(BlockingIOError):
                # Acknowledgements must not queue behind data, so each turn is a count of bytes.
                turn_end = byte_count + MTU // 2
                while byte_count < turn_end:
                    length = os.write(routes[source], os.read(source, MTU))
                    byte_count += length
                    free_time = max(free_time, time.monotonic() - MAX_BURST_SECONDS)
                    free_time += length / (arguments.rate * 1e6)
        now = time.monotonic()
        time.sleep(max(0.0, free_time - now))
        if now >= report_time + arguments.interval:
            rate = byte_count / (now - report_time) / 1e6
            print(f"{now - start_time:4.0f} s: {rate:.0f} MB/s, {describe_server(server.pid)}")
            sys.stdout.flush()
            report_time, byte_count = now, 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=90, help="MB/s, of both directions together")
    parser.add_argument("--queue-length", type=int, default=500, help="packets in each direction")
    parser.add_argument("--core", type=int, default=0)
    parser.add_argument("--interval", type=float, default=10)
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    os.sched_setaffinity(0, [arguments.core])
    client_device, server_device = open_device("client"), open_device("server")
    server = subprocess.Popen(["unshare", "--net", *arguments.command])
    try:
        while os.readlink(f"/proc/{server.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        subprocess.run(["ip", "link", "set", "server", "netns", str(server.pid)], check=True)
        enter_namespace = ["nsenter", "--net", f"--target={server.pid}"]
        configure_device(enter_namespace, "server", "10.99.0.2", arguments.queue_length)
        configure_device([], "client", "10.99.0.1", arguments.queue_length)
        routes = {client_device: server_device, server_device: client_device}
        forward_packets(arguments, server, routes)
    finally:
        server.terminate()
        server.wait()


if __name__ == "__main__":
    main()
