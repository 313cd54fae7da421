---
state: fixed
---

# A20: half of a JavaScript transaction committed after a value was refused

**How it showed.** An independent tester ran the two legs of a transfer in `transact`, and caught and logged the error of each. The credit's amount was `10.5`, which cannot be a parameter.
The debit committed alone, although `run` promises that after an error the transaction cannot commit. `undefined`, a `Date` with milliseconds and `sql.list([])` did the same.

**The cause.** The `sql` tag threw while the template was being built. That is before `run` is called, so the transaction never heard of the statement.
[A10](2027-01-05-bug-A10-half-of-a-python-transaction-committed.md) had closed this gap for Python and Kotlin only.

**The fix.** The tag and `sql.list` no longer throw. A statement keeps the first error of its values, also from a nested part, and throws it when it is used. In a transaction that happens inside `run`, so nothing commits.

**The tests.** `a statement that is refused for ...` in `js/troth/test/writing.test.ts` has five cases, and each committed without the fix.
The test of refused values in `sql.test.ts` expected the tag itself to throw. It now expects the same error for the same values when the statement is used, whether alone, nested or in a list.

**The cost.** The error comes from `query`, `write` or `run`, and no longer from the tag. The browser's download grew by 29 bytes, to 284,630.

**What is unchanged.** The package cannot see an error that the program's own code throws and catches before it calls `run`.

**Review.** An independent tester reran the first case, and gave 24 unusable values and lists to `transact`, `write`, `sign`, `query` and `pages`. Every call failed, nothing was written, and no rejection went unhandled.
The changed test in `sql.test.ts` is as strict as before: it has the same values and the same message, and adds two places for each value.
