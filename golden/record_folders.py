#!/usr/bin/env python3
"""Runs a released `troth` on this machine, and archives the files that it writes. See README.md."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

Json = dict[str, Any]

HERE = Path(__file__).resolve().parent
VALIDATORS = range(4)
MIRROR = 4
EVERYONE = range(5)
NETWORK = ("--network", "net/network.json")
KEY = "net/keys/charity-1.key"
TABLES = ["funds", "entries", "people", "shares", "documents", "comments", "paths", "numbers"]
TABLES += ["gifts", "donors", "books", "grants", "places"]
VIEWS = ["totals", "all_places", "all_funds", "fund_totals"]
SYSTEM_TABLES = ["troth_receipts", "troth_keys", "troth_quotas", "troth_key_scopes", "troth_members"]
SYSTEM_TABLES += ["troth_proposals", "troth_approvals", "troth_epochs", "troth_jobs"]
APPROVERS = range(27)
MAPPING = """dates = "dmy"

[columns]
id = { make-id = "relief account" }
charity = { value = 1 }
fund = { value = 5 }
kind = { from = "Value", positive = "donation", negative = "payment" }
amount = { from = "Value", multiply = 100, absolute = true }
at = "Date"
memo = "Details"
"""


class Cluster:
    """Four validators and a mirror, in the folder `net` of the working directory."""

    def __init__(self, binary: Path, port: int) -> None:
        self.binary = binary
        self.port = port
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        # What the client was told about each of its transactions.
        self.outcomes: list[Json] = []

    def run(self, *args: str, check: bool = True) -> str:
        done = subprocess.run([self.binary, *args], stdout=subprocess.PIPE, text=True, check=False)
        assert done.returncode == 0 or not check, f"{args} failed: {done.stdout}"
        return done.stdout

    def lines(self, *args: str) -> list[Json]:
        return [json.loads(line) for line in self.run(*args, *NETWORK, "--format", "json", check=False).splitlines()]

    def sql(self, status: str, sql: str, *options: str, home: str = "home", key: str = KEY) -> Json:
        line = self.lines("sql", "--home", home, "--key", key, "-c", sql, *options)[-1]
        assert line["status"] == status, f"{sql:.200}: {line}"
        return line

    def write(self, status: str, sql: str, key: str = KEY) -> Json:
        self.outcomes.append(self.sql(status, sql, key=key))
        return self.outcomes[-1]

    def approve(self, proposal: str, member: int) -> str:
        """Signs offline, from the file `proposal.json`."""
        key = f"net/keys/charity-{member}.key"
        return self.run("proposal", "sign", proposal, *NETWORK, "--from=proposal.json", "--key", key).strip()

    def enact(self, changes: str) -> str:
        proposal = str(self.write("committed", f"PROPOSE 'Plan' AS $$ {changes} $$")["proposal"])
        Path("proposal.json").unlink(missing_ok=True)
        self.run("proposal", "show", proposal, *NETWORK, "--home=home", "--save=proposal.json")
        approvals = ", ".join(f"'{self.approve(proposal, member)}'" for member in APPROVERS)
        self.write("committed", f"APPROVE '{proposal}' SIGNED BY {approvals}")
        self.write("committed", f"ENACT '{proposal}'")
        return proposal

    def import_file(self, table: str, *options: str, check: bool = True) -> None:
        self.run("import", table, f"{table}.csv", *NETWORK, "--key", KEY, "--home", "importer", *options, check=check)

    def status(self, number: int) -> Json:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return dict(json.load(direct.open(f"http://127.0.0.1:{self.port + number}/v1/status", timeout=5)))
        except OSError:
            return {}

    def spawn(self, number: int) -> None:
        args = ["serve", f"net/server-{number}"]
        if not Path(args[1]).exists():
            args = ["mirror", f"net/mirror-{number}", *NETWORK, "--listen", f"127.0.0.1:{self.port + number}"]
        with open(f"log-{number}", "w") as log:
            self.processes[number] = subprocess.Popen([self.binary, *args], stderr=log)

    def start(self, numbers: range) -> None:
        for number in numbers:
            self.spawn(number)
        wait_until(lambda: all(self.status(number).get("ready") for number in numbers))

    def send(self, how: signal.Signals, numbers: Iterable[int]) -> None:
        for number in numbers:
            self.processes[number].send_signal(how)

    def stop(self, how: signal.Signals, numbers: Iterable[int]) -> None:
        numbers = list(numbers)
        self.send(how, numbers)
        for number in numbers:
            self.processes.pop(number).wait()

    def wait_for_height(self, height: int, numbers: range) -> None:
        wait_until(lambda: all((self.status(number).get("height") or 0) >= height for number in numbers))


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "waited for two minutes in vain"
        time.sleep(0.005)


def logged_height(number: int, message: str) -> int:
    return int(re.findall(rf"{message}.*?height=(\d+)", Path(f"log-{number}").read_text())[0])


def write_csv(table: str, header: str, rows: Iterable[str]) -> str:
    Path(f"{table}.csv").write_text("\n".join([header, *rows, ""]), encoding="utf-8")
    return f"--load={table}={table}.csv"


def set_aside(name: str, *paths: str) -> Path:
    """Copies files as they are now, so that the cluster can go on before they are archived."""
    folder = Path("archives", name)
    folder.mkdir(parents=True)
    subprocess.run(["cp", "-a", "--parents", *paths, folder], check=True)
    return folder


def archive(folder: Path, expected: Json, output: Path) -> None:
    def without_owner(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        entry.uid = entry.gid = 0
        entry.uname = entry.gname = ""
        return entry

    (folder / "expected.json").write_text(json.dumps(expected))
    with tarfile.open(output / f"{folder.name}.tar.xz", "x:xz", preset=9) as tar:
        for path in sorted(folder.iterdir()):
            tar.add(path, path.name, filter=without_owner)


def comb_key(level: int) -> str:
    """Keys like these make the store keep combs, which ordinary keys hardly ever do."""
    return "\\x" + "ff" * (level // 8) + f"{0xFF ^ 0x80 >> level % 8:02x}"


def found(cluster: Cluster) -> None:
    def entry(n: int) -> str:
        kind = "payment" if n % 3 == 2 else "donation"
        return f"{n},1,{n % 5},{kind},{1 << n % 16},{1767225600 + n * 8192},{n * n % 50},{n % 4 or ''},gift"

    loads = [
        write_csv("funds", "id,charity,name", (f"{n},1,Fund {n}" for n in range(6))),
        write_csv("entries", "id,charity,fund,kind,amount,at,party,category,memo", map(entry, range(1500))),
        write_csv("numbers", "id,n", (f"{n},0" for n in range(30_000))),
        write_csv("paths", "id,n", (f"{comb_key(n)},{n}" for n in range(800))),
    ]
    options = ["--servers=4", "--mirrors=1", "--notice=10", f"--port={cluster.port}", f"--schema={HERE / 'schema.sql'}"]
    with subprocess.Popen([cluster.binary, "cluster", "up", "net", *options, *loads], stdout=subprocess.PIPE) as up:
        assert up.stdout and up.stdout.readline().startswith(b"ready")
        up.terminate()
    for log in Path("net").glob("*/log"):
        log.unlink()
    # With rare saves, a stop leaves blocks to replay even on a slow machine.
    for settings in Path("net").glob("server-*/settings.toml"):
        settings.write_text(re.sub(r"(# )?save_interval_ms = \d+", "save_interval_ms = 60000", settings.read_text()))
    Path(f"net/mirror-{MIRROR}/settings.toml").write_text("timing.save_interval_ms = 60000\n")
    cluster.start(EVERYONE)


def write_history(cluster: Cluster) -> None:
    for name in ["staff", "revoked"]:
        public = cluster.run("key", "new", f"{name}.key").strip()
        proof = cluster.run("key", "prove", f"{name}.key", *NETWORK, "--member", "1").strip()
        cluster.write("committed", f"GRANT KEY '{public}' TO '{name}' WITH PROOF '{proof}'")
        cluster.write("committed", "UPDATE funds SET budget = budget + 500 WHERE id = 1", key=f"{name}.key")
    for sql in [
        f"REVOKE KEY '{public}'",
        "INSERT INTO people VALUES (1, 'Zoë', 1, true, NULL, '2026-03-01'), (2, 'Ana', -5, true, 1, NULL)",
        "INSERT INTO people VALUES (3, NULL, 200, false, 1, '2026-12-31 23:59:59')",
        f"INSERT INTO documents VALUES (1, 'Charter', 0, '{'long ' * 12_000}')",
        "UPDATE documents SET revision = 1",
        "UPDATE entries SET amount = amount + 1, memo = 'corrected' WHERE party = 25 AND id < 200",
        "DELETE FROM entries WHERE id BETWEEN 700 AND 720",
        "UPDATE paths SET body = 'changed' WHERE n % 100 = 0",
    ]:
        cluster.write("committed", sql)
    cluster.write("rejected", "DELETE FROM people WHERE id = 1")
    write_csv("shares", "team,holder,part", (f"team {n // 10},{n},10" for n in range(100)))
    cluster.import_file("shares")


def write_text(cluster: Cluster) -> None:
    """Stores letters outside ASCII under constraints that depend on their case."""
    for status, sql in [
        ("committed", "INSERT INTO places (name) VALUES ('Колодцы'), ('колодцы и вода'), ('Zoë'), ('ZOË B')"),
        ("committed", "INSERT INTO places (name, memo) VALUES ('Été', 'é'), ('éTé 2', 'Ö')"),
        ("committed", "INSERT INTO places (code, mail, founded) VALUES ('ÉTÉ', 'été@a.example', current_date)"),
        ("rejected", "INSERT INTO places (name) VALUES ('ÉCOLE')"),
        ("rejected", "INSERT INTO places (name) VALUES ('zOë')"),
        ("rejected", "UPDATE places SET founded = current_date + 2"),
        ("rejected", "ASSERT (SELECT max(name) FROM places) = 'Cy'"),
    ]:
        cluster.write(status, sql)


def revoke_votes(cluster: Cluster) -> None:
    """Leaves an open proposal whose approval was taken back, and a consent that was."""
    proposal = cluster.write("committed", "PROPOSE 'Open' AS $$ DROP MEMBER 38 $$")["proposal"]
    old, new = (cluster.run("key", "show", key).strip() for key in ["net/keys/charity-2.key", "revoked.key"])
    for sql in [f"APPROVE '{proposal}'", f"REVOKE APPROVAL '{proposal}'", f"REVOKE CONSENT TO REPLACE KEY '{old}' WITH '{new}'"]:
        cluster.write("committed", sql)


def change_network(cluster: Cluster) -> None:
    """Uses what the rules have added since version 1, and leaves the network in epoch 1 with a pending job."""
    staff = cluster.sql("verified", "SELECT key FROM troth_keys WHERE staff = 'staff'")["rows"][0][0].removeprefix("\\x")
    for sql in [
        f"ALTER KEY '{staff}' FOR ALL ON paths, numbers VALID UNTIL '9000-01-01' QUOTA 50 PERCENT",
        "INSERT INTO gifts (charity, amount, seen, rate) VALUES (1, 2.505, now(), 0.1), (1, -1, NULL, NULL)",
        "INSERT INTO donors (name) VALUES ('Zoë'), ('ANA')",
        "INSERT INTO books (id, memo) VALUES (1, 'Opened')",
    ]:
        cluster.write("committed", sql)
    write_text(cluster)
    cluster.enact(
        """CREATE TABLE grants (id SERIAL PRIMARY KEY, fund BIGINT REFERENCES funds); DROP INDEX people_by_hour;
        ALTER TABLE funds ADD goal NUMERIC(9, 2) CHECK (goal > 0); ALTER TYPE entry_kind ADD VALUE 'fee';
        ALTER TABLE places ADD region TEXT; DROP MEMBER 39"""
    )
    cluster.run("job", "run", *NETWORK, "--home=home", "--key", KEY)
    cluster.write("committed", "UPDATE entries SET kind = 'fee' WHERE id = 11")
    cluster.write("committed", "INSERT INTO grants (fund) VALUES (1)")
    revoke_votes(cluster)
    cluster.enact("SET RULES 4; CREATE INDEX entries_by_memo ON entries (memo) WHERE kind = 'fee'")
    wait_until(lambda: "epoch=1" in Path("log-0").read_text())

    Path("bank.toml").write_text(MAPPING)
    write_csv("bank", "Date,Details,Value", ["04/03/2026,Gift,25.00", "04/03/2026,Gift,25.00", "12/03/2026,Pumps,-9.50"])
    cluster.run("import", "entries", "bank.csv", "--mapping=bank.toml", "--total=40.50", *NETWORK, "--key", KEY, "--home=importer")


def leave_subscriber(cluster: Cluster, cursor: str, table: str, column: str, source: str, row: int = 1) -> Json:
    """Leaves a cursor after one change and before another, and returns the other."""
    query = f"SELECT id, {column} FROM {source}"
    watch = ["watch", *NETWORK, "--home=subscriber", f"--cursor={cursor}", "--format=json", "-c", query]
    with subprocess.Popen([cluster.binary, *watch], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watcher:
        assert watcher.stdout and watcher.stderr and b"Watching" in watcher.stderr.readline()
        height = cluster.write("committed", f"UPDATE {table} SET {column} = 7 WHERE id = {row}")["height"]
        assert json.loads(watcher.stdout.readline())["height"] == height
        time.sleep(1)
        watcher.terminate()
    height = cluster.write("committed", f"UPDATE {table} SET {column} = 8 WHERE id = {row}")["height"]
    return {"query": query, "change": {"height": height, "added": [[row, 8]], "removed": [[row, 7]]}}


def leave_writes_unsettled(cluster: Cluster) -> Json:
    """Halts the chain while clients write, so that they never learn the outcomes. Returns those, by id."""
    write_csv("comments", "id,body", (f"{n},hello" for n in range(2500)))
    write = "UPDATE funds SET budget = budget + 1 WHERE id = 2"
    cluster.sql("verified", "SELECT count(*) FROM funds", home="unsettled")
    cluster.send(signal.SIGSTOP, [2, 3])
    hasty = ("--timeout=2", f"--server=http://127.0.0.1:{cluster.port}")
    committed = cluster.sql("unknown", write, *hasty, "--expire=600", home="unsettled")
    expired = cluster.sql("unknown", write, *hasty, "--expire=1", home="unsettled")
    cluster.import_file("comments", *hasty, check=False)
    cluster.send(signal.SIGCONT, [2, 3])
    outcomes = {}
    for unknown in [expired, committed]:
        outcomes[unknown["id"]] = cluster.lines("outcome", unknown["id"], "--home=observer")[0]["status"]
    assert list(outcomes.values()) == ["expired", "committed"], outcomes
    wait_until(lambda: cluster.sql("verified", "SELECT id FROM comments LIMIT 1", home="observer")["rows"])
    return outcomes


def contents(cluster: Cluster) -> Json:
    """Every version of every row, and the outcome of every write so far."""
    queries = [f"SELECT *, _since, _until FROM {table} FOR SYSTEM_TIME ALL" for table in TABLES + SYSTEM_TABLES]
    queries += [f"SELECT * FROM {view}" for view in VIEWS]
    queries.append(f"SELECT * FROM troth_headers WHERE height <= {cluster.outcomes[-1]['height']}")
    rows = {sql: cluster.sql("verified", sql, home="observer")["rows"] for sql in queries}
    return {"port": cluster.port, "rows": rows, "outcomes": cluster.outcomes}


def stop_with_blocks_to_replay(cluster: Cluster, how: signal.Signals, name: str) -> Path:
    """Stops everyone after a transaction was rejected for its work, and before any validator has saved that block."""
    # Matching this pattern costs 2% more than the limit. An update of many rows would make the servers save at once.
    too_much_work = f"UPDATE documents SET revision = 9 WHERE body NOT LIKE '%{'x' * 870}'"
    while True:
        rejected = cluster.write("rejected", too_much_work)
        assert rejected["code"] == "too_much_work"
        upsert = "INSERT INTO funds VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET budget = funds.budget + 1, goal = 1.5"
        cluster.write("committed", "UPDATE places SET name = name, memo = memo, code = code, region = 'north'")
        cluster.write("rejected", "ASSERT (SELECT min(name) FROM places) = 'Cy'")
        last = cluster.write("committed", upsert)
        cluster.wait_for_height(last["height"], EVERYONE)
        cluster.stop(how, EVERYONE)
        clients = ["home", "unsettled", "importer", "staff.key", "shares.csv", "comments.csv"]
        clients += ["bank.csv", "bank.toml", "subscriber", "cursor", "view-cursor", "text-cursor"]
        folder = set_aside(name, "net", *clients)
        cluster.start(EVERYONE)
        saved = [logged_height(number, "started") for number in EVERYONE]
        print(
            f"{name}: the rejection is at height {rejected['height']}, and the saved states are at {saved}", flush=True
        )
        if all(0 < saved[number] < rejected["height"] for number in VALIDATORS):
            return folder
        shutil.rmtree(folder)


def stingy_relay(port: int, upstream: int, chunks_left: int) -> ThreadingHTTPServer:
    """Passes requests on to the port `upstream`, but only so many for chunks of a state."""

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            nonlocal chunks_left
            request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if "chunk" in self.path:
                chunks_left -= 1
                if chunks_left < 0:
                    return
            connection = HTTPConnection("127.0.0.1", upstream)
            connection.request(self.command, self.path, request, dict(self.headers))
            reply = connection.getresponse()
            body = reply.read()
            self.send_response_only(reply.status)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self) -> None:
            self.do_POST()

    relay = ThreadingHTTPServer(("127.0.0.1", port), Handler)
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    return relay


def kill_during_state_sync(cluster: Cluster) -> int:
    """Kills everyone while server 3 has saved some of a snapshot. Returns the height of that snapshot."""
    cluster.stop(signal.SIGKILL, [3])
    shutil.rmtree("net/server-3/data")
    network = Path("net/server-3/network.json")
    direct = network.read_text()
    relay = stingy_relay(cluster.port + 9, cluster.port, 8)
    network.write_text(re.sub(r"127.0.0.1:\d+", f"127.0.0.1:{relay.server_port}", direct))
    cluster.spawn(3)
    wait_until(lambda: re.search("saved=[1-9]", Path("log-3").read_text()))
    cluster.stop(signal.SIGKILL, cluster.processes)
    relay.shutdown()
    network.write_text(direct)
    assert "fetched all rows" not in Path("log-3").read_text()
    return logged_height(3, "fetching a snapshot")


def retire_a_validator(cluster: Cluster) -> Json:
    """Drops server 3, and leaves a backup that was brought up to date across that boundary."""
    cluster.run("backup", "take", "backup", *NETWORK)
    cluster.sql("verified", "SELECT count(*) FROM funds", home="sleeper")
    proposal = cluster.enact(f"DROP SERVER '{cluster.run('key', 'show', 'net/server-3/key').strip()}'")
    wait_until(Path("net/server-3/retired").exists)
    cluster.write("committed", "UPDATE funds SET budget = 1 WHERE id = 4")
    cluster.run("backup", "take", "backup", *NETWORK)
    Path("exported.json").write_text(cluster.run("cluster", "export", *NETWORK))
    return {"proposal": proposal, "approval": cluster.approve(proposal, 1)}


def save_answers(cluster: Cluster) -> Json:
    """Returns what `troth verify` says about each file."""
    recently = cluster.sql("verified", "SELECT max(at) FROM troth_receipts")["rows"][0][0]
    moment = time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(recently))
    queries = [[sql] for sql in (HERE / "queries.sql").read_text(encoding="utf-8").splitlines()]
    queries.append([f"SELECT * FROM funds FOR SYSTEM_TIME AS OF {recently}"])
    queries.append(["SELECT id FROM people WHERE name = $1 AND seen > $2", "--param=Zoë", "--param=2026-01-01"])
    queries.append(["SELECT count(*) FROM troth_receipts FOR SYSTEM_TIME AS OF $1", f"--param={moment}.000"])
    Path("answers").mkdir()
    verdicts = {}
    for number, (sql, *options) in enumerate(queries, 1):
        file = f"answers/{number}.answer"
        cluster.run("sql", *NETWORK, "--home=observer", "--save", file, "-c", sql, *options)
        verdicts[file] = cluster.lines("verify", file)
        assert {line["status"] for line in verdicts[file]} == {"verified"}, verdicts[file]
    return verdicts


def start_again(cluster: Cluster, backup: Path) -> None:
    cluster.stop(signal.SIGKILL, cluster.processes)
    shutil.rmtree("net")
    shutil.copytree(backup / "net", "net")
    cluster.run("disk", "vouch", *(f"net/server-{number}" for number in VALIDATORS))
    cluster.start(VALIDATORS)


def fork(cluster: Cluster, backup: Path) -> Json:
    """Starts two unnamed histories from copies of the folders, and shows the second to a client that has seen the first."""
    shutil.rmtree("home")
    start_again(cluster, backup)
    seen = cluster.write("committed", "UPDATE funds SET budget = 0")["proven_at"]
    start_again(cluster, backup)
    cluster.wait_for_height(seen + 2, VALIDATORS)
    cluster.sql("refused", "SELECT * FROM funds")
    (evidence,) = map(str, Path("home").glob("*.fork"))
    return {evidence: cluster.lines("verify", evidence)}


def record(cluster: Cluster, output: Path) -> None:
    addresses = ",".join(f"127.0.0.1:{cluster.port + number}" for number in VALIDATORS)
    funds = write_csv("funds", "id,charity", ["7,1"])
    cluster.run("cluster", "init", "net", "--tls", "--server", addresses, f"--schema={HERE / 'schema.sql'}", funds)
    archive(set_aside("unstarted-tls", "net"), {"port": cluster.port}, output)
    shutil.rmtree("net")

    found(cluster)
    write_history(cluster)
    change_network(cluster)
    watched = leave_subscriber(cluster, "cursor", "funds", "budget", "funds WHERE id = 1")
    cursors = {
        "view-cursor": leave_subscriber(cluster, "view-cursor", "funds", "budget", "all_funds WHERE id = 5", 5),
        "text-cursor": leave_subscriber(cluster, "text-cursor", "places", "visits", "places WHERE name ILIKE 'К%'"),
    }
    unsettled = leave_writes_unsettled(cluster)
    # A server saves at least every 32 blocks, so the writes above are then in the saved states.
    cluster.wait_for_height(cluster.status(0)["height"] + 40, EVERYONE)
    for how, name in [(signal.SIGTERM, "stopped"), (signal.SIGKILL, "killed")]:
        folder = stop_with_blocks_to_replay(cluster, how, name)
        archive(folder, contents(cluster) | {"unsettled": unsettled, "watched": watched, "cursors": cursors}, output)

    expected = contents(cluster)
    expected["snapshot_height"] = kill_during_state_sync(cluster)
    archive(set_aside("syncing", "net", "home", "staff.key"), expected, output)

    cluster.start(EVERYONE)
    approved = retire_a_validator(cluster)
    verdicts = save_answers(cluster)
    expected = contents(cluster)
    cluster.stop(signal.SIGKILL, EVERYONE)
    archive(set_aside("retired", "net", "home", "sleeper", "backup", "exported.json"), expected, output)

    verdicts |= fork(cluster, folder)
    evidence = set_aside("evidence", "net/network.json", "answers", "home", "proposal.json", KEY)
    archive(evidence, {"verdicts": verdicts} | approved, output)


def set_back_clocks() -> None:
    """Dates the files three years ago, so that the tests meet old files from the first day, whatever their clock says."""
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    os.environ.update(LD_PRELOAD=library, FAKETIME="-3y", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")


def main(description: str, recorder: Callable[[Cluster, Path], None]) -> None:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("binary", type=Path, help="the released troth")
    parser.add_argument("output", type=Path, help="the folder of its archives, such as golden/v5/folders")
    parser.add_argument("--port", type=int, default=7700, help="the first of 100 free ports")
    args = parser.parse_args()
    cluster = Cluster(args.binary.resolve(), args.port)
    output = args.output.resolve()
    output.mkdir(parents=True, exist_ok=True)
    set_back_clocks()
    with tempfile.TemporaryDirectory() as scratch:
        os.chdir(scratch)
        os.environ["XDG_STATE_HOME"] = f"{scratch}/operator"
        try:
            recorder(cluster, output)
        except AssertionError:
            subprocess.run(["tail", *Path().glob("log-*")], check=False)
            raise
        finally:
            cluster.stop(signal.SIGKILL, cluster.processes)


if __name__ == "__main__":
    main(__doc__, record)
