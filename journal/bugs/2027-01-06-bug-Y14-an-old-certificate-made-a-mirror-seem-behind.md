---
state: fixed
---

# Y14: a certificate of a first history made a mirror of the second seem behind

**How it showed.** An independent tester of [Y11's fix](2027-01-06-bug-Y11-a-mirror-did-not-know-that-it-was-behind.md) ran a network with its dates a day ahead, and then started it again from earlier backups.
One of a new mirror's upstreams replayed a reply of the first history. The mirror was level with the servers, but from then on reported a day of lag and `ready: false`, and sent each client on at first. Its answers stayed right.

**Cause.** The mirror keeps the latest date of any genuine certificate, and Y11's fix took one of any height.

**The first fix** counted a certificate only if it was of a height that the mirror had not reached. So until the second history had passed the height of the first, an upstream that had kept the first could still do this.

**The fix.** The mirror asks each upstream to prove the header at the mirror's own height. The certificate of the reply counts only if that header is the mirror's own, so only if it continues the mirror's history.
The certificate that comes with a run of blocks was always tied to that history in this way.

**Tests.** In `troth: forks`, `a_certificate_of_the_first_history_does_not_make_a_mirror_seem_behind` fails without either fix, and `nor_does_one_of_a_height_that_the_second_history_has_not_reached` fails with only the first.
The liar of the older test now recognises the mirror's question by its path, since the question's body now changes with the height.

**Cost.** The mirror checks the proof of one header in each of its f + 1 replies in 5 s. It had received such a proof before, and ignored it.

**What is inherent in a second history.** A mirror that has not passed the last common block cannot tell which history was given up, and believes the certificates of both until it is restarted.
An upstream that has kept a longer first history can also stop a mirror, by sending it a block of that history. That is meant: the block proves a fork, and a mirror [stops at a fork](../../docs/restoring.md#starting-a-network-again-from-copies-of-folders) rather than choose a side.

**Review of the second fix.** An independent reviewer withheld a real mirror's blocks for 20 s, and let its questions through. Its lag still rose with the time, to 16 s, and fell to 0 afterwards. No liar was tried.
By reading, the older test is as strict as before: its liar sends the same reply to the same question, and its assertions are unchanged. That reply proves the header of another height than the one now asked for, so it is the newer test that covers the comparison of the headers.
