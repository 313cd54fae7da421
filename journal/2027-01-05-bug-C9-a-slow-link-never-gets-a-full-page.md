# C9 and L4: a slow link never got a full page

**How it showed.** Among 12 honest servers, an answer of 12,000 rows timed out at 256 kbit/s. A total that reads 40,000 rows timed out on a shared link of 2 Mbit/s,
although one server alone gave it in 9 s.

**The cause.** A page that took over 10 s was too old, a call was cut off after 15 s however well it was arriving, and a client could not ask for smaller pages.
The reply to a total is expected to be short, so it was hedged while it arrived, and the copies filled the link.

**The fix.** A request may end with a byte that halves the server's budget for a page up to eight times. A reply that would take over 4 s is cut off, which its promised length shows after 1.5 s.
The answer then goes on in pages of 32 to 64 KiB, one at a time, and a reply that keeps arriving is not hedged. Pages double again while they take under a second.
With the real binary, 12 servers and a shaped link of 256 kbit/s, 60,000 rows came in 113 s, and the link was full throughout.

This does not reopen C4. No call lives longer than before. Only a page that is cut off makes pages smaller, and one quick page from an honest server makes them large again.
What an answer has learnt of the link ends with it, so a liar cannot spoil later ones.

**The tests.** `spoilers: an_export_finishes_on_a_slow_link`, `a_long_total_finishes_on_a_slow_link` and `long_answers_finish_on_a_shared_link_of_256_kilobits`; `troth: slow_link`.

**The cost.**
- The protocol has changed. Ordinary requests are as before, but an older server refuses one that asks for smaller pages.
- Each long answer on a slow link loses its first 1.5 s, or 4 s if a cache hides the length. A single page of 4 to 10 s used to be accepted, and now comes in parts.
- Small pages have more ends, and need second opinions sooner. At 256 kbit/s, a sort took 94 s among 12 servers and 73 s from one, and a join 209 s and 144 s.
- Servers do not share the proofs of small pages. Pages stay small if a round trip takes over a second.

**Review.** An independent review read how servers, mirrors and caches treat the new byte. It is part of a cached URL, small pages bypass the shared proofs, and nothing was found there.
It then ran some twenty shapes of query at 256 kbit/s in the simulation, and found that sorts which no index serves did not finish among honest servers. There were three causes.
- A sort's second round must pass over the rows of the first, and those earned no time. `SELECT * FROM entries ORDER BY at` timed out after 100 s. Now a page that is cut along an index
  earns for all rows past the last cursor in that order. A liar that alone is in reach can therefore earn time for a row once per index, and not only once.
- One honest page that got nowhere took over a turn, so its server lost the lead, and its attempt was dropped for memory. The next server did the same, for ever.
  For small pages the turn is now 4.5 s, so a liar can also waste that much.
- A large page was cut off, another server's quick first page made pages grow again, and the same page was cut off a second time, with the same result.
  Now that server is asked for a small page until one has come. Such a call is not cut off, so a liar can hold it for half of the timeout.

Among 12 servers these sorts now take 183 and 294 s, and from one 148 and 235 s. The test is `sorts_of_several_rounds_finish_on_a_slow_link`.
An overload was only reasoned about: a page that is cut off adds one call, and small pages are asked for one at a time.

**Still open.** If three liars fill a slow link with endless replies to requests for small pages, and only one honest server is in reach, a long answer can time out.
Such replies are not cut off, because hostile keys or long rows can make an honest one as large. `three_liars_that_fill_a_slow_link` shows it, as an expected failure.

**A wrong guess.** Cutting off only replies of over 96 KiB leaves a total of 90 KB to be fetched from all 12 servers at once, which takes 34 s (computed). The limit is 16 KiB.
