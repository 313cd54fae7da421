---
state: fixed
---

# G9: A file that was cut in its last field was stored

**Found by** a review of the known issues.

**How it showed.** A download that stopped within `-1250.50` stored -12.00.

**Cause.** A last line needs no line end, so the cut looked whole.

**Fix.** A last amount or date with no line end is refused if all the values above it end alike and it is shorter.

**Test.** `a_file_that_is_cut_within_its_last_amount_or_date_is_refused` in `crates/import/src/reader/tests/lines.rs`.

**Cost, and what is left.** A whole file that ends in `5` below `20.00` needs a line end. A cut between lines, in a text or in a whole number leaves a file that could be whole, so no fix is possible. `a_file_that_is_cut_within_a_whole_number_is_refused` is expected to fail.

**The rest.** [The import now reconciles](../2027-01-10-imports-reconcile.md). A statement needs balances, `--total` or `--unchecked`. A cut that no figure shows is a limit. The test is `a_statement_with_no_balances_needs_its_total_or_the_users_word`.
