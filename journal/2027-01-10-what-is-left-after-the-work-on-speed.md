---
area: project
summary: Nine validators carry the peak through three faults, but without room to spare; the return, the surge and the tail still miss their aims, and a query with capped memory was not measured
---
# What is left after the work on speed

No issue is resolved, since none has yet shown all that it asks for.

## Load and speed

| Aim | Result | Where |
|---|---|---|
| No failed request through three faults and their return | 25 failed in the faults, and 127,433 at the return | [Twelve machines](2027-01-10-the-gate-on-twelve-machines.md) |
| Normal within 10 s of twice the peak | Not within 40 s | The same |
| A survivor takes 3.0 cores, and 80 ms for a block | 3.5 cores and 121 ms, as a plain build | The same |
| Healthy p99 of 130 and 260 ms | 214 and 547 | The same |
| Current 45 s after 150 s away | 44 s if killed, and about 70 if paused | The same |
| Four fifths of 0.3.0's CPU on one machine | **Met by the profile-guided build,** at 75%. A plain one took 84 and 106% | [Beside 0.3.0](2027-01-10-the-speed-beside-0-3-0.md) |
| 220 µs for a query with capped memory | Not measured | The same |
| Less code for admission and retries | It has grown | [The notes](2027-01-10-visitors-that-cannot-be-carried.md) |

The best lead is that a server becomes dearer once its tails have filled their memory (TW1). The next is that validators which are catching up sign notes of an overload.
The profile-guided build has not run on twelve machines, nor has any run with a quarter less processor time. The three runs took 276 core-hours.

The changes to blocks were timed one by one only on a crowded machine. Several small changes to time readings have no figure of their own. C4, C13, KN27, KN33, KN34, MA8, MA17, SK5 and SK6 were not begun.
The notes bring a new weakness: a stranger in about eight networks can have visitors turned away (SK4). The last change against that was read but had no independent test. The app's refetching of hints has no test, and the model's browsers now imitate it.

## The model on the final code

**It does not pass three times in a row.** Three models ran side by side on ten cores each, three times, as a `daily` build of a002e49a. The host withheld 6 to 8 of the 32 cores throughout, and no other build ran beside it, so these runs cannot tell the host's part from ours. None of 6,536 compared answers was wrong.

| Scenario | Answers a second in the trigger | Answered afterwards | Waits were normal after | Queries turned away |
|---|--:|--:|--:|--:|
| `surge --surge 3` | 3,433; 2,005; 3,809 | 115%; **about 7%**; 119% | never; never; 14 s | 51,946; 79,595; 36,759 |
| `faults` | 1,434; 1,460; 1,553 | 101%; **69%**; 107% | never; never; 9 s | 17,515; 22,606; 8,333 |
| `laggard` | 858; 1,305; 1,346 | **8%**; 109%; 108% | never; never; 11 s | 17,039; 1,787; 185 |

The second surge was not valid, since its load was not carried even before the trigger. It and the first `laggard` collapsed in retries. **`faults` failed next to no query before the notes,** on another machine, so they may turn away many whom patience would serve.

## Bugs

RF3, WR10, PN1, PN2, PN3, OP8, OP11, KN1, KN39, DR13, CL9, DV1 and MA10 are fixed, the first two under rules 5 only. WR11, VA5, KN10 and CL13 are partly fixed, and the fix of KN10 refuses some queries that it should answer (DZ1).
KN4, KN5, KN16, UK2 and the forks in the README are as they were. The README has 141 rows of known issues, and 47 of them have no test.

## The suite

- The last work was refused for one test whose port another test's server had taken. [That cause](2027-01-10-ports-of-tests.md) is gone, and [two more](2027-01-10-tests-that-raced-the-clock.md).
- `batches` still needs a query to beat a replay, so it can fail by chance. `bench::impatient_visitors_connect_with_tls_once_each` counted 53 spare calls once, when it was run beside the rest of the suite. It then passed eight times at a higher priority.
- In that same run, `backups::the_newest_data_counts_though_its_server_has_not_voted_since` waited in vain for a server to become ready. It then passed six times, and its cause is unknown. It may be a halt of the product (TW4).
- Both of the browser's downloads are within 600 bytes of their ceilings, and any change moves them by a few hundred.
