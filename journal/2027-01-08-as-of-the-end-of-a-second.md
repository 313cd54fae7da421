---
area: sql
summary: Why `AS OF` a second means its end, and how older saved answers keep their meaning
---

# `AS OF` a second means its end

**The problem.** Blocks are dated in milliseconds, but `troth_receipts.at`, `troth header` and `troth verify` show whole seconds, rounded down. `AS OF` took a second for its first millisecond.
With the first release, a row was written at height 7, and a query as of its receipt's time showed height 6 and a verified count of 0 (measured). Only a block dated exactly on a second escapes that.

**The options.** Only the last was built.

- Round the times that are shown up. `troth_receipts.at` is stored, so this would change execution, and leave every existing receipt wrong.
- Show milliseconds everywhere. Tables hold seconds, so this has the same faults, and changes the type of a column.
- Let the client ask for the second's last millisecond. No server, proof or stored row changes, and old receipts become right too.

The verifier already demands a header that is dated after the moment asked for. So an answer about a second that is not over cannot be accepted, and the query waits for up to a second and a block.

**Warrants.** The libraries show a header's time with its milliseconds, and refused such a time as a parameter. Cutting the fraction off would have changed a value that programs read.
Instead `AS OF` alone takes a fraction, and then means that millisecond. A fraction of zero counts as a whole second, because JavaScript writes every time with `.000`.

**Saved answers.** Their proofs fit only the moment that was asked for. One without a planner version is read in the first dialect.
A file's author can choose that version, and so leave out the writes of the named second. `troth verify` then prints a note, and it always prints the height and the date of the rows.

**An independent review** found three faults by reading the code. Each now has a test.

- `--expect` was read in the file's dialect too, so a file could pass for `AS OF` a write's second and lack that write. The moment in `--expect` now always has today's meaning.
  A reader who wants the start of the second writes the fraction `.0001`, as the refusal says. The first release refused every fraction but zero, so no old file changes its meaning.
- Proofs that JavaScript keeps had no planner version, so a new one with `AS OF` a time was read with the old meaning and refused.
- The bindings wrote a fraction below a millisecond as `.000`, which means the end of the second.
