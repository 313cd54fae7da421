"""Scenarios in which one member, or a stranger, sends legal requests that are meant to stop the servers."""
import contextlib, itertools, re, threading
import wire
from cluster import SERVERS, sh, url
from common import NETWORK_ERRORS, call, now, threads
from scenarios import EVERYONE, LIGHT, scenario

MEMBER, NOTES = 35, 5  # the number of the table


def write(run, *statements, timeout=30):
    """How the member's transaction ended. No promise is made to it."""
    client = run.client("hog", MEMBER, timeout=timeout)
    for sql in ["BEGIN", *statements]:
        client.ask(sql)
    reply = client.ask("COMMIT")[0]
    client.stop()
    if "id" in reply:
        run.record(k="tapped", id=reply["id"][:80])
    return reply["status"]


@scenario("further", **LIGHT, liars=0, notes=True)
def hidden_writes(run):
    """On uplinks of 100 Mbit/s, a member sends each server the same large transactions under other signatures, so that voters must fetch them."""
    network, seed = run.cluster.network, bytes.fromhex((run.root / f"net/keys/charity-{MEMBER}.key").read_text().strip())
    copies = {i: [] for i in SERVERS}
    for number in range(5):
        rows = [(number * 8 + i, 0, -1, 0, 0, "x" * 62_000) for i in range(8)]
        transaction = wire.insertion(wire.public(seed), run.rng.randbytes(16), int(now() * 1000) + 900_000, NOTES, *rows)
        run.record(k="tapped", id=network.transaction_id(transaction))
        [copies[i].append(network.submission(seed, transaction, variant=bytes([i]))) for i in SERVERS]
    for i in SERVERS:
        sh("tc", "-n", f"m{i}", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", "100mbit", "burst", "256k", "latency", "50ms")
    run.start()
    run.audit()

    def submit(i, body):
        with contextlib.suppress(*NETWORK_ERRORS):
            call(url(i), "/v1/submit", body)

    with run.fault("one member sends 2.5 MB to each server", [], promises=(12, 35), back_s=60):
        threads((submit, i, body) for i in SERVERS for body in copies[i])
        run.wait(20)


@scenario("further", **LIGHT, liars=0, notes=True, quota_mb=100)
def greedy_member(run):
    """One member writes large rows as fast as it can, to disks with 600 MB free. The network is founded with quotas of 100 MB, if it can be."""
    [run.cluster[i].disk.leave_free(600) for i in EVERYONE]
    run.start()
    run.audit()
    numbers, endings, deadline = itertools.count(0, 100), [], now() + 90
    are_running = lambda: all(run.cluster[i].process.poll() is None for i in SERVERS)

    def fill():
        while now() < deadline and are_running():
            first = next(numbers)
            endings.append(write(run, "INSERT INTO notes (id) VALUES " + ", ".join(f"({first + i})" for i in range(100)),
                                 f"UPDATE notes SET memo = '{run.rng.randbytes(32_000).hex()}' WHERE id >= {first} AND id < {first + 100}", timeout=10))
            run.wait(0.1 if endings[-1] == "committed" else 1)

    with run.fault("one member writes all that it may", [], promises=(12, 35), back_s=30):
        threads([(fill,)] * 3)
        run.say(f"{endings.count('committed')} of its {len(endings)} transactions of 6.4 MB committed")
        if "committed" not in endings:
            raise RuntimeError(f"the member could write nothing: {endings[:5]}")


def least_memory_mb(run):
    """What a server says that it needs, when it is given too little."""
    (machine := run.cluster[0]).show_memory(100)
    machine.start()
    machine.process.wait(30)
    machine.process = None
    return int(re.search(r"at least ([\d,]+) MB", machine.log.read_text())[1].replace(",", ""))


@scenario("further", **LIGHT, liars=0, notes=True)
def capped_memory(run):
    """Every machine has the least memory that a server accepts. Strangers count small rows that lie among large ones, and a member deletes them."""
    cluster, cap, groups, peaks, done = run.cluster, least_memory_mb(run), 2400, {}, threading.Event()
    [cluster[i].show_memory(cap) for i in EVERYONE]
    run.start()

    def watch():
        while not done.wait(0.02):
            peaks.update({i: max(peaks.get(i, 0), cluster[i].memory_mb()) for i in EVERYONE})

    @contextlib.contextmanager
    def phase(what):
        peaks.clear()
        with run.fault(what, [], bearable=False):  # all machines share a few cores, so only the memory is judged
            yield
        run.say(f"the machines held at most {min(peaks.values())} to {max(peaks.values())} MB, of {cap}")
        for i, peak in peaks.copy().items():
            run.record.probe(57, f"a machine stays within its memory while {what}", peak <= cap, [i, f"{peak} MB of {cap}"])

    def change(statement, first, end):
        """`statement(first, end)` changes those ids. It is split if it is too much work."""
        if (ending := write(run, statement(first, end), timeout=90)) == "rejected" and end - first > 100:
            change(statement, first, middle := (first + end) // 2)
            change(statement, middle, end)
        elif ending != "committed":
            raise RuntimeError(f"the member's write ended as {ending}")

    def count(number):
        client = run.client("hog", via=[url(0)], timeout=10)
        [client.ask(f"SELECT count(*) FROM notes WHERE category = 0 AND id >= {number}") for _ in range(2)]
        client.stop()

    threading.Thread(target=watch, daemon=True).start()
    with phase("a member writes large rows"):  # each four rows fill one segment of 97 KB, in each index
        for first in range(0, 4 * groups, 2400):
            change(lambda a, b: "INSERT INTO notes (id, category) VALUES " + ", ".join(f"({id}, {id % 4})" for id in range(a, b)), first, first + 2400)
        for category, size, step in [(1, 65000, 60), (2, 28450, 120), (3, 3750, 200)]:
            for first in range(0, 4 * groups, 4 * step):
                change(lambda a, b: f"UPDATE notes SET memo = '{'x' * size}' WHERE category = {category} AND id >= {a} AND id < {b}", first, first + 4 * step)
    with phase("strangers count the small rows"):
        threads((count, number) for number in range(8))
    with phase("the member deletes the small rows"):
        threads((change, lambda a, b: f"DELETE FROM notes WHERE category = 0 AND id >= {a} AND id < {b}", first, first + 4800) for first in range(0, 4 * groups, 4800))
    done.set()
