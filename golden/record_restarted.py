#!/usr/bin/env python3
"""Has a released `troth` use views, erasures, alterations, witnesses and a restart, and archives the files. See README.md."""

import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

from record_folders import KEY, NETWORK, Cluster, Json, archive, main, set_aside, wait_until, write_csv

VALIDATORS = range(5)
WITNESS, PUBLISHER = 8, 9
SCHEMA = """
CREATE TABLE payees (id BIGSERIAL PRIMARY KEY, charity BIGINT NOT NULL, name TEXT, note TEXT, OWNED BY (charity));
ALTER TABLE payees ALTER name SET ERASABLE;
CREATE INDEX ON payees (name);
CREATE TABLE drafts (id BIGINT PRIMARY KEY, payee BIGINT REFERENCES payees ON DELETE CASCADE, pounds INTEGER);
CREATE TABLE entries (id BIGINT PRIMARY KEY, fund BIGINT NOT NULL, amount BIGINT NOT NULL, at TIMESTAMPTZ(0) NOT NULL);
CREATE INDEX ON entries (fund, amount);
CREATE MATERIALIZED VIEW by_fund AS SELECT fund, count(*), sum(amount) FROM entries GROUP BY fund;
CREATE VIEW named AS SELECT id, name, erased_at(name) IS NOT NULL AS is_erased FROM payees;
"""
TABLES = ["payees", "drafts", "final", "entries", "troth_erasures", "troth_id_ranges", "troth_witnesses", "troth_sites"]
TABLES += ["troth_notices", "troth_capacity", "troth_epochs", "troth_jobs", "troth_proposals", "troth_receipts"]
QUERIES = [
    "SELECT fund, count(*), sum(amount) FROM entries GROUP BY fund ORDER BY 3 DESC, 1 LIMIT 5",
    "SELECT date_trunc('month', at), sum(amount) FROM entries GROUP BY 1",
    "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) FROM entries WHERE fund = 3",
    "SELECT count(*) FROM entries WHERE amount > (SELECT sum(amount) / 40 FROM entries WHERE fund = 3)",
    "SELECT id, name, note, erased_by(name), erased_at(note) FROM payees",
    "SELECT id FROM payees WHERE name ILIKE 'ä%'",
    "SELECT * FROM named",
    "SELECT * FROM final",
    "SELECT * FROM drafts",
]


def found(cluster: Cluster) -> None:
    Path("schema.sql").write_text(SCHEMA)
    rows = (f"{n},{n % 200},{1 << n % 12},{1767225600 + n * 1024}" for n in range(12_000))
    servers = ",".join(f"127.0.0.1:{cluster.port + number}@site-{number}" for number in VALIDATORS)
    options = ["--server", servers, "--publisher", f"127.0.0.1:{cluster.port + PUBLISHER}", "--notice=10"]
    options += ["--witness", cluster.run("key", "new", "witness.key").strip(), "--schema=schema.sql"]
    cluster.run("cluster", "init", "net", *options, write_csv("entries", "id,fund,amount,at", rows))
    cluster.start(VALIDATORS)


def start_services(cluster: Cluster) -> None:
    """Starts the witness and the publisher, and waits until each has written its file anew."""
    publish = ["cluster", "publish", "published/network.json", "--key=net/publisher-0/key", "--vouch"]
    services = {
        WITNESS: (["witness", "witness", *NETWORK, "--key=witness.key"], Path("witness/witnessed")),
        PUBLISHER: ([*publish, f"--listen=127.0.0.1:{cluster.port + PUBLISHER}"], Path("published/network.json")),
    }
    Path("published").mkdir(exist_ok=True)
    shutil.copy("net/network.json", "published")
    for number, (args, file) in services.items():
        before = file.read_bytes() if file.exists() else b""
        with open(f"log-{number}", "w") as log:
            cluster.processes[number] = subprocess.Popen([cluster.binary, *args], stderr=log)
        wait_until(lambda: file.exists() and file.read_bytes() != before)  # noqa: B023
    time.sleep(3)


