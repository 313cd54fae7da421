# J2: a mirror of mirrors never catches up if its snapshot outlasts their feed (open)

**How it shows.** A mirror follows only mirrors. By the time that its snapshot is whole, they no longer have the next block. It takes another snapshot, and so on for ever, and never answers.
This was first found by reading, and the test now reproduces it on real processes.

**The cause.** A mirror has no log, and keeps only `limits.feed_bytes` of blocks, which is about a minute of the peak. A mirror that fetches a snapshot pulls no blocks meanwhile.

**What was tried.** No fix was. The mirror could keep the blocks that follow its snapshot while it fetches that. Until then, let it follow a voter too, or raise its upstreams' `feed_bytes`.

**The test.** `troth: known_issues::a_mirror_of_a_mirror_catches_up_though_its_snapshot_outlasts_the_feed` is an expected failure.
