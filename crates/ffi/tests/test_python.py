"""All that the library exports, called from Python."""

import asyncio
import contextlib
import json
import unittest
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from time import sleep
from uuid import UUID

import troth
from cluster import LARGEST, LONG, PATIENCE, cluster
from troth import ColumnKind, Outcome, TrothError

UTC = timezone.utc


async def connect(home=None, timeout=PATIENCE, **options):
    options = troth.Options(timeout=timedelta(seconds=timeout), **options)
    return await troth.connect(cluster().network, home or cluster().new_home(), options)


class WithPhone(unittest.IsolatedAsyncioTestCase):
    @classmethod
    def setUpClass(cls):
        cls.key = troth.import_key(cluster().key_file.read_text())

    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.home = cluster().new_home()
        self.phone = await connect(self.home)

    async def rows(self, sql, *parameters):
        return (await self.phone.query(sql, parameters)).rows

    async def write(self, sql, *parameters, ends=Outcome.COMMITTED, key=None):
        outcome = await self.phone.write(key or self.key, sql, parameters)
        self.assertIsInstance(outcome, ends)
        return outcome

    async def refuses(self, call, words, error=TrothError.Invalid):
        with self.assertRaises(error) as caught:
            await call
        self.assertIn(words, caught.exception.reason)
        return caught.exception


