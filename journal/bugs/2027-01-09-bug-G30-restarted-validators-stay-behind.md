# G30: restarted validators stay behind on busy cores

**Found by** an independent test of overload, after a check of the promises had seen it.

**How it showed.** Restarted validators were not current 90 s after an overload.

**Cause.** They take clients in once they reach the certificate that they knew at their start, and then hardly outpace the chain.

**Not fixed.** There was no time to try.

**Test.** None yet.
