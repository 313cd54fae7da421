"""What is done to the cluster. Each scenario starts it, harms it and heals it; run.py then audits and checks."""
import contextlib, itertools, os, random, shutil, signal, threading, time
import grants, wire, workload
from clients import Client
from cluster import MIRRORS, SERVERS, Disk, address, apart, sh, url
from common import Flag, Halted, call, now
from liar import Front

VISITS_PER_S, BUSY = 40, 0.75  # of near-capacity
BAN_S, LEASE_PEERS = 60, 7  # how long a server bans a peer that it has caught lying, and how many peers must grant it a round
LIGHT = dict(long=0, rows_per_s=200, readers=4, writers=10)  # the load beside a scenario that brings requests of its own
ALL, GROUPS, EVERYONE = {}, {"general": [], "known": [], "further": [], "features": [], "reboots": []}, SERVERS + MIRRORS


def scenario(group=None, **mix):
    def register(function):
        name, function.mix = function.__name__.replace("_", "-"), mix
        ALL[name] = function
        if group:
            GROUPS[group].append(name)
        return function
    return register


def others(machines):
    return [i for i in SERVERS if i not in machines]


def shuffled(run, *episodes):
    for episode, *arguments in run.rng.sample(episodes, len(episodes)):
        episode(run, *arguments)


# Faults


def kill(run, count, how=signal.SIGKILL, mirrors=()):
    with run.fault(how.name, machines := run.pick(count) + list(mirrors), restarts=True):
        run.cluster.kill(machines, how)
        stay_down(run, count)
        run.cluster.start(machines)


def stay_down(run, count, least=4, most=12):
    if count <= 3:
        return run.wait(least, most)
    with run.no_quorum():
        run.wait(least, most)


def pause(run, count, mirrors=()):
    with run.fault("SIGSTOP", machines := run.pick(count) + list(mirrors)):
        run.cluster.pause(machines)
        stay_down(run, count, 5, 14)
        run.cluster.resume(machines)


def kill_while_starting(run, count):
    with run.fault("SIGKILL five times, while they start", machines := run.pick(count), restarts=True):
        for _ in range(5):
            run.cluster.kill(machines)
            run.cluster.start(machines)
            run.wait(0.05, 2)


def part(run, *sizes):
    harmed = run.pick(sum(sizes))
    run.rng.shuffle(harmed)
    sides = [harmed[sum(sizes[:i]):][:size] for i, size in enumerate(sizes)] + [others(harmed)]
    with run.fault("a partition of " + "|".join(str(len(side)) for side in sides), sorted(harmed)):
        run.cluster.part(*sides)
        stay_down(run, len(harmed), 8, 15)
        run.cluster.links()


def one_way(run, count, are_heard):
    harmed = run.pick(count)
    with run.fault("they are heard, but hear nobody else" if are_heard else "they hear, but nobody else hears them", harmed):
        run.cluster.links(mute=itertools.product(*[harmed, others(harmed)][::-1 if are_heard else 1]))
        run.wait(8, 15)
        run.cluster.links()


def bridge(run):
    harmed = run.pick(6)
    with run.fault("three cannot reach three others, and the rest reach all", harmed):
        run.cluster.part(harmed[:3], harmed[3:])
        run.wait(10, 15)
        run.cluster.links()


def flap(run):
    with run.fault("random links are cut anew each second", SERVERS):
        for _ in range(12):
            run.cluster.links(cut=[pair for pair in itertools.combinations(SERVERS, 2) if run.rng.random() < 0.35])
            run.wait(0.3, 1.7)
        run.cluster.links()


def lose_packets(run):
    with run.fault("5% of the packets between machines are lost", [], bearable=True):
        run.cluster.links(rule="numgen random mod 100 < 5 drop")
        run.wait(12)
        run.cluster.links()


