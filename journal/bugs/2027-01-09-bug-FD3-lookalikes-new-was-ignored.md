---
state: fixed
---

# FD3: `--lookalikes new` was ignored

**Found by** an independent test of the import fixes.

**How it showed.** A second equal cash gift was dropped in spite of the option.

**Cause.** A proven overlap outranked the answer.

**Fix.** The answer holds there too, if no other line is in doubt.

**Test.** `import_lookalikes::a_line_with_an_empty_key_is_stored_once`.

**Cost, and what is left.** If other lines are in doubt, the answer is taken to be about those alone.
