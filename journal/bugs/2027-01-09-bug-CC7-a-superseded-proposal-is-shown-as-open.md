---
state: fixed
---

# CC7: a superseded proposal is shown as open

**Found by** an independent test of the operator's tools.

**How it showed.** Two proposals changed one member's quota, and the later was enacted. The earlier was listed as open and could be signed, but never enacted.

**Cause.** `Reader::entries` looks at the schema and the epoch, but not at `troth_members`.

**The fix.** `Precedents` has each lasting reason for which an `ENACT` is rejected: a new schema or epoch, a later quota, a dropped member, a number that has been taken, and a key that has been given a role. Such a proposal is `outdated`, `show` says why, and `sign` refuses it.

**Test.** `a_proposal_that_can_never_be_enacted_is_not_open` has six such proposals, and four like them that stay open.

**Cost.** One more query, and up to two for each 256 keys that proposals name.
