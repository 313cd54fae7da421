---
state: fixed
---

# Y10: a liar that withheld the state that it offered kept a server from its own data

**How it showed.** An independent tester of [S6's fix](2027-01-06-bug-S6-all-servers-waited-for-one-anothers-states.md) read it in the code, and tests have since shown it.
A server has trouble with its data that passes, and the chain waits for it. A liar alone offers a state that is new enough, answers the plan's queries, and sends no row. The server waited for ever, and a restart resumed the same plan.
Writing the test showed a second way. The liar outbids an honest offer, and answers no query of the plan.

**Causes.**

1. Once a plan was stored, the server never tried its own data again.
2. It did not try that data while f + 1 peers offered a state that was new enough, although its plan was for a higher one, which only the liar had.

## The fix

1. A validator that has a state and a log interrupts the download after 40 s, if the chain stands still and at most f peers offer the planned height. It then tries its own data.
   The plan and the fetched rows stay. If the trouble recurs, it resumes the download, and waits twice as long as before. If it catches up instead, it deletes them.
2. While no query of a plan is answered, f + 1 offers only double the wait, to 80 s.

## Why it is safe

The attempt is an ordinary start, with every check of the state, the log and the record of votes. A download changes neither the state nor the log. A log that was set aside counts as missing, and the server then waits as before.
If the attempt has moved the state past the plan, the plan is discarded. Otherwise the new state must still contain the old one ([Y9](2027-01-06-bug-Y9-the-first-history-vouched-for-the-second.md)).

## Tests

All three are in `troth: standstill`, and fail without the fix: `a_liar_that_alone_offers_a_state_and_withholds_its_rows`, `nor_does_one_that_outbids_an_honest_offer`,
and `a_state_sync_goes_on_where_it_was`, in which the trouble stays and no row is fetched twice.

## What it cost

An honest download is interrupted too, if the chain stands still and at most f peers have its height. Each interruption sorts the stored rows again. As the waits double, that makes it at most about three times as long (*computed*).
If the trouble lasts for long, the next attempt may come as long again after it has passed. A restart brings the wait back to 40 s.

## Wrong guesses

- To give up only when the rows stop coming would let a liar send them just fast enough.
- To discard the download at each attempt would keep a slow honest peer's from ever finishing, unless the waits grew, and would waste the link.

**Review.** An independent tester gave a real server a lasting trouble and a link of 30 kB/s to honest peers, and halted the chain during its state sync, by killing two servers or all.
In each of four runs it tried its own data once, resumed the download, and installed the state. In two it lacked blocks that no peer had, and the chain then went on with it. In the other two it had lost votes, and waited as it must.
The attempt of a server that lacks blocks lasts until it misses them again, which takes `timing.catch_up_timeout_ms` with a quorum in reach. The tester ran no liar, and read those tests only.