def restore(run, old, empty, mirrors=(), interrupted=False):
    harmed = run.pick(old + empty) + list(mirrors)
    copies = {i: run.cluster.copy(i) if place < old or i == 13 else None for place, i in enumerate(harmed)}
    run.wait(4, 10) if any(copies.values()) else None
    with contextlib.ExitStack() as watch, run.fault(f"{old} old and {empty} empty disks" + ", and power cuts while they catch up" * interrupted, harmed, restarts=True):
        run.cluster.replace_disks(copies)
        run.cluster.start(harmed)
        for _ in range(3 * interrupted):
            run.wait(0.5, 3)
            run.cluster.cut_power(harmed, run.rng)
            run.cluster.start(harmed)
        watch.enter_context(run.watching_votes(harmed[:old + empty]))


def restore_among_laggards(run):
    server, *laggards = harmed = run.pick(3)
    copy = run.cluster.copy(server)
    with run.fault(f"{server} gets an old disk, and at first reaches only two servers that are far behind", harmed, restarts=True):
        run.wait(2)
        run.cluster.part(laggards, others(laggards))
        run.wait(12)
        run.cluster.replace_disks({server: copy})
        run.cluster.part(harmed, others(harmed))
        run.cluster.start([server])
        run.wait(15)
        run.cluster.links()


def damage(run, folder):
    harmed, ways = run.pick(3), run.rng.sample(["flipped", "zeroed", "cut short", "removed"], 3)
    with run.fault(f"files in data/{folder} are {', '.join(ways)}", harmed, restarts=True, promises=(12, 53)):
        run.cluster.kill(harmed)
        for i, how in zip(harmed, ways):
            run.cluster.damage(i, random.Random(run.rng.random()), folder, how)
        run.cluster.start(harmed)
        for i in harmed * (folder == "state"):  # damage shows only when it is read
            client = run.client("long", via=[url(i)], needs=i)
            for where in ("memo LIKE '%77'", "party >= 0 AND country = 3", "fund >= 0 AND country = 4"):
                client.query(f"SELECT count(*) FROM entries WHERE {where}")
            client.stop()


def fill_disks(run, count):
    with run.fault("their disks are full", harmed := run.pick(count), restarts=True):
        for i in harmed:
            run.cluster[i].may_stop, filler = True, os.open(run.cluster[i].disk.path / "filler", os.O_CREAT | os.O_WRONLY)
            for size in (1 << 26, 1 << 20, 1 << 12):
                try:
                    while True:
                        os.posix_fallocate(filler, os.fstat(filler).st_size, size)
                except OSError:
                    pass
            os.close(filler)
        run.wait(12)
        for i in harmed:
            code = run.cluster[i].process.poll()
            run.record.probe(52, "a server whose disk is full stops with exit code 1, if it stops", code in (None, 1), [i, code, run.cluster[i].last_words()])
            run.cluster.kill([i])
            (run.cluster[i].disk.path / "filler").unlink()
        run.cluster.start(harmed)


def cut_power(run, count, times=1, absent=0, replaced=0):
    harmed, late = run.pick(count) + MIRRORS * (count == 12), run.pick(absent + replaced)
    copies = {i: run.cluster.copy(i) if run.rng.random() < 0.5 else None for i in late[:replaced]}
    run.wait(3) if copies else None
    what = "a power cut" + f", {times} times in a row" * (times > 1) + f"; {late} return only later" * bool(absent) + f"; {late} get old or empty disks" * bool(replaced)
    with run.fault(what, harmed, restarts=True):
        for number in range(times):
            run.wait(0.3, 4) if number else None
            run.cluster.cut_power(harmed, run.rng)
            run.cluster.replace_disks(copies)
            run.cluster.start(i for i in harmed if i not in late or replaced)
        if absent:
            run.end_wait_after_reboots(harmed, late)
            run.record.probe(12, "nine servers go on by themselves", not (stuck := run.await_current(others(late))), stuck)
            run.cluster.start(late)