class Reading(WithPhone):
    async def test_every_type_goes_in_and_comes_out(self):
        rows = [
            [1, -LARGEST - 1, True, datetime(1, 1, 1, tzinfo=UTC), "'; -- \1 💧", b"\0\xff"],
            [2, LARGEST, False, datetime(9998, 12, 31, 23, 59, 59, tzinfo=UTC), "", b""],
            [3, None, None, None, None, None],
        ]
        for row in rows:
            await self.write("INSERT INTO samples VALUES ($1, $2, $3, $4, $5, $6)", *row)
        answer = await self.phone.query("SELECT * FROM samples WHERE id BETWEEN 1 AND 3 ORDER BY id")
        # To Python, True equals 1.
        self.assertEqual(repr(answer.rows), repr(rows))
        kinds = " ".join(f"{column.name}:{column.kind.name}" for column in answer.columns)
        self.assertEqual(kinds, "id:INTEGER n:INTEGER b:BOOLEAN t:TIME s:TEXT x:BYTES")

    async def test_a_bytearray_is_taken_as_bytes(self):
        answer = await self.phone.query("SELECT $1::bytea FROM troth_members LIMIT 1", [bytearray(b"\0\xff")])
        self.assertEqual(answer.rows, [[b"\0\xff"]])

    async def test_a_write_returns_rows_inside_a_transaction_and_after_its_commit(self) -> None:
        insert = "INSERT INTO invoices (id, amount) VALUES (gen_random_uuid(), $1) RETURNING id"
        outcome = await self.write(insert, 5)
        ((invoice,),) = (await self.phone.returned(outcome.id, insert, [5])).rows
        add = "INSERT INTO invoices VALUES ($1) ON CONFLICT (id) DO UPDATE SET amount = invoices.amount + 1"
        await self.write(add, invoice)
        transaction = self.phone.begin()
        self.assertEqual(await transaction.run(add + " RETURNING amount", [invoice]), [[Decimal(7)]])
        self.assertIsInstance(await transaction.commit(self.key), Outcome.COMMITTED)
        self.assertEqual(await self.rows("SELECT amount FROM invoices WHERE id = $1", invoice), [[Decimal(7)]])
        await self.refuses(self.phone.returned(outcome.id, add, [invoice]), "RETURNING")

    async def test_decimals_dates_uuids_and_microseconds_go_in_and_come_out(self) -> None:
        for number, year in enumerate([1969, 2026, 9998]):
            at = datetime(year, 12, 31, 23, 59, 59, 999_999, tzinfo=UTC)
            row = [UUID(int=number), Decimal("-12.50"), date(year, 12, 31), "GB ", at]
            await self.write("INSERT INTO invoices VALUES ($1, $2, $3, $4, $5)", *row)
            same = "id = $1 AND amount = $2 AND due = $3 AND code = $4 AND at = $5"
            answer = await self.phone.query(f"SELECT * FROM invoices WHERE {same}", row)
            self.assertEqual(repr(answer.rows), repr([row]))
            self.assertEqual(" ".join(column.kind.name for column in answer.columns), "UUID DECIMAL DATE TEXT TIME")

    async def test_every_value_must_be_used_and_stand_in_a_list(self):
        for slip in "7", b"7", {"7": 1}, {7}:
            with self.assertRaisesRegex(TypeError, "a list or a tuple"):
                await self.phone.query("SELECT id FROM funds WHERE id = $1", slip)
        await self.refuses(self.phone.query("SELECT id FROM funds WHERE id = $1 -- $2", [7, 8]), "does not use $2")
        await self.refuses(self.phone.sign(self.key, "DELETE FROM samples WHERE id = $2", [7, 8]), "does not use $1")
        await self.refuses(self.phone.begin().run("DELETE FROM samples", [7]), "does not use $1")
        self.assertEqual((await self.phone.query("SELECT id FROM funds WHERE id = $1", (9,))).rows, [[9]])

    async def test_sums_are_exact_and_averages_are_decimals(self):
        total = 3 * LARGEST - 5
        average = Decimal(LARGEST - 2)
        answer = await self.phone.query("SELECT sum(amount), -sum(amount), avg(amount) FROM entries WHERE fund = 9")
        self.assertEqual(answer.rows, [[total, -total, average]])
        half = await self.rows("SELECT id * $1 FROM funds WHERE id = 9", Decimal("0.50"))
        self.assertEqual(repr(half), repr([[Decimal("4.50")]]))
        self.assertEqual(answer.columns[2].kind, ColumnKind.DECIMAL)
        same = "SELECT fund FROM entries WHERE fund = 9 GROUP BY fund HAVING sum(amount) = $1 AND avg(amount) = $2"
        self.assertEqual(await self.rows(same, total, average), [[9]])
        self.assertEqual(await self.rows(same, total - 1, average), [])

    async def test_a_time_beyond_the_calendar_is_refused(self):
        for value in ["at + $1", "at - $1", "max(at + $1) OVER ()"]:
            await self.refuses(self.rows(f"SELECT {value} FROM entries WHERE id = 1000", 10**15), "overflows")

    async def test_its_period_is_the_same_for_a_server_and_for_the_phone(self):
        # No server can work out `abs` of more than one operation.
        for time in ["at + $1", "at + $1 + abs(id - id + 0)"]:
            month = f"SELECT id FROM entries WHERE id = 1000 AND month({time})"
            self.assertEqual(await self.rows(f"{month} = '9998-12-01'", 10**15), [])
            self.assertEqual(await self.rows(f"{month} > '9998-12-01'", 10**15), [[1000]])

    async def test_a_query_as_of_a_warrants_time_holds_all_that_its_header_did(self):
        warrant = (await self.phone.query("SELECT * FROM funds")).warrant
        again = (await self.phone.query("SELECT * FROM funds AS OF $1", [warrant.time])).warrant
        self.assertGreaterEqual(again.as_of, warrant.height)

    async def test_less_than_a_millisecond_is_not_taken_for_the_end_of_the_second(self):
        time = (await self.phone.query("SELECT * FROM funds")).warrant.time + timedelta(seconds=1)
        heights = [
            (await self.phone.query("SELECT * FROM funds AS OF $1", [time.replace(microsecond=part)])).warrant.as_of
            for part in (400, 1000)
        ]
        self.assertLessEqual(*heights)

    async def test_the_warrant_says_why_to_believe_the_answer(self):
        self.phone.resume()
        warrant = (await self.phone.query("SELECT * FROM funds")).warrant
        ((height, header, _, time_ms, *_),) = cluster().ask("header", str(warrant.height))
        time = datetime.fromtimestamp(0, UTC) + timedelta(milliseconds=time_ms)
        self.assertEqual((warrant.as_of, warrant.header, warrant.time), (height, header, time))
        self.assertGreaterEqual(len(set(warrant.signers) & {0, 1, 2, 3}), 3)
        self.assertLessEqual(warrant.age, timedelta(seconds=10))
        self.assertEqual(self.phone.servers(), cluster().honest)
        self.assertEqual(self.phone.network(), json.loads(cluster().network)["id"])

    async def test_an_age_that_rests_on_the_devices_clock_is_not_called_proven(self):
        for moment, is_proven in ("", True), ("AS OF HEIGHT 0", False), ("", True):
            answer = await self.phone.query(f"SELECT * FROM funds {moment}")
            self.assertIs(answer.warrant.age_proven, is_proven)

    async def test_a_cache_gets_only_the_queries_that_it_may_see(self):
        # A server answers a cache's calls too. Caches are numbered after the servers.
        caches = [{"url": cluster().honest[0], "public_columns": ["funds.id"]}]
        network = json.dumps(json.loads(cluster().network) | {"caches": caches})
        options = troth.Options(timeout=timedelta(seconds=PATIENCE))
        for column, cached, is_cached in [
            ("id", None, True),
            ("id", False, False),
            ("charity", None, False),
            ("charity", True, True),
        ]:
            phone = await troth.connect(network, cluster().new_home(), options)
            warrant = (await phone.query(f"SELECT * FROM funds WHERE {column} = $1", [7], cached=cached)).warrant
            asked = [warrant.server] + [failure.server for failure in warrant.failures]
            self.assertEqual((len(cluster().honest) in asked, warrant.age_proven), (is_cached, True))

    async def test_the_pages_of_a_long_answer_show_one_height(self):
        pages = [await self.phone.first_page("SELECT id, memo FROM entries WHERE id >= $1 ORDER BY id", [LONG[0]])]
        late = await self.write("INSERT INTO entries VALUES ($1, 1, 8, 'donation', 1, '2026-01-01')", LONG[-1] + 1)
        while pages[-1].rest:
            pages.append(await pages[-1].rest.next_page())
        self.assertGreater(len(pages), 2)
        self.assertEqual([row[0] for page in pages for row in page.rows], list(LONG))
        self.assertEqual([page for page in pages if page.warrant], pages[-1:])
        self.assertLess(pages[-1].warrant.as_of, late.height)
        await self.refuses(pages[0].rest.next_page(), "start the query again")

    async def test_a_long_total_shows_its_progress_and_is_refused_past_the_budget(self):
        total = "SELECT count(*) FROM entries WHERE memo LIKE '%e%'"
        page = await self.phone.first_page(total, empty_pages=True)
        self.assertEqual(page.rows, [])
        expected = page.received_bytes + page.remaining_bytes
        while page.rest:
            page = await page.rest.next_page()
        self.assertEqual((len(page.rows), page.remaining_bytes), (1, 0))
        self.assertTrue(page.received_bytes / 3 < expected < page.received_bytes * 3, (expected, page.received_bytes))
        frugal = await connect(max_proof_bytes=100_000)
        await self.refuses(frugal.query(total), "over 100000 bytes of proof")

    async def test_an_empty_answer_is_one_page(self):
        for sql in ["SELECT * FROM funds WHERE false", "SELECT * FROM funds LIMIT 0"]:
            page = await self.phone.first_page(sql)
            self.assertEqual((page.rows, page.rest, page.warrant is None), ([], None, False))

    async def test_calls_may_overlap(self):
        answers = await asyncio.gather(*(self.rows("SELECT amount FROM entries WHERE id = $1", n) for n in range(200)))
        self.assertEqual(answers, [[[500 * n]] for n in range(200)])

    async def test_liars_give_no_page_and_are_named(self):
        phone = await connect(servers=[cluster().liars["omitting"], cluster().liars["altering"]])
        error = await self.refuses(phone.first_page("SELECT * FROM funds"), "lied", TrothError.Refused)
        self.assertEqual(sorted((failure.server, failure.lied) for failure in error.failures), [(0, True), (1, True)])

    async def test_a_server_that_is_away_is_no_liar(self):
        phone = await connect(servers=["http://127.0.0.1:1"], timeout=0.5)
        error = await self.refuses(phone.query("SELECT * FROM funds"), "in time", TrothError.Timeout)
        self.assertEqual([failure.lied for failure in error.failures], [False])


