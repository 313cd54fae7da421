---
area: sql
summary: Drops hide, added defaults trade places with NULL in a row's bytes, and a write is aborted if its table was altered after it was planned
---

# Dropping, renaming and changing tables

**The problem.** All 12 applications whose migrations were counted had made a change that Troth refused. Adding a column with a default was the commonest, in 117 of 951 migrations, and the first design had no answer for it.

## A column that is added with a default

| Option | Why not |
|---|---|
| A job writes the default into every row | Queries would show NULL until it ended, and old versions would hold NULL in a `NOT NULL` column for ever |
| The planner reads the column as `coalesce(column, default)` | Validators' conditions, constraints, keys and summaries would all need the same |
| Decoding fills in a missing cell | An update, an erasure and a state sync encode a decoded row again, and would change its hash. A nullable column could not hold NULL either |
| **The default and NULL trade places in the encoding** | Chosen. It is its own inverse, so every row has one encoding, and all code above `row` sees only the true value |

The price is one more test for each decoded cell, and `row::encode_in` for whoever stores a decoded row. The trie's quick summaries of integers read raw bytes, so an index that summarises such a column takes the general path.
A fill takes no room in a proof, but does in a client's memory, so a table's fills have at most 512 bytes.

## Clients with an old catalogue

The first design let a write go to the columns that its author saw. That was wrong. A blind write reads nothing, and a client fills in defaults itself. So one that had missed `SET DEFAULT`, or a swap of two names, would write other rows than its SQL meant, and be told that it had committed.

| Option | Why not |
|---|---|
| Ask for the catalogue before every write | It costs a round trip on every network, and a change can still come in between |
| Report a read of `troth_proposals` | A transaction that has read is also aborted by every changed row that it overwrites |
| **The transaction names the last alteration that its signer knew** | Chosen. It takes 9 bytes, and none on a network that has altered nothing |

A new process must ask for the time before it signs anyway, so it now asks before it plans, and is not aborted. The proxy sends a lone write again by itself.
A value that does not fit its column used to be refused without asking, which would have left a client with an old home unable ever to use a widened column.

## Stages

The statements of a proposal used to be sorted by kind, which cannot express a swap of names. An alteration is now a stage by itself, and each stage is checked as a whole proposal was. That left the old edits and their prices as they were.
Each stage encodes the catalogue again and pays for that, so a proposal on a catalogue near its limit of 1 MiB has room for only two.

Validators cannot tell what a view reads. The proposer's client finds out by cutting the view's binding to the object, and comparing the plans. A hand-made proposal can still drop what a view reads, and the view then goes on reading the hidden object.

## Traps

- A dropped table keeps `OWNED BY`. Without it, any member could erase any row's text.
- The shape of a dropped materialized view was derived from its table, and would have stopped every validator once one of its columns became nullable.
- A compound plan holds its whole catalogue, so comparing plans took each view with a subquery for a dependant, which `CASCADE` would have dropped. The seeded test found it.
- A clone's heights start again, so it drops the roles that hold a height.
- A replica recognised tables and columns by name, and would have kept the old rows under a name that had passed on. It now records their ids.
- `DROP NOT NULL` cannot keep an index, whose summaries have no count of NULLs, so it builds the index again. It refuses one that a `UNIQUE` needs, which would not be enforced meanwhile.

## Migration tools

One proposal for a whole transaction would be atomic, but Django and Alembic read the catalogues and write rows between their statements. So each statement is enacted at once, as in MySQL.
The network's own tables went to `pg_catalog` and not to a schema of their own, since tools skip that one and it is on every search path.
`troth schema diff` finds one difference at a time and tries the statement by the validators' own code, so it needs no model of dependencies, and ends only when nothing differs.

`DROP TABLE ... PURGE` was left out, since no vote should remove an audit trail.

Django 5.2 ran its own 18 migrations and three of an application, which dropped, renamed and widened. Alembic ran two that it had generated. Both stop at a migration backwards that narrows a type.
Of the 36 calls of Django's ORM that had been listed, 32 work. The rest give an id, or use `statement_timestamp()`, `array_agg` or full-text search.

## An independent review

**What broke.**

- A vote could change a past answer without a word. It could rename a table and give its name to a view of chosen rows, or replace a view, and `AS OF` then answered by the newcomer. Only tables and columns had been dated. A view now gets `NamedSince` too, and a dropped one keeps the hash of its name.
- After DDL, the proxy answered `ROLLBACK` with its tag and a notice, which most drivers discard, and an error outside `BEGIN` did not mention what stayed. Both are now errors that say so, and neither is of class 40, after which programs would run everything again.
- `ADD ... NOT NULL` on a table with rows failed and left its column, so the corrected migration failed too. The proxy now looks for a row first. A proposal cannot, since rows may come before it is enacted.
- The proxy signed a write with the catalogue that it had by then, which another session may have advanced since the write was bound. Validators then took a stale write for a fresh one. It now keeps the height from the binding.
- The proxy sent a whole `BATCH` again if it failed after one of its writes had been aborted as `table_altered`, although earlier ones had committed.
- A computed `UPDATE` or `DELETE` that found no row became no statement, and so passed a `REVOKE`. It now stays a statement if it is revoked, and otherwise aborts if a proposal is enacted before its commit.

**What held.** Packed images, bulk loads and the jobs' scans move stored bytes or decode them through `row`, so fills need nothing there.
Twelve clients wrote about 12,800 rows through two proxies, by `INSERT`, upsert, `COPY` and transactions, while 29 proposals swapped two names or changed a default, and one of four validators at a time was killed, paused or wiped.
Every confirmed row was there and no refused one, each in the column and with the default of its own height. That run did not hit the proxy's race even before its fix, and neither that race nor the repeated `BATCH` has a test.
Indexes, a materialized view, percentiles, an erasure and past answers over filled columns were right on each validator, a new mirror, a restored backup and a clone.

**The seeded draws are whole again.** `SET NULL` had failed because the client refused it for a `NOT NULL` column even if no row matched, and it now leaves that to the rows. Decimal places had failed because the test read 3.0 in JSON as 3.

## What the review left

- **Materialized views.** They lose their names in three ways: by their own `DROP`, with their table, and when their job fails. Each can be queried before that, so the one function that takes a view's name now records it.
- **`INSERT ... SELECT ... AS OF`** copied the past of a view that had taken another's name. Only a query's plan had been told of the name, and not the query inside a write.
- **A write carries its catalogue.** The proxy's fix was its own, while the SDKs and the command took the catalogue that the client had when it ran or signed the write. The binder now puts the height into the write.
  It is the catalogue's last alteration and not the table's, since a transaction names the least height of its writes, and would otherwise always abort if another of its tables had been altered later.
- **Packing.** The review was wrong that fills need nothing there. An image was taken apart into true values and put together as stored ones, so it failed its round trip and fell back to zstd. No row was lost.
- **A required column in a proposal** stayed if its constraint failed (AL1). Validators now reject `PROPOSE` and `ENACT` while the table has a row.
  That alone left a gap, since the rest of the enacting block runs under the old catalogue. So a row that comes later in that block is rejected, as it would be in the next.
  Dropping the column when its job fails was the other choice, but the rest of the proposal would have stayed. The proxy still looks first, since it commits a transaction's writes before it proposes.
