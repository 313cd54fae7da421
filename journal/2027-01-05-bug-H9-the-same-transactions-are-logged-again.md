# H9: a member has the same transactions logged again and again (open)

**How it shows.** Honest leaders logged 36 MB in 30 s, of 5 MB that one member had sent. That is a hundredth of the rate of H2, and matters once that is closed.

**The cause.** A leader estimates a transaction's work by its member's last ones. Cheap ones make it underrate costly ones, which then use up the member's share of the block.
Large transactions behind them are logged but not run, and go back to wait for another block.

**What was tried.** The prototype of a quota for H2 charged those bytes to the member, and is not in the code. A faulty leader could still log them, which only trimming the log bounds (K6).

**The test.** `simulation: known_issues::a_member_cannot_have_more_logged_than_twice_what_it_sends` is an expected failure.
