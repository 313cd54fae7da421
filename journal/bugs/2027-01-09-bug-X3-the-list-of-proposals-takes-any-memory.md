---
state: fixed
---

# X3: large proposals make `proposal list` take memory without a bound

**Found by** an independent test of hostile members.

**How it showed.** 1,000 large proposals took it 625 MB.

**Cause.** `Reader::entries` holds every row and every decoded proposal.

**The fix.** It reads 128 proposals at a time, all as of one height, decodes one at a time, and keeps only the line that it shows. The approvals are looked up by id, where a join used to fetch each proposal a second time.
A default quota also pays for most of a million short proposals, so the lines go to the sheet's temporary file 20,000 at a time.

**Test.** `many_large_proposals_are_all_listed_in_little_memory`.

**Cost.** A list of over 20,000 is sorted only in parts. The command must still download every open proposal, which the proposer's quota bounds.
