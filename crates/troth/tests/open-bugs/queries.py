"""SQL that does something else than it should."""

import os
import re
import struct
import time

from harness import Network, bug_if, fetch, until

import wire  # isort: skip


def va5_a_wider_type_changes_what_a_view_answers(net: Network, trigger: bool) -> None:
    """PostgreSQL refuses to widen a column that a view reads. The control widens another."""
    net.up("""
        CREATE TABLE gifts (id INT PRIMARY KEY, pence INT NOT NULL, other INT);
        CREATE VIEW total AS SELECT sum(pence) / 100 AS pounds FROM gifts;""")
    height = net.sql("INSERT INTO gifts VALUES (1, 1250, 0), (2, 425, 0)")["height"]
    query = f"SELECT pounds FROM total FOR SYSTEM_TIME AS OF HEIGHT {height}"
    before = net.rows(query)
    net.enact(f"ALTER TABLE gifts ALTER {'pence' if trigger else 'other'} TYPE BIGINT")
    after = net.rows(query)
    bug_if(float(after[0][0]) != before[0][0], f"the view's past was {before}, and is now {after}")


def wr6_an_update_with_a_subquery_collides_with_itself(net: Network, trigger: bool) -> None:
    """The result is sound, and PostgreSQL accepts it. The control has a constant for the subquery."""
    net.up("""
        CREATE TABLE lists (id BIGINT PRIMARY KEY, name TEXT NOT NULL);
        CREATE TABLE items (id BIGINT PRIMARY KEY, list BIGINT NOT NULL, place BIGINT NOT NULL,
            UNIQUE (list, place));""")
    net.sql("INSERT INTO lists VALUES (1, 'aid'); INSERT INTO items VALUES (3, 1, 3), (2, 1, 2), (1, 1, 1)")
    chosen = "(SELECT id FROM lists WHERE name = 'aid')" if trigger else "1"
    updated = net.try_sql(f"UPDATE items SET place = place + 1 WHERE list = {chosen}")
    bug_if(updated.get("code") == "unique_violation", "moving every item down by one is rejected as a duplicate")
    assert updated["status"] == "committed", updated


def wr10_a_keys_listed_scope_names_the_wrong_table(net: Network, trigger: bool) -> None:
    """The key's table is renamed, and another takes its name. The control renames nothing."""
    drafts = "CREATE TABLE drafts (id BIGINT PRIMARY KEY);"
    net.up(drafts)
    key, proof = net.new_key("ana"), net.troth("key", "prove", "ana.key", "--member", 0).split()[0]
    net.sql(f"GRANT KEY '{key}' TO 'Ana' WITH PROOF '{proof}' FOR DELETE ON drafts")
    net.enact(f"ALTER TABLE drafts RENAME TO final; {drafts}" if trigger else drafts.replace("drafts", "final"))
    [[listed]] = net.rows("SELECT privileges FROM troth_key_scopes")
    [allowed] = [
        name for name in ("drafts", "final") if net.try_sql(f"DELETE FROM {name}", key="ana")["status"] == "committed"
    ]
    bug_if(allowed not in listed, f"the scope is listed as '{listed}', but the key can delete only from {allowed}")


def kn10_a_division_by_zero_drops_a_row(net: Network, trigger: bool) -> None:
    """PostgreSQL fails the query. The control divides by no zero."""
    net.up("CREATE TABLE funds (id INT PRIMARY KEY, spent INT, budget INT);")
    net.sql(f"INSERT INTO funds VALUES (1, 50, 10), (2, 50, {0 if trigger else 1})")
    answer = net.try_sql("SELECT id FROM funds WHERE spent / budget > 1 ORDER BY id")
    bug_if(answer.get("rows") == [[1]], "the row whose budget is 0 is left out of a verified answer, with no error")
    assert trigger or answer["rows"] == [[1], [2]], answer


def vector(items: list[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


def send_by_hand(net: Network, statement: bytes) -> None:
    """Signs a transaction of one statement as member 0, by docs/protocol.md, and waits for its receipt."""
    network, expiry_ms = wire.Network(net.dir / "net/network.json"), int(time.time() + 60) * 1000
    signer = bytes.fromhex(net.read("parties.txt").split()[-1])
    transaction = signer + os.urandom(16) + struct.pack("<Q", expiry_ms) + b"\0" + vector([statement])
    digest = wire.H(wire.TRANSACTION, network.id + transaction)
    seed = re.findall(r"(?m)^[^#]*?([0-9a-f]{64})", net.read("member-0.key"))[-1]
    (net.dir / "key.der").write_bytes(bytes.fromhex("302e020100300506032b657004220420" + seed))
    (net.dir / "message").write_bytes(b"troth transaction " + digest)
    net.must_call(
        *[
            "openssl",
            "pkeyutl",
            "-sign",
            "-rawin",
            "-keyform",
            "DER",
            "-inkey",
            "key.der",
            "-in",
            "message",
            "-out",
            "signature",
        ]
    )
    signed = transaction + (net.dir / "signature").read_bytes()
    ask = network.request(0, b"\0\2\0\0\0\3\2\2" + wire.value(expiry_ms) + b"\3\3\2" + wire.value(digest))
    body = ask[:1] + struct.pack("<I", len(signed)) + signed + ask[1:]
    count = "SELECT count(*) FROM troth_receipts"
    before = net.rows(count)
    until(lambda: fetch(net.port, "/v1/submit", body) and net.rows(count) != before, "the transaction has a receipt")


def rf3_two_rows_share_one_identity_value(net: Network, trigger: bool) -> None:
    """An altered client puts one reserved id into two rows. The control takes the next one."""
    net.up(
        "CREATE TABLE gifts (reference TEXT PRIMARY KEY, receipt BIGINT GENERATED ALWAYS AS IDENTITY, amount BIGINT);"
    )
    table = struct.pack("<H", 3)
    send_by_hand(net, b"\xa9" + table + struct.pack("<BH", 3, 9))  # This reserves nine ids.
    for row in ("a", 1, 100), ("b", 1 if trigger else 2, 999):
        send_by_hand(net, b"\0" + table + vector([vector([wire.value(cell) for cell in row])]))
    receipts = net.rows("SELECT receipt FROM gifts ORDER BY reference", "--strict")
    bug_if(receipts == [[1], [1]], "two live rows have the receipt 1")
    assert receipts == ([[1]] if trigger else [[1], [2]]), receipts
