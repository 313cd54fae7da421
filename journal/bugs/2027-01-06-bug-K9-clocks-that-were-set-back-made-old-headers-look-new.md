---
state: partly fixed
---

# K9: clocks that were all set back made old headers look new

**How it showed.** All servers' clocks went back by 30 s, and the chain waited for the date of its newest block. When they stamped again, the header before the last write looked new.
So a liar could have given a client that is not strict an answer that lacked a write of 29 s before. The fix of K2 had only added this to the assumptions.

**Cause.** A header's age is a stamp's time less its date, and the wait counted towards neither.

**First fix.** A server ages the date of each final block by its monotonic clock, for up to 11 s, and never stamps over a second before the result. After a start it does the same with the newest block in its log.
So once a write is 11 s old, every honest server that executed it then makes all earlier headers look over 10 s old, which is the usual `--max-age`. A late stamp is always safe.

**Cost.** For the first seconds after such a wait, new headers look up to 10 s old. No format changed.

**Test.** `simulation/clocks: clocks_that_are_all_set_back_make`, with and without a quick restart.

**Review.** An independent review read the fix for restarts, replays, blocks that a liar dates ahead, and small corrections, and found no fault.
While no clock goes back, an aged date keeps the lead that its block had when it was noted, so the fix makes no stamp later than that block already could.

## The second fix: a stamp says what it covers

Three cases were left: a limit of over 10 s, clocks that go back during an outage of all servers, and an honest stamper that missed a whole spell of fast clocks.

1. **Each server keeps a count** (`clock_check/counts.rs`): the greatest of its blocks' dates, each aged by its monotonic clock, without limit. The count begins again, *from* its newest block,
   at every start, and whenever it is over 1.5 s ahead of the wall clock. A server that knows that it was restored has none until it votes.
2. **It tells its peers** in its replies to the clock probes that they already send every second.
3. **A stamp needs 2f + 1 counts** that are at most 2.5 s ahead of its time. It carries the latest of their *from* dates, and, if they are over 2 s old, the date *until* which they are good.
4. **A client** takes a header before *from* to be of unknown age, and one after *until* to be as old as that date. It makes no more calls than before.

**Why it is sound.** Let a client be shown header H, which lacks a write in the later block W. One stamp is honest, and its 2f + 1 counts include one of an honest signer of W, as in [K2](2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md).
If that count was asked for before the signer executed W, the write is newer than *until*, or than 2 s. Otherwise, if W is not after the count's *from*, H is before it, and is refused.
Otherwise the count is at least W's date plus the write's age, so the stamp makes H look that old, less 2.5 s at most. No step assumes anything of a wall clock.

**Why reads finish.** A server takes the best 2f + 1 counts, so while at most f servers are faulty or have restarted, they narrow nothing. The server that gathers a reading drops a stamp that covers less than its own would,
unless it covers the last 10 s and the newest header. So a liar cannot make a client with the usual limit refuse a header, though it can make one look 1.5 s older.

**Cost.**

- Each stamp has 16 more bytes, which is 64 in a reply among 12 servers.
- After more than n - 2f - 1 servers have restarted, even one after another, headers from before that are of unknown age. A server or mirror that is still that far behind gives no answer, whatever the limit,
  and `troth verify --max-age` refuses an answer that was saved before it. One liar's stamp can do the same to any header that is over 10 s old and not the newest.
- A server stamps only once it has heard 2f others since its start.

**Tests.** The three expected failures in `simulation/clocks` now pass. They measured a header's age as a stamp's time less its date, which was the client's rule, and now use its new rule.
`nor_does_such_a_server_once_it_is_back` has the stamper rejoin, and `liars_whose_stamps_cover_nothing` checks that reads finish. `current/clocks: a_header_is_as_old_as_any_stamp` runs the real client.

