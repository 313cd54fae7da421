---
state: fixed
---

# KN23: Look-alike letters were unmarked

**Found by** a review of the known issues.

**How it showed.** Staff names, titles and cells could hold letters that look like others.

**Cause.** Only a proposal's changes were spelt out.

**Fix.** Names and titles are given again with their codes. A cell is marked, and opens to show them, since a table of Chinese text would otherwise be seven times as wide.

**Test.** "a key's new limits keep its tables and its right to erase, also after a rename" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** Honest text outside ASCII is marked too.
