#!/usr/bin/env python3
"""Has a released `troth` finish some imports and leave others unfinished, and archives the files. See README.md."""

import signal
import subprocess
from pathlib import Path

from record_folders import KEY, NETWORK, VALIDATORS, Cluster, archive, main, set_aside, wait_until

# Each table's key, and the rule of its mapping that fills it.
KEYS = {
    "generated": ("BIGSERIAL", ""),
    "by_values": ("BIGINT", 'id = { make-id = "bank" }'),
    "by_reference": ("BIGINT", 'id = { make-id = "card", from = ["Date", "Ref"] }'),
    "by_text": ("TEXT", 'id = "Ref"'),
    "by_uuid": ("UUID", 'id = { make-id = "bank" }'),
    "by_digest": ("TEXT", 'id = { make-id = "card", from = "Ref" }'),
}
COLUMNS = 'charity = { value = 1 }\nday = "Date"\nmemo = "Details"\namount = "Value"\n'
STATEMENTS = """CREATE TABLE statements (
    id BIGINT PRIMARY KEY, charity BIGINT NOT NULL, account BIGINT, at TIMESTAMPTZ(0), memo TEXT, pence BIGINT,
    OWNED BY (charity));
CREATE INDEX ON statements (account, at);"""
STATEMENT_MAPPING = """dates = "dmy"
time-zone = "Europe/London"
[columns]
id = {{ make-id = "account {0}" }}
charity = {{ value = 1 }}
account = {{ value = {0} }}
at = "Date"
memo = "Details"
pence = {{ from = "Value", multiply = 100 }}
"""
MEMOS = ["Gift", "Gift", "  Zoë   Été ", "Zoe\u0308", "КОЛОДЦЫ", "007", "+1.10", "", "Pumps"]


def write_statement(name: str, count: int) -> None:
    """Writes a bank's statement with balances, equal lines, and texts that an import must normalize, into summer time."""
    lines = ["Date,Details,Value,Balance"]
    balance = 0
    for n in range(count):
        memo = MEMOS[n % len(MEMOS)]
        value = -4 if memo == "Pumps" else 1 + n // len(MEMOS) % 3
        balance += value
        lines.append(f'{n * 31 // count + 1:02}/03/2026 09:30,"{memo}",{value}.00,{balance}.00')
    Path(name).write_text("\n".join([*lines, ""]), encoding="utf-8")


def write_export(name: str, numbers: range) -> None:
    lines = (f'{n // 100 + 1:02}/03/2026,"FP  {n}  ","Gift  ",{n % 10 + 1}.00\n' for n in numbers)
    Path(name).write_text("Date,Ref,Details,Value\n" + "".join(lines))


def found(cluster: Cluster) -> None:
    others = "charity BIGINT NOT NULL, day DATE, memo TEXT, amount NUMERIC(9, 2), OWNED BY (charity)"
    tables = (f"CREATE TABLE {table} (id {kind} PRIMARY KEY, {others});" for table, (kind, _) in KEYS.items())
    Path("schema.sql").write_text("\n".join([*tables, STATEMENTS]))
    options = ["--servers=4", f"--port={cluster.port}", "--schema=schema.sql"]
    with subprocess.Popen([cluster.binary, "cluster", "up", "net", *options], stdout=subprocess.PIPE) as up:
        assert up.stdout and up.stdout.readline().startswith(b"ready")
        up.terminate()
    for log in Path("net").glob("*/log"):
        log.unlink()


def record(cluster: Cluster, output: Path) -> None:
    def import_file(table: str, file: str, mapping: str, *options: str) -> None:
        usual = [f"--mapping={mapping}.toml", *NETWORK, "--key", KEY, "--home=importer"]
        unchecked = [] if table == "statements" else ["--unchecked"]
        cluster.run("import", table, file, *usual, *unchecked, *options, check=not options)

    def count(table: str) -> int:
        return int(cluster.sql("verified", f"SELECT count(*) FROM {table}")["rows"][0][0])

    def interrupt(table: str, file: str, mapping: str) -> None:
        before = count(table)
        cluster.send(signal.SIGSTOP, [2, 3])
        import_file(table, file, mapping, "--timeout=4", f"--server=http://127.0.0.1:{cluster.port}")
        cluster.send(signal.SIGCONT, [2, 3])
        wait_until(lambda: count(table) > before)

    found(cluster)
    cluster.start(VALIDATORS)
    write_export("finished.csv", range(100))
    write_export("unfinished.csv", range(100, 2500))
    for table, (_, rule) in KEYS.items():
        Path(f"{table}.toml").write_text(f'dates = "dmy"\n[columns]\n{COLUMNS}{rule}\n')
        import_file(table, "finished.csv", table)
    for table in KEYS:
        interrupt(table, "unfinished.csv", table)
    for account, lines in [(1, 100), (2, 2400)]:
        write_statement(f"account-{account}.csv", lines)
        Path(f"account-{account}.toml").write_text(STATEMENT_MAPPING.format(account))
    import_file("statements", "account-1.csv", "account-1")
    interrupt("statements", "account-2.csv", "account-2")
    assert all(count(table) < 2500 for table in [*KEYS, "statements"])
    cluster.stop(signal.SIGTERM, VALIDATORS)
    files = ["net", "importer", "finished.csv", "unfinished.csv", *(f"{table}.toml" for table in KEYS)]
    files += map(str, Path().glob("account-*"))
    archive(set_aside("imports", *files), {"port": cluster.port}, output)


if __name__ == "__main__":
    main(__doc__, record)
