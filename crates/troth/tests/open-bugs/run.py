#!/usr/bin/env python3
"""Runs the expected failures of the README's known issues against the program that TROTH names.

A test is a function whose name begins with its bug's id. It takes an empty `Network`, and whether to pull the trigger.
The run passes only if each test shows its bug. When one no longer does, delete its line in the README, and replace it
with an ordinary test. It needs psycopg 3.
"""

import argparse
import inspect
import re
import sys
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import backups
import clients
import deployment
import erasure
import proxy
import queries
from harness import BugShown, Network, Skipped

Test = Callable[[Network, bool], None]
TESTS: dict[str, Test] = {
    name.split("_")[0].upper(): test
    for module in (erasure, clients, backups, deployment, proxy, queries)
    for name, test in inspect.getmembers(module, inspect.isfunction)
    if re.match(r"[a-z]{2}\d+_", name)
}


def run(bug: str, trigger: bool) -> bool:
    began, net = time.monotonic(), Network()
    try:
        TESTS[bug](net, trigger)
        is_expected, words = not trigger, "the bug did not show"
    except BugShown as shown:
        is_expected, words = trigger, str(shown)
    except Skipped as reason:
        is_expected, words = True, f"skipped: {reason}"
    except Exception:  # noqa: BLE001 (it is reported, and fails the run)
        logs = [f"{name}: {net.read(f'{name}.log')[-600:]}" for name in net.processes]
        is_expected, words = False, "\n".join(["could not run", traceback.format_exc(), *logs])
    finally:
        net.close()
    sys.stdout.write(f"{'ok' if is_expected else 'FAILED':6} {bug:4} {time.monotonic() - began:3.0f} s  {words}\n")
    sys.stdout.flush()
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect no bug to show")
    parser.add_argument("--jobs", type=int, default=6, help="how many tests run at once")
    parser.add_argument("bugs", nargs="*", metavar="ID", help="the bugs to test; all by default")
    options = parser.parse_args()
    if unknown := set(options.bugs) - set(TESTS):
        parser.error(f"there is no test of {', '.join(sorted(unknown))}")
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda bug: run(bug, not options.control), options.bugs or TESTS))
    print(f"{sum(results)} of {len(results)} ended as expected")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
