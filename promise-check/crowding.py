"""Records how long each machine's threads wait for a core, which tells a crowded host from a fault of Troth's."""

import contextlib
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from common import Record, now

if TYPE_CHECKING:
    from cluster import Cluster

PERIOD_S = 2


def thread_times(pid: int) -> dict[Path, tuple[int, int]]:
    """The nanoseconds for which each thread has run, and has been ready to run without a core."""
    times = {}
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError, ValueError):
                ran, waited, _ = map(int, (thread / "schedstat").read_text().split())
                times[thread] = ran, waited
    return times


def watch(cluster: "Cluster", record: Record) -> None:
    before: dict[Path, tuple[int, int]] = {}
    while True:
        time.sleep(PERIOD_S)
        for number, machine in list(cluster.machines.items()):
            if process := machine.process:
                times = thread_times(process.pid)
                ran, waited = (sum(new[i] - before.get(thread, (0, 0))[i] for thread, new in times.items()) for i in (0, 1))
                before |= times
                record(k="cpu", t=now(), srv=number, ran=ran / 1e9, waited=waited / 1e9)


def slowdown(samples: list[dict[str, Any]], start: float, end: float) -> float:
    """The time for which the worst served machine's threads wanted a core, divided by the time for which they had one."""
    during = [sample for sample in samples if start <= sample["t"] <= end + PERIOD_S and sample["ran"] > 0]
    machines = ([sample for sample in during if sample["srv"] == number] for number in {sample["srv"] for sample in during})
    return max((1 + sum(s["waited"] for s in own) / sum(s["ran"] for s in own) for own in machines), default=1.0)
