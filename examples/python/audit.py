"""Every payment over 1,000 from fund 7 last March. See docs/sdks.md."""

import asyncio
import sys
from datetime import datetime, timezone
from pathlib import Path

import troth

PAYMENTS = """
    SELECT id, at, amount, memo FROM entries
    WHERE fund = $1 AND kind = 'payment' AND amount > $2 AND month(at) = $3 ORDER BY at"""


async def main(network_file, home):
    phone = await troth.connect(Path(network_file).read_text(), home)
    answer = await phone.query(PAYMENTS, [7, 100_000, datetime(2026, 3, 1, tzinfo=timezone.utc)])

    for entry, at, cents, memo in answer.rows:
        print(entry, f"{at:%Y-%m-%dT%H:%M:%SZ}", cents, memo, sep="\t")
    for failure in answer.warrant.failures:
        print(f"server {failure.server} {failure.reason}", file=sys.stderr)
    print(f"{len(answer.rows)} rows, complete at height {answer.warrant.as_of}", file=sys.stderr)


if len(sys.argv) != 3:
    sys.exit("usage: audit.py NETWORK_JSON HOME_FOLDER")
try:
    asyncio.run(main(*sys.argv[1:]))
except troth.TrothError as error:
    sys.exit(f"no answer: {error.reason}")
