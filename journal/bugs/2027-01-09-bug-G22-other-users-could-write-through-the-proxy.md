---
state: open
---

# G22: outside Linux, other users could write with the proxy's key

**Found by** a review of the documented limits.

**Cause.** Only Linux lists the owners of sockets in a file. Elsewhere the check was skipped.

**The fix.** There the proxy asks `lsof` whether a process of its own user holds the client's end. If that cannot be shown, the client can only read. macOS ships `lsof`.

**Test.** `troth-proxy: peer::tests::lsof_tells_whose_the_far_end_is` runs the real `lsof`, but on Linux. No other system was run.

**Cost.** Outside Linux, a proxy with a key starts one process for each connection.

**Other options.** A password would break every stored connection string, and in psql's arguments other users could read it. Many drivers cannot use a Unix socket.

**What is left.** Any program of the same user can write. It could also read the key's file, or a file with a password, so no secret would keep it out. `a_program_that_knows_no_secret` stays an expected failure.
