"""Clients use nginx, a lying cache and a publisher, each of which is harmed in turn."""

import json
import random
import shutil
import signal
import statistics
import subprocess
from pathlib import Path
from typing import TYPE_CHECKING, Any

from clients import Client
from cluster import HUB, MIRRORS, PORT, SERVERS, address, url
from common import Record, call, now, read_records, threads
from judges import SURVEY_S
from liar import Front, Liar
from scenarios import cut_power, kill, scenario, shuffled
from totals import Popular
from workload import DONORS

if TYPE_CHECKING:
    from run import Run

EXAMPLE = Path(__file__).resolve().parent.parent / "examples/nginx.conf"
NGINX, PUBLISHER = f"{HUB}:7600", f"{HUB}:7449"
PUBLIC_COLUMNS = ["fund", "kind", "at", "amount", "id", "charity"]
PRIVATE = [
    "SELECT id, amount FROM entries{t} WHERE party = {party}",
    "SELECT count(*) FROM entries{t} WHERE fund = 0 AND party = {party}",
    "SELECT id, name FROM funds{t} WHERE id = (SELECT min(fund) FROM entries WHERE party = {party})",
]


class Service:
    """A process beside the clients."""

    def __init__(self, run: "Run", name: str, *command: object) -> None:
        self.name, self.log, self.command = name, run.out / f"{name}.log", list(map(str, command))
        self.start()

    def start(self) -> None:
        with open(self.log, "a") as log:
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def start_nginx(run: "Run") -> Service:
    """It has the example's settings, but is one process, and logs its hits too."""
    (folder := run.root / "cache").mkdir()
    settings = EXAMPLE.read_text().replace("127.0.0.1:7400", f"{address(MIRRORS[0])}:{PORT}").replace("127.0.0.1:7600", NGINX)
    settings = settings.replace("worker_processes auto;", "master_process off; user root;").replace("default 0;", "default 1;")
    (folder / "nginx.conf").write_text(settings)
    return Service(run, "nginx", shutil.which("nginx") or "nginx", "-p", folder, "-c", folder / "nginx.conf")


def start_publisher(run: "Run") -> Service:
    """The servers have no TLS, so its first start needs a vouching."""
    folder, end = run.cluster.net / "publisher-0", now() + 30
    file = folder / "network.json"
    publisher = Service(run, "publisher", run.troth, "cluster", "publish", file, "--key", folder / "key", "--listen", PUBLISHER, "--vouch")
    publisher.command.remove("--vouch")
    while not (is_dated := "checked" in json.loads(file.read_text())) and now() < end:
        run.wait(0.5)
    run.record.probe(91, "a publisher dates its file", is_dated, publisher.log.read_text()[-300:])
    return publisher


def list_caches(source: Path, target: Path, urls: list[str]) -> None:
    caches = [{"url": one, "public_columns": PUBLIC_COLUMNS} for one in urls]
    target.write_text(json.dumps(json.loads(source.read_text()) | {"caches": caches}))


def harm(run: "Run", service: Service, how: signal.Signals) -> None:
    with run.fault(f"{how.name} to the {service.name}", []):
        service.process.send_signal(how)
        run.wait(12)
        service.process.kill()
        service.process.wait()
        service.start()


def starve_the_cache(run: "Run") -> None:
    with run.fault("the cache's mirror hears of no block", MIRRORS):
        run.cluster.part(MIRRORS, SERVERS)
        run.wait(15)
        run.cluster.links()


def visit(run: "Run") -> None:
    """Each of these clients is new, so it needs the publisher's word or a survey."""
    record = Record(run.out / "visitors.jsonl")

    def visitor(number: int) -> None:
        rng = random.Random(f"{run.seed}/visitor/{number}")
        while not run.stop.wait(rng.expovariate(2)):
            client = Client(run, record, "visitor")
            client.query(run.work.query(rng))
            client.stop()

    threads((visitor, number) for number in range(4))


def arrive_beside_silent_servers(run: "Run") -> None:
    with run.fault("SIGSTOP", silent := run.pick(3)):
        run.cluster.pause(silent)
        began = now()
        run.wait(15)
        run.record(k="attested", t0=began, t1=now())
        run.cluster.resume(silent)


def ask_in_private(run: "Run") -> None:
    calls: list[str] = []

    def relay(path: str, body: bytes) -> Any:
        calls.append(path)
        return call(url(MIRRORS[0]), path, body)

    list_caches(run.out / "network.json", file := run.root / "spied.json", [Front(0, relay).url])
    client = run.client("normal")
    client.common[1] = file
    for sql in PRIVATE * 10:
        client.query(sql.replace("{party}", str(run.rng.randrange(DONORS))))
    run.record.probe(92, "no private query reaches a cache", not calls, calls[:3])
    client.query("SELECT count(*) FROM entries{t} WHERE fund = 0")
    run.record.probe(92, "a public query does", calls)
    client.stop()


def caches(run: "Run") -> None:
    """nginx and a lying cache serve popular queries, and a publisher attests for new clients. Each is killed, paused or starved."""
    lying = Front(0, Liar(url(MIRRORS[0]), Record(run.out / "lying-cache.jsonl"), f"{run.seed}/cache"))
    list_caches(run.out / "network.json", run.out / "network.json", [f"http://{NGINX}", lying.url])
    nginx = start_nginx(run)
    run.start()
    publisher = start_publisher(run)
    run.record(k="also", p=92, t=0)
    run.processes.append(run.fork(visit, run))
    ask_in_private(run)
    arrive_beside_silent_servers(run)
    harms = [(harm, service, how) for service in (nginx, publisher) for how in (signal.SIGKILL, signal.SIGSTOP)]
    shuffled(run, *harms, (starve_the_cache,), (kill, 3), (cut_power, 12))
    run.finish()
    lines = list(read_records(run.out))
    span = next(line for line in lines if line["k"] == "attested")
    waits = [q["t1"] - q["t0"] for q in lines if q.get("g") == "visitor" and span["t0"] < q["t0"] < span["t1"] - SURVEY_S]
    median = statistics.median(waits)
    run.record.probe(91, "beside silent servers, a publisher spares most new clients the survey", median < SURVEY_S, median)
    hits = (run.root / "cache/misses.log").read_text().count(" HIT")
    run.say(f"nginx had {hits} hits, and a new client beside silent servers waited {median:.2f} s at the median")
    if hits < 100:
        raise RuntimeError("too few answers came from the cache")


scenario("features", work=Popular, long=0, founding=lambda _: [f"--publisher={PUBLISHER}"])(caches)
