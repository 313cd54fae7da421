---
area: governance
summary: An enumeration gains labels at its end, older plans follow or are refused, and a new column gets no default
---

# An enumeration gains a label, but a table gains no column with a default

## The problem

A consortium could not add a kind of entry. Appending a label changes no row, summary or hash, since rows hold labels by their places. The hard part is clients. They plan by the catalogue that they know,
which was sound while a catalogue only gained tables and columns. Reading the code showed what an old list of labels would do:

| Use | What would have happened |
|---|---|
| A selected column, or a cast to text | The new label would have been shown as a number, in a verified answer |
| `LIKE`, which becomes a list of places | A query would have missed rows, and `DELETE ... WHERE kind NOT LIKE` would have deleted too many |
| The label as a constant or a parameter | It would have been refused until some other answer brought the catalogue |

## Decisions

These were argued and not measured.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where may a label go? | Last | Any other place renumbers stored rows |
| How does an old plan show it? | Its headings take the labels from the first reply's catalogue. Later replies show the same height | Planning every such query again needs its text, which the proxy's readings and kept plans lack |
| And a plan with `LIKE` or a cast? | The binder lists the enumerations that it read as text. Such a plan is made again, or else refused | Asking for the catalogue first would add a round trip to each. Only the proxy and writes with `RETURNING` do that |
| And a signed write with `LIKE`? | Its condition divides by zero at any later label, so it is rejected only if it meets one | Refreshing before signing leaves a race, and fails offline. A new kind of condition would have given a better message, but is one more rule to keep for ever |

An independent review found that a transaction which had read `kind LIKE 'p%'` reported the old list as its range, so a row with a newer label did not abort it. Such a transaction now counts the enacted proposals as read too.

Partial indexes needed nothing, because an implication never uses a column's possible values.

## A default for a new column was not built

PostgreSQL gives the default to the rows that exist. There are two ways to do that, and neither is small.

- **Read a missing cell as the default.** A row marks only which cells are not NULL, so this works only with `NOT NULL`. Updates, repairs and state syncs decode rows and encode them again, and would then get other hashes.
  So the encoder, the decoder and the verifier would all need the catalogue's defaults, on the path of every proof.
- **Rewrite the rows by a job.** That doubles the table's history, changes rows in closed books, and leaves a time in which an answer shows the default in only some rows.

A default for later rows alone would have given PostgreSQL's syntax another meaning, so the statement is refused with a hint.
