#!/usr/bin/env python3
"""Shows whether the peak survives faults and surges, or whether retries fill the servers' links and keep them full.

    faults    For 25 s one server is dead, one is paused and one lies, and the others are a tenth short of processor time.
    laggard   At 70% of the peak's queries, three servers are down, and the quorum needs one that cannot keep up with the writes.
    surge     For 25 s the queries are a multiple of the peak.
    machines  The faults last 150 s. The state is on a disk and does not fit in memory, and the packets of publishers and of
              consensus wait in the links' queues too.

It is the reference run at a 25th of its load: twelve servers in three sites, three publishers, TLS and real visitors, all as
separate processes. Each server's link carries only so many packets a second, and has a queue of 25 s. Servers differ in speed.
Their quotas of processor time are set from what the healthy load takes, and execution needs 70% of the time between blocks.
Consensus has no quota, and but for `machines` it passes the links' queues, since its cost does not shrink with the load.

It needs root, cgroup v1, a C compiler, iproute2, nftables and about ten free cores, and takes two to five minutes. The program is
$TROTH, with troth-lab beside it, or else the release build in $SRC. It uses the cores of its affinity, and namespaces of its own.
The exit code is 1 if under 90% of the offered queries are answered from 10 to 20 s after the trigger has ended, or if an answer
was wrong. It is 0 otherwise, and 2 if the run could not be made. The last line has that share.
"""

import argparse
import csv
import json
import math
import os
import re
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from statistics import fmean, median

SERVERS, SITE = 12, 4
KILLED, PAUSED, THIRD, LAGGARD = 1, 6, 11, 9
# Each server's share of the usual speed.
SPEEDS = [1.0, 1.0, 1.1, 0.9, 1.0, 1.15, 1.0, 0.85, 1.1, 1.0, 0.9, 1.0]
SERVING = ("http", "cold", "costly")
EXECUTING = ("execut", "hasher", "background", "urgent")
KINDS = [
    "syn",
    "syn_again",
    "synack",
    "synack_again",
    "reset",
    "fin",
    "ack",
    "data",
    "data_again",
    "udp",
    "handshakes",
    "used",
    "dropped",
    "peer",
]
PACKETS = KINDS[:10]


class CouldNotRun(Exception):
    pass


def options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--control", action="store_true", help="the same run without its trigger")
    add("scenario", choices=["faults", "laggard", "surge", "machines"])
    add("--queries", type=int, help="a second; 2,000 stand for the peak, and the scenario `laggard` has 1,400")
    add("--rows", type=int, default=200, help="written in a second")
    add("--surge", type=float, default=2, help="the multiple of the queries in the scenario `surge`")
    add("--packets", type=float, default=2400, help="that a link of the usual speed carries in a second")
    add("--queue-s", type=float, default=25, help="the depth of a link's queue")
    add(
        "--cores",
        type=float,
        default=1.25,
        help="for serving and executing, as a multiple of what the healthy load takes",
    )
    add("--short", type=float, default=0.85, help="the same while three are faulty, in the scenario `faults`")
    add(
        "--execution",
        type=float,
        default=0.7,
        help="the share of the time that executing the healthy load's blocks takes",
    )
    add("--laggard", type=float, default=0.6, help="its share of the usual cores")
    add(
        "--laggard-execution",
        type=float,
        default=0.3,
        help="the same for execution, in which large blocks are far cheaper",
    )
    add("--phases", default="12,6,25,10,10", help="the seconds of arriving, health, the trigger, settling and after")
    add("--ledger", type=int, default=20_000, help="the rows at the start")
    add(
        "--cache",
        type=int,
        help="the MB of each server's cache. Its data is then in $TMPDIR, and leaves the kernel's cache twice a second",
    )
    add(
        "--fixed-weight",
        type=float,
        default=0,
        help="what a packet of consensus or of a publisher counts for; 0 lets it pass the queues",
    )
    add("--loads", type=int, default=12, help="processes, each with its own limit on sockets")
    add("--addresses", type=int, default=2, help="that each load process has")
    add("--no-liar", action="store_true", help="kill the third faulty server instead")
    add("--client", help="another program for the load")
    add("--bench", default="", help="further options for `troth bench`")
    add("--keep", type=Path, help="a folder for the logs and figures")
    if parser.parse_args().scenario == "machines":
        parser.set_defaults(phases="20,6,150,10,20", ledger=500_000, cache=16, fixed_weight=0.04, short=0.9)
    args = parser.parse_args()
    args.scenario = "faults" if args.scenario == "machines" else args.scenario
    args.queries = args.queries or (1400 if args.scenario == "laggard" else 2000)
    return args


