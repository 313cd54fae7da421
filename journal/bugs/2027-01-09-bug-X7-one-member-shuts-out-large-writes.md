# X7: one member shuts out another's large writes

**Found by** an independent test of hostile members.

**How it showed.** On validators of 1,120 MB, a write of 520 KB expired while another member kept its lanes full.

**Cause.** `Queue::has_space` wants twice the transaction free, and two lanes leave a third of a mempool of under 3 MB.

**Not fixed.** There was no time to try. An empty lane could always take one transaction.

**Test.** None yet.