class Writing(WithPhone):
    async def test_a_broken_rule_is_a_proven_outcome(self):
        rejected = await self.write("UPDATE funds SET budget = -1 WHERE id = 7", ends=Outcome.REJECTED)
        self.assertIn("budget", rejected.reason)
        self.assertEqual((rejected.code, rejected.constraint), ("check_violation", "funds_budget_check"))
        self.assertEqual(await self.phone.outstanding(), [])

    async def test_a_subscription_gives_each_change_once_and_resumes(self):
        query = "SELECT n FROM samples WHERE id = $1"
        changes = await self.phone.watch(query, [7001])
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(anext(changes), 0.01)
        await self.write("INSERT INTO samples (id, n) VALUES (7001, 5)")
        await self.write("UPDATE samples SET n = 8 WHERE id = 7001")
        await self.write("DELETE FROM samples WHERE id = 7001")
        record = []
        async for change in changes:
            record.append((change.added, change.removed))
            if len(record) == 2:
                break
        self.assertEqual(record, [([[5]], []), ([[8]], [[5]])])
        last = await anext(await (await connect()).watch(query, [7001], after=changes.height()))
        self.assertEqual((last.added, last.removed), ([], [[8]]))
        await self.refuses(self.phone.watch("SELECT count(*) FROM samples"), "can be watched")

    async def test_only_a_staff_key_can_be_given_a_scope(self):
        alter = "ALTER KEY $1 FOR INSERT ON samples VALID UNTIL $2 QUOTA $3 PERCENT"
        rejected = await self.write(alter, "ab" * 32, datetime(2030, 1, 1, tzinfo=UTC), 10, ends=Outcome.REJECTED)
        self.assertEqual(rejected.code, "not_staff_key")

    async def test_a_member_over_its_quota_is_told_when_there_will_be_room(self):
        key = troth.import_key(cluster().key_file.with_name("charity-39.key").read_text())
        large = "DELETE FROM funds WHERE id = -1 AND name IN ($1, $2, $3, $4, $5, $6, $7, $8)"
        names = [letter * 60_000 for letter in "abcdefgh"]
        for ends in [Outcome.COMMITTED] * 3 + [Outcome.REJECTED] * 9:
            rejected = await self.write(large, *names, key=key, ends=ends)
        self.assertEqual(rejected.code, "over_quota")
        self.assertIn("there will be room again at", rejected.reason)
        refused = await self.write(large, *names, key=key, ends=Outcome.UNKNOWN)
        self.assertIsInstance(refused.error, TrothError.OverQuota)

    async def test_a_new_key_writes_once_it_is_granted(self):
        key = troth.generate_key()
        refused = await self.write("DELETE FROM samples WHERE id = 10", key=key, ends=Outcome.UNKNOWN)
        self.assertIsInstance(refused.error, TrothError.UnknownKey)
        [[member]] = await self.rows("SELECT member FROM troth_keys WHERE key = $1", bytes.fromhex(self.key.public_key()))
        grant = "GRANT KEY $1 TO 'Ana' WITH PROOF $2"
        await self.write(grant, key.public_key(), key.prove_possession(self.phone, member + 1), ends=Outcome.REJECTED)
        await self.write(grant, key.public_key(), key.prove_possession(self.phone, member))
        await self.write("INSERT INTO samples (id) VALUES (11)", key=troth.import_key(key.secret_text()))

    async def test_what_is_submitted_twice_applies_once(self):
        signed = await self.phone.sign(self.key, "UPDATE funds SET budget = budget + 1 WHERE id = 8")
        outcomes = [await self.phone.submit(signed), await self.phone.submit(signed)]
        outcomes.append(await (await connect()).settle(signed.id))
        ends = {(type(outcome), outcome.id, outcome.height) for outcome in outcomes}
        self.assertEqual(ends, {(Outcome.COMMITTED, signed.id, outcomes[0].height)})
        self.assertEqual(await self.rows("SELECT budget FROM funds WHERE id = 8"), [[1]])

    async def test_a_swallowed_write_is_proven_to_have_expired(self):
        signed = await (await connect(timeout=15)).sign(self.key, "INSERT INTO samples (id) VALUES (12)")
        phone = await connect(servers=[cluster().liars["swallowing"]])
        self.assertIsInstance(await phone.submit(signed), Outcome.EXPIRED)
        self.assertEqual(await phone.outstanding(), [])

    async def test_a_write_made_offline_is_settled_by_a_later_phone(self):
        signed = await self.phone.sign(self.key, "INSERT INTO samples (id) VALUES (13)")
        offline = await connect(self.home, servers=["http://127.0.0.1:1"], timeout=0.5)
        for outcome in [await offline.submit(signed), await offline.settle(signed.id)]:
            self.assertIsInstance(outcome.error, TrothError.Timeout)
        later = await connect(self.home)
        self.assertEqual(await later.outstanding(), [signed.id])
        self.assertIsInstance(await later.settle(signed.id), Outcome.COMMITTED)
        self.assertEqual(await later.outstanding(), [])

    async def test_a_transaction_is_aborted_if_what_it_read_has_changed(self):
        async def doubling():
            transaction = self.phone.begin()
            ((budget,),) = await transaction.run("SELECT budget FROM funds WHERE id = 10")
            await transaction.run("UPDATE funds SET budget = $1 WHERE id = 10", [2 * budget])
            self.assertEqual(await transaction.run("SELECT budget FROM funds WHERE id = 10"), [[2 * budget]])
            return transaction

        overtaken = await doubling()
        await self.write("UPDATE funds SET budget = 21 WHERE id = 10")
        aborted = await overtaken.commit(self.key)
        self.assertIsInstance(aborted, Outcome.ABORTED)
        self.assertGreater(aborted.retry_after, timedelta(0))

        again = await doubling()
        self.assertIsInstance(await again.commit(self.key), Outcome.COMMITTED)
        await self.refuses(again.commit(self.key), "has ended")
        self.assertEqual(cluster().rows("SELECT budget FROM funds WHERE id = 10"), [[42]])

    async def test_a_broken_constraint_fails_its_own_statement_and_a_savepoint_undoes_that(self) -> None:
        await self.write("INSERT INTO samples (id) VALUES (7201)")
        duplicate, of_another = "INSERT INTO samples (id) VALUES (7201)", "INSERT INTO funds (id, charity) VALUES (7201, 39)"
        transaction = self.phone.begin(self.key)
        await transaction.run("INSERT INTO samples (id) VALUES (7250)")
        await transaction.run("SAVEPOINT s")
        for sql, code in [(duplicate, "unique_violation"), (of_another, "not_owner")]:
            with self.assertRaises(TrothError.Rejected) as caught:
                await transaction.run(sql)
            self.assertEqual(caught.exception.code, code)
            await transaction.run("ROLLBACK TO s")
        self.assertEqual(await transaction.run("SELECT id FROM samples WHERE id = 7201"), [[7201]])
        await transaction.run("INSERT INTO samples (id) VALUES (7251)")
        self.assertIsInstance(await transaction.commit(self.key), Outcome.COMMITTED)
        self.assertEqual(await self.rows("SELECT id FROM samples WHERE id IN (7250, 7251) ORDER BY id"), [[7250], [7251]])

        transaction = self.phone.begin()
        with self.assertRaises(TrothError.Rejected):
            await transaction.run(duplicate)
        await self.refuses(transaction.commit(self.key), "failed")

    async def test_a_statement_that_fails_ends_its_transaction(self):
        for sql, parameters in [("SELEKT", []), ("COMMIT", []), ("DELETE FROM samples WHERE id = $1", [2**200])]:
            transaction = self.phone.begin()
            await transaction.run("INSERT INTO samples (id) VALUES (14)")
            await self.refuses(transaction.run(sql, parameters), "")
            await self.refuses(transaction.commit(self.key), "has ended")


