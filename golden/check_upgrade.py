#!/usr/bin/env python3
"""Founds and writes a network with a released `troth`, and upgrades it in place to another. See README.md."""

import argparse
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

WAYS = ["term", "kill", "rolling", "backup"]
PATIENCE_S = 90
ROLLING_GAP_S = 4
WRITERS = 3
APPROVALS = 27
SCHEMA = "CREATE TABLE notes (id BIGINT PRIMARY KEY); CREATE TABLE big (id BIGINT PRIMARY KEY, n BIGINT);"
# Updating all of these is over the limit on work, so the replay must reject that again.
BIG_ROWS = 100_000
DOUBT = "may have been restored"


def until(what: str, is_so: Callable[[], bool]) -> None:
    due = time.monotonic() + PATIENCE_S
    while not is_so():
        assert time.monotonic() < due, f"waited in vain until {what}"
        time.sleep(0.1)


class Network:
    def __init__(self, folder: Path, old: Path, port: int, size: int) -> None:
        self.folder = folder
        self.port = port
        self.numbers = range(size)
        self.environment = {**os.environ, "XDG_STATE_HOME": str(folder / "state"), "TROTH_NETWORK": "net/network.json"}
        self.servers: dict[int, subprocess.Popen[bytes]] = {}
        self.confirmed: list[tuple[int, float]] = []
        self.is_over = threading.Event()
        (folder / "schema.sql").write_text(SCHEMA)
        (folder / "big.csv").write_text("id,n\n" + "".join(f"{row},0\n" for row in range(BIG_ROWS)))
        addresses = ",".join(f"127.0.0.1:{port + n}" for n in self.numbers)
        tables = ["--schema", "schema.sql", "--load", "big=big.csv"]
        self.run(old, "cluster", "init", "net", "--server", addresses, *tables).check_returncode()
        self.key = str(min((folder / "net/keys").iterdir()))

    def run(self, program: Path, *args: str) -> subprocess.CompletedProcess[str]:
        command = [str(program), *args]
        return subprocess.run(
            command,
            cwd=self.folder,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=PATIENCE_S,
            check=False,
        )

    def sql(
        self, program: Path, text: str, *options: str, home: str = "home", output: str = "csv"
    ) -> subprocess.CompletedProcess[str]:
        return self.run(program, "sql", "--home", home, "--key", self.key, "--format", output, "-c", text, *options)

    def start(self, program: Path, n: int) -> None:
        with open(self.folder / f"log-{n}", "a") as log:
            command = [str(program), "serve", f"net/server-{n}"]
            self.servers[n] = subprocess.Popen(command, cwd=self.folder, env=self.environment, stdout=log, stderr=log)

    def stop(self, numbers: range, how: signal.Signals) -> None:
        stopped = [self.servers.pop(n) for n in numbers if n in self.servers]
        for server in stopped:
            server.send_signal(how)
        for server in stopped:
            server.wait()

    def is_ready(self, n: int) -> bool:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with direct.open(f"http://127.0.0.1:{self.port + n}/v1/status", timeout=2) as reply:
                return bool(json.load(reply)["ready"])
        except OSError:
            return False

    def wait_until_ready(self) -> None:
        until("all servers are ready", lambda: all(self.is_ready(n) for n in self.servers))

    def keep_writing(self, writer: int, programs: list[Path]) -> None:
        """Each program has a home of its own, and is used for as long as its writes are confirmed."""
        turn = 0
        for note in itertools.count(writer * 10**6):
            if self.is_over.is_set():
                return
            statement = f"INSERT INTO notes VALUES ({note})"
            if self.sql(programs[turn], statement, "--timeout", "3", home=f"home-{writer}-{turn}").returncode == 0:
                self.confirmed.append((note, time.monotonic()))
            else:
                turn = 1 - turn


def upgrade(network: Network, new: Path, way: str) -> None:
    last = network.numbers[-1]
    data, backup = network.folder / f"net/server-{last}/data", network.folder / "backup"
    if way == "rolling":
        for n in network.numbers:
            network.stop(range(n, n + 1), signal.SIGTERM)
            network.start(new, n)
            time.sleep(ROLLING_GAP_S)
        return
    network.stop(network.numbers, signal.SIGKILL if way == "kill" else signal.SIGTERM)
    if way == "backup":
        shutil.copytree(data, backup)
    for n in network.numbers:
        network.start(new, n)
    if way == "backup":
        network.wait_until_ready()
        network.stop(range(last, last + 1), signal.SIGKILL)
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        network.start(new, last)


def check_upgraded(network: Network, old: Path, new: Path) -> None:
    for n in network.numbers:
        rows = network.sql(new, "SELECT id FROM notes", "--server", f"http://127.0.0.1:{network.port + n}")
        assert rows.returncode == 0, rows.stderr
        lost = {str(note) for note, _ in network.confirmed} - set(rows.stdout.split())
        assert not lost, f"server {n} lacks {lost}"
    assert network.sql(new, "SELECT sum(n) FROM big").stdout.split()[-1] == "0", "a rejected write has taken effect"
    assert network.run(new, "verify", "old.answer").returncode == 0, "the old saved answer does not verify"
    if network.run(old, "--version").stdout.split()[1] == "0.1.0":
        check_refusals(network, old, new)
    elif network.sql(new, "SELECT rules FROM troth_epochs").stdout.split()[1:] == ["2"]:
        # Troth 0.2.1 reports the same version as 0.2.0, but founds its networks under later rules.
        check_doubt(network, old)
    else:
        check_vote(network, old, new)


