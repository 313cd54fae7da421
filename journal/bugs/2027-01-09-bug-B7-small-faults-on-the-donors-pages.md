---
state: fixed
---

# B7: Small faults on the donors' pages

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A deleted fund could not be unfollowed. An entry's own page lacked "Back-dated". A notice did not lead to a new entry with an old date. A new phone that declined a damaged link was asked for a network.

**Cause.** Each page lacked that case.

**Fix.** The button and the tag are shown, the notice links to the latest entry, and declining starts the app again without the link.

**Test.** Three tests of `js/app/test/open-books.test.ts`: those of a deleted fund, a back-dated entry and a damaged link.

**Cost, and what is left.** None.
