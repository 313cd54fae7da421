#!/usr/bin/env python3
"""Has a released `troth` found the network of the seeded test, write to it and crash, and archives it. See README.md."""

import signal
from pathlib import Path

from record_folders import HERE, VALIDATORS, Cluster, archive, main, set_aside, write_csv

SCHEMA = HERE.parent / "js/troth/test/features/schema.sql"
# traffic.ts, beside the schema, expects these rows.
LINES = [f"{n},{f'{n}-' * 40}" for n in range(16_000)]
WRITES = [
    "INSERT INTO funds (id, region, budget) VALUES (0, 'a', 1), (1, 'b', 2), (2, NULL, 3), (3, 'h', NULL)",
    "INSERT INTO gifts (id, donor, kind, fund, amount) VALUES (0, 'a', 'gift', 1, 5), (1, 'c', 'payment', 1, 2)",
    "INSERT INTO gifts (id, fund, amount) VALUES (2, 0, 1), (9, 3, 4)",
    "UPDATE funds SET budget = budget + 1 WHERE id < 2",
    "DELETE FROM gifts WHERE id = 2",
]


def record(cluster: Cluster, output: Path) -> None:
    addresses = ",".join(f"127.0.0.1:{cluster.port + number}" for number in VALIDATORS)
    lines = write_csv("lines", "id,words", LINES)
    cluster.run("cluster", "init", "net", "--server", addresses, f"--schema={SCHEMA}", lines, "--verbatim")
    cluster.start(VALIDATORS)
    # The last writes are in no saved state, so the next release must execute them again.
    for number, sql in enumerate(WRITES):
        if number == 2:
            cluster.wait_for_height(cluster.status(0)["height"] + 40, VALIDATORS)
        cluster.write("committed", sql)
    cluster.stop(signal.SIGKILL, VALIDATORS)
    script = SCHEMA.read_text() + "".join(f"{sql};\n" for sql in WRITES)
    archive(set_aside("features", "net"), {"port": cluster.port, "sql": script}, output)


if __name__ == "__main__":
    main(__doc__, record)
