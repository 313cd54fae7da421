---
state: fixed
---

# T1: a server said `ready` before it could vote

**How it showed.** A script emptied one server's disk at a time, and waited for `troth status` to say `ready` before it took the next.
With 4 servers the chain halted for good in 3 of 5 runs.

**Cause.** A server with a new disk sits out the rounds in which it may have voted before. It answers queries and signs headers meanwhile,
and `ready` looked only at those. The next server was taken down while the first still counted among the f.

**Fix.** The service knows the last view that the server sits out, which is the greatest of all until the inquiry has ended. `ready` is false until
a block of that view or a later one has been executed. `troth status` says "catching up" meanwhile.

**Test.** `troth: rejoining::a_server_with_a_new_disk_is_not_ready_until_it_votes`. It failed in 4 of 4 runs without the fix. The script then finished in 3 of 3 runs.

**Cost.** `ready` comes a few rounds later after each start. No format changed.

**A wrong guess.** The first form of the test only took the next server down, and passed without the fix when the chain was quick enough. It now also checks
that the server has decided which rounds to sit out.

**Review.** An independent review compared `ready` with the gate that holds votes back, and repeated the test on a busy machine. It found nothing.
