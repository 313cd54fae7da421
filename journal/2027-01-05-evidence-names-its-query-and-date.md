---
area: proofs
summary: Saved answers show their query and the date of their rows; transaction ids have a checksum
---

# Saved evidence names its query and its date, and ids have a checksum

In both findings of an independent review, every proof was true, and answered a question that the reader had not asked.

## Saved answers

The review moved `AS OF HEIGHT 1` from the SQL into the file's `pinned_at`. `troth verify` then showed the first block's rows as "355 ms old",
because it dated them by the header that proved them. In JSON it printed no SQL, so `0 * sum(amount) AS sum` passed for a sum.

- The age is now that of the block whose state the rows show. If the proving header is later, the file must also prove that block's header, which costs one
  more request when saving. Printing no age for such answers would have been simpler, but a multi-page answer is often one, and readers want its date.
  Dropping `pinned_at` would have left the same trick to an `AS OF` that is hidden among comments.
- Every format prints the SQL, without comments or line breaks, and that very text is what is checked. For CSV it goes to stderr, since stdout holds only rows.
- `--expect SQL` compares plans, so spacing and case do not matter. `--max-age` refuses an old state. A program that accepts a stranger's file should give both.

## Transaction ids

Servers can prove that no block includes a mistyped id, so one wrong digit gave "expired … it is safe to redo" for a write that had committed.
An id now ends in 4 bytes of a hash over the network and the rest of it. All 1,320 changes of one digit in the test's id are refused.

Replacing the end of the transaction's hash by the checksum would have kept ids at 80 digits, but lowered their collision resistance to 112 bits.
Adding it only when an id is printed would have needed the network wherever one is, such as in the message of an abort.
