---
area: sql
summary: A receipt holds a code and typed fields, and no generated text is under the state root
---

# Receipts hold a code and typed fields

## The problem

A receipt's `reason` was an English sentence, and receipts are rows under the state root. An independent review changed "fails this
CHECK" to "violates this CHECK". The root after one rejected insert moved from `290dac4c` to `a62071b9`, and 106 tests still passed.
So two builds that differed by one word could not share a chain. The sentences also held the `Display` output of types and dates, so
an upgrade of the calendar library could have done the same. The proxy found SQLSTATEs by searching messages for 23 English phrases.

The catalogue had the same fault. An index's key was SQL text that our code printed, and that each validator parsed again.

## Options

| What a receipt holds | Verdict |
|---|---|
| The same sentences, specified and pinned | No message could ever be improved, and a second implementation would have to print dates as ours does |
| A code, and positions in the catalogue | The smallest. But every caller needs the catalogue to show a message, and positions may shift once schemas can change |
| A code, with names and typed values | Chosen. A receipt explains itself. It is larger, but only transactions that fail pay for that |

The code is in a TEXT column, not an enumeration. An enumeration's labels are in the catalogue, so each new code would have changed the
catalogue's hash. For the same reason a client accepts a receipt whose code it does not know: otherwise an old client would call honest
servers liars. The table's and the constraint's names are repeated in columns of their own, so that SQL can group by them.

Each field is cut when it is made, so a reason takes at most 4 KiB. The price is that a message shows only the first 8 columns of a key.
SQL no longer shows the sentence; `troth outcome ID` does.

An index's key is now a list of typed parts. It stays a byte string in the catalogue, so that a client can skip a kind of index that it
does not know. The `database` crate no longer depends on the SQL parser.

Default names, such as `entries_fund_fkey`, are still made by our code. They are identifiers that follow PostgreSQL's convention and that
programs refer to. They are chosen once, when the schema is read, and no validator makes them again. The pinned root covers them.

## Results

| | Before | Now |
|---|---|---|
| The root, after the review's rewording | moves | stays (measured) |
| Tests that notice a change in what a rejection's receipt holds | none of 106 | `endings`, which also fails if a code has no transaction in its history, or no row in the protocol |
| English phrases from which the proxy takes SQLSTATEs | 23 | 0; its matches are exhaustive, so a new kind does not compile without a SQLSTATE |
| The limit on work | not documented; "split it, or use an index" | in `docs/sql.md` and `docs/guarantees.md`, with figures that a test holds; the message gives the limit and both remedies |

An `SqlError` that is given no kind is a syntax error. That default keeps the grammar short, but it lets a new error in the binder go
out as `42601` unnoticed.
