"""A network that Troth 0.1.0 has founded is upgraded under load. Its clients are upgraded too, and keep their homes."""

import json
import signal
import subprocess
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING

from cluster import MIRRORS, SERVERS, sh
from common import FIRST_RELEASE, digest, now, threads
from scenarios import EVERYONE, cut_power, scenario

if TYPE_CHECKING:
    from run import Run

SAVED_QUERY = "SELECT * FROM entries WHERE fund = 0 ORDER BY id"
MIX = {"released": FIRST_RELEASE, "default_schema": True, "readers": 6, "rows_per_s": 500}


def stay_old(run: "Run", done: threading.Event, writes: bool) -> None:
    client, first = run.client("outdated", 32, timeout=5, troth=run.released), 10**15
    while not done.wait(0.5):
        client.insert(32, first := first + 1, 1) if writes else client.query("SELECT count(*), sum(budget) FROM funds")
    client.stop()


def save_an_answer(run: "Run") -> int:
    """The earlier release saves it. Returns its height."""
    options = ["--network", run.out / "network.json", "--format=json", "--home", run.root / "homes/saver"]
    return int(json.loads(sh(run.released, "sql", *options, "--save", run.root / "saved", "-c", SAVED_QUERY))["as_of"])


def verify_saved_answer(run: "Run", height: int, promise: int) -> None:
    command = [run.troth, "verify", run.root / "saved", "--network", run.out / "network.json", "--format=json"]
    said = subprocess.run(command, check=False, capture_output=True, text=True)
    found = said.stderr[-300:] if said.returncode else digest(SAVED_QUERY, json.loads(said.stdout)["rows"])
    run.record(k="old rows", p=promise, rule="an answer that the earlier release saved still verifies", sql=SAVED_QUERY, as_of=height, d=found)


def upgrade_by(run: "Run", what: str, steps: Callable[[], None], late: list[int] | None = None) -> None:
    """The servers `late` are not upgraded by those steps. They follow afterwards, the first of them from an old copy of its data."""
    cluster, done, late = run.cluster, threading.Event(), late or []
    run.start()
    copies = {i: cluster.copy(i) for i in late[:1]}

    def story() -> None:
        try:
            run.wait(15)
            saved_at = save_an_answer(run)
            with run.fault("these stay on 0.1.0 for now", late, restarts=True, promises=(12, 68)):
                with run.fault(what, EVERYONE, restarts=True, promises=(12, 68), awaited=[i for i in EVERYONE if i not in late]):
                    steps()
                run.record(k="also", p=68, t=now())
                cluster.replace_disks(copies)
                install(run, late, signal.SIGKILL)
            run.record(k="upgraded", p=68, t=now(), epochs=run.rows("SELECT number, rules FROM troth_epochs ORDER BY number"), due=[[0, 1], [1, 2]])
            verify_saved_answer(run, saved_at, 68)
            run.wait(8)
        finally:
            done.set()

    threads([(story,), (stay_old, run, done, False), (stay_old, run, done, True)])
    cut_power(run, 12)


def install(run: "Run", machines: list[int], how: signal.Signals) -> None:
    """The clients are upgraded as soon as a quorum is."""
    run.cluster.kill(machines, how)
    for i in machines:
        run.cluster[i].troth = run.troth
    run.has_old_clients.set(sum(run.cluster[i].troth == run.troth for i in SERVERS) < 9)
    run.cluster.start(machines)


def upgrade(run: "Run") -> None:
    """All machines of 0.1.0 get SIGTERM, and start as today's."""
    upgrade_by(run, "SIGTERM, and the upgrade", lambda: install(run, EVERYONE, signal.SIGTERM))


def upgrade_after_crash(run: "Run") -> None:
    """Nine validators are killed or lose power, and start as today's. Three follow later, one from an old copy of its data."""
    order = run.rng.sample([i for i in SERVERS if i != run.honest], 11) + [run.honest]

    def steps() -> None:
        run.cluster.pause(order[3:])
        run.cluster.cut_power(order[3:7], run.rng)
        install(run, order[3:] + MIRRORS, signal.SIGKILL)
        run.end_wait_after_reboots(order[3:], order[:3])

    upgrade_by(run, "SIGKILL or a power cut, and the upgrade", steps, late=order[:3])


def upgrade_in_turn(run: "Run") -> None:
    """One machine after another is stopped in either way, and starts as today's."""

    def steps() -> None:
        for i in run.rng.sample(SERVERS, 12) + MIRRORS:
            install(run, [i], run.rng.choice([signal.SIGTERM, signal.SIGKILL]))
            run.wait(1, 4)

    upgrade_by(run, "the upgrade, one at a time", steps)


def upgrade_from_copies(run: "Run") -> None:
    """Today's program starts from copies of the data of 0.1.0, which were made once all had stopped."""

    def steps() -> None:
        cluster = run.cluster
        cluster.kill(EVERYONE, signal.SIGTERM)
        cluster.loses_folders = True
        cluster.replace_disks({i: cluster.copy(i) for i in EVERYONE})
        sh(run.troth, "disk", "vouch", "--despite-lost-votes", *(cluster[i].folder for i in SERVERS))
        install(run, EVERYONE, signal.SIGTERM)

    upgrade_by(run, "the upgrade, from copies", steps)


for function in (upgrade, upgrade_after_crash, upgrade_in_turn, upgrade_from_copies):
    # An upgrade counts as a reboot, so nine that start as today's wait for the three that stay old.
    scenario("features", **MIX, halts=function is upgrade_after_crash)(function)