class Cancelling(WithPhone):
    async def asyncSetUp(self):
        await super().asyncSetUp()
        self.calls = asyncio.Queue()
        silent = await asyncio.start_server(lambda *call: self.calls.put_nowait(call), "127.0.0.1")
        self.addCleanup(silent.close)
        self.waiting = await connect(self.home, servers=[f"http://127.0.0.1:{silent.sockets[0].getsockname()[1]}"])

    async def cancel_once_sent(self, call):
        task = asyncio.create_task(call)
        reader, writer = await self.calls.get()
        await reader.read(1)
        task.cancel()
        with self.assertRaises(asyncio.CancelledError):
            await task
        # A call that went on would also hang up in the end, but it would then ask again.
        with contextlib.suppress(ConnectionResetError):
            await reader.read()
        writer.close()
        with self.assertRaises(asyncio.TimeoutError):
            await asyncio.wait_for(self.calls.get(), 2)

    async def test_a_cancelled_query_hangs_up(self):
        await self.cancel_once_sent(self.waiting.query("SELECT * FROM funds"))

    async def test_a_cancelled_statement_ends_its_transaction(self):
        transaction = self.waiting.begin()
        await self.cancel_once_sent(transaction.run("SELECT * FROM funds"))
        await self.refuses(transaction.commit(self.key), "has ended")

    async def test_so_does_one_that_was_still_waiting_for_another(self):
        # A strict query takes over a second.
        transaction = (await connect(strict=True)).begin()
        first = asyncio.create_task(transaction.run("SELECT * FROM funds"))
        second = asyncio.create_task(transaction.run("INSERT INTO samples (id) VALUES (21)"))
        await asyncio.sleep(0)
        second.cancel()
        await first
        await self.refuses(transaction.commit(self.key), "has ended")

    async def test_so_does_one_that_never_reaches_the_library(self):
        async def cancelled_before_it_starts(statement):
            task = asyncio.create_task(statement(5))
            task.cancel()
            await asyncio.wait([task])

        async def with_a_float(statement):
            with self.assertRaises(TypeError):
                await statement(0.5)

        async def not_awaited(statement):
            statement(5).close()

        for spoil in cancelled_before_it_starts, with_a_float, not_awaited:
            for end in troth.Transaction.sign, troth.Transaction.commit:
                with self.subTest(spoil.__name__):
                    transaction = self.phone.begin()
                    await transaction.run("INSERT INTO samples (id, n) VALUES (31, -5)")
                    await spoil(lambda n: transaction.run("INSERT INTO samples (id, n) VALUES (32, $1)", [n]))
                    await self.refuses(end(transaction, self.key), "has ended")

    async def half_a_transfer(self, row):
        transaction = self.phone.begin()
        await transaction.run("INSERT INTO samples (id, n) VALUES ($1, -5)", [row])

        async def credit():
            await transaction.run("INSERT INTO samples (id, n) VALUES ($1, 5)", [row + 1])

        return transaction, credit

    async def test_so_does_one_in_a_task_that_was_not_awaited(self):
        transaction, credit = await self.half_a_transfer(33)
        task = asyncio.create_task(credit())
        await self.refuses(transaction.commit(self.key), "has ended")
        await self.refuses(task, "another task")
        self.assertEqual(await self.rows("SELECT id FROM samples WHERE id IN (33, 34)"), [])

    async def test_so_does_one_that_comes_while_it_is_being_signed(self):
        # An assertion reads nothing, so this phone first calls a server when it signs, for the time. That call is held.
        transaction = self.waiting.begin()
        await transaction.run("ASSERT NOT EXISTS (SELECT 1 FROM samples WHERE id = 35)")
        commit = asyncio.create_task(transaction.commit(self.key))
        for _ in range(5):
            await asyncio.sleep(0)
        await self.refuses(transaction.run("INSERT INTO samples (id, n) VALUES (35, 5)"), "has ended")
        self.assertFalse(commit.done())
        relay = asyncio.create_task(self.relay_calls())
        self.addCleanup(relay.cancel)
        await self.refuses(commit, "has ended")

    async def relay_calls(self):
        """Passes the silent server's calls on to an honest one."""

        async def copy(reader, writer):
            with contextlib.suppress(ConnectionError), contextlib.closing(writer):
                while data := await reader.read(1 << 16):
                    writer.write(data)

        host, port = cluster().honest[0].removeprefix("http://").split(":")
        while True:
            reader, writer = await self.calls.get()
            replies, requests = await asyncio.open_connection(host, int(port))
            for ends in (reader, requests), (replies, writer):
                self.addCleanup(asyncio.create_task(copy(*ends)).cancel)

    async def test_so_does_a_task_that_is_cancelled_before_it_calls_run(self):
        """The known issue G18. No line of the task runs, so to the library the statement was left out."""
        transaction, credit = await self.half_a_transfer(37)
        task = asyncio.create_task(credit())
        task.cancel()
        await asyncio.wait([task])
        # An expected failure. unittest's own mark would accept any other failure too.
        with self.assertRaisesRegex(AssertionError, "not raised"):
            await self.refuses(transaction.sign(self.key), "has ended")

    async def test_a_statement_from_another_task_or_thread_always_fails_and_spoils_the_transaction(self):
        def in_a_task(transaction, credit):
            return asyncio.create_task(credit())

        def in_another_loop(transaction, credit):
            return asyncio.to_thread(lambda: asyncio.run(credit()))

        def in_a_thread(transaction, credit):
            return asyncio.to_thread(lambda: asyncio.run(transaction.run("INSERT INTO samples (id) VALUES (38)")))

        for elsewhere in in_a_task, in_another_loop, in_a_thread:
            for end in troth.Transaction.sign, troth.Transaction.commit:
                with self.subTest(elsewhere.__name__):
                    transaction, credit = await self.half_a_transfer(37)
                    await self.refuses(elsewhere(transaction, credit), "another task")
                    await self.refuses(end(transaction, self.key), "has ended")
        self.assertEqual(cluster().rows("SELECT id FROM samples WHERE id IN (37, 38)"), [])

    async def test_another_task_cannot_commit_what_the_owner_left_half_done(self):
        for end in troth.Transaction.sign, troth.Transaction.commit:
            transaction, _ = await asyncio.create_task(self.half_a_transfer(137))
            await self.refuses(end(transaction, self.key), "another task")

    async def test_the_owner_may_have_its_calls_awaited_by_other_tasks(self):
        transaction = self.phone.begin()
        insert = "INSERT INTO samples (id) VALUES ($1)"
        await asyncio.wait_for(transaction.run(insert, [141]), PATIENCE)
        await asyncio.gather(transaction.run(insert, [142]), transaction.run(insert, [143]))
        self.assertIsInstance(await asyncio.shield(transaction.commit(self.key)), Outcome.COMMITTED)
        self.assertEqual(await self.rows("SELECT count(*) FROM samples WHERE id IN (141, 142, 143)"), [[3]])

    async def test_a_transaction_that_is_begun_outside_any_task_belongs_to_its_thread(self):
        def blocking():
            transaction = self.phone.begin()
            asyncio.run(transaction.run("INSERT INTO samples (id) VALUES (144)"))
            return asyncio.run(transaction.commit(self.key))

        self.assertIsInstance(await asyncio.to_thread(blocking), Outcome.COMMITTED)

    async def test_a_write_that_is_cancelled_once_it_has_ended_stays_outstanding(self):
        signed = await self.phone.sign(self.key, "INSERT INTO samples (id) VALUES (22)")
        task = asyncio.create_task(self.phone.submit(signed))
        await asyncio.sleep(0)
        # These block the loop, so that the task cannot take its outcome.
        while not cluster().rows("SELECT id FROM samples WHERE id = 22"):
            pass
        sleep(0.5)
        task.cancel()
        await asyncio.wait([task])
        self.assertEqual((task.cancelled(), await self.phone.outstanding()), (True, [signed.id]))

    async def test_no_write_becomes_outstanding_after_its_cancellation_has_returned(self):
        # A long transaction takes a while to check, before it is kept.
        sql = f"DELETE FROM samples WHERE id IN ({', '.join(str(-n) for n in range(1000, 1900))})"
        for wait in 0.0005, 0.001, 0.002, 0.004, 0.008:
            task = asyncio.create_task(self.waiting.submit(await self.phone.sign(self.key, sql)))
            await asyncio.sleep(0)
            sleep(wait)
            task.cancel()
            await asyncio.wait([task])
            at_once = await self.phone.outstanding()
            await asyncio.sleep(0.3)
            self.assertEqual(await self.phone.outstanding(), at_once)

    async def test_a_cancelled_write_stays_outstanding(self):
        signed = await self.phone.sign(self.key, "INSERT INTO samples (id) VALUES (20)")
        await self.cancel_once_sent(self.waiting.submit(signed))
        self.assertEqual(await self.phone.outstanding(), [signed.id])
        self.assertIsInstance(await self.phone.settle(signed.id), Outcome.COMMITTED)


