---
area: overload
summary: Visitors whom the network cannot carry stay away without dialling, on the fresh notes of a quorum
---
# Visitors that cannot be carried

## The problem

[One gate](2027-01-10-one-gate.md) and [patient clients](2027-01-10-one-schedule-and-one-budget.md) survive short faults. A lasting shortage, a deep one, and a surge beyond the links still collapsed the model for good.

## Why every request cannot ask every server

This is arithmetic on the model's counts, and no proof. A visit of five queries that is served takes 27 packets. One that is refused throughout must dial twelve servers for each query, and takes 120 even if no kernel repeats anything.
Nine links carry 54 packets for each visit of the peak. So a gate that picked its losers perfectly would fill them once 29% of the visits are in excess.
A real gate cannot tell a new visitor from an old one. To shed a tenth of the queries it must refuse about 93% of all dials, since a query has fourteen tries. Every visitor then dials thirteen times, which fills the links by itself.
No pause between dials changes those counts, and headroom only moves the point. So we did not try further schedules.

## The design

1. **A validator signs how many new visitors should stay away.** The figure follows the share of the time for which its gate has lately been open. It is 0 down to a share of 55%, or 80% on a full link, and never over 95%. It rises at once and falls within a few seconds.
2. **A publisher collects the notes** twice a second, each on a connection of its own that stays open. Once 2f + 1 hold, its hint carries all that do. A page gets them with the app, and a native client by datagram.
3. **A visitor draws a place among a hundred.** It stays away only if n - f validators of its committee, or 2f + 1 with full links, have each signed, within 15 s of its time, a figure that covers that place. It then dials nobody, and its queries end as `busy`, for 3 s or until a newer hint. Each such hint halves its place, so it stays away for the rest of its visit or of the overload.
4. **A visitor in distress fetches the hint again.** Without that, those who came before the notes dial on for five timeouts. The app does it every 2 s, from its own host, and so the benchmark's browsers do too. That is a change to the model's crowd, and a page that does not do it is harder on the servers.

