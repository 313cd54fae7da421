---
state: fixed
---

# T7: a query about a time before the founding timed out

**How it showed.** `SELECT ... AS OF '2026-03-01T12:00:00Z'` on a newer network was refused in 0.1 s if all servers answered, but timed out after 20 s if one was away.

**Cause.** Servers refused it without a proof. A client believes such a refusal only when every server has made it.

**Fix.** The server sends the piece that the protocol already defines, which proves that no header is dated by that time, and ends the reply there. The client stops at the first such proof.
The piece is checked against the state root before it is believed, so a liar cannot use this to end a query about a later time.

**Test.** `troth: faults::a_query_about_a_time_before_the_founding_is_refused_though_a_server_is_away`, which ends in `timeout` without the fix.

**Cost.** None. Such a query now gets a reply with status 200 in place of a refusal.

**Review.** An independent review confirmed that the piece must be whole, and is checked against the state root, before it can end a query.
