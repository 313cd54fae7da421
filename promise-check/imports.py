"""Scenarios of `troth import`. The files go into the table `notes`, which is then compared with them."""
import itertools, re, subprocess, threading, time
from cluster import HUB, sh
from common import now
from scenarios import LIGHT, cut_power, kill, part, pause, restore, scenario, shuffled
from workload import WORDS

HEADER, DAY = "id,amount,at,memo", "2026-03-14"


def line(id, memo, amount=1, at=DAY):
    return f"{id},{amount},{at}," + ('"' + memo.replace('"', '""') + '"' if re.search(r'[",\r\n]|^\s|\s$', memo) else memo)


def begin(run, options, name, prefix=(), skips=True):
    with open(run.root / f"{name}.out", "a") as out, open(run.root / f"{name}.err", "w") as err:
        return subprocess.Popen([*prefix, run.troth, "import", "notes", run.root / name, "--network", run.out / "network.json", "--home", run.root / f"home-{name}",
                                 "--key", run.root / "net/keys/charity-38.key", "--timeout=30", *["--skip-bad-lines"] * skips, *options], stdin=subprocess.DEVNULL, stdout=out, stderr=err)


def end(process, seconds):
    """Its exit code. It is killed if it takes longer."""
    try:
        return process.wait(seconds)
    except subprocess.TimeoutExpired:
        process.kill()
        return process.wait()


def said(run, name):
    """(the lines that any run has called bad, what the last run said on stderr)"""
    return set(map(int, re.findall(r"(?m)^line (\d+):", (run.root / f"{name}.out").read_text()))), (run.root / f"{name}.err").read_text()


def stored(run, first, count):
    return {id: (amount, time.strftime("%F", time.gmtime(at)), memo) for id, amount, at, memo in run.rows(f"SELECT id, amount, at, memo FROM notes WHERE id >= {first} AND id < {first + count}")}


# Each gives the damaged form of a line whose memo is "first second".
DAMAGE = {
    "a bare carriage return in a field": lambda text: text.replace("first ", "first\r"),
    "a quote that is left open": lambda text: text.replace("first", '"first'),
    "text after a closing quote": lambda text: text.replace("first ", '"first" '),
    "a date without dashes": lambda text: text.replace(DAY, DAY.replace("-", "")),
    "a field too many": lambda text: text + ",7",
    "a field too few": lambda text: text.rsplit(",", 1)[0],
    "a byte that is not UTF-8": lambda text: text + "\udcff",
    "a zero byte": lambda text: text + "\0",
    "a number that is too large": lambda text: text.replace(",1,", f",{2**64 + 1},"),
}


