"""Subscribers among three liars, which drop changes, repeat old replies and hold changes back."""

import contextlib
import json
import re
import subprocess
import threading
import time
from typing import TYPE_CHECKING, Any

import conditions
import wire
from cluster import SERVERS, url
from common import call, digest, now
from conditions import AND, COMPARE, ID, LESS, SINCE, UNTIL, Condition, compare
from liar import Liar
from scenarios import cut_power, kill, restore, scenario, shuffled
from workload import DONORS, YEAR, insert

if TYPE_CHECKING:
    from run import Run

TIMED_S, CATCH_UP_S = 60, 60
QUERIES = [
    "SELECT id, budget FROM funds WHERE charity = 0",
    "SELECT id, budget FROM funds WHERE budget % 2 = 1",
    "SELECT * FROM entries WHERE fund = 1",
    "SELECT id, memo FROM entries WHERE fund = 40",  # most of its updates change neither column
    f"SELECT id, amount * 2 FROM entries WHERE party >= {DONORS}",
    "SELECT id, amount, at FROM entries WHERE kind = 'payment' AND country = 7",
    f"SELECT id, amount FROM entries WHERE fund = 41 OR party = {DONORS + 1}",
]


def moved_on(condition: Condition, height: int) -> Condition:
    """The poll that a subscriber makes next, once this one has brought it to that height."""
    for part in condition.walk():
        if part.tag == COMPARE and part.rest[0] in (SINCE, UNTIL):
            position = int.from_bytes(part.rest[3:], "little") // 2 & 65535
            part.rest = part.rest[:2] + wire.value((height + (position == 0) << 16) + position)
    return condition


class Concealer(Liar):
    """It tells the truth in most polls, so that subscribers stay with it."""

    def __call__(self, path: str, body: bytes) -> Any:
        is_poll = path.startswith("/v1/query") and body and body[wire.query_start(body)] == 0 and body[conditions.first_scan(body) + 2] == 1
        if not is_poll:
            return super().__call__(path, body)
        subject = body[wire.query_start(body) :]
        lie = self.rng.choice(["drop", "repeat", "delay", "hold back", "hold back", *["none"] * 10])
        if lie == "drop":  # all rows but the first ones
            body = conditions.rewritten(body, lambda whole: Condition(AND, [whole, compare(ID, LESS, 1)]))
        status, reply = call(self.url, path, body)
        if status != 200:
            return status, reply
        stamps, header, *_ = wire.split_reply(reply)
        proof, is_holding = self.tape.get(subject, (None, False))
        if is_holding or lie == "hold back" and proof:
            # It goes on proving that nothing is new, under the subscriber's own header and with fresh stamps.
            self.tape[subject] = proof, True
            self.record(k="lie", lie="poll hold back")
            return 200, stamps + proof
        following = conditions.rewritten(body, lambda poll: moved_on(poll, wire.header(header).height))
        status, early = call(self.url, path, following)
        if status == 200:
            self.tape.setdefault(following[wire.query_start(following) :], (early[len(wire.split_reply(early)[0]) :], False))
        earlier, self.tape["last poll"] = self.tape.get("last poll", b""), reply[len(stamps) :]
        if lie in ("drop", "repeat", "delay"):
            self.record(k="lie", lie=f"poll {lie}")
        time.sleep(self.rng.uniform(0.1, 5) if lie == "delay" else 0)
        return 200, stamps + earlier if lie == "repeat" else reply


