---
state: fixed
---

# WR5: a transaction wrote back an erased value that it had read `AS OF`

**Found by** an independent test of writes.

**How it showed.** `INSERT ... SELECT ... AS OF` committed after the `ERASE`, and the name was public again.

**Cause.** A query of the past reports no range, so validators did not look for erasures in its table.

**Fix.** The transaction carries a guard that the table has no erasure above the header that proved those rows.

**Test.** `a_value_that_was_read_in_the_past_is_not_written_back_after_its_erasure`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** One guard in a transaction that reads the past and writes.
