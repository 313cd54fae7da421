---
state: fixed
---

# Q16: through the proxy, 800 updates of one row each were rejected

**How it showed.** In a table of 2,000 rows, `troth sql` committed a transaction of 2,000 such updates. Through the proxy 800 passed the limit on work.

**Cause.** The proxy puts a guard on the count before each update. Servers searched the trie for it, and a search first applies all the transaction's
waiting changes, which is charged. The update itself needs only a look-up.

**Fix.** A guard's count whose condition names a whole primary key is a look-up too.

**Test.** `proxy::the_counts_of_single_rows_do_not_use_up_the_limit_on_work`.
Through the proxy, 800 and 1,000 updates now commit. Each count still reads back all the earlier writes, so on a busy machine 2,000 had not reached
their commit after several minutes.

**Cost.** Such a guard is charged less work, so servers of the old and the new version could disagree on whether a transaction fits.

**Review.** An independent review found no unpaid work and no wrong count: the guard takes the same charged look-up as a `DELETE` with that condition, and the whole condition is then tested on the row.
But 2,000 updates still took minutes. A query now leaves out the earlier writes that demand another value of a column to which no statement assigns. With that, 2,000 updates commit in 3 s, and in 5 s at `SERIALIZABLE`.
The test is `proxy::a_transaction_updates_two_thousand_rows_one_by_one`.

**Review.** A second independent review found no wrong row or count in what is left out, but a wrong error. An `UPDATE` of the whole table was still run on rows whose earlier writes had been left out.
So after `DELETE ... WHERE id = 3` and `SET n = 100 / n`, a query for `id = 2` failed with a division by zero in the deleted row. Writes are now left out only if every `UPDATE` that computes a value demands a value of that column too.
The test is `proxy::a_write_is_read_back_after_the_writes_that_it_depends_on`. The cost is that after such an `UPDATE`, each query on that table reads back all of the transaction's writes to it, as it did at first.
