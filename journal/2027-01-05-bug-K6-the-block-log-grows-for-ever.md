# K6: the block log grows in memory and open files for ever (open)

**How it shows.** After 173,800 empty blocks a server held 40 MB and 53 files of the log, against 29 MB and 12 with a trimmed log.
An idle chain makes four blocks a second, so every validator takes about 25 MB and 84 files more each day (*computed*). We did not run one until it was killed.

**The cause.** `limits.blocks_kept` is unset by default. The log keeps every file open, and indexes every block in memory.

**What was tried.** A prototype kept about a day's blocks by default. An independent review showed that this adds a halt: a server that was away for longer needs a snapshot,
and peers that have all restarted offer none while the chain waits for that server. It also lets a peer that doles out blocks keep a validator from its snapshot (Y3).
Both must be closed first. Operators may set `blocks_kept` themselves, at those risks.

**The test.** `simulation: known_issues::the_block_log_stops_growing_with_the_default_limits` is an expected failure. It counts files, with the limits scaled down 4,096 times, and does not measure memory.
