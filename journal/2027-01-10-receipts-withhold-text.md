---
area: sql
summary: A receipt says where in the transaction a text is, and the writer's client puts it back
---

# Receipts withhold text

**The problem.** A failed `ASSERT` kept up to 160 bytes of each side in its receipt, for ever. Reading every reason showed eight more that copy a key, such as `unique_violation` with an e-mail address. A rejected write stores no row, so nothing could erase that text.

| Option | Result |
|---|---|
| Leave the text out | An import's error no longer says which of its 500 rows failed. |
| Keep a hash | Anyone could confirm a guess, unless it is salted with the transaction's own salt. That would work, but it hashes every text of the transaction on the client. |
| Keep the text's place among the transaction's texts | Chosen. It says nothing of the content, and the client that sends the write shows the same message as before. |

Numbers, times, UUIDs and labels stay. So does the key in a `conflict`, which is the primary key of a committed row, and the name in `name_taken`, which is the schema's.

**The cost.** `troth outcome ID` shows `(withheld)`. So does the writer's error for a text that came from a stored row and not from the write.

**An independent review.** At first a failed job withheld text too. `troth jobs` then said only that "another row has name = (withheld)", so nobody was told which rows to correct, and a test of real processes failed.
That text comes from a committed row, which the table's history shows anyway, so a job keeps it as before. Whatever comes to erase rows must also clear the `detail` of `troth_jobs`.
