# CA5: a long answer times out at a round trip of 0.9 s

**Found by** an independent test with delayed links.

**How it showed.** 100,000 rows from four honest servers failed after 50 to 100 s, although pages kept coming. At 0.65 s they took 16 s.

**Cause.** The first page is cut off as too slow. Each new connection then outlasts its turn and is hedged, and overlapping calls ask for the smallest pages. Those earn less time than their round trips cost.

**Not fixed.** There was no time to try. The measured round trip should be added to a turn, and left out of a page's speed.

**Test.** None. It depends on TCP's slow start and handshakes.
