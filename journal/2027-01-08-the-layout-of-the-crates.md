---
area: project
summary: The core, the process and the lab are separate crates, `Service` is split, and no modules import each other in a circle
---

# The layout of the crates

## The problem

An independent review of ca92e14 found that the server crate had grown from 13,416 lines to 23,235, that a validator's binary held the
benchmarks, the liars and SQLite, and that the check took 46 minutes. One struct, `Service`, had 26 fields, and consensus, execution,
mirrors and HTTP all wrote into it. The twelve channels between validators were matched by position in three lists.

## What was done

- The deterministic core is the crate `node`, and the process around it is `server`. The simulator, the test kit, the lab and the
  PostgreSQL proxy have crates of their own. The lab's commands are a second binary.
- `Service` is a bundle of five handles: `States`, `Intake`, `Status`, `Readings` and `Feed`. Consensus, the clock check and the timekeeper
  take only `Status`, and gossip and the relay only `Intake`.
- `Channel` is an enum whose `match` arms give each channel's limits, so a new channel does not compile until it has both.
- `scripts/import-cycles` fails the check if the top-level modules of a listed crate import each other in a circle.

## Options

We could have kept `Service`'s methods as forwarders, which would have changed no caller. Every part would then still have seen all
of it, and each new method would have been written twice, so the callers name the part instead.

Nearly all modules of `node` were in one circle. Most of it came from small shared types that lived in their busiest user: `PeerKey` in
`p2p`, `Anchor` and `Step` in `consensus`, `FinalBlock` in `execution`. Moving those down was enough, and no trait was needed.
In the client the same step put everything that decides whether a reply is accepted under `trust/`.

The script reads imports as text, so a path that a macro builds would escape it. It takes under a second and needs no build.

## The check

Tests of real processes mostly wait, but each reserved eight cores. They now take one slot, and the builds and suites run side by side.
On 32 cores that other builds were also using, the whole check took 784 s, of which 137 were for building.

The tests do not bear any load. Beside eight other test runs, at a load average of about 1,400, 16 of 1,389 failed or timed out.
No limit was changed for that. On a shared machine, give each run its own cores with `taskset`, which also shrinks every server's thread pools.
