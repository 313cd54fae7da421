---
state: fixed
---

# G32: reads stop after all machines were frozen

**How it shows.** All wall clocks jump by an hour, rightly, and the monotonic clocks do not. No validator signs the time for six minutes. This is the cost of the fix of [K8](2027-01-05-bug-K8-fast-clocks-stop-the-chain-until-their-date.md).

**Why the jump cannot simply be believed.** The servers see just the same when all clocks jump by mistake, and a wrong date in the chain stops it for the whole jump.

**The attempt.** We had a validator that doubts a jump sign the time without it, as it dates its blocks. Reads then resumed within the test's 30 s. But two tests of `simulation/clocks` failed, and rightly:
after a real freeze, such a reading makes a header from before it look seconds old, so a liar could hide a write that was confirmed an hour ago. We took it out.

**Left to try.** Such stamps could cover only headers that are dated after the jump, whose age the monotonic clock does know. Clients also reuse readings, and one that is an hour slow must not date the headers that follow once the jump is believed. That was not built.

**Test.** `simulation: known_issues::reads_resume_soon_after_all_machines_were_frozen_for_an_hour` is expected to fail.

## The fix

A validator that doubts a jump stamps the time without it, and treats the jump as a restart of its count: its own begins again from its newest block, and it drops those of its peers, with any reply that is still on its way.
The argument for counts then holds as it stands, so a stamp covers no header that lacks a write from before the freeze. A jump that grows while it is doubted does the same again.

- **Only counts that began again at a jump are taken,** and a doubting validator sends its own in a message of its own. Any other count may have lost time, which is harmless only beside a stamp that includes the jump.
  The first version left out just the peers whose clocks had followed a jump, as after a freeze of under a minute. An independent review found that a frozen peer of 0.2.1 tells the time without its jump and keeps its count. During an upgrade, 2f + 1 of those would have given a header from before the freeze an age of seconds. `neither_does_one_whose_count_has_not_begun_again` tests that, and `staggered_freezes_give_no_age` tests thaws in turn.
- **Readings that clients hold needed no change.** Once the jump is believed, new headers are dated far after such a reading, and a client already fetches another for those.

**Tests.** `reads_resume_within_seconds_after_all_machines_were_frozen` and `a_server_that_has_followed_its_jump`. `a_jump_that_is_right_is_believed` had asserted that there is no reading during the doubt, and now asserts that the reading gives no age to a header that lacks the last write. `a_jump_stays_out_of_the_chain_although_one_server_restarts` and the unit test of belief changed likewise.

**Cost.** After a jump of most clocks, even a false one, answers that were saved before it have no known age, as after a restart of all. The validators still report `ready: false` until the jump is believed.
