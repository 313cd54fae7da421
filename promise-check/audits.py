"""Donors' own questions, which partial indexes and split proofs answer, among liars that misuse both."""

import random
from collections import Counter
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

import conditions
import wire
from cluster import url
from common import call, now, read_records, threads
from conditions import AND, EQUAL, ID, KIND, OR, Condition, compare
from liar import Liar
from scenarios import cut_power, kill, restore, scenario, shuffled
from workload import CHARITIES, DONORS, FUNDS, HOT, MONTH, ROWS_EACH, YEAR, Workload

if TYPE_CHECKING:
    from run import Run

FIRST_PARTIAL_INDEX, SPLIT = 4, 255  # as a proof's head names them


class Audits(Workload):
    def query(self, rng: random.Random) -> str:
        fund, charity = rng.choice([0, 1, rng.randrange(FUNDS)]), rng.choice([0, 1, rng.randrange(CHARITIES)])
        party, category, country = rng.randrange(DONORS), rng.randrange(20), rng.randrange(50)
        start, id = YEAR + rng.randrange(12) * MONTH, rng.choice([0, ROWS_EACH])
        month, day, paid = f"at >= {start} AND at < {start + MONTH}", f"at >= {start} AND at < {start + 86400}", "kind = 'payment'"
        where = rng.choice([
            f"{paid} AND country = {country}",
            f"{paid} AND category = {category} AND amount > 1000 AND {month}",
            f"{paid} AND charity = {charity} AND country = {country}",
            f"{paid} AND fund = {fund} AND category = {category}",
            f"NOT (kind <> 'payment' OR charity <> {charity})",
            # These do not imply the condition of a partial index, although its key would suit them.
            f"fund = {fund} AND category = {category}",
            f"country = {country} AND {day}",
            f"fund = {fund} AND category = {category} AND ({paid} OR amount > 1000)",
            f"fund = {fund} AND category = {category} AND NOT (kind = 'donation' AND amount < 500)",
            f"fund = {fund} OR party = {party}",
            f"fund = {fund} OR party = {party} OR id BETWEEN {id} AND {id + 40}",
            f"{paid} AND country = {country} OR party IN ({party}, {party + 1})",
            f"{paid} AND (country = {country} OR charity = {charity}) AND {month}",
            f"NOT (fund <> {fund} AND party <> {party})",  # this is not split, so it takes several pages
        ])  # fmt: skip
        rows = f"FROM entries{{t}} WHERE {where}"
        return rng.choice([
            f"SELECT * {rows}",
            f"SELECT id, amount {rows} ORDER BY amount DESC, id LIMIT 15",
            f"SELECT count(*), sum(amount), max(amount) {rows}",
            f"SELECT kind, count(*), sum(amount) FILTER (WHERE amount > 1000) {rows} GROUP BY kind",
            f"SELECT sum(CASE WHEN {paid} THEN amount ELSE 0 END) {rows}",
            f"SELECT id, sum(amount) OVER (PARTITION BY kind ORDER BY id) {rows} ORDER BY id",
            f"SELECT id, name FROM funds WHERE id IN (SELECT fund {rows})",
            f"SELECT fund {rows} UNION SELECT id FROM funds WHERE charity = {charity}",
        ])  # fmt: skip

    def transaction(self, rng: random.Random, charity: int, read: Callable[[str], Any]) -> Any:
        if rng.random() < 0.5:
            return super().transaction(rng, charity, read)
        id = charity * ROWS_EACH + rng.randrange(40 if charity in HOT else ROWS_EACH)
        change = rng.choice(["kind = 'payment'", "kind = 'donation'", f"country = {rng.randrange(50)}, category = {rng.randrange(20)}"])
        return "move between indexes", [f"UPDATE entries SET {change} WHERE id = {id}"]


class Narrower(Liar):
    """Gives the true answer to a narrower question: one about payments only, or one without a side of its OR."""

    def __call__(self, path: str, body: bytes) -> Any:
        if not path.startswith("/v1/query") or not body or body[conditions.first_scan(body)] != conditions.ENTRIES:
            return super().__call__(path, body)
        status, reply = call(self.url, path, conditions.rewritten(body, self.narrow))
        if status == 200:
            rest = wire.split_reply(reply)[3]
            index = rest[wire.skip_bytes(rest, wire.skip_bytes(rest, 0))]  # past the catalogue and the lineage
            self.record(k="lie", lie="split" if index == SPLIT else "partial" if index >= FIRST_PARTIAL_INDEX else "whole")
        return status, reply

    def narrow(self, condition: Condition) -> Condition:
        payments, choices = compare(KIND, EQUAL, 1), [part for part in condition.walk() if part.tag == OR and part.parts]
        if not choices or self.rng.random() < 0.2:
            return Condition(AND, [condition, payments])
        sides = self.rng.choice(choices).parts
        place = self.rng.randrange(len(sides))
        sides[place : place + 1] = self.rng.choice([[], [compare(ID, EQUAL, -1)], [Condition(AND, [sides[place], payments])]])
        return condition


def audits(run: "Run") -> None:
    """Rows move in and out of partial indexes. Liars answer from those where they may not, and drop sides of an OR."""
    run.start()
    run.record(k="also", p=71, t=0)
    end = now() + 40

    def ask_as_newcomers(number: int) -> None:
        """A new client has not yet learnt who lies."""
        rng, seen = random.Random(f"{run.seed}/newcomer/{number}"), 0
        while now() < end:
            client = run.client("surrounded", via=[*run.liars.values(), url(run.honest)], needs=run.honest)
            client.query(run.work.query(rng), past=rng.randint(0, seen) if rng.random() < 0.3 else None)
            client.stop()
            seen = client.seen

    threads((ask_as_newcomers, number) for number in range(4))
    shuffled(run, (kill, 3), (restore, 1, 2), (cut_power, 12))
    run.finish()
    lies = Counter(line["lie"] for line in read_records(run.out) if line["k"] == "lie")
    run.say(f"the liars sent {lies['partial']} proofs from partial indexes, and {lies['split']} split ones")
    if min(lies["partial"], lies["split"]) < 50:
        raise RuntimeError("too few lies came from partial indexes or were split; if the schema has changed, change audits.py")


scenario("features", work=Audits, liar=Narrower, readers=6, long=0, rows_per_s=300)(audits)
