---
area: clients
summary: Warnings, editing and offline reversals for staff; news in sight and sizes in order for donors, paid for by deferring code
---
# The app's last faults

A trial by a new user had listed fourteen faults of the screens, besides six of data that were fixed earlier. The console had since taken over the list of keys.

- **An offline reversal** cannot know whether the books are closed, nor whether its entry still stands. Keeping a flag on the phone would have settled only the first. So the phone looks the entry up when it signs. That also stops a reversal of a deleted entry, which under open books would have left a negative amount by itself.
- **Editing a refused entry** writes the draft before it discards the slip. In the other order a page that closed in between would lose the entry.
- **Near names** are offered only for a name that would be new. Two known payees with like names would otherwise be asked about at every payment.
- **A followed fund's page** asks again when news comes, at most every 3 s and never while it is still asking. To mark the page as not current at each change would flicker on a busy fund, and on a slow link no answer would ever finish.
- **"Largest first"** merges two statements, for the greatest and the least amounts. `ORDER BY abs(amount)` has no index, and would fetch the whole fund. A saved file is streamed in the index's order, so it keeps its reversals last.
- **Back-dated entries** are folded, and changed or deleted ones are not. The first are usual, and the second are what a donor must not miss.

The news and the form for a reversal left the first script, which pays for the rest. With its styles it went from 44,638 to 44,065 bytes in Brotli.
