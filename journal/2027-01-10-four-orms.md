---
area: proxy
summary: Four ORMs are compared with PostgreSQL by what their applications print, and the proxy reads the few fixed idioms that they send
---

# Django, SQLAlchemy, Drizzle and Sequelize

**The problem.** No ORM was in `./check`. Sequelize could not connect, and Drizzle could not begin a migration. An application was written for each, run on PostgreSQL with its statements logged, and those were replayed on the proxy, which showed all the gaps at once.

| What stopped a tool | What was done |
|---|---|
| `SET TIME ZONE INTERVAL '+00:00' HOUR TO MINUTE` | Any offset of zero is UTC |
| Django found two constraints where it wanted to drop one, since a `UNIQUE` and its index had different names | The catalogues give the index the constraint's name |
| SQLAlchemy reflected `postgresql_using='trie'`, which no database takes in a migration | Every index passes for a `btree` |
| Sequelize reads the columns and the constraint out of an error's words | Broken keys are told in PostgreSQL's words |
| Two catalogues were missing, and `pg_description` was empty although there were comments | They are filled |
| A type that one connection of a pool had created was unknown to the next | The proxy's clients share the unused types |
| Drizzle's schema `drizzle` | It is made of the tables whose names start with `__drizzle` |
| Sequelize's `DO` block, and the function of its `findOrCreate` | Each is recognised as a whole |
| Drizzle's `with` nests rows by `json_agg` and `json_build_array` | The binder turns both into concatenations of text. A rewrite in the proxy would not have known the types, and so could not tell `1` from `"1"` |

## What was decided against

- **Schemas in general,** as tables named `schema.table`. `search_path` would then have to choose among them, in every client, or a name would silently mean the wrong table.
- **An interpreter of PL/pgSQL.** The tools send two fixed texts. Anything that differs from those is still refused.
- **Quicker blocks under `--dev`.** A statement about the schema takes three or four blocks, and Django's application sends 88. That was 106 s at the default of 250 ms, on a machine with a load average over 200. But an idle network stores a header for each block, and one for development may be left running for weeks. So only the test lowers the interval.

## Wrong guesses

SQLAlchemy and Django had "worked", but only a comparison of their reflection showed the first two faults of the catalogues. A dropped type was expected to free its name, but the dropped column still holds it. To catch that as a duplicate would have given a new column the old labels.

## What is left

`inspectdb` reads lengths and precisions from a result's description, which has none. `drizzle-kit push` needs two more catalogues, `JOIN ... USING`, `LATERAL` and `regtype[]` in the interpreter, and ends without a message. Sequelize's `sync({ alter: true })` fails at an enumeration's `USING (...)`. An index cannot be renamed. `DROP CONSTRAINT` leaves the index of a `UNIQUE`. Django's own test suite has not been run.