def wrong_clocks(run, count, seconds, restarts=False):
    with run.fault(f"clocks are off by {seconds} s" + ", also across a restart" * restarts, harmed := run.pick(count), restarts=restarts, promises=(12, 55)):
        run.cluster.set_clocks(harmed, seconds)
        run.wait(3, 6)
        if restarts:
            run.cluster.kill(harmed)
            run.cluster.start(harmed)
        run.wait(5, 8)
        run.cluster.set_clocks(harmed, 0)


def spread_clocks(run):
    fast, dead = run.pick(6), run.pick(3)
    with run.fault(f"the clocks of {fast} are 0.9 s ahead of the others, and SIGKILL", dead, restarts=True):
        run.cluster.set_clocks(fast, 0.9)
        run.wait(10)
        run.cluster.kill(dead)
        run.wait(15)
        run.cluster.start(dead)
        run.cluster.set_clocks(fast, 0)


def rage(run):
    cluster, rng = run.cluster, run.rng
    forgetful = run.pick(3)
    copies = {i: cluster.copy(i) if rng.random() < 0.7 else None for i in forgetful}
    with run.fault(f"a storm, in which {forgetful} may lose their disks", EVERYONE, restarts=True):
        for _ in range(25):
            some, harm = rng.sample(EVERYONE, rng.choice([1, 1, 2, 3, 4, 14])), rng.choice("kill power pause part mute clock disk start start start join join".split())
            if harm == "disk" and copies:
                cluster.replace_disks(dict([copies.popitem()]))
            {"kill": lambda: cluster.kill(some), "power": lambda: cluster.cut_power(some, rng), "pause": lambda: cluster.pause(some),
             "part": lambda: cluster.part(some, others(some)), "mute": lambda: cluster.links(mute=itertools.product(some, others(some))),
             "clock": lambda: cluster.set_clocks([rng.choice(forgetful)], rng.choice([-100, 100, 0])), "join": cluster.links,
             }.get(harm, lambda: (cluster.resume(EVERYONE), cluster.start(EVERYONE)))()
            run.wait(0.1, 2)
        cluster.links(), cluster.set_clocks(EVERYONE, 0), cluster.resume(EVERYONE), cluster.start(EVERYONE)


# The general scenarios


@scenario()
def selftest(run):
    """A short run, whose record is then doctored in many ways. The checker must catch each."""
    run.start()
    restore(run, 1, 0)
    kill(run, 4)
    run.wait(10)


@scenario()
def quick(run):
    """One fault of each kind. Run this after every change."""
    run.set_sync_time(EVERYONE, 3)
    run.start()
    shuffled(run, (kill, 3), (pause, 3, [13]), (part, 6), (one_way, 3, False), (restore, 1, 2), (damage, "state"), (cut_power, 12), (wrong_clocks, 3, 90))


@scenario("general")
def crashes(run):
    """Servers and mirrors are killed, stopped and paused: up to f of them, more, and all."""
    run.start()
    shuffled(run, (kill, 3), (kill, 1, signal.SIGKILL, [12]), (kill, 4), (kill, 12, signal.SIGKILL, MIRRORS), (kill, 12, signal.SIGTERM), (kill, 3, signal.SIGTERM),
             (pause, 3, [13]), (pause, 5), (pause, 12), (kill_while_starting, 3), (kill_while_starting, 12))


@scenario("general")
def partitions(run):
    """The network between the servers is parted, also one way, and loses packets."""
    run.start()
    shuffled(run, (part, 3), (part, 6), (part, 4, 4), (one_way, 3, True), (one_way, 3, False), (one_way, 6, False), (bridge,), (flap,), (lose_packets,))


@scenario("general")
def disks(run):
    """Up to f servers at a time come back with old, empty or damaged disks. Disks also fill up, on two servers and on all."""
    run.start()
    shuffled(run, (restore, 3, 0), (restore, 0, 3), (restore, 1, 1, MIRRORS), (restore, 1, 2, (), True), (damage, "state"), (damage, "log"), (fill_disks, 2),
             (fill_disks, 12), (restore_among_laggards,))


