---
state: fixed
---

# BA2: A phone kept an erased name

**Found by** an independent test of the app in Chromium, against real servers.

**How it showed.** An erased name was still suggested and listed, and typing it paid the old number.

**Cause.** The phone asked only for payees with a later `_since`, which an erasure does not change. Its saved entries kept their memos and new payees' names for ever.

**Fix.** Each copy notes how many values the network had erased when it was read. When that count moves, `staff/copies.ts` reads the lists again, and clears saved entries, unsent payments and the draft. It runs on every page.

**Test.** "a phone drops every copy of an erased text, on whichever page it is opened" in `js/app/test/erasure.test.ts`.

**Cost, and what is left.** On a network with marks, a staff phone in use asks two small queries every 30 s, and reads all its payees again after any erasure. The first guess was one count for the whole phone, but an entry whose receipt arrives after the check would then never be checked. Text that never reached the ledger stays, since it is the only copy.
