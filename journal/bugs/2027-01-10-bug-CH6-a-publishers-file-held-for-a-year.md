---
state: fixed
---
# CH6: A publisher's file held for a year if the network's time ran ahead

An independent test of clocks found it. With `clock_ahead_s` set as the guide says, `checked.until_ms` lay 365 days ahead under a notice of 300 s, so a page trusted a stale file for that long.

**The cause.** The publisher dated the file by the network's time, and readers compare the date with a host's clock.

**The fix.** It takes the earlier of the network's time and its own clock. A slow clock at the publisher thus shortens the file's life, which costs only cross-checks, and a fast one cannot lengthen it.

**The test.** `the_file_of_a_network_whose_time_runs_ahead_holds_only_for_the_notice`.
