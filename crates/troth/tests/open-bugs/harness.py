"""Real `troth` processes on loopback, founded by the commands of docs/operating.md."""

import http.client
import http.server
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import psycopg

ROOT = Path(__file__).resolve().parents[4]
sys.path.append(str(ROOT / "promise-check"))  # For `wire`, which speaks the protocol.
sys.path.append(str(ROOT / "scripts"))
from ports import reserve_ports

TROTH = os.path.abspath(os.environ.get("TROTH", ROOT / "target/debug/troth"))
# No verdict depends on this. It only ends a wait for something that will never come.
PATIENCE_S = 240
# A chain can stall on a busy machine. A client with these options waits, and still sees what its home has seen.
PATIENT = ("--timeout", 100, "--max-age", 200)
PUBLISHER, PROXY, RELAYS = 49, 40, 30  # Each is an offset in a network's hundred ports.


class BugShown(Exception):
    """The only failure that counts as expected. Any other exception means that the test could not run."""


class Skipped(Exception):
    """This machine lacks a privilege that the test needs."""


def bug_if(shows: object, what: str) -> None:
    if shows:
        raise BugShown(what)


def until(check: Callable[[], Any], what: str) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := check()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain until {what}")
        time.sleep(0.1)
    return found


def fetch(port: int, path: str, body: bytes | None = None) -> tuple[int, bytes]:
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=PATIENCE_S)
    try:
        link.request("POST" if body else "GET", path, body or None)
        reply = link.getresponse()
        return reply.status, reply.read()
    finally:
        link.close()


