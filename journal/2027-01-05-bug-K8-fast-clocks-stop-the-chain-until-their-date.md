# K8: after a quorum's clocks were fast, the chain waits for their date (open)

**How it shows.** The clocks of a quorum are fast together, and are then put right. Writes and reads stop until the true time reaches the newest block's date, be that in seconds or in a year. The servers' logs say so.

**The cause.** Dates never go back, no server votes for a block from the future, and clients refuse such a header. If dates could go back, an expiry would not be final, and a liar could pass off the headers of the fast spell as current when their date came.

**What was tried.** In a prototype all operators set `timing.clock_ahead_s`, so that the network stayed ahead. Reads and writes resumed on real servers after a year's error, and an independent review found that sound.
It is not in the code: `troth verify --max-age` would take a saved answer for fresh for as long as the offset. Keeping a jump out of the chain by the monotonic clock was not tried.

**The test.** `simulation: known_issues::writes_resume_after_all_clocks_were_a_year_fast` is an expected failure. A cure that needs the operators would have to add their step to it.