**What was left.** Three cases, which [the third fix](#the-third-fix-held-readings-and-saved-answers) takes up.

**Wrong guesses.**

- This entry said that no fix exists for a step during an outage of all servers, since that looks just like a quick restart. It does, but that only shows that both must be treated alike. Distrusting every earlier header after either is safe, and costs no wait.
- It also said that only 2f + 1 stamps on every read could cover a stamper that missed the spell. The servers can hear 2f + 1 among themselves, once a second.
- Dating blocks by the monotonic clock after a step would need no new field. But each faulty leader could then move the network's time half a second further ahead, for good.

**Review.** An independent tester checked the argument, and ran the scenarios `clocks`, `fast-clocks` and `strict-after-clocks`, which held. It found two faults, and fixed them.

- **One lying upstream stopped every read through a mirror.** Only validators dropped a stamp that covers too little. A mirror passed it on and kept asking that upstream first.
  It now asks others unless a reading covers its newest header, and passes a narrower one on only if none comes within 1.5 s. Test: `troth: mirrors::a_mirror_leaves_an_upstream_whose_stamps`.
- **A restored server told its peers a count before it knew that it was restored.** That count lacked headers that it had signed, and peers keep the last one. In the simulation, an answer that lacked a write of 22 s ago looked 4 s old.
  A server now tells its count only once it has heard its peers. Test: `nor_do_they_with_a_folder_that_was_left_behind`.

`troth: clocks::after_all_clocks_were_a_year_fast` ended by dating an answer from before a restart of all servers, which since this fix passed only if no block had followed that answer.
That assertion is now the expected failure `an_answer_that_was_saved_before_all_servers_restarted`, and the test dates a later answer in its place.
That a liar can hide the age of a saved answer is now an expected failure, `a_liars_stamp_does_not_hide_the_age`.
The changed tests are as strict as before. Dates rise strictly, so `assert_no_time_is_lost` judges the latest header that can lack the write, and under full coverage its new inequality is the old one.
`a_liar_and_a_server_that_missed` would pass if no reading came, as it would have before. A reading does come, and makes the header look 28 s old.

**A server was ready before it could stamp.** Counts come only after a start, so a new cluster that had said `ready` refused its first queries, and `one_honest_server_is_enough_among_liars_of_any_one_kind` failed in 8 of 24 runs.
A validator is now ready only while it would stamp the time.

## The third fix: held readings and saved answers

**With `--cached`, an answer could be older than `--max-age`.** The client held a reading for 5 minutes. If a quorum's clocks ran ahead after it and were put right, a header of that spell looked new when its date came.
Such a header has the same bytes as a sound one, so a reading says nothing of writes after its nonce. The client now counts an answer as no newer than the reading that dates it, and sends a nonce once that is older than `--max-age`, or half of `--max-answer-age`.
A write from before the nonce is covered by the argument above, and a later one is younger than the reading. So no clock of a server matters.
The cost is one POST in every `--max-age` for each client, and warrants that state a greater age. `a_reading_lasts_five_minutes` demands no nonce for the very bytes that the bug's test must refuse, so it is now an expected failure.
`a_reading_lasts_for_the_limit_on_age` has the same cases for what now holds. The tests of the fix are `a_phone_that_uses_caches_notices_clocks_that_were_fast` and `an_answer_from_a_cache_is_no_newer`.

**One liar could hide the age of a saved answer,** in two ways.

- Its stamp could cover only the last 10 s. A server now keeps a stamp that covers less than its own in reserve, until it has 2f + 1 stamps or 500 ms have passed, and then uses the widest first.
  Of 2f + 1 stamps f + 1 are honest, so the reading covers as much as an honest one does. Refusing such stamps would let a liar stop all reads, by telling its count to the gatherer alone.
  A reading that meets such a stamp may take one more round trip between servers. Test: `a_liars_stamp_does_not_hide_the_age`.
- It could be the server that `troth verify` asked. That command now asks all servers, accepts on any reading that shows the answer young enough, and refuses once f + 1 have not. Test: `a_server_that_narrows_its_own_stamp`.

**Restarts of one server after another lost all earlier headers.** A server that has started now takes over the counts of 2f + 1 peers, which it asked for after its own count began.
Let W be a block that it signed before. If W's header was certified before the count began, one of those peers is an honest signer, whose count covers W by induction.
If it was certified later, the date of the newest block at the start, plus the time since, covers it. The new count is the greatest of all these, from the latest of the peers' dates.
None is taken that is over a second ahead of the clock, so liars cannot push a count to where it breaks, and clocks that went back still end it.
Tests: `restarts_of_one_server_after_another`, and `counts: a_count_is_taken_over_only`. No format changed.

**What cannot be fixed.** Let all servers stop after an answer is saved and a later write is confirmed, and start again. In one world that takes a second. In the other it takes a day, and all wall clocks go back by a day meanwhile.
A monotonic clock does not outlast its machine's restart, so every party sees the same bytes and times in both. The answer is a day old in the second, so it must be refused in the first too, unless some wall clock is trusted.
The same holds whenever fewer than 2f + 1 servers vouch for the time since, because the others may be the only honest signers of that write. Among four servers, one restart and one liar can cause that.
`an_answer_that_was_saved_before_all_servers_restarted` stays an expected failure. Saving the answer again cures it.

**Wrong guess.** This entry said that `--cached` could not be fixed, since only a new nonce tells the two headers apart. That is so, but the client need not tell them apart while the reading itself is younger than its limit.

**Review of the third fix.** An independent tester read the three arguments, and verified a saved answer after each of 12 restarts in turn, among four servers and from a machine whose clock was a day slow.
With right clocks the age was right every time. With all clocks set back by 400 ms at each restart, it was at most 1 s too small, and unknown from the fourth. With each server restarted 8 s slow, it was right or unknown.
The rule for `--cached` was only read. So was this: a liar whose count is just under a second ahead may make the count of a restarted server too far ahead for others to take over. That would refuse an answer, and never make one look new.
