#!/usr/bin/env python3
"""Reserves a block of 100 ports, by the rule of crates/server/src/port_block.rs: whoever listens on the last has them all.

As a command, it prints the block's first port, and keeps the block until its input ends.
"""

import socket
import sys
import time

BLOCK = 100
# Below the ports that the kernel hands to outgoing connections.
RESERVABLE = range(12_000, 32_000, BLOCK)
WAIT_SECONDS_MAX = 900


def reserve_at(first: int) -> socket.socket | None:
    """The block stays reserved until the result is closed."""
    try:
        reservation = socket.create_server(("127.0.0.1", first + BLOCK - 1))
    except OSError:
        return None
    # Only its holder may try a block's ports, or a server that is starting there could find its own taken.
    try:
        for port in range(first, first + BLOCK - 1):
            socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        reservation.close()
        return None
    return reservation


def reserve_ports() -> tuple[int, socket.socket]:
    """Returns the first port of any free block, and its reservation."""
    for first in RESERVABLE:
        if reservation := reserve_at(first):
            return first, reservation
    raise OSError(f"no {BLOCK} ports in a row are free")


def wait_for_ports(first: int) -> socket.socket:
    """Reserves this very block, as soon as all its ports are free."""
    deadline = time.monotonic() + WAIT_SECONDS_MAX
    while not (reservation := reserve_at(first)):
        if time.monotonic() > deadline:
            raise OSError(f"some of the ports from {first} to {first + BLOCK - 1} stay in use")
        time.sleep(0.2)
    return reservation


if __name__ == "__main__":
    port, held = reserve_ports()
    with held:
        print(port, flush=True)
        sys.stdin.read()
