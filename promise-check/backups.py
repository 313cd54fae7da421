"""`troth backup` under load and among liars: updates, damage, a restore into the running network, and a restart from nothing."""

import hashlib
import json
import re
import shutil
import subprocess
from pathlib import Path
from typing import TYPE_CHECKING, Any

from clients import Client
from cluster import MIRRORS, SERVERS, Disk, sh, url
from common import Halted, digest, now, threads
from scenarios import EVERYONE, others, scenario

if TYPE_CHECKING:
    from run import Run

TAKE_S = 180
HELD_WRITES_S = 41  # a liar releases a write that it has held within this time
TABLES = ("SELECT * FROM funds{t} ORDER BY id", "SELECT * FROM entries{t} ORDER BY id")


def begin(run: "Run", *words: object) -> "subprocess.Popen[str]":
    return subprocess.Popen([run.troth, "backup", *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def outcome(process: "subprocess.Popen[str]") -> dict[str, Any]:
    """Its exit code, its last words, and the height and header that it names."""
    try:
        said = process.communicate(timeout=TAKE_S)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        said = process.communicate()[0]
    named = re.search(r"height ([\d,]+), dated .* header ([0-9a-f]{64})", said)
    return {"code": process.returncode, "said": said[-300:], "h": named and int(named[1].replace(",", "")), "hd": named and named[2]}


def take(run: "Run", folder: Path) -> int:
    began, taken = now(), outcome(begin(run, "take", folder, "--network", run.cluster.seen_by_servers))
    if not run.record.probe(72, "a backup is taken under load, among three liars", taken["code"] == 0, taken):
        raise Halted
    run.record(k="backup", t0=began, t1=now(), **taken)
    run.say(f"a backup of height {taken['h']} took {now() - began:.1f} s")
    return int(taken["h"])


def check(run: "Run", folder: Path, **fields: object) -> None:
    run.record(k="checked backup", **outcome(begin(run, "check", folder, "--network", run.out / "network.json")), **fields)


def interrupt_updates(run: "Run", disk: Disk, folder: Path, height: int) -> None:
    for number in range(6):
        process = begin(run, "take", folder, "--network", run.out / "network.json")
        if number:
            run.wait(0.3, 2.5)
        else:  # the power is cut just after it has said that it is done
            process.wait(TAKE_S)
        disk.cut_power()
        process.kill()
        height = outcome(process)["h"] or height
        run.record(k="power", dropped=disk.mount_again())
        check(run, folder, is_damaged=False, at_least=height)


def damage_copies(run: "Run", folder: Path) -> None:
    """The backup must be a first one, whose file has no space that is out of use."""
    for harm in ("flipped", "zeroed", "cut short", "proof flipped", "proof removed"):
        copy = Path(shutil.copytree(folder, run.root / "damaged"))
        file = next(copy.glob("proof-*")) if "proof" in harm else copy / "state/segments"
        data = bytearray(file.read_bytes())
        used = len(data.rstrip(b"\0"))
        for at in (run.rng.randrange(used) for _ in range(16)):
            if harm == "zeroed":
                data[at : at + 4096] = bytes(len(data[at : at + 4096]))
            elif "flipped" in harm:
                data[at] ^= 4
        file.write_bytes(data[: used // 2] if harm == "cut short" else data)
        if "removed" in harm:
            file.unlink()
        check(run, copy, is_damaged=True, harm=harm)
        shutil.rmtree(copy)


def restore(run: "Run", folder: Path, server: int, promise: int, *flags: str) -> None:
    restored = outcome(begin(run, "restore", *flags, folder, run.cluster[server].folder))
    if not run.record.probe(promise, "a backup is restored", restored["code"] == 0, restored):
        raise Halted


def read_tables(run: "Run", server: int, promise: int, rule: str, height: int, is_past: bool) -> None:
    """Records what this machine alone gives, to be held to the first history at that height."""
    client = run.client("audit", via=[url(server)])
    for sql in TABLES:
        reply = client.ask(sql.replace("{t}", f" FOR SYSTEM_TIME AS OF HEIGHT {height}" * is_past))[0]
        found = digest(sql, reply["rows"]) if "rows" in reply else str(reply)[:300]
        run.record(k="old rows", p=promise, rule=rule, srv=server, sql=sql.replace("{t}", ""), as_of=height, d=found)
    client.stop()


def restore_into_running_network(run: "Run", folder: Path, height: int) -> None:
    cluster, harmed = run.cluster, run.pick(3)
    with run.watching_votes(harmed), run.fault("restored from a backup", harmed, restarts=True, promises=(12, 74)):
        cluster.replace_disks(dict.fromkeys(harmed))
        for server in harmed:
            restore(run, folder, server, 74)
        cluster.start(harmed)
    with run.fault(f"SIGKILL, so that {harmed} are needed", dead := run.rng.sample(others([*harmed, run.honest]), 3), restarts=True):
        cluster.kill(dead)
        run.record.probe(74, "restored validators vote again", not (stuck := run.await_current(others(dead), 30)), stuck)
        read_tables(run, harmed[0], 74, "a restored validator alone gives an earlier height", run.rng.randrange(height), True)
        cluster.start(dead)


def past(run: "Run", height: int) -> str:
    """A digest of all receipts and headers up to that height."""
    receipts = run.rows(f"SELECT _since, id, member, ending FROM troth_receipts WHERE height(_since) <= {height}")
    headers = run.rows(f"SELECT header FROM troth_headers WHERE height <= {height} ORDER BY height")
    return hashlib.sha256(str([sorted(receipts), headers]).encode()).hexdigest()


def tell_mirrors(run: "Run") -> None:
    """Adds the restart's proof to the file that mirrors start with, since they follow no restart untold."""
    file, honest = run.cluster.seen_by_servers, run.cluster.net / "network.json"
    status = subprocess.run([run.troth, "status", "--network", honest, "--format", "json"], capture_output=True, text=True, check=False)
    told = sh(run.troth, "cluster", "export", "--network", honest, "--accept-restart", json.loads(status.stdout)["history"])
    file.write_text(json.dumps(json.loads(file.read_text()) | {"epochs": json.loads(told)["epochs"]}))


def start_again(run: "Run", folder: Path, height: int) -> None:
    """The second history is not in the record, except as rows that must equal those of the first."""
    cluster, before = run.cluster, past(run, height)
    witness = Client(run, lambda **_: None, "audit", timeout=10)
    witness.ask("SELECT count(*) FROM funds")
    witness.stop()
    run.say("every machine's data is destroyed, and nine validators are restored from the backup")
    cluster.kill(EVERYONE)
    for machine in cluster.machines.values():
        machine.replace_data()
    nine = run.rng.sample(SERVERS, 9)
    threads((restore, run, shutil.copytree(folder, run.root / f"backup-{i}"), i, 72, "--lose-later-writes") for i in nine)
    for machines in (nine, others(nine) + MIRRORS):
        if machines is not nine:
            tell_mirrors(run)
        began = now()
        cluster.start(machines)
        if not run.record.probe(72, "the network starts again from a backup", not (late := run.await_current(machines)), list(late.values())[:3]):
            raise Halted
        run.say(f"{sorted(machines)} are current after {now() - began:.0f} s")
    for server in (nine[0], others(nine)[0]):
        read_tables(run, server, 72, "the restarted network has exactly the backup's rows", height, False)
    read_tables(run, nine[1], 72, "the restarted network has the earlier versions", run.rng.randrange(height), True)
    run.record.probe(72, "the restarted network has the backup's receipts and headers", past(run, height) == before)
    reply = run.client("audit", 0).ask("UPDATE funds SET budget = budget + 1 WHERE id = 0")[0]
    run.record.probe(72, "the restarted network takes writes", reply["status"] == "committed", reply)
    end = now() + 120
    while min(status.get("height") or 0 for status in run.statuses(SERVERS).values()) <= witness.seen and now() < end:
        run.wait(1)
    reply = witness.ask("SELECT count(*) FROM funds")[0]
    has_stopped = reply["status"] != "verified" and f"has restarted from height {height}," in reply.get("reason", "")
    run.record.probe(40, "a client that saw blocks after the backup stops, and reports the restart", has_stopped, reply)


def backups(run: "Run") -> None:
    """Backups are taken, interrupted and damaged under load. Three validators are restored from one, and then the whole network."""
    disk = Disk(run.root / "vault")
    folder = disk.path / "backup"
    run.start()
    height = take(run, folder)
    damage_copies(run, folder)
    restore_into_running_network(run, folder, height)
    interrupt_updates(run, disk, folder, height)
    height = take(run, folder)
    check(run, folder, is_damaged=False, at_least=height)
    run.wait(2)
    run.end_load()
    ended = now()
    run.finish()
    run.wait(max(0.1, ended + HELD_WRITES_S - now()))
    start_again(run, folder, height)


scenario("features")(backups)
