---
state: fixed
---

# C8 and P6: a client in use missed a fork

**How it showed.** All servers went back to old copies, and so made a second history. A running client, whose write had been confirmed in the first,
got `verified` with no row from the second. The guarantees say that such a client stops for good.

**Cause.** A client asked for the *lineage*, the proof that a reply's history holds the client's newest header, only after a minute's absence or without a time reading.

**Fix.** It asks in every request. Two more ways round the check had to be closed:

- **Requests that overlap.** Both prove descent from the header that was the newest when they were sent, and the fork may come after it. So a reply that would replace a
  header to which it is not linked is refused as `Unlinked`, with no blame, and is asked for again. A strict read does not wait for a block again, but is held to the refused reply's height.
  Otherwise two processes that share a home could make each other wait for ever.
- **Caches.** A cacheable request named no floor, and so had no lineage. It now names its floor like any other.

**Tests.** `current/forks: a_phone_that_is_moved`, with and without caches, and `overlapping_requests_are_not`. The client's scripted servers now keep past headers in their
states (`tests/history.rs`), so that they can prove a lineage.

**Cost.** No format changed. A reply under the client's newest header, or under its child, is as before. Any other has one more lookup, which the server proves for that client alone.
*Measured* on 2,000 headers, it adds 682, 785 and 982 bytes after 2, 8 and 40 blocks. [On 600,000 headers](../current.md) a lineage took 1.1 to 1.5 KB. The reply to a lookup of one row took 966 bytes, so that about doubles.
A request that overlaps another may take a second round trip, in which a write is sent again. A cache now shares a reply only among clients with the same floor.

**Wrong guess.** Asking now and then, or checking later, cannot be complete. A lineage proves one header, and the fork may come after it.

**Review.** An independent review found two faults, and fixed them.

- *An overtaken page.* Where several servers work on one answer, a first page whose header was two or more below the client's newest was accepted unlinked, and could be of another history. It is now asked for again.
  A page that names a height up to its request's floor is still taken, since that state is in both histories. A quick liar cannot shut slower servers out by this, because later requests wait for one that was overtaken.
  With a block after every request, and other servers 2 to 25 times slower, a long total took between 0.6 and 1.6 times as long as before.
  The tests are `overlapping: a_second_opinion_that_is_overtaken` and `spoilers: slow_second_opinions_are_heard`.
- *A pending write held up queries.* An honest reply that a write was still pending after 8 s counted as `Unlinked` if any query had ended meanwhile. All later requests of that client then waited for the write, for up to 10 s each.
  Such a reply now counts as pending. The test is `overlapping: a_write_that_is_still_pending`.

Strict and plain readers, writers and an import that shared one home, on real servers and a mirror, all finished.

A further review read those two fixes against every order of the request's floor, the reply's header and the newest header, and found no fault. The tests that they changed are as strict as before, or stricter.
