---
state: limit
---

# G3: an operator's word can be wrong

**Found by** a review of the guides.

**How it showed.** A false `disk vouch`, too low a `--liars`, or a needless `--despite-lost-votes` forks the chain or drops confirmed writes.

**Cause.** Each of these commands supplies a fact that the servers cannot learn.

**Fix.** Partly. The commonest false word was an implied one, that no absent validator has later data. A restart from copies [now waits](2027-01-09-bug-O16-a-restart-passed-over-an-intact-newcomer.md) until each absent validator is named. A silenced twin no longer advises a vouching.
Refusing a plain vouching for a copy was considered too. But a folder that was moved, and an old copy whose original is gone, hold the same bytes, and their peers may be old copies as well. Whatever lets the first start lets the second.

**Test.** `a_mistaken_vouching_for_an_old_copy` is expected to fail.

**Cost.** None.
