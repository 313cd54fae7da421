# CC9: one proposal takes 98 MB of a quota

**Found by** an independent test of the operator's tools.

**How it showed.** A staff key with 1% of a quota of 90 MB proposed 32 servers, and shut its member out for days. The guide bounds a transaction by 40 MB.

**Cause.** Each key prepays 3 MB, which the limit on work does not bound.

**Not fixed.** There was no time to try. Rejecting a prepayment that exceeds the room left takes new rules.

**Test.** `one_proposal_takes_no_more_of_a_quota_than_the_guide_allows_a_transaction`, which is expected to fail.
