---
state: fixed
---

# BC10: An erased cell looked empty

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** An erased value read as if its owner had left it empty.

**Cause.** The console selected `*`.

**Fix.** Rows, histories and their files read each erasable column with its mark. A query's answer that has an empty text says how to tell.

**Test.** "open pages follow an erasure and a rename, and mark the erased value" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** Files of such tables gain columns.
