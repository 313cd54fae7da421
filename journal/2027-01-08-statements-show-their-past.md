---
area: app
summary: The app finds back-dated entries from each month's last write, so the proof grows with months and not with entries
---

# Statements show their past

In an independent review, a charity deleted one payment, back-dated another and cut a third. The app showed the new statement under its green stamp, with no mark.

Changes and deletions are the rows of the history, so they are cheap to prove. Back-dating is harder, since it compares an entry's date with the time of its receipt, and no summary spans two tables.

| Option | Verdict |
|---|---|
| Join every entry to its receipt | Not built: it sends the whole fund |
| Judge only the rows on the screen | Not built: an entry that is dated ten months back is never on the first screen |
| A column for the time of recording | Not built: existing networks lack it, and the lax schemas need the marks most |
| **Take `max(_since)` for each month from the summaries, and read those receipts** | Chosen |

If a month's last write was on time, all were. For any other month, the headers give the first block that was too late, and one query asks for the rows written since.
The price is that lateness is counted from the end of a month: an entry that is moved back within its month is not marked.

## Proofs

Measured once each, on four real servers, with a fund of 100,000 loaded entries over 24 months. The chain was minutes old, so its receipts and headers were few.

| Query, by `troth sql` | KiB |
|---|--:|
| That nothing was changed or deleted (on a fund of 20,000) | 1.3 |
| The newest 4 of about 2,300 changes | 2.6 |
| The last write of each of 25 months, after those changes | 7.8 |
| 24 receipts spread evenly among 636, with their keys; an open page proves each only once | 11.1 |
| The newest 4 late writes, under 24 and 120 made-up cutoffs | 3.2; 4.0 |

| The whole page in Chromium, in KB as its stamp counts | The fund: first; refreshed | One donor: first; refreshed |
|---|--:|--:|
| As loaded | 13.5; 13.8 | 10.0; 9.9 |
| After 2,000 entries that were on time | 15.5; 14.2 | 14.6; 12.4 |
| After the three rewrites | 23.9; 18.6 | 15.0; 12.9 |
| After about 2,300 more changes | 28.9; 22.8 | 15.7; 14.4 |

A fund's page made 3 queries, and now makes 5 to 11. The balance still comes first, but the stamp turns green later. None of them needs the second part of the wasm.
A fund that was written over two real years also pays for the 24 receipts, in a deeper tree than was measured.

## What changed on the way

The first list was in the order of time alone. Real ledgers have many late entries, which would have pushed a deletion off the first screen, so changes and deletions now come first.
Three later changes can still push a deletion behind the button, though the warning stays.
