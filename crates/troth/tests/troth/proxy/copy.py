"""The cases of `copy.rs`. The arguments are the addresses of the proxy and of PostgreSQL."""

import random
import sys
from collections.abc import Callable

import psycopg

TROTH, POSTGRES = (psycopg.connect(address, autocommit=True) for address in sys.argv[1:])
ALL = "(SELECT * FROM t ORDER BY id)"
FORMATS = [
    "",
    "BINARY",
    '(FORMAT "binary")',
    "CSV HEADER",
    "WITH DELIMITER AS '|' NULL AS ''",
    "(HEADER true, DELIMITER ',')",
    "(FORMAT csv, DELIMITER E'\\t', NULL 'N', ENCODING 'UTF8')",
    "(FORMAT 'csv', QUOTE '''', ESCAPE '\\')",
]
PIECES = [*"ab,\"'\\|\t Nx17é", '""', "\\\\", "\\N", "\\n"]
DICE = random.Random(0)


def dump(connection: psycopg.Connection, source: str, options: str = "") -> list[bytes]:
    with connection.cursor().copy(f"COPY {source} TO STDOUT {options}") as copy:
        return [bytes(message) for message in copy]


def load(connection: psycopg.Connection, target: str, options: str, data: bytes) -> tuple[int, list[bytes]]:
    """Returns the count and the table, and then undoes the load."""
    with connection.transaction(force_rollback=True), connection.cursor() as cursor:
        with cursor.copy(f"COPY {target} FROM STDIN {options}") as copy:
            for start in range(0, len(data), 7):
                copy.write(data[start : start + 7])
        return cursor.rowcount, dump(connection, ALL)


def agree(act: Callable[..., object], *arguments: object) -> object:
    """Returns what both give, or None if both refuse."""
    outcomes = []
    for connection in (TROTH, POSTGRES):
        try:
            outcomes.append(act(connection, *arguments))
        except psycopg.DatabaseError as error:
            assert error.sqlstate, error
            outcomes.append(None)
    assert outcomes[0] == outcomes[1], f"{arguments}: {outcomes}"
    return outcomes[0]


def text(pieces: list[str]) -> str:
    return "".join(DICE.choices(pieces, k=DICE.randrange(4)))


def odd_input() -> None:
    taken = 0
    cases = [("", "\t"), ("CSV", ","), ("CSV FORCE NOT NULL s", ","), ("(FORMAT csv, FORCE_NULL (s))", ",")]
    for options, delimiter in [*cases, (FORMATS[-1], ",")] * 50:
        end = DICE.choice(["\n", "\r\n", "\r"])
        data = end.join(delimiter.join([str(n), text(PIECES), text(PIECES) + "z"]) for n in (1, 2))
        taken += bool(agree(load, 't (id, s, "Odd name")', options, (data + DICE.choice(["", end])).encode()))
    assert 60 < taken < 230, taken
    for data in [b"", b"1\ta\n\\.\n", b"1\t\xff\n", b"1\t\\0\n", b"1\n", b"1\ta\tb\n", b"1\ta\n2\tb\r\n", b"\\N\ta\n"]:
        agree(load, "t (id, s)", "", data)
    for header in [b"id,s\n", b"s,id\n"]:
        agree(load, "t (id, s)", "(FORMAT csv, HEADER match)", header + b"1,2\n")


def round_trips() -> None:
    rest = "true, '2026-03-01 10:00:00.5+01', '1999-01-01', '2026-03-02', -12.5, %s, '\\x005c', 'GB'"
    rows = [(n, text([*PIECES, "\n", "\r", "\b"]), text(PIECES), f"{n:032}") for n in range(40)]
    for connection in (TROTH, POSTGRES):
        connection.execute("BEGIN")
        connection.cursor().executemany(f"INSERT INTO t VALUES (%s, %s, %s, {rest})", rows)
        connection.execute("INSERT INTO t (id, s) VALUES (40, NULL), (41, '\\.')")
    dumps = [b"".join(agree(dump, ALL, options)) for options in FORMATS]
    for options in ["CSV", "CSV FORCE QUOTE *", "(FORMAT csv, HEADER, FORCE_QUOTE (s))"]:
        assert agree(dump, "(SELECT s FROM t ORDER BY id)", options)
    assert agree(dump, "(SELECT id FROM t WHERE false)", "BINARY")
    for connection in (TROTH, POSTGRES):
        connection.execute("ROLLBACK")
    for options, data in zip(FORMATS, dumps, strict=True):
        count, table = agree(load, "public.t", options, data)
        assert (count, b"".join(table)) == (42, dumps[0]) or "NULL AS ''" in options
    for damaged in [dumps[1][:-5], dumps[1][1:], dumps[1] + b"x"]:
        assert not agree(load, "t", "BINARY", damaged)


def refusals() -> None:
    for options in ["(FORMAT xml)", "(DELIMITER 'ab')", "(QUOTE '|')", "BINARY HEADER", "CSV FORCE QUOTE x", "CSV CSV"]:
        assert agree(dump, "t", options) is None
    for source in ["missing", "t (missing)", "other.t", "(DELETE FROM t)", "(SELECT 1 / 0)"]:
        assert agree(dump, source) is None
    try:
        with TROTH.cursor().copy("COPY t (id) FROM STDIN") as copy:
            copy.write(b"1\n")
            raise InterruptedError
    except (InterruptedError, psycopg.errors.QueryCanceled):
        assert dump(TROTH, "t") == []


odd_input()
round_trips()
refusals()