class Run:
    def __init__(self, args, troth, scratch, stack):
        self.args, self.troth, self.scratch, self.stack = args, troth, scratch, stack
        self.net, self.ledger = scratch / "net", ["--seed", "1", "--rows", str(args.ledger), "--ids", "random"]
        self.servers, self.groups, self.placed, self.cpu = {}, {}, {}, {}
        self.healthy_use = None
        self.phases = [int(seconds) for seconds in args.phases.split(",")]
        self.speeds = [(speed, speed) for speed in SPEEDS]
        if args.scenario == "laggard" and not args.control:
            self.speeds[LAGGARD] = args.laggard, args.laggard_execution

    def call(self, *command, ok=(0,)):
        result = subprocess.run([str(word) for word in command], capture_output=True, text=True, check=False)
        if result.returncode not in ok:
            raise CouldNotRun(f"{command[:3]} failed: {result.stderr[-500:]}")
        return result.stdout

    def spawn(self, log, *command):
        with open(self.scratch / log, "ab") as output:
            child = subprocess.Popen([str(word) for word in command], stdout=output, stderr=output)
        self.stack.callback(lambda: (child.kill(), child.wait()))
        return child

    def on(self, host):
        return ["nsenter", f"--net=/proc/{self.tunnel.pid}/fd/{self.namespaces[host]}"]

    def make_group(self, folder):
        folder.mkdir()
        self.stack.callback(folder.rmdir)
        return folder

    def limit(self, cores):
        """Gives each server so many times the cores that the median one has used under the healthy load."""
        if not self.healthy_use:
            last = [self.cpu[self.begin + self.phases[0] - back] for back in range(2, 6)]
            use = {
                kind: median(fmean(cpu[kind, server] for cpu in last) for server in range(SERVERS))
                for kind in ("serving", "executing")
            }
            self.healthy_use = use["serving"] + use["executing"], use["executing"]
        for server, (speed, execution_speed) in enumerate(self.speeds):
            executing = self.groups[server]["executing"]
            both = cores * speed * self.healthy_use[0]
            alone = min(self.healthy_use[1] / self.args.execution * execution_speed, both * 0.9)
            (executing / "cpu.cfs_quota_us").write_text("-1")
            for folder, share, period_us in [(executing.parent, both, 20_000), (executing, alone, 50_000)]:
                period_us = max(period_us, math.ceil(1000 / share))
                (folder / "cpu.cfs_period_us").write_text(str(period_us))
                (folder / "cpu.cfs_quota_us").write_text(str(max(1000, round(share * period_us))))

    def drop_pages(self, stop):
        """Stands for a state that is far larger than memory. A server needs too much of that for a real limit to bind here."""
        while not stop.wait(0.5):
            for file in self.net.glob("server-*/data/state/segments"):
                with suppress(OSError), file.open("rb") as opened:
                    os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def serve(self, server):
        """It starts on one core, and so has one thread of each kind. Those may later run on any core."""
        cores = sorted(os.sched_getaffinity(0))
        command = [
            *self.on(server),
            "taskset",
            "-c",
            cores[server % len(cores)],
            self.troth,
            "serve",
            self.net / f"server-{server}",
        ]
        self.servers[server] = self.spawn(f"server-{server}.log", *command)

    def tend(self, stop):
        """Holds each server's serving and executing threads to its quota, and notes their time in each second."""
        times, cores = {}, {str(core) for core in os.sched_getaffinity(0)}
        while not stop.wait(0.5 - time.time() % 0.5):
            used = self.cpu.setdefault(math.floor(time.time() - 0.25), Counter())
            mine = [
                line.split() for line in Path("/proc/stat").read_text().splitlines() if line[3:].split()[0] in cores
            ]
            for name, column in [("idle", 4), ("stolen", 8)]:
                total = sum(int(line[column]) for line in mine) / 100
                used[name] += total - times.get(name, total)
                times[name] = total
            for server, process in [*self.servers.items(), *self.liars.items()]:
                with suppress(OSError):
                    for task in os.listdir(f"/proc/{process.pid}/task"):
                        with suppress(OSError):
                            name = Path(f"/proc/{process.pid}/task/{task}/comm").read_text().strip()
                            kind = (
                                "serving"
                                if name.startswith(SERVING)
                                else "executing"
                                if name.startswith(EXECUTING)
                                else "other"
                            )
                            if self.placed.get(task) != kind and process is self.servers[server]:
                                (self.groups[server][kind] / "tasks").write_text(task)
                                self.placed[task] = kind
                                if int(task) != process.pid:
                                    os.sched_setaffinity(int(task), os.sched_getaffinity(0))
                            total = int(Path(f"/proc/{process.pid}/task/{task}/schedstat").read_text().split()[0]) / 1e9
                            used[kind, server] += total - times.get(task, total)
                            used[name] += total - times.get(task, total)
                            times[task] = total

    def start(self):
        args, net = self.args, self.net
        self.call("cc", "-O2", "-o", self.scratch / "tunnel", Path(__file__).with_name("tunnel.c"))
        hosts = [f"10.88.0.{1 + server}" for server in range(SERVERS)]
        self.call(
            self.troth,
            "bench",
            "--found",
            net,
            "--server",
            ",".join(hosts),
            "--publisher",
            ",".join(hosts[::SITE]),
            "--tls",
            *self.ledger,
        )
        for server in range(SERVERS):
            # A full block stands for as many seconds of writes as at the peak.
            file = net / f"server-{server}/settings.toml"
            text, count = re.subn(
                r"(?m)^(# )?block_bytes = .*",
                f"block_bytes = {(2 << 20) * max(args.rows, 200) // 5000}",
                file.read_text(),
            )
            if count != 1:
                raise CouldNotRun("the settings have no block_bytes")
            if args.cache:
                text, count = re.subn(r"(?m)^(# )?cache_bytes = .*", f"cache_bytes = {args.cache << 20}", text)
                if count != 1:
                    raise CouldNotRun("the settings have no cache_bytes")
            file.write_text(text)
        top = self.make_group(Path("/sys/fs/cgroup/cpu") / f"troth-collapse-{os.getpid()}")
        (top / "cpu.shares").write_text("262144")
        # Everything that this script starts goes ahead of other work on the machine, which would otherwise decide the outcome.
        home = next(
            line.split(":")[2]
            for line in Path("/proc/self/cgroup").read_text().split()
            if "cpu" in line.split(":")[1].split(",")
        )
        (top / "cgroup.procs").write_text(str(os.getpid()))
        self.stack.callback(Path(f"/sys/fs/cgroup/cpu{home}/cgroup.procs").write_text, str(os.getpid()))
        for server in range(SERVERS):
            both = self.make_group(top / str(server))
            executing = self.make_group(both / "executing")
            self.groups[server] = {"serving": self.make_group(both / "serving"), "executing": executing, "other": top}
        rates = [args.packets * speed for speed in SPEEDS]
        command = [
            "nice",
            "-n",
            "-15",
            self.scratch / "tunnel",
            SERVERS,
            args.loads,
            args.addresses,
            args.queue_s,
            args.fixed_weight,
            *rates,
        ]
        self.tunnel = subprocess.Popen([str(word) for word in command], stdout=subprocess.PIPE, text=True)
        self.stack.callback(lambda: (self.tunnel.kill(), self.tunnel.wait()))
        self.namespaces = self.tunnel.stdout.readline().split()
        if len(self.namespaces) != SERVERS + args.loads:
            raise CouldNotRun("the network namespaces could not be made")
        self.link_lines, self.liars = [], {}
        threading.Thread(target=self.link_lines.extend, args=[self.tunnel.stdout], daemon=True).start()
        for server in range(SERVERS):
            self.serve(server)
        status = [*self.on(0), self.troth, "status", "--network", net / "network.json", "--format", "json"]
        deadline = time.time() + 40
        while not all(server["ready"] for server in json.loads(self.call(*status, ok=(0, 1)))["servers"]):
            if time.time() > deadline:
                raise CouldNotRun("the servers did not become ready")
            time.sleep(0.3)
        for server in range(0, SERVERS, SITE):
            folder = net / f"publisher-{server // SITE}"
            publish = [
                "cluster",
                "publish",
                folder / "network.json",
                "--key",
                folder / "key",
                "--listen",
                "0.0.0.0:7449",
            ]
            self.spawn(f"publisher-{server}.log", *self.on(server), self.troth, *publish)
        stop = threading.Event()
        tender = threading.Thread(target=self.tend, args=[stop])
        tender.start()
        if args.cache:
            threading.Thread(target=self.drop_pages, args=[stop], daemon=True).start()
        self.stack.callback(lambda: (stop.set(), tender.join()))

    def offer(self):
        args, net = self.args, self.net
        self.begin = math.ceil(time.time()) + 4
        surge = args.surge if args.scenario == "surge" and not args.control else 1
        rates = [round(args.queries * (surge if phase == 2 else 1)) for phase in range(5)]
        stages = ",".join(
            f"{seconds}:{queries}/{args.rows}" for seconds, queries in zip(self.phases, rates, strict=False)
        )
        bench = [
            args.client or self.troth,
            "bench",
            "--network",
            net / "network.json",
            "--keys",
            net / "keys",
            *self.ledger,
            "--visits",
        ]
        bench += [
            "--warm-up",
            0,
            "--stages",
            stages,
            "--machines",
            args.loads,
            "--start-at",
            self.begin,
            *args.bench.split(),
        ]
        saved = [self.scratch / f"run-{load}" for load in range(args.loads)]
        loads = [
            self.spawn(
                f"load-{load}.log",
                *self.on(SERVERS + load),
                "env",
                "TOKIO_WORKER_THREADS=2",
                *bench,
                "--machine",
                load,
                "--save",
                file,
            )
            for load, file in enumerate(saved)
        ]
        self.disturb()
        for load in loads:
            load.wait(sum(self.phases) + 60)
        self.crashed = [server for server, process in self.servers.items() if process.poll() is not None]
        if not all(file.exists() for file in saved):
            raise CouldNotRun("a load failed: " + (self.scratch / "load-0.log").read_text()[-500:])
        return saved

    def at(self, second):
        time.sleep(max(0, self.begin + second - time.time()))

    def disturb(self):
        args, (arriving, healthy, trigger, *_) = self.args, self.phases
        self.at(arriving)
        self.limit(args.cores)
        if args.scenario == "surge" or args.control and args.scenario != "laggard":
            return
        lies = args.scenario == "faults" and not args.no_liar
        killed = [KILLED] if lies else [KILLED, THIRD]
        paused = [PAUSED]
        if lies:
            self.at(arriving + healthy - 2)
            tls = self.net / f"server-{THIRD}/tls"
            liar = ["liar", f"{THIRD}=altering", "--network", self.net / "network.json", "--listen", "0.0.0.0:7448"]
            self.liars[THIRD] = self.spawn(
                "liar.log",
                *self.on(THIRD),
                self.troth,
                *liar,
                "--tls-certificate",
                tls / "certificate.pem",
                "--tls-key",
                tls / "key.pem",
            )
        self.at(arriving + healthy)
        if args.scenario == "faults":
            self.limit(args.short)
        for server in killed:
            self.servers[server].kill()
        for server in paused:
            self.servers[server].send_signal(signal.SIGSTOP)
        if lies:
            self.call(
                *self.on(THIRD),
                "nft",
                "table ip lie { chain lie { type nat hook prerouting priority dstnat; tcp dport 7400 redirect to :7448; }; }",
            )
        self.at(arriving + healthy + trigger)
        self.limit(args.cores)
        for server in killed:
            self.serve(server)
        for server in paused:
            self.servers[server].send_signal(signal.SIGCONT)
        if lies:
            self.call(*self.on(THIRD), "nft", "delete table ip lie")
            self.liars.pop(THIRD).kill()


