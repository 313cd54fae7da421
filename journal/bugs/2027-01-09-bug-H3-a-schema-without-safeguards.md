---
state: limit
---

# H3, H5: without safeguards, a member takes others' ids and inflates their answers

**Found by** a review of the documented limits.

**How it shows.** In a schema of the founders' own, a member inserts the primary key of another's pending row first, or puts rows of 60 KB where others read.

**No safe default exists** beyond the default schema, which has the safeguards. Both are what the declared SQL means: a primary key is unique among all rows, and `TEXT` has no bound.
Adding the owner to each key would let two rows share an id, and break foreign keys and joins on it. A hidden `CHECK` on ids, or a hidden bound on text, would refuse ordinary rows.
Refusing such a schema would refuse nearly every one that was written for PostgreSQL. A founding names each table that is exposed, with its cure.

**Tests.** `a_member_cannot_take_the_id_of_anothers_insert_without_safeguards` and `a_member_cannot_inflate_anothers_answer_without_safeguards`, which are expected to fail.
