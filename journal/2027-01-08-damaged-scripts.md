---
area: sql
summary: How a script that is cut off or has lost its `BEGIN` is kept from writing, and what cannot be seen
---

# Damaged scripts

**The problem.** An independent review emptied a table with a query that was cut off, followed by `BEGIN; DELETE FROM t; ROLLBACK;`.
The query took `BEGIN` for a name, so the `DELETE` committed alone. After `AS` the exit code was 0. A file that ended in
`DELETE FROM t `, before its `WHERE`, deleted every row. [The first fix](bugs/2027-01-07-bug-Q34-a-begin-was-taken-for-an-alias.md) covered only a bare alias, and is now deleted.

Programs talk to `troth sql` on stdin, where each statement must be answered at once and a failure must not end the run. So stopping at the first error cannot be the whole fix.

| Change | What it alone catches |
|---|---|
| `-f` and `-c` stop at a failure | any damage that causes an error before the writes |
| A last write needs `;` | a shortened `DELETE` or `UPDATE` |
| Six words are reserved, even after `AS` and a point | `FROM t AS BEGIN;`, which caused no error |
| An alias that ends in `begin` is refused before `;` | `FROM t WHEBEGIN;`, a cut in the middle of a word |
| A failed statement is searched for what is left of a `BEGIN`, in quotes and comments too | `BE;` and unclosed quotes, while a program waits for each answer |
| Reading ahead for a `COMMIT` or `ROLLBACK` without a `BEGIN` | a `BEGIN` that is lost whole or falls into a `--` comment, and a file that has lost its start |

**Options that were considered and not built.**

- Holding back every write on stdin after any syntax error would be simpler. It breaks the promise that later independent writes commit.
- Always reading ahead on stdin would make `INSERT ...; COMMIT;` depend on how fast its bytes arrive. So stdin reads ahead only after a sign of damage.
- Refusing every write without `;` from psql would break `psql -c "DELETE ..."`, which sends the same bytes as a cut-off file. The proxy refuses it only after a statement that had a `;`.
- Leaving `start` unreserved would spare a common column name. But `START;` begins a transaction in Troth, and `FROM START TRANSACTION` reads as a table and its alias.

**Stored text.** Saved answers and agreed schema files hold SQL, so the grammar takes a `Dialect`, and the first one reserves none of these words. Catalogues hold no SQL.

**The tests.** The unit tests cut a script at every byte, splice five forms of `BEGIN` after every cut, and remove every span after its first line.
Tests of real processes repeat the cuts through `-f`, `-c`, a pipe and psql, and require that no receipt exists afterwards. The libraries take one statement in each call.

**What remains.** Damage that leaves a sound script, such as the loss of a whole `WHERE` clause before its `;`, cannot be seen. On stdin and through psql, nor can a `BEGIN`
that vanishes without a trace. A psql file that is cut off in its very first statement looks like `psql -c`.

**An independent review** cut a script of its own at every byte, with and without a transaction spliced after the cut. It ran the 3,998 cases against a real server of a network
that the first release had founded, through `-f`, `-c`, a pipe, a pipe that was fed line by line, and psql (measured). Sixteen cases wrote what was not meant.
In all of them a `--` comment had swallowed the `BEGIN`, eight in the slow pipe and eight through psql.

- A comment that ends in `BEGIN;` after other text now counts as a refused `BEGIN`. That also keeps a transaction that is cut off in a comment from committing with the next one.
- A cut that leaves exactly `-- BEGIN;`, or prose that ends in ` begin;`, is still caught only by reading ahead, since people write both on purpose. psql drops such comments, so the proxy never sees them.
- On stdin, sound writes before a lone `COMMIT` or `ROLLBACK` were refused after a rejected write, after an earlier lone `COMMIT`, or if their text held the word "start". None of these is a sign of damage any longer.
