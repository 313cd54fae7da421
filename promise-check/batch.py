"""Runs each scenario in namespaces of its own, several at once if asked, and prints one line for each."""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

EXPECTED_FAILURE = 3
VERDICTS = {0: "held", 1: "BROKEN", EXPECTED_FAILURE: "failed, as expected"}
ISOLATED = ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
HEADING = f"{'scenario':28} {'seed':>6} {'answers':>8} {'writes':>7} {'seconds':>7} {'cores':>5} {'crowded':>7}  verdict"

LONGEST = [
    *("one-slow-disk", "twins", "absence", "grey", "clocks", "byzantine-evolution", "evolution", "disks", "bare-quorum"),
    *("lost-folders", "paused-quorum", "lost-route", "rules-4-in-turn", "rules-4-at-once", "totals", "slow-disks", "power"),
    *("power-folders", "crashes", "witnesses", "payees", "backups", "rot", "storm", "partitions", "grown-timeouts", "caches"),
]
MOST_TIMED = ["near-capacity", "subscriptions", "stalled-chain", "overload", "failover"]


def in_order(names: list[str]) -> list[str]:
    """The longest come first, so that all end together. Those with tight limits come last, when the machine is emptying."""

    def place(name: str) -> int:
        order = [*LONGEST, "", *MOST_TIMED]
        return order.index(plain if (plain := name.removesuffix("-reboots")) in order else "")

    return sorted(names, key=place)


def run_one(args: argparse.Namespace, name: str, log: Path | None) -> tuple[int, str]:
    """Returns the scenario's exit code and its line."""
    seed, began = random.randrange(10**6) if args.seed is None else args.seed, time.monotonic()
    options = [f"--{option}={value}" for option in ("load", "keep", "released", "previous") if (value := vars(args)[option])]
    options += ["--without-syncs"] * args.without_syncs
    with tempfile.TemporaryFile("w+") as summary, open(log, "w") if log else contextlib.nullcontext() as output:
        command = [*ISOLATED, sys.executable, sys.argv[0], args.troth, name, *options, f"--seed={seed}", f"--inside={summary.fileno()}"]
        # Linux usually shares the cores by session, so one scenario's crowd cannot then starve another's servers.
        process = subprocess.Popen(command, stdout=output, stderr=output, pass_fds=[summary.fileno()], start_new_session=True)
        _, status, usage = os.wait4(process.pid, 0)
        process.returncode = code = os.waitstatus_to_exitcode(status)
        summary.seek(0)
        found = {"answers": "", "writes": "", "crowded": "", "broken": []} | json.loads(summary.read() or "{}")
    seconds = time.monotonic() - began
    cores = (usage.ru_utime + usage.ru_stime) / seconds
    verdict = VERDICTS.get(code, "COULD NOT RUN") + (f": {found['broken'] or 'see its output'}" if code == 1 else "")
    counts = f"{found['answers']:>8} {found['writes']:>7} {seconds:7.0f} {cores:5.1f} {found['crowded']:>7}"
    return code, f"{name:28} {seed:6} {counts}  {verdict}"


def run_all(args: argparse.Namespace, names: list[str]) -> int:
    """Returns the exit code of the whole check."""
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # the scenarios end with this process
    if not args.jobs:
        results = [run_one(args, name, None) for name in names]
        print("", HEADING, *(line for _, line in results), sep="\n")
    else:
        logs = Path(args.keep or tempfile.mkdtemp(prefix="promise-check-"))
        logs.mkdir(parents=True, exist_ok=True)
        print(f"Each scenario's output is in {logs}.\n{HEADING}", flush=True)

        def run_and_print(name: str) -> tuple[int, str]:
            code, line = run_one(args, name, logs / f"{name}.log")
            print(f"{line}\n", end="", flush=True)
            return code, line

        with ThreadPoolExecutor(args.jobs) as pool:
            results = list(pool.map(run_and_print, in_order(names)))
    return max(int(code == 1) if code in VERDICTS else 2 for code, _ in results)
