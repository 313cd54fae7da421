"""Totals from materialized views, percentiles and popular queries, which are also read from the last known state in halts."""

import random
import threading
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from clients import Client
from cluster import MIRRORS, SERVERS, url
from common import Record, call, digest, now, threads
from evolution import Members
from liar import Front
from scenarios import EVERYONE, cut_power, damage, kill, others, restore, scenario, shuffled
from workload import DONORS, FUNDS, MONTH, YEAR, Workload

if TYPE_CHECKING:
    from run import Run

HALT_S = 22
OPENHANDS_VIEWS = Path(__file__).resolve().parent.parent / "examples/openhand/views.sql"
VIEW_OF_PAYEES = "SELECT party, count(*), sum(amount) FROM entries WHERE kind = 'payment' GROUP BY party"
VIEW_OF_CATEGORIES = "SELECT category, country, count(*), sum(amount) FROM entries GROUP BY category, country"
PAYEES = "SELECT party, sum(amount) FROM entries{t} WHERE kind = 'payment' GROUP BY party ORDER BY 2 DESC, 1 LIMIT 10"
CATEGORIES = "SELECT country, count(*), sum(amount) FROM entries{t} WHERE category = 3 GROUP BY country"
FROM_VIEWS = [
    PAYEES,
    "SELECT fund, count(*), sum(amount) FROM entries{t} WHERE kind = 'payment' GROUP BY fund ORDER BY 3 DESC, 1 LIMIT 10",
    "SELECT count(DISTINCT party) FROM entries{t} WHERE kind = 'payment'",
    "SELECT country, kind, count(*), sum(amount) FROM entries{t} WHERE country = 3 GROUP BY country, kind",
]
POPULAR = [
    *(f"SELECT id, at, amount FROM entries{{t}} WHERE party = {party} ORDER BY at DESC, id LIMIT 5" for party in range(DONORS, DONORS + 8)),
    *(f"SELECT id, amount FROM entries{{t}} WHERE id >= {id} ORDER BY id LIMIT 20" for id in (0, 20, 1250, 1270)),
    *(f"SELECT * FROM entries{{t}} WHERE fund = {fund} AND kind = 'payment' AND at >= {YEAR} AND at < {YEAR + MONTH} ORDER BY amount DESC, id LIMIT 5" for fund in (0, 1, 40)),
]  # fmt: skip


class Popular(Workload):
    """Half of the queries are the same few, over rows that the writers change."""

    def query(self, rng: random.Random) -> str:
        return rng.choice(POPULAR) if rng.random() < 0.5 else str(super().query(rng))


class Totals(Popular):
    def query(self, rng: random.Random) -> str:
        fund, fraction = rng.choice([0, 1, rng.randrange(FUNDS)]), rng.choice([0, 0.25, 0.5, 0.75, 1])
        percentile = f"percentile_disc({fraction}) WITHIN GROUP (ORDER BY {rng.choice(['amount', 'at'])})"
        percentiles = [
            f"SELECT {percentile} FROM entries{{t}} WHERE fund = {fund} AND kind = 'payment'",
            f"SELECT kind, count(*), {percentile} FROM entries{{t}} WHERE fund = {fund} GROUP BY kind",
        ]
        choice = rng.random()
        return rng.choice([*FROM_VIEWS, CATEGORIES]) if choice < 0.03 else rng.choice(percentiles) if choice < 0.08 else super().query(rng)


def build_view(run: "Run", members: Members, name: str, definition: str, question: str) -> None:
    """Its question is asked all the while, and one server loses power and another its disk."""
    cluster, client = run.cluster, run.client("normal")

    def is_used() -> bool:
        return name in str(run.rows(f"EXPLAIN {question.replace('{t}', '')}"))

    members.enact(members.approved(f"CREATE MATERIALIZED VIEW {name} AS {definition}"))
    run.record.probe(87, "no query uses an unfinished view", not is_used())
    with run.fault("a view is built, while one server loses power and one its disk", harmed := run.pick(2), restarts=True):
        jobs = members.start_jobs()
        client.query(question)
        cluster.cut_power(harmed[:1], run.rng)
        cluster.replace_disks({harmed[1]: None})
        cluster.start(harmed)
        end = now() + 600
        while jobs.poll() is None and now() < end:
            client.query(question)
        jobs.kill()
        members.require("`troth job run` finishes every job", jobs.wait() == 0, jobs.communicate()[0][-500:])
    run.record.probe(87, "a finished view answers its question", is_used())
    client.stop()
    for i in EVERYONE:
        client = run.client("pinned", via=[url(i)], needs=i)
        client.query(question)
        client.stop()