def write_history(cluster: Cluster) -> None:
    for sql in [
        "INSERT INTO payees (charity, name, note) VALUES (1, 'Ärzte', 'a'), (1, 'Ann', 'b'), (1, 'Bo', 'c')",
        "BEGIN; INSERT INTO payees (charity, name) VALUES (1, 'Cy') RETURNING id; COMMIT",
        "UPDATE payees SET name = 'Ann Smith' WHERE id = 2",
        "INSERT INTO drafts VALUES (1, 1, 5), (2, 3, 7)",
        "ERASE name FROM payees WHERE id = 2",
        "DELETE FROM payees WHERE id = 3",
        "UPDATE entries SET amount = amount + 1 WHERE id % 500 = 3",
    ]:
        cluster.write("committed", sql)
    cluster.enact("ERASE note FROM payees WHERE id = 1")
    cluster.enact(
        """ALTER TABLE drafts RENAME TO final; ALTER TABLE final ALTER pounds TYPE BIGINT; ALTER TABLE final DROP payee;
        CREATE TABLE drafts (id BIGINT PRIMARY KEY);
        CREATE MATERIALIZED VIEW by_month AS SELECT date_trunc('month', at), sum(amount) FROM entries GROUP BY 1"""
    )
    cluster.run("job", "run", *NETWORK, "--home=home", "--key", KEY)


def restart(cluster: Cluster) -> str:
    """Starts the network from a backup, and so loses a write that the home `outdated` has seen. Returns the new history."""
    cluster.run("backup", "take", "old-backup", *NETWORK)
    cluster.sql("committed", "INSERT INTO drafts VALUES (666)", home="outdated")
    cluster.stop(signal.SIGKILL, cluster.processes)
    for number in VALIDATORS:
        shutil.rmtree(f"net/server-{number}/data")
        cluster.run("backup", "restore", "--lose-later-writes", "old-backup", f"net/server-{number}")
    cluster.start(VALIDATORS)
    wait_until(lambda: all("as history" in Path(f"log-{number}").read_text() for number in VALIDATORS))
    history = re.findall("as history ([0-9a-f]+)", Path("log-0").read_text())[0]
    shutil.copy("net/network.json", "first-network.json")
    Path("net/network.json").write_text(cluster.run("cluster", "export", *NETWORK, "--accept-restart", history))
    return str(history)


def save_answers(cluster: Cluster) -> Json:
    """Returns what `troth verify` says about each file."""
    Path("answers").mkdir()
    verdicts = {}
    for number, sql in enumerate(QUERIES, 1):
        file = f"answers/{number}.answer"
        cluster.sql("verified", sql, "--save", file)
        verdicts[file] = cluster.lines("verify", file)
        assert {line["status"] for line in verdicts[file]} == {"verified"}, verdicts[file]
    return verdicts


def record(cluster: Cluster, output: Path) -> None:
    found(cluster)
    start_services(cluster)
    write_history(cluster)
    history = restart(cluster)
    start_services(cluster)
    Path("passphrase").write_text("five quite random words here\n")
    os.environ["TROTH_PASSPHRASE_FILE"] = "passphrase"
    cluster.run("key", "encrypt", KEY, "encrypted.key")
    cluster.write("committed", "INSERT INTO drafts VALUES (1)", key="encrypted.key")
    cluster.write("committed", "UPDATE entries SET fund = 3 WHERE id < 9")
    cluster.run("backup", "take", "backup", *NETWORK)
    versions = [f"SELECT *, _since, _until FROM {table} FOR SYSTEM_TIME ALL" for table in TABLES]
    rows = {sql: cluster.sql("verified", sql)["rows"] for sql in versions + QUERIES}
    expected = {"port": cluster.port, "history": history, "outcomes": cluster.outcomes}
    expected |= {"rows": rows, "verdicts": save_answers(cluster)}
    cluster.stop(signal.SIGKILL, cluster.processes)
    files = ["net", "home", "outdated", "witness", "witness.key", "published", "backup", "old-backup", "answers"]
    archive(set_aside("restarted", *files, "first-network.json", "encrypted.key", "passphrase"), expected, output)


if __name__ == "__main__":
    main(__doc__, record)
