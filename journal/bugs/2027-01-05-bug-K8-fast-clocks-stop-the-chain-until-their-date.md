---
state: limit
---

# K8: after a quorum's clocks were fast, the chain waited for their date

**How it showed.** The clocks of a quorum were fast together, and were then put right. Writes and reads stopped until the true time reached the newest block's date, be that in seconds or in a year.

**Cause.** Dates never go back, no server votes for a block from the future, and clients refuse such a header. If dates could go back, an expiry would not be final, and a liar could pass off the headers of the fast spell as current when their date came.

**Fix.** It has three parts.

1. **A jump stays out of the chain.** When a server's wall clock gains over 60 s on its monotonic clock, the server goes on dating and judging blocks as if it had not, and tells its peers that time.
   It stamps nothing meanwhile, and reports its clock as wrong. It believes the jump when one of these holds:
   - 2f peers tell it such a time. At least f of them are honest, and have not jumped, have restarted, or have come to believe it.
   - A final block is over 2 s ahead of the time without the jump, which was therefore slow, and the jump leaves the clock at most 60 s further from the chain's time than it was.
   - The jump has lasted a tenth of its size, or the server restarts.
2. **A network can stay ahead.** Servers that *start* with fast clocks see just what a long outage looks like, so that date does enter the chain. The operators then set `timing.clock_ahead_s`, as
   [halts.md](../../docs/halts.md) says. Clients take the time from servers, and need no change. It is not automatic, since every later date is then wrong for good, and since slow clocks look the same from inside.
3. **`troth verify --max-age` asks the servers for the time.** By its own clock it would take an answer from such a network for new, for as long as the offset.

**Why it is safe.** The time for blocks can only be earlier than it was, which makes a server wait and never changes a verdict on a block. Stamps are only withheld.
Peers are told the time without the jump, so a server that believes the jump does not vote to finalise a block that a quorum would wait out.

**Cost.** No format changed. A jump that is right, as after all virtual machines were frozen with their clocks, now stops reads and the signing of writes for a tenth of its size, or until 2f servers restart.
`troth verify --max-age` no longer works offline. A step of up to 60 s is followed, and its correction still stops the chain for that long.

**Wrong guess.** Stamping the time without the jump would keep reads going. But if the jump is right, a header from before the suspension would then look new.

**Tests.** `simulation/clocks: writes_resume_after_all_clocks_were_a_year_fast`, `a_jump_stays_out` and `a_jump_that_is_right`; `samples: a_jump_is_believed_only`;
and with real servers and the operators' steps, `troth: clocks::after_all_clocks_were_a_year_fast`. In the scenario `fast-clocks`, all machines were current 0.7 s after the correction, with no operator.

**Review.** An independent review found that the fix took a suspended machine for a jump, since `Instant` stands still in a suspension. A trial network on a laptop that slept for a day would have answered no read for over two hours.
A server's monotonic clock is now `CLOCK_BOOTTIME` on Linux, so a suspension looks like any pause. `troth: clocks::reads_and_writes_resume_after_all_machines_were_suspended` fails without that. It fakes the clocks, and no machine was really suspended.
The rest was read. Liars alone can neither make a server doubt its clock nor believe a jump, and a stall moves both clocks alike. The test that moved is unchanged.

## Two more ways for a wrong jump to get in

That review named both, and the simulation reproduced them: the chain ended up a day ahead.

- **The clocks were over 2 s behind the newest block.** Any jump was then believed, although the block shows only how slow they were. Now clocks that were 30 s slow let in nothing beyond the usual step.
  The chain's time is the newest block's date plus the time since, so the correction of clocks that were slow for hours is still believed at once. Test: `a_jump_stays_out_of_the_chain_although_the_clocks_were_behind`.
- **f liars sided with one restarted server,** which believes any clock. It took f + 1 peers, and now takes 2f, so twelve servers bear two restarts beside three liars. Test: `three_liars_of_12_and_two_restarted`.
  The cost is that operators who confirm a right jump restart 6 servers of 12, and not 4.

**What is left.** Among four servers 2f is f + 1. There, one liar and one restart look to the others exactly like the two restarts that confirm a right jump, which `a_jump_that_is_right` demands.
So no rule passes both, and `a_liar_of_4_and_a_restarted_server` is an expected failure. A wrong jump makes no answer wrong, but the chain then needs `clock_ahead_s`.

**Review.** An independent tester read both rules, and ran the scenarios `clocks` and `fast-clocks`, which held. The other honest servers are at least 2f, so liars cannot keep one server from believing the correction of its own clock.
By the first rule, clocks that were a day slow can still jump to a day ahead. That was read and not run, and it makes no answer wrong.

**A second look at four servers.** A rule that asked for all three peers, or that discounted a peer which has just restarted, would keep that jump out. But take one server that was frozen for an hour, one that has restarted, and a liar that denies the jump.
The frozen server sees just what it sees in the test, and the chain needs its vote, so it would stop for 6 minutes although no clock was ever wrong. That is worse than a fault which needs every honest clock to jump, so the rule stays.
