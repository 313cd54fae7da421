"""The examples, run as a user runs them, against honest servers and liars."""

import contextlib
import http.server
import subprocess
import sys
import threading
import unittest
import urllib.request
from datetime import datetime, timezone

from cluster import PATIENCE, ROOT, cluster

PAYMENTS = """
    SELECT id, at, amount, memo FROM entries
    WHERE fund = 7 AND kind = 'payment' AND amount > 100000 AND at >= '2026-03-01' AND at < '2026-04-01' ORDER BY at"""
CAUGHT = {"omitting": "lied: the proof hides 1 row", "altering": "lied: the rows are not those"}


class Example:
    @classmethod
    def setUpClass(cls):
        rows = cluster().rows(PAYMENTS)
        assert len(rows) > 50
        written = lambda at: f"{datetime.fromtimestamp(at, timezone.utc):%Y-%m-%dT%H:%M:%SZ}"
        cls.truth = "".join(f"{entry}\t{written(at)}\t{cents}\t{memo}\n" for entry, at, cents, memo in rows)

    def ask(self, servers):
        command = [*self.command, cluster().network_file(servers), cluster().new_home()]
        return subprocess.run(command, capture_output=True, encoding="utf-8", timeout=5 * PATIENCE)

    def test_it_gets_the_rows_that_troth_sql_gets(self):
        run = self.ask(cluster().honest)
        self.assertEqual((run.returncode, run.stdout), (0, self.truth), run.stderr)
        self.assertNotIn("lied", run.stderr)

    def test_it_catches_a_liar_and_gets_the_rows_from_another(self):
        for lie, caught in CAUGHT.items():
            with self.subTest(lie), liar_first(cluster().liars[lie], cluster().honest[1:]) as servers:
                run = self.ask(servers)
                self.assertEqual((run.returncode, run.stdout), (0, self.truth), run.stderr)
                self.assertIn(f"server 0 {caught}", run.stderr)

    def test_it_gives_no_row_if_all_its_servers_lie(self):
        run = self.ask([cluster().liars[lie] for lie in CAUGHT])
        self.assertEqual((run.returncode, run.stdout), (1, ""), run.stderr)
        self.assertIn("no server gave an acceptable reply", run.stderr)
        for server, caught in enumerate(CAUGHT.values()):
            self.assertIn(f"server {server} {caught}", run.stderr)


class Python(Example, unittest.TestCase):
    command = [sys.executable, "-B", "-X", "utf8", ROOT / "examples/python/audit.py"]


class Kotlin(Example, unittest.TestCase):
    command = [ROOT / "scripts/kotlin", ROOT / "examples/kotlin/Audit.kt"]

    def test_what_the_example_does_not_call(self):
        calls = [ROOT / "scripts/kotlin", ROOT / "crates/ffi/tests/Calls.kt"]
        files = [cluster().network_file(cluster().honest), cluster().new_home(), cluster().key_file]
        subprocess.run(calls + files, check=True, timeout=5 * PATIENCE)


@contextlib.contextmanager
def liar_first(liar, honest):
    """A phone draws its first server by lot. So these addresses keep the honest ones away until the liar has spoken."""
    has_lied, targets = threading.Event(), [liar, *honest]
    upstream = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    class Relay(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            _, server, path = self.path.split("/", 2)
            body = self.rfile.read(int(self.headers["content-length"]))
            if server != "0" and not has_lied.is_set():
                return self.send_error(503)
            with upstream.open(f"{targets[int(server)]}/{path}", body, PATIENCE) as response:
                reply = response.read()
            self.send_response(200)
            self.send_header("content-length", len(reply))
            self.end_headers()
            self.wfile.write(reply)
            has_lied.set()

        def log_message(self, *_):
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
        threading.Thread(target=relay.serve_forever).start()
        try:
            yield [f"http://127.0.0.1:{relay.server_port}/{server}" for server in range(len(targets))]
        finally:
            relay.shutdown()
