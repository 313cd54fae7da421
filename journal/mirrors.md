---
area: overload
summary: Mirrors pull runs of blocks from whoever is first, and relay batches of nonces; caches keep GETs
---

# Mirrors and caches

**The problem.** Twelve voters bound how many queries the network can answer, and a charity that is not one of them has no
server of its own. A mirror must need nobody's permission, trust nobody, and cost the voters little. The bytes are in
[the protocol](../docs/protocol.md). Options were weighed by argument unless a number is given.

## Blocks

| Option | Why not |
|---|---|
| Join the voters' network without a vote | Peers there are known by their keys, so it takes permission, and a mirror could not follow a mirror |
| Send changed pages | Several times the bytes of the transactions, and a second way to make a state |
| End each run of blocks at a certificate | A voter that fetched its blocks after an absence has long stretches with none, so no reply could be bounded |
| **Prove the run's last header by a lookup under the newest one** | Chosen: any run can be cut anywhere, nobody keeps old certificates, and an empty run proves whether the chain has gone on |

A mirror executes by the function that a voter does, and checks the state root. It does not check transactions' signatures, and
neither does a voter for a block that is final. It keeps no log. After a crash it asks for the header of its saved state, and pulls again.

**Whom to follow.** One request waits at whoever brought the last block. Another upstream is asked after 350 ms without one, and every 2 s
in any case, and whoever brings news is followed. Timeouts alone would never leave an upstream that is steadily 5 s late. It costs up to
one block in eight sent twice (*computed*). A mirror takes a snapshot only if a certificate shows that the chain has gone on, and nobody
has supplied the next block for 30 s. A rival that only takes a slow link from an earlier call [is cut off](bugs/2027-01-06-bug-Y7-a-mirror-flooded-its-own-link.md).

**What a voter pays.** The last 64 MiB of blocks are kept encoded, and served by the threads that serve phones. Older ones come from the log,
which consensus also uses. So all followers take turns of about 20 ms at it, and it then rests four times as long.

## The time, and writes

A mirror closes a batch of nonces at most every 10 ms, and hands its root upstream as one *leaf* of that server's batch. The paths
join, so a phone has nothing new to check: the limit on a path just went from 12 hashes to 32. Having voters sign mirrors' roots directly would
save a hop, but would let any stranger order signatures. This way a root costs what one nonce does, and a voter's batches stay as few.

A write is screened, its signature checked and its member's share counted as at a voter. The mirror then submits it with the ordinary
client, which already deals with liars, and proves the receipt from its own state. So mirrors take no writes off the voters.

**When the voters refuse it as overloaded,** the mirror used to drop the write, hold the phone for 8 s, and then prove "not yet". It now
answers 429 when its client gives up, or once it has had as many refusals as it has upstreams, since a mirror of mirrors gets no
signed notes. Passing on the first refusal would let one lying upstream drive phones away. The voters' notes are not passed on: one about
writes counts only from its signer. So a phone that knows only a mirror keeps trying until its write commits or is proven expired.

## Caches

Every phone has its own floor, so a URL with the floor in it would seldom be shared. The GET has none, and the phone holds the reply to
its floor as ever. If the cache's reply is too old, it asks again by POST. So a cache helps most when many phones ask the same thing
now and then, and can cost a busy phone a second round trip. That is why it is an option, `--cached`.

*Measured* with nginx 1.22, [its example file](../examples/nginx.conf) and `troth sql --cached`, in front of a mirror:

| nginx | The client asked | Its log | Outcome |
|---|---|---|---|
| as it is | one query 100 times | 1 POST with the nonce, 1 miss, 98 hits | 100 verified |
| told to keep replies an hour | again after 5 s, with `--max-age 3` | a hit, then a POST | the hit was refused; the answer was 187 ms old |
| with one key for all URLs | another query | a hit | "server 0 lied: the rows are not those that the signed header commits to" |

