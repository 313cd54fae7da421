"""The proxy, where it differs from PostgreSQL or from its own guide."""

import re
from pathlib import Path

import psycopg
from harness import BugShown, Network, bug_if

FUNDS = "CREATE TABLE funds (id INT PRIMARY KEY, balance INT);"


def dr14_a_long_list_of_pairs_fails_in_a_transaction(net: Network, trigger: bool) -> None:
    """The control's list is short."""
    net.up(FUNDS)
    net.sql("INSERT INTO funds VALUES (1, 1)")
    database, pairs = net.proxy(), ", ".join(f"({n}, {n})" for n in range(900 if trigger else 9))
    try:
        with database.transaction():
            database.execute(f"DELETE FROM funds WHERE (id, balance) IN ({pairs})")
    except psycopg.errors.ProgramLimitExceeded:
        raise BugShown("a DELETE by 900 pairs fails with 54000") from None


def st3_one_query_takes_memory_without_bound(net: Network, trigger: bool) -> None:
    """A query's rows are bounded at 512 MiB, but the keys of its join are not counted. The control's keys are short."""
    net.up("CREATE TABLE notes (id INT PRIMARY KEY, memo TEXT);")
    net.sql("INSERT INTO notes VALUES (1, NULL)")
    key = f"repeat(n::text, {100_000 if trigger else 10})"
    try:
        net.proxy().execute(f"SELECT count(*) FROM generate_series(1000, 1350) n JOIN notes ON memo = {key}")
    except psycopg.errors.ProgramLimitExceeded:
        assert trigger
    peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{net.processes['proxy'].pid}/status").read_text())[1])
    bug_if(peak_kib > 768 * 1024, f"one query took the proxy to {peak_kib // 1024} MiB")


def st4_an_upsert_after_a_savepoint_aborts(net: Network, trigger: bool) -> None:
    """The upsert reads nothing that its client sees. The control has no savepoint."""
    net.up(FUNDS)
    net.sql("INSERT INTO funds VALUES (1, 100)")
    database = net.proxy()
    database.execute("BEGIN; SAVEPOINT a" if trigger else "BEGIN")
    database.execute("INSERT INTO funds VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET balance = funds.balance + 5")
    net.sql("UPDATE funds SET balance = balance + 1 WHERE id = 1")
    try:
        database.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        raise BugShown("the savepoint made a blind upsert conflict") from None
