---
state: fixed
---

# B13: Small faults on the staff's pages

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** After three days offline, today was called "3 days in the future". The reversal of a spent donation was refused with no hint. The README did not say that overdrafts are refused only under `solvency.sql`.

**Cause.** The warning went by the last proof alone, and the refusal had the words for a payment.

**Fix.** For 27 days after a proof, a date up to the phone's own count of the time is not warned of. The refusal says to record the right donation first.

**Test.** "staff are told how to reverse a spent donation" in `js/app/test/open-books.test.ts`.

**Cost, and what is left.** A clock that jumps by up to 27 days while the phone is offline is not noticed. Closed books reject such an entry.
