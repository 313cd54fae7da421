---
state: fixed
---

# K2 and T6: a strict read missed confirmed writes

**How it showed.** All clocks were 12 s fast for a few seconds, and were then put right. A liar had a strict client's nonce stamped, and handed
over an old reply from the fast spell just before its date. The answer was `verified`, and lacked a confirmed row (K2). An independent review also
saw that the argument for strict reads allowed honest clocks 500 ms, where the guarantees allow a second (T6).

**Cause.** A strict client takes any header that is dated over a second after the latest stamp. Only an assumption about clocks tied the stamps to the
dates of certified headers.

**Fix.** The bound no longer rests on clocks.

1. A validator never stamps a time that is over a second before the newest final block that it knows. If its clock falls short by up to 500 ms, it moves the
   stamp up, since a late stamp is safe. Beyond that it gives none.
2. A strict reading has 2f + 1 stamps, which may be 2 s apart. The client counts them itself. A mirror asks for one with `/v1/time?strict`, and checks it.
3. After a start, a validator stamps nothing until it has executed a block of a view after those that it sits out. It also starts from the date of the newest block in its log.

## Why it is sound
Let H be a header that was certified before the client drew its nonce. H has n - f signers, and the reading has 2f + 1. They share at least f + 1 servers for
every n, so they share an honest one, S. S stamped after the nonce was drawn, and so after it signed H. If S knew H's date then, rule 1 puts the bound at or after that date.
The accepted header is dated later, and dates rise with height, so it is above H. Mirrors sign nothing, and only lengthen the path from the nonce to the root.

S knew the date in each case:

- **It has run since it signed.** The executor notes a block's date before its header is signed.
- **It restarted on a whole disk.** The block was synced to its log before it was executed, and the log's newest date is read at the start.
- **It restarted on an old or empty disk.** A quorum voted to finalise H's block. Those whom S asks at its start include an honest one of them, who shows a certificate of that view or a later one.
  S sits out at least all earlier views, so the first block that lets it stamp is H's or a later one. This is the argument by which S may vote again, and it has the same
  limit: until it has rejoined, a server that lost its disk counts among the f.

## Why it finishes
The n - f honest servers are at least 2f + 1, and a strict round asks all peers at once. Their clocks are within a second, which leaves another for the way to them.
No block is over 1.5 s ahead of an honest clock, since an honest voter accepted it, so rule 1 refuses no stamp. A liar's stamp can add at most 2 s to the wait.

**Tests.** `simulation/strict` has the story above, servers that are behind (among 4, 5, 7 and 12), the three kinds of disk, and clocks a second apart with f dead or lying.
`current/clocks: a_strict_read_takes_no_reading` checks the client's count, and `no_stamp_is_over_a_second` the case of T6.

**Cost.** A strict reply has f more stamps, which is 228 bytes among 12 servers, and waits for the seventh-quickest server instead of the fourth. A server with a fast
clock still votes, but now counts among the f for strict reads. A restarted server stamps a few rounds later, and not at all while the chain stands still.

**Wrong guess.** Rule 1 alone is not enough: the one honest server among f + 1 may simply have missed the last write.

**Review.** An independent review read the argument against the code for restarts, state syncs and restores, and found no gap. A disk that is falsely vouched for is an unannounced rollback, and counts as lying.
A real mirror whose only upstream dropped `?strict` refused strict reads, and answered them once it also had an honest upstream. The scenario `strict-after-clocks` held.
Reads that are not strict could still be too old after clocks were set back, which is now [K9](2027-01-06-bug-K9-clocks-that-were-set-back-made-old-headers-look-new.md).