def check_vote(network: Network, old: Path, new: Path) -> None:
    """The old client works until the members vote for new rules. Then it and the old server must ask for an update."""
    network.sql(old, "INSERT INTO notes VALUES (-1)", home="stale").check_returncode()
    announced = "SELECT coalesce(max(rules), 0) FROM troth_servers WHERE rules > (SELECT max(rules) FROM troth_epochs)"
    until("a server announces new rules", lambda: network.sql(new, announced).stdout.split()[-1] != "0")
    rules = network.sql(new, announced).stdout.split()[-1]
    proposed = network.sql(new, f"PROPOSE 'Upgrade' AS $$ SET RULES {rules} $$", output="json")
    proposal = json.loads(proposed.stdout)["proposal"]
    for key in sorted((network.folder / "net/keys").iterdir())[:APPROVALS]:
        network.run(new, "sql", "--home=home", f"--key={key}", "-c", f"APPROVE '{proposal}'").check_returncode()
    until("the rules are enacted", lambda: network.sql(new, f"ENACT '{proposal}'").returncode == 0)
    network.sql(new, "INSERT INTO notes VALUES (-2)").check_returncode()
    assert network.run(new, "verify", "old.answer").returncode == 0, "the old saved answer no longer verifies"

    old_client = network.sql(old, "SELECT count(*) FROM notes", "--timeout", "3", home="stale")
    assert old_client.returncode != 0 and not old_client.stdout, "an old client was answered"
    assert "update" in old_client.stderr, old_client.stderr
    network.stop(range(1), signal.SIGTERM)
    old_server = network.run(old, "serve", "net/server-0")
    assert old_server.returncode == 1 and "update Troth" in old_server.stderr, old_server.stderr


def check_doubt(network: Network, old: Path) -> None:
    """The old program would vote without updating the copy in memory, so it must not take the folder for its own."""
    network.stop(network.numbers, signal.SIGTERM)
    log = network.folder / "log-0"
    log.unlink()
    network.start(old, 0)
    until("it stops or doubts", lambda: network.servers[0].poll() is not None or DOUBT in log.read_text())
    assert network.servers[0].poll() is None, f"it has ended, where it should wait in doubt: {log.read_text()}"


def check_refusals(network: Network, old: Path, new: Path) -> None:
    assert network.sql(new, "SELECT rules FROM troth_epochs ORDER BY number").stdout.split()[1:] == ["1", "2"]
    old_client = network.sql(old, "SELECT count(*) FROM notes", "--timeout", "3", home="stale")
    assert old_client.returncode != 0 and not old_client.stdout, "an old client was answered"
    assert "version 1 of the protocol" in old_client.stderr, old_client.stderr
    network.stop(range(1), signal.SIGTERM)
    old_server = network.run(old, "serve", "net/server-0")
    assert old_server.returncode == 1 and "another version" in old_server.stderr, old_server.stderr


def check(network: Network, old: Path, new: Path, way: str) -> None:
    for n in network.numbers:
        network.start(old, n)
    network.wait_until_ready()
    writers = [threading.Thread(target=network.keep_writing, args=(n + 1, [old, new])) for n in range(WRITERS)]
    for writer in writers:
        writer.start()
    until("writes are confirmed", lambda: len(network.confirmed) >= 10)
    network.sql(old, "SELECT count(*) FROM notes", "--save", "old.answer").check_returncode()
    assert "too much work" in network.sql(old, "UPDATE big SET n = 1").stderr

    upgrade(network, new, way)
    network.wait_until_ready()
    before = len(network.confirmed)
    until("writes are confirmed again", lambda: len(network.confirmed) >= before + 10)
    network.is_over.set()
    for writer in writers:
        writer.join()
    check_upgraded(network, old, new)
    gap = max(later - earlier for earlier, later in itertools.pairwise(sorted(at for _, at in network.confirmed)))
    print(f"{way}: all {len(network.confirmed)} confirmed writes are kept, and none was confirmed for {gap:.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the released program")
    parser.add_argument("new", type=Path, help="the program to upgrade to")
    parser.add_argument("--way", choices=WAYS, action="append", help="how to replace the servers (default: each way)")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--port", type=int, default=7300, help="the first of about 200 free ports")
    args = parser.parse_args()
    old, new = args.old.resolve(), args.new.resolve()
    for way in args.way or WAYS:
        folder = Path(tempfile.mkdtemp(prefix="troth-upgrade-"))
        network = Network(folder, old, args.port, args.servers)
        try:
            check(network, old, new, way)
        except BaseException:
            print(f"{way} failed. The servers' folders and logs are in {folder}")
            raise
        finally:
            network.is_over.set()
            network.stop(network.numbers, signal.SIGKILL)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
