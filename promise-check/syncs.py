"""Scenarios in which a machine must catch up from peers that give it too little, or that no longer have the blocks."""
import itertools, json, struct, time
import conditions, wire
from cluster import HUB, SERVERS, url
from common import call
from liar import Front
from scenarios import EVERYONE, LIGHT, others, scenario

CHUNK = "/v1/chunk"


def front(answer):
    return f"http://{HUB}:{Front(0, answer).server_address[1]}"


def piece_request(path, body):
    """(what precedes the condition, what follows it), or None unless it asks for rows of all versions at a given height, as a state sync does."""
    if not path.startswith("/v1/query") or not body or body[query := wire.query_start(body)] != 1 or body[query + 15] != 1:
        return None
    rest = body[conditions.read(body, query + 16)[1]:]
    return None if rest[:9] == bytes(9) else (body[:query + 16], rest)


def smallest_chunk(body):
    """The same request for a chunk, with a budget of one byte."""
    return body[:49] + struct.pack("<I", 1) + body[53:]


def distant(server):
    """An honest peer that takes 750 ms to begin a piece of the state."""
    def answer(path, body):
        time.sleep(0.75 if path == CHUNK or piece_request(path, body) else 0)
        return call(url(server), path, body)
    return front(answer)


def quick_and_empty(server, pieces):
    """It answers at once with a true piece, which ends before the first row, or a true chunk of one segment. It needs no key for that."""
    def answer(path, body):
        if path == CHUNK:
            next(pieces)
            return call(url(server), path, smallest_chunk(body))
        if not (parts := piece_request(path, body)):
            return call(url(server), path, body)
        status, reply = call(url(server), path, parts[0] + b"\1" + bytes(4) + parts[1])  # Or([])
        if status != 200:
            return status, reply
        rest = wire.split_reply(reply)[3]
        end = len(reply) - len(rest) + wire.skip_bytes(rest, wire.skip_bytes(rest, 0)) + 1  # past the catalogue, the lineage and the index
        cursor = struct.pack("<I3BI", 1, 0, 0, 0, 1) + wire.value(next(pieces) - 2**63)
        return 200, reply[:end] + b"\1" + cursor + reply[end + 1:]
    return front(answer)


def doling(network, server):
    """It gives one true block a second, where the chain makes four."""
    def answer(path, body):
        status, reply = call(url(server), path, body)
        if not path.startswith("/v1/blocks") or status != 200 or (start := wire.skip_bytes(reply, 0)) == len(reply):
            return status, reply
        time.sleep(1)
        proof = call(url(server), "/v1/query", network.request(1, b"\3\2\2" + wire.value(int(path.split("=")[1]))))[1]
        return 200, wire.varint(len(proof)) + proof + reply[start:wire.skip_bytes(reply, start)]
    return front(answer)


@scenario("further", **LIGHT, liars=0)
def sync_liars(run):
    """A server and then a mirror lose their disks. Their honest peers are distant, and the quick ones send true pieces with no rows."""
    cluster, pieces = run.cluster, itertools.count()
    run.start()
    (server, *liars), file = run.rng.sample(SERVERS, 4), json.loads(cluster.seen_by_servers.read_text())
    for i in others([server]):
        file["servers"][i]["url"] = quick_and_empty(i, pieces) if i in liars else distant(i)
    (cluster[server].folder / "network.json").write_text(json.dumps(file))
    cluster[13].follows = [distant(others([server, *liars])[0]), quick_and_empty(liars[0], pieces)]
    run.audit()
    for machine in (server, 13):
        try:
            with run.fault("an empty disk, among liars", [machine], restarts=True, promises=(12, 54)):
                cluster.replace_disks({machine: None})
                cluster.start([machine])
        finally:
            run.say(f"the liars have sent {next(pieces)} empty pieces")


@scenario("further", **LIGHT, liars=0)
def doled_blocks(run):
    """A mirror comes back after 30 s. Its honest upstream lacks the old blocks, and the other one doles them out."""
    cluster = run.cluster
    run.start()
    with run.fault("one mirror is away, and the other starts again from a snapshot", [12, 13], restarts=True, promises=(12, 42)):
        cluster.kill([13])
        run.wait(30)
        cluster.replace_disks({12: None})
        cluster.start([12])
        run.record.probe(12, "a mirror with an empty disk is soon current again", not (late := run.await_current([12])), late)
        cluster[13].follows = [url(12), doling(cluster.network, 0)]
        cluster.start([13])


@scenario("further", **LIGHT, liars=0)
def trimmed_logs(run):
    """One server is away until eight peers lack the blocks that it needs. All then lose power, and the other three stay dead."""
    cluster = run.cluster
    run.start()
    away, *dead = run.rng.sample(SERVERS, 4)
    rest = others([away, *dead])
    with run.fault(f"{away} is away, eight logs lose their old blocks, and after a power cut {dead} return only later", EVERYONE, restarts=True):
        cluster.kill([away])
        run.wait(30)
        # `blocks_kept` trims 16,384 blocks at a time, which takes over an hour. A state sync leaves a log that is just as short.
        for first in range(0, len(rest), 2):
            with run.fault("empty disks", [away, *(two := rest[first:first + 2])], restarts=True, awaited=others([away])):
                cluster.replace_disks(dict.fromkeys(two))
                cluster.start(two)
            run.wait(8)
        run.audit()
        cluster.cut_power(others([away]), run.rng)
        cluster.start(others(dead))
        run.end_wait_after_reboots(rest, dead)
        run.record.probe(12, "nine servers go on by themselves", not (stuck := run.await_current(others(dead))), [stuck.get(away), list(stuck)])
        cluster.start(dead)
