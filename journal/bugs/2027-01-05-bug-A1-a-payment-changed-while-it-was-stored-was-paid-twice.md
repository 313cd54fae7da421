---
state: fixed
---

# A1: A payment that was changed while it was being stored was paid twice

**How it showed.** With slow storage, *Record it* seemed to do nothing. Staff tapped *Change*, corrected the amount and recorded that. Both were paid.

**Cause.** The sheet did not show that it was busy, and each review draws a new id. There was a second way: a slip was stored, reading the list back failed, and the sheet showed that as a failure to record.

**Fix.** While an entry is being stored the sheet says so, and no entry can be changed or begun. That state lives outside the view, since the sheet can be closed and the view left meanwhile.
A write to the store now throws only if nothing was written. If the list cannot be read back, it is hidden until it can.

**Tests.** In `js/app/test/faults.test.ts`: "while slow storage stores a payment" and "a payment that was stored is not said to have failed".

**Wrong guess.** Disabling the buttons by the view's own state is not enough, because going to another view and back resets it.

**Review.** An independent review read the fix, looked for a second payment through reloads, a second tab and a failed read, and found no flaw. It ran the tests on a busy machine.
