---
area: overload
summary: Visitors whom the network cannot carry stay away without dialling, on the fresh notes of 2f + 1 validators
---
# Visitors that cannot be carried

## The problem

[One gate](2027-01-10-one-gate.md) and [patient clients](2027-01-10-one-schedule-and-one-budget.md) survive short faults. A lasting shortage, a deep one, and a surge beyond the links still collapsed the model for good.

## Why every request cannot ask every server

This is arithmetic on the model's counts. A visit of five queries that is served takes 27 packets. One that is refused throughout must dial twelve servers for each query, and takes 120 even if no kernel repeats anything.
Nine links carry 54 packets for each visit of the peak. So a gate that picked its losers perfectly would fill them once 29% of the visits are in excess.
A real gate cannot tell a new visitor from an old one. To shed a tenth of the queries it must refuse about 93% of all dials, since a query has fourteen tries. Every visitor then dials thirteen times, which fills the links by itself.
No pause between dials changes those counts, and headroom only moves the point. So we did not try further schedules.

## The design

1. **A validator signs how many new visitors should stay away.** The figure follows the mean share of the time for which its gate has been open in the last seconds. It is 0 until the gate is shut for over half of the time, and never over 95%. It has no other memory, so it ends with the overload.
2. **A publisher collects the notes** twice a second, each on a connection of its own that stays open. Once 2f + 1 hold, its hint carries all that do. A page gets them with the app, and a native client by datagram.
3. **A visitor draws a place among a hundred.** It stays away only if 2f + 1 validators of its committee have each signed, within 15 s of its time, a figure that covers that place. Its queries then end at once as `busy`, for 5 s or until a newer hint.

A visitor with an open connection goes on, and so does a query that a cache answers. Writes, the reads of a write, later pages, subscriptions and state syncs never stay away.

## What nobody can do with it

| Who | Why not |
|---|---|
| f liars sign 100% | f + 1 honest validators must each be refusing over half of a crowd's dials. The figure that counts is at most that of the least loaded of those. |
| f liars sign nothing, or notes that are about to lapse | n - f is at least 2f + 1, and the hint carries every note that holds. |
| A publisher, a web host or a cache forges notes | The client checks each signature, and counts each validator once. |
| They replay notes | That draws out a real overload by 15 s at most. |
| They withhold notes | Clients dial, as they did before. |

A new visitor has no time reading, so it judges freshness by its own clock. If that is wrong by over 15 s, honest notes do not count, and it dials.
**The limit:** a faulty publisher can turn away a device whose clock is slow, by replaying a real overload of the very time that the clock shows. That costs time and never a wrong answer.
