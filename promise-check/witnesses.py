"""Three listed witnesses end a wait for absent validators, and veto a rollback of every whole disk."""

import shutil
import subprocess
from typing import TYPE_CHECKING

from cluster import MIRRORS, SERVERS, sh
from common import Halted, now
from evolution import new_key
from scenarios import EVERYONE, others, scenario

if TYPE_CHECKING:
    from run import Run

WITNESSES = range(3)
WAIT_S = 60  # after which listed witnesses end the wait for an absent validator
WATCHED_S = 75  # a veto must outlast that wait


def list_witnesses(run: "Run") -> list[str]:
    return [f"--witness={new_key(run, run.root / f'witness-{number}.key')}" for number in WITNESSES]


def start_witness(run: "Run", number: int) -> "subprocess.Popen[bytes]":
    folder = run.root / f"witness-{number}"
    with open(run.out / f"witness-{number}.log", "a") as log:
        command = [run.troth, "witness", folder, "--network", run.cluster.net / "network.json", "--key", f"{folder}.key"]
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def go_on_without_three(run: "Run") -> None:
    cluster, absent = run.cluster, run.pick(3)
    with run.fault(f"a power cut, after which {absent} stay away and one witness is dead", EVERYONE, restarts=True):
        cluster.cut_power(EVERYONE, run.rng)
        with run.no_quorum():
            cluster.start(others(absent) + MIRRORS)
            run.wait(WAIT_S - 5)
        stuck = run.await_current(others(absent))
        run.record.probe(90, "listed witnesses end the wait for absent validators", not stuck, stuck)
        cluster.start(absent)


def roll_back(run: "Run") -> None:
    """The mirrors are down meanwhile, since they would veto too."""
    cluster = run.cluster
    with run.fault("every whole disk goes back by 10 s, and later forward again", EVERYONE, restarts=True, promises=(12, 89)):
        cluster.pause(SERVERS)
        old = [cluster[i].disk.snapshot("old") for i in SERVERS]
        cluster.resume(SERVERS)
        run.wait(10)
        cluster.cut_power(EVERYONE, run.rng)
        newest = [cluster[i].disk.snapshot("newest") for i in SERVERS]
        for i in SERVERS:
            cluster[i].disk.revert(old[i])
        with run.no_quorum():
            cluster.start(SERVERS)
            end, ready = now() + WATCHED_S, set[int]()
            while now() < end and not ready:
                ready = {i for i, status in run.statuses(SERVERS).items() if status.get("ready")}
                run.wait(1)
        unaware = [i for i in SERVERS if "a witness has vetoed" not in cluster[i].log.read_text(errors="replace")]
        run.record.probe(89, "each validator reports the veto", not unaware, unaware)
        if not run.record.probe(89, "no validator goes on from a disk that lacks a witnessed block", not ready, sorted(ready)):
            raise Halted
        cluster.cut_power(SERVERS, run.rng)
        for i in SERVERS:
            cluster[i].disk.revert(newest[i])
        cluster.start(EVERYONE)


def witnesses(run: "Run") -> None:
    """All machines reboot while three stay away. Then every whole disk is rolled back, which only the witnesses can tell."""
    run.cluster.loses_memory = True
    for machine in run.cluster.machines.values():
        machine.folder = shutil.copytree(machine.folder, machine.disk.path / "folder", symlinks=True)
        machine.prefix = ["env", f"XDG_STATE_HOME={machine.disk.path}/home"]
        sh("sync", "-f", machine.folder)
    processes = [start_witness(run, number) for number in WITNESSES]
    run.start()
    processes[dead := run.rng.choice(WITNESSES)].kill()
    go_on_without_three(run)
    processes[dead] = start_witness(run, dead)
    roll_back(run)
    run.record.probe(50, "no witness ends by itself", all(process.poll() is None for process in processes))


scenario("features", founding=list_witnesses, readers=6, long=0, rows_per_s=500)(witnesses)
