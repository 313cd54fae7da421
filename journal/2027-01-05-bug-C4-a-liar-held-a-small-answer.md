# C4: a liar held a small answer, and handed it over late

**How it showed.** One liar among 12 sent slow pages of true but unwanted rows. Eleven rows were accepted after 69 s, as of 69 s before.

**The cause.** Second opinions went by bytes alone, and none was asked before 2 MiB. A page that kept arriving was not hedged for half the timeout.
And if the liar's cursors could pass from server to server, no second opinion was ever asked.

**The fix.** Two rules now go by time.
- For each turn (1.5 s) that an answer has waited, one server that has not been tried is asked for a page.
- While a long reply is arriving, one such server is probed in each turn: it is asked the same, and cut off after that turn. A page has at most f probes that fail.

The answer now comes after 1.6 s. With three liars and one honest address it took at most 5.7 s, and was at most 4.3 s old.
A caller can also set `--max-answer-age` (`Limits::max_answer_age`, `maxAnswerAgeMs`), which fails an answer that would be older when it ends.

**The tests.** `spoilers: liars_cannot_hold_a_small_answer`, `a_caller_can_bound_the_age` and `calls_to_other_servers_do_not_choke`.

**The cost.** An answer that takes over 1.5 s makes further calls, until each server has been tried. On a shared link of 2 Mbit/s, an export of 8.7 s
now takes 12 s, and an unindexed sort of 8.7 s takes 20 s. Probes can add 2.3 s to a page, so a link that carried a page just within `--max-age` may no longer do so (computed).
A probe that was cut off is listed among the answer's failures.

**Still open.** With only liars in reach and no bound from the caller, the answer can still be held. No client can tell that from a long total on a slow link, which must finish.
`a_liar_that_alone_is_in_reach` shows it, as an expected failure. An answer of several honest pages is protected only by the rule on bytes, and by the caller's bound.

**Wrong guesses.** Asking one more server for each 3 s, all at once, misses cursors that pass between servers, and would fill a slow link.
Cutting a probe off after 64 KiB would leave answers between that and a whole page unprotected.
