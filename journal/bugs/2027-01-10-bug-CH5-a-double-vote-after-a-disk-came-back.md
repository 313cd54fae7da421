---
state: fixed
---

# CH5: a rolled-back validator voted twice after another's disk was put right (RS3)

**Found by** three storms, which were taken for mistakes, and then an independent test of the chain on real processes.

**How it showed.** While the chain waited, one of three rolled-back validators got its newest disk back. The witnesses ended the wait, and another voted to notarize a second block in one view.

**Cause.** M was taken only at a peer's first answer, or when its standing rose. The returned validator counted as a whole disk by what its old copy had said.

**Fix.** M is taken from every answer while the wait lasts. Once a release makes the answers enough, the validator asks again with a new nonce, and only fresh answers to that count.

**Tests.** `an_answer_from_a_disk_that_has_been_put_right_since_ends_no_wait` runs the storms 7300330, 7300704 and 7300836, which are unchanged.

**Why both.** In those storms the release comes before the returned validator has answered at all, so there is no later answer to take M from.

**Cost.** A release takes one round trip and one tick of 100 ms longer.

**An independent review** got the same double vote without witnesses: the absent validator came back while the repaired one was off, and its old answer completed "all peers". So during any wait, an untrusted peer's answer now counts for one second. All peers must therefore be up at one time.
