---
state: fixed
---

# C11: a write that was reported as "nothing was sent" committed later

**Who found it.** An independent tester of the clients.

**How it showed.** One sync of the client's home failed. `troth sql` said that nothing was sent, and the proxy gave 58030. The user paid again. A later `troth outcome` found the first write in the home and sent it,
so 10 was paid twice.

**Cause.** The file can be whole although its sync failed. Both programs took a failure to keep the write for a failure of the write. The packages already reported an unknown outcome.

**Fix.** Both now report an unknown outcome with the transaction's id, which `troth outcome` settles.

**Tests.** `writes::a_write_whose_sync_fails_in_the_home_is_not_called_unsent` and `proxy::a_write_that_the_home_fails_to_keep_has_an_unknown_outcome`.

**Cost.** If the file was never made, the user learns only at the write's expiry that it is safe to redo.

**Rejected.** Removing the file is not enough. That can fail too, and another process may have sent it meanwhile.

**Review.** An independent tester reran the failing sync through both programs. Each reported an unknown outcome, which `troth outcome` then settled as committed. No other caller of `keep` takes its failure for the write's.
