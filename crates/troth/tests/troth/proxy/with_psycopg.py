"""Stories for `proxy.rs`. The arguments are the proxy's URL, and the name of one."""

import os
import sys
import threading
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

import psycopg

URL, STORY = sys.argv[1:]
MARCH = datetime(2026, 3, 1, tzinfo=timezone.utc)


def connect(**options):
    connection = psycopg.connect(URL, **options)
    connection.add_notice_handler(lambda notice: print(notice.message_primary, file=sys.stderr))
    return connection


def same(found, wanted):
    assert repr(found) == repr(wanted), f"{found!r} is not {wanted!r}"


def fails(code, act, *arguments):
    try:
        act(*arguments)
    except psycopg.Error as error:
        assert error.sqlstate == code, f"{error.sqlstate} is not {code}: {error}"
    else:
        raise AssertionError(f"{arguments} did not fail with {code}")


def one(connection, sql, values=None):
    return connection.execute(sql, values).fetchone()[0]


def audit():
    sql = """SELECT id, at, amount, memo FROM entries
             WHERE fund = %s AND kind = %s AND amount > %s AND at >= %s AND at < %s ORDER BY id"""
    values, connection = (7, "payment", 100000, MARCH, date(2026, 4, 1)), connect()
    rows = connection.execute(sql, values).fetchall()
    for _ in range(2):
        same(connection.execute(sql, values, prepare=True, binary=True).fetchall(), rows)
    same(psycopg.ClientCursor(connection).execute(sql, values).fetchall(), rows)
    for id, at, amount, memo in rows:
        print(f"{id}|{at:%Y-%m-%d %H:%M:%S}+00|{amount}|{memo}")


def stream():
    for row in connect().cursor().stream("SELECT * FROM entries"):
        print(row)


def types():
    connection = connect(autocommit=True)
    full = ("it's \\ 米", True, MARCH - timedelta(days=20000, seconds=1), b"\0\xff", "so so", 2**63 - 1)
    rows = [(1, *full), (2, "", False, MARCH, b"", "low", 2**63 - 2), (3, *[None] * 6)]
    for cursor, mark in [(connection.cursor(), "%t"), (connection.cursor(), "%b"), (psycopg.ClientCursor(connection), "%s")]:
        cursor.executemany(f'INSERT INTO public."Odd things" VALUES ({", ".join([mark] * 7)})', rows)
        for binary in False, True:
            found = connection.execute('SELECT * FROM "Odd things" ORDER BY id', binary=binary)
            same([column.type_code for column in found.description], [20, 25, 16, 1184, 17, 25, 20])
            assert found.fetchall() == rows
            totals = connection.execute('SELECT sum(n), avg(-n), count(n), sum(id)::bigint FROM "Odd things"', binary=binary)
            same(totals.fetchone(), (Decimal(2**64 - 3), Decimal("-9223372036854775807"), 2, 6))
        fails("22003", connection.execute, 'SELECT n + n FROM "Odd things"')
        same(connection.execute('DELETE FROM "Odd things"').rowcount, 3)

    same(one(connection, "SELECT id * %b FROM funds WHERE id = 7", [0.1]), 7 * 0.1)
    for binary in False, True:
        found = connection.execute("SELECT id * %b FROM funds WHERE id = 7", [timedelta(days=-1, seconds=1.5)], binary=binary)
        same(found.fetchone(), (timedelta(days=-7, seconds=10.5),))
    for bound in Decimal("7.5"), Decimal("7E+0"):
        same(one(connection, "SELECT count(*) FROM funds WHERE id > %b", [bound]), 1)
    same(one(connection, "SELECT count(*) FROM entries WHERE at = %b", [MARCH + timedelta(microseconds=1)]), 0)

    sql = b"SELECT date_trunc($1, at) FROM entries FOR SYSTEM_TIME AS OF HEIGHT $2 WHERE at > $3 OR $3 IS NULL LIMIT $4"
    connection.pgconn.prepare(b"early", sql)
    described = connection.pgconn.describe_prepared(b"early")
    same([described.param_type(n) for n in range(described.nparams)] + [described.ftype(0)], [25, 20, 1184, 20, 1184])


def counts():
    alone, connection = connect(autocommit=True), connect()
    same(alone.execute("INSERT INTO funds (id, charity) VALUES (10, 1), (11, 1), (12, 1)").statusmessage, "INSERT 0 3")
    same(alone.execute("UPDATE funds SET budget = budget WHERE id > %s", [10]).statusmessage, "UPDATE 2")
    assert one(alone, "SHOW troth.warrant").startswith("committed · height ")
    same(alone.execute("DELETE FROM funds WHERE id = 99").statusmessage, "DELETE 0")

    # Another write to the same rows is no conflict, so long as the count stays true.
    connection.execute("INSERT INTO funds (id, charity) VALUES (13, 1)")
    same(connection.execute("UPDATE funds SET budget = budget + 1 WHERE id >= 10").rowcount, 4)
    alone.execute("UPDATE funds SET budget = 10 WHERE id = 10")
    connection.commit()
    same(one(alone, "SELECT budget FROM funds WHERE id = 10"), 11)

    same(connection.execute("DELETE FROM funds WHERE id >= 10").rowcount, 4)
    alone.execute("INSERT INTO funds (id, charity) VALUES (14, 1)")
    fails("40001", connection.commit)
    same(alone.execute("DELETE FROM funds WHERE id >= 10").rowcount, 5)

    # Its own row has no version yet, so a count could only be a guess.
    connection.execute("INSERT INTO funds (id, charity) VALUES (15, 1)")
    fails("0A000", connection.execute, "DELETE FROM funds WHERE _since > 0")
    connection.rollback()


