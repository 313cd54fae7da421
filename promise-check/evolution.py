"""A network changes its members, its schema, its servers and its rules, under load and among liars."""

import itertools
import json
import re
import subprocess
from typing import TYPE_CHECKING, Any

import workload
from cluster import MIRRORS, PORT, SERVERS, Machine, address, sh
from common import Halted, now, read_records
from scenarios import scenario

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

    def key(self, charity: int) -> str:
        return str(self.run.cluster.net / f"keys/charity-{charity}.key")

    def require(self, rule: str, holds: object, about: object) -> None:
        if not self.run.record.probe(64, rule, holds, about):
            raise Halted

    def send(self, sql: str, status: str = "committed") -> dict[str, Any]:
        reply: dict[str, Any] = self.client.ask(sql)[0]
        self.require("a proposal is enacted by over two thirds, and not by one fewer", reply["status"] == status, [sql[:80], reply])
        return reply

    def approved(self, changes: str) -> str:
        proposal: str = self.send(f"PROPOSE 'A change' AS $$ {changes} $$")["proposal"]
        troth, file = self.run.troth, self.run.root / f"proposal-{proposal}"
        shown = [*self.network[:2], "--home", self.client.home, "--save", file]
        sh(troth, "proposal", "show", proposal, *shown)
        sign = [troth, "proposal", "sign", proposal, *self.network, "--from", file, "--key"]
        *most, last = (f"'{sh(*sign, self.key(charity)).strip()}'" for charity in range(self.needed()))
        self.send(f"APPROVE '{proposal}' SIGNED BY {', '.join(most)}")
        self.send(f"ENACT '{proposal}'", "rejected")
        self.send(f"APPROVE '{proposal}' SIGNED BY {last}")
        return proposal

    def needed(self) -> int:
        return 2 * int(self.run.rows("SELECT count(*) FROM troth_members")[0][0]) // 3 + 1

    def enact(self, proposal: str) -> float:
        """Returns when it was sent."""
        sent: float = now()
        self.send(f"ENACT '{proposal}'")
        return sent

    def start_jobs(self) -> "subprocess.Popen[str]":
        command = [self.run.troth, "job", "run", *self.network, *self.taps, "--timeout=30", "--key", self.key(6)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def new_key(run: "Run", path: object) -> str:
    return str(re.findall("[0-9a-f]{64}", sh(run.troth, "key", "new", path))[0])


def admit_a_charity(run: "Run", members: Members) -> None:
    run.say("a charity is admitted")
    key = new_key(run, members.key(NEW_CHARITY))
    members.enact(members.approved(f"ADD MEMBER {NEW_CHARITY} KEY '{key}' QUOTA 100 MB PLUS 10 MB PER DAY"))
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
    members.enact(members.approved(changes))
    with run.fault("indexes are built, while one server loses power and one its disk", harmed := run.pick(2), restarts=True):
        jobs = members.start_jobs()
        while jobs.poll() is None and not run.rows("SELECT sum(rows_done) FROM troth_jobs")[0][0]:
            run.wait(0.2)
        cluster.cut_power(harmed[:1], run.rng)
        cluster.replace_disks({harmed[1]: None})
        cluster.start(harmed)
        said = jobs.communicate(timeout=600)[0]
        members.require("`troth job run` finishes every job", jobs.returncode == 0, said[-500:])
    members.enact(members.approved("DROP INDEX entries_by_party"))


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


def longest_pause(run: "Run", start: float) -> float:
    """The longest time without a confirmed write, from an ENACT until the next epoch must have begun."""
    end = start + 2 * PAUSE_BESIDE_FAULTS_S
    confirmed = [r["t1"] for r in read_records(run.out) if r["k"] == "w" and r["st"] == "committed"]
    moments = sorted([start, end, *(moment for moment in confirmed if start < moment < end)])
    return float(max(later - earlier for earlier, later in itertools.pairwise(moments)))


def evolution(run: "Run") -> None:
    """A charity joins, indexes are built, three servers are replaced, one moves and the rules are set, while a phone sleeps."""
    cluster = run.cluster
    run.start()
    members, phone = Members(run), run.client("normal")
    phone.query(PHONES_QUERY)
    phone.stop()

    admit_a_charity(run, members)
    change_the_schema(run, members)
    mover, *leavers = run.rng.sample([i for i in SERVERS if i != run.honest and i not in run.liars], 4)
    boundaries = [(replace_servers(run, members, leavers), PAUSE_S)]
    move_a_server(run, members, mover)
    # Each newcomer and the mover is now needed for a quorum. The liars come back two epochs behind.
    rules = run.rows("SELECT max(rules) FROM troth_epochs")[0][0]
    with run.fault("the rules are set twice, while the liars are silent", sorted(run.liars), awaited=list(cluster.machines)):
        cluster.pause(run.liars)
        for _ in range(2):
            boundaries.append((members.enact(members.approved(f"SET RULES {rules}")), PAUSE_BESIDE_FAULTS_S))
            run.wait(10)
        cluster.resume(run.liars)

    woken, awake = (phone.query(PHONES_QUERY).get("wire_bytes", 0) for _ in range(2))
    phone.stop()
    # The schema has changed too, so the phone is sent the catalogue, which the changes have lengthened by under 1 KB.
    catalogue = len(json.loads((run.out / "network.json").read_text())["catalogue"]) // 2 + 1000
    run.say(f"the phone's first answer took {woken} bytes, and its second {awake}; the catalogue takes under {catalogue}")
    is_cheap = 0 < woken - awake <= BYTES_PER_EPOCH * len(boundaries) + catalogue
    run.record.probe(65, "a phone that slept pays at most 2 KB for each epoch, and one catalogue", is_cheap, [woken, awake])
    run.finish()
    run.read_all([i for i in cluster.machines if i not in SERVERS + MIRRORS])
    for sent, limit in boundaries:
        run.say(f"writes paused for {(pause := longest_pause(run, sent)):.1f} s at a boundary")
        run.record.probe(64, f"writes pause for at most {limit} s at a boundary", pause <= limit, pause)


scenario("further")(evolution)
