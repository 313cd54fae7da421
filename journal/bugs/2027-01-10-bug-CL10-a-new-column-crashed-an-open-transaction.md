---
state: fixed
---

# CL10: a new column crashed a client that had an open write to its table

**Found by** an independent test of the clients.

**How it showed.** A transaction wrote a row, the table gained a column, and the next write of that row panicked.

**Cause.** The check of a write took earlier rows at their old width.

**Fix.** Each row is widened as the check takes it in.

**Test.** `a_transaction_writes_its_own_row_again_after_the_table_has_gained_a_column`, in `crates/testkit/tests/governance/replanning.rs`.

**Cost.** None.
