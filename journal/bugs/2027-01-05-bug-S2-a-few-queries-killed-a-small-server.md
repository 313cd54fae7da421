---
state: fixed
---

# S2: a few queries killed a small server

**How it showed.** Eight clients without a key asked a server of 512 MB for about the 8,000th largest amount of 12M rows. It was killed.

**The cause.** A proof could hold 128 MiB of each of two tries, on three threads, where the division of memory gave each core 40 MB.
The threads that try queries as cheap ones were limited in pages and not in bytes, and a page can take 100 KB.

**The fix.** A proof holds 12 MiB of both tries together, or a 512th of a large server's memory. Each of its steps releases what it has opened.
A cheap attempt stops at 4 MiB. The division counts these for every thread that proves, including those for state sync and those that wait for the disk.

**A wrong guess.** The prototype applied its limit to every attempt. But the paths to a page's two ends can take megabytes with the worst keys, and such a table
could then not be paged or state-synced. So the last attempt, in the order of the primary key, is bounded by where its search stops.

**The tests.** `memory_peaks: a_query_holds_no_more_than_its_threads_share_of_the_memory` took 115 MB before, and `a_query_that_is_tried_as_a_cheap_one_holds_little` 11 MB.
The first case now peaks at 239 MB under a real cap, and all 24 answers are verified.

**The cost.** A query that opens many segments takes more pages: at 12M rows, that one went from 9 to 23, and a search on a column without an index from 8 to 29.
A server uses one core for each 200 MB, where it was 160, so one of 512 MB uses two. One of 2,925 MB has 283 MB of cache where it had 322, and holds 20,000 idle connections where it held 22,000.

**Review.** An independent review found three things that a query held and no limit counted. The rows that a join gathers for its later scans are now charged to a cheap attempt's ration, and so are the values that its links copy.
Each of many links copied the same column, so 1 MB of rows took 18 MB; a piece that more than four links draw on is now smaller in proportion, and so takes more pages.
A request can be 70 times larger when it is decoded, so one over 32 KiB now goes straight to the few threads for costly queries.
`the_links_of_a_join_do_not_multiply_what_it_holds`, `a_ration_counts_the_values_that_a_join_copies` and `a_request_with_a_very_long_list_is_never_a_cheap_one` fail without these changes.
