# The reference run after 0.2.0

## The question

Troth 0.2.0 [passed the reference run three times](2027-01-08-the-reference-run.md#the-released-code). Since then, admission, the client's retries, the serving threads, proving and execution have changed, and each change was measured on one machine only.

Does the new code still pass the reference run on separate machines, and with how much processor time to spare? Does a surge to twice the peak end by itself there?

One machine of 32 cores cannot answer this, since the twelve validators alone have 48. The smallest cluster that has answered it had 12 servers and 26 load machines, of 8 cores each.
Founding a network of 45M rows takes 13 GB of disk, so three small machines do that beforehand.
