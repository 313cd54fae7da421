---
state: fixed
---

# T10: a stall of the machine failed the benchmark's queries, and so a test

**How it showed.** `bench: visits_are_cut_short_before_any_query_lacks_a_socket` failed once on a very busy machine. Pausing its load process for a second makes it fail too: 243 queries were not sent.

**Cause.** After a stall, all overdue queries start at once. The test has 400 sockets for 500 queries a second, and a query that found none failed at once.

**Fix.** A visitor's query waits its turn for a socket, for up to 5 s, and the wait is reported as the load's lateness. At most four queries wait for each socket. The test is unchanged.

**Test.** By hand, since a test that pauses itself would have less room for the machine's own stalls. It passed with the load paused for 1, 1.5 and 2.5 s, and with the server paused for 1 and 2.5 s.
A stall of over about 4 s would still fail it (computed).

**Review.** An independent review read the fix, and found no fault. The wait comes before a query's `sent` time and after its `due` time, so it hides no latency. The pauses were not repeated.
