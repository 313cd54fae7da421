---
area: proxy
summary: The client works out `ON CONFLICT` and `RETURNING` from proven rows, and `COPY` is a query or one `INSERT`
---

# COPY, ON CONFLICT and RETURNING, with no change to validators

## The problem

An independent review tried 23 everyday calls of pandas, SQLAlchemy, Django, DuckDB and Polars through the proxy, and 8 worked.
Besides subqueries and functions, the failures came from `COPY`, `"public"."funds"`, `RETURNING` and two queries on the catalogues.

## COPY

`COPY TO` is a query with another encoding. `COPY FROM` binds one prepared `INSERT` to each row and joins the results, so a value cannot mean one thing in
`COPY` and another in `INSERT`. We did not split a large load into several transactions: a tool that is told of a failure assumes that nothing was written.
The decoder is our own, because the `csv` crate does not say whether an empty field had quotes, and that is what tells NULL from empty text.

## ON CONFLICT and RETURNING

| Option | For | Against |
|---|---|---|
| New statements for validators, with rows in the receipt (not built) | No read beforehand, and no aborts | New rules and prices, and larger receipts. It cannot answer in the middle of a transaction, which is when SQLAlchemy asks |
| The client reads first, and signs plain statements | It works inside a transaction, and `DO UPDATE` can use every function of the client | It can abort, and cannot know the block's time |
| The client commits, and reads the table's history by the receipt's version | It knows every value, and never aborts | It works only after the commit |

We built the last two. A write by itself returns its rows from history, and one inside a transaction from what it has read.

We first assumed that generated ids could not be returned inside a transaction. But validators count on from the greatest id, which the client can read with proof.
Guards after the `INSERT` check the ids, in case one was taken without leaving a row. Then we limited that to plain inserts, and found that SQLAlchemy adds
`RETURNING id` to every upsert unasked. So such a write now makes two reads at one height.

The random comparison with PostgreSQL found two differences in its first 5,119 statements. PostgreSQL applies a `CHECK` with text functions to a row that it then skips,
and refuses a constant of `DO UPDATE` that does not fit even if no row conflicts. Another 42,532 found a third:
a parameter takes its type from `RETURNING` before `SET`. All three are fixed.

## Figures

Measured through the proxy with psycopg, on four servers of a test build and a heavily loaded machine, three runs each.

| Work | Usual size | Ten times that |
|---|---|---|
| `COPY FROM`, 500 rows | 0.08 to 0.24 s | 0.26 to 0.28 s |
| `COPY TO`, 1,500 rows | 0.01 to 0.02 s | 0.05 to 0.07 s |
| One upsert of 100 rows with `RETURNING`, of which half conflict | 0.21 to 0.23 s | 0.26 to 0.27 s |
| 100 upserts of one row in a transaction | 1.2 to 1.3 s | 11.3 to 11.6 s |

The last is the worst gap, and is open: each statement waits for its own proven read. The command and the SDKs were not timed.

Of the 23 calls, 22 now work, and the append of 20,000 rows is refused whole, with advice. That is with DuckDB 1.4, since 2.0 has no `postgres_scan`.