@scenario("general")
def rot(run):
    """Again and again, the files of three servers are flipped, zeroed, cut short or removed."""
    run.start()
    for _ in range(16):
        damage(run, run.rng.choice(["state", "log", "log", "log"]))


@scenario("general")
def power(run):
    """Power cuts that drop all or some of the unsynced writes, on disks that take about 10 ms to sync."""
    run.set_sync_time(EVERYONE, 10)
    run.start()
    shuffled(run, (cut_power, 12), (cut_power, 12), (cut_power, 12, 4), (cut_power, 12, 1, 3), (cut_power, 12, 1, 0, 3), (cut_power, 3), (cut_power, 3, 4), (cut_power, 6), (cut_power, 9, 3))


@scenario("general")
def power_folders(run):
    """As `power`, but each machine's whole folder is on its disk, so that the cuts also reach its record of its last vote."""
    for machine in run.cluster.machines.values():
        machine.folder = shutil.copytree(machine.folder, machine.disk.path / "folder", symlinks=True)
        sh("sync", "-f", machine.folder)
    power(run)


@scenario("general")
def clocks(run):
    """Clocks are stepped by seconds, hours or years, and corrected. No quorum is ever fast."""
    run.start()
    shuffled(run, (wrong_clocks, 3, 3600), (wrong_clocks, 3, -3600), (wrong_clocks, 3, 2), (wrong_clocks, 3, -2), (wrong_clocks, 1, 10**8), (wrong_clocks, 3, 90),
             (wrong_clocks, 3, 600, True), (wrong_clocks, 3, -600, True), (wrong_clocks, 4, 3600), (wrong_clocks, 8, 3600, True), (wrong_clocks, 6, -60), (wrong_clocks, 12, -30),
             (spread_clocks,))


@scenario("general")
def twins(run):
    """Three servers run twice with the same keys, and so propose and vote twice, while the honest nine are parted and joined."""
    cluster, originals, honest = run.cluster, SERVERS[9:], SERVERS[:9]
    copies = [cluster.add_twin(i) for i in originals]

    def arrange(left, are_parted=False):
        right = [i for i in honest if i not in left]
        cluster.links(refuse=apart(originals, right + copies) + apart(copies, left), cut=apart(left, right * are_parted))

    def hold(seconds):
        for _ in range(seconds * 2):
            run.wait(0.5)
            [cluster[i].votes() for i in originals + copies]

    def catch_up(side):
        arrange(side)
        if late := run.await_current(originals if side else copies, 60 + BAN_S):
            raise RuntimeError(f"the twins did not catch up: {late}")

    arrange(honest)
    run.start()
    with run.fault("twins", originals):
        catch_up([])  # only a server that has begun to vote takes grants
        for size in (5, 6, 4):
            left = run.rng.sample(honest, size)
            run.no_writes.set()  # a twin that meets no quorum gets no certificates, and so soon votes only for empty blocks
            for side in (honest, []):  # each copy in turn meets a quorum, and catches up
                catch_up(side)
                grants.grant_every_view(cluster, copies if side else originals, honest[:LEASE_PEERS])
            with run.fault(f"{size} honest servers meet one copy, and {9 - size} the other", originals, awaited=honest):
                arrange(left)
                hold(15)
                run.no_writes.set(False)
                hold(10)
            with run.fault(f"those {size} and {9 - size} are also parted", SERVERS, awaited=honest):
                arrange(left, True)
                with run.no_quorum() if size in (4, 5) else contextlib.nullcontext():
                    hold(12)
                arrange(left)
        for original, copy in zip(originals, copies):
            cluster[original].signed |= cluster[copy].signed
        pairs = [pair for i in originals for pair in cluster[i].double_votes()]
        # A twin that is cut off gives up a round that the other finalises, even with a lease. That misleads nobody.
        two_blocks = [(a, b) for a, b in pairs if a[1] == b[1]]
        run.say(f"the twins signed {len(pairs)} pairs of conflicting votes, of which {len(two_blocks)} are for two blocks")
        if not two_blocks or any("another copy" in cluster[i].log.read_text(errors="replace") for i in originals + copies):
            raise RuntimeError("the twins did not lie: they noticed each other, or never voted for two blocks in one round")
        cluster.kill(copies)
        cluster.links()


