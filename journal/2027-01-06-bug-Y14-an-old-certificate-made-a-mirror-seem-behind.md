# Y14: a certificate of a first history made a mirror of the second seem behind

**How it showed.** An independent tester of [Y11's fix](2027-01-06-bug-Y11-a-mirror-did-not-know-that-it-was-behind.md) ran a network with its dates a day ahead, and then started it again from earlier backups.
One of a new mirror's upstreams replayed a reply of the first history. The mirror was level with the servers, but from then on reported a day of lag and `ready: false`, and sent each client on at first. Its answers stayed right.

**Cause.** The mirror keeps the latest date of any genuine certificate, and Y11's fix took one of any height.

**The fix.** A certificate counts only if it is of a height that the mirror has not reached. Within one history no other can show a lag.

**Test.** `troth: forks::a_certificate_of_the_first_history_does_not_make_a_mirror_seem_behind` fails without the fix.

**Cost.** None.

**What is left.** Until the second history has passed the height of the first, an upstream that has kept the first can still do this. It could then also stop the mirror at the fork, by sending it a block of the first history.
