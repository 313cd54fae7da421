---
state: open
---

# G83: a new client can miss a column that was just added

**Found by** a test of the JavaScript package that failed by chance.

**How it showed.** `SELECT *` lacked a column whose enactment had been confirmed to another client.

**Cause.** Its server was a block behind. The answer is right for the height that it names, and within the limit on age.

**Fix.** None. Only a strict read can rule it out, and that needs 2f + 1 validators for every query. e4761b0c had made the test's phones strict. It now runs with ordinary ones too, once every server has the block.

**Test.** `a_new_client_sees_a_column_that_was_just_added_although_its_server_lags` holds a mirror back, and is expected to fail.

**Cost.** None.
