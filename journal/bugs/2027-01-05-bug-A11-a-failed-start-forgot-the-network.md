---
state: fixed
---

# A11: After a failed start, a link replaced the network without the warnings

**How it showed.** When the verifier failed to load, a link to another network was offered as if the phone had none.

**Cause.** The warnings went by the connected network, which is unset after a failed start.

**Fix.** A phone that has a network and cannot start shows only the error and *Try again*. A record that is damaged can still be replaced, since it would never start.

**Test.** "a phone that could not start" in `js/app/test/faults.test.ts`.

**Review.** An independent review read the fix, followed each way in which a start can fail, and found no flaw. It ran the tests on a busy machine.
