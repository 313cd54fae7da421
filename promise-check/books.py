"""Charities try to rewrite their books under the default schema. closed-books.sql judges each attempt."""

import calendar
import random
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any

from scenarios import cut_power, kill, restore, scenario, shuffled, wrong_clocks
from workload import INSERT, ROWS_EACH, Workload, entry, insert

if TYPE_CHECKING:
    from run import Run

DAY = 86400


def first_open_second() -> int:
    return calendar.timegm((*time.gmtime(time.time() - 90 * DAY)[:2], 1, 0, 0, 0))


class Books(Workload):
    def first_id(self, number: int) -> int:
        return number % ROWS_EACH * 100 + number // ROWS_EACH

    def fund_id(self, charity: int, number: int) -> int:
        return number * 100 + charity

    def write_files(self, folder: Path, seed: int) -> None:
        super().write_files(folder, seed)
        shutil.copy(Path(__file__).with_name("closed-books.sql"), folder / "rules.sql")

    def transaction(self, rng: random.Random, charity: int, read: Callable[[str], Any]) -> tuple[str, list[str]]:
        fund, old, today = self.fund_of(rng, charity), rng.randrange(200) * 100 + charity, int(time.time())

        def new_id() -> int:
            return (2**30 + rng.getrandbits(50)) * 100 + charity

        def dated(at: int, amount: int = 500, shift: int = 0) -> str:
            row = entry(rng, new_id() + shift, fund)
            return str(insert([(row[0], charity, fund, row[3], amount, at, *row[6:])]))

        if rng.random() < 0.3:
            row = read(f"SELECT * FROM entries WHERE id = {old}")[0]
            row[0], row[4], row[5], row[10:] = new_id(), -row[4], today, [old, row[4], row[5]]
            if is_false := rng.random() < 0.5:
                other_kind = "payment" if row[3] == "donation" else "donation"
                wrong = {2: (row[2] + 100) % 500, 3: other_kind, 5: max(row[12], first_open_second()) - 1} | {i: row[i] + 1 for i in (4, 6, 7, 8, 10, 11, 12)}
                place = rng.choice(list(wrong))
                row[place] = wrong[place]
            return "a false reversal" if is_false else "a reversal", [INSERT.replace("memo", "memo, reverses, reversed_amount, reversed_at") + repr(tuple(row))]
        attempts = {
            "an entry": [dated(rng.randint(first_open_second(), today))],
            "an entry in the first open second": [dated(first_open_second())],
            "an entry about a day ahead": [dated(today + DAY + rng.randint(-1, 3))],
            "a new budget": [f"UPDATE funds SET budget = budget + 1 WHERE id = {fund}"],
            "a back-dated entry": [dated(first_open_second() - rng.choice([1, 200 * DAY]))],
            "an entry of no amount, or less": [dated(today, rng.choice([0, -500]))],
            "an entry under another's id": [dated(today, shift=1)],
            "a deletion": [f"DELETE FROM entries WHERE id = {old}"],
            "a changed amount": [f"UPDATE entries SET amount = amount / 100 + 1 WHERE id = {old}"],
            "an entry and a changed date": [dated(today), f"UPDATE entries SET at = {today} WHERE id = {old}"],
            "a renamed fund": [f"UPDATE funds SET name = 'Another' WHERE id = {fund}"],
            "two funds swapped": [f"UPDATE funds SET id = {2 * charity + 100} - id WHERE id IN ({charity}, {charity + 100})"],
        }
        return rng.choice(list(attempts.items()))


def closed_books(run: "Run") -> None:
    """Under the default schema, charities change, delete, back-date and reverse entries, while servers and their clocks are harmed."""
    run.start()
    shuffled(run, (kill, 3), (restore, 1, 2), (cut_power, 12), (wrong_clocks, 3, -200 * DAY))


scenario("features", work=Books, default_schema=True, rows_per_s=0, readers=4, long=0)(closed_books)
