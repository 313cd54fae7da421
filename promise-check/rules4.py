"""A network of Troth 0.2.1 is upgraded under load, and its members then vote for rules 4."""

import signal
import threading
from collections.abc import Callable
from typing import TYPE_CHECKING

from cluster import MIRRORS, SERVERS
from common import PREVIOUS_RELEASE, now, threads
from evolution import PAUSE_S, Members
from scenarios import EVERYONE, cut_power, restore, scenario
from totals import PAYEES, VIEW_OF_PAYEES, build_view
from upgrades import install, save_an_answer, stay_old, verify_saved_answer

if TYPE_CHECKING:
    from run import Run


def upgrade_and_vote(run: "Run", upgrade: Callable[[], None]) -> None:
    cluster, done = run.cluster, threading.Event()
    run.start()

    def story() -> None:
        try:
            run.wait(10)
            saved_at, members = save_an_answer(run), Members(run)
            old_disk = cluster.copy(laggard := run.pick(1)[0])
            run.record(k="also", p=80, t=now())
            upgrade()
            members.client.update()
            proposal = members.approved("SET RULES 4")
            with run.fault("the vote for rules 4", [], promises=(12, 80)):
                run.record(k="boundary", epoch=1, sent=members.enact(proposal), limit=PAUSE_S)
                run.wait(10)
            epochs = run.rows("SELECT number, rules FROM troth_epochs ORDER BY number")
            run.record(k="upgraded", p=80, t=now(), epochs=epochs, due=[[0, 3], [1, 4]])
            verify_saved_answer(run, saved_at, 80)
            with run.fault("goes back to its data of 0.2.1", [laggard], restarts=True, promises=(12, 80)):
                cluster.replace_disks({laggard: old_disk})
                cluster.start([laggard])
            build_view(run, members, "payee_totals", VIEW_OF_PAYEES, PAYEES)
        finally:
            done.set()

    threads([(story,), (stay_old, run, done, False), (stay_old, run, done, True)])
    restore(run, 0, 1, [MIRRORS[1]])
    cut_power(run, 12)


def rules_4_at_once(run: "Run") -> None:
    """All machines of 0.2.1 are stopped in either way and start as today's. The members then vote for rules 4."""

    def upgrade() -> None:
        with run.fault("SIGTERM or SIGKILL, and the upgrade", EVERYONE, restarts=True, promises=(12, 80)):
            threads([(run.cluster.kill, half := run.rng.sample(EVERYONE, 7)), (run.cluster.kill, set(EVERYONE) - set(half), signal.SIGTERM)])
            install(run, EVERYONE, signal.SIGTERM)

    upgrade_and_vote(run, upgrade)


def rules_4_in_turn(run: "Run") -> None:
    """One machine of 0.2.1 after another starts as today's, while requests must finish. The members then vote for rules 4."""

    def upgrade() -> None:
        for i in run.rng.sample(SERVERS, 12) + MIRRORS:
            with run.fault("the upgrade", [i], restarts=True, promises=(12, 80)):
                install(run, [i], run.rng.choice([signal.SIGTERM, signal.SIGKILL]))

    upgrade_and_vote(run, upgrade)


for function in (rules_4_at_once, rules_4_in_turn):
    scenario("features", released=PREVIOUS_RELEASE)(function)
