---
area: clients
summary: The time from signed readings, never from the phone; catching up by one lookup; forks
---

# Current: the time, the floor, catching up and forks

**The problem.** A true proof under an old header is the easiest lie. The floor stops it only down to what the phone has
seen, and a new phone has seen nothing. Our first client judged age by its wall clock, so one whose clock was a week slow
took a week-old answer, and one a day fast took none. The bytes are in [the protocol](../docs/protocol.md).

Options were weighed by argument unless a number is given. The machine was overloaded throughout (32 cores, load 25 to 85).

## Where the time comes from
| Option | Why not |
|---|---|
| The phone's wall clock | It may be wrong, or be set by whoever runs the phone's network |
| The newest block's date | That is the very thing in doubt |
| Ask f + 1 servers directly | Four connections, and one honest server is no longer enough |
| Put the nonce in a block | A write for each waking, and up to a second's wait |
| **One server has f + 1 voters stamp a root over many nonces**, as in Roughtime | Chosen: it rides on the first answer |

One of f + 1 stamps is honest, and was made after the nonce. So the *latest* stamp, plus the time since the nonce was sent,
is never behind the network's time, and liars cannot make an old header look fresh. A median could be theirs.

They can err the other way. One could stamp next week, so the stamps must agree within a second, and a server takes any
f + 1 that do. Or one could sit on the nonce for 9 s. So a header that looks too old by a *held* reading blames nobody: the
phone drops the reading and asks again with a nonce. A header from the future is treated alike, and then refused.

Steady clocks stop in sleep. The wall clock is used only to notice that: a reading ends when the two have drifted a second
apart, after five minutes, or on `resume`, which an app should call when it wakes.