class Subscriber:
    """One `troth watch`. After a kill it resumes from its cursor."""

    def __init__(self, run: "Run", number: int, via: list[str], is_timed: bool, is_steady: bool) -> None:
        self.run, self.number, self.via, self.is_steady = run, number, via, is_steady
        self.sql, self.cursor = QUERIES[number % len(QUERIES)], run.root / f"cursor-{number}"
        self.is_timed, self.starts, self.said, self.has_begun = is_timed, 0, "", threading.Event()

    def start(self, *options: str) -> None:
        run, self.starts = self.run, self.starts + 1
        command = [run.troth, "watch", "--network", run.out / "network.json", "--home", run.root / f"homes/watch-{self.number}"]
        command += ["--format=json", "--cursor", self.cursor, "-c", self.sql, *options, *(f"--server={one}" for one in self.via)]
        self.process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.reader = threading.Thread(target=self.listen, daemon=True)
        self.reader.start()

    def listen(self) -> None:
        since = now()
        for line in self.process.stdout or []:
            self.said = line
            if begun := re.search(r"Watching for changes after height ([\d,]+)", line):
                since = now()
                if not self.has_begun.is_set():
                    self.run.record(k="subscribed", c=self.number, sql=self.sql, after=int(begun[1].replace(",", "")), is_timed=self.is_timed)
                    self.has_begun.set()
            elif line.startswith('{"height"') and line.endswith("\n"):
                heard, change = now(), json.loads(line)
                sides = {side: digest("", change[side]) for side in ("added", "removed")}
                self.run.record(k="change", c=self.number, h=change["height"], t=heard, since=since, process=self.starts, is_steady=self.is_steady, **sides)

    def kill(self) -> None:
        self.run.record.probe(77, "`troth watch` does not end by itself", self.process.poll() is None, [self.number, self.said[:300]])
        self.process.kill()
        self.process.wait()
        self.reader.join()

    def height(self) -> int:
        with contextlib.suppress(FileNotFoundError):
            return int(self.cursor.read_text())
        return 0


def change_every_result(run: "Run") -> int:
    """A cursor moves only with a change. Returns a height that every cursor must now reach."""
    heights = []
    for charity, fund in [(0, 40), (1, 1)]:
        row = (2**39 + charity, charity, fund, "payment", 1, YEAR, DONORS + 1, 0, 7, "the last")
        statements = [insert([row]), f"UPDATE funds SET budget = budget + 1 WHERE id = {fund}"]
        client = run.client("normal", charity)
        heights.append(int(client.commit(["BEGIN", *statements, "COMMIT"], sql=statements)["height"]))
        client.stop()
    return heights[0]


def subscriptions(run: "Run") -> None:
    """Subscribers are killed and resume, among liars that drop, repeat and hold back. Then the servers are harmed too."""
    run.start()
    twelve, surrounded = [run.liars.get(i, url(i)) for i in SERVERS], [*run.liars.values(), url(run.honest)]
    everyone = [Subscriber(run, n, twelve if n < 42 else surrounded, is_timed=n < 42, is_steady=n % 2 == 0) for n in range(56)]
    for subscriber in everyone:
        subscriber.start()
    for subscriber in everyone:
        run.record.probe(77, "a subscription begins among three liars", subscriber.has_begun.wait(30), subscriber.number)
    with run.fault("subscribers meet three liars, and half of them are killed now and then", []):
        began = now()
        while now() < began + TIMED_S:
            run.wait(0.5, 1.5)
            victim = run.rng.choice([subscriber for subscriber in everyone if not subscriber.is_steady])
            victim.kill()
            victim.start()
        run.record(k="timed", t0=began, t1=now())
        run.wait(3)
    shuffled(run, (kill, 4), (restore, 1, 1), (cut_power, 12))
    run.end_load()
    last = change_every_result(run)
    for number in range(len(everyone), len(everyone) + len(QUERIES)):  # these have been away since the founding
        everyone.append(Subscriber(run, number, twelve, is_timed=False, is_steady=True))
        everyone[-1].start("--after=0")
    end = now() + CATCH_UP_S
    while (behind := [subscriber.number for subscriber in everyone if subscriber.height() < last]) and now() < end:
        run.wait(0.5)
    run.record.probe(77, "every subscriber reaches the present", not behind, behind)
    for subscriber in everyone:
        subscriber.kill()
    run.record(k="watched until", h=last)
    run.finish()


scenario("features", liar=Concealer, readers=4, long=0, rows_per_s=500)(subscriptions)
