---
area: sql
summary: The binder records what a statement's names meant, and validators check that under the released rules
---

# A plan records its meaning

A plan holds ids and heights. Four independent tests found that those outlived what they stood for: a name passed to another
object, a column was erased for the first time, or the network restarted. Each reader had its own check, and each check looked at the finished plan,
from which rewrites had dropped views, counted columns and marks.

## The record

`Meaning` holds the history, the height that the writes were planned at, what each name resolved to, and the erasures that the statement rules out.
The binder notes a name where it resolves it. A transaction adds up those of its statements.

| Who goes on later | Is held by |
|---|---|
| A read at an earlier height: `AS OF`, a transaction, a dump, a saved answer | `check_at`, by the first reply's catalogue |
| A subscription, a `BATCH` | `check_under`, by the newest catalogue |
| The rows of a committed write | `check_at`, for the block before |
| A later page, a later statement, the signature | the history of the first reply |
| The commit | one range and one guard |

Names inside a view are not noted, since a view is bound by ids. A column that only a `*` stands for aborts a transaction, but refuses a read of the
past only if the plan uses it. Otherwise `SELECT a FROM (SELECT * FROM t) x` would have lost its past to any other column, in saved answers too.

## The commit, without new rules

Running networks get new rules only by a vote, so the check had to be one that rules 4 can make.

| Option | Misses | Aborts needlessly for |
|---|---|---|
| An empty guard on each table that was read, with `PlannedAt` | views | a new column with a default, a wider type, another default |
| Report all enacted proposals as read | nothing | every proposal, even a new quota |
| The same, but check the catalogue in the client and sign again after such an abort | nothing | nothing, but every front end needs a loop, and the transaction changes its id |
| **Report the enacted proposals whose bytes take one of the names away** | nothing | a rename or a drop of something that was read, whose name goes to nobody |

Only the last was built. The others were ruled out by reading. An enacted proposal is a row with its whole encoding, and `LIKE` works on bytes. A table or a column loses its name only by a
`Renaming`, whose encoding begins with the ids and the old name, and is frozen. A plain view loses its name only by a `DropView`. For a materialized view the pattern is its name with the length before it, because
it can be dropped without its name being spelt, while whatever takes the name must spell it. A pattern is UTF-8, so an id above 127 is left out, which only widens the match.

## Cost

The transaction reads `SELECT budget FROM funds WHERE id = 7` and inserts one row. Each time is the least of 40 runs or more, in the dev profile on a crowded machine.

| | Without the range | With it |
|---|--:|--:|
| The signed transaction | 178 bytes | 254 bytes |
| Executing it, in a block of 200 | 15.9 µs | 17.5 µs |

The query sends and receives the same bytes as before. Planning it takes 8.4 µs with the record, and the check of a reply 25 ns.

`LIKE` is priced by the pattern's length times the row's, and only proposals that were enacted while the transaction was open are read. By that price, a proposal
of the greatest size, 60 KiB, uses up the work of a transaction with about 400 bytes of patterns, which then aborts as `reads_too_old`.

## What it does not cover

A new column can capture a name in a subquery, and a wider type can turn a whole division into a decimal one. Neither passes a name on, so a
transaction's later query follows the new schema, as `AS OF` does.

## The browser's download

The record and its checks passed both ceilings, by 524 and 3,453 bytes. Two calls of `expect` had linked the debug formats of every plan and reason, and
without them and one sort the rest is 9,800 bytes smaller. Words and code that only errors, saved answers and `EXPLAIN` need have left the first download. The two now take 249,417 and 519,642 bytes.
