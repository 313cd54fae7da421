"""Scenarios of `troth proxy`, driven by psycopg. They use the table `notes`."""
import random, socket, subprocess, threading
from collections import Counter
from common import now
from scenarios import LIGHT, cut_power, kill, part, pause, restore, scenario, shuffled

try:
    import psycopg
except ImportError:  # only these scenarios need it
    psycopg = None


class Proxy:
    def __init__(self, run, port):
        if not psycopg:
            raise RuntimeError("this scenario needs psycopg 3; scripts/check-promises installs it")
        self.run, self.port, self.taps, self.log = run, port, run.taps(), run.out / f"proxy-{port}.log"
        self.start()

    def start(self):
        run = self.run
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([run.troth, "proxy", f"--listen=127.0.0.1:{self.port}", "--network", run.out / "network.json", "--home", run.root / f"proxy-{self.port}",
                                             "--key", run.root / "net/keys/charity-37.key", "--timeout=30", *self.taps], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        for _ in range(600):
            try:
                return socket.create_connection(("127.0.0.1", self.port)).close()
            except OSError:
                run.wait(0.05)
        raise RuntimeError(f"the proxy did not start: {self.log.read_text()[-300:]}")

    def kill(self):
        self.run.record.probe(47, "a proxy does not end by itself", self.process.poll() is None, self.log.read_text()[-200:])
        self.process.kill()
        self.process.wait()

    def connect(self, **options):
        return psycopg.connect(f"postgresql://troth@127.0.0.1:{self.port}/troth", autocommit=True, **options)


def attempt(connection, sql, *parameters):
    """The rows, the count of a write, or the SQLSTATE of an error."""
    try:
        cursor = connection.execute(sql, parameters or None)
        return cursor.fetchall() if cursor.description else cursor.rowcount
    except psycopg.Error as error:
        return error.sqlstate or "hung up"


@scenario("further", **LIGHT, notes=True)
def proxy_statements(run):
    """Statements at the edges of what the proxy reads. Each means what it means in PostgreSQL, or is refused."""
    run.start()
    proxy = Proxy(run, 5433)
    other, is_error = proxy.connect(), lambda result: isinstance(result, str) and result != "hung up"
    ids = lambda where: [id for id, in other.execute(f"SELECT id FROM notes WHERE {where} ORDER BY id")]
    other.execute("INSERT INTO notes (id, memo) VALUES (1, 'Ana'), (2, %s), (3, ''), (4, ''), (5, '')", ["Ana\u00a0"])

    def expect(bug, promises, rule, holds, *seen):
        run.say(f"{bug}: {'held' if holds else 'BROKEN'}, {seen}"[:200])
        [run.record.probe(promise, rule, holds, [bug, str(seen)[:300]]) for promise in promises]

    result = attempt(other, "DELETE FROM notes WHERE memo = ANY(%s)", ["Ana\u00a0"])
    expect("Q3", (43, 47), "an item of a list keeps its spaces", (left := ids("id < 3")) == ([1, 2] if is_error(result) else [1]), result, left)

    with proxy.connect() as one:
        one.execute("BEGIN")
        counts = [attempt(one, "UPDATE notes SET amount = amount + 1 WHERE id = 3 AND (amount < 100 OR %s::int = 1)", None) for _ in range(2)]
        expect("Q4", (47,), "an UPDATE gives its count, or fails", all(count == 1 or is_error(count) for count in counts), counts)
        one.execute("ROLLBACK")

        one.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a")
        told = attempt(one, "SELECT 100 / amount FROM notes WHERE id = 4")
        attempt(one, "ROLLBACK TO a")
        other.execute("UPDATE notes SET amount = 5 WHERE id = 4")
        attempt(one, "INSERT INTO notes (id, memo) VALUES (6, 'since 4 holds nothing')")
        ending = attempt(one, "COMMIT")
        expect("Q6", (8, 47), "what a failed query read counts as read", told == "22012" and not ids("id = 6"), told, ending)

        one.execute("BEGIN READ ONLY; SELECT id FROM notes")
        results = [attempt(one, sql) for sql in ("SET TRANSACTION READ WRITE", "INSERT INTO notes (id) VALUES (7)", "COMMIT")]
        expect("Q10", (43,), "READ ONLY cannot be lifted after a query", not ids("id = 7"), results)

    result = attempt(proxy.connect(), "SELECT count(*) -- " + "x" * 2**20 + "\nFROM funds")
    expect("Q9", (47,), "a long statement is not answered by its beginning", result == [(200,)] or is_error(result), result)
    result = attempt(proxy.connect(), "SELECT 10.5 BETWEEN 9.5 AND 11.5, length('a')")
    expect("Q12", (43,), "decimals compare as numbers", result == [(True, 1)] or is_error(result), result)
    result = attempt(proxy.connect(), "PREPARE p (text) AS INSERT INTO notes (id, memo) VALUES (8, $1); EXECUTE p(true || 'a')")
    expect("Q13", (43,), "the arguments of EXECUTE have their true values", not ids("id = 8 AND memo <> 'truea'"), result)
    try:
        result = attempt(proxy.connect(options="-c TimeZone=Europe/Berlin"), "INSERT INTO notes (id, at) VALUES (9, '2026-01-01 12:00')")
    except psycopg.OperationalError:
        result = "refused"
    expect("Q14", (43,), "a time zone is obeyed or refused", not ids("id = 9 AND at <> '2026-01-01T11:00:00Z'"), result)
    result = attempt(proxy.connect(), "INSERT INTO notes (id) VALUES (10); COMMIT; SELEC 1")
    expect("Q15", (43,), "no part of a message with a syntax error is run", not ids("id = 10"), result)
    result = attempt(proxy.connect(), "SELECT id FROM notes WHERE id = ANY($1)")
    expect("Q11", (47,), "a missing parameter is an error", is_error(result), result)
    result = attempt(proxy.connect(), f"SELECT 'int{'[]' * 500_000}'::regtype")
    expect("Q5", (47,), "no statement ends other connections", attempt(other, "SELECT 1") == [(1,)], result)
    proxy.kill()


@scenario("further", **LIGHT, notes=True)
def proxy_faults(run):
    """Transfers through two proxies, among liars, while servers and the proxies are harmed. Each transfer also inserts a row that describes it."""
    run.start()
    proxies, accounts, opening, stop, told, errors = [Proxy(run, 5433), Proxy(run, 5434)], 10, 10**6, threading.Event(), {}, []
    proxies[0].connect().execute("INSERT INTO notes (id, amount) VALUES " + ", ".join(f"({id}, {opening})" for id in range(accounts)))
    run.wait(11)  # the other proxy may be that far behind
    probe = run.record.probe

    def transfer(connection, rng, id):
        (source, target), amount = rng.sample(range(accounts), 2), rng.randrange(1, 100)
        connection.execute("BEGIN ISOLATION LEVEL " + rng.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]))
        for account, change in [(source, -amount), (target, amount)]:
            balance, = connection.execute("SELECT amount FROM notes WHERE id = %s", [account]).fetchone()
            count = connection.execute("UPDATE notes SET amount = %s WHERE id = %s", [balance + change, account]).rowcount
            probe(47, "an UPDATE of one row says so", count == 1, count)
        connection.execute("INSERT INTO notes (id, category, party, amount) VALUES (%s, %s, %s, %s)", [id, source, target, amount])
        told[id] = "hung up"
        try:
            connection.execute("COMMIT")
        except psycopg.Error as error:
            told[id] = error.sqlstate or "hung up"
            raise
        told[id] = "committed"
        probe(47, "a connection reads its own last write", connection.execute("SELECT id FROM notes WHERE id = %s", [id]).fetchall() == [(id,)], id)
        total, = connection.execute("SELECT sum(amount) FROM notes WHERE id < %s", [accounts]).fetchone()
        probe(47, "no answer shows a part of a transfer", total == accounts * opening, str(total))

    def teller(number):
        rng, id = random.Random(f"{run.seed}/teller/{number}"), (number + 1) * 10**6
        while not stop.wait(rng.expovariate(3)):
            try:
                with proxies[number % 2].connect() as connection:
                    transfer(connection, rng, id := id + 1)
            except psycopg.Error:
                pass
            except Exception as error:
                errors.append(error)

    def restart_proxies(run):
        for proxy in proxies * 4:
            run.wait(0.2, 1)
            proxy.kill()
            proxy.start()

    tellers = [threading.Thread(target=teller, args=[number], daemon=True) for number in range(8)]
    [thread.start() for thread in tellers]
    shuffled(run, (kill, 3), (kill, 4), (pause, 3), (part, 6), (restore, 1, 1), (cut_power, 12), (restart_proxies,))
    before, deadline = Counter(told.copy().values())["committed"], now() + 30
    while not (has_resumed := Counter(told.copy().values())["committed"] > before) and now() < deadline:
        run.wait(0.5)
    probe(12, "transfers go on after the faults", has_resumed)
    stop.set()
    [thread.join() for thread in tellers]
    [proxy.kill() for proxy in proxies]
    if errors:
        raise errors[0]
    run.say(f"the transfers ended as {dict(Counter(told.values()))}")
    rows = {id: row for id, *row in run.rows("SELECT id, category, party, amount FROM notes")}
    transfers = {id: row for id, row in rows.items() if id >= accounts}
    for id in told.keys() | transfers.keys():
        if (ending := told.get(id)) not in ("08007", "hung up"):
            probe(47, "a transfer is stored exactly if its COMMIT succeeded", (id in transfers) == (ending == "committed"), [id, ending])
    for account in range(accounts):
        balance = opening + sum(amount * ((target == account) - (source == account)) for source, target, amount in transfers.values())
        probe(8, "each balance is the sum of the stored transfers", rows[account][2] == balance, [account, rows[account][2], balance])
    probe(47, "no proxy's log shows a panic", not any("panicked" in proxy.log.read_text() for proxy in proxies))
