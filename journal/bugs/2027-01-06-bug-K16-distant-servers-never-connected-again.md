---
state: fixed
---

# K16: servers that are far apart never connected again

**How it showed.** An independent tester of the core delayed real packets between servers, and restarted one. With round trips of 240 to 400 ms it still lacked a peer after a minute.
At 600 ms it found none in 135 s, and the chain halted when one more server of four was killed. No earlier test had both distance and a restart.

**The cause.** Both ends of a link dial. The engine refuses a peer's call while it dials that peer itself, and dials again 0.5 to 1 s after an attempt *began*.
An attempt takes two round trips, so distant servers were both always dialling. An attempt was also cut off after 3 s, which ruled out round trips of over 1.5 s.

**The fix.** A server that is refused by one which comes before it in the committee does not dial that one for eight times as long as the attempt took, and at most 30 s (`host/peers/dials.rs`).
The other keeps dialling. An attempt may now take 3 s to connect, and 5 s more for its handshake.

**The test.** `troth: distance::servers_that_are_over_a_second_apart_all_connect` has relays that delay each direction by 600 ms. Without the fix no link came up in 180 s.
With it, the tester's case held at round trips of 100, 300 and 600 ms, where the restarted server had all its peers after 2, 21 and 15 s. It also held at 1,000 ms, and among twelve servers at 600.
At 2,000 ms the server connected, but fetched no block, which had to come within `timing.fetch_timeout_ms`. That was [K22](2027-01-06-bug-K22-late-blocks-kept-a-validators-link-full.md), and with its fix the case held.

**The cost.** None among close servers, where the pause is over before the next attempt is due. The engine also refuses a call for half a second after each attempt of its own, so about one in three succeeds.
At round trips near 1.7 s that could cost minutes, until the fix of [K28](2027-01-06-bug-K28-distant-servers-reconnect-slowly.md), which also shortened the pause.

**Wrong guesses.** A longer pause between all attempts only moves the limit, and slows every restart. If only one end ever dialled, a stranger could keep a link down by filling that one port.
The pause cannot be a wait inside the attempt, since the engine refuses calls for all that time.

**Review.** An independent tester cut off one of four close servers for 20 s, 24 times. Its links were all back after 2.6 s on average and 8.4 s at worst, against 1.9 and 3.2 s before the fix.
A call that has waited out a partition counts as a long attempt. Leaving that wait out of the pause gave 2.3 and 4.5 s, which is too little gain to tell from chance, so it was not kept.
A server whose port for peers *drops* packets still lacked peers after a minute, as it did before the fix. They are always dialling it, and so refuse its calls. One whose port resets connections had them all in 2 s. That became [K26](2027-01-06-bug-K26-a-server-that-could-not-be-called-was-refused.md).
