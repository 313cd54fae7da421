---
state: open
---

# UK2: a clone brings a dropped member back

**Found by** an independent test of the operator's tools.

**How it showed.** After `DROP MEMBER 1`, a clone had that member again, which could vote and change its rows. A list of parties without it was refused.

**Cause.** A clone leaves out the history of `troth_members`, and a founding numbers its members without gaps.

**Fix.** None yet. A founding must allow gaps, and `cluster join` must still rebuild the first state of an older clone. Until then, enact `DROP MEMBER` in the clone.

**Tests.** `a_dropped_member_stays_out_of_a_clone` in `crates/troth/tests/troth/clones.rs` is expected to fail.

**Cost.** None.
