---
area: clients
summary: Which ages rest on the device's clock, and how each interface says so
---

# An age says whether it is proven

## The problem

A cache cannot answer a nonce, so a client with `--cached` counts an answer's age from an earlier time reading, by its own clocks.
If both have stopped, [a week-old state passes for a second old](bugs/2027-01-05-bug-J1-an-old-state-passed-when-both-clocks-stopped.md). Every interface showed that age just as it shows a proven one.

## The options

| Option | Verdict |
|---|---|
| Ask for a time reading beside each cached reply | No: the servers would get a request for each query again, which is what the flag avoids |
| Leave the age out | No: scripts read `age_ms`, and it is right whenever a clock runs |
| Mark every answer of a client with `--cached` | No: it is wrong in both directions, as below |
| **Mark each answer by whether its first reply answered a nonce** | **Chosen.** No byte on the wire or on a disk changes |

The first guess was that only `--cached` is affected. But such a client's first query does carry a nonce. And any client that holds a reading sends none with a query about
the past, so JavaScript, Python and Kotlin, which have no such option, also gave ages that rest on the device. So did `troth verify` without `--max-age`.
A saved answer holds no age, so its format stays as it is.
