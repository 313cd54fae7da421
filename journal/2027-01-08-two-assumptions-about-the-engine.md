---
area: consensus
summary: Takeovers are saved to both copies of their file, our own panics are not damage, and the other assumptions have tests
---

# Two assumptions about the engine that did not hold

An independent review read the engine's source for what Troth assumes of it, and found two faults.

**Damage to a `Metadata` file gives no error.** The library writes two copies in turn, and takes damage to the newer for a torn write. A validator could thus forget a takeover that it had confirmed, or an abstention.
Treating a bad copy as damage would have turned ordinary power cuts into state syncs. So each such value is written to both copies before it counts, at the cost of up to three more syncs at a start.
The peers' votes are still written once, since they are saved late in any case and no safety argument rests on them. We believed that the file reads as empty if both copies are damaged, but [that was wrong](bugs/2027-01-09-bug-G94-an-assertion-passes-for-damage.md).

**Not every panic in the block log's task is damage.** That task also runs Troth's reporter, so one bug could have made every validator set its log aside. A panic in the reporter now stops the validator and leaves the log alone.
The engine's own assertions still count as damage, because only their text tells them from a bad checksum. The missing hook is an error type that the log's task returns in place of panicking.

## The other seven

[The manual](../docs/consensus.md#what-troth-assumes-of-the-engine) names a test for each assumption that remains. We cannot change the library in a test, so we broke Troth's side of each and checked that a test failed.

| Assumption | What we broke | Result |
|---|---|---|
| No vote leaves while its sender blocks | The record was written on another thread | A new test of real engines on real threads failed |
| The resolver's framing | The lease did not recognize a reply | A new test against the real resolver failed |
| | The hedge sent an unknown tag | One of two simulations failed |
| | Requests for blocks were not timed | Both simulations failed |
| Holding back finalizations helps a slow disk | None was held back | Two of five simulations failed |
| A verification may stay pending | One that had waited never ended | Two simulations of wrong clocks failed |
| A slower clock lengthens timeouts | The clock was never slowed | Both simulations failed |
| `sign` may refuse | Nothing, since only the library could break it | A new test checks that the engine follows, and votes from the first open view |
| hyper's `into_parts` on a pending connection | Nothing, since the server no longer calls it | |

Four hooks in the engine would remove most of these: a timeout that the application gives for each view, a future that is awaited between journalling a vote and using it, a first view in which to vote, and a filter on decoded certificates.
