# C9: a slow link never gets a full page (open)

**How it shows.** Among 12 honest servers, an answer of 12,000 rows times out at 256 kbit/s. A total that reads 40,000 rows times out on a shared link of 2 Mbit/s,
although one server alone gives it in 9 s.

**The cause.** A call is cut off after 15 s however well it is arriving, and a client cannot ask for smaller pages. The reply to a total is expected to be short,
so it is hedged while it arrives, and the copies fill the link.

**It is open.** The cure is a size in the request. Pages that take under a turn would also need none of the probes that the fix of C4 added.

**The tests.** `spoilers: an_export_finishes_on_a_slow_link` and `a_long_total_finishes_on_a_slow_link` are expected failures.
