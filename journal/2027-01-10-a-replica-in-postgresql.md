---
area: sql
summary: Why troth replicate compares versions between two heights, keeps its state in the replica, and speaks through psql
---

# A replica in PostgreSQL

## The problem

BI tools and heavy analysis want a local database. Members had to write glue around `troth watch`, which follows one table, so their tables were of different heights and broke at each change of the schema.

## Finding the changes

| Option | Why |
|---|---|
| A subscription for each table | Each moves at its own pace, so their changes would have to be held until all had passed a height. A backlog would replay every version in between. |
| **Two queries for each table, between the last height and the new one** | Kept. One gives the keys whose versions have ended, and the other the rows that have begun. Summaries bound `_since` and `_until`, so both proofs follow the change. The first copy is the same step with no last height. |

The height and its header are written in the same transaction as the rows, so there is no cursor file that could disagree with them. At a start the network must prove that header, which refuses another network and a history that was given up.

An erasure makes no new version. A table that `troth_erasures` names is therefore copied again in full, which is simple but slow for a large table. Fetching only the erased keys is left to do.

## Speaking to PostgreSQL

`tokio-postgres` would add a driver to the shipped binary, and it knows neither `sslmode=verify-full`, nor `.pgpass`, nor service files. `psql` has all of those, and reads the script that `troth dump` already writes. The price is that it must be installed.

## What was seen

The test kills the command at random moments under inserts, updates of keys and deletes, until it has compared ten different heights with `AS OF`. Nothing has been timed. A table whose columns change otherwise than by being appended is dropped and copied again, which no statement can cause yet.

## An independent review

The replica equalled the ledger after an outage of the network, after one of two replicators was killed, and after PostgreSQL crashed. The second replicator waited for the first, and the crash stopped it with psql's message.
Names with quotes, backslashes, `|`, `$$` and `:`, a table called `ended`, and the texts `\.` and `done` were copied rightly. Nothing broke.
