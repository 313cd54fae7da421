"""Charities add payees under generated ids and erase their names, and the members alter the table. judges.py judges the rows."""

import contextlib
import itertools
import random
import re
import threading
from pathlib import Path
from typing import TYPE_CHECKING, Any

from clients import Client
from cluster import SERVERS, address, url
from common import call, now, threads
from evolution import Members
from scenarios import EVERYONE, cut_power, damage, kill, restore, scenario

if TYPE_CHECKING:
    from run import Run

OWNERS = range(10, 16)
WINDOW_S = 55  # members can erase for a minute
SCRUBBED_WITHIN_S, METRICS_PORT = 400, 7475
NAME = re.compile(rb"payee-[0-9a-f]{20}")
ALTERATIONS = """ALTER TABLE payees RENAME note TO remark; ALTER TABLE payees DROP COLUMN spare;
    ALTER TABLE payees ALTER amount TYPE BIGINT; ALTER TABLE payees ADD COLUMN region BIGINT NOT NULL DEFAULT 3"""


class Payees:
    def __init__(self, run: "Run") -> None:
        self.run, self.taps, self.done, self.erase_until = run, run.taps(), threading.Event(), 0.0
        self.confirmed: dict[int, list[dict[str, Any]]] = {charity: [] for charity in OWNERS}
        self.erased: set[str] = set()

    def add(self, client: Client, row: dict[str, Any], is_alone: bool) -> None:
        sql = f"INSERT INTO payees ({', '.join(row)}) VALUES {tuple(row.values())} RETURNING id, token"
        began = now()
        if is_alone:
            reply, line = client.ask(sql)
            returned = client.line() if reply["status"] == "committed" else {}
        else:
            client.ask("BEGIN")
            returned = client.ask(sql)[0]
            reply, line = client.ask("COMMIT")
        self.record(reply, line | {"t0": began}, k="payee", row=row, generated=returned.get("rows", [None])[0], is_alone=is_alone)
        if reply["status"] == "committed":
            self.confirmed[row["charity"]].append(row)

    def erase(self, client: Client, row: dict[str, Any], by: int) -> None:
        reply, line = client.ask(f"ERASE name FROM payees WHERE charity = {row['charity']} AND tag = {row['tag']}")
        self.record(reply, line, k="erasure", name=row["name"], is_entitled=by == row["charity"])
        if reply["status"] == "committed" and by == row["charity"]:
            self.erased.add(row["name"])

    def record(self, reply: dict[str, Any], line: dict[str, Any], **fields: object) -> None:
        self.run.record(**line, **fields, id=reply.get("id", "")[:80], pos=reply.get("position"), code=reply.get("code"))

    def write(self, charity: int) -> None:
        rng, client = random.Random(f"{self.run.seed}/payees/{charity}"), self.run.client("payees", charity, flags=self.taps)
        client.deferring = list
        for tag in itertools.count():
            if self.done.wait(rng.expovariate(5)):
                break
            row = {"charity": charity, "tag": tag, "name": f"payee-{rng.randbytes(10).hex()}", "amount": rng.randrange(1000)}
            self.add(client, row, rng.random() < 0.6)
            if now() < self.erase_until and (rows := self.confirmed[rng.choice([charity] * 3 + [rng.choice(OWNERS)])]):
                self.erase(client, rng.choice(rows), charity)
        client.stop()

    def ask(self, client: Client, where: str, past: int | None = None, **fields: object) -> None:
        seen = client.seen
        reply, line = client.ask(f"SELECT * FROM payees {'' if past is None else f'FOR SYSTEM_TIME AS OF HEIGHT {past}'} WHERE {where}")
        rows = [dict(zip(reply["columns"], row, strict=True)) for row in reply.get("rows", [])]
        # A search by name ends with a further round trip, so the header that proved its rows may be older than the one that it names.
        proven_from = reply.get("as_of") if past is None else seen if "name" in fields else reply.get("height")
        self.run.record(k="payees", **line, **fields, as_of=reply.get("as_of"), proven_from=proven_from, is_past=past is not None, rows=rows)

    def read(self, number: int, via: list[str]) -> None:
        rng, client = random.Random(f"{self.run.seed}/payees' reader/{number}"), self.run.client("payees", via=via)
        while not self.done.wait(rng.expovariate(3)):
            if rows := self.confirmed[charity := rng.choice(OWNERS)]:
                row, past = rng.choice(rows), rng.randint(0, client.seen) if rng.random() < 0.3 else None
                if rng.random() < 0.3:
                    self.ask(client, f"name = '{row['name']}'", past, name=row["name"])
                else:
                    first, last = row["tag"], row["tag"] + 15
                    self.ask(client, f"charity = {charity} AND tag BETWEEN {first} AND {last}", past, charity=charity, tags=[first, last])
        client.stop()

    def read_everything(self, machine: int) -> None:
        client = self.run.client("final", via=[url(machine)], needs=machine, flags=["--strict"])
        self.ask(client, "true")
        self.ask(client, "true", past=client.seen // 2)
        client.stop()


def names_in_state(run: "Run", server: int) -> set[str]:
    found: set[bytes] = set()
    for path in (run.cluster[server].disk.path / "data/state").rglob("*"):
        with contextlib.suppress(OSError):
            found.update(NAME.findall(path.read_bytes()))
    return {name.decode() for name in found}


def unscrubbed(server: int) -> float:
    metrics = call(f"http://{address(server)}:{METRICS_PORT}", "/metrics")[1].decode()
    return float(re.findall(r"(?m)^troth_unscrubbed_erasures\S* (\S+)", metrics)[0])


def await_scrubs(run: "Run", erased: set[str]) -> None:
    """The files are searched as soon as a validator says that its scrubs have ended."""
    began, waiting = now(), set(SERVERS)
    while waiting and now() < began + SCRUBBED_WITHIN_S:
        for server in [i for i in waiting if not unscrubbed(i)]:
            waiting.remove(server)
            if not (names := names_in_state(run, server)):
                raise RuntimeError(f"no name at all was found in the files of server {server}")
            run.record.probe(93, "a scrub leaves no erased value in a validator's state", not names & erased, [server, sorted(names & erased)[:5]])
        run.wait(1)
    run.say(f"the scrubs went on for {now() - began:.0f} s after the load")
    run.record.probe(93, "every scrub ends", not waiting, sorted(waiting))


def enact(run: "Run", members: Members, changes: str, **fields: object) -> None:
    proposal = members.approved(changes)
    reply, line = members.client.ask(f"ENACT '{proposal}'")
    members.require("a proposal is enacted by over two thirds", reply["status"] == "committed", reply)
    run.record(**line, **fields, id=reply["id"][:80], pos=reply["position"])


def payees(run: "Run") -> None:
    """Ids are generated, names are erased and columns are altered, while servers are killed, lose power and go back to old disks."""
    cluster = run.cluster
    for i in SERVERS:
        settings = cluster[i].folder / "settings.toml"
        text = re.sub("(?m)^# scrub_after_s = .*", "scrub_after_s = 5", settings.read_text())
        text = re.sub("(?m)^# save_interval_ms = .*", "save_interval_ms = 250", text)  # a scrub pauses for 64 saves at a time
        settings.write_text(re.sub("(?m)^metrics_listen = .*", f'metrics_listen = "0.0.0.0:{METRICS_PORT}"', text))
    run.start()
    work, members = Payees(run), Members(run)

    def story() -> None:
        try:
            kill(run, 3)
            copies = {i: cluster.copy(i) for i in run.pick(2)}
            work.erase_until = now() + WINDOW_S
            run.wait(5)
            with run.fault("they go back to disks from before the erasures", copies, restarts=True):
                cluster.replace_disks(copies)
                cluster.start(copies)
            restore(run, 0, 2, [12])
            cut_power(run, 12)
            row = next(row for row in work.confirmed[OWNERS[0]] if row["name"] not in work.erased)
            erasure = f"ERASE name FROM payees WHERE charity = {row['charity']} AND tag = {row['tag']}"
            enact(run, members, erasure, k="erasure", name=row["name"], is_entitled=True)
            work.erased.add(row["name"])
            with run.fault("the table is altered, beside SIGKILL", dead := run.pick(3), restarts=True):
                cluster.kill(dead)
                enact(run, members, ALTERATIONS, k="altered")
                run.wait(3)
                cluster.start(dead)
            damage(run, "state")
        finally:
            work.done.set()

    reaches = [[], [], [*run.liars.values(), url(run.honest)], *([url(i)] for i in EVERYONE)]
    threads([(story,), *((work.write, charity) for charity in OWNERS), *((work.read, *reader) for reader in enumerate(reaches))])
    run.end_load()
    threads((work.read_everything, i) for i in EVERYONE)
    await_scrubs(run, work.erased)
    run.finish()


scenario("features", founding=lambda _: ["--schema", Path(__file__).resolve().with_name("payees.sql")], readers=6, long=0, rows_per_s=500)(payees)
