---
state: partly fixed
---

# O12: admitting a newcomer whose folder had been moved halted the chain

**Found by** an independent test of the operator's tools.

**How it showed.** A newcomer's folder got a `chown -R` or an `mv`, or its state from `backup restore`, before its first start. It announced that it was ready, the `ENACT` committed, and no write did after that.

**Cause.** Such a folder has no vote record, or one in doubt, so it waited for 2f + 1 voting peers. A committee that needs its newcomers has fewer.

**Fix.** A candidate that has caught up knows that its key has cast no vote, and starts a clean record. That alone was the first idea, and is unsafe: the original and a copy would both have clean records, and both vote.
So it also draws a takeover, and commits it with its announcement. The existing comparison at the start of an epoch then lets only the folder with that number vote at once.
The number is random, because two copies that wait for the same proposal would otherwise choose the same. The rules and the stored formats are as they were.

**Tests.** Those in `candidates.rs`: a move, a restore, `every_start_is_a_restore`, and a copy whose original must then wait.

**Cost.** Two copies that run at once draw the same number once in 65,536 times, and then count as one faulty validator.
A folder that is replaced after its announcement joins in doubt if the `ENACT` comes before its next announcement, which takes up to 10 s after it has caught up.
So does a candidate that keeps running while a copy of it is tried out, unless it is restarted. If it drew again by itself, two copies would outbid each other for ever.

**Review.** An independent review found that `disk vouch` on a candidate skipped the comparison with the row, so that the original could vote too. Drawing a takeover now uses up the word, which `a_candidates_takeover_uses_up_an_operators_word` tests.

**What is left.** A folder that is replaced after its announcement cannot know that the original is gone, so to vote at once could be a second vote.
`a_newcomer_whose_folder_is_replaced_just_before_its_admission_votes_at_once` is expected to fail.
