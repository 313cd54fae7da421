---
state: fixed
---

# BC3: A form widened a key to every table

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** Choosing other writes for a key gave it every table.

**Cause.** The form began with no table ticked, which meant all. It also dropped a right to erase.

**Fix.** The key's tables are ticked, every table is a choice of its own, and `FOR ERASE` is kept. The first idea was to parse the column `privileges`, but that has the names from before a rename, so the console decodes the scope.

**Test.** "a key's new limits keep its tables and its right to erase, also after a rename" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** The form still gives one set of writes to all ticked tables.
