---
state: fixed
---

# J1: an old state passed for current when both of a phone's clocks had stopped

**How it showed.** A phone gets an answer, and is then frozen for a week with both of its clocks, as a paused virtual machine is. Nobody calls `resume`.
A liar then gave it the state of a week ago, and it was accepted as under a second old.

**Cause.** A phone kept its time reading for five minutes by its own clocks, and sent no nonce meanwhile.

**Fix.** Every query about the present carries a new nonce, and so does the lookup of a header above the floor. Later pages of an answer, queries about the past and receipts
need none, since their answers cannot go out of date. Nothing cheaper is sound. Without a nonce, the frozen phone sends the same bytes and sees the same clocks as one that
never stopped, so it must accept the reply that was honest then. A shorter life for the reading would not make that reply any younger.

An old header that came with a reading excuses equally old ones for 20 s. That now also holds for replies with readings of their own, or a liar's stamp could send every query to f more servers.

**Test.** `current/clocks: a_phone_whose_clocks_both_stopped_and_that_does_not_know_it`.

**Cost.** It is large. No format changed, but each such query now pays what only a phone's first did: about 440 bytes, the check of f + 1 signatures, and a round trip between servers.
[That trip](../current.md#whom-to-ask) takes 21 ms where a server has f near peers, and 95 ms where it has none. Such a query also fails while fewer than f + 1 servers are up. The peak load was not measured again.
In the client's models, where a reading takes 90 ms:

| A phone's later queries | Limit before | Now |
|---|--:|--:|
| p99 among honest servers | 150 ms | 154 to 159 ms |
| p99 with three dead | 250 ms | 297 ms |
| p99 with three slow | 250 ms | 316 ms |
| p99 with three liars | 250 ms | 397 ms |
| p99 with three silent | 360 ms | 546 ms |
| p99 while three fall silent | 600 ms | 854 ms |
| Recovery from an outage of all servers | 13 s | 15 s |

The five tests in `crowd` and `waits` that hold those limits are now expected to fail. Each has a twin with the same scenario, which allows for the reading.

**Not covered.** A cache can only replay, so a client with `--cached` still relies on its clocks or on `resume`, by the argument above. `a_phone_that_uses_caches_and` shows that, and is expected to fail.

**Review.** An independent review looked for a fix that passes the five original tests, and found none. The models charge 90 ms for any nonce, a sound client must send one, and a second call for it would break their limits on calls.
One twin allowed 300 ms more for every kind of bad server. It now allows one reading, two beside liars and three beside silent servers. The other changed tests are as strict as before.
The test with caches cannot pass either. It demands a nonce in the first request after a freeze that the phone cannot see, and so in every request, which no cache could then answer.
A slow chain delays no stamp, since stamps wait for no block. The peak load was again not measured.

**A second look at `--cached`.** The argument holds for any answer that is accepted with no call to a server after the query began. Holding a reading only for `--max-age`, as the fix of K9 does, does not help, since the frozen phone sees no time pass.
One sound way is left: a small call with a nonce before each GET. That would keep the proofs in the cache, but the servers would again get one request for each query, which the flag exists to avoid. It was not built, and leaving the flag off is as safe.

**The fix for caches.** That small call was built, and goes out beside the GET. No mode dates an answer about the present by the device's clocks any more, and `a_phone_that_uses_caches_and_whose_clocks_both_stopped` passes.
The tests of the deleted mode went with it, and those of a held reading now ask about the past. See [cached proofs](../2027-01-10-cached-proofs.md).
