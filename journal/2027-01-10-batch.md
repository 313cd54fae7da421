---
area: sql
summary: BATCH splits a large UPDATE or DELETE by ranges of the primary key, on the client
---

# Writes in batches

**The problem.** An update of 20,000 rows is over the limit on work, and its author had to split it by hand.

| Option | Against |
|---|---|
| Split any large write unasked | It would no longer be atomic, and nobody would know |
| A job that validators run | It needs new rules, and must keep the signer's rights while keys change |
| Repeat the write with a `LIMIT` until no row is left | `SET n = n + 1` never ends, or writes a row twice |
| **Ranges of the primary key, on the client** | A killed client forgets where it was, unless [its home keeps that](bugs/2027-01-10-bug-KN39-a-killed-batch-wrote-rows-twice.md) |

Each batch asks for the key of its last row, and adds that range to the `WHERE`. So a write that validators can evaluate still reads nothing and never aborts.
The batches are made as text and planned again, which lets them follow a change of the schema. Only this option was built.

## An independent review

The proxy could end a half-done `BATCH` with an error of class 40, after which programs run the statement again. It now retries an aborted batch, as `troth sql` does, and reports 55000 if rows have been written. This was found by reading, and no test provokes it.
A key of nine types agreed with PostgreSQL. Eleven passes over 400 rows, under load and while validators were paused and killed, added exactly 11 to each. After a timeout, the error named the right row.
