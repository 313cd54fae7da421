---
state: fixed
---

# K23: a liar held the check of the history for ever

**How it showed.** [An independent review](../2027-01-06-a-fresh-review-of-the-fixes.md) had one of five servers stop voting, and replay an old reply to a server that had lost its log. The chain stayed halted in four runs of four.

**The cause.** The fix of K17 asks peers for the header at the height of the state that is to be replaced. While the chain stands still, a reply of any age is taken, and an old one truly says that there is no such block yet.
The server asked again every second, but its client stayed with the peer that had answered.

**The fix.** After such an answer the server asks each peer in turn. It costs a second for each liar, and a call's turn for each peer that is silent.

**The test.** `troth: standstill::a_liar_that_says_that_there_is_no_such_block_yet` makes the first peer that is asked the liar, and fails without the fix. The review's case recovered in two runs, of which one drew the liar.

**Review.** An independent tester found that the halt remained if the honest peers took longer than a call's turn of 1.5 s. The client then asked the liar as well, and took its quicker reply, whichever peer it had asked first.
With real servers whose replies took 2 or 3 s, the chain stayed halted in three runs of three. It went on at 0.4 and 1.2 s, and at 3 s without the lie. The same reply also spoilt the proof of each honest peer's offer, which halted a fourth run.

Both questions now go through `Phone::reached_header`, for which "no such block yet" is a server's failure, as it is for a query as of a later height. So the call to the slow peer runs on. That replaces the asking in turn.
`nor_does_such_a_liar_win_by_being_quicker` fails without it, and three of those runs, when repeated, recovered within a minute. An offer that nobody can prove now takes 6 s to reject, as long as a silent peer takes.

**Review.** A second independent tester repeated the case on five real servers, with the honest peers' replies delayed by 2.5 s. The liar was asked in both runs, and the chain went on in both.
