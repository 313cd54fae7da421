"""A network changes its members, its schema, its servers and its rules, under load and among liars."""

import contextlib
import json
import re
import signal
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import traitors
import upgrades
import wire
import workload
from cluster import MIRRORS, PORT, SERVERS, Machine, address, sh
from common import FIRST_RELEASE, Halted, now, read_records
from scenarios import EVERYONE, LIGHT, scenario

if TYPE_CHECKING:
    from run import Run

NEW_CHARITY, NEW_FUND = 40, 1000
PAUSE_S, PAUSE_BESIDE_FAULTS_S = 2, 5  # the longest that writes may wait at the end of an epoch
BYTES_PER_EPOCH = 2000
CANDIDATES_READY_S = 120
PHONES_QUERY = "SELECT id, amount FROM entries{t} WHERE id = 49999"


class Members:
    """Their statements pass through the liars too."""

    def __init__(self, run: "Run") -> None:
        self.run, self.taps = run, run.taps()
        self.client = run.client("audit", charity=5, flags=self.taps)
        self.network = ["--network", str(run.out / "network.json"), "--home", str(run.root / "homes/members")]
        self.own_keys = [self.key(charity) for charity in range(workload.CHARITIES)]

    def key(self, charity: int) -> str:
        return str(self.run.cluster.net / f"keys/charity-{charity}.key")

    def require(self, rule: str, holds: object, about: object) -> None:
        if not self.run.record.probe(64, rule, holds, about):
            raise Halted

    def send(self, sql: str) -> dict[str, Any]:
        reply: dict[str, Any] = self.client.ask(sql)[0]
        self.require("a member's statement commits", reply["status"] == "committed", [sql[:80], reply])
        return reply

    def propose(self, changes: str) -> str:
        proposal: str = self.send(f"PROPOSE 'A change' AS $$ {changes} $$")["proposal"]
        shown = [*self.network[:2], "--home", self.client.home, "--save", self.run.root / f"proposal-{proposal}"]
        sh(self.run.troth, "proposal", "show", proposal, *shown)
        return proposal

    def approve(self, proposal: str, keys: list[str]) -> None:
        sign = [self.run.troth, "proposal", "sign", proposal, *self.network, "--from", self.run.root / f"proposal-{proposal}"]
        signatures = ", ".join(f"'{sh(*sign, '--key', key).strip()}'" for key in keys)
        self.run.record(k="approval", proposal=proposal, keys=keys, t=now())
        self.send(f"APPROVE '{proposal}' SIGNED BY {signatures}")

    def try_to_enact(self, proposal: str, note: str | None = None) -> str:
        """The record says whose approvals could count, and is judged afterwards."""
        reply = self.client.ask(f"ENACT '{proposal}'")[0]
        self.run.record(k="enact", proposal=proposal, st=reply["status"], code=reply.get("code"), own_keys=self.own_keys, note=note, t=now())
        return str(reply["status"])

    def approved(self, changes: str) -> str:
        proposal = self.propose(changes)
        *most, last = self.own_keys[: 2 * len(self.own_keys) // 3 + 1]
        self.approve(proposal, most)
        self.require("a proposal is not enacted by one member too few", self.try_to_enact(proposal) == "rejected", changes)
        self.approve(proposal, [last])
        return proposal

    def enact(self, proposal: str) -> float:
        """Returns when it was sent."""
        sent: float = now()
        self.require("a proposal is enacted by over two thirds", self.try_to_enact(proposal) == "committed", proposal)
        return sent

    def start_jobs(self) -> "subprocess.Popen[str]":
        command = [self.run.troth, "job", "run", *self.network, *self.taps, "--timeout=30", "--key", self.key(6)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def new_key(run: "Run", path: object) -> str:
    return str(re.findall("[0-9a-f]{64}", sh(run.troth, "key", "new", path))[0])


def public_key(path: str) -> str:
    return str(wire.public(bytes.fromhex(Path(path).read_text().strip())).hex())


def approval_in_another_network(run: "Run", changes: str, key: str) -> str:
    """Founds a second network, proposes the same changes there, and approves them with this key."""
    folder = run.root / "other"
    options = ["--network", folder / "network.json", "--home", folder / "home"]
    with subprocess.Popen([run.troth, "cluster", "up", folder, "--servers=1", "--port=8000", "--quota=50000", "--quota-per-day=1000"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as other:
        try:
            next(line for line in other.stdout or [] if line.startswith("ready"))
            statement = f"PROPOSE 'A change' AS $$ {changes} $$"
            reply = sh(run.troth, "sql", *options, "--key", folder / "keys/charity-5.key", "--format=json", "-c", statement)
            proposal = json.loads(reply)["proposal"]
            sh(run.troth, "proposal", "show", proposal, *options, "--save", folder / "proposal")
            return str(sh(run.troth, "proposal", "sign", proposal, *options, "--from", folder / "proposal", "--key", key).strip())
        finally:
            other.terminate()


def admit_a_charity(run: "Run", members: Members) -> None:
    run.say("a charity is admitted")
    key = new_key(run, members.key(NEW_CHARITY))
    members.enact(members.approved(f"ADD MEMBER {NEW_CHARITY} KEY '{key}' QUOTA 100 MB PLUS 10 MB PER DAY"))
    members.own_keys.insert(0, members.key(NEW_CHARITY))  # so that its approvals are needed
    statements = [
        f"INSERT INTO funds (id, charity, name, budget) VALUES ({NEW_FUND}, {NEW_CHARITY}, 'Rivers', 5)",
        workload.insert([(2**39, NEW_CHARITY, *workload.entry(run.rng, 0, NEW_FUND)[2:])]),
    ]
    client = run.client("normal", NEW_CHARITY)
    reply = client.transact(lambda _: ("insert", statements))
    client.stop()
    members.require("a new member can write", reply["status"] == "committed", reply)


def change_the_schema(run: "Run", members: Members) -> None:
    """The new index replaces one that the load uses, so its answers, past ones too, then depend on the build."""
    cluster = run.cluster
    changes = """ALTER TABLE entries ADD COLUMN added BIGINT, ADD CHECK (amount > 0);
        CREATE INDEX entries_by_donor ON entries (party, id) INCLUDE (amount, at, charity);
        CREATE INDEX large_gifts ON entries (fund, amount) WHERE kind = 'donation'"""
    run.record(k="also", p=67, t=members.enact(members.approved(changes)))
    run.record.probe(67, "no query uses an unfinished index", "entries_by_donor" not in (used := index_for_donors(run)), used)
    harmed = sorted(cluster.traitors)[:2] or run.pick(2)  # so that no more than f are faulty
    with run.fault("indexes are built, while one server loses power and one its disk", harmed, restarts=True):
        jobs = members.start_jobs()
        while jobs.poll() is None and not run.rows("SELECT sum(rows_done) FROM troth_jobs")[0][0]:
            run.wait(0.2)
        cluster.cut_power(harmed[:1], run.rng)
        cluster.replace_disks({harmed[1]: None})
        cluster.start(harmed)
        said = jobs.communicate(timeout=600)[0]
        members.require("`troth job run` finishes every job", jobs.returncode == 0, said[-500:])
    members.enact(members.approved("DROP INDEX entries_by_party"))
    run.record.probe(67, "a finished index takes over from a dropped one", "entries_by_donor" in (used := index_for_donors(run)), used)


def index_for_donors(run: "Run") -> str:
    return str(run.rows("EXPLAIN SELECT id, amount FROM entries WHERE party = 77 AND id > 5 ORDER BY id"))


def use_the_new_schema(run: "Run") -> None:
    """These writes are not replayed, so they come after the last audit."""
    where = f"WHERE id = {2**39}"
    client = run.client("audit", NEW_CHARITY)
    codes = [client.ask(f"UPDATE entries SET {change} {where}")[0].get("code") for change in ("added = 7", "amount = 0")]
    client.stop()
    rows = run.rows(f"SELECT added FROM entries {where}")
    run.record.probe(67, "a new column can be written, and a new constraint is enforced", (codes, rows) == ([None, "check_violation"], [[7]]), [codes, rows])


def replace_servers(run: "Run", members: Members, leavers: list[int]) -> float:
    cluster, keys = run.cluster, {}
    for number in range(len(cluster.machines), len(cluster.machines) + len(leavers)):
        folder, file = cluster.net / f"server-{number}", run.root / f"server-{number}.key"
        keys[number] = new_key(run, file)
        options = ["--network", cluster.seen_by_servers, "--key", file, "--address", f"{address(number)}:{PORT}"]
        sh(run.troth, "cluster", "join", folder, "--running", *options)
        cluster.machines[number] = Machine(cluster, number, folder)
    run.say(f"the servers {list(keys)} join")
    cluster.start(keys)
    dropped = [f"DROP SERVER '{cluster.network.committee[i].hex()}';" for i in leavers]
    proposal = members.approved(" ".join([*dropped, *(f"ADD SERVER '{key}';" for key in keys.values())]))
    end = now() + CANDIDATES_READY_S
    while (silent := run.rows("SELECT key FROM troth_servers WHERE announced_at IS NULL AND NOT is_validator")) and now() < end:
        run.wait(1)
    members.require("candidates catch up and announce themselves", not silent, [cluster[i].last_words() for i in keys])
    with run.fault("these are replaced, and go on as mirrors", leavers, awaited=list(cluster.machines)):
        sent = members.enact(proposal)
        run.wait(10)
    wanted = {key.hex() for i, key in enumerate(cluster.network.committee) if i not in leavers} | set(keys.values())
    committee = re.findall("[0-9a-f]{64}", run.rows("SELECT committee FROM troth_epochs ORDER BY number DESC LIMIT 1")[0][0])
    members.require("the next epoch has the newcomers, and not the leavers", set(committee) == wanted, committee)
    members.require("a leaver deletes its key", not any((cluster[i].folder / "key").exists() for i in leavers), leavers)
    return sent


def move_a_server(run: "Run", members: Members, mover: int) -> None:
    """Its peers find nobody at the old address. That still serves clients, since some of the load knows no other."""
    cluster, moved = run.cluster, address(mover)[:-1] + "3"
    with run.fault("moves to another address", [mover], restarts=True, awaited=list(cluster.machines)):
        cluster.kill([mover])
        sh("ip", "-n", f"m{mover}", "addr", "add", f"{moved}/24", "dev", "eth0")
        file, peer, url = cluster[mover].folder / "settings.toml", f"{moved}:{PORT + 60}", f"http://{moved}:{PORT}"
        settings = re.sub("(?m)^peer_listen = .*", f'peer_listen = "{peer}"', file.read_text())
        file.write_text(f'{settings}\n[advertise]\nurl = "{url}"\npeer = "{peer}"\n')
        cluster.start([mover])
    end = now() + CANDIDATES_READY_S
    while not (found := run.rows(f"SELECT key FROM troth_servers WHERE url = '{url}'")) and now() < end:
        run.wait(1)
    members.require("a server that has moved announces its address", found, mover)


def evolution(run: "Run") -> None:
    """A charity joins, indexes are built, three servers are replaced, one moves and the rules are set, while a phone sleeps."""
    run.start()
    evolve(run, first_epoch=1, pause_s=PAUSE_S, at_boundary=contextlib.nullcontext)


def byzantine_evolution(run: "Run") -> None:
    """The same story on a network that first goes from rules 1 to rules 2, while the three liars also forge blocks, votes and headers."""
    run.start()
    run.wait(5)
    with run.fault("SIGTERM, and the upgrade", EVERYONE, restarts=True, promises=(12, 68)):
        run.cluster.kill(EVERYONE, signal.SIGTERM)
        lies_to_all = traitors.corrupt(run, list(run.liars))
        upgrades.install(run, EVERYONE, signal.SIGTERM)
        run.cluster.troth = run.troth  # for the newcomers
    epochs = run.rows("SELECT number, rules FROM troth_epochs ORDER BY number")
    run.record.probe(68, "the network comes to rules 2 beside three traitors", epochs == [[0, 1], [1, 2]], epochs)

    @contextlib.contextmanager
    def without_a_true_vote() -> Iterator[None]:
        """The quorum then needs every honest validator, and so each newcomer."""
        lies_to_all.set()
        yield
        lies_to_all.set(False)

    run.record(k="traitors", machines=sorted(run.liars))
    evolve(run, first_epoch=2, pause_s=PAUSE_BESIDE_FAULTS_S, at_boundary=without_a_true_vote)
    confirm_treason(run)


def confirm_treason(run: "Run") -> None:
    """A validator names a peer only for a signature that it has verified, so this shows that the forgeries were good."""
    lies: Counter[str] = Counter()
    for treason in (r for r in read_records(run.out) if r["k"] == "treason"):
        lies[treason["kind"]] += treason["count"]
    run.say(f"the traitors sent so many forgeries: {dict(lies)}")
    cluster = run.cluster
    honest = cluster.machines.keys() - cluster.traitors
    named = [{server for i in honest for _, server in cluster.accusations(i, words)} for words in ("conflicting votes", "signed another header")]
    if not lies["block"] or not all(servers >= cluster.traitors for servers in named):
        raise RuntimeError(f"the traitors did not lie, or only {named} were caught; if a format has changed, change traitors.py")


def evolve(run: "Run", first_epoch: int, pause_s: int, at_boundary: Callable[[], contextlib.AbstractContextManager[None]]) -> None:
    """The servers are replaced within `at_boundary`, which begins `first_epoch`, and writes may then wait for `pause_s`."""
    cluster = run.cluster
    members, phone = Members(run), run.client("normal")
    phone.query(PHONES_QUERY)
    phone.stop()

    admit_a_charity(run, members)
    change_the_schema(run, members)
    later_phone = run.client("normal")
    later_phone.query(PHONES_QUERY)
    later_phone.stop()
    mover, *leavers = run.rng.sample([i for i in SERVERS if i != run.honest and i not in run.liars], 4)
    with at_boundary():
        boundaries = [(replace_servers(run, members, leavers), pause_s)]
    move_a_server(run, members, mover)
    # Each newcomer and the mover is now needed for a quorum. The liars come back two epochs behind.
    rules = run.rows("SELECT max(rules) FROM troth_epochs")[0][0]
    with run.fault("the rules are set twice, while the liars are silent", sorted(run.liars), awaited=list(cluster.machines)):
        cluster.pause(run.liars)
        for _ in range(2):
            boundaries.append((members.enact(members.approved(f"SET RULES {rules}")), PAUSE_BESIDE_FAULTS_S))
            run.wait(10)
        cluster.resume(run.liars)

    # The first phone is also sent the catalogue, which the changes have lengthened by under 1 KB.
    catalogue = len(json.loads((run.out / "network.json").read_text())["catalogue"]) // 2 + 1000
    for sleeper, extra in [(phone, catalogue), (later_phone, 0)]:
        first, second = (sleeper.query(PHONES_QUERY).get("wire_bytes", 0) for _ in range(2))
        sleeper.stop()
        run.say(f"a phone's first answer took {first} bytes, and its second {second}")
        run.record(k="woken", first=first, second=second, allowed=BYTES_PER_EPOCH * len(boundaries) + extra)
    for epoch, (sent, limit) in enumerate(boundaries, first_epoch):
        run.record(k="boundary", epoch=epoch, sent=sent, limit=limit)
    run.finish()
    run.read_all([i for i in cluster.machines if i not in SERVERS + MIRRORS])
    use_the_new_schema(run)


def approvals(run: "Run") -> None:
    """A proposal is approved twice by one member, by a key that is then replaced, by a member that is then dropped, and in another network."""
    run.start()
    members = Members(run)
    run.rng.shuffle(members.own_keys)
    stolen, dropped, *sound = [key for key in members.own_keys if key != members.key(5)]
    change = "ALTER MEMBER 5 QUOTA 70 GB PLUS 1 GB PER DAY"
    proposal = members.propose(change)
    members.approve(proposal, [stolen, dropped, *sound[:24]])
    members.approve(proposal, sound[:1])
    members.try_to_enact(proposal, "one member has approved twice")

    foreign = approval_in_another_network(run, change, sound[24])
    reply = members.client.ask(f"APPROVE '{proposal}' SIGNED BY '{foreign}'")[0]
    run.record.probe(66, "another network's approval is rejected", reply.get("code") == "invalid_approval", reply)
    members.try_to_enact(proposal, "the last approval is another network's")

    members.approve(proposal, [sound[24]])
    old, new = public_key(stolen), new_key(run, replacement := str(run.root / "replacement.key"))
    consent = [*members.network[:2], "--old", old, "--new", new]
    consents = ", ".join(f"'{sh(run.troth, 'key', 'consent', key, *consent).strip()}'" for key in sound[:27])
    members.send(f"REPLACE KEY '{old}' WITH '{new}' SIGNED BY {consents}")
    members.own_keys[members.own_keys.index(stolen)] = replacement
    members.try_to_enact(proposal, "one key has been replaced")

    members.approve(proposal, [replacement])
    members.enact(members.approved(f"DROP MEMBER {Path(dropped).stem.split('-')[1]}"))
    members.own_keys.remove(dropped)
    members.try_to_enact(proposal, "one member has been dropped")
    members.approve(proposal, [sound[25]])
    members.enact(proposal)
    quota = run.rows("SELECT quota_bytes FROM troth_quotas WHERE member = 5")
    members.require("an enacted quota holds", quota == [[70 * 10**9]], quota)


scenario("features")(evolution)
scenario("features", released=FIRST_RELEASE, default_schema=True)(byzantine_evolution)
scenario("features", **LIGHT | {"writers": 0, "rows_per_s": 0})(approvals)  # any member may be the one that is dropped
