---
area: clients
summary: Kotlin, Swift and Python; threads, cancelled calls, and what they add to a build
---

# Bindings for Kotlin, Swift and Python

**Decision.** One thin crate over `Phone`, and no code by hand in any of the three languages. [docs/sdks.md](../docs/sdks.md) has the calls.

- **Threads of its own.** UniFFI polls a future on the caller's thread. That would check proofs and sync files on the
  thread that draws the screen. So each call is a task on two threads of the library's, which ends when its future is dropped.
- **Each page holds the way to the next.** A call can be cancelled after its result is made and before it is handed over
  (*read*, in UniFFI's generated code). With an iterator, the next call would then skip that page in silence.
- **No `transact`.** Its body would be a callback, which UniFFI runs outside the caller's coroutine, and whose errors it
  turns into text (*read*). An abort says how long to wait instead, and the loop is a few lines.
- **One integer type, of 128 bits.** A second for large sums would make a column's type depend on its rows, and an app
  would first meet it years after its tests.

## What it adds to a build

*Measured* in CPU time, from nothing, on a busy machine.

| | First try | Now |
|---|---|---|
| The generator, with a library to test | 11 min, with dependencies optimised as for the other tests | 3.5 min, unoptimised in a profile of its own |
| The crate itself in `cargo build --release` | 80 s, as a `cdylib` with thin LTO | 11 s; only `scripts/build-bindings` links it |

UniFFI's own crates add about 5 s to that. Once built, the tests take 70 s on two cores, with compiling the Kotlin.
The library is 3.9 MB stripped, and 1.6 MB after gzip.
