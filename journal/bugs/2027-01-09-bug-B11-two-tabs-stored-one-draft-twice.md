---
state: fixed
---

# B11: Two tabs stored one draft twice

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** One draft was reviewed in two tabs, and recorded in both within 5 ms. The ledger got two entries.

**Cause.** Each tab drew its own id.

**Fix.** The first review writes the id into the draft, where it stays until the draft is edited. The phone's store already keeps one entry for each id.

**Test.** "a draft that two tabs record at once is stored once" in `js/app/test/entry-form.test.ts`. It withholds the tabs' storage events, so it needs no race.

**Cost.** None.
