---
state: open
---

# G94: an assertion of the engine passes for damage

**Found by** a review of the engine's source.

**How it showed.** It has not been seen. One bug in the engine's task for the log could make every validator take its log for damaged. A file of takeovers with both copies damaged was also thought to read as empty.

**Cause.** The engine reports a bad checksum and a broken invariant by the same kind of panic.

**Fix.** None was needed for the file. The library refuses it, Troth reports a damaged log, and a second start finds the same.
For the panic, matching on its text was considered. Damage also trips the engine's assertions, as when files of different ages meet, so a validator would then stop where it now mends itself.
No write is lost meanwhile. A log is set aside only once peers have proven a state, and is kept unless that state covers it.

**Test.** `damage_to_both_files_is_an_error_and_not_an_empty_store` passes. `a_failed_assertion_of_the_engine_is_not_damage` is expected to fail.

**Cost.** None.
