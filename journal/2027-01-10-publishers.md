---
area: clients
summary: A publisher cross-checks once for all, and signs each client's nonce through its server; changes of committee get a notice; a cross-check fetches proofs from one address
---
# Publishers

## The problem
Nearly every donor's device is new or has slept for a day, and so asked all twelve servers whether its committee had retired. That took 2.6 connections for a query, and one silent server made every first answer take 2 s.
Each address also sent every proof, so a change of committee cost a new client 16 KB.

The condition for any cure was that no attacker whom the cross-check stops may succeed, unless he also controls a publisher.

## What we rejected
| Option | Why not |
|---|---|
| A signed, dated statement that any server passes on | This was the first plan, and it fails the condition. Retired keys forge the time reading, so only the device's clock would date the statement. A new device whose clock is behind, to any moment of the retired epoch, would take a replayed one. The cross-check needs no clock on a new device |
| The client fetches the publisher's file itself | It is sound, but costs an installed client a second connection, with TLS, at every visit |
| A publisher that needs only a quorum's answers | Nine retired operators who block the other three addresses from the publisher would deceive clients that nobody has blocked |
| A publisher that always needs every address | One dead server would triple the load on the others |
| Counting a proposal as the announcement | Any one member could then switch the publishers off for 30 days |
| A second `ENACT` after the notice | Clients cross-check from when a change is due until it is made, so that would depend on an operator's promptness |
| A fixed notice in the rules | Every test and guide that changes a committee would take minutes |

## What we built
**The publisher signs the client's nonce.** A request carries `attest=NONCE`. The server gathers nonces for 5 ms, sends their root to all publishers, and puts the first true signature into a header of the reply.
No clock of the device's is involved. The price is the round trip from the server to the nearest publisher, which runs beside the time reading, so each site should have one.
We chose a header over a part of the reply because saved answers, caches and old servers then need no change, and a proxy that drops it causes only a cross-check.

**A new browser goes by the file's date,** judged by the `Date` of the host that has just served the verifier. A returning one starts from its stored file, and takes an attestation.

**A publisher's checks form a chain.** While its last lease runs, the committee is in office, so a quorum suffices. After a gap it needs every address, over TLS, or `--vouch`.
A lease ends when a change is due, so every change would have been a gap, and the usual reason for a change is a dead server. The row of `troth_notices` therefore names the next committee, which inherits the lease.

**The notice is a period that the network states.** A block makes the change by itself when it is due. The table exists only once a period is set, so other networks of rules 4 keep their catalogues.
The block that adds a table cannot write to it, so the first period is the default of its column.

**A cross-check asks for a hash.** The first reply usually brings the proofs. If not, one address has a head start, and then all that named an unknown hash are asked.

## Two holes in the first draft
- With publishers, the cross-check begins only after a reply has come without an attestation. It used to take half of the time that was left, so a liar could shrink it to nothing by answering late. It now has its whole wait, or the request times out.
- That reply's proofs are followed first. A forged epoch with the true one's number then made honest addresses answer that there was no later one. The cross-check now asks from the epoch of the file or of the last accepted header.

## Figures
Twelve servers with TLS, 100 queries a second for 10 s, one run each. Bytes are TCP's payload.

| For each query | Calls | Connections | Bytes sent | Bytes received |
|---|--:|--:|--:|--:|
| With a publisher | 1.00 | 0.20 | 682 | 5,217 |
| With the publisher down | 3.37 | 2.37 | 2,571 | 7,110 |
| With none named | 3.39 | 2.59 | 2,479 | 7,216 |
| 6d5503c6 with `--surveys` | 3.33 | 2.53 | not counted | not counted |

On a quiet machine of 32 cores, three runs of each in turn, with twelve servers, TLS and 1M rows. No answer was wrong.

| | 6d5503c6 | This change |
|---|---|---|
| 10,000 queries a second from the first second, the impatient crowd: failed requests (TH1) | 521, 2,690, 2,208 | 0, 0, 0 |
| A ramp to 5,000, with `--surveys` before and real visitors now: queries | 77,799, 77,673, 77,639 | 75,536, 75,063, 74,598 |
| The same: the servers' CPU, s | 130, 138, 140 | 96, 90, 91 |
| The same: connections | 202,592, 202,462, 200,655 | 15,569, 15,465, 15,388 |

The capacity is the most that `scripts/overload` answered promptly during a ramp, with twelve servers of a quarter core. The first row is from another machine of the same kind.

| | Queries a second |
|---|---|
| 6d5503c6 with `--surveys` | 1,455, 1,471, 1,321 |
| Real visitors with a publisher | 3,268, 3,225, 3,391 |
| Real visitors who know of none | 1,406, 1,381, 1,040 |

That is 2.2 times the capacity, where the target is three. We have not profiled the rest. Browsers' headers and orderly closes, the lineages of returning devices, and the servers' calls to the publisher are all new in this load.

Eight visits of five queries in a real Chromium, over plain HTTP, agreed with the model. With a publisher each took 1 connection and 5 calls of 639 bytes. With none it took 12 or 13 connections and 17 calls.

The client's new code adds to a browser's first download, which measured 257,344 bytes in Brotli. Deferring `Binder::alike` and `Binder::converted` saved 2.5 KB, but a donor's queries call both.

## An independent review
These were found by reading, and are fixed.

| What broke | The fix |
|---|---|
| After a gap, retired keys could show a publisher a forged epoch with the true one's number. Honest addresses then knew of no later epoch, which counted as agreement. The client had the same hole, and only there was it closed | Every address must give the same last proof |
| `--vouch` held until the first check succeeded, and for any committee that the publisher was shown | It is a lease of a minute on the file's committee |
| An epoch's last header shows no pending change, so with its proof withheld it earned a whole lease | A publisher refuses that header |
| The next committee inherited a lease of the next period. If the change is given up, the old period goes on, and may be shorter | It inherits the shorter one. This has no test |
| With a timeout under 8 s, an honest address had less time for the proofs than it had before, so retired keys won where they used to lose | Such a request asks for the proofs in one step |
| With the publishers down and one address silent, a late reply timed out where it used to be accepted | The cross-check begins after a third of the timeout at the latest |
| A publisher that lied just within 500 ms held up every first reply | Only a true signature counts as an answer |
| A cache that repeats an old `Date` with no `Age` made an old file new | The device's clock must agree too |

With three of twelve servers paused for 40 s and a notice of 20 s, the lease never fell below 9 s, and 12 new clients of the command took 28 to 374 ms.
The seeded test now sets a notice, and changes its committee beside a publisher and other events.
Its first run found the worst bug: after the first `SET NOTICE` no backup could be taken. Backups, state syncs and rebuilds derive a height's catalogue from the enacted proposals, and knew nothing of the table that a notice adds.

These costs remain.
- A liar that names an unknown hash and withholds the proofs can add 2.5 s to a cross-check.
- After a gap, one dead server keeps a publisher silent until an operator vouches. Clients then have the old rule, at its old cost. Publishers that took up each other's leases would narrow this.
- A publisher's port has no admission, so it needs a firewall. A flood can silence it, which deceives nobody.
- A new browser is deceived by retired keys and an old file if its clock and the host's are both behind. We count the host as part of the publisher, since it serves the verifier.
