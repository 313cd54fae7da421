---
state: fixed
---

# CC9: one proposal takes 98 MB of a quota

**Found by** an independent test of the operator's tools.

**How it showed.** A staff key with 1% of a quota of 90 MB proposed 32 servers, and shut its member out for days. The guide bounds a transaction by 40 MB.

**Cause.** Each key prepays 3 MB, which the limit on work does not bound.

**The fix** is in rules 3. The candidates of one proposal share at most 18,000 announcements, which is 37 MB. Up to twelve get 1,500 each, as before. A later proposal never lowers what a candidate has left, or a rival could use one to do that.

**What was rejected.** Refusing a prepayment beyond the room that is left would still have let one transaction take 98 MB of a larger quota. A lower limit on servers would have refused a sound proposal.

**Tests.** `many_candidates_share_a_bounded_prepayment_and_lose_none_that_they_had`, and `one_proposal_takes_no_more_of_a_quota_than_the_guide_allows_a_transaction`.

**Cost.** Each of 32 candidates can wait for 11 days in place of 30, and must then be proposed again. A key's last transaction can still exceed its share by up to 40 MB, as the guide says. A network under rules 2 has the bug until it votes.