def judge(run, saved):
    args, out = run.args, run.scratch
    report = json.loads(
        run.call(args.client or run.troth, "bench", "--merge", *saved, "--plots", out, "--format", "json", ok=(0, 1))
    )
    (out / "report.json").write_text(json.dumps(report))
    seconds = [
        {name: float(cell or "nan") for name, cell in row.items()}
        for row in csv.DictReader((out / "seconds.csv").open())
    ]
    links = {int(line.split()[0]) - run.begin: [float(word) for word in line.split()[1:]] for line in run.link_lines}
    for at, second in enumerate(seconds):
        link = links[max(second for second in links if second <= at)]
        cpu = run.cpu.get(run.begin + at, Counter())
        second.update(zip(KINDS, link, strict=False))
        second.update(packets=sum(link[: len(PACKETS)]), link_busy=median(link[len(KINDS) :: 2]))
        second.update(
            link_wait_s=max(0, median(link[len(KINDS) + 1 :: 2])), link_wait_most_s=max(0, *link[len(KINDS) + 1 :: 2])
        )
        second.update(
            {kind: median(cpu[kind, server] for server in range(SERVERS)) for kind in ("serving", "executing", "other")}
        )
        second.update(links_busy=link[len(KINDS) :: 2])
        second.update(idle=cpu["idle"], stolen=cpu["stolen"])
        second.update(threads={name: used for name, used in cpu.items() if isinstance(name, str)})
    (out / "seconds.json").write_text(json.dumps(seconds))

    def mean(part, name):
        return fmean(second[name] for second in part)

    def typical(part, name):
        return median([second[name] for second in part if not math.isnan(second[name])] or [math.inf])

    columns = {
        "answers": ("queries", mean, 0),
        "rows": ("rows", mean, 0),
        "failed": ("failed", mean, 0),
        "calls": ("query_calls", mean, 0),
        "w.calls": ("write_calls", mean, 0),
        "dialled": ("syn", mean, 0),
        "TLS": ("handshakes", mean, 0),
        "packets": ("packets", mean, 0),
        "link": ("link_busy", mean, 2),
        "queue s": ("link_wait_s", mean, 2),
        "most s": ("link_wait_most_s", mean, 2),
        "serving": ("serving", mean, 3),
        "execut.": ("executing", mean, 3),
        "open99": ("open_p99_ms", typical, 0),
        "new50": ("connecting_p50_ms", typical, 0),
        "new99": ("connecting_p99_ms", typical, 0),
        "write99": ("write_p99_ms", typical, 0),
        "age99": ("header_age_p99_ms", typical, 0),
        "sockets": ("load_sockets", mean, 0),
        "idle": ("idle", mean, 1),
        "stolen": ("stolen", mean, 1),
        "late": ("load_late_ms", typical, 0),
    }
    print("second", *(f"{title:>7}" for title in columns))
    for first in range(0, len(seconds), 5):
        part = seconds[first : first + 5]
        print(
            f"{first:6}",
            *(f"{of(part, name):7.{digits}f}".replace("  inf", "never") for name, of, digits in columns.values()),
        )

    ends = [sum(run.phases[: phase + 1]) for phase in range(5)]
    print(
        "The healthy load took {:.3f} cores of a server to serve and execute, and {:.3f} of those to execute.".format(
            *run.healthy_use
        )
    )
    print("For each query that is offered:")
    for name, phase in [("healthy", 1), ("trigger", 2), ("after", 4)]:
        part = seconds[ends[phase - 1] : ends[phase]]
        offered = args.queries * (args.surge if args.scenario == "surge" and phase == 2 and not args.control else 1)
        kinds = ["queries", "query_calls", "write_calls", "handshakes", "used", "packets", *PACKETS]
        print(f"  {name}:", ", ".join(f"{kind} {mean(part, kind) / offered:.2f}" for kind in kinds))
    healthy, trigger, after = (seconds[ends[phase - 1] : ends[phase]] for phase in (1, 2, 4))
    slow = [
        at
        for at in range(ends[2], ends[4] - 3)
        if not seconds[at]["connecting_p99_ms"] <= 1000 or not seconds[at]["open_p99_ms"] <= 1000
    ]
    normal = "never" if slow and slow[-1] >= ends[4] - 6 else f"{slow[-1] + 1 - ends[2] if slow else 0} s"
    failed = {
        work: sum((Counter(stage[f"{work}_calls"]["failed_requests"]) for stage in report["stages"]), Counter())
        for work in ("query", "write")
    }
    print(f"Failed queries: {dict(failed['query'])}. Failed writes: {dict(failed['write'])}.")
    print(f"{report['wrong']} of {report['compared']} compared answers were wrong.")
    print(
        f"During the trigger: {mean(trigger, 'queries'):.0f} answers and {mean(trigger, 'rows'):.0f} rows a second. Every p99 is under 1 s after: {normal}."
    )
    if run.crashed:
        raise CouldNotRun(f"servers {run.crashed} ended by themselves")
    if mean(healthy, "queries") < 0.9 * args.queries or typical(healthy, "load_late_ms") > 200:
        raise CouldNotRun(
            "the load was not carried before the trigger, so this machine is too slow or too busy for these options"
        )
    share = mean(after, "queries") / args.queries
    print(f"From {run.phases[3]} s after the trigger ended, {share:.0%} of the offered queries were answered.")
    return int(share < 0.9 or report["wrong"] > 0)


