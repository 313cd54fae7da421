---
state: fixed
---

# W10: a UNIQUE that ignores case was undercharged

**How it showed.** An independent test of writes stored 1,000 spellings of one long word in three such columns. An INSERT within the limit on work then took a thread for 1.4 to 1.7 s.

**Cause.** At every node, a recursion of one call for each byte decided whether a spelling lies between the node's bounds. The rules charge only for two comparisons there.

**The fix.** No search is needed. The bounds' common start must spell the start of the text. The next byte parts from at least one bound, so the rest is in all capitals or in all small letters, whichever suits the other.
That is a few comparisons of slices. Every verdict is the same, and so are the nodes that are visited and the charge, so no new rules are needed. Rows are also compared without a copy.
The tester's INSERT took 330 ms in a development build on a busy machine. A release build was not measured.

**Tests.** In `execute::folded`, the exhaustive comparison with all spellings now also has long common starts, and a second test compares the time for a long word with that for a short one.
The search in `examples/costliest` still has no such index among its schemas.

**Cost.** None.