@scenario("general", rows_per_s=2000)
def absence(run):
    """Three servers miss hundreds of blocks, and come back just as three others go. Then every disk is emptied, three at a time."""
    cluster = run.cluster
    run.start()
    away = run.pick(3)
    with run.fault("SIGKILL, for 90 s", away, restarts=True):
        cluster.kill(away)
        run.wait(90)
        with run.fault(f"{away} return, and are needed", leaving := run.rng.sample(others(away), 3), bearable=False):
            cluster.start(away)
            run.wait(0, 2)
            cluster.kill(leaving)
            run.record.probe(12, "nine servers go on by themselves", not (stuck := run.await_current(others(leaving))), stuck)
            cluster.start(leaving)
    order = run.rng.sample(SERVERS, 12)
    for first in range(0, 12, 3):
        with run.fault("empty disks", three := order[first:first + 3], restarts=True):
            cluster.replace_disks(dict.fromkeys(three))
            cluster.start(three)
    cut_power(run, 12)


@scenario("general")
def storm(run):
    """Faults of all kinds overlap at random, with at most f disks lost at a time. Nothing may go wrong, and all must come back."""
    run.set_sync_time(EVERYONE, 3)
    run.start()
    for _ in range(4):
        rage(run)


@scenario("general")
def lost_folders(run):
    """As the restores of `disks` and as `storm`, but a server's record of its last vote is lost or restored together with its data."""
    run.cluster.loses_folders = True
    run.set_sync_time(EVERYONE, 3)
    run.start()
    shuffled(run, (restore, 3, 0), (restore, 0, 3), (restore, 1, 2, (), True), (restore_among_laggards,), (cut_power, 12, 1, 0, 3), (rage,), (rage,))


# The bugs of journal/bugs/. Each of these failed at 663fb55.


def lose_too_many(run, are_old):
    run.start()
    harmed = run.pick(4)
    copies = {i: run.cluster.copy(i) if are_old else None for i in harmed}
    run.wait(8)
    run.audit()
    with run.fault(f"four {'old' if are_old else 'empty'} disks at once, {harmed}, and 20 s later a restart", EVERYONE, restarts=True, back_s=60):
        run.cluster.replace_disks(copies)
        run.cluster.start(harmed)
        run.wait(20)
        run.cluster.kill(EVERYONE, signal.SIGTERM)
        # If the way back needs a command from the operators, run it here.
        run.cluster.start(EVERYONE)


@scenario("known", liars=0)
def empty_disks(run):
    """Four servers lose their disks at once, and then all restart. Eight disks still hold every confirmed write."""
    lose_too_many(run, False)


@scenario("known", liars=0)
def old_disks(run):
    """Four servers go back to old copies at once, and then all restart. Eight disks still hold every confirmed write."""
    lose_too_many(run, True)


@scenario("known", liars=0)
def empty_folders(run):
    """As `empty-disks`, but the four also lose their records of their last votes."""
    run.cluster.loses_folders = True
    lose_too_many(run, False)


@scenario("known", liars=0)
def fast_clocks(run):
    """The clocks of a quorum are a day fast for 10 s, and are then corrected."""
    run.start()
    try:
        with run.fault("clocks are a day fast, and then right", harmed := run.pick(9), back_s=60):
            run.cluster.set_clocks(harmed, 86400)
            run.wait(10)
            run.cluster.set_clocks(harmed, 0)
    except Halted:
        run.say("setting every clock a day ahead, so that the data can be checked")
        run.cluster.set_clocks(EVERYONE, 86400)
        run.await_current(EVERYONE)


