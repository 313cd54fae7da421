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
