---
area: governance
summary: Clients follow proofs of epochs and refuse retired committees; a server without a vote runs as a mirror
---

# Clients and servers follow the committee

A network could not change its validators, because every client and mirror knew only the founding committee. An independent review designed epochs, and its prototype showed two gaps.
All proofs rode behind every certificate, and a rolling upgrade stranded three of twelve servers in the old epoch (second-hand). This entry records the choices on the following side.

## The wire

A request names its epoch in one byte. The byte that said whether a reply has a time reading now also says whether it has proofs, so an ordinary reply gains nothing.
A reading must name its epoch, or a late one could not be told from a forged one. That byte is paid for by writing the length of its path as a varint, so a reply is 2 bytes shorter than before (computed).
We considered taking the client's epoch from its floor. That fails for a newer `network.json` with an empty home, and for a state sync, which keeps no floor.

## Which headers count

The first plan accepted any header at or above the floor, with a reading of the newest epoch. A new client has the floor 0, so retired keys could have given it any state, with an honest reading relayed from today's validators.
A header must therefore be of the newest known epoch, or be the one that began it.

A header beyond the known end of its epoch is evidence of a fork, but a client that already knows the end only refuses it. Otherwise nine retired keys could stop every up-to-date client for good.
A client stops only if it had believed such a header, or if two proofs that it asked for contradict each other.

## The home keeps every proof

The review proposed to keep only the newest configuration. But a saved answer and fork evidence need all proofs, and a client that has met a fork should not depend on a server for them.
They cost 1.2 KB an epoch in each write of the home, and one check of a certificate for each at the start of a process.

## Addresses

Putting URLs into the epoch's configuration would need no query, but would break the limit of 2 KB with long names, and would not cover a move. So clients read `troth_servers`.
They do not read it whenever a server is down: with three dead servers that would add a query to about a quarter of new visits at the peak (computed).
A client's number of places is fixed, since its selector and its paging count on that. A newcomer takes a leaver's place.

## No survey after a long sleep

At first, a client whose newest header was over 30 days old asked every address for proofs, and judged no reply until all had answered or 2 s had passed. That defeated even a quorum of retired keys.
An independent review removed it. Most donors look less than monthly, and a new installation counted its sleep from the last boundary in its file.
So most visits would have made 13 calls in place of about 1.1, and waited 2 s while a server was silent, against a target of 600 ms (computed).

Asking without waiting keeps the calls, and finds a forgery only after the answer is shown. Asking one other address nearly doubles the calls, and that address may be a retired one too.
The survey after a reading that is a day behind remains, since it costs a device with a right clock nothing.

## One loop

A server that cannot vote runs the mirror's code in its own folder, and stops at the last header before its epoch. It then reopens as a validator, whose engine fetches the rest.
Changing roles reopens the state and the port, which is simple and is the path that every start tests. It costs a newcomer the time of one start at the boundary.
A laggard takes no time reading and accepts blocks from a peer that has not caught up, since the chain may be waiting for it.
