---
state: fixed
---

# Q22: the proxy reported a conflict as a failed ASSERT

**How it showed.** An independent tester of the clients ran a true `ASSERT` and an `UPDATE`, while another connection inserted a matching row. The commit failed with P0004 and not 40001, so a program would not have tried again.

**The cause.** The proxy guards each count that it reports, and a receipt does not say which guard failed. So it blamed the `ASSERT` if the transaction had ever had one.

**The fix.** A receipt does hold both sides of the comparison. The proxy now adds a constant of 63 bits to both sides of its own guards, and knows them by that.

**The test.** `undone` in `with_psycopg.py` gets 40001 beside a true `ASSERT`, and P0004 for a false one.

**The cost.** Each guard takes 11 more bytes, and the receipt of such a rejection shows two large numbers in place of the counts.

**Review.** An independent tester saw the test fail on a build from before the fix, with P0004 in place of 40001.

**A second review.** Another tester ran ten transactions with true, false and rolled-back `ASSERT`s before and after an `UPDATE`, with and without a changed count. Each got the code of the first guard that failed, or committed if none did.
