---
state: open
---

# G38: a faulty server ends a query with the proof of a stall that is over

This was known as a price of [the proof of a stall](../2027-01-08-a-proof-of-a-stall.md).

**How it shows.** For up to 5 s after a quorum is back, validators under load still stamp the stall's age. A faulty server can collect those stamps, and end a query that another server would soon have answered.

**Cause.** One proof ends a query, and stamps say only what was true as they were given.

**An attempt.** We had a query end only at the f + 1st proof, so that an honest server must give one. The test below then passed. But during a true stall each query then needs four calls among twelve servers, in place of one.
`a_proof_of_a_stall_ends_a_query_at_once_and_the_client_keeps_its_server` failed, and so did the last case of `faulty_servers_cannot_end_a_query_with_less_than_a_proof`.
The proof exists because such further calls kept narrow links full after a stall. That is worse than a query that must be asked again, so the attempt was dropped. Asking only one more server would not stop two liars.

**Test.** `troth-client: a_proof_of_a_stall_that_is_over_ends_no_query` is expected to fail.
