---
area: clients
summary: A cross-check begins with scouts and no longer follows an overdue reply, and a publisher's hint says how slow most servers are, so that new visitors do not hedge into an overload
---
# A crowd that feeds itself

## The problem
On twelve machines with real visitors, one killed, one paused and one lying server took a query from 1.2 calls to 11 and then 19. The links filled with handshakes, and stayed full when the three were back.
Every limit on a client's calls was a budget of its own, and every visitor is new, so no budget was ever spent. The run's logs do not say which call was of which kind. The causes below come from reading the code and from a model.

## What we changed
- **Scouts.** A reply without an attestation began a cross-check of all twelve. It now begins with two addresses and then a third, and ends at an attestation as it always could. The others' 2 s count from their own calls, and no address is called twice.
- **No cross-check for an overdue reply.** It began after a third of the timeout, and again for each query that failed, so in an overload it doubled the calls. It is now made only for timeouts under 16 s, which could not fit it in after a late reply.
- **`slow_ms`.** Only a publisher sees enough answers to tell a slow server from a slow network. It publishes the median over the servers of each one's worst time in eight rounds, with the wait for an attestation. A minority of liars can raise that only as far as an honest server's time.
- **A late publisher.** One call of over 500 ms made a server attest nothing for a second. It now waits for 1.2 s, and a late call does not count if another was signed meanwhile. That has no test of its own.
- **The benchmark's new browsers go by the file's date,** as the app's do. That makes the benchmark easier, and is no gain of the product. A browser that returns still needs an attestation, since two wrong clocks could otherwise deceive it.

## Figures
`tests/visits.rs` has 60 visits of five queries by a browser that needs an attestation, in simulated time. The test states the publisher's hint, and load does not slow its servers. So it shows the amplification, and not that a collapse ends.
"Before" is the same code with the three changes to the client switched off.

| For each visit | Calls before | After | Connections before | After | The change that acts |
|---|--:|--:|--:|--:|---|
| Healthy | 5 | 5 | 1 | 1 | |
| Three liars | 8.3 | 5.95 | 3.95 | 1.72 | Scouts |
| All slow by 400 ms | 9 | 5 | 5 | 1 | `slow_ms` |
| Both | 11.9 | 5.7 | 7.5 | 1.48 | Both |
| Attestations late by 700 ms, and passed on | 10 | 5 | 6 | 1 | `slow_ms` |
| A tenth of round trips lost | 6.0 | 5.1 | 2.03 | 1.1 | `slow_ms`, which took the worst wait from 0.45 to 1.05 s |
| Every reply takes 4 s | 10 | 5 | 6 | 1 | `slow_ms` |
| Nobody answers | 130 | 67 | 130 | 67 | No overdue cross-check |
| Every publisher down | 17 | 17 | 12 | 12 | Scouts, which took the first wait from 0.3 to 0.6 s |

`scripts/sites altering --seconds 10 --rows 50000 --rate 200` ran once for each build, on six cores of a machine so busy that every run missed its waits, also while healthy.
Beside the three liars, the connections for a query were 1.07 at 1ccc03bd, and a new connection's p99 was 851 ms. With one first scout they were 0.29 and 870 ms. With two they were 0.32 and 899 ms, in a run whose healthy waits were 100 ms longer too. Beside three paused servers they were 0.22 and 323 ms.

## Wrong guesses
- One first scout saves connections, but it is a second liar for over 1% of visitors, who then wait for another round. So there are two. That is computed, and the runs were too noisy to show it.
- The first draft left attestations out of the publisher's times. A late publisher then still cost six connections, since every first reply was held.

## What is left
- A query that nobody answers still calls every server, so that a false hint cannot keep it from the one honest server. Its late calls go by the rota while the hint says "overloaded".
- Slowness reaches visitors only after a round, and browsers only with the page. Loss on visitors' own links is hidden from a publisher.
- An overload that outlasts the notice ends the publishers' leases. Every visitor then cross-checks until all addresses have answered a publisher.
- A write after 5 s of silence still calls `/livez` first, on the connection that it needs anyway.

## An independent review of hints by datagram
A reply is smaller than its request and is no request itself, so it can neither amplify nor loop. Forging one takes the nonce, and changes only the order and times of calls. A write's copies are the same signed bytes, which apply once.
But a hint said "calm" until four servers took 750 ms, so between 300 and 750 ms it let every visitor search and copy writes. `slow_ms` closes that gap. A native client whose datagram is lost still opens a connection for the file.
