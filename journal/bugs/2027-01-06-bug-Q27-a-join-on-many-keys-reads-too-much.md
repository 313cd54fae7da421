---
state: open
---

# Q27: a join on many keys aborts for a row that it never read

**How it showed.** An independent tester of the clients joined on two columns at the keys (1, 1) to (33, 33), while another client changed the row at (1, 2). The commit aborted. With 32 keys it committed. Nothing is lost or wrong.

**The cause.** The keys travel in the transaction, so `answer/footprint.rs` bounds them. Beyond 32 keys of several columns it lists each column's values apart, which covers every combination of them.
Beyond 64 KiB of keys the table counts as read at every key. The second was found by reading, and has no test.

**Not fixed, and not tried.** Grouping the keys by their first column would be exact for more joins. That adds code to the browser's download, of whose limit 0.6 KB is left, and some bound must stay in any case.
The documents had promised more, and now state both bounds. It is listed with [Q20](2027-01-06-bug-Q20-a-transaction-aborts-for-a-row-that-it-ruled-out.md).

**The tests.** `a_row_between_33_keys` is expected to fail, and `a_row_between_32_keys` passes.

**Later,** [keys were grouped](2027-01-09-bug-W4-a-write-aborted-without-a-conflict.md#the-second-fix-also-for-joins), which fixed this in part. The case of 33 keys now passes, and that of 64 is expected to fail.
