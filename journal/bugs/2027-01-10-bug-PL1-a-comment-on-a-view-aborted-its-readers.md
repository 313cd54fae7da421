---
state: fixed
---

# PL1: a comment on a view aborted its readers

**Found by** an independent review of the check of a transaction's names, before its release.

**How it showed.** A transaction that had read the view `totals` aborted after `COMMENT ON VIEW totals`, or after an unrelated table was created with a column of that name.

**Cause.** The pattern for a view was only its name, which any proposal may spell.

**Fix.** A plain view loses its name only by a `DropView`, so its pattern begins with that tag. A materialized view can be dropped without its name being spelt, and keeps the wide pattern. So does a view that the signer's catalogue has lost, since that may have been of either kind.

**Test.** `a_change_that_leaves_the_names_alone_aborts_nothing` and `a_reader_of_a_view_aborts_whichever_kind_of_view_takes_the_name`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** One byte for each view that a transaction names.
