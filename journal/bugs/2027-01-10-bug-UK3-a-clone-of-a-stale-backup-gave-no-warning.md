---
state: fixed
---

# UK3: a clone of a stale backup gave no warning

**Found by** an independent test of the operator's tools.

**How it showed.** A backup from `--allow-stale` lacked a confirmed write, and neither `cluster clone` nor `disk read` said that it might.

**Cause.** Only `troth backup` looked at the backup's mark.

**Fix.** Every command that opens a backup as the source of a clone warns, and so does `disk read`.

**Tests.** `a_backup_that_may_lack_a_confirmed_write_is_cloned_and_read_with_a_warning` in `crates/troth/tests/troth/clones.rs`.

**Cost.** None.
