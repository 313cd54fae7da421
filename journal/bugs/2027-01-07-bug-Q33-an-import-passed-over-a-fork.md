---
state: fixed
---

# Q33: a repeated import passed over a fork

**How it showed.** An independent tester imported 500 rows, started the network again from older backups, and ran the same import with the same home.
It printed `500 rows imported` and exited with 0, although the table had none of them. It did so even when the home held the evidence of the fork. That broke promise 40.

**The cause.** An import keeps a record of its progress in the home. If the record left nothing to send, the import asked no server, and so never reached the client's check for a fork.

**The fix.** An import that finds a record first fetches a current header, which must extend the history that the home has seen. Otherwise it stops with exit code 1, and counts no rows.
The record lies in the home, so the new home that [a second history](../../docs/restoring.md) calls for also imports the file afresh.

**The test.** `forks::an_import_whose_rows_were_lost_with_their_history_stops_at_the_fork`.

**The cost.** A resumed import makes one more request, and a finished one can no longer be repeated while the network is out of reach.

**Review.** An independent tester reran the first case on real servers. The import stopped with exit code 1, both when it found the fork and when its home already held the evidence.
Another import was killed 15 times and resumed, and stored each of its 26,927 rows once. A second history that is shorter than the first was not tried.
