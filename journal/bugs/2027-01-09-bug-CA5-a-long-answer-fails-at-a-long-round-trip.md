---
state: fixed
---

# CA5: a long answer failed at a long round trip

**Found by** an independent test of links with delay.

**How it showed.** An export of 100,000 short rows from honest servers timed out at round trips of 0.9 to 1.7 s, with no limit on the rate.

**Cause.** TCP's slow start got the first page cut off, so pages became small. They grew again only if they took under a second, which none could. Every call was hedged after 1.5 s, so each page paid for a new connection. A page of 5.5 KB then took 3.4 s and earned 1.7 s.

**Fix.** Short pages show the latency. Once more than f servers have shown it, a call has four times the least of those to itself, and pages grow to 16 KiB or more however long they take. A hedge's smallest page no longer sets the size of the next. The export now takes 104 s at 1.7 s.

**Test.** The two in `spoilers: distance`.

**Cost.** Behind such a link a silent server holds a page for up to eight round trips, in place of 1.5 s.

**Wrong guess.** The first fix learnt the latency only from hedges' smallest pages. It passed in the model and failed on a real link, where the first call won. A server's work, and not the bytes, limits a page of short rows, so "32 to 64 KiB" was 5.5 KB.
