---
area: recovery
summary: A clone is an ordinary genesis whose first rows come from a backup, with their versions lowered below zero.
---

# Cloning a backup

The only quick way to a staging network was to copy the validators' folders. A copy has the original's id and keys, and a test had one's `DELETE` commit on the other (G2). The safe way was `disk read` to CSV and `--load`, which takes a command for each table, and drops all earlier versions and who wrote them.
That was also the only way out for a backup whose validators had deleted their keys (G6).

| Option | Verdict |
|---|---|
| Begin the clone at the backup's height, with the same versions and headers | `AS OF` would keep working. But height 0 is the genesis in the verifier, the engine and every client, and the old headers name another network. |
| Only the live rows | It needs no new idea, but a ledger's point is its history. |
| Lower every version by one amount, so that all are negative | Chosen. Benchmarks already load such rows, so every query handles them. Receipts move by the same amount, and a row still joins its receipt. |

The backup is one more source for the genesis, beside `--schema` and `--load`. So trials, `--parties`, `cluster join` and `cluster check` needed no second path. It is read by the verified pages that `disk rebuild` uses, into the builder that sorts on disk, so it holds one page beside the builder's bounded memory. No large clone was timed.

Three things do not carry over as they are:

- **Keys.** They come as revoked rows, since the app finds the name of a writer there. A new member's key that is among them would join twice, so it is refused.
- **Views.** A view sees the columns that its tables had at the genesis. In a clone that would be today's, so the catalogue notes the old widths in each view.
- **Jobs.** A cursor names versions, and a constraint without its job would pass for checked. A backup with an unfinished job is refused.