class BadInput(WithPhone):
    """A panic would come as an InternalError, which none of these expects."""

    async def test_networks(self):
        network = json.loads(cluster().network)
        edited = [network | edit for edit in [{"id": "00" * 32}, {"catalogue": "00"}, {"servers": []}]]
        edited.append(network | {"founding": network["founding"] | {"committee": []}})
        for text in ["", "{}", "[" * 100_000, " " * (5 << 20), *map(json.dumps, edited)]:
            await self.refuses(troth.connect(text, self.home), "")

    async def test_options(self):
        for url in ["", "localhost", "ftp://host", "http://\0"]:
            await self.refuses(connect(servers=[url]), "not a server's address")
        for wait in [timedelta(0), timedelta.max]:
            for options in [troth.Options(timeout=wait), troth.Options(max_age=wait)]:
                await self.refuses(troth.connect(cluster().network, self.home, options), "a millisecond and a year")
        self.phone.prefer(3)
        self.assertRaises(TrothError.Invalid, self.phone.prefer, 4)

    async def test_homes(self):
        await self.refuses(troth.connect(cluster().network, ""), "no name")
        for home in ["a\0b", str(cluster().key_file)]:
            await self.refuses(connect(home), "cannot keep", TrothError.Storage)
        await self.rows("SELECT * FROM funds")
        (seen,) = Path(self.home).glob("*.seen")
        seen.write_bytes(b"damage")
        await self.refuses(self.rows("SELECT * FROM funds"), "damaged", TrothError.Storage)

    async def test_sql(self):
        await self.refuses(self.rows("SELECT nothing FROM funds"), "line 1, column 8")
        for sql in ["", "\0", "SELECT " + "(" * 100_000, "SELECT " + "1 + " * 500_000, "COMMIT"]:
            await self.refuses(self.rows(sql), "")
        await self.refuses(self.rows("SELECT 1 / budget FROM funds WHERE id = 7"), "CASE")
        await self.refuses(self.rows("DELETE FROM funds"), "not a query")
        await self.refuses(self.write("SELECT * FROM funds"), "not a write")
        values = ", ".join(f"({n}, $1)" for n in range(1000))
        await self.refuses(self.write(f"INSERT INTO samples (id, s) VALUES {values}", "x" * 1000), "512 KiB")

    async def test_parameters(self):
        by_time = "SELECT * FROM samples WHERE t = $1"
        await self.refuses(self.rows(by_time), "$1 has no value")
        await self.refuses(self.rows(by_time, b""), "BYTEA")
        await self.refuses(self.rows(by_time, 2**127), "128 bits")
        await self.refuses(self.rows(by_time, datetime(9999, 1, 1, tzinfo=UTC)), "years")
        await self.refuses(self.write("INSERT INTO samples (id) VALUES ($1)", LARGEST + 1), "")
        for inexact in [0.1, datetime(2026, 3, 1), object()]:
            with self.assertRaises(TypeError):
                await self.rows(by_time, inexact)

    async def test_extreme_parameters(self):
        extremes = [-(2**127), 2**127 - 1, LARGEST, -1, Decimal(f"{-(2**127)}e-19"), Decimal(f"{2**127 - 1}e-100")]
        shapes = ["-$1", "abs($1)", "round($1)", "$1 / -1", "$1 % -1", "$1 * amount", "at + $1", "month(at + $1)"]
        queries = [f"SELECT {shape} FROM entries WHERE id = 1000" for shape in shapes]
        conditions = ["amount > $1", "amount < $1", "at <= $1", "month(at) >= $1", "height(_since) > $1", "id IN ($1)"]
        queries += [f"SELECT id FROM entries WHERE fund = 9 AND {condition}" for condition in conditions]
        queries += ["SELECT id FROM funds LIMIT $1 OFFSET $1"]
        for sql in queries:
            for extreme in extremes:
                try:
                    await self.rows(sql, extreme)
                except TrothError.Invalid:
                    pass
        # A height that has not come yet is waited for.
        hasty, future = await connect(timeout=0.5), "SELECT id FROM funds FOR SYSTEM_TIME AS OF HEIGHT $1"
        for extreme in extremes:
            error = TrothError.Timeout if extreme == LARGEST else TrothError.Invalid
            await self.refuses(hasty.query(future, [extreme]), "", error)

    async def test_keys_ids_and_signed_transactions(self):
        for text in ["", "é" * 32, "0" * 63]:
            self.assertRaises(TrothError.Invalid, troth.import_key, text)
        for text in ["", "é" * 40, "0" * 79]:
            await self.refuses(self.phone.settle(text), "88 hex digits")
        signed = await self.phone.sign(self.key, "DELETE FROM samples WHERE id = 30")
        for at in range(len(signed.bytes)):
            flipped = signed.bytes[:at] + bytes([signed.bytes[at] ^ 1]) + signed.bytes[at + 1 :]
            for damaged in [flipped, signed.bytes[:at]]:
                await self.refuses(self.phone.submit(troth.Signed(id=signed.id, bytes=damaged)), "damaged")
        self.assertEqual(await self.phone.outstanding(), [])


class LastKnownState(WithPhone):
    FUND = "SELECT name FROM funds WHERE id = $1"

    async def test_it_has_a_type_of_its_own_and_is_no_older_than_what_was_seen(self):
        found = await self.phone.query_or_last_known(self.FUND, [7])
        self.assertEqual((found.current.rows, found.last_known), ([["Wells"]], None))
        old = await self.phone.last_known(self.FUND, [7])
        self.assertEqual(old.rows, [["Wells"]])
        self.assertGreaterEqual(old.as_of, found.current.warrant.as_of)
        self.assertFalse(hasattr(old, "warrant"))

    async def test_it_stands_in_when_every_header_is_too_old(self):
        phone = await connect(timeout=8, max_age=timedelta(milliseconds=1))
        found = await phone.query_or_last_known(self.FUND, [7])
        self.assertEqual((found.current, found.last_known.rows), (None, [["Wells"]]))

    async def test_no_write_and_no_strict_phone_reads_it(self):
        await self.refuses(self.phone.last_known("DELETE FROM samples WHERE id = 1"), "not a query")
        await self.refuses((await connect(strict=True)).last_known(self.FUND, [7]), "strict")
