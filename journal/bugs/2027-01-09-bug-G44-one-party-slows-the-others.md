---
state: open
---

# G44, G45: one party slows the others' writes

**Found by** a review of the documented limits.

**G44.** A heavy transaction recalls the memory that was lent to the tails, so execution pauses and the server is slow until they are back.

Not fixed. A block is final before it runs, and its result may not depend on a server's memory, so the server must find the room. Without the loan [the peak collapsed](../2027-01-08-the-peak-under-the-cap.md), which is the state that the attack causes, but for good.
Leaders could ration heavy transactions, but the work of one is known only once it has run, and one in two minutes is enough. Rules that allowed only light ones would reject ordinary imports and every step of a job.

**G45.** A validator that claims to lag holds each member to about 900 writes a second.

Not fixed. A slow validator and one that pretends send the same messages. Ignoring up to f of them lets an honest one fall minutes behind, and the next crash then stops all writes, as `a_crash_does_not_stop_writes_while_a_slower_server_works_off_an_import` shows.
A bounded slowdown by a named validator is the smaller harm, and the members can drop it.

**Tests.** `one_members_transaction_does_not_take_the_lent_memory_from_the_others` and `a_server_that_claims_to_lag_does_not_slow_imports`, which are expected to fail. No fix was built for either.

## Later

[The fix of G31](2027-01-09-bug-G31-writes-fail-in-a-surge.md) mends half of G45. A liar can no longer cap a member's ordinary writes or make them fail. It still slows an import, which is what keeps a slow honest validator near.

For G44 we worked through one more design, and did not build it: recall the loan only if the process really lacks room. A server of the reference run had 580 to 755 MB free, and its reserve is 856 MB.
If the whole reserve must be free, the servers that need the loan still recall it. If only the part for blocks must, a heavy block and a flood from f validators can stop every honest server, which is worse than slowing them.
