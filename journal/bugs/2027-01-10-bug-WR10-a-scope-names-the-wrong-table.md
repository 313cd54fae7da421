---
state: fixed
---

# WR10: `troth_key_scopes` names the wrong table after a rename

**Found by** an independent test of writes.

**How it showed.** It listed `DELETE ON drafts` for a key that could delete only from `final`.

**Cause.** `scope::add` stores the names as text.

**Fix.** Under rules 5, a block that renames or drops a table writes again each scope whose text has changed.

**Test.** `a_scope_lists_its_table_by_the_name_that_it_has_now`, in `crates/testkit/tests/governance/kept_meaning.rs`.

**Cost.** It needs a vote. No transaction pays for that work, so it looks at only 20,000 keys with privileges.

**Other options.** Spelling the column in the client would need no vote, but the binder would have to treat one stored column as computed, in `*`, in conditions and in subscriptions.
