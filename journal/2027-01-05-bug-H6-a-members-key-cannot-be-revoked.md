# H6: a member's stolen key can never be revoked (open)

**How it shows.** `REVOKE KEY` of a member's own key is rejected, whoever signs it. So its thief can change the member's rows and revoke its staff for good, and a hostile member cannot be put out.

**The cause.** Members' keys are fixed at the founding. Only staff keys can be granted and revoked.

**What was tried.** No fix was. Letting a key replace itself would not help, since the thief would be first. It takes a vote of the other members. Until then, keep a member's own key offline, and write with staff keys.

**The test.** `hostile_members: the_other_members_together_can_revoke_a_stolen_key` is an expected failure. A fix that adds a statement for the vote must use that in the test.
