---
area: sql
summary: Overflow and division by zero reject a write, whichever index finds the row; constraints that cannot be enforced are refused
---

# Overflow and division by zero fail a write

## The problem

Undefined arithmetic counted as NULL, and NULL meets a CHECK. An independent review got 10^13 into each column of
`CHECK (qty * price * rate <= 1000000)`, and `amount = 0` past `CHECK (100 * overhead / amount <= 15)`. PostgreSQL refuses both, and
now Troth does. The same fault was in three more places:

- A row could stay out of a rule over groups by making the rule's `FILTER` overflow.
- A row could hide from `ASSERT NOT EXISTS (... WHERE ...)` in the same way.
- An `UPDATE` or a `DELETE` passed over such rows without a word.

## A CHECK

AND and OR work from left to right and stop at the first part that decides them, as PostgreSQL's do. The alternative was to ignore an error
whenever any other part decides, in either order. That accepts `a / b < 2 OR b = 0` for `b = 0`, which PostgreSQL refuses.

## The WHERE of a write or a guard

Plain left-to-right evaluation does not work here, because summaries prune rows before they are evaluated. With `a / b > 1 AND c = 1`,
a row with `b = 0` and `c = 2` is pruned in an index on `c`, and visited in another. The outcome would have depended on the choice of
index and on the row's neighbours.

So a row raises no error if the comparisons of columns with constants rule it out, whatever the arithmetic comes to. Summaries can prune
only such rows, which a property test in `model/tests/summaries.rs` checks. It is close to PostgreSQL, whose planner runs cheap
comparisons first. One difference remains: Troth does not move a comparison of two columns forward, so `a / b > 1 AND b <> c` may be
rejected where PostgreSQL succeeds. A guard with arithmetic in its condition also reads every row that it counts, since a summary
could otherwise count a row that should raise an error.

The first version evaluated the condition again after an error, to see whether the row was ruled out. That doubled the time that a
work unit could buy, so one pass now gives both answers.

## How wide the arithmetic is

Validators calculated in 128 bits, so `a * b >= 0` passed where PostgreSQL's BIGINT overflows. The first fix held every step to 64 bits.
That was wrong in both directions: INTEGER overflows at 32 bits, and NUMERIC not at 64. Each operation now carries the width of its SQL
type, as `Expression::Bounded`. A separate node for the range check would have doubled the depth of expressions, which the decoder limits.
NUMERIC still ends at 128 bits, where a write is rejected that PostgreSQL would accept.

The 21 CHECKs and 11 conditions that `lab/tests/constraints` first had were run on PostgreSQL 15, with the same outcome in each (measured).
SQLite, the oracle of `agreement`, has no such errors, so that test now carries an overflow through its conditions as a fourth truth value.

## Constraints that cannot be enforced

Rules are checked when a row is written, and `_until` is set later. So `CHECK (_until IS NULL)` was accepted and never enforced. A
foreign key to `troth_keys` was not enforced either, since revoking a key looks for no rows that refer to it. One function now says what can be
enforced. The schema reader calls it to give an error with a position, and the catalogue's decoder calls it too. It also refuses
`_since` and the other system tables. Some rules on those could be enforced, but a short rule is easier to trust.

## NUL in text

One fund's name with a NUL byte made the proxy refuse every answer that held it. NUL is now not a value of TEXT. The one check of a
column's type covers transactions made by hand, copies from a BYTEA column and the genesis state. The proxy's check of answers is gone.
