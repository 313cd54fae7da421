---
area: testing
summary: A server's port for metrics was nobody's, and took another test's port; all tests now reserve blocks of 100 by one rule
---

# The ports of tests

CI failed once, when a test of `crates/server/tests/host` got `AddrInUse` for `http_listen`. Its fixture had chosen two random ports, and had claimed each with a UDP socket.

## The cause

A server listens on a third port, for metrics, which is 25 above its port for peers. The fixture had not claimed that one. It could therefore be the port of another fixture, which lets go of its listeners just before its server starts.
The server that took the port passed its test, so nothing pointed to it.

| 600 runs of that test, 40 at a time | Failures, all `AddrInUse` |
|---|--:|
| Two random ports | 3 |
| A block of 100 | 0 |

Our first guesses were wrong. The gate reopens its socket only after a pause, the server forks no child that could hold a listener, and no other harness reserved ports in that range.

## The rule

Whoever listens on the last port of a block of 100 has them all, and only the holder may bind the others, even to try them. The tests of real processes already did this.
It is in `crates/server/src/port_block.rs`, `scripts/ports.py` and `js/testing/troth.ts`, once for each language. These broke it, and only the first has been seen to fail:

| Where | How |
|---|---|
| The host tests | See above. `a_server_listens_only_on_reserved_ports` checks every port in their settings. |
| The bindings' tests | They tried a block's ports before they held it, so a server that was starting there could find its own port taken. |
| nginx in the tests of caches | It got a port that the kernel had chosen and the test had let go, which any outgoing connection could take. |
| `scripts/check-packages` | It had the fixed port 7600. |
| `scripts/check-guide` | One guide began on port 7400 right after the servers of the last were sent `SIGKILL`. It now waits for its blocks, and holds them. |

A network namespace for each test would need no rule, but it needs privileges, and Chromium takes a machine with only loopback to be offline.
Programs outside the tests need not keep the rule. A search for fixed names of folders and files found none that tests share.

## Other chance failures

A test in `failing_over.rs` counted a client's calls until a timer of 1,450 ms fired, and the next call was due at 1,500 ms. A thread that woke 50 ms late would have counted it. We found this by reading.
The test now notes when each call was made, and counts those before the same deadline. It still needs a file to be fetched within a second, so its module has joined the profile `timed`.

We then repeated 141 tests of Rust, the expected failures and the newest tests of the browser, at a load average of about 200 on 32 cores. Three failed once each:

| Test | What happened | What changed |
|---|---|---|
| The app's `halt.test.ts` | 11 s after two servers were sent `SIGSTOP`, a phone still took a header for under 10 s old. We suspect that they ran on until the signalled thread had a core, but have not shown it. | The harness returns only once the process has stopped. |
| `a_replica_that_is_killed_at_random_under_writes_...` | The chain stood still for 18 s, so a write's outcome was unknown. | It has joined the profile `timed`. |
| `a_new_client_of_a_local_cluster_calls_one_server_...` | After the dead server's removal, visits never came back to one call. **The cause is not known.** Its notice is 20 s, and a publisher whose check has run out waits for every address, which may be the reason. | It has joined the profile `timed`, which mends nothing if the fault is the publisher's. |
