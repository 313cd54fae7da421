---
state: fixed
---

# DF6: One deletion was listed many times

**Found by** an independent test of the latest fixes. No release had it.

**How it showed.** A transaction deleted one gift and recorded three in another fund. That fund listed the deletion three times, as if it were its own.

**Cause.** Each recorded entry was paired with a deleted one.

**Fix.** Each deleted entry is listed once, and the page says that it was elsewhere.

**Test.** "an entry that came here under a new id" in `js/app/test/open-books.test.ts`.

**Cost, and what is left.** An unrelated deletion in the same transaction is still listed, since history cannot tell it from a change of id.
