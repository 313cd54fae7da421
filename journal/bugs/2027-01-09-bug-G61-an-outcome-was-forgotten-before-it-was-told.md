---
state: fixed
---

# G61: a write's outcome was forgotten before it was told

**Found by** a review of the JavaScript package. It was a known limit.

**How it showed.** A program that died just then found nothing in `outstanding()`, although it had never learnt the outcome.

**Cause.** The write left the outbox first, and the call returned only once that was stored.

**Fix.** The call returns first, and a timer then removes the write. `outstanding()` waits for such removals, so a running program sees no difference.

**Test.** "a write is stored until its caller has been told its outcome", in `js/troth/test/writing.test.ts`.

**Cost.** A program that exits as soon as it has an outcome finds that write outstanding in its next run. Submitting it again gives the same outcome.
