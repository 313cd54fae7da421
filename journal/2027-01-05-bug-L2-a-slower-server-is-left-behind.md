# L2: a slower server is left behind, and one crash then stops every write (open)

**How it shows.** One of four servers had a fifth of a core. After 50 s of one member's import it was 34 s behind, and a client that reached only it timed out.
A quick server was then killed, and no write was confirmed for 118 s, since the quorum needed the slow one to execute its whole backlog.

**The cause.** Every block may do the most work, and only the quickest quorum holds leaders back. Nothing bounds the work in a second.

**What was tried.** A prototype gave the chain a budget of work for each second. In the simulation, the slowest header's age beside a greedy member fell from 14.2 s to 1.0 s (p99).
It is not in the code. It held imports to about 6,000 rows a second, failed two existing tests of leaders, did not count waits for the disk, and never ran on real servers.

**The test.** `simulation: known_issues::a_crash_does_not_stop_writes_while_a_slower_server_works_off_an_import` is an expected failure.
