---
state: partly fixed
---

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

**The second fix: liars that fill the link.** With one honest server in reach, three liars could make a long answer time out by sending endless replies to requests for small pages.
Those are not cut off, because hostile keys or long rows can make an honest one as large. We tried three queries against seven kinds of liar, among 4 addresses and among 12 of which 8 were silent, with six seeds each.
Silent servers alone turned out to be enough. There were four causes.
- The honest server's page shared the link with three others. On a slow link, a call that overlaps others now asks for the smallest page, of 4 to 8 KiB. Probes do not, or they would beat honest pages that have nearly arrived.
- A call that was cut off, as a probe or as too slow, counted as that server's turn, and only two servers get a second. It is now called again after the others, or at once if it sent the last page and that had grown.
- The wait for servers that failed was charged to the answer, and a small page earns too little to pay for it. On a slow link, 9 s for each further server are now excused, and progress that is not otherwise needed earns those back.
- A liar kept the lead by sending a true page between any two failures. On a slow link, one failure now costs it the lead once its failures have taken 9 s and half as long as its pages.

With only the first change 155 of the 252 runs timed out, and with all four none did. Liars that send every second page can still make an answer take over five times as long as honest servers do: 201 s in place of 37.
The tests are `three_liars_that_fill_a_slow_link`, which was the expected failure, `nor_can_they_while_eight_further_servers_are_out_of_reach` and `nor_can_they_by_sending_true_pages_in_between`.
The cost is that such an answer can go on for 99 s longer among twelve servers before it times out. Each page still has only the timeout.
The model shares the link equally among replies. A liar that floods a phone's real link, whether or not it was asked, is beyond any client.

Our first versions reopened C4, and liars held a small answer for up to 43 s. We blamed the second call after a cut-off, and narrowed it twice. The cause was that a client avoids a server which sends a page of under 16 KiB,
so the honest server's smallest page put it behind the liars. A page that was asked to be so small is now exempt. The slow pages of C4's test then held no answer for over 10 s in 900 further runs.

**The review's script,** `slow-link.sh`, was run with 12 real servers just before the second fix. At 256 kbit/s the read took 113 s and the import 88 s, and at 1 Mbit/s the import took 27 s and the write of 400 KiB 4 s.
At 256 kbit/s that write was proven to have expired after 16 s, since it needs nearly all of its life to be sent. [L3](2027-01-05-bug-L3-an-import-races-its-own-uploads.md) has that limit, which a longer timeout lifts.

**A wrong guess.** Cutting off only replies of over 96 KiB leaves a total of 90 KB to be fetched from all 12 servers at once, which takes 34 s (computed). The limit is 16 KiB.

**Review.** An independent tester of the second fix ran the simulated export against 17 kinds of liar, with 20 to 150 seeds each. No answer was wrong, but liars that send the smallest true page within a second made it time out.

- Their quick pages made the client ask for full ones, so the honest server's next page was cut off. The last of the four changes then charged that server with all the time that the errand had spent on silent ones.
  It lost the lead for good, and the liars' pages used up the time. A page that is cut off now counts as one ordinary failure, and no time is charged for it.
  With six such kinds of liar among 12 addresses, 31 of 180 runs timed out before, and 3 after. The test is `nor_can_they_by_making_the_honest_servers_page_too_large`. This was not repeated on real servers.
- Two wrong guesses let a liar's failures add up from page to page. Counting its slow pages made far more runs fail, and counting its scant ones was defeated by a liar that slowed down later.
- The two new tests had a bound of 180 s in a draft, and none when they were committed. One of their runs takes 201 s. No document promises a time, but they could no longer notice a slower client, so they were given 240 s.
  A further review found that too loose. The simulation is deterministic, and apart from that one case the slowest runs take 82 to 132 s, so most could have doubled unnoticed. Each case now allows about a fifth over its own slowest run.
- The new clock of `slow_link.rs` is as strict as the old one on what the test is for. With the import's window taken out, the test fails within 8 s under either clock.
  With only the extra time for an upload taken out it passes under both, since the window keeps uploads short.

**Still open.** Those three runs timed out in their first 35 s. Until a page has been cut off, the client does not know that its link is slow. It asks for full pages, and the time that it spends on eight silent servers counts.
`nor_can_they_before_the_client_knows_that_its_link_is_slow` shows it, and is expected to fail.

**A third fix, which is not in the code.** We later ran six kinds of liar with tiny pages, on 100 seeds each, and 17 of the 600 runs timed out. One did so after 91 s, long after the link was known to be slow.
That showed a second cause. The server that at last sends a page is charged with the whole wait for it, so the honest one counts as stalling and loses the lead.
We tried two changes in `reading/allowance.rs`. One excuses the time spent on servers that fail on every link, up to two turns for each. The other holds only its own call against a page's sender, if another server has failed.
With only the first, 1 run timed out, and with only the second 14. With both none did, nor any of 600 on new seeds, and the other tests of `spoilers` passed, C4's among them.
An answer whose pages get nowhere could then go on for 33 s longer among twelve servers. The change came too late to be reviewed or run on real servers, so we left it out.

**A second review.** A page that is cut off no longer costs its server time, so another tester simulated liars that send every small page and stall every larger one. All 80 exports among 4 and 12 addresses were right, and the slowest took 167 s.

**The third fix failed its review, and stays out.** An independent review found that it lets a liar keep the lead, even on a quick link. The liar waits until the client has called another server too, and then refuses with 503.
It is called again at once, and sends a true page that is padded and advances by one row. The other server now counts as having failed, so only the liar's last, quick call is held against it, and it never counts as stalling.

- With 12 real servers, we counted 80,000 rows among three such liars, eight silent servers and one honest one that took 0.6 s. Without the fix all 16 runs were right, in 8 to 32 s and at most 47 calls.
  With it, two runs of four timed out after 70 and 74 s and about 160 calls, and the other two were stopped at 100 s. A larger batch is not counted, since it overloaded the machine and timed out with either client.
- In 1,056 simulated cases of liars that fail every second call, 7 timed out without the fix and 24 with it. In five of the new timeouts all nine other servers were honest and in reach.
  One liar among eleven honest servers made a total take 41 s and 82 calls, in place of 7 s and 16.
- We then held all of a sender's calls for a page against it, and not only its last. The tests of C9 passed, but 11 of those cases timed out, and 8 of them had finished without any fix. So that is no cure either.

In the other respects that were checked the fix was sound. Its two tests fail without it, the rest of `spoilers` passed, and the time that it excuses is bounded.

The review also showed that what is left of C9 is wider than its test, which is the only one for it.
- On real servers at 256 kbit/s, with eleven silent and no liar, the first page can time out. The honest server's full page is cut off, and the time runs out before it has sent a small one.
  That was 1 run of 3 without the fix, which does not touch a first page, and 7 of 12 with it on an overloaded machine.
  We tried to show it in the simulation, with the honest server at each of the twelve places, and on 100 seeds at one of them. Every answer came.
- The 7 simulated timeouts without the fix were on a quick link, with three liars, eight silent servers and pages reduced to 4,000 nodes. They were not traced, or repeated on real servers.
