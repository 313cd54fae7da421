---
state: fixed
---

# BA3: An erased memo got an all-clear

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** A fund said that no entry was changed after a memo was erased, and its history and files showed an entry with no memo.

**Cause.** The search for revisions goes by `_until`, which an erasure leaves alone.

**Fix.** Erased memos are listed among the revisions, and are marked in statements, histories and files. Without closed books an erased memo also parts a reversal from its entry, so staff are warned before they reverse an entry of that amount. [The design](../2027-01-10-an-erased-text-is-not-a-string.md) has the reasons.

**Test.** "an erased memo is marked on its fund's page, among its donor's gifts, in its history and in their files" in `js/app/test/erasure.test.ts`.

**Cost, and what is left.** A page on a network with marks asks for the count of erasures at each refresh. Saved files there gain a column for each column of text.
