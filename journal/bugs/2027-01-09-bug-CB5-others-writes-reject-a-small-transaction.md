---
state: fixed
---

# CB5: others' writes have a small transaction rejected for too much work

**Found by** an independent test of the clients and the proxy.

**How it showed.** A transaction ran a query that no index serves, and others inserted 300,000 rows that did not match. Its insert of one row was rejected, which no retry loop repeats.

**Cause.** `conflict::check` charges for every row that was written since the read.

**The fix** is in rules 3. Execution counts the work of those checks that meet a later write. A transaction that runs out of work is aborted as `reads_too_old` if that took over a sixteenth of its limit. Every retry loop repeats an abort, and the proxy gives `40001`.

**A wrong first guess** was to abort only if the limit is reached inside the check. The check can also leave too little for the statements after it.
Aborting after any later write would have been wrong too, since a transaction that is too large by itself would then be repeated in vain on every busy table. A budget of its own for the check would have doubled the longest transaction.

**Tests.** `endings` has the abort beside two transactions that are too costly by themselves, under both versions of the rules. `writes_of_others_do_not_have_a_small_transaction_rejected_for_too_much_work` has the reported case.

**Cost.** A transaction that needs over fifteen sixteenths of the limit by itself can still be tipped over it, and is told to split. One that is too large by itself, and whose reads are also costly to check, is aborted and so tried again. A network under rules 2 has the bug until it votes.
