---
state: fixed
---

# T11: a server said `ready` before its first vote

**How it showed.** An independent tester of the documented procedures removed the `data` of one of 4 servers, waited for `ready`, and at once killed that server and another.
The first came back, so only one was down, but the chain stood still until the other returned. That happened in 4 of 16 tries, exactly those in which the server had not voted yet. Nothing was lost.

**Cause.** Since [T1](2027-01-05-bug-T1-ready-did-not-mean-voting.md), `ready` meant that the chain had passed the rounds that the server sits out. Its first vote comes up to a round later.
Until then its journal is empty. A restart in between makes it sit rounds out afresh, and with f others down the chain cannot pass those.

**Fix.** A validator is not ready until it has recorded a vote since it started. The engine journals each vote before that. Only the status reads the new flag, so voting has not changed.

**Tests.** In `lab/tests/simulation/restores.rs`, `a_server_whose_data_was_replaced_is_ready_only_once_it_has_voted` and `a_server_that_joins_late_is_ready_only_once_it_has_voted`. Both fail without the fix.

**Cost.** `ready` comes up to a round later after each start. A chain that stands still makes nobody wait longer, since `ready` already needs a new header in the last 5 s.
The only server of a network of one records its votes as any other does. No format changed.

**A wrong guess.** The first idea was to require only that the status shows no `restore`. That misses a server that first starts long after its network, and fetches a state.
It shows no `restore`, but its journal is as empty.

**Review.** An independent tester reran the case at 82a30c0. The server had voted by the time of `ready` in all 16 tries, and the chain never halted. The tester then looked for a working server that now stays not ready, and found none.
Three of twelve servers with syncs of 15 to 50 ms, which no quorum waits for, were ready within 11 s of a restart. So was one of four that was 150 or 400 ms from the others each way, and with an empty disk it took 48 s, against 57 s before the fix.
With syncs of 100 ms or more, or 800 ms each way, one of four was not ready within a minute. It was seconds behind or had no header, and the build before the fix did the same.
A network of one was ready within a second. A second history was ready within 2 s, whether it began from whole folders, from `data` alone or from `troth disk rebuild`. The new tests were read, but not run without the fix.
