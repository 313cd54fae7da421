---
state: fixed
---

# Y2: a quick liar won every piece of a state sync or a repair

**How it showed.** One peer answered each request at once with a true but empty piece, and honest peers took 750 ms. After 90 s and 1,469 pieces no row had been fetched.

**Cause.** After a useless piece the fetcher drew its peers afresh, asked three of them within 600 ms, and took the first true reply. An empty piece is the quickest to make.
A repair also kept every cursor that it was given. Five long ones made a scan that honest peers refuse, and the repair fell back to a whole state sync.

**Fix.** Each useless piece doubles the head start of the peer that is asked first, up to 10 s, after which a reply's header is too old in any case. So an honest peer that is drawn first gets to finish.
A repair drops a page whose cursor no honest peer would make, or that does not advance.

**Tests.** `troth: sync_liars::a_quick_liar_cannot_win_every_piece_of_a_validators_state` and `..._of_a_mirrors_state`, `segment_repair::a_quick_liar_cannot_win_every_page_of_a_repair`
and `a_liars_long_cursors_do_not_spoil_a_repair`. All four fail without the fix.

**Cost.** Once a part has met such a liar, a silent peer can cost it 10 s in place of 200 ms. No format changed.

**Review.** An independent review repeated the tests on a busy machine. It read that a liar's pages still count against a repair's limit on rows.
So a liar may turn a repair of dozens of segments into a state sync.
