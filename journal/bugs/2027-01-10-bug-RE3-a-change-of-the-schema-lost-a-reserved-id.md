---
state: fixed
---

# RE3: any change of the catalogue lost a reserved id

**Found by** an independent check of a cluster's record under faults. It is the cause of GI1.

**How it showed.** After an unrelated `CREATE TABLE`, a transaction with `INSERT ... RETURNING` could not query its table, and aborted with no other writer.

**Cause.** The write was planned again just after it had reserved its ids. The new plan had none, which was taken for a failed reservation.

**Fix.** A new plan takes over the ids if it wants the same ones. Otherwise the reply is dropped, so that it can reserve first.

**Test.** `a_write_that_is_planned_again_keeps_its_reserved_id_or_reserves_the_one_that_it_now_needs`, in `crates/testkit/tests/answers/reserved.rs`.

**Cost.** None.

**Wrong guesses.** GI1 was blamed on an alteration of the same table and on another's insert. Neither is needed.
