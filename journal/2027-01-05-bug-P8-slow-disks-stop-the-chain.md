# P8: slow disks stop the chain (open)

**How it shows.** No server is faulty, and there is almost no load. With a mean sync of 300 ms on 4 of 12 servers, or of 200 ms on all, no block was made in 40 s.
Three slow servers, or 50 ms on all, only slowed the chain. It resumes once the disks are quick again.

**The cause.** A round's timeouts are constants, 750 ms and 1 s, and one round took 19 syncs on one server. So every round is given up before it can end. Slow links or cores should do the same (not tried).

**What was tried.** With `leader_timeout_ms = 4000`, `round_timeout_ms = 6000` and `silence_timeout_ms = 12000` the same disks made 16 and 18 blocks, and no request failed.
Operators can set those, but a faulty leader's turn can then cost that long. Timeouts that grow while no block becomes final were not tried: the engine takes them only at its start.

**The test.** `simulation: known_issues::the_chain_moves_on_slow_disks` is an expected failure.
