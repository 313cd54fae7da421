---
area: proxy
summary: PostgreSQL's protocol; its catalogues, its default isolation, and counts of rows
---

# The PostgreSQL proxy

## The problem
Auditors have psql and drivers. Those expect more than Troth's SQL: a session, typed parameters, counts of rows, and PostgreSQL's own
catalogues. None of that may weaken what an answer means.

## Choices

**`pgwire` for messages only.** Its server layer would still leave us the part that matters: when an implicit transaction commits,
and what is said before that. Its messages may be 1 GB long and it mends bad UTF-8 silently (*read*), so frames are bounded and checked first.

**A small interpreter for the catalogues,** over `sqlparser`'s tree. `\d+ table` is 13 queries in psql 15, and SQLAlchemy and JDBC write
others (*measured*, from their logs). Only the last option was built.

| Option | Why not |
|---|---|
| Match the text of known queries | each version of each tool writes other text, and a person's own query on `information_schema` matches none |
| Troth's own grammar | it ships to phones, and would need subqueries, unions, arrays and regular expressions |
| SQLite in memory | every query needs rewriting for arrays, `unnest` in a select list, `ANY` and casts, including the parts about tables that are empty here; and it has no booleans, which drivers need for a result's types |
| An interpreter, of about 1,800 lines | chosen. It refuses a thing only on coming to work it out, and a column of an empty catalogue need not be declared |

The ledger's grammar is tried first, and the interpreter is given no phone. So it cannot answer for a ledger's table.

**The whole answer before the first row.** A reading may start over with another server, and a row that has been sent cannot be taken
back. To stream would mean an error where `troth sql` recovers, and rows that a careless program keeps. The cost is the wait, and a temporary file.

**READ COMMITTED does not pin.** psycopg opens a transaction unasked. With the client's `Session`, a dashboard would show the height of
its first query for ever, and no driver would say so. Now each query is current, and the commit names the height of the first with the
ranges of all. If none of those has changed since, every query saw the state at the commit, so writers stay serializable. A reader that wants one height
asks for it, as in PostgreSQL.

**Counts are proven.** A receipt has none, and programs such as SQLAlchemy's ORM take a wrong count for a lost update.

| Option | Why not |
|---|---|
| Put counts in receipts | it changes the state of every network, and a statement inside `BEGIN` needs its count before the commit |
| Count by an ordinary read | every `UPDATE` of a busy row would then conflict |
| Count afterwards, by `_until` in the history | chosen for a write by itself: exact, and it cannot fail the write |
| Count first, and add a guard that the count holds | chosen otherwise: it fails only if the count was wrong |

Each count reads back the transaction's earlier writes, so a batch costs its square: 500 updates in one transaction took 2.5 s, and
2,000 inserts 0.24 s (*measured*, dev build, 4 servers on one busy machine).

**08007 for an unknown outcome,** and not 40003, since retry loops catch all of class 40.

**No password, but only the proxy's own user may write.** Linux lists the owner of each socket, so this needs no set-up. A
closed socket is listed as root's, so only an open one counts.
