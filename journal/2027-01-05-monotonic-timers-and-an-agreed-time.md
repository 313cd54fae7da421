---
area: consensus
summary: Timers run on a monotonic clock, and blocks go by a time that a quorum of clocks has reached
---

# Timers run on a monotonic clock, and blocks go by a time that a quorum has reached

## The problem

An independent review set four of 12 validators' clocks 90 s ahead for 3 s each, one after another. The chain then stopped
for 84 s with every clock right. Every server said that it was ready, and none logged a line. The simulation had missed
this: its clocks jumped by 2 s at most, and its network's rate limiters run on the true time.

We repeated it on real processes, with a preloaded library that shifts one process's `CLOCK_REALTIME`. There were four faults.

1. **The rate limiters of the peer network ran on the wall clock.** A limiter stores the time at which the next message is
   due. One message that is sent while the clock is fast puts that time in the future, and after the correction the validator
   sends nothing until then. The consensus engine's deadlines, and several of ours, used the same clock, but
   they were not the cause. With only the limiters put back on the wall clock, the chain made no block in the 30 s after the
   steps. With only the deadlines and the dates of blocks put back, it made 120, and its longest gap was 2.7 s.
2. **A server compared block dates with the wall time at which it had started,** to know that it had caught up. State sync and
   mirrors did the same. One that started a day fast was not ready for a day. One that started a day slow answered at once
   from its old state.
3. **A server with a wrong clock could not connect,** because a handshake allowed 5 s of difference. It logged nothing.
4. **A fast validator voted to finalise its own block from the future.** That vote cannot be taken back, and the others wait
   for the block's date. With f validators down, or f + 1 fast together, the round then had no quorum either way. A fast
   leader also dropped its mempool's transactions as expired.

## What we chose

**One wrapper around the engine's runtime** (`runtime/context.rs`) gives the engine, its rate limiters and our own tasks a
monotonic clock that starts in 1970. The wall clock has a trait of its own. The simulation uses the same wrapper.

**Validators probe each other's clocks once a second** (`clock_check.rs`). A sample is an interval as wide as its round trip,
so delay never makes a clock look wrong. It ages by the monotonic clock, so a step of the local wall clock shows at once.

| Use | Time |
|---|---|
| dating a block, and voting to finalise one | the wall clock, but no later than the time that n - f clocks have reached |
| knowing that the server has caught up | the time that f + 1 clocks have reached, less the time since the start |
| stamping a client's nonce | the wall clock, and no stamp while it is known to be wrong |
| state sync and mirrors | a signed time reading, as a light client gets one |
| expiry of transactions | the dates of blocks, as before |

A clock is known to be wrong when more than f peers, and at least half of the clocks in reach, differ from it by over 1 s in
the same direction. The server then logs that, reports `ready: false`, and gives the error in `clock_error_ms`. It does the
same when the newest final block is over 1 s ahead of its clock.

**Handshakes no longer check their timestamps.** The check only limited the replay of a first message, which costs the
listener one signature and cannot complete the handshake.

## What we rejected

These were reasoned about, and not built.

- **Keeping the handshake's window, and logging its failures.** The timestamp is checked before the signature, so any
  stranger could make a server report a wrong clock. The server would also stop following the chain.
- **Using the peers' median as the clock.** A slow validator could then vote. But f liars and one wrong clock could date a block
  years ahead, which stops the chain until then. So peers can only hold the time back.
- **Abstaining while the clock is wrong.** It is simpler, but f + 1 clocks that drift by just over the limit would stop a chain
  that can run.

## Figures

*Measured* on one busy machine, one run each, with no load.

| Fault | Before | After |
|---|---|---|
| four of 12 clocks 90 s fast for 3 s, in turn: longest gap between blocks | 84 s in the review; over 103 s in our run | 0.3 s |
| the same: blocks in the next 100 s | 0 | 398 |
| a server starts a day fast, and is corrected | silent, and not ready 100 s later | warns after 0.4 s; ready 0.1 s after the correction |
| a server starts a day slow | silent, and "ready" with an old state and no peers | warns, follows the chain; ready 0.1 s after the correction |

Under load, 12 real servers had three random clocks stepped 12 times, by 3 s to a day either way, for 3 s each time. 16 clients
committed 67,200 rows in 51 s and counted their own rows after each write. None of 6,736 requests failed or was wrong, the
slowest took 0.3 s, and every server was ready within 0.22 s of its correction.

Storms now step up to f clocks at a time by 3 s to 30 days, either way. Each storm ends with such steps on a healed network,
with its traitors still at work, and restarts some of those servers while their clocks are wrong. Each must report the error,
and must be ready and vote to finalise a block within 5 s of the correction. In 1,000 storms of 4 servers and 150 of 12, the
slowest took under 4 s of simulated time, and 1,098 took under 1 s.

## Not covered

- If a quorum's clocks are fast together, or f + 1 are and f liars side with them, a block from the future becomes final. After
  the correction the chain waits for that date, and every server says so. A network of one server is its own quorum.
  [A later change](bugs/2027-01-05-bug-K8-fast-clocks-stop-the-chain-until-their-date.md) keeps jumps out of the chain, and ends that wait.
- A slow validator follows the chain and answers queries, but counts among the f until it is corrected.
- The review saw a fresh answer with an `age_ms` of 300,364 when the client's clock jumped. That figure is an upper bound, and
  the client cannot tell a jump from a sleep while it stores a header, so we left it.