@scenario("known", liars=0, long=0, rows_per_s=200, readers=4, writers=10)
def slowest_server(run):
    """Three honest servers are slow, and one member uses its whole share of work. Some clients reach only a slow server."""
    run.start()
    slow, stop = run.pick(3), Flag()
    before = sum(run.cluster[i].cpu_s() for i in slow)
    run.wait(10)
    cap = 2 * (sum(run.cluster[i].cpu_s() for i in slow) - before) / 30

    def hog():
        client, first = run.client("hog", 39), 39 * workload.ROWS_EACH
        while not stop.wait():
            client.commit([sql := f"UPDATE entries SET amount = amount + 1, party = (party * 7 + id) % 20000 WHERE id BETWEEN {first} AND {first + 799}"], sql=[sql])
        client.stop()

    with run.fault(f"{slow} get {cap:.2f} cores, twice what they need", []):
        [run.cluster.cap(i, cap) for i in slow]
        run.wait(20)
    with run.fault("one member also sends all the work that it may", []):
        hogs = [threading.Thread(target=hog, daemon=True) for _ in range(12)]
        [thread.start() for thread in hogs]
        for _ in range(8):
            run.wait(10)
            run.say("the slow servers' headers are this many seconds old: " + ", ".join(f"{now() - s.get('time_ms', 0) / 1000:.1f}" for s in run.statuses(slow).values()))
        stop.set()
        [thread.join() for thread in hogs]
        [run.cluster.cap(i, 1) for i in slow]


@scenario("known", liars=0, long=0)
def restored_voter(run):
    """While the chain stands still, a leader proposes to one peer, goes back to an old copy, and returns without that peer."""
    cluster = run.cluster
    run.start()
    for _ in range(5):
        newest = wire.header(wire.split_reply(call(url(0), "/v1/query?again", cluster.network.cheap_request())[1])[1])
        witness, spare, *_ = away = [(newest.leader - i) % 12 for i in range(1, 5)]
        eight = others(away)
        with contextlib.ExitStack() as watch, run.fault("the chain stands still, and one server goes back to an old copy", SERVERS, restarts=True):
            cluster.part(eight, *([i] for i in away))
            run.wait(3)
            view = max(view for view, _, _ in cluster[eight[0]].votes()) + 1
            leader = (newest.leader + view - newest.view) % 12
            has_proposed = lambda: any(vote[:2] == (view, "NOTARIZE") for vote in cluster[leader].votes())
            if leader in eight:
                copy, seven = cluster.copy(leader), [i for i in eight if i != leader]
                # Only the leader gets a ninth vote to end the round. Its other connections are reset, so that nothing waits in their buffers.
                cluster.links(cut=apart(seven, *([i] for i in away)), refuse=apart([leader], seven + away[1:]))
                end = now() + 30
                while not has_proposed() and now() < end:
                    run.wait(0.2)
            if is_staged := has_proposed():
                run.say(f"server {leader} has proposed in view {view}, to server {witness} alone; it now gets its old disk")
                run.wait(1)
                cluster.replace_disks({leader: copy})
                cluster.part(eight + [spare], *([i] for i in away if i != spare))
                watch.enter_context(run.watching_votes([leader]))
                cluster.start([leader])
                run.wait(30)
            cluster.links()
        if is_staged:
            return
    raise RuntimeError("no leader could be made to propose to one peer alone")


@scenario("known", liars=0, long=0)
def restored_folder(run):
    """As `restored-voter`, but the leader's record of its last vote goes back to the old copy too."""
    run.cluster.loses_folders = True
    restored_voter(run)


