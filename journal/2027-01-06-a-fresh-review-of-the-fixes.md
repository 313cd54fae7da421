---
area: runs
summary: A review of the first fixes together found one halt
---

# A fresh review of the fixes

An independent reviewer read the changes from 663fb55 to 247aa03 with no list to follow, and looked above all at the places where two fixes meet.
It compiled nothing. Its trials ran the release build of 87787cc. It found one halt, no lost data and no wrong answer.

## A liar could hold a state sync for ever

Before a state is replaced, the server asks its peers for the header at that state's height, to see whether they have another history (K17).
While the chain stands still it asks with a client that takes headers of any age and keeps no floor (K5). A true reply from long ago then proves that there is no such block yet.
`check_history` asked again every second, and the client stayed with the server that had answered. So one liar kept the server out, and the chain waited for it.

This was *measured* among five servers. One had lost its log, and the faulty one stopped voting and replayed one old reply. The honest peers were 400 ms away, so that the liar was nearly always drawn.
In 4 runs of 4 no write committed for the 150 s that we waited. With the same relay and no replay, 3 runs of 3 recovered in about 30 s.
It has since been fixed, as [K23](bugs/2027-01-06-bug-K23-a-liar-held-the-check-of-the-history.md). [The README](2027-01-06-an-early-list-of-known-issues.md#known-issues) lists the bugs that are still open.

Two lesser points in the same code were only *read*:

- That client keeps no header, so the plan and the check may be answered from different histories. After a second history has begun, a peer that still has the first can pass the check. That has since been fixed as [Y9](bugs/2027-01-06-bug-Y9-the-first-history-vouched-for-the-second.md).
- The header of an offer is asked of the peer that made it, but a hedged request can reach a liar, whose old reply voids the offer. Each try draws anew, so that only delays.

## Documents that were corrected

- `storage.md` gave the reserve as 720 MB, where the code and its own table have 856. The number of idle visitors in `overload.md` was from before the reserve grew.
- `halts.md` began a cure with `mv FOLDER/data`, which fails if that is a mount point (*measured*). Emptying `data/state` and `data/log` in place works (*measured*).
- `ARCHITECTURE.md` said that every state is saved with a certificate, and that a server answers nothing until it has caught up. A mirror's, a first and a rebuilt state have none, and validators are served earlier.

## What was read

- **Execution:** quotas, junk, key replacement, guards and proofs; early writes in the store.
- **Servers:** the executor, the saver and the certifier; the inquiry, takeovers, the fence, seconds, the pause and the record of the last vote; timeouts and fetches; the clocks and stamps;
  state sync, the first state, rebuilding, volumes and most of repair; the mempool, ordering, back-pressure and the frames of gossip; forwarding; mirrors; dialling; founding from public keys.
- **Clients:** accepting a reply, errands, the home and its turns, the attempts of an answer, and the verifier's changes; the conditions and ranges of Q20; imports; the proxy's transactions; the bindings' Rust, and the TypeScript package's outbox.
- **Documents:** the README, `ARCHITECTURE.md`, and in `docs/` the guarantees, promises, bugs, halts, restoring, quotas, storage and proxy. Of the protocol, overload, SQL, TLS and bindings, only the changed lines. Their measured figures were not checked.

Each test that the known issues name exists. Fifteen conditions with `CASE`, `coalesce` and `abs`, on rows with NULL, zero and extreme integers, behaved as `sql.md` says.

## What the first review did not read

The proxy's interpreter for catalogues, its types and its settings; the SQL binder and grammar; the CSV reader; `troth verify` and the commands of `troth cluster`; the app, the rest of the TypeScript package and wasm;
the patches to the Python and Kotlin bindings; the client's schedule of calls, shares and sockets; the admission of connections and TLS; the pace of gossip, the relay's assembly and the budgets for replies;
the lab, the benchmark, the checker and nearly all tests; `performance.md` and `benchmark.md`.

## A second review, of some of those parts

Another independent reviewer read the changes from 663fb55 to 5f3c1ab in the parts below. It compiled nothing, and its trials ran the release build of af15947 with four servers and TLS.
It found no lost data, no wrong answer, no panic on bytes from outside and no unbounded memory.

**What it read:**

- **Phones:** the app's sources; the TypeScript package, wasm and its glue; the patches to the Python and Kotlin bindings. It ran none of these.
- **Servers:** the listener, newcomers, the throttle and its filter; the routes; the division of open files; the port for peers; the reloading of certificates; the pace, outbox and waste of gossip;
  the relay's gathering and slow asks; the queues of the links, and the budgets for replies.
- **The client's schedule:** errands, their tempo, the choice of a server, shares, the allowance of time, buffers and sockets.
- **Documents:** `performance.md` and `benchmark.md`, against the commands' options, `scripts/reference-run` and the benchmark's limits. Their measured figures were not measured again.

**What it ran** (*measured*):

- The steps of the reference run, twice on one founding, at 200 queries and 20 rows a second with one server killed. Both passed. In the second, whose report was read, no request failed and none of 943 compared answers was wrong.
- 3,000 requests with junk bodies, flags and credentials, to `/v1/query`, `/v1/submit`, `/v1/time`, `/v1/anchor` and `/v1/repair`. Each got an answer or a 4xx, and no server panicked.
- 12 queries for 20,000 rows, with three of four addresses leading to a liar that promised a huge or negative length, or trickled. The honest server answered each, in 24 s at worst.
- 24 queries with extreme values of `--timeout`, `--max-age` and `--max-answer-age`. None panicked.

**What it found:**

- The benchmark allows 100 ms and 1 KB more for a query with a nonce. Since J1 that is every query about the present, so `% of limit` had become more lenient, and nothing said so. `benchmark.md` now does.
- `performance.md` gave the download as both 278 and 284 KB. It also called the figures of one database those of the present store, though they are from before the fixes. Both are corrected.
- `Tempo::turn` multiplies half of the timeout by 8, which overflows for a long query if a Rust caller's timeout is near `Duration::MAX` (*read*, and left as it is). The command line and the bindings accept no such timeout.

**What it did not read:** `troth verify` and the commands of `troth cluster`; the lease (K3) and the pause in dialling (K26); the unchanged parts of the files above, beyond what a change touched; the lab, the checker and nearly all tests.
