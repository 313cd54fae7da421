---
state: fixed
---

# UK1: a clone ignored `--notice`

**Found by** an independent test of the operator's tools.

**How it showed.** A clone with `--notice 600` gave its original's first period of 12 s, and `cluster check` passed it for any figure.

**Cause.** The first period is a default in the catalogue, which the clone took over unchanged.

**Fix.** The clone sets that default to `--notice`, or else to the period in force at the backup. Rules that have no notice refuse the option. Without the option, `check` and `join` still accept a clone that has its original's first period, as those of Troth 0.3.0 do, and say which period that is.

**Tests.** `a_clone_gives_the_agreed_notice_or_else_that_of_its_backup` in `crates/troth/tests/troth/clones.rs`.

**Cost.** The parties of a clone that Troth 0.3.0 made must leave out a `--notice` that it ignored.