A reply that is merely too old blames nobody, as with [any held reading](current.md).
Since [K9](bugs/2027-01-06-bug-K9-clocks-that-were-set-back-made-old-headers-look-new.md), a phone holds a reading for the cache only for `--max-age`, so one that asks more seldom gains nothing.

## How old a mirror's header is

A voter executes a block while the votes gather, and a mirror only once it is final. So a mirror is behind by the way from its upstream,
plus one block's execution, at each hop. The aim was 100 ms.

*Measured* once each by polling `/v1/status` for 25 s: four voters, a mirror and a mirror of that mirror, 200,000 rows, on loopback. The
machine was heavily overloaded by other work (24 cores, load 115 to 155). Milliseconds, p50 / p99:

| Load | Voter | Mirror | Its mirror |
|---|--:|--:|--:|
| none | 191 / 395 | 191 / 391 | 192 / 391 |
| 500 rows and 500 queries a second; none failed | 325 / 707 | 381 / 810 | 457 / 1,033 |
| 2,000 rows and 3,000 queries; 29% failed, and the load itself ran 0.8 s late | 822 / 2,166 | 1,509 / 6,749 | 2,716 / 9,295 |
| none, with three voters up | 219 / 466 | 221 / 471 | |
| the same, while 50 followers pull old blocks from one voter's log | 241 / 462 | 249 / 482 | |

The aim is missed wherever a block takes over 100 ms to execute. In the last run the followers got 163 MB in 238 replies, and 466 refusals.
*Wrong guess:* that a mirror need only answer under the header at the end of a run. One that is over 2 MiB behind then stands still until
it has caught up. It now also answers under the certified headers that it passes. The table is from before that change.

**Who waits for it.** *Measured* with `troth bench --rows 200000 --servers 4 --mirrors 1 --queries-per-s 200`, on loopback, on 32 cores
that other work kept at a load of 60 to 150. For 22 s the status was polled every 4 ms, and three phones each read one row twice in
a row, 150 to 200 times. The table has their second reads. Milliseconds, p50 / p99, one run for each line:

| Rows a second | Voters behind the first | The mirror behind it | A phone that stays with a voter | with the mirror | A voter, and at once the mirror |
|--:|--:|--:|--:|--:|--:|
| 1,000 | 2 / 12 | 17 / 38 | 1 / 4 | 1 / 4 | 1 / 13 |
| 3,000 | 9 / 95 | 86 / 181 | 1 / 26 | 1 / 30 | 4 / 124 |
| 3,000 | 8 / 151 | 106 / 256 | 1 / 43 | 2 / 33 | 5 / 208 |

So a phone that stays with a mirror reads as quickly as at a voter, since its floor came from that mirror. Its answers are older by the lag,
and its receipts later (reasoned). One that changes over waits once, for what is left of the lag, and the client changes only after a failure, a late reply or a page.
A run at 2,000 rows and 2,000 queries is left out: the machine was so short of cores that the load ran 1.8 s late, and the mirrors' lag was 391 / 1,082.

The lag was therefore **not cut.** That would take executing blocks before they are final, which needs a second kind of feed, states
that can be abandoned, and a bound on what a lying upstream can have a mirror execute.

## Not covered

- A mirror has blocks for others only in memory, and only since it started. One that follows only mirrors takes a snapshot if it is
  further behind than that, and never catches up if a snapshot takes longer than `limits.feed_bytes` lasts: about a minute at the peak (*computed*).
- If the only upstream that has the next blocks doles them out slowly, a mirror follows it, and takes no snapshot.
- Strangers can use up the turns at a voter's log. That slows a mirror that is catching up, and not one that keeps up.
- Mirrors that are told to follow each other pass a root round while no voter answers, at most once in 10 ms each.
- A mirror stops at a certified block that does not follow from its state, but keeps no evidence of the fork.
- A mirror learns anew for each write that its member is backed up, at the cost of 2f + 1 refusals.
- Mirrors are in [`troth chaos`](chaos.md), but not in the simulation.
