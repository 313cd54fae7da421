---
state: fixed
---

# BC2: An erasure was named by the wrong step

**Found by** an independent test of the console in Chromium, against real servers.

**How it showed.** An erasure stood after two renames under its old name, and so read as erasing another column. Later renames changed an enacted proposal's words.

**Cause.** It was described by the present catalogue.

**Fix.** Erasures are described last, by the tables that the other changes leave, with the former names beside them. Later edits are undone for them too. A saved proposal that only erases has no hash of its catalogue, so `sign --from` warns that its names are the file's word. `crates/describe/tests/words_are_deeds.rs` carries out the words of every short proposal.

**Test.** "an erasure is named as the renames before it leave its column, and its words then stay" in `js/console/test/truthful.test.ts`.

**Cost, and what is left.** Showing a closed proposal that erases reads the later enacted ones.