[The manual](../docs/overload.md#visitors-that-stay-away) says who is exempt. The gate changed too. It heeds the link from 12 ms on and steeply, since kernels repeat what has waited 200 ms, and the link then never drains. It heeds the processor from 60 ms on and gently, since waiting handshakes keep a short server busy.

## Who can misuse it

| Who | What they achieve |
|---|---|
| f liars sign 95% | At least f + 1 honest validators must each be refusing a crowd. The figure that counts is at most that of the least loaded of those, although others may have room. |
| f liars sign nothing, or notes that are about to lapse | Nothing. The others are a quorum, and the hint carries every note that holds. But then the loss of one honest note ends the protection. |
| A publisher, a web host or a cache forges notes | Nothing. The client checks each signature, and counts each validator once. |
| They replay notes | A real overload lasts 18 s longer. A device whose clock is slow can be shown an overload of the time that its clock shows, since a new visitor has no time reading. |
| They withhold notes, or a clock is wrong by 15 s | Clients dial, as they did before. |
| One of those has 2f + 1 retired keys, or notes from a copy of the network | 95% of the clients with an old file stay away for 20 s, and then dial. Notes name the network and not its history. |
| A stranger delays its handshakes | With about 8 sites, each a /24 or a /48, against 2f + 1 servers, it has most visitors turned away. That is SK4, and is worse than before, when their other dials got through. |

Two independent reviews found the last two rows. At first nothing bounded the absence of one client, and a dozen slow addresses had 75% turned away. After that was narrowed, one /28 still had 94% turned away, and one home could teach a server a round trip by which ordinary visitors seemed delayed.
The cure has a cost: a real crowd behind fewer than 16 sites gets no notes for a full link. The model's 24 addresses now lie in as many /24s.

A third independent review found that four sites were enough, and not the 16 that we had claimed. The witness went by the fourth quickest site. So four sites could teach it a short round trip, and ordinary visitors then seemed delayed and were the 16 witnesses. A note of 95% stood for most of a minute. We then found that one site was enough at 1,000 dials a second beside 200 visitors, and that a short processor could be taken for a full link.
The witness now learns and judges by the median of the sites of the last 300 ms, or of the last 31 if those are more, each counted once. It learns only from 16 sites on, and allows more for chance when it has fewer sites than usual. `a_few_sites_cannot_teach` shows the fault.

In this simulation of one gate, a stranger answers in 20 ms for a minute, and then in 1,300 ms, steadily or in pulses of 5 s. The visitors are 20 to 150 ms away. Each cell counts the runs, of 27, with a false note beside 10 or 50 visitors a second.

| Witness | 4 sites | 6 | 7 | 8 | 10 |
|---|--:|--:|--:|--:|--:|
| The fourth quickest | 27 | 27 | 27 | 27 | 27 |
| The median | 0 | 0 | 0 | 4 | 14 |

So the 8 sites are measured, and no proof. A stranger below half of the sites still shifts the median within the visitors' own spread, and visitors in two groups, near and far, were not tried. Twelve simulated surges, of 1.3 and 3 times a link, got their note at the same step as before. The model of a whole network was not run again.
With a window of 150 ms, a mild surge of visitors 10 to 400 ms away got its note after 1.2 s and not 0.55 s. Without the allowance for fewer sites, six that dialled 10,000 times a second got a note. The 32nd quickest of the last 128 sites held against 10, but a real crowd would need about 100 sites to move it.

The first design needed 2f + 1 notes and a share under 80%. On twelve machines it did not collapse, but it turned a quarter away to the end. Four slow validators and three that lagged made seven notes, while the others' gates were 70 to 90% open. It now needs a quorum, and waits longer for a short processor.

## What was tried

Each row is one run of `surge --surge 3` for 20 s, as a `daily` build on a crowded machine, and has the changes above it. The links carry about 4,700 answers a second. "After" is the share that was answered from 10 to 20 s afterwards, and "normal" is when every p99 was under 1 s again.

| Change | Answers a second | After | Normal |
|---|--:|--:|--:|
| Before | 2,003 | 0% | never |
| Notes from a share of 50%, averaged over 3 s | 2,872 | 1% | never |
| From 95% over 0.7 s, and a steeper gate | 3,583 | 110% | never |
| From 85%, and browsers fetch the hint again | 3,011 | 37% | never |
| The figure falls slowly, and native clients ask for hints every second | 3,334 | 89% | never |
| One datagram for a hint, the gate's new slopes, and the halving of places | 3,855 | 113% | 13 s |
| The same with the square of the share | 3,644 | 108% | 13 s |
| An absent visitor gets a newer hint before it dials again | 4,147 | 106% | 6 s |

In `machines`, the gate's old slopes and no halving gave 1,169 answers a second, and the new ones 1,877. The machine's other work differed between those runs.

## The results

These runs are of the version that needed a quorum's notes for every cause, as a `daily` build on a quiet machine of 32 cores, two at a time. Its host withheld about two cores during the runs marked *. No compared answer was wrong.

| Scenario | Answers a second in the trigger | After | Normal |
|---|--:|--:|--:|
| `machines` | 1,721*; 1,948 | 102; 102% | 0 s; 0 s |
| `faults --short 0.7` | 1,156*; 1,510; 1,540 | 108; 105; 105% | 6 s; 5 s; 5 s |
| `surge --surge 3` | 2,387*; 3,980*; 3,523 | **58**; 112; **28%** | never; 11 s; never |

**The last surge collapsed.** The versions that needed 2f + 1 notes had passed eight surges of nine, of which four were normal within 10 s, and none ended in timeouts. The one that failed met a stall of the crowded machine.
We guess that a jam on some links leaves fewer than nine notes. So a note now says whether a full link is its cause, and 2f + 1 of those suffice again.
These runs of that final version were on the crowded machine. None collapsed, but two surges missed the target of 10 s.

| Scenario | Answers a second in the trigger | After | Normal |
|---|--:|--:|--:|
| `surge --surge 3` | 3,989; 3,844; 4,135 | 112; 113; 110% | **never**; 10 s; **11 s** |
| `machines` | 1,948 | 102% | 0 s |
| `faults --short 0.7` | 1,140 | 108% | 6 s |

With 2f + 1 notes for every cause, `machines` gave 1,162 and 1,229 answers a second. The first of those ended at 36%: the host withheld two cores, a needed validator lagged, and writers' calls rose to 1,500 a second and took the processors (KN33). The links had room.

## Wrong guesses

- We thought that the notes could wait until a gate was half shut. The links passed 200 ms four seconds after they filled, and the notes came too late.
- A figure that followed the gate both ways oscillated, since it takes two seconds to reach visitors. The second wave filled the links.
- More hints for native clients in distress filled the links of the publishers' servers with 3,000 datagrams a second. A query now fetches two at most.
- An absence of 3 s leaked, since a visitor thinks for up to 4 s. A quarter of the absent dialled again, and paid a handshake for a part of a visit.

## What it costs

- Queries fail that patience might have served. The notes turned away 2,883 in the last run of `machines`, and about 16,000 in one of `faults`, where none had failed before. That run had the earlier thresholds. They can also come beside three faults that the others could nearly carry.
- A request for a hint has 1,200 bytes and not 256, but goes to one publisher and not to three. A dead or older publisher delays a hint by 250 ms. A datagram has room for 15 notes, so from 23 validators on only the file can prove an overload.
- Each publisher keeps one more connection to each server, and calls it twice a second.
- The code for admission and retries grew by about 400 lines. Nothing could go, since the schedule must still serve clients that have no notes.
- After a link has been seconds deep, the gate learns late that it has drained, since few visitors come to measure it. The notes then last up to 10 s too long.
