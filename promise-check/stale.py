"""A scenario in which a liar replays an answer that was dated by wrong clocks."""
import time
import wire
from cluster import SERVERS, url
from common import call, now, threads
from liar import Front
from scenarios import LIGHT, scenario

AHEAD_S, QUESTION = 20, "SELECT count(*) FROM entries WHERE fund = 36"


@scenario("further", **LIGHT, liars=0)
def strict_after_clocks(run):
    """All clocks are fast together, and are then put right. A liar hands strict readers an old answer just before its date."""
    cluster, heard = run.cluster, []
    run.start()

    def eavesdrop(path, body):
        heard.append(call(url(0), path, body))
        return heard[-1]

    def replay(old, asked_as, late_s):
        """It has the reader's nonce stamped by server 0, as a plain or a strict request, and puts the stamps before the old reply."""
        start, header, *_ = wire.split_reply(old)
        due = wire.header(header).time_ms / 1000 - 0.5

        def answer(path, body):
            status, reply = call(url(0), path, body[:11] + bytes([asked_as]) + body[12:])
            if status != 200:
                return status, reply
            time.sleep(max(0, due - now()))
            return 200, wire.split_reply(reply)[0] + old[len(start):]

        time.sleep(max(0, due - late_s - now()))
        reader = run.client("strict", via=[Front(0, answer).url], flags=["--strict"], timeout=15)
        run.say(f"a strict reader who asks {late_s} s before that date is told {reader.query(QUESTION)['status']}")
        reader.stop()

    for number, restarts in enumerate([False, True]):
        with run.fault(f"clocks are {AHEAD_S} s fast" + ", across a restart," * restarts + " and then right", SERVERS, restarts=restarts):
            cluster.kill(SERVERS * restarts)
            cluster.set_clocks(SERVERS, AHEAD_S)
            cluster.start(SERVERS)
            run.await_current(SERVERS, 20)
            liar, writer = run.client("liar", via=[Front(0, eavesdrop).url], timeout=10), run.client("normal", 36, timeout=10)
            is_staged = liar.query(QUESTION)["status"] == "verified" and writer.insert(36, 10**14 + number, 1)["status"] == "committed"
            liar.stop(), writer.stop()
            cluster.set_clocks(SERVERS, 0)
            if is_staged:
                threads((replay, heard[-1][1], asked_as, late_s) for asked_as in (1, 2) for late_s in (3, 8))
            else:
                run.say("the servers gave no answer, or took no write, under those clocks")