def errors():
    connection = connect(autocommit=True)
    for code, sql in [
        ("42601", "SELECT FROM WHERE"),
        ("42P01", "SELECT * FROM nothing"),
        ("42703", "SELECT nothing FROM funds"),
        ("42883", "SELECT nothing(id) FROM funds"),
        ("22P02", "SELECT * FROM entries WHERE kind = 'gift'"),
        ("22012", "SELECT id / budget FROM funds"),
        ("22012", "SELECT id FROM funds WHERE id = 1 / 0"),
        ("22003", "UPDATE funds SET budget = 9223372036854775808 WHERE id = 7"),
        ("22012", "DELETE FROM funds WHERE id = 7 AND 1 / (id - 7) = 1"),
        ("22003", "UPDATE funds SET budget = id * 9223372036854775807 WHERE id = 7"),
        ("42701", "INSERT INTO funds (id, id) VALUES (30, 30)"),
        # The code does not come from the message, which may quote anything.
        ("42601", "SELECT id FROM funds WHERE id = 1 'there is no table'"),
        ("23502", "INSERT INTO funds VALUES (30, NULL)"),
        ("23505", "INSERT INTO funds VALUES (7, 1)"),
        ("23503", "DELETE FROM funds WHERE id = 7"),
        ("23503", "INSERT INTO entries VALUES (-1, 1, 99, 'payment', 1, 0)"),
        ("23514", "UPDATE funds SET budget = -1 WHERE id = 7"),
        ("42501", "UPDATE funds SET budget = 1 WHERE id = 8"),
        ("P0004", "ASSERT (SELECT count(*) FROM funds) = 0"),
        ("0A000", "CREATE TABLE t (id INT)"),
        ("42601", "ALTER KEY 'ab' FOR NOTHING"),
        ("0A000", "SET TIME ZONE 'Europe/Paris'"),
    ]:
        fails(code, connection.execute, sql)


def isolation():
    name = "SELECT name FROM funds WHERE id = 7"
    other, usual, repeatable = connect(autocommit=True), connect(), connect()
    repeatable.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    same([one(usual, name), one(repeatable, name)], ["Wells", "Wells"])
    other.execute("UPDATE funds SET name = 'first' WHERE id = 7")
    same([one(usual, name), one(repeatable, name)], ["first", "Wells"])
    assert " · as of " in one(repeatable, "SHOW troth.warrant")

    # It has seen two states of the row, so it may not write anything.
    usual.execute("INSERT INTO funds (id, charity) VALUES (40, 1)")
    fails("40001", usual.commit)
    repeatable.commit()

    # What only a later query read counts too.
    one(usual, "SELECT name FROM funds WHERE id = 8")
    one(usual, name)
    other.execute("UPDATE funds SET name = 'second' WHERE id = 7")
    usual.execute("INSERT INTO funds (id, charity) VALUES (40, 1)")
    fails("40001", usual.commit)

    with usual.transaction():
        usual.execute("INSERT INTO funds (id, charity) VALUES (41, 1)")
        with usual.transaction():
            usual.execute("INSERT INTO funds (id, charity) VALUES (42, 1)")
            same([one(each, "SELECT count(*) FROM funds WHERE id >= 40") for each in (usual, other)], [2, 0])
            fails("42703", usual.execute, "SELECT nothing FROM funds")
            raise psycopg.Rollback()
    same(other.execute("SELECT id FROM funds WHERE id >= 40").fetchall(), [(41,)])

    usual.read_only = True
    fails("25006", usual.execute, "DELETE FROM funds WHERE id = 41")


def session():
    connection = connect(autocommit=True, application_name="audit")
    assert one(connection, "SELECT version()").startswith("PostgreSQL 15.0 (Troth ")
    same(connection.execute("SELECT 1, %s, current_schema()", [True], binary=True).fetchall(), [(1, True, "public")])
    connection.execute("SET application_name TO 'other'; PREPARE fund (bigint) AS\nSELECT name FROM funds WHERE id = $1")
    same([one(connection, "EXECUTE fund (4 + 4)"), one(connection, "SHOW application_name")], ["Schools", "other"])
    connection.execute("DISCARD ALL")
    same(one(connection, "SHOW application_name"), "audit")
    fails("26000", connection.execute, "EXECUTE fund (8)")
    with connection.transaction(), connection.cursor("pages") as cursor:
        cursor.execute("SELECT id FROM entries WHERE id < %s ORDER BY id", [250])
        same([id for id, in cursor], list(range(250)))


