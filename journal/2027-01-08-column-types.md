---
area: sql
summary: Decimals and fractions of a second are held as digits, and a plain `TIMESTAMPTZ` holds microseconds
---

# Column types

## The problem

An independent review found that Troth took 7 of 25 everyday schema constructs, and refused the present time for its fraction of a second.

## Digits in a cell

Rows, tries, summaries and the verifier know only integers, bytes and NULL. A NUMERIC and a time with decimal places are held as their digits, a date as the
first second of its day, a UUID as 16 bytes, and a CHAR without its padding. So no proof changes. The planner wraps such a column in `Formula::Scaled`, and moves
the point in the constants instead. Servers' arithmetic stays on integers, so no statement has a new form, and rules 1 execute as before.
The one addition to a query is `Bucket::PrecisePeriod`, since totals by month must know the unit of a time.

These options were weighed and not built:

| Option | Why not |
|---|---|
| A third kind of cell, with 128 bits | It changes rows, summaries and every trie, for values over 92 thousand trillion at two places |
| Refuse a precision over 18 | `NUMERIC(19, 4)` and `NUMERIC(20, 2)` are common, and their values nearly always fit. A value that does not is refused |
| A date as a count of days | It saves 2 bytes a value (computed), but every comparison with a time and every period would need a conversion |
| A CHAR stored with its padding | It sorts wrongly if it holds a character below the space, and keys of different lengths would not match |

## What a plain TIMESTAMPTZ means

It holds microseconds under rules 2, because a schema from PostgreSQL would otherwise lose them without a word. A present-day time then takes 8 bytes in a row
instead of 5, and a summary holds two of them (computed). Openhand's schema says `TIMESTAMPTZ(0)`, which gives the catalogue that it had, so the benchmark's rows,
keys and replies are the same bytes. Under rules 1 every precision still means whole seconds.

An index's periods and quadtrees use whole seconds whatever the precision. With microseconds, `interleave(magnitude(amount), at)` would split 20 more times by time
before it split by amount.

## Generated values

A placeholder is empty bytes in a column that cannot hold them. A new kind of `Value` or of `Statement` would have changed what a block of rules 1 can hold, and the
importer, the outbox and every binding would have had to learn it. For the same reason the block's time is a column number that no table has.

| Way to make an id | Verdict |
|---|---|
| The client draws a random UUID | Anyone who sees the pending transaction can insert that UUID first |
| A hash of the transaction's id | The same, since anyone can compute it |
| A hash of the parent header and the whole block | Built first. But then a candidate that is left out of the block has an effect |
| A running hash of the parent header and each transaction that commits | Built. A rival's transaction is part of what is hashed, so it cannot name the result |
| An integer made of the row's version | It does not fit an INTEGER |
| A counter in a system table | It adds a write to each insert, and a table to state sync |
| One more than the greatest value, live or old | Built. The summaries of the primary index already hold it. Members may not choose ids, or one could insert the greatest integer |

## Text functions

A `CHECK` reads them as further columns, which validators work out before they test it. New forms of `Expression` would have reached queries and transactions too,
and its values are borrowed from the row, which `lower` cannot do.

An index in the order of `lower(name)` would be of no use, because a summary bounds `name` itself, and nearly every subtree would span both cases. In the order of `name`,
a search opens only the subtrees between whose bounds some spelling lies. So the index is a plain one, and no proof changes.

In 159,470 random statements against PostgreSQL 15, four differed because `regex_lite` folds the case of a range such as `[B-a]` in another way. Such ranges are now refused.

## Views and comments

The catalogue holds both, so they are proven. The client merges a view into the query that names it, which keeps conditions and limits in the scans. No other option was recorded.

## What an independent review found

**The prices of regular expressions were guesses, and too low.** The review timed 22 hostile patterns on an empty text and on 4,000 bytes, as the best of five runs on a busy machine.
330 empty groups took 66 times their price on an empty text, because the library clears room for every capture in every state. Groups now capture nothing.
Matching took at most 1.4 times its price, so that price is now half as much again.

**The set of patterns depended on the compiler's version of Unicode,** through the ends of a range. It no longer does. The library's limit on nesting could also refuse a pattern that Troth had taken,
and the `CHECK` was then always met.

**A time that JSON showed with decimal places could not be written back** without quotes. Now it can.

**The first download was 256,897 bytes** with the work on epochs. The review ran a donor's queries under Node's `--trace-wasm-compilation-times`, which lists the functions that are called, and deferred others.
That and the loss of Unicode's tables saved 3.6 KB. Another 3.9 KB came from the removal from B-trees, a saved answer's encoding and the constant-time multiplication that tested keys for torsion.
The work on failover then added 1.4 KB, and deferring the text of values and of types made up for it. Two guesses were wrong, and the browser's tests caught both:
a closure of the writes is merged with that of queries, and `OwnWrites::adapt` runs for every further page.

In 80,000 more random statements one differed (seed 1826). PostgreSQL moved a `HAVING` below a join, and divided by zero in a row that is not in the answer.
That is a documented difference, which the test does not recognise in this form.
