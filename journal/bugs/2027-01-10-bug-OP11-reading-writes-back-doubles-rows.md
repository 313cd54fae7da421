---
state: fixed
---

# OP11: the recipe for reading lost writes back doubles rows

**Found by** an independent test of the operator's tools.

**How it showed.** A table with a `BIGSERIAL` had 5 rows in place of 3, with exit code 0.

**Cause.** The guide reads `SELECT *`, and only a key tells the import which rows have survived.

**Fix.** The guide has three queries, for the rows that were inserted, updated and deleted after the backup. The import's advice to skip a generated column now says that each line gets a new id.

**Test.** `the_guides_queries_find_just_the_lost_inserts_updates_and_deletions`, in `crates/troth/tests/troth/salvage.rs`, runs the guide's own text.

**Cost.** None. Rows with generated ids still get new ones, and updates and deletions are repeated by hand.

**Wrong guesses.** `WHERE height(_since) > H` alone still doubles an older row that was updated, and misses deletions.
