"""Network namespaces, delayed links between them, and the processes that run there. They need root and iproute2."""

import fcntl
import json
import os
import signal
import struct
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from pathlib import Path

TUNSETIFF, IFF_TUN_WITHOUT_PACKET_INFO = 0x400454CA, 0x1001

Command = Sequence[object]


class RunError(Exception):
    """The run could not be made, which says nothing about the servers."""


def run(*command: object, ok: Sequence[int] = (0,)) -> str:
    words = [str(word) for word in command]
    result = subprocess.run(words, capture_output=True, text=True, check=False)
    if result.returncode not in ok:
        raise RunError(f"{' '.join(words)} failed: {result.stderr.strip()}")
    return result.stdout


@contextmanager
def running(command: Command, log: Path) -> Iterator["subprocess.Popen[bytes]"]:
    with log.open("ab") as output:
        process = subprocess.Popen([str(word) for word in command], stdout=output, stderr=output)
    try:
        yield process
    finally:
        process.kill()
        process.wait()


def isolate() -> None:
    """Starts this script again in network and mount namespaces of its own, unless it is there already."""
    # `unshare` keeps the id of the process, so no other process can pass for one that has its own namespace.
    if os.environ.get("TROTH_UNSHARED") != str(os.getpid()):
        os.environ["TROTH_UNSHARED"] = str(os.getpid())
        os.environ["no_proxy"] = "*"  # Only this script's own servers can be reached from there.
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@contextmanager
def namespace() -> Iterator[tuple[int, Command]]:
    """Makes a network namespace. Yields a process in it, and what to put before a command that is to run there."""
    with running(["unshare", "--net", "sleep", "infinity"], Path(os.devnull)) as holder:
        while os.readlink(f"/proc/{holder.pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        yield holder.pid, ["nsenter", "--net", "--target", str(holder.pid)]


@contextmanager
def delayed_link(devices: tuple[str, str], round_trip_ms: int, mbit_per_s: int = 0, prefix: Command = ()) -> Iterator[None]:
    """Makes two devices, and passes packets between them. `mbit_per_s` limits each connection, unless it is 0."""
    with ExitStack() as stack:
        ends = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in devices]
        for end, name in zip(ends, devices, strict=True):
            stack.callback(os.close, end)
            fcntl.ioctl(end, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO))
        command = [str(word) for word in [*prefix, Path(__file__).with_name("delay-packets"), round_trip_ms / 2, mbit_per_s]]
        for source, sink in [ends, ends[::-1]]:
            stack.callback(stack.enter_context(subprocess.Popen(command, stdin=source, stdout=sink)).kill)
        yield


def wait_until_ready(status: Command) -> None:
    deadline = time.monotonic() + 60
    # The command fails for as long as the chain has not started.
    while not all(server["ready"] for server in json.loads(run(*status, "--format", "json", ok=(0, 1)))["servers"]):
        if time.monotonic() > deadline:
            raise RunError("the servers were not ready after a minute")
        time.sleep(0.5)
