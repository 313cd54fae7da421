"""The library against a server that speaks TLS."""

import json
import os
import subprocess
import tempfile
import unittest
from datetime import timedelta
from pathlib import Path

import troth
from cluster import PATIENCE, reserve_ports


class Tls(unittest.IsolatedAsyncioTestCase):
    async def test_only_a_certificate_from_the_networks_roots_is_accepted(self):
        folder = tempfile.TemporaryDirectory(prefix="troth-")
        self.addCleanup(folder.cleanup)
        port, reservation = reserve_ports()
        self.addCleanup(reservation.close)
        up = [os.environ["TROTH"], "cluster", "up", "net", "--tls", "--servers", "1", "--port", str(port)]
        process = subprocess.Popen(up, cwd=folder.name, stdout=subprocess.PIPE, text=True)
        self.addCleanup(process.communicate)
        self.addCleanup(process.terminate)
        self.assertTrue(process.stdout.readline().startswith("ready"))
        network = json.loads(Path(folder.name, "net/network.json").read_text())

        async def count(network, seconds):
            options = troth.Options(timeout=timedelta(seconds=seconds))
            phone = await troth.connect(json.dumps(network), tempfile.mkdtemp(dir=folder.name), options)
            return (await phone.query("SELECT count(*) FROM funds", [])).rows

        self.assertEqual(await count(network, PATIENCE), [[0]])
        with self.assertRaisesRegex(troth.TrothError, "TLS handshake failed"):
            await count(network | {"tls_roots": []}, 3)
