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

**A wrong guess.** Cutting off only replies of over 96 KiB leaves a total of 90 KB to be fetched from all 12 servers at once, which takes 34 s (computed). The limit is 16 KiB.
