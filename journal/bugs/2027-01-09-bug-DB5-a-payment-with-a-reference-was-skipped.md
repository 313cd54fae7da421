---
state: fixed
---

# DB5: A payment with a reference was skipped as a total

**Found by** an independent test of the earlier fixes to imports. No release had it.

**How it showed.** `--totals skip` left out dated payments named `Previous balance` and `Weekly total`, although each had its transaction id.

**Cause.** Only the primary key counted as a line's own key.

**Fix.** The source of a made id and a `UNIQUE` count too. A date or an amount alone does not, since rows of totals have those. A dated line with a key is never left out.

**Test.** `a_key_or_a_reference_shows_a_line_to_be_data_unless_it_holds_a_sum`, and the ledgers with references in `import_statements`.

**Cost, and what is left.** Some banks number their `Closing balance` too, so such a line is refused, and needs `[except]`.