@scenario("known", liars=0)
def near_capacity(run):
    """New visitors keep arriving, the servers' links bear only so many packets, and three servers are killed and started again."""
    cluster, stop, visitors, room, survivors = run.cluster, Flag(), [], threading.Semaphore(1200), []
    urls = [cluster.add_narrow_link(i) for i in SERVERS]
    run.start(load=False)

    def visit(seed):
        rng = random.Random(seed)
        client = run.client("visitor", via=[rng.choice(survivors)] if survivors else urls, timeout=20)
        for _ in range(rng.randint(3, 7)):
            if client.query(f"SELECT id, at, amount FROM entries WHERE party = {rng.randrange(workload.DONORS)}")["status"] != "verified" or stop.wait(rng.expovariate(2)):
                break
        client.stop()
        room.release()

    def arrive():
        rng, due = random.Random(run.seed), time.monotonic()
        while not stop.wait((due := due + rng.expovariate(VISITS_PER_S * run.load)) - time.monotonic()):
            if room.acquire(blocking=False):
                visitors.append(threading.Thread(target=visit, args=[rng.random()], daemon=True))
                visitors[-1].start()

    def rate(seconds):
        """Packets a second that pass to all servers together."""
        before = sum(map(cluster.packets, SERVERS))
        run.wait(seconds)
        return (sum(map(cluster.packets, SERVERS)) - before) / seconds

    def phase(what, seconds):
        with run.fault(what, [], bearable=True):
            run.say(f"{rate(seconds) / offered:.2f} times the packets of a quiet time pass")

    (arrivals := threading.Thread(target=arrive, daemon=True)).start()
    run.wait(5)
    offered, dead = rate(15), run.pick(3)
    [cluster.limit_packets(i, offered / 9 / BUSY) for i in SERVERS]
    survivors += [urls[i] for i in others(dead)]
    phase(f"each link bears {offered / 9 / BUSY:.0f} packets a second. Nine, {BUSY:.0%} busy, serve visitors who each know one server", 25)
    survivors.clear()
    phase("visitors know all twelve", 20)
    with run.fault("SIGKILL", dead, restarts=True):
        cluster.kill(dead)
        run.say(f"{rate(60) / offered:.2f} times the packets of a quiet time pass")
        cluster.start(dead)
    phase("all twelve are back", 40)
    stop.set()
    arrivals.join()
    [thread.join() for thread in visitors]
    run.finish()


@scenario("known", liars=0, long=0)
def files(run):
    """Power cuts on the disk of a client, and of whoever makes keys or founds a network, as soon as each has been told that it is done."""
    disk, sent = Disk(run.root / "phone"), []
    run.start()

    def cut(client=None):
        disk.cut_power()
        client and client.stop()
        run.record(k="power", dropped=disk.mount_again())

    def tap(path, body):
        sent.append((path, body))
        return None if path.startswith("/v1/submit") else call(url(run.honest), path, body)

    via = [Front(0, tap).url]
    for number in range(10):
        client = run.client("dying", 31, via=via, home=disk.path / f"home-{number // 2}")
        client.query(run.work.query(run.rng))
        cut(client)
        seen, sent[:] = client.seen, []
        client.query(run.work.query(run.rng))
        floor = int.from_bytes(sent[0][1][1:9], "little") if sent else None
        run.record.probe(7, "after a power cut, a client still demands the newest height that it showed", floor and floor >= seen, [seen, floor])
        client.send(workload.insert(workload.bulk_rows(*(spec := [31, 10**13 + number, 1]))))
        while not (bodies := [body for path, body in sent if path.startswith("/v1/submit")]) and client.process.poll() is None:
            run.wait(0.001)
        cut(client)
        for id in {run.cluster.network.transaction_id(wire.split_submission(body)[0]) for body in bodies}:
            run.record(k="sent", id=id, bulk=spec)
            run.record.probe(26, "after a power cut, a write that had left is outstanding in its home", any(o.get("id", "")[:80] == id for o in client.settle()), id)
    for what, words in [("troth key new", ["key", "new", disk.path / "staff.key"]),
                        ("troth cluster init", ["cluster", "init", disk.path / "net", "--tls", *(f"--server={address(i)}" for i in range(4))])]:
        sh("sync", "-f", disk.path)
        contents = lambda: {str(path.relative_to(disk.path)): path.read_bytes() for path in disk.path.rglob("*") if path.is_file()}
        before = contents()
        sh(run.troth, *words)
        made = contents().items() - before.items()
        cut()
        lost = sorted(name for name, _ in made - contents().items())
        run.record.probe(16, f"what `{what}` has made survives a power cut", not lost, [f"{len(lost)} of {len(made)} files are lost or empty", lost[:3] + lost[3:][-5:]])


