---
area: testing
summary: The real code that chooses a role and finds peers, in storms of joins, moves and absences
---

# The simulator runs whole processes

**The problem.** N1, N2, N3, N7 and N8 halted the chain on intact disks, and thousands of storms had passed over them. The simulator ran real nodes, but imitated the process around them.
Its stand-in knew the newest epoch, took blocks from a mirror that never failed, and connected everybody to everybody.

| Option | Why it was or was not taken |
|---|---|
| Make the choice of a role a pure function, and call it from both | The choice is five lines. The bugs were in what surrounds it: who is asked, what they serve meanwhile, and what interrupts a wait |
| Port the roster, the follower and state sync to the engine's runtime | Thousands of lines of recovery code would change, and the light client too |
| **Run that code as it is, on tokio with a paused clock, in turns with the simulation** | The product needs only two seams |

**How it works.** A `Platform` gives a process its ports, its engine and its vote record. An `Environment` gives it its calls, its wall clock and its randomness.
Each simulated process has a thread and a real folder in memory, and runs for 40 ms of its own time while all else waits. Its requests go to its peers' real handlers. When it votes, it hands its node to the simulation,
and its state and log are copied to the simulated disk, where writes can tear. Two validators are connected only if each lists the other, and one has the other's address.

A seed still replays. That took a `biased` in every `select!`, no work on other threads, and setting each new runtime's clock by whole milliseconds.

**The storms of absences** draw joins, drops, moves, a newcomer at a leaver's address, absences of up to f validators, and crashes within milliseconds of a boundary. Each ends with a bare quorum that includes the validator that has been away longest.
That starts in any order, and must commit a write within 90 s and prove every confirmed one.

| Code | Storms among 4 | Among 12 | Failed |
|---|--:|--:|--:|
| Without the fix of N7 | 16 | | 3 |
| Without the fix of N1 | 16 | | 8 |
| Before FS1 and FS2 were fixed, on new seeds | 466 | 26 | 0 |
| After, on other new seeds | 804 | 11 | 0 |

The 16 are the seeds of `./check`. The slowest storms led to [FS1](bugs/2027-01-09-bug-FS1-a-laggard-waited-for-silent-addresses.md) and [FS2](bugs/2027-01-09-bug-FS2-a-laggard-did-not-ask-a-late-newcomer.md).
Most of the rest of a long wait is the 20 s for which a state sync hopes for a new block.
These storms ran before processes reported the damage that they mend. With both fixes, the storm on real processes passed on the seeds 601 to 620.

**The older stories and storms of changes** now run these processes too, with their limits and seeds. At first two of the 20 storms failed, with the seeds 10 and 17. They still forged each newcomer's announcement, and so admitted servers that had never caught up, which the perfect mirror had hidden.
The candidates now announce themselves, so a validator that is admitted without a state is left to the test of N3. Replacing three validators beside three dead ones pauses writes for 4.1 s, where the stand-in had shown 3.7 s.

**Not covered.** Sockets, TLS, the pace of dialling, admission control, and the files of the vote record with a candidate's takeover. A process that follows or fetches crashes only between turns, so its writes do not tear.
Storms without changes of validators still run bare nodes, with a stand-in for state sync. No machine reboots in the storms of absences.

**Review.** An independent review found no change of behaviour in the product. A second found that the older storms had become looser, since a process silently mended failures that used to end them. It now reports all but a lack of blocks.
