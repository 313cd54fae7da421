---
state: limit
---

# H5: one member's rows spoiled others' answers and writes

**How it showed.** After a member had put 4,480 large rows under one donor, that donor's total was refused as too large, and another member's `UPDATE` was rejected.

**Cause.** Text had no bound, and `entries_by_party` summarises neither the kind nor the charity, so those rows had to be read.

**Fix.** `examples/openhand/safeguards.sql` bounds names and memos, and adds an index on `(party, kind, at)` that summarises the charity. For the bounds,
a schema file now takes `ALTER COLUMN ... TYPE VARCHAR(n)`. A founding warns of unbounded columns in owned tables, and of indexes that do not summarise the owner.

**Tests.** `answers/safeguards: no_member_can_make_a_row_large` and `anothers_rows_under_a_donor`.

**Cost.** A third index. In one run of `troth measure` from 200,000 rows, on a busy machine, a row took 109 µs of CPU instead of 97, and 327 bytes of disk instead of 257.
The benchmark's schema is unchanged.
A member can still add rows to any donor's list. The donor sees whose they are, and can leave that charity out.

**A wrong guess.** The prototype only summarised the kind. Rows whose kinds alternate would then still open every subtree, so the kind is in the key.

**Review.** An independent review repeated the attack on a donor. The total took 1.4 KB, and the other member's write committed. The largest amounts do not overflow that total either.
But the app's search by name reads all funds, and nothing limited how many one charity adds. The safeguards now allow each 500: see `no_member_can_swell_the_list_of_funds`.
The warning also took `VARCHAR(100000)` for a bound, and no longer does.
