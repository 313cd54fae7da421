---
state: fixed
---

# B3: "No entry was changed" was shown above an entry that had been moved there

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** An `UPDATE` gave a gift another fund and donor. Their pages showed the all-clear as checked.

**Cause.** The search applied the page's fund or donor only to the old version.

**Fix.** `arrivals.ts` finds versions whose predecessor lay elsewhere, also after a delete and a later insert. No summary tells which rows have a predecessor, so it starts
from the smaller of two sets: the rows written here, or the versions that the same charities ended elsewhere. If both exceed 512 rows, the page gives no all-clear, and has a button that finishes the search.

**Test.** The last two tests of `js/app/test/revisions.test.ts`.

**Cost.** Under closed books it takes one query, whose answer is empty. Otherwise, on 200,000 rows with history, each query for candidates took 3 to 77 KB, and the candidates are then looked up by id. An open page searches only what is new.

**What was tried.** The first version began with the two sets. That would have cost a donor of 39 charities 19 KB even where nothing can be changed, so it now first asks whether any version has ended elsewhere.