def undone():
    other, connection = connect(autocommit=True), connect()
    insert, touch = "INSERT INTO funds (id, charity) VALUES (%s, 1)", "UPDATE funds SET budget = 1 WHERE id >= 50"

    for command in "SAVEPOINT a", "RELEASE a", "ROLLBACK TO a":
        fails("25P01", other.execute, command)
        other.execute("ROLLBACK")
    for command in "RELEASE a", "ROLLBACK TO a":
        fails("3B001", connection.execute, command)
        connection.rollback()

    # A count that the client has seen must stay true, though its write is rolled back.
    connection.execute("SAVEPOINT a")
    same(connection.execute(touch).rowcount, 0)
    connection.execute("ROLLBACK TO a")
    other.execute(insert, [50])
    connection.execute(insert, [45])
    fails("40001", connection.commit)

    # A count that has changed is a conflict, also beside an ASSERT. Only a false one of those is P0004.
    for code, claim in [("40001", ">= 0"), ("P0004", "= 0")]:
        connection.execute(f"ASSERT (SELECT count(*) FROM funds) {claim}")
        connection.execute("UPDATE funds SET budget = 1 WHERE id = 49")
        other.execute(insert if code == "40001" else "DELETE FROM funds WHERE id = %s", [49])
        fails(code, connection.commit)

    # No cursor shows a write that was rolled back.
    connection.execute("DECLARE early CURSOR FOR SELECT id FROM funds WHERE id >= 50; SAVEPOINT a")
    connection.execute(insert, [51])
    connection.execute("DECLARE late CURSOR FOR SELECT id FROM funds WHERE id >= 50")
    fails("0A000", connection.execute, "DECLARE held CURSOR WITH HOLD FOR SELECT id FROM funds")
    connection.execute("ROLLBACK TO a")
    same(connection.execute("FETCH ALL early").fetchall(), [(50,)])
    fails("34000", connection.execute, "FETCH ALL late")
    connection.rollback()

    # No query goes back before one that it follows.
    count = "SELECT count(*) FROM funds WHERE id >= 50"
    one(connection, count)
    other.execute(insert, [52])
    connection.execute("SET default_transaction_isolation = serializable")
    same(one(connection, count), 2)
    fails("25001", connection.execute, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
    connection.rollback()

    # A count fixes the height, as a query does.
    connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
    same(connection.execute(touch).rowcount, 2)
    other.execute(insert, [53])
    same(one(connection, count), 2)


def exact():
    connection = connect(autocommit=True)
    for two in Decimal(2), Decimal("2.0"):
        same(one(connection, "SELECT id / %s FROM funds WHERE id = 7", [two]), Decimal("3.5000000000000000"))
        same(one(connection, "SELECT count(*) FROM funds WHERE id / %s = 3", [two]), 0)
        same(connection.execute("UPDATE funds SET budget = %s WHERE id = 7", [two]).rowcount, 1)
    same(one(connection, "SELECT id * %s FROM funds WHERE id = 7", [Decimal("1.5")]), Decimal("10.5"))
    same(one(connection, "SELECT id * %b FROM funds WHERE id = 7 LIMIT %s", [Decimal("1.50"), Decimal(1)]), Decimal("10.50"))
    sql = "SELECT 7 / 2.0, 9.5 > 10.5, DATE '2026-03-01' + 31, 'abcdef'::varchar(3)"
    same(connection.execute(sql).fetchone(), (Decimal("3.5000000000000000"), False, date(2026, 4, 1), "abc"))
    fails("0A000", connection.execute, "PREPARE half (float) AS SELECT id / $1 FROM funds")
    connection.execute("PREPARE early AS SELECT count(*) FROM entries WHERE at < $1")
    fails("42804", connection.execute, "EXECUTE early (20260301)")
    same([one(connection, "EXECUTE early (86400)"), one(connection, "EXECUTE early ('20260102')")], [0, 173])
    fails("0A000", connection.execute, "SET transform_null_equals = on")
    for sql in "SELECT 7 / 2.0 FROM pg_namespace", "SELECT nspname::varchar(3) FROM pg_namespace":
        fails("0A000", connection.execute, sql)


def lists():
    connection = connect(autocommit=True)
    for mark in "%t", "%b":
        sql = f"SELECT 'é', id FROM entries WHERE id=any({mark}) AND\nmemo = /* é */ ANY ({mark}) AND id < {mark} ORDER BY id"
        for ids, found in ([1, 2, 3, None, 9], [2, 3]), ([3], [3]), (list(range(5000)), [2, 3]), (None, []):
            rows = connection.execute(sql, [ids, ["memo 3", 'a","memo 1', "memo 2", "memo 9"], 9], prepare=True)
            same([id for _, id in rows], found)
    same(connection.execute("UPDATE funds SET budget = 3 WHERE id = ANY(%s)", [[7, 99]]).rowcount, 1)
    fails("0A000", connection.execute, "SELECT id FROM funds WHERE NOT id = ANY(%s)", [[]])
    fails("22P02", connection.execute, "SELECT id FROM funds WHERE name = ANY(%s)", ["Wells"])
    fails("42601", connection.execute, "SELECT %(a)s FROM funds WHERE name = ANY(%(a)s)", {"a": ["Wells"]})


def spaces():
    connection = connect(autocommit=True)
    connection.execute("INSERT INTO funds (id, charity, name) VALUES (9, 1, %s)", ["Wells\u00a0"])
    connection.execute("DELETE FROM funds WHERE name = ANY(%s)", [["Wells\u00a0"]])
    same(connection.execute("SELECT id FROM funds WHERE charity = 1").fetchall(), [(7,)])
    same(connection.execute("SELECT id FROM funds WHERE name = ANY(%s)", [["\u00a0Wells"]]).fetchall(), [])


def counts_with_null():
    # JDBC reports a tag without a count as 0 rows.
    connection, sql = connect(), "UPDATE funds SET budget = budget + 1 WHERE id = 7 AND (budget < 100 OR %s::int = 1)"
    same([connection.execute(sql, [None]).statusmessage for _ in range(2)], ["UPDATE 1", "UPDATE 1"])


def upserts() -> None:
    add = "INSERT INTO notes (words, shelf, n) VALUES (%s, 1, 1) ON CONFLICT (words, shelf) DO "
    counts = []

    def count() -> None:
        racer = connect(autocommit=True)
        for _ in range(3):
            counts.extend(racer.execute(add + "UPDATE SET n = notes.n + 1 RETURNING n", ["a"]).fetchone())

    racers = [threading.Thread(target=count) for _ in range(3)]
    for racer in racers:
        racer.start()
    for racer in racers:
        racer.join()
    same(sorted(counts), list(range(1, 10)))

    connection = connect(autocommit=True)
    same(connection.execute(add + "NOTHING", ["a"]).statusmessage, "INSERT 0 0")
    stamp = "UPDATE notes SET at = now() RETURNING id, at"
    same(connection.execute(stamp).fetchall(), connection.execute("SELECT id, at FROM notes").fetchall())
    with connection.transaction():
        insert = "INSERT INTO notes (words) VALUES (%s) RETURNING id"
        with connection.transaction(force_rollback=True):
            connection.execute(insert, ["undone"])
            same(connection.execute(stamp).fetchall(), connection.execute("SELECT id, at FROM notes").fetchall())
            fails("0A000", connection.execute, f"{stamp}, _since")
        cursor = connection.execute(insert, ["b"], binary=True)
        # As in PostgreSQL, the row that was undone has used up an id.
        same((cursor.fetchall(), cursor.statusmessage), ([(3,)], "INSERT 0 1"))
    cursor = connection.execute("DELETE FROM notes WHERE id > 1 RETURNING id, words")
    same((cursor.fetchall(), cursor.statusmessage), ([(3, "b")], "DELETE 1"))
    fails("22012", connection.execute, "DELETE FROM notes RETURNING 1 / (n - 9)")
    fails("42P11", connection.execute, "DECLARE c CURSOR WITH HOLD FOR DELETE FROM notes RETURNING id")
    same(connection.execute("SELECT n FROM notes").fetchall(), [(9,)])
    arrays = """UNNEST(('{"it''s",a,NULL}')::text[], ('{1,1}'::int2[])::integer[])"""
    bulk = f"INSERT INTO notes (words, shelf) SELECT * FROM {arrays} ON CONFLICT DO NOTHING RETURNING id, words, shelf"
    with connection.transaction():
        rows = connection.execute(bulk).fetchall()
        # Spare ids may have been dropped, and the row that conflicts uses one up.
        first = rows[0][0]
        same((first > 3, rows), (True, [(first, "it's", 1), (first + 2, None, None)]))
    same(connection.execute("""SELECT id FROM notes WHERE words > 'b' COLLATE "C" """).fetchall(), [(first,)])
    connection.execute("BEGIN READ ONLY")
    fails("25006", connection.execute, "DELETE FROM notes RETURNING id")


def uncountable():
    connection, rows = connect(), ", ".join(f"({a}, 'a', 0)" for a in range(700))
    connection.execute(f"INSERT INTO pairs VALUES {rows}")
    connection.commit()
    same(connection.execute("UPDATE pairs SET n = n + 1").rowcount, 700)
    same(connection.execute("UPDATE pairs SET n = n + 1").rowcount, 700)
    # After a savepoint a count is a query, and the earlier writes' rows are too many for a query to read back.
    connection.execute("SAVEPOINT a")
    fails("54000", connection.execute, "UPDATE pairs SET n = n + 1")
    connection.commit()
    same(one(connection, "SELECT sum(n) FROM pairs"), 0)


def cancelled_count():
    connection = connect(autocommit=True)

    def cancel_when_told():
        sys.stdin.readline()
        connection.cancel()
        print("cancelled", flush=True)

    threading.Thread(target=cancel_when_told, daemon=True).start()
    same(connection.execute("UPDATE funds SET budget = 1 WHERE id = 7").rowcount, 1)


def deep_type():
    name = "int" + "[]" * 500_000
    for sql in f"SELECT '{name}'::regtype", f'PREPARE deep ("{name}") AS SELECT 1':
        try:
            connect(autocommit=True).execute(sql)
        except psycopg.Error as error:
            assert error.sqlstate, error
    same(one(connect(), "SELECT 1"), 1)


def many_aliases():
    # Each alias with a list of columns copies the table, which takes 50 MB. A query has room for 1,300.
    aliases = ", ".join(f"big t{n} (x)" for n in range(15))
    sql = f"WITH big AS (SELECT * FROM generate_series(1, 900000)) SELECT 1 FROM {aliases} WHERE false"
    fails("54000", connect(autocommit=True).execute, sql)


def hoarding():
    connection, series = connect(autocommit=True), "generate_series(1, 20000)"
    for sql in [
        f"SELECT '{'a' * 50_000}' FROM generate_series(1, 5) ORDER BY {', '.join(['1'] * 2000)}",
        f"SELECT {', '.join(['row_number() OVER ()'] * 600)} FROM {series}",
        f"WITH t AS (SELECT '{{{'a,' * 400_000}a}}'::text AS s) SELECT 1 FROM "
        + ", ".join(f"unnest((SELECT s FROM t)::text[]) u{n}" for n in range(30))
        + " WHERE false",
    ]:
        fails("54000", connection.execute, sql)
    fails("42601", connection.execute, f'SELECT *, * FROM (SELECT 1 AS "{"a" * 64}") t')

    fails("54011", connection.execute, "SELECT " + "1, " * 2**16 + "1")

    def prepare_many():
        for n in range(300):
            connection.execute(f"PREPARE p{n} AS SELECT 1 FROM pg_namespace WHERE 1 IN ({'1,' * 4000}1)")

    fails("54000", prepare_many)


def missing_list():
    for sql in "SELECT id FROM funds WHERE id = ANY($1)", "SELECT $1 FROM pg_namespace":
        fails("42P02", connect(autocommit=True).execute, sql)


def too_long():
    connection, sql = connect(autocommit=True), "SELECT count(*) -- " + "x" * 2**20 + "\nFROM funds"
    fails("54000", lambda: same(one(connection, sql), 2))
    fails("54000", connection.execute, "COMMIT" + " " * 2**20 + "nonsense")


def failed_read():
    other, connection = connect(autocommit=True), connect()
    connection.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
    # Once as the transaction's first query, and once as a later one.
    for first in "SELECT 1", "SELECT name FROM funds WHERE id = 8":
        other.execute("UPDATE funds SET budget = 0 WHERE id = 7")
        connection.execute(f"{first}; SAVEPOINT a")
        # The error tells the client that the budget is 0.
        fails("22012", connection.execute, "SELECT 100 / budget FROM funds WHERE id = 7")
        connection.execute("ROLLBACK TO a")
        other.execute("UPDATE funds SET budget = 5 WHERE id = 7")
        same(one(connection, "SELECT count(*) FROM entries WHERE id = 99"), 0)
        connection.execute("INSERT INTO funds (id, charity, name) VALUES (9, 1, 'since 7 has no budget')")
        fails("40001", connection.commit)


def read_only():
    connection, write = connect(autocommit=True), "UPDATE funds SET budget = 1 WHERE id = 7"
    for before in "SELECT id FROM funds", "SELECT 1", "SAVEPOINT a":
        for lift in "SET TRANSACTION READ WRITE", "BEGIN READ WRITE", "RESET transaction_read_only":
            connection.execute(f"BEGIN READ ONLY; {before}")
            fails("25001", connection.execute, lift)
            connection.execute("ROLLBACK")

    # A default holds for later transactions only.
    for lift in "SET default_transaction_read_only = off", "RESET ALL":
        connection.execute("SET default_transaction_read_only = on")
        connection.execute(f"BEGIN; {lift}")
        fails("25006", connection.execute, write)
        connection.execute("ROLLBACK")
    connection.execute("BEGIN READ ONLY; SET TRANSACTION READ WRITE")
    connection.execute(write)
    fails("25001", connection.execute, "DISCARD ALL")


def undone_settings():
    connection, lift = connect(autocommit=True), "SET default_transaction_read_only = off"
    connection.execute("SET default_transaction_read_only = on")
    for undone in f"BEGIN; {lift}; ROLLBACK", "BEGIN; RESET ALL; ROLLBACK", f"BEGIN; SAVEPOINT a; {lift}; ROLLBACK TO a; END":
        connection.execute(undone)
        fails("25006", connection.execute, "DELETE FROM funds WHERE id = 7")
    fails("22012", connection.execute, f"{lift}; SELECT 1 / 0")
    same(one(connection, "SHOW default_transaction_read_only"), "on")
    fails("22012", connection.execute, f"BEGIN; {lift}; SAVEPOINT a; ROLLBACK TO a; COMMIT; SELECT 1 / 0")
    same(one(connection, "SHOW default_transaction_read_only"), "off")


def arguments():
    connection, name = connect(autocommit=True), "SELECT name FROM funds WHERE id = 7"
    connection.execute("PREPARE rename AS UPDATE funds SET name = $1 WHERE id = $2")
    for wrong in "nosuchfunction(NULL)", "true || 1", "$1", "'a' AS b", "'a' WHERE false", "'a' UNION SELECT 'b'":
        try:
            connection.execute(f"EXECUTE rename ({wrong}, 7)")
        except psycopg.Error:
            pass
        same(one(connection, name), "Wells")
    fails("42804", connection.execute, "EXECUTE rename ('a', '7'::text)")
    connection.execute("EXECUTE rename (CASE WHEN 10.5 BETWEEN 9.5 AND 11.5 THEN 'in' ELSE 'out' END, '7')")
    same(one(connection, name), "in")

    # A prepared EXECUTE runs what has the name when it is run.
    for suffix in "first", "second":
        connection.pgconn.exec_(f"DEALLOCATE rename; PREPARE rename AS UPDATE funds SET name = '{suffix}' WHERE id = $1".encode())
        connection.execute("EXECUTE rename (7)", prepare=True)
        same(one(connection, name), suffix)
    connection.pgconn.prepare(b"again", b"SELECT 1")
    connection.pgconn.prepare(b"other", b"EXECUTE again")
    connection.pgconn.exec_(b"DEALLOCATE again")
    connection.pgconn.prepare(b"again", b"EXECUTE other")
    fails("0A000", connection.execute, "EXECUTE again")


def time_zone():
    try:
        connect(options="--transform-null-equals=on")
    except psycopg.OperationalError as error:
        assert "is always" in str(error), error
    else:
        raise AssertionError("the setting was ignored")
    utc, naive = connect(autocommit=True, options="-c TimeZone=Etc/UTC"), MARCH.replace(tzinfo=None)
    same(one(utc, "SHOW timezone"), "UTC")
    utc.execute("INSERT INTO times VALUES (1, %s, %s)", [MARCH, naive])

    local = "SELECT id FROM times WHERE at = '2026-03-01'"
    for options in "-c TimeZone=Europe/Berlin", "--timezone=+01":
        connection = connect(autocommit=True, options=options)
        assert connection.execute("SELECT * FROM times").fetchall() == [(1, MARCH, naive)]
        same(one(connection, "SELECT id FROM times WHERE at = '2026-03-01 01:00+01' AND plain::date = '2026-03-01'"), 1)
        for mark in "%t", "%b":
            sql = f"UPDATE times SET plain = {mark} WHERE at = {mark} AND at = ANY({mark})"
            same(connection.execute(sql, [naive, MARCH, [MARCH]]).rowcount, 1)
            for value in naive, naive.date():
                fails("0A000", connection.execute, f"INSERT INTO times VALUES (2, {mark})", [value])
                fails("0A000", connection.execute, f"DELETE FROM times WHERE at = ANY({mark})", [[value]])
            fails("0A000", connection.execute, f"UPDATE times SET plain = {mark}", [MARCH])
        fails("0A000", connection.execute, "INSERT INTO times VALUES (2, %s)", ["2026-03-01 12:00"])
        fails("0A000", connection.execute, "DELETE FROM times WHERE at = ANY(%s)", ["{2026-03-01}"])
        connection.execute("PREPARE at AS SELECT id FROM times WHERE at = $1")
        for sql in [
            local,
            "EXECUTE at ('20260301')",
            "EXECUTE at (DATE '2026-03-01')",
            "UPDATE times SET at = plain",
            "SELECT id FROM times WHERE at < plain",
            "SELECT id FROM times AS OF '2026-03-01 12:00'",
            "SELECT at::date FROM times",
            "SELECT date_trunc('day', at) FROM times",
            "SELECT '2026-03-01'::text::timestamptz",
            "SELECT now()::date",
            "SELECT now() UNION SELECT DATE '2026-03-01'",
            "SELECT now() > '2026-03-01'",
        ]:
            fails("0A000", connection.execute, sql)
        one(connection, "SELECT now()")

        connection.execute(f"PREPARE early AS {local}")
        connection.execute("SET TIME ZONE 'UTC'")
        fails("0A000", connection.execute, "EXECUTE early")

        for undone in "RESET timezone", "SET TIME ZONE LOCAL", "DISCARD ALL":
            connection.execute("SET TIME ZONE 'UTC'")
            same(one(connection, local), 1)
            connection.execute(undone)
            fails("0A000", connection.execute, local)

    # JDBC sends its zone as libpq sends this one, and PostgreSQL lets that override the options.
    os.environ["PGTZ"] = "Europe/Berlin"
    fails("0A000", connect(options="-c TimeZone=UTC").execute, "INSERT INTO times VALUES (2, %s)", [naive])


def many_updates():
    connection = connect()
    connection.execute(f"INSERT INTO counters VALUES {', '.join(f'({id}, 0)' for id in range(2000))}")
    connection.commit()
    for id in range(2000):
        same(connection.execute("UPDATE counters SET n = n + 1 WHERE id = %s", [id]).rowcount, 1)
        if id == 0:
            one(connection, "SELECT n FROM counters WHERE id = 1")
            assert "not committed" not in one(connection, "SHOW troth.warrant"), "another row's write was read back"
    connection.commit()
    same(one(connection, "SELECT sum(n) FROM counters"), 2000)

    # A write that names another key counts after all, once a row can move.
    connection.execute("UPDATE counters SET n = 5 WHERE id = 1; DELETE FROM counters WHERE id = 2")
    same(connection.execute("UPDATE counters SET n = 6 WHERE id = 2").rowcount, 0)
    connection.execute("UPDATE counters SET id = 2 WHERE id = 1")
    same(connection.execute("UPDATE counters SET n = n + 1 WHERE id = 2 AND n = 5").rowcount, 1)
    connection.commit()
    same(connection.execute("SELECT * FROM counters WHERE id IN (1, 2)").fetchall(), [(2, 6)])


def unseen_writes():
    connection = connect()
    connection.execute("INSERT INTO counters VALUES (1, 0), (2, 5), (3, 0)")
    connection.commit()
    # The division is defined only because of writes to rows that the query does not ask for.
    connection.execute("UPDATE counters SET n = 4 WHERE id = 1; DELETE FROM counters WHERE id = 3")
    same(connection.execute("UPDATE counters SET n = 100 / n").rowcount, 2)
    same(one(connection, "SELECT n FROM counters WHERE id = 2"), 20)
    same(connection.execute("UPDATE counters SET n = n + 1 WHERE id = 2").rowcount, 1)
    connection.commit()
    same(connection.execute("SELECT * FROM counters ORDER BY id").fetchall(), [(1, 25), (2, 21)])


def crowd():
    def fill(connection):
        connection.execute("BEGIN")
        for n in range(60):
            connection.execute(f"DECLARE c{n} CURSOR FOR SELECT 1")

    # Each of them is within the limits for one client.
    hoarders = [connect(autocommit=True) for _ in range(30)]
    fails("53200", lambda: [fill(each) for each in hoarders])
    same(one(connect(), "SELECT name FROM funds WHERE id = %s", [7]), "Wells")
    for each in hoarders:
        each.execute("ROLLBACK")
    for each in hoarders[:15]:
        fill(each)


def comments_after_operators():
    connection = connect(autocommit=True)
    connection.execute("INSERT INTO x (id, n, txt) VALUES (1, 100, ' = ANY($1) ')")
    for sql in [
        "UPDATE x SET n = n -/* the donor's fee */ 1 WHERE id = 1",
        "UPDATE x SET n = n - 1 WHERE id >-- it's\n 0",
        "\ufeffUPDATE x SET n = n - 1",
    ]:
        same(connection.execute(sql).statusmessage, "UPDATE 1")
    same(one(connection, "SELECT n FROM x WHERE id >/* ' */ 0 AND txt = ' = ANY($1) ' /* ' */"), 97)


def types_of_parameters():
    connection = connect(autocommit=True)
    connection.execute("INSERT INTO x (id, k) VALUES (1, 'alpha')")
    connection.execute("PREPARE p (timestamp(0) with time zone) AS UPDATE x SET at = $1")
    connection.execute("EXECUTE p ('2026-03-01 12:00+05')")
    same(one(connection, "SELECT at FROM x").astimezone(timezone.utc).hour, 7)

    # The labels are declared as zeta, then alpha.
    same(one(connection, "SELECT count(*) FROM x WHERE k = %(k)s OR %(k)s < 'alpha'", {"k": "zeta"}), 1)
    for n, sql in enumerate(["SELECT count(*) = 1 FROM x WHERE $1 < $2", "SELECT $1 < $2"]):
        connection.execute(f"PREPARE p{n} (kind, kind) AS {sql}")
        same(one(connection, f"EXECUTE p{n} ('zeta', 'alpha')"), True)
        fails("22P02", connection.execute, f"EXECUTE p{n} ('zeta', 'nonsense')")
    fails("0A000", connection.execute, "PREPARE q (kind) AS SELECT $1 < 'alpha', quote_ident('a')")
    same(one(connection, "SELECT count(*) FROM x WHERE k = ANY(%s)", [["zeta", "alpha"]]), 1)


def late_syntax_error():
    connection, write = connect(autocommit=True), "INSERT INTO funds (id, charity) VALUES (9, 1); COMMIT"
    for wrong in "SELEC 1", "SELECT 'a", "PREPARE p AS SELEC 1", "EXECUTE p (1 +)", "SET nothing", "'commit'":
        fails("42601", connection.execute, f"{write}; {wrong}")
    connection.execute("BEGIN")
    fails("22012", connection.execute, "SELECT 1 / 0")
    fails("42601", connection.execute, f"ROLLBACK; {write}; SELEC 1")
    connection.execute("ROLLBACK")
    same(one(connection, "SELECT count(*) FROM funds WHERE id = 9"), 0)

    # Names are looked up only when their statement's turn comes.
    fails("42703", connection.execute, f"{write}; SELECT nothing FROM funds")
    same(one(connection, "SELECT count(*) FROM funds WHERE id = 9"), 1)


def lax_syntax():
    connection, write = connect(autocommit=True), "INSERT INTO funds (id, charity) VALUES (9, 1); COMMIT"
    for wrong in [
        "SET a = 1 +",
        "SHOW a b",
        "DISCARD a",
        "PREPARE p int AS SELECT 1",
        "SELECT 1 = 1 = true FROM pg_range",
        "SELECT true XOR true FROM pg_range",
    ]:
        fails("42601", connection.execute, f"{write}; {wrong}")
    fails("42703", connection.execute, f"{write}; SELECT 1, order")
    same(one(connection, "SELECT count(*) FROM funds WHERE id = 9"), 0)
    connection.execute("SET a.b = -1, 'c'; PREPARE p (int[]) AS SELECT name FROM funds WHERE id = ANY($1)")
    same(one(connection, "EXECUTE p ('{7}')"), "Wells")


def array_types():
    # asyncpg asks in this way before it sends a list of integers.
    sql = """WITH RECURSIVE tree (oid, element, depth) AS (
                 SELECT oid, typelem, 0 FROM pg_type WHERE oid = ANY(%s::oid[])
                 UNION ALL SELECT t.oid, t.typelem, depth + 1 FROM pg_type t, tree WHERE t.oid = element)
             SELECT * FROM tree ORDER BY depth DESC"""
    connection = connect(autocommit=True)
    jit = connection.execute("SELECT current_setting('jit'), set_config('jit', 'off', false)")
    same(jit.fetchall(), [("off", "off")])
    fails("42883", connection.execute, "SELECT set_config('transaction_read_only', 'off', false)")
    same(connection.execute(sql, ["{1007}"]).fetchall(), [(23, 0, 1), (1007, 23, 0)])
    endless = "WITH RECURSIVE t AS (SELECT oid FROM pg_namespace UNION ALL SELECT oid FROM t) SELECT * FROM t"
    fails("54000", connection.execute, endless)


def cancel():
    connection, is_over = connect(autocommit=True), threading.Event()

    def keep_cancelling():
        while not is_over.wait(0.2):
            connection.cancel()

    connection.execute("SET statement_timeout = '50ms'")
    fails("57014", connection.execute, "SELECT * FROM funds")
    connection.execute("RESET statement_timeout")
    canceller = threading.Thread(target=keep_cancelling, daemon=True)
    canceller.start()
    fails("57014", connection.execute, "SELECT * FROM funds")
    is_over.set()
    canceller.join()
    same(one(connection, "SELECT 1"), 1)


def column_types() -> None:
    connection, at = connect(autocommit=True), MARCH - timedelta(microseconds=1)
    for number, mark in enumerate(["%t", "%b"]):
        row = (UUID(int=number), Decimal("-12.50"), date(1969, 12, 31), "GB ", at, datetime(2026, 3, 1, 0, 0, 0, 1000))
        connection.execute(f"INSERT INTO typed VALUES ({', '.join([mark] * len(row))})", row)
        where = " AND ".join(f"{column} = {mark}" for column in ["id", "amount", "due", "code", "at", "ms"])
        # In binary a string is declared as TEXT, which has no padding to ignore.
        key = (*row[:3], "GB", *row[4:])
        for binary in False, True:
            found = connection.execute(f"SELECT * FROM typed WHERE {where}", key, binary=binary).fetchall()
            assert found == [row] and str(found[0][1]) == "-12.50", found
    types = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = 'typed'::regclass AND attnum > 0"
    same(
        "; ".join(name for (name,) in connection.execute(f"{types} ORDER BY attnum")),
        "uuid; numeric(14,2); date; character(3); timestamp with time zone; timestamp(3) without time zone",
    )


def comments() -> None:
    connection = connect()
    described = "obj_description(oid, 'pg_class'), col_description(oid, 1), col_description(oid, 2)"
    same(connection.execute(f"SELECT {described} FROM pg_class WHERE relname = 't'").fetchone(), ("Gifts", None, "Pence"))
    same(one(connection, "SELECT * FROM v"), 0)


try:
    globals()[STORY]()
except psycopg.Error as error:
    print(error.sqlstate, file=sys.stderr)
    raise
