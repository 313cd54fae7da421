---
area: sql
summary: A transaction's write is run on the client against proven rows, so that a broken constraint fails its own statement
---

# A constraint fails its own statement

**The problem.** After a duplicate `INSERT`, a transaction's `SELECT` showed two rows with one primary key. The error came only at the commit, so Django's nested `atomic()` lost the sound rows too.

| Option | Result |
|---|---|
| A trial transaction for each write, as the proxy sent before a Flush | It takes a block and quota, and the whole transaction is sent each time. It had caused four bugs |
| One server tries the writes | A liar could hide a violation, and so a query would still show it. It needs a new endpoint |
| Check only before a query, or after a savepoint | It is cheaper for scripts, but the error would belong to another statement, and drivers would still lose it at a Sync |
| Run the write on the client, on proven rows | Chosen. The rules of one row moved into `model`, so validators and clients share them |

**The design.** `WriteCheck` fetches the rows that a statement replaces, and then the holders of the keys that it adds and removes. It reports none as read, so a blind write still cannot abort.
We first meant to ask through the code that shows a query its transaction's writes. But that refuses a table with a generated id, and reads back every earlier write for each statement. So a transaction keeps a log of its effects, which a savepoint cuts short.

A check must never fail a write that could commit. It passes over whatever reads a generated value. A comparison with `now()` fails only if it is false both now and an hour later. Trying only those two times on the whole `CHECK` was a wrong guess: `at BETWEEN now() - 5 min AND now()` can be false at both and true between.
Rules over sums stay at the commit, because a double entry is unbalanced after its first half.

A failure after a savepoint tells the caller about rows, so the key or the condition behind it counts as read. A write that passes and is rolled back counts as none, as in PostgreSQL.

**Heights.** In the SDKs and the command, the first write fixes the height, or a later query could meet another's row with the same key. The proxy's `READ COMMITTED` cannot do that. It runs all writes again at a later height before it shows them there, and fails with 40001 if they touch other rows or break the schema.

**Round trips,** as `answers: checked_writes` counts them. Before, each took none, except that the proxy counted an `UPDATE` or a `DELETE` in one. It now takes that count from the check, unless it must report it as a read.

| Statement | Round trips |
|---|--:|
| One row with a key, a `UNIQUE` and a foreign key | 2 |
| A further row with the same parent | 1 |
| One row with only a generated key | 0 |
| An `UPDATE` that changes no key | 1 |
| A `DELETE` from a table that another refers to | 2 |
| The signer's member, for `OWNED BY` | 1 for each process or SDK transaction |
| 3,000 rows with a key, a `UNIQUE` and a foreign key | 3 |
| An `UPDATE` of 3,000 rows | 1 |
| 3,000 composite keys, with 30 or 3,000 values in the first column | 1 or 16 |
| 3,000 rows under a unique index on `lower(name)` | 167 |

The last is high because such an index is in the order of the column itself, so each name takes 32 ranges. One request could also hold the scans of several tables, which would bring the first line down to 1. That needs a change to the verifier's answers, and was not built.
Thousands of statements take thousands of round trips, so TypeScript's `write`, which can run no query, skips the check, and `troth sql --defer-checks` does too.

**The download.** The check adds 16 KB in Brotli to the part that only writers load, so that part's ceiling rose from 430 to 450 KB. The derived `==` of an error had pulled 2 KB into the first part, which a `matches!` avoids.

**The dry runs are gone.** They also caught a key's scope, expiry and quota, so the proxy now reads those before it answers a Flush outside `BEGIN`.

## An independent review

It ran psycopg through the proxy against a server of Troth 0.2.1, under rules 3.

**Fixed.** Under `READ COMMITTED`, an upsert or a write with `RETURNING` was checked on what earlier writes had made of older rows. The earlier writes were then checked again, but it was not, so a query showed 101 under `CHECK (n <= 100)`. Such a write is now worked out again at that height, which repeats its round trips.
Of 64 expressions in a lone write's `RETURNING`, 14 that 0.2.1 answers were refused. Three of those, with `coalesce` or `age`, now pass.

**Open.** The other eleven are WC2. They need bounds on each part in place of trends.
A foreign key to a table with a pending id is not checked, even after `RETURNING id`, so a query can show an orphan (WC1). A guard on the foreseen ids could settle the case with `RETURNING`, and no row can refer to a pending UUID at all.
A transaction of 1,000 single inserts took 11.4 s before its commit, against 0.2 s in 0.2.1. That is one run of a debug build against a release, on a crowded machine. Each insert takes a round trip, and goes through all earlier effects. A `COPY` of 3,000 rows took 0.1 s, and 0.5 s under `lower(name)`.

**Held.** Duplicates and lost parents that another commit caused gave 40001, also in subqueries, unions and cursors. Updates of keys and rollbacks to savepoints were right. The move of the row rules changed only their types of error.
A server that lags can still cause a false 23503 for a parent that another client has just written, as it can give a query an old answer. Only a network of one server was tried, where none of 30 tries did.
Six clients ran checked transactions with savepoints for 50 s on seven servers, with two liars, two kills and a pause. All 1,113 committed, each broken constraint gave its code, and no row was lost or added. That was before the fix above.

## Foreseeing the keys of parents (WC1)

The check used to pass over a foreign key as soon as its parent table had a pending value in the key. It now works out the keys that those rows would get at the transaction's height.
An id is the greatest that the column has held, plus the number of the row's insert. A time is the header's date, or that date plus a transaction's longest life, so that a `DATE` is right across midnight. A UUID cannot be named.
The greatest id is asked only when a value has no other holder, and is not reported as read, so nothing aborts for it.

Guarding the foreseen ids, as the review proposed, would have covered only `RETURNING id`. Refusing the later query would have stopped every mapper that inserts a parent and a child.
The check still passes over a parent table after an `UPDATE` that sets its key from a value that is yet to be generated, and over the children of a `DELETE` whose condition names such a value.
