"""Frees a twin from its lease of votes, as a liar would free itself by changing its code.

A server sees a round only once 7 peers have granted that, and nine honest servers are too few to give two copies 7 each. So the check
calls a twin with the keys of honest servers, and grants it every round. It sends no vote, and it calls no honest server."""
import os, socket, struct, time
from cluster import address
from common import now, threads
from peer_links import PEER_PORT, Key, Link, record

INQUIRIES, RENEWAL, GRANT, EVERY_VIEW = 6, 5, 6, 2**62


def grant_every_view(cluster, twins, grantors):
    """The twins must be voting, and cut off from the grantors. It lasts until a twin restarts or fetches a state."""
    failures = {}

    def grant(twin, grantor):
        key, end = Key(cluster[grantor].folder / "key"), now() + 60
        while now() < end:  # a server refuses a peer that it has just called
            try:
                with socket.create_connection((address(twin), PEER_PORT), 3) as connection:
                    (link := Link(connection, cluster.network.id)).dial(key, cluster.network.committee[cluster[twin].seat])
                    link.send(record(INQUIRIES, 0, struct.pack(">QB", EVERY_VIEW, GRANT) + b"\0\0"))
                    link.send(record(INQUIRIES, 0, (nonce := os.urandom(8)) + bytes([RENEWAL])))
                    while now() < end:
                        if nonce in link.receive():  # it reads its messages in order
                            return failures.pop((twin, grantor), None)
                    failures[twin, grantor] = "no answer"
            except OSError as error:
                failures[twin, grantor] = repr(error)
                time.sleep(0.1)

    threads((grant, twin, grantor) for twin in twins for grantor in grantors)
    if failures:
        raise RuntimeError(f"the twins took no grants; if the links between peers have changed, change peer_links.py: {failures}")
