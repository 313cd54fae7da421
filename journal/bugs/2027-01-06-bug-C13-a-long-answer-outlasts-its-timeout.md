---
state: limit
---

# C13: a long answer outlasts its timeout (cannot be fixed)

**How it showed.** An independent tester ran [the check of the promises](../2027-01-06-the-fourth-check-of-the-promises.md) as `crashes --load 5`. Of 226,871 calls, 7 outlasted their timeout of 30 s by over 5 s, which breaks the check of promise 11.

**The cause.** We read all seven in that run's record. Each was `SELECT count(*) FROM entries` as of a past height, through one server or mirror. Each ended in a verified answer, after 36 to 58 s and 24 to 44 MB.
So none hung: they came at 0.6 to 0.9 MB a second on crowded cores, and their pages earned time back. The checker allows that only for the queries that it expects to be long.

**What was promised.** The frozen promise is that a request which cannot finish "times out or is refused, and is never wrong". The 5 s are the checker's measure of a hang.
At 663fb55 the help of `--timeout` said "A long answer earns more by making progress", `guarantees.md` gave the rule, and `sql.md` said that a result "may be of any size".
So a user would expect these seven to go on. One sentence of `guarantees.md` did say that to finish is to be answered "within the client's timeout", and it now points to the rule.

**Why both cannot hold.** Let every server be honest, and let an answer need more bytes than the link carries in the timeout and 5 s. Promise 10 wants that answer, and the client cannot have it by then.
If it waits, it fails the check of promise 11. If it gives up, it breaks promise 10 and reopens [C9](2027-01-05-bug-C9-a-slow-link-never-gets-a-full-page.md). Smaller proofs would only move that size, since the rows themselves can be as large.
We keep the answer. A caller that prefers an error can cancel the call, or set `statement_timeout` in the proxy. For queries of the present there is also `--max-answer-age`.
That liars can imitate such an answer, if no honest server is in reach, is [C4](2027-01-05-bug-C4-a-liar-held-a-small-answer.md).

**The tests.** `spoilers: a_long_answer_both_finishes_and_ends_by_its_timeout` is expected to fail: an honest count takes 73 s at 256 kbit/s.
`a_long_answer_ends_within_one_timeout_of_its_last_page` shows what does hold. Earned time cannot be saved up, so when 1, 4 or 12 servers fall silent in the middle of an answer, it times out as any request does.

**The cost.** Neither the client nor the checker was changed, so `crashes --load 5` can break promise 11 again.

**Ways that we rejected.** A fixed deadline for totals alone, which hand over no row on the way, would fail the totals of C9. One for quick links alone would have made these seven time out, though nothing had failed them.

**Review.** An independent tester read the tests that changed with this entry. Each of C9's bounds is as tight as before or tighter, with the same seeds and assertions, and the other tests are new.