@scenario("known", liars=0, long=0, rows_per_s=100, readers=4, writers=5)
def slow_disks(run):
    """No server is faulty, and the load is light, but syncs are slow: on three servers, on four, and on all."""
    run.start()
    height = lambda: max(status.get("height") or 0 for status in run.statuses(SERVERS).values())
    for count, ms in [(3, 300), (12, 50), (4, 300), (12, 200)]:
        slow = run.pick(count)
        with run.fault(f"a sync takes about {ms} ms on {count} servers", slow * (count == 3)):  # three are left behind, which is for `slowest-server`
            run.set_sync_time(slow, ms)
            run.wait(5)
            before = height()
            run.wait(40)
            run.say(f"{height() - before} blocks in 40 s")
            run.set_sync_time(slow, 0)


# These two came from an independent tester.


@scenario("further", liars=0)
def bare_quorum(run):
    """Three servers are dead throughout, so each of the other nine is needed. Those are killed, lose power, and lose or spoil their states."""
    cluster = run.cluster
    run.start()
    dead = run.pick(3)
    nine = others(dead)
    with run.fault("SIGKILL, for good", dead, restarts=True, bearable=False):
        cluster.kill(dead)
        for harm in run.rng.sample(["kill", "power", "power", "state", "spoil", "old state", "mtu"], 7):
            some = run.rng.sample(nine, run.rng.choice([1, 4, 9] if harm in ("kill", "power") else [1, 2]))
            copy = cluster.copy(some[0])
            run.wait(4)
            with run.fault(harm, some, bearable=False, restarts=True, awaited=nine):
                cluster.cut_power(some, run.rng) if harm == "power" else cluster.kill(some * (harm != "mtu"))
                if "state" in harm:
                    shutil.rmtree(state := cluster[some[0]].disk.path / "data/state")
                    sh("cp", "-a", copy / "state", state) if "old" in harm else None
                    sh("sync", "-f", state.parent)
                if harm == "spoil":
                    cluster.damage(some[0], run.rng, "state", "flipped")
                if harm == "mtu":
                    cluster.links(rule=f"ip saddr {address(some[0])} ip length > 600 drop")
                    run.wait(15)
                    cluster.links()
                cluster.start(some)
                run.end_wait_after_reboots(some * (harm == "power"), dead)
            shutil.rmtree(copy)
        cluster.start(dead)


@scenario("further")
def grey(run):
    """Links that drop only large packets or reset connections, disks that hang, and a pause of over a minute."""
    cluster = run.cluster
    run.start()
    among = lambda some: "{ " + ", ".join(map(address, some)) + " }"
    for what, rule in [("their large packets are dropped", "ip saddr {} ip length > 600 drop"), ("large packets to them are dropped", "ip daddr {} ip length > 600 drop"),
                       ("one packet in 50 resets their connection", "ip saddr {} meta l4proto tcp numgen random mod 50 < 1 reject with tcp reset")]:
        with run.fault(what, harmed := run.pick(3)):
            cluster.links(rule=rule.replace("{}", among(harmed)))
            run.wait(15)
            cluster.links()
    for count in (3, 12):
        with run.fault("syncs take up to 16 s", harmed := run.pick(count)):
            run.set_sync_time(harmed, 8000)
            run.wait(20)
            run.set_sync_time(harmed, 0)
    with run.fault("SIGSTOP for 70 s", harmed := run.pick(3)):
        cluster.pause(harmed)
        run.wait(70)
        cluster.resume(harmed)
