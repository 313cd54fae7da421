"""The proxy, where it differs from PostgreSQL or from its own guide."""

import os
import re
import socket
import threading
import time
from pathlib import Path

import psycopg
from harness import PROXY, TROTH, BugShown, Network, bug_if, until

FUNDS = "CREATE TABLE funds (id INT PRIMARY KEY, balance INT);"


def cl9_a_prepared_query_on_the_catalogues_never_changes(net: Network, trigger: bool) -> None:
    """Under `--strict` a query must see every confirmed change. The control prepares nothing."""
    net.up(FUNDS)
    database = net.proxy("--strict")
    query = "SELECT count(*) FROM information_schema.columns WHERE table_name = 'funds' AND column_name = 'frozen'"

    def has_column() -> bool:
        return database.execute(query, prepare=trigger).fetchone() == (1,)

    assert not has_column()
    net.enact("ALTER TABLE funds ADD frozen BOOLEAN")
    time.sleep(3)  # The proxy may keep its catalogue for a second.
    bug_if(not has_column(), "the prepared query does not see the new column")


def cl13_the_catalogues_name_no_columns_for_a_check(net: Network, trigger: bool) -> None:
    """Django finds the constraint that a migration must drop by its columns. The control's is a `UNIQUE`."""
    net.up(
        FUNDS.replace("balance INT", f"balance INT CONSTRAINT rule {'CHECK (balance >= 0)' if trigger else 'UNIQUE'}")
    )
    [(columns,)] = net.proxy().execute("SELECT conkey FROM pg_constraint WHERE conname = 'rule'").fetchall()
    bug_if(not columns, "`conkey` is empty, so Django's migration leaves the constraint")
    assert columns == [2], columns


def dr13_a_dead_clients_commit_is_forgotten(net: Network, trigger: bool) -> None:
    """A relay holds the commit until the client has hung up. The control kills the proxy at that moment."""
    net.up(FUNDS)
    is_held, is_released = threading.Event(), threading.Event()

    def hold_commits(path: str, body: bytes) -> tuple[int, bytes]:
        reply = net.forward(path, body)
        if "submit" in path:
            is_held.set()
        if is_held.is_set():
            is_released.wait()
        return reply

    database = net.proxy("--server", net.mock(hold_commits))
    database.pgconn.send_query(b"INSERT INTO funds VALUES (1, 500)")
    until(lambda: is_held.is_set() and net.rows("SELECT id FROM funds"), "the write has committed")
    if trigger:
        with socket.socket(fileno=os.dup(database.fileno())) as link:
            link.shutdown(socket.SHUT_WR)
        is_released.set()
        until(lambda: not list(net.dir.glob("proxy-home/*.outbox/*")), "the proxy has forgotten the write")
    else:
        net.processes["proxy"].kill()
        net.processes["proxy"].wait()
        is_released.set()
    told = net.attempt("outcome", "--home", "proxy-home")
    bug_if(
        "No transaction is outstanding" in told.stdout + told.stderr,
        "`troth outcome` knows nothing of the stored write",
    )
    assert "committed" in told.stdout + told.stderr, told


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


def dv1_a_second_create_type_replaces_the_first(net: Network, trigger: bool) -> None:
    """PostgreSQL fails with `duplicate_object`. In the control a table uses the type."""
    net.spawn("dev", TROTH, "cluster", "up", "net", "--dev", "--port", net.port, "--listen", net.address(PROXY))
    net.wait_for("dev", "ready:")
    database = net.connect()
    database.execute("CREATE TYPE stage AS ENUM ('draft')")
    if not trigger:
        database.execute("CREATE TABLE grants (id INT PRIMARY KEY, stage stage)")
    try:
        database.execute("CREATE TYPE stage AS ENUM ('paid')")
    except psycopg.errors.DuplicateObject:
        return
    raise BugShown("the second declaration has replaced the first")


def pn1_a_wider_type_changes_an_open_transactions_answer(net: Network, trigger: bool) -> None:
    """A sum of `BIGINT`s is `NUMERIC`, so its division is no longer whole. The control widens another column."""
    net.up("CREATE TABLE gifts (id INT PRIMARY KEY, pence INT, other INT);")
    net.sql("INSERT INTO gifts VALUES (1, 1675, 0)")
    database, query = net.proxy("--strict"), "SELECT sum(pence) / 100 FROM gifts"
    database.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    assert database.execute(query).fetchone() == (16,)
    net.enact(f"ALTER TABLE gifts ALTER {'pence' if trigger else 'other'} TYPE BIGINT")
    net.connect().execute(query)  # Another session tells the proxy of the change.
    [pounds] = database.execute(query).fetchone()
    bug_if(pounds != 16, f"one query gave 16 and then {float(pounds)} in one transaction")