## What a reading costs
A server closes a batch every 10 ms, or at once if it has lately been idle, and does this on a thread of its own. It gives up after 2 s, or after up to 4 s if a peer is far away.
These figures are from when it always asked the 2f peers after it; [whom it asks now](#whom-to-ask) is below.

| *Measured* | |
|---|---|
| Bytes, in a batch of 16 | 434. Each doubling adds 32, up to 690 at the limit of 4,096 nonces (*computed*) |
| Wait in simulation, 12 servers 80 ms apart with jitter; median / worst of 100 | 92 / 110 ms |
| The same with 3 of its 6 peers dead, stamping wrong times or signing badly | 94 to 106 / 119 to 140 ms |
| CPU of one batch, all 12 servers together | 1.2 ms, so at most 0.12 of a core each however many nonces come (*computed*) |
| `troth bench` on loopback, 2,000 queries a second, one run; p50 / p99 | on waking 12 / 71 ms; awake 5 / 52 ms |
| A strict read, whole process, three runs | 1.21 to 1.27 s |

The allowance was 100 ms. The median keeps to it while all is well, and the tail does not: it is a round trip between servers,
plus up to one batch's wait. With three peers faulty, the slowest of the other three decides.

## Whom to ask
On 12 machines in three sites, 80 ms apart, every reading took about 88 ms, although each server had f peers next door. And
the stamps were much of a server's packets and signatures. So a server now keeps each peer's *pace*: a running mean of its
answers' delays, never less than its oldest unanswered question's age, and 2 s after a bad signature or a time over 500 ms off.

- While f peers are near (under 20 ms) and trusted, it asks them and one spare, and when busy it beats every 20 ms.
- Otherwise it asks the quickest 2f - 1 and one spare. Any 2f include f honest ones, so faulty peers cannot force a second trip.
- The spare rotates. All the rest are asked once a reading is 20 ms later than expected, and after 200 ms at the latest.
- A near peer that is once late or useless is doubted for 500 rounds, so its next lapses find 2f asked anyway. It is still asked if
  it is quick, with up to f - 1 others standing in. So a neighbour that only stalled costs messages and no time.

Asking f + 1 *far* peers was rejected by argument: the third of four answers is slower than the third of six, and two faults
would cost a second long trip. So where all are far, no messages are saved.

*Measured* in simulation (`current/waits.rs`, one seed): 12 servers, 2 ms apart within a site and 80 ms with jitter between sites; 250 nonces a
second to one of them for 6 to 24 s. Faults begin after the first second. Each ask is one message there, and one back.

| Sites | Three peers (in a site, the neighbours) | Before: p50 / p99 / worst, ms | After | Asks a second: before 600, after |
|--:|---|--:|--:|--:|
| 3 | healthy | 88 / 106 / 117 | 21 / 30 / 30 | 200 |
| 3 | fall silent | 99 / 117 / 125 | 94 / 114 / 137 | 535 |
| 3 | sign badly | 99 / 118 / 126 | 94 / 113 / 133 | 533 |
| 3 | stamp wrong times | 94 / 111 / 115 | 91 / 109 / 117 | 532 |
| 3 | take turns to be silent | 92 / 110 / 119 | 84 / 106 / 114 | 686 |
| 3 | are all silent for 200 ms of each second | 90 / 114 / 126 | 26 / 113 / 137 | 495 |
| 3 | the same, once in 7 s | 88 / 108 / 125 | 22 / 104 / 137 | 410 |
| 3 | one falls silent, and then another site whole | 101 / 129 / 144 | 87 / 107 / 214 | 567 |
| 12 | healthy | 96 / 110 / 115 | 95 / 111 / 116 | 600 |
| 12 | fall silent | 101 / 119 / 128 | 96 / 113 / 121 | 600 |
| 12 | take turns to be silent | 98 / 115 / 124 | 96 / 111 / 129 | 600 |

A site of four has exactly f neighbours, so one that fails brings back the long trip for as long as it fails. The worst case, 214 ms, is
two long trips and the wait to see that the first has failed; it took more than f faults.

The servers were dealt to the sites in turn. With each site's numbered in a row, the first of a site already had its neighbours among the
six. There a first version went from 15 / 20 / 20 to 21 / 30 / 30 ms when healthy, which is the price of the longer beat, and from
274 / 293 / 302 to 87 / 108 / 212 ms after losing one neighbour and the next site.

Two things failed first. Lost questions counted against a peer for 2 s after it was back, so a lapse every 7 s gave a median of 82 ms;
now an answer cancels earlier questions. And with no stand-ins, a lapse every second gave a p99 of 124 ms, worse than before.

## Strict reads
*This argument was unsound. [A later entry](bugs/2027-01-05-bug-K2-a-strict-read-missed-confirmed-writes.md) replaces it.*

A block that was final when the nonce was drawn is dated at most 500 ms ahead of its voters' clocks, and those are at most
500 ms ahead of the honest stamp's. Dates only rise, so a header dated over a second after the latest stamp is later than
every such block. The server waits for one, so it is still one round trip. Later pages name their height, and do not wait.

## A write's expiry
By a clock that is a day fast, a write would expire tomorrow, and a liar could keep it until then. No reply could mend that
once it was signed. So a phone with no reading gets one first, and its first write takes two round trips. It takes that
reading under a header of any age, so that a halted network still gets the write. If nobody tells the time, `troth sql` dates
the write from the newest header that it has seen, which can only be too early, and keeps it unsent as `unknown`.

## A slow request among quick ones
The floor is judged when a reply arrives, and quick requests raise it with every block. A reply that takes 600 ms would be
overtaken for ever. Now the oldest overtaken request holds back those that began after it, until it ends or for twice the time
that it took, and never for more than half of their timeout. Nothing is held until something has been overtaken. Processes
that share a home share the floor, and [wait for each other too](bugs/2027-01-06-bug-C12-another-process-starved-a-query.md).

## Catching up
*A phone [now asks for the lineage every time](bugs/2027-01-05-bug-C8-a-client-in-use-missed-a-fork.md).*

Every state holds all earlier headers as rows. So one lookup, the *lineage*, shows that the phone's last header is in this
history, and there is no second tree or kind of proof. A phone asks for it when it has no reading, or when its newest header
is over a minute old. On every reply it would double a small answer, to guard against something that takes six liars.

*Measured* on a chain of 600,001 empty blocks, each executed and signed by nine keys, for a lookup of one row. The phone's time is
the median of 101, with a certificate and stamps that are new to it, in a lightly optimised test build.

| Phone | Round trips | Bytes | Its time | It stores |
|---|--:|--:|--:|--:|
| awake | 1 | 966 | | |
| new | 1 | 1,400 | 1.08 ms | |
| missed 100 headers | 1 | 1,104 more than new | 1.11 ms | 836 bytes |
| missed 300,000 | 1 | 1,480 more | 1.12 ms | 836 bytes |
| missed 600,000 | 1 | 1,475 more | 1.12 ms | 836 bytes |
| *Target* | 1 | 2 KB more | | 64 KB |

The bytes grow with the logarithm of the chain's length, and hardly with the absence.

## Forks
Two headers at one height, a wrong parent, or a lineage that shows another header: each is a `Fork`, which only true evidence
can make. A lineage that merely fails its proof is one server's lie, or any liar could stop a phone. The client stores the
evidence before it reports, refuses everything afterwards, and leaves a file for `troth verify`.

## What was shown, and what is not covered
`crates/lab/tests/current` runs the real client with a clock a week slow, a day fast, and stopped for a week. Twelve liars with
three voters' keys and six ways to fake a reading get nothing accepted, and one honest server among eleven is enough. The
binary also wrote and read on a real cluster with its wall clock shifted by those amounts. `tests/forgeries/timely.rs` has the
named forgeries that need a phone.

- If *both* of a phone's clocks stop and nobody calls `resume`, liars can show it the state of when it slept, for up to the five
  minutes that its reading has left. [That is now so only with `--cached`](bugs/2027-01-05-bug-J1-an-old-state-passed-when-both-clocks-stopped.md).
- A phone that only ever sees a single history notices no fork. People can compare `troth header`.
- With fewer than f + 1 servers up, a phone with no reading gets no answer, whatever age it would allow.
- All of this assumes that honest servers' clocks are within 500 ms of each other. Nothing else that a phone believes does.

## A regression, mended

At light load the nonces set the p99 of all queries: 12 ms against the baseline's 3.5, because one that came just after another
waited out the whole pause. Each beat with no nonce now saves up one batch that need not wait, so a busy server sends no more than
before. With 12 servers and 2,000 queries a second on one machine, alternately: 11.6 and 11.8 ms before, 2.0 and 2.3 after.
