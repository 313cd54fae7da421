---
area: app
summary: One guard for double taps and one for typed text; dates by the ledger; text in CSV files
---

# The app guards taps, typed text and claims in one place each

An independent review used the app as a new donor and a new member of staff would. Every proof held, but it found ten ways in which
the app lost something or told something untrue. Each was an example of a kind, so each kind got one mechanism.

## Double taps
The second tap on Discard hit the next entry's button, and the second tap on Review hit "Record it".

| Option | Result |
|---|---|
| Ask before each such action | Not built: the question's own button can land under the finger too |
| Disable a control for a moment after it appears | Not built: the next entry's Discard has only moved, and is not new |
| **Drop any tap within 600 ms and 40 px of the last click, in one listener** | Chosen. It also fixed two cases that nobody had reported: a double tap on "Record it" reached the page behind its sheet, and a month in the chart was chosen and at once unchosen |

The first version failed an existing fault test, which taps Change, types, and taps Review on the same spot. Typing now ends a double tap.
That version also put Change where Review had been, so a slow second tap left the review again. A line of text stands there now.

## Lost text
Sheets vanished when the signal dropped because the stamp changes from a `details` to a `div`. Preact matched that `div` with the unkeyed one
that holds the view, and built the view anew. One key fixes that. Back, a reload and a revoked key remove a form for good reasons, though,
so `Form` now requires a draft that outlives it. An entry's draft notes its row's id before the entry is stored, so that a page which closes
between the two steps does not offer the same payment again.

## Dates
A new entry's date is the last proven time plus what the phone's clock has counted since, so a clock that is steadily wrong does no harm.
The warning compares with the proven time alone, because a clock that jumps while offline would agree with its own estimate.
The price is a warning on each entry once a phone has been offline for two days.

## CSV
*Measured* with LibreOffice Calc on 25 awkward memos. Excel was not tried.

| Memos written | Shown differently, by default | With "detect special numbers" |
|---|--:|--:|
| As they are | 6 | 12 |
| **As `="00123"` where needed, and with an apostrophe before a possible formula** | 2 | 2 |

The two are `=1+1` and `a;=1+1`, which show their apostrophe. A spreadsheet that splits on `;` ignores our quotes, so the second cannot be
left as it is. An apostrophe for every such memo was rejected because Calc shows it. The cost of `="..."` falls on programs that read the
file, and they can have exact values from the saved proof.

## The first download
The staff's screens are now fetched after the first answer. *Measured* in gzip, the first script went from 33.0 to 32.8 KB with all of the above in it,
and the staff's script is 4.8 KB. The outbox stays in the first script, because its notice and its badge are on every page.

## Stored data
Nothing that a phone stores changed its form. In one run the build of ca92e14 left a key and a saved, a refused, a signed and a draft entry, and the new build
then showed all four and sent the last two once.

## What an independent review found
It tried 18 odd links and searches, repeated Enter, and a chosen fund and date across a loss of signal and a reload. Those held. Three cases did not, and each now has a test.

- Undo put an entry at the end of the outbox, so a payment could be sent before the donation that it needed. Undo now restores the stored slip itself, with its turn.
- Dismiss could not be undone, although a refused entry's text exists nowhere else. The same Undo now covers it.
- An entry's sheet stayed open after another tab had recorded that entry, and would have recorded it again under a new id. A sheet now closes when another tab changes its draft.

The test of a double tap on Dismiss failed once, with nothing dismissed. *Measured* in three runs, Dismiss stood where "Record it" had been tapped 360 to 510 ms before,
so the test was making a triple tap. Its helper now pauses before the first tap, and its gaps and assertions are unchanged.
