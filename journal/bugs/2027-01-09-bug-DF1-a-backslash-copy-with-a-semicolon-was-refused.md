---
state: fixed
---

# DF1: a `\copy` that ended in `;` was refused

**Found by** an independent test of the proxy's fixes.

**How it showed.** `\copy t FROM 'f.csv' CSV;` failed with "lacks its end marker".

**Cause.** G11's fix wrongly assumed that psql's own statements have no `;`. psql passes on the rest of a `\copy`'s line.

**The fix.** The proxy knows that statement by psql's spacing, and demands neither a marker nor a last line end. Only psql 15 was run.

**Test.** `troth: proxy::damaged_scripts::a_backslash_copy_may_end_in_a_semicolon`.

**Cost.** A `COPY` that is spaced in the same way by hand is not checked for a cut.