@scenario("further", **LIGHT, notes=True)
def damaged_imports(run):
    """Files with every kind of line end, and with one damaged line. Each record is stored unchanged, or is named with a failing exit code."""
    run.start()
    taps, files = run.taps(), []
    cases = [(ending, None) for ending in ("\n", "\r\n", "\r")] + [(ending, harm) for harm in DAMAGE for ending in ("\n", "\r\n")]
    for number, (skips, (ending, harm)) in enumerate(itertools.product([True, False], cases)):
        first, place = number * 1000, run.rng.randrange(10, 150)
        memos = [run.rng.choice(WORDS + ['a "b"', "c, d", " e\u00a0"]) for _ in range(200)]
        memos[place:place + 4] = "first second", "plain", "plain", "quoted, too"
        lines = [line(first + i, memo) for i, memo in enumerate(memos)]
        if harm:
            lines[place] = DAMAGE[harm](lines[place])
        (run.root / (name := f"file-{number}.csv")).write_bytes(ending.join([HEADER, *lines, ""]).encode(errors="surrogateescape"))
        files.append((name, f"{harm or 'no damage'}, in lines that end in {ending!r}{', skipping' * skips}", harm, skips, first, place, memos, begin(run, taps, name, skips=skips)))
    for name, what, harm, skips, first, place, memos, process in files:
        code, (bad, err), found = end(process, 120), said(run, name), stored(run, first, 1000)
        wanted = {first + i: (1, DAY, memo) for i, memo in enumerate(memos)}
        if harm and not skips:
            # The first release took the lines before the damage by default too. That is expected to fail.
            run.record.probe(34, "by default an import of a damaged file stores no row, as expected", not found, [what, f"{len(found)} rows"])
            named = bad | set(map(int, re.findall(r"line (\d+)", err)))
            run.record.probe(34, "it names the damaged line, and fails", code == 1 and place + 2 in named, [what, f"exit code {code}", err[-200:]])
            continue
        stop = min(map(int, re.findall(r"line (\d+)", err)), default=10**9)
        is_named = lambda id: code == 1 and (id - first + 2 in bad or id - first + 2 >= stop)
        changed, lost = [(id, row) for id, row in found.items() if wanted.get(id) != row], [id for id in wanted if id not in found and not is_named(id)]
        run.record.probe(34, "an import stores no row that the file does not hold", not changed, [what, f"exit code {code}", str(changed[:1])[:200]])
        run.record.probe(34, "an import names each record that it leaves out, and fails", not lost, [what, f"exit code {code}", f"{len(lost)} rows", err[-200:]])
        run.record.probe(34, "an import takes every line before the damage", all(id in found for id in range(first, first + (place if harm else 200))), [what, err[-200:]])


def large_file(run, name, first, count):
    """(the rows that are good, the numbers of the bad lines). Servers reject some of those, and the client refuses the others."""
    bad = set(run.rng.sample(range(count), 8))
    memos = [f"{run.rng.choice(WORDS)}, {i}" for i in range(count)]
    lines = [line(first + i, memo, run.rng.choice([-1, "lots"]) if i in bad else 1) for i, memo in enumerate(memos)]
    (run.root / name).write_text("\n".join([HEADER, *lines, ""]), encoding="utf-8")
    return {first + i: (1, DAY, memo) for i, memo in enumerate(memos) if i not in bad}, {i + 2 for i in bad}


def judge(run, name, first, wanted, bad):
    found, (named, err) = stored(run, first, len(wanted) + len(bad)), said(run, name)
    run.record.probe(34, "an import ends with exactly the good rows", found == wanted, [name, f"{len(found)} of {len(wanted)} rows", err[-400:]])
    run.record.probe(34, "an import calls exactly the bad lines bad", named == bad, [name, sorted(named ^ bad)[:10]])


@scenario("further", **LIGHT, notes=True)
def interrupted_imports(run):
    """Imports are killed and run again, among liars, while servers are killed, parted, restored and lose power."""
    run.start()
    taps, healed, files, kills = run.taps(), threading.Event(), [], []

    def keep_importing():
        while not healed.is_set():
            name, first = f"large-{len(files)}.csv", len(files) * 10**6
            files.append((name, first, *large_file(run, name, first, 20_000)))
            while not healed.is_set():
                kills.append(end(begin(run, taps, name), run.rng.expovariate(1 / 2)) < 0)
                if "19,992 rows imported" in said(run, name)[1].replace("19992", "19,992"):
                    break

    (importer := threading.Thread(target=keep_importing, daemon=True)).start()
    try:
        shuffled(run, (kill, 3), (kill, 4), (pause, 3), (part, 6), (restore, 1, 1), (cut_power, 12))
    finally:
        healed.set()
        importer.join()
    run.say(f"{len(files)} files were begun, and {sum(kills)} of {len(kills)} runs were killed")
    for name, *file in files:
        for _ in range(2):  # to finish it, and to repeat a finished one
            run.record.probe(34, "an import with bad lines ends with exit code 1", (code := end(begin(run, taps, name), 120)) == 1, [name, code])
        judge(run, name, *file)