def main():
    args = options()
    troth = os.environ.get("TROTH") or str(Path(os.environ.get("SRC", ".")) / "target/release/troth")
    if os.geteuid() or not Path("/sys/fs/cgroup/cpu/tasks").exists() or not os.access(troth, os.X_OK):
        raise CouldNotRun("it needs root, the cpu controller of cgroup v1, and the program in $TROTH")
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    os.environ["no_proxy"] = os.environ["NO_PROXY"] = (
        "*"  # Only this script's own servers can be reached from its namespaces.
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if os.environ.get("TROTH_UNSHARED") != str(os.getpid()):
        os.environ["TROTH_UNSHARED"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    with tempfile.TemporaryDirectory(prefix="troth-collapse-") as scratch:
        # Unless memory is to be short, the data stays in it, so that a busy disk is no trigger of its own.
        if not args.cache:
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6g", "tmpfs", scratch], check=True)
        try:
            with ExitStack() as stack:
                run = Run(args, os.path.abspath(troth), Path(scratch), stack)
                run.start()
                saved = run.offer()
            return judge(run, saved)
        finally:
            if args.keep:
                shutil.copytree(
                    scratch,
                    args.keep,
                    ignore=shutil.ignore_patterns("net", "tunnel*", "run-*", "*.svg"),
                    dirs_exist_ok=True,
                )
            if not args.cache:
                subprocess.run(["umount", "--lazy", scratch], check=False)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except CouldNotRun as error:
        print(f"Could not run: {error}")
    except (Exception, KeyboardInterrupt):  # noqa: BLE001 - the exit code 1 must mean a collapse
        traceback.print_exc()
    sys.exit(2)
