# X3: large proposals make `proposal list` take memory without a bound

**Found by** an independent test of hostile members.

**How it showed.** 1,000 large proposals took it 625 MB.

**Cause.** `Reader::entries` holds every row and every decoded proposal.

**Not fixed.** There was no time to try. It should stream them.

**Test.** None yet.
