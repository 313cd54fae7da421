"""The library among servers that send seeded, hostile HTTP."""

import asyncio
import json
import os
import subprocess
import unittest
from datetime import timedelta
from urllib.request import urlopen

import troth
from cluster import PATIENCE, ROOT, cluster


class Hostile(unittest.IsolatedAsyncioTestCase):
    def setUp(self):
        mock = ["node", ROOT / "js/testing/hostile-server.js", os.environ.get("TROTH_SEED", "1"), cluster().honest[0]]
        process = subprocess.Popen(mock, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.addCleanup(process.communicate)
        self.url = process.stdout.readline().strip()

    def report(self):
        with urlopen(f"{self.url}/report") as reply:
            return json.load(reply)

    async def test_every_answer_is_right_and_takes_few_bytes(self):
        servers = [*(f"{self.url}/{name}" for name in "abc"), cluster().honest[0]]
        options = troth.Options(servers=servers, timeout=timedelta(seconds=PATIENCE))

        async def amount(entry):
            phone = await troth.connect(cluster().network, cluster().new_home(), options)
            return (await phone.query("SELECT amount FROM entries WHERE id = $1", [entry])).rows

        self.assertEqual(await asyncio.gather(*map(amount, range(32))), [[[500 * n]] for n in range(32)])
        self.assertGreater(self.report()["replies"], 32)
        self.assertLess(self.report()["mostBytes"], 32 << 20)
