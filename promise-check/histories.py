"""All servers go back to old copies, and the operators begin a second history from those."""

import json
import signal
from typing import TYPE_CHECKING

import wire
import workload
from backups import tell_mirrors
from clients import Client
from cluster import MIRRORS, SERVERS, sh, url
from common import call, now
from scenarios import EVERYONE, scenario

if TYPE_CHECKING:
    from run import Run

QUESTION = "SELECT id FROM entries WHERE party = 77777"
INSERT = "INSERT INTO entries (id, charity, fund, kind, amount, at, party) VALUES ({}, 0, 0, 'donation', 1, 0, 77777)"
SIGNED_ID, ENTRIES = 10**9 + 100, 4


def ignore(**_: object) -> None:
    """More than f servers are faulty, so only the clients are judged."""


def signed_write(run: "Run") -> bytes:
    """It stays valid for ten minutes."""
    seed = bytes.fromhex((run.cluster.net / "keys/charity-0.key").read_text().strip())
    row = [SIGNED_ID, 0, 0, 0, 1, workload.YEAR, 77777, 0, 0, ""]
    transaction = wire.insertion(wire.public(seed), run.rng.randbytes(16), int(now() * 1000) + 600_000, ENTRIES, row)
    return bytes(run.cluster.network.submission(seed, transaction))


def follow_the_restart(run: "Run", client: Client, old_write: bytes) -> None:
    (file := run.root / "told.json").write_text(run.cluster.seen_by_servers.read_text())
    client.common[1] = file
    for i in SERVERS:
        call(url(i), "/v1/submit", old_write)
    run.wait(3)
    written, rows = client.ask(INSERT.format(10**9 + 200))[0], client.ask(QUESTION)[0].get("rows")
    client.stop()
    run.record.probe(95, "a client that is told of the restart writes to the new history", written["status"] == "committed", written)
    run.record.probe(95, "no write of the first history is in the second, even if it is sent again", rows == [[10**9 + 200]], json.dumps(rows))


def two_histories(run: "Run") -> None:
    """All servers go back to old copies, and so make a second history. Clients that saw the first must stop."""
    cluster = run.cluster
    run.start(load=False)
    run.stop.set()
    cluster.kill(EVERYONE, signal.SIGTERM)
    copies = {i: cluster.copy(i) for i in EVERYONE}
    cluster.start(EVERYONE)
    run.await_current(EVERYONE)
    clients = {name: Client(run, ignore, name, 0, timeout=10) for name in ("was restarted", "is in use, and asks", "is in use, and writes")}
    call(url(0), "/v1/submit", old_write := signed_write(run))
    for number, client in enumerate(clients.values()):
        written = client.ask(INSERT.format(10**9 + number))[0]
        if written["status"] != "committed" or not (rows := client.ask(QUESTION)[0].get("rows")):
            raise RuntimeError(f"the first history does not work: {written}")
    if [SIGNED_ID] not in rows:
        raise RuntimeError("the first history did not take the write that was signed here")
    clients["was restarted"].stop()
    with run.fault("old disks", EVERYONE, awaited=SERVERS):
        cluster.replace_disks(copies)
        sh(run.troth, "disk", "vouch", "--despite-lost-votes", *(cluster[i].folder for i in SERVERS))  # or they would wait for good
        cluster.start(SERVERS)  # a mirror would stop at the restart
    while min(s.get("height") or 0 for s in run.statuses(SERVERS).values()) < max(client.seen for client in clients.values()) + 5:
        run.wait(0.3)
    for name, client in clients.items():
        seen, reply = client.seen, client.ask("UPDATE funds SET budget = budget + 1 WHERE id = 0" if "writes" in name else QUESTION)[0]
        has_stopped = reply["status"] not in ("verified", "committed") and "has restarted from height" in reply.get("reason", "")
        run.record.probe(40, f"a client that {name} stops at the second history, and reports the restart", has_stopped, [f"its own write was confirmed below height {seen}", reply])
        client.stop()
    with run.fault("the mirrors are told of the restart", MIRRORS):
        tell_mirrors(run)
        cluster.start(MIRRORS)
    follow_the_restart(run, clients["is in use, and asks"], old_write)


scenario("known", liars=0)(two_histories)
