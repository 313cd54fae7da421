---
area: testing
summary: Folders, homes and evidence that the released binary wrote, kept usable at any date and on any ports
---

# Golden folders freeze what the release stored

## The problem

Everything that ca92e14 stored must open in every later version, but each test read only files that the same build had written.
Building ca92e14 in every check would take minutes, and would need the Git history and a compiler that still accepts it.

## The decision

A script ran the released binary once, and its files are committed as five archives of 1.6 MB in all.

| Choice | Reason |
|---|---|
| Archives, and not loose files | Git keeps neither empty folders nor the modes of keys. The five servers' states are nearly the same, so xz makes a network 0.5 MB. |
| The binary ran with its clock three years back | The tests meet long-expired transactions and a long-halted chain from the first day, and no machine's clock is behind the chain. |
| The TLS test signs new certificates for the recorded keys | The recorded certificates last two years. |
| The tests vouch for the unpacked folders, without `--despite-lost-votes` | That is the documented step after a move, and it still requires the recorded journal of votes to be read. |
| A server that logs a snapshot or damage fails the test | A server that cannot read its own data fetches its peers', and would then give right answers. |

## What failed

The first script had an update of 12,000 rows rejected for its work, as the review had, and then stopped the servers. On a busy machine every
validator had saved that very block by then, in three tries of three, so nothing of it was left to replay. The script now uses a `LIKE` that costs 2% more than the limit,
and checks the saved heights. The stopped validators have saved height 63 or 64 and the rejection is at 82. The killed ones have saved 126 or 127 and it is at 133.

## What is not covered

A vote record is tied to its inode and its birth time, so no archive can hold a genuine one. An upgrade in place, with no vouching, needs a run of the real old binary.
