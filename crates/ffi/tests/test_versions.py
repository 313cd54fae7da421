"""The library against servers and a home of a newer version."""

import json
import threading
import unittest
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import troth
from cluster import PATIENCE, cluster

FUND = "SELECT id FROM funds WHERE id = 7"


class Newer(BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.wfile.write(b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n\xc8\x00")


class Versions(unittest.IsolatedAsyncioTestCase):
    async def test_a_newer_server_is_no_liar_and_is_passed_over(self):
        server = ThreadingHTTPServer(("127.0.0.1", 0), Newer)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        newer = [f"http://127.0.0.1:{server.server_port}"] * 3

        async def rows(servers):
            options = troth.Options(servers=servers, timeout=timedelta(seconds=PATIENCE))
            phone = await troth.connect(cluster().network, cluster().new_home(), options)
            return (await phone.query(FUND, [])).rows

        with self.assertRaisesRegex(troth.TrothError.Refused, "may need an update") as caught:
            await rows(newer)
        self.assertEqual([(one.lied, one.other_version) for one in caught.exception.failures], [(False, True)] * 3)
        self.assertEqual(await rows([*newer, cluster().honest[0]]), [[7]])

    async def test_a_newer_home_is_left_as_it_is(self):
        home = cluster().new_home()
        file = Path(home, json.loads(cluster().network)["id"] + ".seen")
        file.write_bytes(b"\x1f\x00")
        with self.assertRaisesRegex(troth.TrothError.Storage, "a newer version of Troth"):
            await troth.connect(cluster().network, home)
        self.assertEqual(file.read_bytes(), b"\x1f\x00")
