---
state: partly fixed
---

# DN3: `schema diff` would narrow a `CHECK` that had been through a dump

**Found by** an independent test of the new comparison of rules, before its release.

**How it showed.** After `troth dump` and `pg_dump`, `schema diff` proposed to replace `CHECK (b = j::bigint * j)` with a rule of the same words that overflows at 32 bits.

**Cause.** Rules are compared with the widths of their arithmetic, but `troth dump` writes no cast.

**Fix.** Against a dump, widths count only if a column that the rule reads changes its type. Ignoring them altogether would have left a 32-bit rule on a column that becomes a `BIGINT`.

**Tests.** `a_check_keeps_its_width_through_a_dump_unless_its_column_is_widened` in `crates/cli/src/schema/tests.rs`.

**Cost.** A cast that someone adds to a rule in PostgreSQL is not seen in its dump, as in 0.3.0.

**What is left.** The command cannot add a rule whose SQL it spells as another rule, such as one with a widening cast. It fails, and proposes nothing. `a_check_is_compared_with_the_width_of_its_arithmetic` shows that.
