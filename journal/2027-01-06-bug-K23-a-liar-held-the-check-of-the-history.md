# K23: a liar held the check of the history for ever

**How it showed.** [An independent review](2027-01-06-a-fresh-review-of-the-fixes.md) had one of five servers stop voting, and replay an old reply to a server that had lost its log. The chain stayed halted in four runs of four.

**The cause.** The fix of K17 asks peers for the header at the height of the state that is to be replaced. While the chain stands still, a reply of any age is taken, and an old one truly says that there is no such block yet.
The server asked again every second, but its client stayed with the peer that had answered.

**The fix.** After such an answer the server asks each peer in turn. It costs a second for each liar, and a call's turn for each peer that is silent.

**The test.** `troth: standstill::a_liar_that_says_that_there_is_no_such_block_yet` makes the first peer that is asked the liar, and fails without the fix. The review's case recovered in two runs, of which one drew the liar.
