---
state: open
---

# G53: a browser whose storage was cleared forgets its newest header (cannot be fixed)

**Found by** a review of the promises. It was a known limit.

**How it shows.** After the clearing, a newly loaded page accepts a header that is older than one that the browser has seen, if it is within the limit on age.

**Why.** That page has the same state as one on a new device, and must accept what a new device accepts. A client that is still running keeps its header in memory.
Making every new client's first read strict would close the gap. But it would add over a second to every donor's first answer, and fail whenever the chain pauses, to guard the 10 s after a clearing.

**Test.** "a client whose storage was cleared still refuses an older header" is expected to fail.
