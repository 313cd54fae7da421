---
area: consensus
summary: Each peer may fetch 8 MB of old blocks a second, and its further requests are delayed before they are dropped
---

# Each peer has a budget of bytes for old blocks

[An independent review](2027-01-05-bound-small-bodies-broadcasts-and-credentials.md) had one validator ask each peer for 64 blocks of 2.4 MB
a second. Only the number of requests was limited, so each peer sent it about 50 MB a second (*measured*).

Each peer now has a token bucket of 8 MB a second that holds 64 MB, in [reply_budget.rs](../crates/node/src/consensus/log/reply_budget.rs).
Replay executes up to 20,000 writes of about 200 bytes a second, or 4 MB, so one peer can feed it twice over and 11 peers 22 times (*computed*).
A test repeats the review's requests for 120 s of simulated time and counts the bytes. The attack was not repeated on real servers.

We weighed these options, and built only the last.

- **Lower the number of requests.** That would slow the replay of small blocks, which are the usual ones.
- **Drop replies only.** The peer would still read every block from its disk.
- **Drop requests.** An honest validator that is a little over its budget would wait 2 s for each timeout.
- **Answer "ask another".** That needs the library's private wire format.
- **Delay requests by up to 1 s, and drop the rest.** The library ranks peers by their speed, so a delay turns an honest validator to another peer
  (*read*). Requests are told from replies by their length alone. A request's cost is known only once its block has been read, so a burst can
  overdraw the budget. Replies that overdraw it by more than 1 s are dropped but still charged, which bounds the reads too.

We did not use `governor`, because it cannot charge a cost that has already been incurred.
