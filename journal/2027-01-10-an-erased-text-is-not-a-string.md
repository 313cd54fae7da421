---
area: clients
summary: The app reads each text with its mark into a type of its own, but only on a network that has marks, and dates its copies by the count of erasures
---

# An erased text is not a string

## The problem

SQL gives an erased text as empty. The app never read `erased_at`, so it paid an empty field to an erased payee, kept erased names, and called a fund unchanged after an erasure.

## Reading

A text is now `string | Erased`, so the compiler finds each place that shows, compares or stores one. `readingMarks` makes the second from the mark that a statement selects.

| Option | Verdict |
|---|---|
| Always select `erased_at` | Its binder is in the second download, of 522 KB, which every donor would then need. The first has under 600 bytes to spare. |
| Take an empty name for an erased one | A memo and a fund's name are often empty, and there would be no date. |
| Count `troth_erasures` before each question | It adds a round trip on every network. |
| Select marks once the catalogue has any | Chosen. Such a catalogue needs the second download anyway. The app looks for `_erased_at` in its bytes, and a false hit only costs that download. |

The first answer with an empty text on such a network is asked for twice at each start, since the app learns of the marks from it.

## Finding a fund's erased memos

No index summarises a mark, so a filter on it reads every version in the fund. The app starts from `troth_erasures` instead, whose column `version` ends with the entry's id.
If the network has over 512 erasures it reads the fund's versions, and if those are over 512 too it says that this is not checked. A result is kept until the count moves.

## The phone's copies

An erasure changes no `_since`, so a copy cannot ask for what is newer. Each notes the network's count of erasures, which one summary proves, and is read again when that moves.
Any member's erasure thus costs each staff phone one reading of its payees. Members can erase in only one minute of ten.

## The size

The verifier's first part has as many bytes as before. The app's own script grew from 46.2 to 47.6 KB in gzip.
Fetching the code that saves files on demand brought that to 45.3 KB, and was undone: on a first visit that lost its signal, the file never came, and a browser remembers a failed import until the page is loaded again.
