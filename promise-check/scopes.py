"""Staff keys try every kind of write, while their scopes change and expire. judges.py works out which must be rejected."""

import math
import random
import re
import threading
import time
from typing import TYPE_CHECKING, Any

from cluster import sh
from common import threads
from evolution import new_key
from scenarios import LIGHT, cut_power, kill, restore, scenario
from workload import ROWS_EACH, entry, insert

if TYPE_CHECKING:
    from check import Findings
    from run import Run

MEMBER, QUOTA_MB, VALID_S = 33, 200, 40


def attempt(rng: random.Random, memo_bytes: int) -> tuple[str, str]:
    """A privilege, and a statement that needs it."""
    id, old = 2**40 + rng.getrandbits(56), MEMBER * ROWS_EACH + rng.randrange(ROWS_EACH)
    statements = {
        "INSERT entries": insert([(*entry(rng, id + i, MEMBER)[:9], "x" * memo_bytes) for i in range(1 + memo_bytes // 50)]),
        "UPDATE entries": f"UPDATE entries SET amount = amount + 1 WHERE id = {old}",
        "DELETE entries": f"DELETE FROM entries WHERE id = {old}",
        "INSERT funds": f"INSERT INTO funds (id, charity, name, budget) VALUES ({id}, {MEMBER}, 'New', 1)",
        "UPDATE funds": f"UPDATE funds SET budget = budget + 1 WHERE id = {MEMBER}",
    }
    return rng.choice(list(statements.items())[: 1 if memo_bytes else None])


def key_scopes(run: "Run", rejections_max: float = 20) -> None:
    """Staff keys write within and beyond their tables, their expiry and their share of the quota. One is narrowed, and one revoked."""
    run.start()
    member, done, until = run.client("normal", MEMBER), threading.Event(), int(time.time()) + VALID_S
    staff: dict[str, tuple[str, dict[str, Any]]] = {
        "clerk": ("FOR INSERT ON entries", {"writes": ["INSERT entries"]}),
        "editor": ("FOR UPDATE FOR DELETE ON entries", {"writes": ["UPDATE entries", "UPDATE funds", "DELETE entries"]}),
        "intern": (f"VALID UNTIL '{time.strftime('%FT%TZ', time.gmtime(until))}'", {"until": until}),
        "importer": ("QUOTA 1 PERCENT", {"bytes": QUOTA_MB * 10**4}),
        "leaver": ("", {}),
    }
    keys = {name: new_key(run, run.root / f"{name}.key") for name in [*staff, "friend"]}

    def grant(name: str) -> str:
        said = sh(run.troth, "key", "prove", run.root / f"{name}.key", "--network", run.out / "network.json", "--member", MEMBER)
        return f"GRANT KEY '{keys[name]}' TO '{name}' WITH PROOF '{re.findall('[0-9a-f]{128}', said)[0]}'"

    def set_scope(name: str, statement: str, scope: dict[str, Any]) -> None:
        reply = member.commit([statement], of=name, sets_scope=scope)
        run.record.probe(33, "a member grants, alters and revokes its staff's keys", reply["status"] == "committed", reply)

    def client_of(name: str, group: str, timeout: int = 30) -> Any:
        return run.client(group, flags=["--key", run.root / f"{name}.key"], timeout=timeout)

    def work(name: str, number: int) -> None:
        rng = random.Random(f"{run.seed}/{name}/{number}")
        client = client_of(name, "hog", 5) if name == "leaver" else client_of(name, "normal")  # a revoked key gets no receipt
        codes: list[str | None] = []
        # After 4 MB of such rejections, the member's expired keys get no more receipts either. See docs/sql.md.
        while codes.count("key_over_quota") < rejections_max and not done.wait(rng.expovariate(5)):
            needs, statements = zip(*(attempt(rng, 1000 * (name == "importer")) for _ in range(rng.choice([1, 1, 2]))), strict=True)
            codes.append(client.commit(["BEGIN", *statements, "COMMIT"], sql=statements, key=name, needs=needs).get("code"))
        client.stop()

    def harm() -> None:
        try:
            kill(run, 3)
            set_scope("editor", f"ALTER KEY '{keys['editor']}' FOR INSERT, UPDATE ON funds", {"writes": ["INSERT funds", "UPDATE funds"]})
            set_scope("leaver", f"REVOKE KEY '{keys['leaver']}'", {"is_revoked": True})
            restore(run, 1, 2)
            run.wait(max(0.1, until + 3 - time.time()))
            cut_power(run, 12)
        finally:
            done.set()

    for name, (clauses, scope) in staff.items():
        set_scope(name, f"{grant(name)} {clauses}", scope)
    run.wait(2)  # until every server knows the keys
    for name in ("clerk", "leaver"):
        client = client_of(name, "audit")
        for statement in (grant("friend"), f"ALTER KEY '{keys['clerk']}' FOR ALL", f"REVOKE KEY '{keys['editor']}'"):
            reply = client.ask(statement)[0]
            run.record(k="tapped", id=reply.get("id", "")[:80])
            run.record.probe(33, "a staff key cannot grant, widen or revoke a key", reply["status"] == "rejected", [name, reply])
        client.stop()
    threads([(harm,), *((work, name, number) for name in staff for number in range(2))])
    member.stop()


def key_scopes_unbounded(run: "Run") -> None:
    """As `key-scopes`, but a key that has used up its share goes on writing. It is expected to fail."""
    key_scopes(run, math.inf)


def lacks_only_receipts(found: "Findings") -> bool:
    """The known issue G85. Refused writes stay outstanding, which may also swell their clients' homes."""
    unfinished = [case for (promise, _), cases in found.broken.items() if promise == 10 for case in cases]
    return set(found.promises()) - {20} == {10} and all("has used up its share" in str(case) for case in unfinished)


scenario("features", **LIGHT, quota_mb=QUOTA_MB)(key_scopes)
scenario("features", **LIGHT, quota_mb=QUOTA_MB, fails_so=lacks_only_receipts)(key_scopes_unbounded)
