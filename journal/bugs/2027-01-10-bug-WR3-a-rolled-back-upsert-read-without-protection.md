---
state: fixed
---

# WR3: what an upsert had returned was not protected after `ROLLBACK TO`

**Found by** an independent test of writes, and by one of the clients (CL2).

**How it showed.** A transaction saw 500, rolled the upsert back, and wrote 400 over another's 1,500.

**Cause.** Guards stood in for the upsert's reads, and the rollback removed them.

**Fix.** A rollback that removes such guards makes the transaction report its reads.

**Test.** `what_was_seen_before_a_rollback_to_a_savepoint_stays_protected`, in `crates/testkit/tests/governance/meaning.rs`.

**Cost.** None unless an upsert is rolled back.

**Wrong guesses.** To report reads as soon as a savepoint exists is sound too, but aborts blind writes on a busy row, as ST4 shows.
