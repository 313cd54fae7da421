"""How long clients wait in and after an overload, in a stall of the chain, and beside servers that are away."""

import asyncio
import contextlib
import random
import re
import resource
import time
from collections.abc import Iterator
from typing import TYPE_CHECKING

import conditions
from cluster import PORT, SERVERS, address, sh, url
from common import Flag, now, threads
from scenarios import LIGHT, scenario
from workload import DONORS

if TYPE_CHECKING:
    from run import Run

CROWD, CROWD_ROWS = 6000, 600  # so many visitors each ask for so many rows, again and again
SERVERS_CORES, CROWD_PROCESSES = 2, 4
PROVEN_AFTER_S = 13  # the newest header must be 10 s old, and the peers have a second to answer


@contextlib.contextmanager
def phase(run: "Run", name: str, group: str = "normal") -> Iterator[None]:
    began = now()
    yield
    run.record(k="phase", name=name, g=group, t0=began, t1=now())


def crowd(run: "Run", part: int, stop: Flag) -> None:
    """One process's share of the visitors. Each has an address of its own, keeps its connection, and tries another server a second after a refusal."""
    body = run.cluster.network.request(conditions.ENTRIES, conditions.compare(conditions.ID, conditions.LESS, CROWD_ROWS).encode())
    request = b"POST /v1/query HTTP/1.1\r\nhost: troth\r\ncontent-length: %d\r\n\r\n" % len(body) + body
    rng, counts = random.Random(f"{run.seed}/crowd/{part}"), {"served": 0, "refused": 0}
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    async def visit(source: str) -> None:
        reader, writer = await asyncio.open_connection(address(rng.choice(SERVERS)), PORT, local_addr=(source, 0), limit=1 << 20)
        with contextlib.closing(writer):
            while True:
                writer.write(request)
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(re.findall(rb"(?i)content-length: (\d+)", head)[0]))
                if not head.startswith(b"HTTP/1.1 200"):
                    return
                counts["served"] += 1

    async def visitor(number: int) -> None:
        while True:
            await asyncio.sleep(rng.uniform(0.5, 1.5))
            with contextlib.suppress(OSError, EOFError):
                await visit(f"10.9.{number // 250}.{number % 250 + 1}")
            counts["refused"] += 1

    async def until_stopped() -> None:
        visitors = [asyncio.create_task(visitor(number)) for number in range(part, CROWD, CROWD_PROCESSES)]
        while not stop.wait() and not any(task.done() for task in visitors):
            await asyncio.sleep(0.2)

    asyncio.run(until_stopped())
    run.say(f"a part of the crowd was served {counts['served']} times, and refused {counts['refused']} times")


def overload(run: "Run") -> None:
    """All machines share two cores. Twice a crowd asks more than they can serve, the second time while three are dead."""
    cluster = run.cluster
    cluster.cores = cluster.cores[-SERVERS_CORES:]
    sh("ip", "addr", "add", "10.9.0.0/16", "dev", "lo")
    run.start()
    with phase(run, "usual"):
        run.wait(15)
    for dead in map(run.pick, (0, 3)):
        stop, began = Flag(), now()
        run.say(what := f"a crowd of {CROWD} arrives" + f", and {dead} are killed" * bool(dead))
        processes = [run.fork(crowd, run, part, stop) for part in range(CROWD_PROCESSES)]
        with phase(run, "overloaded"):
            run.wait(5)
            cluster.kill(dead)
            run.wait(30)
        stop.set()
        for process in processes:
            process.join()
        # Requests are excused until 10 s after the crowd has left, with the grace that every fault has.
        run.record(k="fault", what=what, machines=[], bearable=False, t0=began, t1=now(), t2=now() + 5, back=True)
        with run.fault("the crowd has left", dead, restarts=bool(dead), promises=(12, 58)):
            run.wait(10)
            with phase(run, "recovered"):
                run.wait(15)
            counters = [status.get("connections", {}) for status in run.statuses(SERVERS).values()]
            cluster.start(dead)
        if sum(any(counter.get(name) for name in ("paused_ms", "refused", "busy_replies")) for counter in counters) < 9:
            raise RuntimeError(f"the crowd did not overload the servers: {counters}")


def stalled_chain(run: "Run") -> None:
    """Four servers are killed, and later five are paused, for long enough that the others can prove the stall."""
    cluster = run.cluster
    run.start()
    for count, harm, heal in [(4, cluster.kill, cluster.start), (5, cluster.pause, cluster.resume)]:
        with run.fault(f"{harm.__name__}, for 35 s", away := run.pick(count), restarts=count == 4):
            harm(away)
            with run.no_quorum():
                run.wait(PROVEN_AFTER_S)
                with phase(run, "stalled"):
                    run.wait(10)
                run.wait(12)
            heal(away)
        run.wait(5)  # the liars now have true proofs to replay


def failover(run: "Run") -> None:
    """New clients arrive, from 5 s after three servers have died or fallen silent."""
    cluster = run.cluster
    run.start()

    def visit(number: int, end: float) -> None:
        rng = random.Random(f"{run.seed}/visitor/{number}")
        while now() < end:
            client = run.client("visitor", via=[url(i) for i in SERVERS])
            client.ask("BEGIN"), client.ask("ROLLBACK")  # these ask no server, and keep the start of the process out of the wait
            client.query(f"SELECT id, at, amount FROM entries WHERE party = {rng.randrange(DONORS)}")
            client.stop()
            time.sleep(0.1)

    for name, harm, heal in [("dead", cluster.kill, cluster.start), ("silent", cluster.pause, cluster.resume)]:
        with run.fault(name, away := run.pick(3), restarts=name == "dead"):
            harm(away)
            run.wait(5)
            with phase(run, f"beside three {name} servers", "visitor"):
                threads((visit, number, now() + 25) for number in range(12))
            heal(away)


scenario("features", **LIGHT, liars=0)(overload)
scenario("features", **LIGHT | {"readers": 16})(stalled_chain)
scenario("features", **LIGHT, liars=0)(failover)