class Network:
    """A folder and a hundred ports. Validator n is the process `server-n`, on the nth port."""

    def __init__(self) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="troth-open-bugs-"))
        self.port, self.reservation = reserve_ports()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.listeners: list[http.server.HTTPServer] = []
        self.members = 0
        (self.dir / "memory").mkdir()
        self.env = {name: value for name, value in os.environ.items() if not name.lower().endswith("_proxy")}
        self.env |= {
            "HOME": str(self.dir),
            "XDG_STATE_HOME": str(self.dir / "state"),
            "TROTH_MEMORY_DIR": str(self.dir / "memory"),
            "TROTH_NETWORK": "net/network.json",
            "TROTH_HOME": "home",
            "NO_COLOR": "1",
        }

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()  # The validators of `cluster up` are tethered to it.
            process.wait()
        for listener in self.listeners:
            listener.shutdown()
            listener.server_close()
        self.reservation.close()
        shutil.rmtree(self.dir, ignore_errors=True)

    def write(self, name: str, text: str) -> str:
        (self.dir / name).write_text(text)
        return name

    def read(self, name: str) -> str:
        return (self.dir / name).read_text(errors="replace")

    def files_with(self, folder: str, text: str) -> list[str]:
        found = self.call("grep", "-rlsF", text, folder).stdout
        return found.splitlines()

    def call(self, *command: object, **env: str) -> subprocess.CompletedProcess[str]:
        words, env = [str(word) for word in command], self.env | env
        return subprocess.run(
            words, cwd=self.dir, env=env, input="", text=True, capture_output=True, timeout=PATIENCE_S, check=False
        )

    def must_call(self, *command: object, **env: str) -> str:
        done = self.call(*command, **env)
        assert done.returncode == 0, f"{str(command)[:300]}: {done.stdout[-500:]} {done.stderr[-1000:]}"
        return done.stdout.strip()

    def attempt(self, *arguments: object, **env: str) -> subprocess.CompletedProcess[str]:
        return self.call(TROTH, *arguments, **env)

    def troth(self, *arguments: object) -> str:
        return self.must_call(TROTH, *arguments)

    def spawn(self, name: str, *command: object) -> subprocess.Popen[bytes]:
        words = [str(word) for word in command]
        with open(self.dir / f"{name}.log", "a") as log:
            process = subprocess.Popen(words, cwd=self.dir, env=self.env, stdin=subprocess.PIPE, stdout=log, stderr=log)
        self.processes[name] = process
        return process

    def wait_for(self, name: str, text: str) -> None:
        """Waits until a process has printed the text."""
        until(
            lambda: text in self.read(f"{name}.log") or self.processes[name].poll() is not None, f"{name} says {text}"
        )
        assert text in self.read(f"{name}.log"), f"{name} has ended"

    def parties(self, addresses: Iterable[str], members: Iterable[int], prefix: str = "") -> list[str]:
        """Makes a key for each party, and returns the lines of their file."""
        lines = [f"server {address} {self.new_key(f'{prefix}server-{n}')}" for n, address in enumerate(addresses)]
        return lines + [f"member {n} {self.new_key(f'{prefix}member-{n}')}" for n in members]

    def new_key(self, name: str) -> str:
        return self.troth("key", "new", f"{name}.key")

    def address(self, offset: int) -> str:
        return f"127.0.0.1:{self.port + offset}"

    def found(
        self, schema: str, *options: object, servers: int | list[str] = 1, members: int = 1, lines: Iterable[str] = ()
    ) -> None:
        addresses = [self.address(n) for n in range(servers)] if isinstance(servers, int) else servers
        self.members = members
        parties = self.write("parties.txt", "\n".join([*self.parties(addresses, range(members)), *lines]))
        agreed = ["--parties", parties, "--schema", self.write("schema.sql", schema), *options]
        self.troth("cluster", "init", "net", *agreed)
        for n in range(len(addresses)):
            self.troth(
                "cluster", "join", f"server-{n}", "--network", "net/network.json", "--key", f"server-{n}.key", *agreed
            )

    def configure(self, n: int, **values: int) -> None:
        """Sets values that a validator's settings.toml shows as comments."""
        text = self.read(f"server-{n}/settings.toml")
        for name, value in values.items():
            text, count = re.subn(rf"(?m)^(# )?{name} = .*$", f"{name} = {value}", text)
            assert count == 1, f"there is no setting {name}"
        self.write(f"server-{n}/settings.toml", text)

    def launch(self, *servers: int) -> None:
        for n in servers:
            self.spawn(f"server-{n}", TROTH, "serve", f"server-{n}", "--tethered")

    def start(self, *servers: int) -> None:
        self.launch(*servers)
        until(lambda: all(self.status(n).get("ready") for n in servers), f"the validators {servers} are ready")

    def stop(self, *servers: int) -> None:
        for n in servers:
            self.processes[f"server-{n}"].terminate()
        for n in servers:
            self.processes[f"server-{n}"].wait(PATIENCE_S)

    def up(self, schema: str, *options: object, members: int = 1) -> None:
        """Founds and starts a network of one validator."""
        self.found(schema, *options, members=members)
        self.start(0)

    def status(self, n: int) -> dict[str, Any]:
        try:
            return json.loads(fetch(self.port + n, "/v1/status")[1])
        except (OSError, ValueError, http.client.HTTPException):
            return {}

    def metric(self, name: str, server: int = 0) -> float | None:
        port = re.search(r'(?m)^metrics_listen = ".*:(\d+)"', self.read(f"server-{server}/settings.toml"))[1]
        found = re.search(rf"(?m)^{name}\S* (\S+)$", fetch(int(port), "/metrics")[1].decode())
        return found and float(found[1])

    def wait_for_height(self, height: int, server: int = 0) -> None:
        until(lambda: (self.status(server).get("height") or 0) >= height, f"validator {server} is at height {height}")

    def try_sql(self, sql: str, *options: object, key: str = "member-0") -> dict[str, Any]:
        """Returns the report of the last statement."""
        done = self.attempt("sql", "--key", f"{key}.key", "--format", "json", *PATIENT, *options, "-c", sql)
        assert done.stdout, f"{sql[:200]}: {done.stderr}"
        return json.loads(done.stdout.splitlines()[-1])

    def sql(self, sql: str, *options: object, key: str = "member-0") -> dict[str, Any]:
        report = self.try_sql(sql, *options, key=key)
        assert report["status"] in ("verified", "committed", "ok"), f"{sql[:200]}: {report}"
        return report

    def rows(self, sql: str, *options: object) -> list[list[Any]]:
        return self.sql(sql, *options)["rows"]

    def approve(self, changes: str) -> str:
        """Returns a proposal of these changes, which every member has approved."""
        proposal = self.sql(f"PROPOSE 'A change' AS $$ {changes} $$")["proposal"]
        for member in range(self.members):
            self.sql(f"APPROVE '{proposal}'", key=f"member-{member}")
        return proposal

    def enact(self, changes: str) -> None:
        self.sql(f"ENACT '{self.approve(changes)}'")

    def proxy(self, *options: object) -> psycopg.Connection[Any]:
        """Starts the process `proxy`, with the home `proxy-home`, and returns a connection to it."""
        own = ["--home", "proxy-home", "--key", "member-0.key", "--listen", self.address(PROXY), *PATIENT]
        self.spawn("proxy", TROTH, "proxy", *own, *options)
        self.wait_for("proxy", "ready:")
        return self.connect()

    def connect(self) -> psycopg.Connection[Any]:
        return psycopg.connect(f"postgresql://troth@{self.address(PROXY)}/troth", autocommit=True)

    def mock(self, reply: Callable[[str, bytes], tuple[int, bytes]]) -> str:
        """Serves HTTP by a function from a request's path and body to a status and a body. Returns its URL."""

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def serve(self) -> None:
                status, body = reply(self.path, self.rfile.read(int(self.headers.get("content-length", 0))))
                self.wfile.write(b"HTTP/1.1 %d X\r\ncontent-length: %d\r\n\r\n%s" % (status, len(body), body))

            do_GET = do_POST = do_CONNECT = serve

        class Listener(http.server.ThreadingHTTPServer):
            def handle_error(self, *_: object) -> None:
                """Clients hang up on calls that they no longer need."""

        offset = RELAYS + len(self.listeners)
        self.listeners.append(Listener(("127.0.0.1", self.port + offset), Handler))
        threading.Thread(target=self.listeners[-1].serve_forever, daemon=True).start()
        return f"http://{self.address(offset)}"

    def forward(self, path: str, body: bytes) -> tuple[int, bytes]:
        """Passes a mock's request on to validator 0."""
        return fetch(self.port, path, body)
