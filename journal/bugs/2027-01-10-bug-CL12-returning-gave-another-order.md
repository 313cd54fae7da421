---
state: fixed
---

# CL12: a lone `INSERT` returned its rows in another order

**Found by** an independent test of the clients.

**How it showed.** Funds 1 to 8 came back as 8, 3, 1, 5, 6, 7, 2, 4, and an ORM gave its objects each other's rows.

**Cause.** After the commit, rows were recognised by their constant values alone.

**Fix.** The plan keeps the rows that its query gave, and they are recognised by those. The JavaScript SDK keeps them for its last 64 such transactions, so `returned` in another process still cannot know the order.

**Test.** `a_computed_insert_returns_its_rows_in_their_order`, in `crates/troth/tests/troth/outdated_plans.rs`.

**Cost.** A second copy of the inserted rows until they are returned.

**Wrong guesses.** Asking the query again as of the block before would need no memory, but gives another `now()`.
