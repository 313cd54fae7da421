---
state: fixed
---

# G54: Two phones reversed one entry

**Found by** a review of the known issues.

**How it showed.** Without closed books, two phones that were offline each reversed an entry, and the fund lost the amount twice.

**Cause.** Only the page checked for an earlier reversal.

**Fix.** The transaction asserts that it holds the entry's only reversal, so the validators reject the second.

**Test.** "two phones cannot both reverse one entry" in `js/app/test/open-books.test.ts`.

**Cost, and what is left.** SQL can still write a second one. Only closed books forbid that.
