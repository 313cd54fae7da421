---
state: fixed
---

# N5: `proposal show` misstates an outdated proposal

**Found by** an independent test of governance.

**How it showed.** After another proposal had added the column `due`, a check on `fee` was shown as one on `due`.

**Cause.** `words::schema` appends the proposal's columns and labels to today's catalogue.

**The fix.** `show` reads the proposals that were enacted since, and takes their tables, columns and labels out again before it adds the proposal's own. Those are all that a change names by a number which another could take.

**What was rejected.** A state sync rebuilds a past catalogue, but that needs the proofs of all epochs and the ends of all jobs, and gives only the catalogue at the end of a block.

**Test.** `a_proposal_reads_the_same_however_the_schema_has_changed_since`, for both the outdated and the enacted proposal.

**Cost.** One more query for a change of the schema that is no longer open.
