---
state: open
---

# G32: reads stop after all machines were frozen (open)

**How it shows.** All wall clocks jump by an hour, rightly, and the monotonic clocks do not. No validator signs the time for six minutes. This is the cost of the fix of [K8](2027-01-05-bug-K8-fast-clocks-stop-the-chain-until-their-date.md).

**Why the jump cannot simply be believed.** The servers see just the same when all clocks jump by mistake, and a wrong date in the chain stops it for the whole jump.

**The attempt.** We had a validator that doubts a jump sign the time without it, as it dates its blocks. Reads then resumed within the test's 30 s. But two tests of `simulation/clocks` failed, and rightly:
after a real freeze, such a reading makes a header from before it look seconds old, so a liar could hide a write that was confirmed an hour ago. We took it out.

**Left to try.** Such stamps could cover only headers that are dated after the jump, whose age the monotonic clock does know. Clients also reuse readings, and one that is an hour slow must not date the headers that follow once the jump is believed. That was not built.

**Test.** `simulation: known_issues::reads_resume_soon_after_all_machines_were_frozen_for_an_hour` is expected to fail.