def statement(run, name, account, lines):
    """Writes a statement with running balances, and returns the options that read it. A line is a day, a text and an amount."""
    balances = itertools.accumulate(amount for _, _, amount in lines)
    text = "".join(f"2026-03-{day:02},{memo},{amount},{balance}\n" for (day, memo, amount), balance in zip(lines, balances))
    (run.root / name).write_text("Date,Details,Value,Balance\n" + text)
    rules = f"id.make-id = 'bank {account}'\nparty.value = {account}\nat = 'Date'\nmemo = 'Details'\namount = {{ from = 'Value', multiply = 1 }}"
    (run.root / f"{name}.toml").write_text(f"[columns]\n{rules}\n")
    return ["--mapping", run.root / f"{name}.toml"]


@scenario("further", **LIGHT, notes=True)
def corrected_statements(run):
    """A statement is imported, and then two homes replace it at once by a corrected one. Each is killed and run again, while servers fail."""
    run.start()
    taps, healed, accounts = run.taps(), threading.Event(), {}

    def finish(name, options):
        """Runs the import until it succeeds, and answers any question with --replace."""
        answer, deadline = [], now() + 600
        while now() < deadline and end(begin(run, [*taps, *options, *answer], name, skips=False), 120 if healed.is_set() else run.rng.expovariate(1 / 3)):
            if asked := re.search(r"(?m)^  --replace (\S+)", said(run, name)[1]):
                answer = ["--replace", asked[1]]

    def keep_importing():
        while not healed.is_set():
            account = len(accounts) + 1
            old = [(n // 100 + 1, f"Gift {n % 7}", run.rng.choice([10, 25])) for n in range(2000)]
            new = [(day, run.rng.choice([memo] * 9 + ["Reworded"]), amount) for day, memo, amount in old if run.rng.random() > 0.02] + [(21, "Later", 5)]
            accounts[account] = new
            finish(f"old-{account}.csv", statement(run, f"old-{account}.csv", account, old))
            homes = [threading.Thread(target=finish, args=(name, statement(run, name, account, new))) for name in (f"a-{account}.csv", f"b-{account}.csv")]
            for step in (threading.Thread.start, threading.Thread.join):
                list(map(step, homes))

    (importer := threading.Thread(target=keep_importing, daemon=True)).start()
    try:
        shuffled(run, (kill, 3), (pause, 3), (part, 6), (cut_power, 12))
    finally:
        healed.set()
        importer.join()
    for account, lines in accounts.items():
        found = sorted((time.gmtime(at).tm_mday, memo, amount) for at, memo, amount in run.rows(f"SELECT at, memo, amount FROM notes WHERE party = {account}"))
        run.record.probe(34, "a corrected statement ends as exactly its own lines", found == sorted(lines), [account, f"{len(found)} of {len(lines)} rows", said(run, f"a-{account}.csv")[1][-400:]])


@scenario("further", **LIGHT, liars=0, notes=True)
def slow_import(run):
    """An import of 30,000 rows over a link of 256 kbit/s, with no faulty server."""
    run.start()
    sh("ip", "-batch", "-", input="netns add phone\nlink add phone type veth peer name eth0 netns phone\naddr add 10.9.0.1/24 dev phone\nlink set phone up\n")
    sh("ip", "-n", "phone", "-batch", "-", input=f"addr add 10.9.0.2/24 dev eth0\nlink set eth0 up\nroute add {HUB} via 10.9.0.1\n")
    for where, device in [((), "phone"), (("-n", "phone"), "eth0")]:
        sh("tc", *where, "qdisc", "add", "dev", device, "root", "tbf", "rate", "256kbit", "burst", 3200, "limit", 64000)
    file, began = large_file(run, "slow.csv", 0, 30_000), now()
    code = end(begin(run, run.taps(), "slow.csv", ["nsenter", "--net=/run/netns/phone"]), 240)
    run.say(f"the import ended with exit code {code} after {now() - began:.0f} s")
    judge(run, "slow.csv", 0, *file)
