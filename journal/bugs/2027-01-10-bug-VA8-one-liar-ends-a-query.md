---
state: open
---

# VA8: one liar ends a query that a materialized view serves

**Found by** an independent test of queries beside PostgreSQL.

**How it shows.** A server sent true pages of all rows in place of the ten greatest groups. The client ran out of its memory for groups, and asked no other server.

**Cause.** `Answer::is_too_large_however_cut` assumes that every server would have to send all groups.

**A fix to try.** Let it be false unless the scan wants all groups. Distinct counts and percentiles need the same.

**Test.** The expected failure `va8_...` in `crates/troth/tests/open-bugs`.
