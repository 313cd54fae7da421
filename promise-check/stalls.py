"""Ordinary failures that must not stop the chain, or slow it for longer than they last."""

import itertools
from typing import TYPE_CHECKING

from cluster import SERVERS
from common import now
from scenarios import cut_power, scenario

if TYPE_CHECKING:
    from run import Run


def blocks_within(run: "Run", seconds: int) -> int:
    def height() -> int:
        return max(int(status.get("height") or 0) for status in run.statuses(SERVERS).values())

    before = height()
    run.wait(seconds)
    blocks = height() - before
    run.say(f"{blocks} blocks in {seconds} s")
    return blocks


def lost_route(run: "Run") -> None:
    """Two of three sites cannot reach each other, while both reach the third. The seats are dealt out in three ways."""
    run.start()
    for seats in (SERVERS, SERVERS[0::3] + SERVERS[1::3], run.rng.sample(SERVERS, 8)):
        first, second = sorted(seats[:4]), sorted(seats[4:8])
        with run.fault(f"there is no route between {first} and {second}", [], bearable=True):
            run.cluster.links(cut=itertools.product(first, second))
            blocks = blocks_within(run, 40)
            run.record.probe(10, "the chain makes a block a second without that route", blocks >= 40, blocks)
            missing = run.cluster[first[0]].status().get("missing_links")
            run.record.probe(10, "a server reports the links that it lacks", missing == second, missing)
            run.cluster.links()


def grown_timeouts(run: "Run") -> None:
    """Two servers are dead, and all clocks are set back for two minutes, in which every round is lost."""
    run.start()
    dead = run.pick(2)
    with run.fault(f"all clocks are set back, and {dead} are dead", SERVERS, restarts=True):
        run.cluster.kill(dead)
        run.cluster.set_clocks(SERVERS, -3600)
        run.wait(120)
        run.cluster.set_clocks(SERVERS, 0)
        run.wait(10)
        blocks = blocks_within(run, 10)
        run.record.probe(12, "the chain is at its full pace 10 s after the correction", blocks >= 30, blocks)
        run.cluster.start(dead)


def paused_quorum(run: "Run") -> None:
    """Three servers are dead, and a fourth is paused: three times for 3 s, and then for 30 s after a spell of slow disks."""
    run.start()
    paused, *dead = run.rng.sample(SERVERS, 4)

    def pause(seconds: int) -> None:
        run.cluster.pause([paused])
        run.wait(seconds)
        run.cluster.resume([paused])

    def check_pace() -> None:
        run.wait(10)
        blocks = blocks_within(run, 10)
        run.record.probe(12, "the chain is at its full pace 10 s after a pause", blocks >= 30, blocks)

    with run.fault(f"{dead} are dead, and {paused} is paused", SERVERS, restarts=True):
        run.cluster.kill(dead)
        run.wait(5)
        blocks_within(run, 10)
        for _ in range(3):
            run.wait(0.5)
            pause(3)
        check_pace()
        run.set_sync_time(SERVERS, 1000)
        run.wait(40)
        run.set_sync_time(SERVERS, 0)
        pause(30)
        check_pace()
        run.cluster.start(dead)


def one_slow_disk(run: "Run") -> None:
    """One server's syncs take about 500 ms for five minutes, and then three other servers are killed."""
    run.start()
    slow, *dead = run.rng.sample(SERVERS, 4)
    with run.fault(f"a sync takes about 500 ms on {slow}, and later {dead} are killed", [slow, *dead], bearable=True):
        run.set_sync_time([slow], 500)
        run.wait(300)
        run.say(f"it lags by {run.cluster[slow].status().get('lag_ms')} ms")
        run.cluster.kill(dead)
        killed = now()
        for _ in range(12):
            run.record.probe(10, "a block is made in every 10 s", blocks_within(run, 10) > 0, slow)
        run.record(k="steady", t0=killed - 10, t1=now(), limit=10)
        run.set_sync_time([slow], 0)
        run.cluster.start(dead)


def entry_point(run: "Run") -> None:
    """As in a container, `chmod` and `chown` run before each start. Then all machines lose power."""
    script = 'chmod 700 "$1" && chown -R 0:0 "$1" && shift && exec "$@"'
    for server in SERVERS:
        run.cluster[server].prefix = ["sh", "-c", script, "-", run.cluster[server].folder]
    run.start()
    cut_power(run, 12, 2)


# `scenario` has no annotations, so as a decorator it would erase those of these functions.
for function in (lost_route, grown_timeouts, paused_quorum, entry_point):
    scenario("further")(function)
scenario("further", liars=0, long=0, rows_per_s=100, readers=4, writers=5)(one_slow_disk)
