---
state: open
---

# WR10: `troth_key_scopes` names the wrong table after a rename

**Found by** an independent test of writes.

**How it shows.** It listed `DELETE ON drafts` for a key that could delete only from `final`.

**Cause.** `scope::add` stores the names as text.

**A fix to try.** Spell them in the client from the encoded scope, or rewrite the rows under new rules.

**Test.** The expected failure `wr10_...` in `crates/troth/tests/open-bugs`.
