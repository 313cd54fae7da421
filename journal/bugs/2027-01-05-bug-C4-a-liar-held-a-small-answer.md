---
state: partly fixed
---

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

**The cost.** An answer that takes over 1.5 s makes further calls, until each server has been tried. On a shared link of 2 Mbit/s, an export or an unindexed sort of 8.7 s
now takes 9.4 s. A probe that was cut off is listed among the answer's failures.

**Review.** An independent review tried up to 11 liars on seven shapes of query, and honest servers on slow links. It found two faults.
- The fix choked slow links: at 2 Mbit/s a sort took 20 s, not 8.7. Now a probe is cut off as soon as its promised length shows that it cannot win, pages that take over a turn do not overlap,
  and once f + 1 servers have sent pages, further ones are tried only every fourth turn. With 11 lying mirrors among 12 addresses, a small answer can therefore take 28 s.
  The test is `what_one_server_can_answer_on_a_slow_link_twelve_can_too`.
- A liar that led an answer of many pages kept the lead however slowly it sent true pages. One liar among 12 made a sort of 2 s take 55 s. Now a server loses the lead once it has been
  four times slower than another for over a turn, and that sort takes 5.8 s. The test is `liars_cannot_spin_out_an_answer_of_many_pages`.
  With three liars and one honest address, answers of 2 s still took up to 20 s, because the bound on bytes needs an eighth of the pages from a second server.
  Dropping that would let a quick liar cost any number of bytes while a slow honest server waits.

A second review tried liars that promise 60 KB to 8 MB and never finish, on quick and slow links. They held a small answer for at most 3.3 s, with four calls.
What it found for long answers is in [C9](2027-01-05-bug-C9-a-slow-link-never-gets-a-full-page.md).

**What cannot be fixed.** With only liars in reach and no bound from the caller, an answer can still be held. Take two worlds. In one, the only server in reach is honest, the link is slow,
and a total has to read many rows. In the other, the server is a liar that sends the same true pages at the same times, although the link is quick, or although another of the table's indexes
would have answered in one page. Which index is best depends on rows that the client has not seen. So the client sees the same bytes at the same times in both, and promise 5 makes it accept the answer in the first.
Any limit on the time or the age, or a higher least speed, would refuse that honest answer too, and so only the caller can set one. The answer is never wrong, and its warrant gives its true age.
`a_liar_that_alone_is_in_reach` shows it, as an expected failure.

**Wrong guesses.** Asking one more server for each 3 s, all at once, misses cursors that pass between servers, and would fill a slow link.
Cutting a probe off after 64 KiB would leave answers between that and a whole page unprotected.