def read_last_known(run: "Run") -> None:
    record, liars = Record(run.out / "last-known.jsonl"), list(run.liars.values())

    def reader(number: int, via: list[str]) -> None:
        rng = random.Random(f"{run.seed}/last known/{number}")
        client = Client(run, record, "dated", via=via, flags=["--last-known"])
        while not run.stop.wait(rng.expovariate(3)):
            reply, line = client.ask(sql := run.work.query(rng).replace("{t}", ""))
            if "rows" in reply:
                line |= {"as_of": reply["as_of"], "d": digest(sql, reply["rows"])}
            record(k="dated", **line, sql=sql, reaches_all=not via)
            if (choice := rng.random()) < 0.06:
                client.stop()
                client = Client(run, record, "dated", via=via, flags=["--last-known"]) if choice < 0.02 else client
        client.stop()

    among_liars = [run.liars.get(i, url(i)) for i in SERVERS + MIRRORS]
    reaches = [[], [], [], among_liars, [*liars, url(run.honest)], liars, [url(MIRRORS[0])], [url(run.honest)]]
    threads((reader, number, via) for number, via in enumerate(reaches))


def halt(run: "Run", count: int) -> None:
    with run.fault(f"SIGKILL for {HALT_S} s", dead := run.pick(count), restarts=True):
        run.cluster.kill(dead)
        with run.no_quorum():
            run.wait(3)
            began, heights = now(), [status.get("height") or 0 for status in run.statuses(others(dead)).values()]
            run.wait(HALT_S - 3)
            run.record(k="halt", t0=began, t1=now(), h=min(heights))
        run.cluster.start(dead)


def totals(run: "Run") -> None:
    """Views, percentiles and popular queries are read under faults, and from the last known state in three halts. One view is built meanwhile."""
    run.cluster.loses_memory = True
    run.start()
    run.record(k="also", p=87, t=0)
    for sql in FROM_VIEWS:
        if "view" not in (plan := str(run.rows(f"EXPLAIN {sql.replace('{t}', '')}"))):
            raise RuntimeError(f"no view answers {sql}: {plan}")
    run.processes.append(run.fork(read_last_known, run))
    build_view(run, Members(run), "category_totals", VIEW_OF_CATEGORIES, CATEGORIES)
    shuffled(run, (halt, 4), (halt, 6), (cut_power, 12, 1, 3), (restore, 1, 2, MIRRORS), (damage, "state"), (kill, 3))


def late_sign(run: "Run") -> None:
    """In a halt, a client's only server is busy, then shows its old header, and then falls silent. The client must keep its timeout."""
    run.start(load=False)
    run.stop.set()
    run.cluster.kill(dead := run.pick(6))
    run.wait(12)
    began = now()

    def relay(path: str, body: bytes) -> Any:
        if now() < began + 7:
            return 429, b'{"status":429,"title":"no","code":"busy","detail":"no"}'
        if not shown.is_set():
            reply = call(url(others(dead)[0]), path, body)
            shown.set()
            return reply
        return time.sleep(60)

    shown = threading.Event()
    client = Client(run, run.record, "dated", via=[Front(0, relay).url], flags=["--last-known"], timeout=20)
    run.record(k="dated", **client.ask("SELECT count(*) FROM funds")[1], reaches_all=False)
    client.stop()


scenario("features", liars=0)(late_sign)
scenario("features", work=Totals, vouches=False, founding=lambda _: ["--schema", OPENHANDS_VIEWS])(totals)
